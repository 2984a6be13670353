#include "monitor/builds.h"

#include <gmock/gmock.h>

#include "monitor/diagnosis.h"
#include "monitor/files_in_force.h"
#include "monitor/samples.h"
#include "monitor/summary.h"
#include "net/protocols.h"

namespace headwater {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;

class Builds : public testing::Test {
 protected:
  Builds() {
    picture_.set_surveyed(true);
    for (RegionId id = 0; id < config_.regions.size(); ++id) {
      proto::Picture::Region& region = *picture_.add_regions();
      region.set_name(config_.regions[id].name);
      region.set_replica(true);
      *region.mutable_hub() = Summarize(SampleStatus(id), {.period_s = 2}, config_);
    }
  }

  proto::HubSummary& Hub(int id) { return *picture_.mutable_regions(id)->mutable_hub(); }

  ClusterConfig config_ = SampleConfig(3);
  proto::Picture picture_;
};

TEST_F(Builds, AreListedWithTheirRegionsOnlyIfTheyDiffer) {
  EXPECT_EQ(BuildLines(picture_), "Build " + BuildText(OwnBuild()) + ".\n");
  Hub(1).mutable_build()->set_commit("beef\x1b");
  EXPECT_THAT(BuildLines(picture_), HasSubstr("): r0, r2.\n"));
  EXPECT_THAT(BuildLines(picture_), testing::ContainsRegex(R"(commit beef\\x1b,.*: r1)"));
  EXPECT_TRUE(Diagnose(picture_).notes.empty());
}

TEST_F(Builds, AnotherHubProtocolIsNamed) {
  for (const int id : {0, 1, 2}) Hub(id).mutable_build()->set_hub_protocol(id == 2 ? 8 : 7);
  Hub(2).clear_leader();
  EXPECT_EQ(Diagnose(picture_).state, "advancing");
  EXPECT_EQ(Diagnose(picture_).voting, 2);
  EXPECT_THAT(Diagnose(picture_).notes,
              Contains(Field(&Note::text, HasSubstr("7 at r0, r1, but 8 at r2"))));

  Hub(1).mutable_build()->set_hub_protocol(9);
  for (const int id : {0, 1}) Hub(id).clear_leader();
  EXPECT_EQ(Diagnose(picture_).state, "stalled");
  EXPECT_THAT(Diagnose(picture_).why, HasSubstr("hub protocol"));
}

TEST_F(Builds, ARunIsNotCalledStalledBecauseItsHubsSpeakAnotherProtocol) {
  Hub(0).clear_leader();
  for (const int id : {1, 2}) picture_.mutable_regions(id)->clear_hub();
  ASSERT_EQ(Diagnose(picture_).state, "stalled");

  picture_.mutable_regions(1)->set_error(std::string(kOtherProtocol));
  proto::RefusalSummary& refused = *Hub(0).add_refused_peers();
  refused.set_peer("r2");
  refused.set_cause(std::string(kOtherProtocol));
  EXPECT_EQ(Diagnose(picture_).state, "unknown");
  EXPECT_THAT(Diagnose(picture_).why, HasSubstr("r1, r2 speak another protocol"));
}

TEST_F(Builds, AMachineWithAnotherBuildThanItsHeadIsNamed) {
  proto::MachineFiles files = FilesOf(config_, "", {});
  EXPECT_TRUE(FileWarnings(config_, 1, files).empty());
  files.mutable_build()->set_commit("beef");
  EXPECT_THAT(FileWarnings(config_, 1, files), ElementsAre(HasSubstr("commit beef")));
}

}  // namespace
}  // namespace headwater
