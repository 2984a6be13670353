#include "config/config.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <random>

namespace headwater {
namespace {

using testing::HasSubstr;

std::string Region(int number, std::string_view extra = "") {
  return fmt::format(R"([[region]]
name = "r{0}"
hub_address = "10.0.0.{0}:7400"
site_address = "[::1]:7401"
budget_mbit_s = 7.7
{1}
)",
                     number, extra);
}

std::string Regions(int count) { return count == 0 ? "" : Regions(count - 1) + Region(count); }

Result<ClusterConfig> Parse(const std::string& rest) {
  return ParseClusterConfig("run = \"test\"\n" + rest, "cluster.toml");
}

std::string Refusal(const std::string& rest) {
  const auto config = Parse(rest);
  return config.ok() ? "accepted" : config.error().message;
}

const std::string kEveryKey = R"(
[promises]
max_staleness = 6
silence_s = 2
[hub]
wan_bits = 0.5
lan_bits = 32
beat = 1.5
round_steps = 9
outer_rate = 1
outer_momentum = 0.999
own_share = 0.25
checkpoint_every = 5
stripes = 1
)" + Region(1) + Region(2, "replica = false");

TEST(Config, ReadsEveryKey) {
  const auto config = Parse(kEveryKey);
  ASSERT_TRUE(config.ok()) << config.error().message;
  EXPECT_EQ(config->run, "test");
  EXPECT_EQ(config->max_staleness, 6);
  EXPECT_EQ(config->silence, std::chrono::seconds(2));
  EXPECT_EQ(config->wan_bits, 0.5);
  EXPECT_EQ(config->lan_bits, 32);
  EXPECT_EQ(config->model_bits, 32);
  EXPECT_EQ(config->beat, BeatKind::kFixed);
  EXPECT_EQ(config->beat_period, std::chrono::milliseconds(1500));
  EXPECT_EQ(config->round_steps, 9);
  EXPECT_EQ(config->outer_rate, 1.0F);
  EXPECT_EQ(config->outer_momentum, 0.999F);
  EXPECT_EQ(config->own_share, 0.25F);
  EXPECT_EQ(config->checkpoint_every, 5);
  EXPECT_EQ(config->regions.at(1).machines[0].hub_address, "10.0.0.2:7400");
  EXPECT_EQ(config->regions.at(1).budget_mbit_s, 7.7);
  EXPECT_THAT(config->replicas(), testing::ElementsAre(0));
}

TEST(Config, RefusesABudgetThatHubsOwnMessagesWouldOverspend) {
  const auto with_budget = [](int others, const std::string& mbit_s) {
    std::string thin = Region(99);
    return Refusal(Regions(others) + thin.replace(thin.find("7.7"), 3, mbit_s));
  };
  EXPECT_THAT(with_budget(7, "0.2"), HasSubstr("budget_mbit_s of 'r99' must be at least 0.21:"));
  EXPECT_EQ(with_budget(7, "0.21"), "accepted");
  EXPECT_EQ(with_budget(0, "0.001"), "accepted");
}

TEST(Config, TheFirstEightRegionsVoteByDefault) {
  EXPECT_THAT(Parse(Regions(32))->replicas(), testing::ElementsAre(0, 1, 2, 3, 4, 5, 6, 7));
  EXPECT_THAT(Refusal(Regions(8) + Region(9, "replica = true")), HasSubstr("9 regions are repl"));
  EXPECT_THAT(Refusal(Region(1, "replica = false")), HasSubstr("set replica = true"));
}

std::string Machines(int count) {
  std::string text = "[[region]]\nname = \"m\"\nbudget_mbit_s = 1\n";
  for (int machine = 0; machine < count; ++machine) {
    text += fmt::format(R"([[region.machine]]
hub_address = "m{0}:1"
site_address = "m{0}:2"
peer_address = "m{0}:3"
)",
                        machine);
  }
  return text;
}

