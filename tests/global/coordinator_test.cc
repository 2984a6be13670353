#include "global/leader/coordinator.h"

#include <gmock/gmock.h>

#include "base/convert.h"

namespace headwater {
namespace {

using namespace std::chrono_literals;

void AppendGrant(Ledger& ledger, proto::Manifest manifest, std::uint64_t nonce) {
  manifest.set_index(ledger.size() + 1);
  *manifest.mutable_parent() = ToProto(ledger.head());
  proto::Grant& grant = *manifest.add_grants();
  grant.set_incarnation(ledger.standing(0).incarnation + 1);
  grant.set_nonce(nonce);
  ledger.Append(manifest);
}

TEST(Coordinator, ACutIsDroppedIfAGrantEndsTheIncarnationOfItsDelta) {
  const ClusterConfig config{.regions = {{.name = "north"}}};
  Ledger ledger;
  proto::Manifest first;
  first.mutable_payload();
  *first.mutable_model() = ToProto(std::vector<TensorSpec>{{"w", {128}}});
  AppendGrant(ledger, first, 5);

  proto::Report report;
  report.set_nonce(5);
  report.set_current(true);
  report.set_bytes_per_s(1e6);
  proto::DeltaHeader& delta = *report.add_deltas();
  *delta.mutable_id() = ToProto(DeltaId{0, 1, 1});
  delta.set_tokens(100);
  delta.set_steps(1);
  const Instant now(1h);
  Coordinator coordinator(config, ledger, 1, {}, now);
  coordinator.OnReport(0, report, now);
  ASSERT_EQ(coordinator.Advance(false, now).agendas.at(0).second.cuts_size(), 1);

  AppendGrant(ledger, {}, 6);
  EXPECT_EQ(coordinator.Advance(true, now + 1s).agendas.at(0).second.cuts_size(), 0);
}

TEST(Coordinator, ADeadProcessHidesItsSuccessorOnlyBrieflyEvenIfTheMajorityNeedsIt) {
  const ClusterConfig config{
      .regions = {{.name = "north", .replica = true}, {.name = "south", .replica = true}}};
  constexpr std::uint64_t kDead = 5;
  constexpr std::uint64_t kSuccessor = 6;
  Ledger ledger;
  AppendGrant(ledger, {}, kDead);
  Instant now(1h);
  Coordinator coordinator(config, ledger, 1, {}, now);
  std::uint64_t serial = 0;
  std::uint64_t addressed = 0;
  const auto hear = [&](RegionId region, std::uint64_t nonce) {
    proto::Report report;
    report.set_nonce(nonce);
    report.set_serial(++serial);
    coordinator.OnReport(region, report, now += 100ms);
    for (const auto& [to, agenda] : coordinator.Advance(false, now).agendas) {
      if (to == 0) addressed = agenda.to_nonce();
    }
  };

  hear(0, kSuccessor);
  hear(0, kDead);
  ASSERT_EQ(addressed, kDead);
  for (const Instant until = now + 3s; now < until;) {
    hear(1, 7);
    hear(0, kSuccessor);
  }
  EXPECT_EQ(addressed, kSuccessor);
}

TEST(Coordinator, AHubThatMayBeARelayStopsAfterOneThatNeedsIt) {
  const ClusterConfig config{.regions = {{.name = "north", .replica = true},
                                         {.name = "relay", .replica = false},
                                         {.name = "far", .replica = false}}};
  Ledger ledger;
  proto::Manifest first;
  first.mutable_payload();
  *first.mutable_model() = ToProto(std::vector<TensorSpec>{{"w", {128}}});
  AppendGrant(ledger, first, 9);
  Instant now(1h);
  Coordinator coordinator(config, ledger, 1, {}, now);
  std::vector<proto::Report> reports(3);
  std::vector<bool> may_go(3);
  const auto run = [&] {
    for (const Instant until = now + 5s; now < until; now += 100ms) {
      for (RegionId region = 0; region < reports.size(); ++region) {
        proto::Report& report = reports[region];
        report.set_nonce(9);
        report.set_serial(report.serial() + 1);
        report.set_current(true);
        report.set_bytes_per_s(1e6);
        report.set_voting(region == 0);
        report.set_leaving(region != 0);
        report.set_relayed(region != 1);
        coordinator.OnReport(region, report, now);
      }
      for (const auto& [to, agenda] : coordinator.Advance(false, now).agendas) {
        may_go[to] = agenda.may_go();
      }
    }
  };
  reports[2].set_working(true);
  run();
  EXPECT_THAT(may_go, testing::ElementsAre(false, false, false));
  reports[2].set_working(false);
  run();
  EXPECT_THAT(may_go, testing::ElementsAre(false, false, true));
  reports.pop_back();
  run();
  EXPECT_TRUE(may_go[1]);
}

// Whether a hub is still on probation 8 s after it restarted twice.
bool OnProbationAfterTwoRestarts(bool first_asked_for_a_grant) {
  const ClusterConfig config{.regions = {{.name = "north"}, {.name = "east"}, {.name = "west"}}};
  Ledger ledger;
  proto::Manifest first;
  first.mutable_payload();
  *first.mutable_model() = ToProto(std::vector<TensorSpec>{{"w", {128}}});
  AppendGrant(ledger, first, 1);
  Instant now(1h);
  Coordinator coordinator(config, ledger, 1, {}, now);
  proto::Report report;
  report.set_current(true);
  report.set_bytes_per_s(1e6);
  report.set_uptime_s(100);
  bool off_beat = false;
  const auto run = [&](std::uint64_t nonce, Duration length) {
    for (const Instant until = now + length; now < until; now += 100ms) {
      report.set_serial(report.serial() + 1);
      for (RegionId region = 0; region < 3; ++region) {
        report.set_nonce(region == 0 ? nonce : 9);
        coordinator.OnReport(region, report, now);
      }
      for (const auto& [to, agenda] : coordinator.Advance(false, now).agendas) {
        if (to == 0) off_beat = agenda.off_beat();
      }
    }
  };
  run(1, 1s);
  if (first_asked_for_a_grant) report.set_wants_incarnation(2);
  run(2, 1s);
  run(3, 8s);
  return off_beat;
}

TEST(Coordinator, ARestartWhileASpareFetchesIsNoSecondFailure) {
  EXPECT_FALSE(OnProbationAfterTwoRestarts(/*first_asked_for_a_grant=*/false));
  EXPECT_TRUE(OnProbationAfterTwoRestarts(/*first_asked_for_a_grant=*/true));
}

}  // namespace
}  // namespace headwater
