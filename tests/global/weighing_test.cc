// What a leader makes of regions' deltas: after a failover, a change by all, or an outage.
#include <gmock/gmock.h>

#include "base/convert.h"
#include "global/leader/coordinator.h"
#include "main/known_bug.h"
#include "work/allowance.h"

namespace headwater {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::FloatNear;

// Three regions, whose hubs store each cut at once. A usual delta has four steps and a size of 1.
class Weighing : public testing::Test {
 protected:
  static constexpr RegionId kRegions = 3;

  Weighing() {
    proto::Manifest first;
    first.mutable_payload();
    *first.mutable_model() = ToProto(std::vector<TensorSpec>{{"w", {128}}});
    for (RegionId region = 0; region < kRegions; ++region) {
      config_.regions.push_back({.name = std::to_string(region), .replica = true});
      proto::Grant& grant = *first.add_grants();
      grant.set_region(region);
      grant.set_incarnation(1);
      grant.set_nonce(1);
    }
    Append(first);
    Elect();
    for (int version = 0; version < 40; ++version) Usual();
  }

  void ChangeRule(std::optional<float> rate, std::optional<float> momentum) {
    config_.outer_rate = rate;
    config_.outer_momentum = momentum;
    Elect();
  }

  void Elect() { leader_.emplace(config_, ledger_, ++ballot_, SlicePlan(), now_); }

  proto::DeltaHeader& Seal(RegionId region, float size = 1, float steps = 4,
                           std::uint64_t age = 0) {
    proto::DeltaHeader& delta = sealed_[region].emplace_back();
    *delta.mutable_id() = ToProto(DeltaId{region, 1, ++sequences_[region]});
    delta.set_base(version() - age);
    delta.set_aimed_version(version() + 1);
    delta.set_tokens(static_cast<std::uint64_t>(100 * steps));
    delta.set_steps(steps);
    delta.set_seconds(steps / 4);
    delta.set_step_seconds(0.25);
    delta.set_drift(size);
    *delta.mutable_extent() = ToProto(Extent{size, size / 2});
    *delta.mutable_allowed() = ToProto(Extent{10 * steps, 5 * steps});
    delta.set_length(static_cast<float>(LengthOf(steps, 4)));
    return delta;
  }

  proto::Manifest Usual() {
    for (RegionId region = 0; region < kRegions; ++region) Seal(region);
    return Next();
  }

  Coordinator::Effects Tick() {
    now_ += 100ms;
    for (RegionId region = 0; region < kRegions; ++region) Report(region);
    Coordinator::Effects effects = leader_->Advance(true, now_);
    if (!effects.agendas.empty()) agenda_ = effects.agendas.back().second;
    return effects;
  }

  // The next version.
  proto::Manifest Next() {
    for (int tick = 0; tick < 1000; ++tick) {
      Coordinator::Effects effects = Tick();
      if (!effects.proposal) continue;
      Append(*effects.proposal);
      for (const proto::Judgement& judgement : effects.proposal->judgements()) {
        sealed_[judgement.delta().region()].pop_front();
        refusals_ += VerdictOf(judgement) == Verdict::kRefusedDiverged ? 1 : 0;
      }
      if (effects.proposal->has_payload()) return *effects.proposal;
    }
    ADD_FAILURE() << "no version was made";
    return {};
  }

  static std::vector<float> SharesOf(const proto::Manifest& manifest) {
    std::vector<float> shares(kRegions);
    for (const proto::Judgement& judgement : manifest.judgements()) {
      shares[judgement.delta().region()] = judgement.share();
    }
    return shares;
  }

  [[nodiscard]] VersionNumber version() const { return ledger_.version().value(); }

  proto::Agenda agenda_;
  std::uint64_t refusals_ = 0;  // For their size.
  Instant now_{1h};
  std::map<RegionId, Instant> silent_until_;
  std::set<RegionId> deserted_;  // Their sites have just left.

 private:
  void Append(proto::Manifest manifest) {
    manifest.set_index(ledger_.size() + 1);
    *manifest.mutable_parent() = ToProto(ledger_.head());
    ledger_.Append(manifest);
  }

  void Report(RegionId region) {
    if (now_ < silent_until_[region]) return;
    proto::Report report;
    report.set_nonce(1);
    report.set_serial(++serial_);
    report.set_ballot(ballot_);
    report.set_voting(true);
    report.set_current(true);
    report.set_working(true);
    report.set_idle(deserted_.contains(region));
    report.set_bytes_per_s(1e6);
    report.set_uptime_s(static_cast<float>(ToSeconds(now_.time_since_epoch())));
    report.mutable_applied()->set_number(version());
    report.mutable_deltas()->Add(sealed_[region].begin(), sealed_[region].end());
    for (const proto::Cut& cut : agenda_.cuts()) {
      proto::CutProgress& progress = *report.add_cuts();
      progress.set_serial(cut.serial());
      progress.mutable_stored();
    }
    leader_->OnReport(region, report, now_);
  }

