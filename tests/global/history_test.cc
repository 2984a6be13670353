#include "global/leader/history.h"

#include <gtest/gtest.h>

namespace headwater {
namespace {

// Three weeks of versions, at one every 3 s.
TEST(History, TenVersionsLeaveNoAgeFarFromAKeptOne) {
  constexpr std::uint64_t kSpacing = 32;
  std::vector<std::uint64_t> kept;
  double widest = 0;
  for (std::uint64_t newest = kSpacing; newest <= 600'000; newest += kSpacing) {
    kept.push_back(newest);
    if (kept.size() > 10) std::erase(kept, LeastMissed(kept, kSpacing));
    ASSERT_EQ(kept.back(), newest);
    // To go back past one kept version costs at most this many times that one's age.
    for (std::size_t at = 0; at < kept.size(); ++at) {
      const auto older_age = static_cast<double>(newest - (at == 0 ? 0 : kept[at - 1]) + kSpacing);
      widest = std::max(widest, older_age / static_cast<double>(newest - kept[at] + kSpacing));
    }
  }
  EXPECT_LT(widest, 6) << testing::PrintToString(kept);
}

}  // namespace
}  // namespace headwater
