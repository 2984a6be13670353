#include "monitor/diagnosis.h"

#include <gmock/gmock.h>

#include "monitor/metrics.h"
#include "monitor/samples.h"
#include "monitor/summary.h"

namespace headwater {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::Field;
using testing::HasSubstr;

class DiagnosisTest : public testing::Test {
 protected:
  Diagnosis Look() {
    proto::Picture picture;
    picture.set_surveyed(true);
    picture.set_stripes(config_.stripes);
    for (const RegionConfig& known : config_.regions) {
      const auto hub = hubs_.find(picture.regions_size());
      proto::Picture::Region& region = *picture.add_regions();
      region.set_name(known.name);
      region.set_replica(known.replica);
      if (hub == hubs_.end()) region.set_out_of_reach_s(out_of_reach_s_);
      if (hub != hubs_.end()) *region.mutable_hub() = Summarize(hub->second, rates_, config_);
    }
    EXPECT_TRUE(IsValid(picture));
    return Diagnose(picture);
  }

  static auto NoteOn(const std::string& region, const std::string& text) {
    return Contains(AllOf(Field(&Note::region, region), Field(&Note::text, HasSubstr(text))));
  }

  ClusterConfig config_ = SampleConfig(3);
  std::map<RegionId, HubStatus> hubs_{
      {0, SampleStatus(0)}, {1, SampleStatus(1)}, {2, SampleStatus(2)}};
  float out_of_reach_s_ = 0;
  Rates rates_{.period_s = 2, .goodput_tokens_s = 500, .trained_tokens_s = 170};
};

TEST_F(DiagnosisTest, AHealthyRunAdvancesWithNothingToNote) {
  const Diagnosis found = Look();
  EXPECT_EQ(found.state, "advancing");
  EXPECT_EQ(found.leader, "r0");
  EXPECT_EQ(found.version, 40);
  EXPECT_EQ(found.working_sites, 6);
  EXPECT_EQ(found.goodput_tokens_s, 500);
  EXPECT_TRUE(found.notes.empty());
}

TEST_F(DiagnosisTest, AVoterThatHasLongBeenDeadIsToBeReplaced) {
  const auto advice = NoteOn("r2", "headwater demote DIR --region r2");
  hubs_.erase(2);
  out_of_reach_s_ = 600;
  EXPECT_THAT(Look().notes, Not(advice));
  out_of_reach_s_ = 3600;
  EXPECT_THAT(Look().notes, advice);
  config_.regions[2].replica = false;
  EXPECT_THAT(Look().notes, Not(advice));
}

TEST_F(DiagnosisTest, ABareMajorityAdvancesWithAWarning) {
  hubs_.erase(2);
  EXPECT_EQ(Look().state, "advancing");
  EXPECT_THAT(Look().notes, NoteOn("", "one more replica"));
}

TEST_F(DiagnosisTest, WithoutAMajorityItNamesTheHubsToStart) {
  hubs_ = {{0, SampleStatus(0)}};
  hubs_[0].leader.reset();
  const Diagnosis found = Look();
  EXPECT_EQ(found.state, "stalled");
  EXPECT_THAT(found.why, HasSubstr("needs 2 of the 3 replicas, and 1 can vote"));
  EXPECT_THAT(found.action, HasSubstr("Start the hubs of r1, r2"));
}

TEST_F(DiagnosisTest, ARebootedBareMajoritySaysThatRecoveryWaits) {
  hubs_ = {{0, {.self = 0, .waiting_for = "recovery needs one more"}}, {1, {.self = 1}}};
  EXPECT_THAT(Look().why, HasSubstr("At r0, recovery needs one more"));
  EXPECT_THAT(Look().action, HasSubstr("hubs of r2."));
}

TEST_F(DiagnosisTest, ALeaderWhoseMajorityCannotVoteIsStalledThoughNoPeriodIsKnown) {
  rates_.period_s = 0;
  hubs_[1].voting = false;
  EXPECT_EQ(Look().state, "advancing");
  hubs_[2].voting = false;
  EXPECT_EQ(Look().state, "stalled");
  EXPECT_THAT(Look().why, HasSubstr("needs 2 of the 3 replicas, and 1 can vote"));
}

TEST_F(DiagnosisTest, SaysHowToMakeRoomOnAFullDisk) {
  hubs_[1].waiting_for = "the hub waits for its disk: can't write x: Input/output error";
  EXPECT_THAT(Look().notes, testing::Not(NoteOn("", "lower `history`")));
  hubs_[1].waiting_for = "the hub waits for its disk: can't write x: No space left on device";
  EXPECT_THAT(Look().notes, NoteOn("", "lower `history`"));
}

TEST_F(DiagnosisTest, TellsANewRunFromOneWithoutSites) {
  for (auto& [id, hub] : hubs_) hub.region.sites.clear();
  EXPECT_EQ(Look().state, "idle");
  for (auto& [id, hub] : hubs_) hub = {.self = id, .recovered = true, .voting = true, .leader = 0};
  EXPECT_EQ(Look().state, "starting");
}

TEST_F(DiagnosisTest, ARunIsDrainedOnlyOnceEveryHubIs) {
  hubs_[0].drained = hubs_[1].drained = true;
  EXPECT_EQ(Look().state, "advancing");
  hubs_[2].drained = true;
  hubs_[0].version_age_s = 500;
  EXPECT_EQ(Look().state, "drained");
}

TEST_F(DiagnosisTest, AHubThatJustStartedDoesNotHideAnOldVersion) {
  hubs_[0].version_age_s = hubs_[1].version_age_s = 50;
  hubs_[1].waiting_for = "its disk is full";
  EXPECT_EQ(Look().state, "stalled");
  EXPECT_THAT(Look().why, HasSubstr("for 50 s. At r1, its disk is full"));
  rates_.trained_tokens_s = 0;
  EXPECT_THAT(Look().why, HasSubstr("deliver no updates"));
  rates_.period_s = 20;
  EXPECT_EQ(Look().state, "advancing");
}

TEST_F(DiagnosisTest, NotesLagProgressMachinesAndLinks) {
  config_.stripes = 2;
  hubs_[0].machines = {{0, true}, {1, false}, {std::nullopt, false}};
  config_.regions[0].machines = {{}, {.peer_address = "second:7402"}, {}};
  hubs_[0].mesh.unreachable = {1, 2, 77};
  hubs_[1] = SampleStatus(1, 30);
  hubs_[1].machines = {{0, true}, {1, true}};
  hubs_[1].link_mbit_s = 1;
  hubs_[1].credentials = {.own = {.expires_at = WallNow() + std::chrono::days(3)}};
  hubs_[2] = {.self = 2, .chosen_version = 40, .fetched_share = 0.25};
  EXPECT_THAT(Look().notes,
              AllOf(NoteOn("r0", "at second, with stripe 1, doesn't answer"),
                    NoteOn("r0", "--spare 0"), NoteOn("r0", "no direct path to r1;"),
                    NoteOn("r1", "10 versions behind"), NoteOn("r1", "delivers only 1 of"),
                    NoteOn("r1", "renews it"), NoteOn("r2", "fetched 25%")));
}

TEST_F(DiagnosisTest, AHubIsReadyOnceTheRunCanCountOnIt) {
  EXPECT_EQ(WhyNotReady(hubs_[0], config_), "");
  EXPECT_EQ(WhyNotReady({.recovered = true,
                         .voting = true,
                         .leader = 0,
                         .leaders_version = 0,
                         .waiting_for = "version 0"},
                        config_),
            "");
  hubs_[0].lacking = "it has yet to fetch version 8";
  EXPECT_EQ(WhyNotReady(hubs_[0], config_), hubs_[0].lacking);
  hubs_[0].lacking.clear();
  // Its own ledger says nothing of what it missed while it was down.
  hubs_[0].leaders_version.reset();
  EXPECT_NE(WhyNotReady(hubs_[0], config_), "");
  hubs_[0].leaders_version = 50;
  hubs_[1].voting = false;
  hubs_[2].leader.reset();
  for (const auto& [id, hub] : hubs_) EXPECT_NE(WhyNotReady(hub, config_), "");
  config_.regions[1].replica = false;
  EXPECT_EQ(WhyNotReady(hubs_[1], config_), "");
}

}  // namespace
}  // namespace headwater
