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
#include "numeric/residual.h"
#include "numeric/samples.h"
#include "store/store.h"

namespace headwater {
namespace {

constexpr std::uint64_t kValues = 1 << 14;
constexpr std::uint64_t kMaxStaleness = 2;

class Hub : Wan, Jobs {
 public:
  Hub(RegionId self, const Layout& layout)
      : context_{config_, self, book_, *this, *this, log_, [this] { return now; }, [] {}} {
    Restart();
    proto::StripeOrders orders;
    *orders.mutable_model() = ToProto(layout.tensors());
    orders.add_steps();
    book_.Take(orders);
  }
  ~Hub() override { std::filesystem::remove_all(root_); }

  // Its next process has only the ledger and the files. Without a succession it gets no grant.
  void Restart(std::optional<proto::Succession> succession = proto::Succession()) {
    jobs_.clear();
    sent.clear();
    said.clear();
    combiner.reset();
    store_.reset();
    store_ = *Store::Open(root_ / "data", root_ / "runtime", {});
    archive_.emplace(context_, store_->payloads(), [](auto&&...) {});
    combiner.emplace(context_, *archive_, keeper.emplace(store_->residuals(), log_));
    if (succession) Grant(*succession);
  }
  void Grant(proto::Succession succession = {}) {
    succession.set_incarnation(++incarnation);
    combiner->OnSuccession(succession);
  }
  void EmptyRuntime() { std::filesystem::remove_all(root_ / "runtime"); }
  // The files that hold values.
  [[nodiscard]] std::size_t kept() const {
    ResidualStore& files = store_->residuals();
    return std::ranges::count_if(
        files.List(), [&](const ResidualLabel& each) { return !files.Get(each.serial)->empty(); });
  }
  [[nodiscard]] std::size_t files() const { return store_->residuals().List().size(); }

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
  void Send(RegionId /*to*/, std::string message) override {
    said.emplace_back().ParseFromString(message);
  }
  void Send(RegionId /*to*/, Parcel parcel) override { sent.push_back(std::move(parcel)); }
  void Cancel(std::uint64_t /*group*/) override {}
  [[nodiscard]] LinkState link() const override { return {.bytes_per_s = 1e9}; }

  const Path root_ = Path(testing::TempDir()) / ("handover-" + std::to_string(RandomNonce()));
  std::unique_ptr<Store> store_;
  const ClusterConfig config_{.regions = std::vector<RegionConfig>(2),
                              .max_staleness = kMaxStaleness};
  StepBook book_{0, 1};
  spdlog::logger log_{"silent"};
  std::deque<std::function<void()>> jobs_;
  const StripeContext context_;
  std::optional<Archive> archive_;

 public:
  std::optional<ResidualKeeper> keeper;
  std::optional<Combiner> combiner;
  std::vector<Parcel> sent;
  std::vector<proto::HubMessage> said;
  Instant now;
  std::uint64_t incarnation = 0;
};

class HandoverTest : public testing::Test {
 protected:
  HandoverTest() { agenda_.set_ballot(1); }

  // Has `owner` mix every shard of the next version.
  void Mix(RegionId owner, double bits, std::vector<float> work) {
    const std::uint64_t version = agenda_.chosen_version() + 1;
    const DeltaId delta{0, 1, version};
    proto::Cut& cut = *agenda_.add_cuts();
    cut.set_serial(agenda_.last_serial() + 1);
    cut.set_version(version);
    cut.set_bits(bits);
    *cut.add_deltas() = ToProto(delta);
    cut.add_shares(1);
    cut.mutable_owners()->Resize(static_cast<int>(layout_.shards()), owner);
    *agenda_.mutable_owners() = cut.owners();
    agenda_.set_last_serial(cut.serial());
    Announce();
    for (std::uint32_t shard = 0; shard < layout_.shards(); ++shard) {
      const Blob piece = MakeBlob(Encode(kLossless, layout_.shard(shard).Of(work)));
      hubs_[owner].combiner->OnPiece(0, delta, shard, piece);
    }
    hubs_[owner].RunJobs();
  }

