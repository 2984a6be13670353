#include "config/config_change.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "config/config_edit.h"

namespace headwater {
namespace {

using ::testing::HasSubstr;

constexpr std::string_view kFile = R"(run = "run"  # Née elsewhere.
[[region]]
name = "north"
hub_address = "a:1"
site_address = "a:2"
budget_mbit_s = 10  # Paid for.
[[region]]
name = "south"
replica = false
budget_mbit_s = 1_000
[[region.machine]]
hub_address = "b:1"
site_address = "b:2"
)";

ClusterConfig Parse(std::string_view text) { return *ParseClusterConfig(text, "file"); }

class ConfigChangeTest : public ::testing::Test {
 protected:
  [[nodiscard]] ConfigChange Change() const { return ChangeConfig(running_, wanted_, 0); }

  ClusterConfig running_ = Parse(kFile);
  ClusterConfig wanted_ = running_;
};

TEST_F(ConfigChangeTest, TakesWhatMayChangeAndNamesTheRest) {
  EXPECT_EQ(Change().taken + Change().refused, "");
  wanted_.regions[0].budget_mbit_s = 5;
  wanted_.regions[0].machines[0].site_address = "a:3";
  wanted_.regions[1].removed = true;
  wanted_.regions.push_back({.name = "west", .replica = false});
  wanted_.max_staleness = 9;
  const ConfigChange change = Change();
  EXPECT_EQ(change.taken, "'north' has a budget of 5 Mbit/s, 'south' is removed, 'west' is added");
  EXPECT_THAT(change.refused, HasSubstr("max_staleness, its own region's machines"));
  EXPECT_EQ(change.config.regions.size(), 3);
  EXPECT_EQ(change.config.regions[0].budget_mbit_s, 5);
  EXPECT_EQ(change.config.regions[0].machines, running_.regions[0].machines);
  EXPECT_EQ(change.config.max_staleness, running_.max_staleness);
}

TEST_F(ConfigChangeTest, TakesNothingFromAFileWithOtherVotersOrAnotherOrder) {
  running_.regions[1].removed = true;
  const std::map<std::string, std::function<void()>> slips{
      {"run can't", [&] { wanted_.run = "other"; }},
      {"stripes can't", [&] { wanted_.stripes = 2; }},
      {"number 2 must stay 'south'", [&] { wanted_.regions.pop_back(); }},
      {"number 1 must stay 'north'", [&] { std::swap(wanted_.regions[0], wanted_.regions[1]); }},
      {"replica of 'south'", [&] { wanted_.regions[1].replica = true; }},
      {"must stay removed", [&] { wanted_.regions[1].removed = false; }},
      {"'west' needs replica = false", [&] { wanted_.regions.push_back({.name = "west"}); }}};
  for (const auto& [words, slip] : slips) {
    wanted_ = running_;
    wanted_.regions[0].budget_mbit_s = 5;
    slip();
    EXPECT_THAT(Change().refused, HasSubstr(words));
    EXPECT_EQ(Change().config.regions[0].budget_mbit_s, 10);
  }
}

TEST_F(ConfigChangeTest, RemovesARegionOnlyIfItHasNoVoteByTheLedger) {
  wanted_.regions[0].removed = true;
  EXPECT_THAT(Change().refused, HasSubstr("'north' can't be removed while it votes"));
  running_.later_voters = Voters::Of({1, 2, 3}, 5);
  EXPECT_EQ(Change().taken, "'north' is removed");
  wanted_.regions[1].removed = true;
  EXPECT_THAT(Change().refused, HasSubstr("'south' can't be removed while it votes"));
}

TEST(StaleFiles, AHubThatMissedAReplacementTakesTheNewVoterFromTheFile) {
  const ClusterConfig running{.regions = {{"a"}, {"b"}, {"c"}}};
  ClusterConfig wanted = running;
  wanted.regions.push_back({.name = "d", .replica = false});
  wanted.regions[0].removed = true;
  ConfigChange change = ChangeConfig(running, wanted, 2);
  EXPECT_EQ(change.config.regions.size(), 4);
  EXPECT_EQ(change.taken, "'d' is added");
  EXPECT_THAT(change.refused, HasSubstr("'a' can't be removed while it votes"));
  change.config.later_voters = Voters::Of({1, 2, 3}, 2);
  EXPECT_EQ(ChangeConfig(change.config, wanted, 2).taken, "'a' is removed");
}

TEST(ConfigEditTest, SetsAKeyAndKeepsTheRest) {
  std::string text = WithRegionKey(std::string(kFile), 0, "budget_mbit_s", "7.7");
  EXPECT_THAT(text, HasSubstr("\nbudget_mbit_s = 7.7  # Paid for.\n"));
  text = WithRegionKey(WithRegionKey(text, 1, "budget_mbit_s", "3"), 1, "removed", "true");
  EXPECT_TRUE(Parse(text).regions[1].removed);
  EXPECT_EQ(Parse(text).regions[1].budget_mbit_s, 3);
}

TEST(ConfigEditTest, EditsInlineTablesAndWindowsLines) {
  const std::string text =
      "run = 'run'\r\nregion = [\r\n"
      "{name = 'a', hub_address = 'a:1', site_address = 'a:2', budget_mbit_s = 1}]\r\n";
  const std::string edited =
      WithRegionKey(WithRegionKey(text, 0, "removed", "false"), 0, "budget_mbit_s", "25");
  EXPECT_EQ(Parse(edited).regions[0].budget_mbit_s, 25);
  EXPECT_THAT(WithRegionAdded(text, "\n[[region]]\n").error().message, HasSubstr("by hand"));
}

TEST(ConfigEditTest, CountsAByteOrderMark) {
  const auto file = [](const std::string& budget) {
    return "\xEF\xBB\xBFregion = [{name = 'a', hub_address = 'a:1', site_address = 'a:2', "
           "budget_mbit_s = " +
           budget + "}]\nrun = 'run'\n";
  };
  EXPECT_EQ(WithRegionKey(file("1000"), 0, "budget_mbit_s", "25"), file("25"));
}

TEST(ConfigEditTest, KeepsAFilesLineEnds) {
  const std::string text = "[[region]]\r\nbudget_mbit_s = 1";
  EXPECT_EQ(WithRegionKey(text, 0, "removed", "true"),
            "[[region]]\r\nremoved = true\r\nbudget_mbit_s = 1");
  EXPECT_EQ(*WithRegionAdded(text, "\n[[region]]\n"), text + "\r\n\r\n[[region]]\r\n");
}

}  // namespace
}  // namespace headwater