TEST(Config, ARegionListsAMachineForEachStripeAndThenSpares) {
  const std::string two = "[hub]\nstripes = 2\ntakeover_s = 9\n";
  const auto config = Parse(two + Machines(3) + "metrics_address = \"m2:4\"");
  ASSERT_TRUE(config.ok()) << config.error().message;
  EXPECT_EQ(config->takeover, std::chrono::seconds(9));
  EXPECT_EQ(config->regions[0].machines.at(2).peer_address, "m2:3");
  EXPECT_EQ(config->regions[0].machines.at(2).metrics_address, "m2:4");
  EXPECT_THAT(Refusal(two + Machines(1)), HasSubstr("2 to 66 tables"));
  EXPECT_THAT(Refusal(two + Region(1)), HasSubstr("[[region.machine]]"));
  const std::string another = "[[region.machine]]\nhub_address = \"x:1\"\nsite_address = \"x:2\"\n";
  EXPECT_THAT(Refusal(Machines(1) + another), HasSubstr("peer_address in [[region.machine]] is m"));
  EXPECT_THAT(Refusal(Machines(1) + another + "peer_address = \"m0:3\""), HasSubstr("unlike"));
  EXPECT_THAT(Refusal(Region(1, another)), HasSubstr("moved into a [[region.machine]]"));
  EXPECT_THAT(SearchOrder(1, 3, 5), testing::ElementsAre(1, 3, 4, 0, 2));
}

TEST(Config, OnlyARegionThatDoesNotVoteCanBeRemoved) {
  EXPECT_TRUE(Parse(Region(1) + Region(2, "replica = false\nremoved = true"))->regions[1].removed);
  EXPECT_THAT(Refusal(Region(1) + Region(2, "removed = true")), HasSubstr("this region votes"));
}

TEST(Config, AWrongValueIsNamedWithItsLine) {
  for (const std::string line :
       {"wan_bits = 16",      "wan_bits = \"4\"",  "wan_bits = true",
        "wan_bits = nan",     "lan_bits = 2",      "model_bits = 3",
        "beat = \"fast\"",    "beat = \"5\"",      "beat = 0",
        "beat = inf",         "beat = true",       "round_steps = 0",
        "round_steps = -1",   "round_steps = 2.5", "round_steps = 4294967297",
        "round_steps = true", "outer_rate = 0",    "outer_rate = 1e300",
        "outer_momentum = 1", "own_share = [1]",   "checkpoint_every = 0",
        "stripes = 65",       "takeover_s = 0"}) {
    EXPECT_THAT(Refusal("[hub]\n" + line + "\n" + Region(1)),
                HasSubstr("cluster.toml:3: " + line.substr(0, line.find(' ')) + " in [hub] must"))
        << line;
  }
}

TEST(Config, OtherMistakesSayTheFix) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"[promises]\nmax_staleness = 1\n" + Region(1), "even a punctual delta is a version stale"},
      {"[promises]\nsilence = 5\n" + Region(1), "the keys there are max_staleness, silence_s"},
      {"wan_bits = 4\n" + Region(1), ":2: unknown key \"wan_bits\" in the top level"},
      {"[hub]\nlan_bits = \"8\"\n" + Region(1), "it is the text \"8\""},
      {"hub = 3\n" + Region(1), "a table, headed [hub]"},
      {"", "region in the top level is missing"},
      {"[region]\nname = \"a\"", "each headed [[region]]"},
      {Regions(65), "1 to 64 tables"},
      {"[[region]]\nname = \"../a\"", ":3: name in [[region]] must be a quoted name"},
      {"[[region]]\nname = \"a\"", ":2: hub_address in [[region]] is missing"},
      {"[[region]]\nname = \"a\"\nhub_address = \"a:65536\"", "a port from 1 to 65535"},
      {Region(1) + Region(1), ":9: name in [[region]] must be unlike"},
      {Region(1, "replica = 1"), "true or false"},
      {"x = ", ":2: this is not valid TOML"}};
  for (const auto& [text, expected] : cases) EXPECT_THAT(Refusal(text), HasSubstr(expected));
  EXPECT_THAT(LoadClusterConfig("no/such.toml").error().message, HasSubstr("headwater init"));
}

TEST(Config, AKeyOfAnyDepthIsRefused) {
  for (const int parts : {9'999, 300'000}) {
    std::string key;
    for (int part = 0; part < parts; ++part) key += "a.";
    for (const std::string& line :
         {key + "b = 1\n", "[" + key + "b]\n", "x = {" + key + "b = 1}\n"}) {
      EXPECT_THAT(Refusal(line), HasSubstr(parts < 10'000 ? "unknown key" : "10000 dots"));
    }
  }
}

TEST(Config, AMangledFileIsValidOrRefusedWithALine) {
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 5000; ++trial) {
    std::string text = kEveryKey;
    text.replace(random() % text.size(), random() % 4,
                 text.substr(random() % text.size(), random() % 6));
    const auto config = Parse(text);
    if (config.ok()) {
      EXPECT_GE(config->max_staleness, 2);
      EXPECT_FALSE(config->replicas().empty());
    } else {
      EXPECT_THAT(config.error().message, testing::ContainsRegex("^cluster.toml:[0-9]+: "));
    }
  }
}

}  // namespace
}  // namespace headwater
