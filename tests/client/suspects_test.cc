#include "client/site/suspects.h"

#include <gtest/gtest.h>

#include "main/known_bug.h"

namespace headwater {
namespace {

// Each step has a batch of two sets that are both at their end, so the loop waits for each in turn.
// Places that leave the search come back as ordinary ones, and it begins again.
TEST(Suspects, KnownBugASearchOutlastsWaitsForTwoSetsInTurn) {
  constexpr std::uint64_t kWeb = 1;
  constexpr std::uint64_t kCode = 2;
  Suspects suspects;
  ASSERT_TRUE(suspects.OnSpoiled({{kWeb, {{0, 4}}}, {kCode, {{0, 4}}}}).empty());
  suspects.MakeWayFor({kWeb});
  ASSERT_TRUE(suspects.NextTrial({}, 4).contains(kWeb));
  suspects.MakeWayFor({kCode});
  data::Places held;
  suspects.AddHeld(held);
  KnownBug([&] { EXPECT_TRUE(held.contains(kCode) || !suspects.TrialOf(kCode).empty()); });
}

}  // namespace
}  // namespace headwater
