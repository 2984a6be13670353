// The store on the real file system.
#include <thread>

#include "store/fixture.h"

namespace headwater {
namespace {

class RealDiskTest : public testing::Test {
 protected:
  ~RealDiskTest() override { std::filesystem::remove_all(root_); }

  Result<std::unique_ptr<Store>> Open() { return Store::Open(data_, root_ / "run", kOwner); }

  const Path root_ = Path(testing::TempDir()) / ("store-" + std::to_string(RandomNonce()));
  const Path data_ = root_ / "deep" / "data" / "";
};

TEST_F(RealDiskTest, OneProcessAtATimeHoldsAFolder) {
  {
    const auto first = Open();
    ASSERT_TRUE(first.ok()) << first.error().message;
    (*first)->journal().SaveAcceptor("vote", true);
    EXPECT_THAT(Open().error().message, testing::HasSubstr("another process"));
    EXPECT_EQ(Store::Inspect(data_).error().code, ErrorCode::kRefused);
  }
  EXPECT_EQ(Store::Inspect(data_)->contents.acceptor, "vote");
  EXPECT_EQ((*Open())->TakeContents().trust, DiskTrust::kCurrent);
}

TEST_F(RealDiskTest, ManifestsReadBackAcrossAStartAndDamagedOnesComeBackEmpty) {
  const std::vector<std::string> all = Manifests(20'000);
  (*Open())->journal().AppendManifests(std::span(all).first(15'000));
  const auto store = *Open();
  const ManifestSource read_back = store->TakeContents().read_back;
  EXPECT_EQ(read_back(1, 1), std::vector{all[0]});
  store->journal().AppendManifests(std::span(all).subspan(15'000));
  EXPECT_EQ(read_back(300, 19'701), std::vector(all.begin() + 299, all.end()));

  std::filesystem::resize_file(data_ / kLedgerFile, 100'000);
  EXPECT_EQ(read_back(19'000, 1), std::vector{std::string()});
}

TEST_F(RealDiskTest, APartialPayloadResumesAndSealsToTheDigestOfItsShards) {
  ASSERT_TRUE((*Open())->payloads().Put(StepId(1), 2, ShardOf(1, 2)).ok());
  const auto store = *Open();
  PayloadStore& payloads = store->payloads();
  EXPECT_EQ(payloads.List().at(0).present, (std::vector{false, false, true}));
  EXPECT_EQ(payloads.Seal(StepId(1).name).error().code, ErrorCode::kInvalid);
  EXPECT_EQ(payloads.Get(StepId(1).name, 0).error().code, ErrorCode::kNotFound);
  EXPECT_EQ(payloads.Put(StepId(1), 3, {}).error().code, ErrorCode::kInvalid);

  const auto sealed = PutAndSeal(payloads, 1);
  const std::vector parts{DigestOf(ShardOf(1, 0)), DigestOf(ShardOf(1, 1)),
                          DigestOf(ShardOf(1, 2))};
  EXPECT_EQ(sealed->digest, DigestOfParts(parts));
  EXPECT_EQ(sealed->bytes, 60);
  payloads.Remove(StepId(1).name);
  EXPECT_TRUE(std::filesystem::is_empty(data_ / "payloads"));
}

TEST_F(RealDiskTest, ThreadsMayPutReadAndRemoveTheSamePayloads) {
  const auto store = *Open();
  PayloadStore& payloads = store->payloads();
  const auto work = [&](std::uint64_t seed) {
    std::mt19937_64 random(seed);
    for (int turn = 0; turn < 100; ++turn) {
      const std::uint64_t version = random() % 3;
      std::ignore = PutAndSeal(payloads, version);
      const auto bytes = payloads.Get(StepId(version).name, 2);
      EXPECT_TRUE(bytes.ok() ? *bytes == ShardOf(version, 2)
                             : bytes.error().code == ErrorCode::kNotFound);
      if (random() % 2 == 0) payloads.Remove(StepId(random() % 3).name);
    }
  };
  {
    std::vector<std::jthread> threads(4);
    for (std::size_t seed = 0; seed < threads.size(); ++seed)
      threads[seed] = std::jthread(work, seed);
  }
  CheckPayloads(payloads);
}

}  // namespace
}  // namespace headwater
