#include "region/head/roster.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "region/head/admission.h"

namespace headwater::regional {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSilence = 5s;
constexpr Instant kStart = Instant() + 1h;

std::shared_ptr<const Layout> SmallLayout() {
  return std::make_shared<const Layout>(*Layout::Of({{.name = "w", .shape = {128}}}));
}

Applicant Running(const std::string& name, std::uint64_t version, std::uint64_t round) {
  return {.name = name,
          .session = 1,
          .layout = SmallLayout(),
          .newest_seen = Version{version},
          .held = RegionalLabel{.version = {version}, .round = round}};
}

bool AllRead(ConnectionId /*connection*/) { return false; }

// When a site is first found silent, with the clock running from `now`.
Instant FirstSilence(Roster& roster, Instant now) {
  while (roster.Silent(now, AllRead).empty()) now += roster.tick();
  return now;
}

TEST(Roster, OneSilentRankRemovesItsSiteWellBeforeT) {
  Roster roster(kSilence);
  roster.Add(1, {.name = "big", .rank = 0, .ranks = 2}, kStart);
  roster.Add(2, {.name = "big", .rank = 1, .ranks = 2}, kStart + 3s);
  EXPECT_EQ(FirstSilence(roster, kStart), kStart + 4s);
}

TEST(Roster, APausedHubFirstReadsWhatCameMeanwhile) {
  Roster roster(kSilence);
  roster.Add(1, {.name = "alive"}, kStart);
  const SiteId dead = roster.Add(2, {.name = "dead"}, kStart).id;
  EXPECT_TRUE(roster.Silent(kStart, AllRead).empty());
  const Instant awake = kStart + 1min;
  EXPECT_TRUE(roster.Silent(awake, AllRead).empty());
  roster.Find(1).value().rank->heard_at = awake + 100ms;
  const Instant judged = FirstSilence(roster, awake);
  EXPECT_LE(judged, awake + kSilence / 10);
  EXPECT_THAT(roster.Silent(judged, AllRead), testing::ElementsAre(dead));
}

TEST(Roster, AHubThatIsOftenBusyStillRemovesASiteWithinT) {
  for (Duration busy = 10ms; busy <= kSilence / 5; busy += 10ms) {
    Roster roster(kSilence);
    roster.Add(1, {.name = "dead"}, kStart);
    Instant now = kStart;
    while (now <= kStart + kSilence && roster.Silent(now, AllRead).empty()) now += busy;
    ASSERT_LE(now, kStart + kSilence) << busy / 1ms << " ms between the hub's turns";
  }
}

TEST(Roster, ASiteIsNotSilentWhileItsBytesLieUnread) {
  Roster roster(kSilence);
  roster.Add(1, {.name = "alive"}, kStart);
  const SiteId dead = roster.Add(2, {.name = "dead"}, kStart).id;
  const Instant judged = FirstSilence(roster, kStart);
  EXPECT_THAT(roster.Silent(judged, [](ConnectionId connection) { return connection == 1; }),
              testing::ElementsAre(dead));
}

TEST(Roster, OnlyTheSameSessionTakesOverALiveName) {
  Roster roster(kSilence);
  roster.Add(1, {.name = "site", .ranks = 2, .session = 7}, kStart);
  using enum Roster::Clash;
  EXPECT_EQ(roster.ClashOf({.name = "site", .ranks = 2, .session = 7}), kReplaces);
  EXPECT_EQ(roster.ClashOf({.name = "site", .ranks = 2, .session = 8}), kNameInUse);
  EXPECT_EQ(roster.ClashOf({.name = "site", .rank = 1, .ranks = 3, .session = 8}), kNameInUse);
  EXPECT_EQ(roster.ClashOf({.name = "site", .rank = 1, .ranks = 2, .session = 8}), kNone);
}

TEST(Admission, ResumesFromTheNewestSiteThatIsBackInTime) {
  Roster roster(kSilence);
  Admission admission(400ms);
  roster.Add(1, Running("old", 3, 90), kStart);
  EXPECT_FALSE(admission.ChooseDonor(roster, kStart));
  const SiteId newest = roster.Add(2, Running("newest", 4, 92), kStart).id;
  roster.Add(3, Running("newer", 4, 91), kStart);
  EXPECT_EQ(admission.ChooseDonor(roster, kStart + 400ms).value().site, newest);
  roster.Remove(newest);
  EXPECT_EQ(admission.ChooseDonor(roster, kStart + 500ms).value().label.value().round, 91);
}

TEST(Admission, ResumesAgainForALateSiteWithANewerVersionUntilRecovered) {
  Roster roster(kSilence);
  Admission admission(400ms);
  admission.Published(SmallLayout(), {3});
  roster.Add(1, Running("same", 3, 99), kStart);
  EXPECT_FALSE(admission.ChooseDonor(roster, kStart));
  const SiteEntry& late = roster.Add(2, Running("late", 4, 1), kStart);
  EXPECT_EQ(admission.Decide(late).kind, Admission::Decision::Kind::kWait);
  EXPECT_EQ(admission.ChooseDonor(roster, kStart).value().site, late.id);
  admission.Recovered();
  EXPECT_FALSE(admission.ChooseDonor(roster, kStart));
}

}  // namespace
}  // namespace headwater::regional
