// Payloads on a real disk that is slow, can't be reached for a while, or is sent wrong bytes.
#include <gtest/gtest.h>
#include <sys/resource.h>

#include <deque>

#include "base/convert.h"
#include "base/digest.h"
#include "global/stripe/applier.h"
#include "global/stripe/fetcher.h"
#include "store/store.h"

namespace headwater {
namespace {

class DiskTroubleTest : public testing::Test, Wan, Jobs {
 protected:
  // The disk holds the only copy of version 0.
  DiskTroubleTest() {
    archive_.AddAll(first_, FirstPayload(layout_, Floats(layout_.values(), 1)));
    RunJobs();
    proto::StripeOrders orders;
    *orders.add_steps()->mutable_part() = archive_.Sealed(first_.name).value();
    *orders.mutable_steps(0)->mutable_checkpoint() = ToProto(Digest{2, 2});
    *orders.mutable_model() = ToProto(layout_.tensors());
    book_.Take(orders);
    course_.set_target(0);
  }
  ~DiskTroubleTest() override { std::filesystem::remove_all(root_); }

  void RunJobs() {
    for (; !jobs_.empty(); jobs_.pop_front()) jobs_.front()();
  }

  void Post(Queue /*queue*/, std::function<void()> job, std::function<void()> done) override {
    jobs_.push_back(std::move(job));
    jobs_.push_back(std::move(done));
  }
  void Send(RegionId to, std::string /*message*/) override { asked_.push_back(to); }
  void Send(RegionId /*to*/, Parcel /*parcel*/) override {}
  void Cancel(std::uint64_t /*group*/) override {}
  [[nodiscard]] LinkState link() const override { return {.bytes_per_s = 1e9}; }

  const Path root_ = Path(testing::TempDir()) / ("stripe-" + std::to_string(RandomNonce()));
  const std::unique_ptr<Store> store_ = *Store::Open(root_ / "data", root_ / "runtime", {});
  const Layout layout_ = *Layout::Of({{.name = "w", .shape = {1024}}});
  const PayloadId first_{{1, 1}, PayloadKind::kStep, 0, layout_.shards()};
  const ClusterConfig config_{.regions = std::vector<RegionConfig>(3)};
  std::vector<RegionId> asked_;
  StepBook book_{0, 1};
  proto::Course course_;
  Instant now_ = Instant() + std::chrono::hours(1);
  spdlog::logger log_{"silent"};
  std::deque<std::function<void()>> jobs_;
  const StripeContext context_{config_, 0, book_, *this, *this, log_, [this] { return now_; },
                               [] {}};
  Archive archive_{context_, store_->payloads(), [](auto&&...) {}};
  Chain chain_{context_, archive_};
  Applier applier_{context_, archive_, chain_};
};

TEST_F(DiskTroubleTest, RunningOutOfDescriptorsLosesNoPayload) {
#ifdef HEADWATER_CHECKS_UNDEFINED
  GTEST_SKIP() << "UBSan needs a pipe of its own to check a virtual call";
#endif
  proto::WantShards want;
  *want.mutable_name() = ToProto(first_.name);
  want.add_shards(0);
  archive_.Serve(1, want);
  applier_.Advance(course_);

  rlimit usual{};
  ::getrlimit(RLIMIT_NOFILE, &usual);
  const rlimit none{0, usual.rlim_max};
  ::setrlimit(RLIMIT_NOFILE, &none);
  RunJobs();
  ::setrlimit(RLIMIT_NOFILE, &usual);
  EXPECT_FALSE(applier_.applied());

  now_ += std::chrono::seconds(2);
  applier_.Advance(course_);
  RunJobs();
  EXPECT_TRUE(applier_.applied());
}

TEST_F(DiskTroubleTest, SlicesDoNotPileUpInMemoryBehindASlowDisk) {
  const PayloadId checkpoint{{2, 2}, PayloadKind::kCheckpoint, 1, 17};
  archive_.AddAll(checkpoint, Shards(checkpoint.shards, MakeBlob(Bytes(4 << 20, std::byte{}))));
  archive_.Drop(checkpoint.name);
  EXPECT_TRUE(archive_.failing());

  const PayloadId step{{3, 3}, PayloadKind::kStep, 1, layout_.shards()};
  Floats values(layout_.shard(0).count, 1);
  const Blob slice = MakeBlob(Encode(kLossless, values));
  archive_.Add(step, 0, slice, Archive::Source::kOwner);
  EXPECT_EQ(archive_.Find(step.name), nullptr);

  RunJobs();
  EXPECT_FALSE(archive_.failing());
  archive_.Add(step, 0, slice, Archive::Source::kOwner);
  EXPECT_NE(archive_.Find(step.name), nullptr);
}

TEST_F(DiskTroubleTest, AFetchedCheckpointWithTheWrongDigestIsFetchedFromAnotherPeer) {
  const Blob right = MakeBlob(Bytes(8, std::byte{1}));
  WantedPayload wanted{{{2, 2}, PayloadKind::kCheckpoint, 0, 1}};
  *wanted.payload.mutable_name() = ToProto(wanted.id.name);
  *wanted.payload.mutable_digest() = ToProto(DigestOfParts(std::vector{DigestOf(*right)}));
  Fetcher fetcher(context_, archive_);
  const auto fetch = [&](const Blob& answer) {
    fetcher.Pursue({wanted});
    fetcher.OnShard(asked_.back(), wanted.id, 0, answer);
    fetcher.Pursue({});  // As when slices arrive meanwhile.
    RunJobs();
    fetcher.DropWrongPayloads();
    return !chain_.Checkpoints().empty();
  };
  EXPECT_FALSE(fetch(MakeBlob(Bytes(8, std::byte{2}))));
  EXPECT_TRUE(fetch(right));
  EXPECT_EQ(asked_, (std::vector<RegionId>{1, 2}));
}

TEST_F(DiskTroubleTest, ADeletedFolderIsMadeAgainAndItsPayloadsCountAsLost) {
  std::filesystem::remove_all(root_ / "data" / "payloads");
  const Shards payload = FirstPayload(layout_, Floats(layout_.values(), 1));
  const PayloadId next{{3, 3}, PayloadKind::kStep, 1, layout_.shards()};
  archive_.AddAll(next, payload);
  RunJobs();
  EXPECT_FALSE(chain_.Rebuilds(0));

  for (const PayloadId& id : {first_, next}) archive_.AddAll(id, payload);
  RunJobs();
  EXPECT_TRUE(chain_.Rebuilds(0));
  EXPECT_TRUE(archive_.Sealed(next.name));
}

// A folder opens as a file does, and every read of it fails.
TEST_F(DiskTroubleTest, APayloadThatCouldNotBeReadIsTriedAgain) {
  const Path file = root_ / "data" / "payloads" / (first_.name.Hex() + ".sealed");
  std::filesystem::rename(file, root_ / "kept");
  std::filesystem::create_directories(file / "so that it has a size");
  archive_.Recheck(first_.name);
  RunJobs();
  ASSERT_FALSE(chain_.Rebuilds(0));

  std::filesystem::remove_all(file);
  std::filesystem::rename(root_ / "kept", file);
  now_ += std::chrono::minutes(1);
  for (int pass = 0; pass < 2; ++pass) {
    archive_.Advance();
    RunJobs();
  }
  EXPECT_TRUE(chain_.Rebuilds(0));
}

}  // namespace
}  // namespace headwater