  // The hubs' processes have yet to hear of it.
  void Choose(RegionId owner) {
    for (Hub& hub : hubs_) hub.Choose(StepName(agenda_.ballot(), agenda_.last_serial()));
    agenda_.clear_cuts();
    agenda_.set_chosen_version(agenda_.chosen_version() + 1);
    for (const Parcel& parcel : std::exchange(hubs_[owner].sent, {})) {
      proto::ParcelHeader header;
      ASSERT_TRUE(header.ParseFromString(parcel.header));
      AddDecoded(*parcel.body, -1, layout_.shard(header.shard()).Of(owed_));
    }
  }

  void Step(RegionId owner, double bits, std::vector<float> work = std::vector<float>(kValues)) {
    Mix(owner, bits, std::move(work));
    Choose(owner);
    Announce();
  }

  void Announce() {
    for (Hub& hub : hubs_) {
      hub.combiner->OnAgenda(agenda_);
      hub.RunJobs();
    }
  }

  // Hub 0 mixes the work, and then loses its shards.
  void MixAndMove(double bits) {
    Step(0, bits, owed_);
    held_back_ = SumOfSquares(owed_);
    for (Hub& hub : hubs_) hub.now += std::chrono::seconds(1);
    Step(1, bits);
  }

  // Hub 0 comes back to find that its shards are hub 1's.
  void Crash(const proto::Succession& succession = {}) {
    hubs_[0].Restart(succession);
    agenda_.clear_cuts();
    std::ranges::fill(*agenda_.mutable_owners(), 1);
    Announce();
  }

  // Hub 0's delta leaves all of `owed_` in its region, times `factor`.
  void KeepRest(std::uint64_t sequence, float factor) {
    for (std::uint32_t shard = 0; shard < layout_.shards(); ++shard) {
      std::vector<float> rest(layout_.shard(shard).count);
      AddScaled(layout_.shard(shard).Of(owed_), factor, rest);
      hubs_[0].keeper->KeepDebt({.shard = shard, .source = SourceOf({0, 1, sequence})},
                                EncodeResidual(rest, {}));
    }
  }

  void Deliver(const std::vector<Parcel>& parcels, RegionId from) {
    for (const Parcel& parcel : parcels) {
      proto::ParcelHeader header;
      EXPECT_TRUE(header.ParseFromString(parcel.header));
      hubs_[1 - from].combiner->OnPiece(from, FromProto(header.delta()), header.shard(),
                                        parcel.body, header.handover());
    }
  }

  // Some seconds pass, in which messages arrive.
  void Talk() {
    for (Hub& hub : hubs_) {
      hub.now += std::chrono::seconds(5);
      hub.combiner->Advance({});
    }
    for (const RegionId from : {0, 1}) {
      for (const proto::HubMessage& message : std::exchange(hubs_[from].said, {})) {
        if (message.has_handover()) hubs_[1 - from].combiner->OnHandover(from, message.handover());
      }
    }
  }

