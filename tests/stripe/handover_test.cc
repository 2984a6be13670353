// A shard gets another owner just after a step whose codec held some of its work back.
#include <gtest/gtest.h>

#include <deque>
#include <filesystem>
#include <numeric>

#include "base/convert.h"
#include "base/digest.h"
#include "global/leader/open_cut.h"
#include "global/stripe/combiner.h"
#include "numeric/kernels.h"
#include "numeric/samples.h"
#include "store/store.h"

namespace headwater {
namespace {

constexpr std::uint64_t kValues = 1 << 14;
constexpr std::uint64_t kMaxStaleness = 2;

class Hub : Wan, Jobs {
 public:
  Hub(RegionId self, const Layout& layout)
      : context_{config_, self, book_, *this, *this, log_, [] { return Instant(); }, [] {}} {
    proto::StripeOrders orders;
    *orders.mutable_model() = ToProto(layout.tensors());
    orders.add_steps();
    book_.Take(orders);
  }
  ~Hub() override { std::filesystem::remove_all(root_); }

  void Choose(const Digest& step) {
    proto::StripeOrders orders;
    *orders.add_steps()->mutable_part()->mutable_name() = ToProto(step);
    book_.Take(orders);
  }
  void RunJobs() {
    for (; !jobs_.empty(); jobs_.pop_front()) jobs_.front()();
  }

 private:
  void Post(Queue /*queue*/, std::function<void()> job, std::function<void()> done) override {
    jobs_.push_back(std::move(job));
    jobs_.push_back(std::move(done));
  }
  void Send(RegionId /*to*/, std::string /*message*/) override {}
  void Send(RegionId /*to*/, Parcel parcel) override { sent.push_back(std::move(parcel)); }
  void Cancel(std::uint64_t /*group*/) override {}
  [[nodiscard]] LinkState link() const override { return {.bytes_per_s = 1e9}; }

  const Path root_ = Path(testing::TempDir()) / ("handover-" + std::to_string(RandomNonce()));
  const std::unique_ptr<Store> store_ = *Store::Open(root_ / "data", root_ / "runtime", {});
  const ClusterConfig config_{.regions = std::vector<RegionConfig>(2),
                              .max_staleness = kMaxStaleness};
  StepBook book_{0, 1};
  spdlog::logger log_{"silent"};
  std::deque<std::function<void()>> jobs_;
  const StripeContext context_;
  Archive archive_{context_, store_->payloads(), [](auto&&...) {}};

 public:
  Combiner combiner{context_, archive_};
  std::vector<Parcel> sent;
};

class HandoverTest : public testing::Test {
 protected:
  // Makes a version, in which `owner` has every shard.
  void Step(RegionId owner, double bits, std::vector<float> work = std::vector<float>(kValues)) {
    const std::uint64_t version = agenda_.chosen_version() + 1;
    const DeltaId delta{0, 1, version};
    proto::Cut& cut = *agenda_.add_cuts();
    cut.set_serial(version);
    cut.set_version(version);
    cut.set_bits(bits);
    *cut.add_deltas() = ToProto(delta);
    cut.add_shares(1);
    cut.mutable_owners()->Resize(static_cast<int>(layout_.shards()), owner);
    *agenda_.mutable_owners() = cut.owners();
    agenda_.set_last_serial(version);
    Announce();
    for (std::uint32_t shard = 0; shard < layout_.shards(); ++shard) {
      const Blob piece = MakeBlob(Encode(kLossless, layout_.shard(shard).Of(work)));
      hubs_[owner].combiner.OnPiece(0, delta, shard, piece);
    }
    for (Hub& hub : hubs_) {
      hub.RunJobs();
      hub.Choose(StepName(agenda_.ballot(), version));
    }
    agenda_.clear_cuts();
    agenda_.set_chosen_version(version);
    Announce();
    for (const Parcel& parcel : std::exchange(hubs_[owner].sent, {})) {
      proto::ParcelHeader header;
      ASSERT_TRUE(header.ParseFromString(parcel.header));
      AddDecoded(*parcel.body, -1, layout_.shard(header.shard()).Of(owed_));
    }
  }

  void Announce() {
    for (Hub& hub : hubs_) {
      hub.combiner.OnAgenda(agenda_);
      hub.RunJobs();
    }
  }

  // Hub 0 mixes the work, and then loses its shards.
  void MixAndMove(double bits) {
    Step(0, bits, owed_);
    held_back_ = SumOfSquares(owed_);
    Step(1, bits);
  }

