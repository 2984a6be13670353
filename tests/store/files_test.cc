// Files that users name, and the watch on a disk.
#include <sys/stat.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>

#include "store/fixture.h"
#include "store/watched_files.h"

namespace headwater {
namespace {

using std::filesystem::perms;

class PublishTest : public testing::Test {
 protected:
  PublishTest() { std::filesystem::create_directory(root_); }
  ~PublishTest() override { std::filesystem::remove_all(root_); }

  static std::string Read(const Path& path) { return TextOf(*ReadFile(FileSystem::Real(), path)); }
  [[nodiscard]] perms Mode() const { return std::filesystem::status(file_).permissions(); }

  const Path root_ = Path(testing::TempDir()) / ("publish-" + std::to_string(RandomNonce()));
  const Path file_ = root_ / "model";
  const std::string text_ = "the first writer's";
};

TEST_F(PublishTest, TwoWritersAtOnceLeaveOneWholeFile) {
  const auto fill = [&](File& file) {
    EXPECT_TRUE(file.Write(0, AsBytes(text_)).ok());
    return PublishFile(file_, Readers::kOwner, AsBytes(std::string("other")));
  };
  EXPECT_TRUE(PublishFile(file_, Readers::kOwner, fill).ok());
  EXPECT_EQ(Read(file_), text_);
  EXPECT_EQ(FileSystem::Real().List(root_)->size(), 1);
}

TEST_F(PublishTest, AKilledWriterLeavesNothingAndAnOldDraftIsRemoved) {
  const auto die = [&](File& file) {
    std::ignore = file.Write(0, AsBytes(text_));
    std::raise(SIGKILL);
    return Status();
  };
  const pid_t writer = ::fork();
  if (writer == 0) std::_Exit(PublishFile(file_, Readers::kOwner, die).ok() ? 0 : 1);
  int end = 0;
  ASSERT_EQ(::waitpid(writer, &end, 0), writer);
  ASSERT_TRUE(WIFSIGNALED(end));
  EXPECT_TRUE(FileSystem::Real().List(root_)->empty());

  const Path old = root_ / ".headwater-1.new";
  const Path recent = root_ / ".headwater-2.new";
  for (const Path& draft : {old, recent}) std::ofstream(draft) << "half";
  last_write_time(old, last_write_time(old) - std::chrono::hours(1));
  ASSERT_TRUE(PublishFile(file_, Readers::kOwner, AsBytes(text_)).ok());
  EXPECT_FALSE(exists(old));
  EXPECT_TRUE(exists(recent));
}

TEST_F(PublishTest, ItTouchesNoOtherFileAndASecretStaysPrivate) {
  std::ofstream(root_ / "model.new") << "a user's";
  ASSERT_TRUE(PublishFile(file_, Readers::kAnyone, AsBytes(text_)).ok());
  ASSERT_TRUE(PublishFile(file_, Readers::kAsBefore, AsBytes(text_)).ok());
  EXPECT_EQ(Mode(), perms{0644});
  ASSERT_TRUE(PublishFile(file_, Readers::kOwner, AsBytes(text_)).ok());
  EXPECT_EQ(Mode(), perms{0600});
  EXPECT_EQ(Read(root_ / "model.new"), "a user's");
}

TEST_F(PublishTest, APipeIsRefusedAndAFailedWriteLeavesNothing) {
  ASSERT_EQ(::mkfifo(file_.c_str(), S_IRWXU), 0);
  EXPECT_THAT(PublishFile(file_, Readers::kOwner, AsBytes(text_)).error().message,
              testing::HasSubstr("not a regular file"));
  const auto fail = [](File& /*file*/) -> Status { return Error{ErrorCode::kIo, "full"}; };
  EXPECT_FALSE(PublishFile(root_ / "other", Readers::kOwner, fail).ok());
  EXPECT_EQ(FileSystem::Real().List(root_)->size(), 1);
}

TEST(WatchedFiles, FailuresLastUntilTheirOwnFolderTakesAWrite) {
  FakeDisk disk;
  WatchedFiles files(disk);
  disk.fails = [&](std::string_view call) {
    EXPECT_TRUE(files.trouble_since(Clock::now()));
    return call == "sync";
  };
  EXPECT_FALSE(ReplaceFile(files, "/data/payloads/a", {}).ok());
  const std::optional<Instant> since = files.trouble_since(Clock::now());
  ASSERT_TRUE(since);
  EXPECT_FALSE(ReplaceFile(files, "/data/payloads/b", {}).ok());
  EXPECT_EQ(files.trouble_since(Clock::now() + WatchedFiles::kFailureLasts), std::nullopt);

  disk.fails = [](std::string_view /*call*/) { return false; };
  EXPECT_TRUE(ReplaceFile(files, "/data/acceptor", {}).ok());
  EXPECT_EQ(files.trouble_since(Clock::now()), since);
  EXPECT_TRUE(ReplaceFile(files, "/data/payloads/a", {}).ok());
  EXPECT_EQ(files.trouble_since(Clock::now()), std::nullopt);
}

TEST(DiskMeter, GivesTheDisksOwnRateHoweverCallsOverlapOrRest) {
  using namespace std::chrono_literals;
  DiskMeter meter;
  Instant now;
  EXPECT_EQ(meter.BytesPerS(now), 0);
  for (const int sharers : {1, 3}) {
    for (int round = 0; round < 200; ++round, now += 1s) {
      for (int call = 0; call < sharers; ++call) meter.OnCall(now);
      now += sharers * 100ms;
      for (int call = 0; call < sharers; ++call) meter.OnReturn(now, 25'000'000);
    }
    EXPECT_NEAR(meter.BytesPerS(now), 250e6, 5e6);
  }
  meter.OnCall(now);
  EXPECT_LT(meter.BytesPerS(now + 20s), 25e6);
}

TEST(WatchedFiles, SyncsAreSlowOnlyWhileAllOfTheLastFewWere) {
  constexpr Duration kSlow = std::chrono::milliseconds(5);
  FakeDisk disk;
  WatchedFiles files(disk);
  disk.fails = [&](std::string_view /*call*/) { return std::this_thread::sleep_for(kSlow), false; };
  for (int write = 0; write < 4; ++write) {
    EXPECT_LT(files.quickest_sync(), kSlow);
    ASSERT_TRUE(ReplaceFile(files, "/data/a", {}).ok());
  }
  EXPECT_GE(files.quickest_sync(), kSlow);
}

}  // namespace
}  // namespace headwater
