#include "backup/backup.h"

#include <gtest/gtest.h>

#include "store/file_system.h"

namespace headwater {
namespace {

TEST(Backup, MayHaveAHiddenModelFileButNoneOutsideItsFolder) {
  const Result<Bytes> stored = ReadFile(FileSystem::Real(), STORED_FOLDER "/backup-4/backup.hw");
  ASSERT_TRUE(stored.ok());
  const auto opens_with = [&](const char* name) {
    proto::Backup record = Backup::Decode(*stored)->record;
    record.add_model_files()->set_name(name);
    return Backup::Decode(Backup::Encode(record)).ok();
  };
  for (const char* name : {"config.json", "._config.json", "tokenizer/vocab"})
    EXPECT_TRUE(opens_with(name)) << name;
  for (const char* name : {"", ".", "..", "../config.json", "/config.json"})
    EXPECT_FALSE(opens_with(name)) << name;
}

}  // namespace
}  // namespace headwater