  bool HandsOver() {
    proto::StripeReport report;
    hubs_[0].combiner->Describe(report);
    return report.hands_over();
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

TEST_F(HandoverTest, AResidualThatIsDroppedOnTheWayIsSentAgain) {
  MixAndMove(0.4);
  for (int drop = 0; drop < 3; ++drop) {
    hubs_[0].sent.clear();
    Talk();
    EXPECT_TRUE(HandsOver());
  }
  EXPECT_LT(DeliverAndFlush(), 0.02);
  Talk();
  EXPECT_FALSE(HandsOver());
}

TEST_F(HandoverTest, AResidualWhoseAnswerIsLostCountsOnceThoughItsHeirRestarts) {
  for (const bool restarts : {false, true}) {
    owed_ = Gaussian(kValues, 1);
    MixAndMove(0.4);
    Deliver(std::exchange(hubs_[0].sent, {}), 0);
    hubs_[1].RunJobs();
    hubs_[1].said.clear();
    hubs_[0].now = hubs_[1].now += std::chrono::seconds(1);
    if (restarts) hubs_[1].Restart();
    Announce();
    Talk();
    EXPECT_FALSE(HandsOver());
    EXPECT_LT(DeliverAndFlush(), 0.02);
  }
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

TEST_F(HandoverTest, NothingIsSentWhileItsStepMayBeTakenBack) {
  Mix(0, 0.4, owed_);
  hubs_[0].sent.clear();
  std::ranges::fill(*agenda_.mutable_owners(), 1);
  Announce();
  EXPECT_TRUE(hubs_[0].sent.empty());
  Choose(0);
  Announce();
  EXPECT_FALSE(hubs_[0].sent.empty());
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

TEST_F(HandoverTest, WhatACrashedOwnerHeldBackReachesALaterVersion) {
  Step(0, 1.2, owed_);
  held_back_ = SumOfSquares(owed_);
  Crash();
  Step(1, 1.2);
  EXPECT_LT(DeliverAndFlush(), 0.02);
  Talk();
  Announce();
  EXPECT_EQ(hubs_[0].kept() + hubs_[1].kept(), 0);
}

TEST_F(HandoverTest, AResidualOutlastsCrashesOfItsSenderOnTheWay) {
  MixAndMove(0.4);
  Crash();
  Crash();
  Talk();
  EXPECT_LT(DeliverAndFlush(), 0.02);
}

TEST_F(HandoverTest, AResidualThatACrashedSenderHadDeliveredCountsOnce) {
  MixAndMove(0.4);
  Deliver(hubs_[0].sent, 0);
  Step(1, kLossless.bits);
  hubs_[1].Restart();
  Crash();
  Talk();
  EXPECT_FALSE(HandsOver());
  EXPECT_LT(DeliverAndFlush(), 0.02);
}

TEST_F(HandoverTest, AResidualOutlastsACrashOfItsHeirBeforeThatHasACopy) {
  MixAndMove(0.4);
  Deliver(std::exchange(hubs_[0].sent, {}), 0);
  Talk();
  hubs_[1].Restart(std::nullopt);
  Announce();
  Talk();
  hubs_[1].Grant();
  Announce();
  Talk();
  EXPECT_LT(DeliverAndFlush(), 0.02);
}

TEST_F(HandoverTest, AResidualOutlastsACrashOfBothHubs) {
  MixAndMove(0.4);
  hubs_[1].Restart();
  Crash();
  Talk();
  EXPECT_LT(DeliverAndFlush(), 0.02);
}

TEST_F(HandoverTest, ACopyThatReachesTheHeirsNextProcessCountsOnce) {
  MixAndMove(0.4);
  Deliver(hubs_[0].sent, 0);
  Step(1, kLossless.bits);
  hubs_[1].Restart();
  Announce();
  EXPECT_LT(DeliverAndFlush(), 0.02);
}

TEST_F(HandoverTest, ARebootedHeirAsksForNothingThatItMayHaveHad) {
  MixAndMove(0.4);
  Deliver(hubs_[0].sent, 0);
  Step(1, kLossless.bits);
  hubs_[1].EmptyRuntime();
  hubs_[1].Restart();
  Crash();
  Talk();
  EXPECT_LT(DeliverAndFlush(), 0.02);
}

TEST_F(HandoverTest, AnHeirAsksForNothingThatItsSpareMayHaveHad) {
  MixAndMove(0.4);
  ++hubs_[1].incarnation;
  hubs_[1].Restart();
  Crash();
  Talk();
  EXPECT_FALSE(HandsOver());
  EXPECT_TRUE(hubs_[0].sent.empty());
}

TEST_F(HandoverTest, NotesOfArrivalsGoOnceTheyAreTooOldToMatter) {
  MixAndMove(0.4);
  DeliverAndFlush();
  while (agenda_.chosen_version() <= 8 * (kMaxStaleness + 1)) Step(1, kLossless.bits);
  Talk();
  Announce();
  EXPECT_EQ(hubs_[0].files(), 1);
  EXPECT_EQ(hubs_[1].files(), 1);
}

// No other machine has a copy.
TEST_F(HandoverTest, KnownBugWhatARebootedOwnerHeldBackReachesALaterVersion) {
  Step(0, 1.2, owed_);
  held_back_ = SumOfSquares(owed_);
  hubs_[0].EmptyRuntime();
  Crash();
  Step(1, 1.2);
  EXPECT_LT(DeliverAndFlush(), 0.02);
}

TEST_F(HandoverTest, AfterACrashOnlyWhatTheLastChosenStepLeftCounts) {
  Step(0, 0.4, owed_);
  Mix(0, 0.4, std::vector<float>(kValues));
  Choose(0);
  held_back_ = SumOfSquares(owed_);
  Mix(0, 0.4, Gaussian(kValues, 2));
  Crash();
  Step(1, 0.4);
  EXPECT_LT(DeliverAndFlush(), 0.02);
}

TEST_F(HandoverTest, WhatAChosenStepTookInIsNotHandedInAgainAfterACrash) {
  Step(0, 1.2, owed_);
  held_back_ = SumOfSquares(owed_);
  Mix(0, kLossless.bits, std::vector<float>(kValues));
  Choose(0);
  Crash();
  EXPECT_LT(DeliverAndFlush(), 1e-6);
}

TEST_F(HandoverTest, WhatWasHandedOverIsNotHandedInAgainAfterACrash) {
  MixAndMove(0.4);
  Deliver(hubs_[0].sent, 0);
  Crash();
  EXPECT_LT(DeliverAndFlush(), 0.02);
}

TEST_F(HandoverTest, WhatWasInheritedOutlastsCrashesOfItsHeir) {
  MixAndMove(0.4);
  Deliver(std::exchange(hubs_[0].sent, {}), 0);
  for (int crash = 0; crash < 2; ++crash) {
    hubs_[1].RunJobs();
    hubs_[1].Restart();
    Announce();
  }
  EXPECT_LT(DeliverAndFlush(), 0.02);
}

TEST_F(HandoverTest, TheRestOfACrashedRegionsLastAppliedDeltaArrivesWithItsShare) {
  Step(1, 1.2);
  held_back_ = SumOfSquares(owed_);
  for (const std::uint64_t sequence : {1, 2, 3}) KeepRest(sequence, sequence == 2 ? 4 : -7);
  proto::Succession succession;
  *succession.mutable_last_applied() = ToProto(DeltaId{0, 1, 2});
  succession.set_version(1);
  succession.set_share(0.25);
  Crash(succession);
  Deliver(hubs_[0].sent, 0);
  Crash(succession);
  EXPECT_LT(DeliverAndFlush(), 0.02);
}

TEST_F(HandoverTest, WhatComesLateAfterACrashArrivesWhole) {
  Step(0, 1.2, owed_);
  held_back_ = SumOfSquares(owed_);
  hubs_[0].Restart(std::nullopt);
  while (agenda_.chosen_version() < 2 * (kMaxStaleness + 1)) Step(1, 1.2);
  Crash();
  EXPECT_LT(DeliverAndFlush(), 0.02);
}

TEST_F(HandoverTest, NothingFollowsARestore) {
  MixAndMove(0.4);
  agenda_.set_restored_at(agenda_.chosen_version());
  Announce();
  EXPECT_DOUBLE_EQ(DeliverAndFlush(), 1);
}

TEST_F(HandoverTest, WhatACutOffOwnerHandsOverLateArrivesWhole) {
  MixAndMove(0.4);
  while (agenda_.chosen_version() < 2 * (kMaxStaleness + 1)) Step(1, 0.4);
  EXPECT_LT(DeliverAndFlush(), 0.02);
}

TEST_F(HandoverTest, NothingComesLaterThanStaleWorkMay) {
  MixAndMove(0.4);
  while (agenda_.chosen_version() <= 8 * (kMaxStaleness + 1)) Step(1, 0.4);
  EXPECT_DOUBLE_EQ(DeliverAndFlush(), 1);
}

}  // namespace
}  // namespace headwater
