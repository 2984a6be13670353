// Any bytes are a backup's record whose parts add up to its model, or are refused.
#include "backup/backup.h"
#include "base/check.h"

extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {
  using headwater::Backup;
  std::ignore = Backup::Decode(headwater::AsBytes({data, size}));
  // No fuzzer gets past the digest.
  headwater::proto::Backup record;
  if (!record.ParseFromArray(data, static_cast<int>(size))) return 0;
  const auto backup = Backup::Decode(Backup::Encode(record));
  if (!backup.ok()) return 0;
  std::uint64_t bytes = 0;
  for (std::uint32_t part = 0; part < record.parts(); ++part) bytes += backup->BytesOf(part);
  HW_CHECK(bytes == headwater::BackupBytes(backup->layout.values()));
  return 0;
}