  void Deliver(const std::vector<Parcel>& parcels, RegionId from) {
    for (const Parcel& parcel : parcels) {
      proto::ParcelHeader header;
      EXPECT_TRUE(header.ParseFromString(parcel.header));
      hubs_[1 - from].combiner.OnPiece(from, FromProto(header.delta()), header.shard(),
                                       parcel.body);
    }
  }

  // Returns the share of the held back squares that no version gets.
  double DeliverAndFlush() {
    Deliver(hubs_[0].sent, 0);
    Step(1, kLossless.bits);
    return SumOfSquares(owed_) / held_back_;
  }

  const Layout layout_ = *Layout::Of({{.name = "w", .shape = {kValues}}});
  std::array<Hub, 2> hubs_{Hub(0, layout_), Hub(1, layout_)};
  proto::Agenda agenda_;
  std::vector<float> owed_ = Gaussian(kValues, 1);
  double held_back_ = 0;
};

TEST_F(HandoverTest, WhatWasHeldBackReachesALaterVersion) {
  MixAndMove(0.4);
  EXPECT_GT(held_back_, kValues / 4);
  EXPECT_LT(DeliverAndFlush(), 0.02);
}

TEST_F(HandoverTest, AResidualThatArrivesTwiceCountsOnce) {
  MixAndMove(0.4);
  const std::vector<Parcel> again = hubs_[0].sent;
  hubs_[0].sent.insert(hubs_[0].sent.end(), again.begin(), again.end());
  EXPECT_LT(DeliverAndFlush(), 0.02);
}

TEST_F(HandoverTest, ASmallDeltaThatASliceLeftOutWholeIsNotLostAtTheUsualBits) {
  const std::vector<float> small = Gaussian(kValues, 2);
  std::vector<float> large = Gaussian(kValues, 1);
  owed_ = Decode(Encode({0.9}, large), kValues);
  AddScaled(small, 0.03F, owed_);
  const auto small_owed = [&] {
    return std::inner_product(owed_.begin(), owed_.end(), small.begin(), 0.0) / (0.03 * kValues);
  };
  MixAndMove(1.2);
  EXPECT_GT(small_owed(), 0.5);
  DeliverAndFlush();
  EXPECT_NEAR(small_owed(), 0, 0.02);
}

TEST_F(HandoverTest, NothingIsSentAfterLosslessSteps) {
  MixAndMove(kLossless.bits);
  EXPECT_TRUE(hubs_[0].sent.empty());
}

TEST_F(HandoverTest, AResidualWhoseShardHasMovedBackIsPassedOn) {
  MixAndMove(0.4);
  const std::vector<Parcel> late = std::exchange(hubs_[0].sent, {});
  Step(0, 0.4);
  Deliver(late, 0);
  Announce();
  Deliver(hubs_[1].sent, 1);
  Step(0, kLossless.bits);
  EXPECT_LT(SumOfSquares(owed_) / held_back_, 0.04);
}

// A crash leaves nobody to hand the residual over, and no disk has it.
TEST_F(HandoverTest, KnownBugWhatACrashedOwnerHeldBackReachesALaterVersion) {
  Step(0, 1.2, owed_);
  held_back_ = SumOfSquares(owed_);
  Step(1, 1.2);
  hubs_[0].sent.clear();
  EXPECT_LT(DeliverAndFlush(), 0.02);
}

TEST_F(HandoverTest, NothingFollowsARestore) {
  MixAndMove(0.4);
  agenda_.set_restored_at(agenda_.chosen_version());
  Announce();
  EXPECT_DOUBLE_EQ(DeliverAndFlush(), 1);
}

TEST_F(HandoverTest, AStaleResidualIsDiscounted) {
  MixAndMove(0.4);
  while (agenda_.chosen_version() < 2 * (kMaxStaleness + 1)) Step(1, 0.4);
  EXPECT_NEAR(DeliverAndFlush(), 0.25, 0.02);
}

TEST_F(HandoverTest, NothingComesLaterThanStaleWorkMay) {
  MixAndMove(0.4);
  while (agenda_.chosen_version() <= 8 * (kMaxStaleness + 1)) Step(1, 0.4);
  EXPECT_DOUBLE_EQ(DeliverAndFlush(), 1);
}

}  // namespace
}  // namespace headwater