  ClusterConfig config_;
  Ledger ledger_;
  std::uint64_t ballot_ = 0;
  std::uint64_t serial_ = 0;
  std::optional<Coordinator> leader_;
  std::map<RegionId, std::deque<proto::DeltaHeader>> sealed_;
  std::map<RegionId, std::uint64_t> sequences_;
};

const auto kThird = FloatNear(1.0F / 3, 1e-4);

TEST_F(Weighing, ADeltaThatIsLargerThanItsStepsAllowIsRefusedByAnyLeader) {
  for (const auto& [whole, block] : {std::pair(41.0, 1.0), {30.0, 21.0}, {NAN, 1.0}}) {
    Elect();
    *Seal(2).mutable_extent() = ToProto(Extent{whole, block});
    const std::uint64_t refused = refusals_;
    Seal(0);
    Seal(1);
    EXPECT_EQ(SharesOf(Next())[2], 0);
    EXPECT_EQ(refusals_, refused + 1);
    EXPECT_THAT(SharesOf(Usual()), testing::Each(kThird));
  }
}

TEST_F(Weighing, ARegionCountsInFullAtOnceWhateverItsPeersSizeIfItsStepsAllowIts) {
  Seal(0, 0.02F);
  Seal(1, 0.02F);
  Seal(2, 30);
  EXPECT_THAT(SharesOf(Next()), testing::Each(kThird));
}

TEST_F(Weighing, ARegionWhoseSitesHaveLeftIsLeftNoRoom) {
  deserted_ = {0, 1};
  Seal(2);
  EXPECT_THAT(SharesOf(Next()), ElementsAre(0, 0, FloatNear(1, 1e-6)));
}

TEST_F(Weighing, LongWorkEndsAnOutageIfTheRunMadeUnderHalfAsManySteps) {
  for (RegionId region = 0; region < kRegions; ++region) Seal(region, 3, 48, /*age=*/5);
  EXPECT_GT(Next().rule().outage(), 0);
}

TEST_F(Weighing, KnownBugAnOutageOfUnderThreeLongVersionsEndsWithNoGain) {
  const auto version_of = [this](float steps) {
    for (RegionId region = 0; region < kRegions; ++region)
      Seal(region, std::sqrt(steps / 4), steps).set_length(static_cast<float>(LengthOf(steps, 20)));
    return Next();
  };
  for (int made = 0; made < 20; ++made) version_of(20);
  // These 13 s are 52 steps.
  for (RegionId region = 0; region < kRegions; ++region) silent_until_[region] = now_ + 13s;
  const proto::Manifest after = version_of(20 + 52);
  ASSERT_EQ(after.judgements_size(), 3);
  KnownBug([&] { EXPECT_EQ(after.rule().momentum(), 0); });
}

TEST_F(Weighing, ANewLeaderRulesOutNoClosingVersionBeforeItHasHeardTheHubs) {
  Elect();
  silent_until_ = {{1, now_ + 500ms}, {2, now_ + 500ms}};
  EXPECT_TRUE(Tick().agendas.at(0).second.closing());
  Usual();
  EXPECT_FALSE(agenda_.closing());
}

TEST_F(Weighing, ANewLeaderLeavesRoomForRegionsThatWorkAndHaveYetToDeliver) {
  Elect();
  Seal(1);
  EXPECT_THAT(SharesOf(Next()), ElementsAre(0, kThird, 0));
}

TEST_F(Weighing, AnOutageEndsInTheMeanOfTheRegionsModelsAndLeavesNoMomentum) {
  const proto::Manifest before = Usual();
  Seal(1);  // It was on its way when the outage began.
  for (RegionId region = 0; region < kRegions; ++region) Seal(region, 100, 1000, 1);
  EXPECT_EQ(Next().judgements_size(), 1);
  const proto::Manifest mean = Next();
  EXPECT_THAT(SharesOf(mean), testing::Each(kThird));
  EXPECT_FLOAT_EQ(mean.rule().rate(), 1);
  EXPECT_EQ(mean.rule().momentum(), 0);
  EXPECT_GT(mean.rule().carry(), 0);
  EXPECT_EQ(agenda_.cuts(0).bits(), 8);

  const proto::Manifest after = Usual();
  EXPECT_EQ(after.rule().carry() + after.rule().look_ahead(), 0);
  EXPECT_NEAR(after.drift().version_steps(), 4, 1e-3);
  EXPECT_LT(after.drift().peak(), 1.1 * before.drift().peak());
}

TEST_F(Weighing, TheEndOfAnOutageUndoesNoDiscount) {
  Seal(0, 100, 1000, 9);
  Seal(1, 100, 1000, 9);
  Seal(2, 100, 1000, 4);
  const proto::Manifest mean = Next();
  EXPECT_GT(mean.rule().outage(), 0);
  EXPECT_EQ(mean.rule().rate(), 1);
  EXPECT_THAT(SharesOf(mean),
              ElementsAre(FloatNear(1.0F / 6, 1e-6F), FloatNear(1.0F / 6, 1e-6F), kThird));
}

TEST_F(Weighing, APayOutOfAUsersMomentumGoesOnThroughAFailoverAndAnOutage) {
  ChangeRule(0.1F, 0.9F);
  Usual();
  Usual();
  ChangeRule({}, {});
  EXPECT_NEAR(Usual().rule().momentum(), 1 - 1.0 / 9, 1e-5);
  Elect();
  EXPECT_NEAR(Usual().rule().momentum(), 1 - 1.0 / 8, 1e-5);
  for (RegionId region = 0; region < kRegions; ++region) Seal(region, 100, 1000);
  const proto::Manifest mean = Next();
  EXPECT_THAT(SharesOf(mean), testing::Each(kThird));
  EXPECT_GT(mean.rule().outage(), 0);
  EXPECT_NEAR(mean.rule().momentum(), 1 - 1.0 / 7, 1e-5);
  EXPECT_NEAR(Usual().rule().momentum(), 1 - 1.0 / 6, 1e-5);
}

TEST_F(Weighing, ARegionThatMissesTheEndOfAnOutageDoesNotAddItsProgressAgain) {
  Seal(0, 100, 1000);
  Seal(1, 100, 1000);
  EXPECT_THAT(SharesOf(Next()), ElementsAre(0.5F, 0.5F, 0));
  Elect();
  Seal(0, 1, 4, 1);
  Seal(1, 1, 4, 1);
  Seal(2, 100, 1000, 1);
  EXPECT_THAT(SharesOf(Next()), ElementsAre(kThird, kThird, FloatNear(5.0F / 252 / 3, 1e-4)));
}

TEST_F(Weighing, TheEndOfAnOutageWaitsForARegionThatIsHeardASecondLater) {
  Elect();
  silent_until_[2] = now_ + 2s;
  for (RegionId region = 0; region < kRegions; ++region) Seal(region, 100, 1000);
  EXPECT_THAT(SharesOf(Next()), testing::Each(kThird));
}

TEST_F(Weighing, ASecondOutageLeavesNoRoomForARegionThatMissedTheFirst) {
  Seal(0, 100, 1000);
  Seal(1, 100, 1000);
  Next();
  Seal(0, 100, 1000, 1);
  Seal(1, 100, 1000, 1);
  EXPECT_THAT(SharesOf(Next()), ElementsAre(0.5F, 0.5F, 0));
}

TEST_F(Weighing, ARegionThatWasCutOffAloneIsOnlyDiscounted) {
  Seal(0);
  Seal(1);
  Seal(2, 10, 120, 29);
  const proto::Manifest manifest = Next();
  EXPECT_THAT(SharesOf(manifest), ElementsAre(kThird, kThird, FloatNear(5.0F / 30 / 3, 1e-4)));
  EXPECT_GT(manifest.rule().momentum(), 0);
}

TEST_F(Weighing, ARegionThatMissedVersionsOfThriceTheLengthEndsNoOutage) {
  for (int version = 0; version < 10; ++version) {
    Seal(0, 3, 12);
    Seal(1, 3, 12);
    Next();
  }
  Seal(2, 10, 120, 10);
  EXPECT_GT(Next().rule().momentum(), 0);
}

TEST_F(Weighing, OneOldUpdateInEachDeltaHidesNoOutage) {
  for (RegionId region = 0; region < kRegions; ++region) {
    proto::DeltaHeader::Rebased& rebased = *Seal(region, 10, 80).add_rebased();
    rebased.set_trained_from(version() - 16);
    rebased.set_age(17);
  }
  EXPECT_GT(Next().rule().outage(), 0);
}

}  // namespace
}  // namespace headwater
