#include "base/parallel.h"

#include <gmock/gmock.h>

#include <atomic>
#include <thread>

namespace headwater {
namespace {

TEST(ParallelFor, DoesEachPieceOnceForNestedAndConcurrentCallers) {
  constexpr std::size_t kCallers = 4;
  constexpr std::size_t kSide = 9;
  constexpr int kPasses = 200;
  std::vector<int> done(kCallers * kSide * kSide);
  std::vector<std::jthread> callers;
  for (std::size_t caller = 0; caller < kCallers; ++caller) {
    callers.emplace_back([&done, caller] {
      for (int pass = 0; pass < kPasses; ++pass) {
        ParallelFor(3, kSide, [&](std::size_t row) {
          ParallelFor(
              2, kSide,
              [&](std::size_t column) { ++done[(caller * kSide + row) * kSide + column]; },
              caller % 2 == 0 ? Urgency::kUrgent : Urgency::kNormal);
        });
      }
    });
  }
  callers.clear();
  EXPECT_THAT(done, testing::Each(kPasses));
}

// The normal pass would keep every thread of the pool until the urgent one has ended, and that one
// can't end without a helper.
TEST(ParallelFor, HelpersLeaveNormalWorkForUrgentWork) {
  if (Cores() < 2) GTEST_SKIP() << "the pool has no threads";
  constexpr auto kPiece = std::chrono::milliseconds(1);
  const std::size_t pieces = 60'000 * Cores();
  std::atomic<std::size_t> begun = 0;
  std::atomic<int> met = 0;
  const std::jthread normal([&] {
    ParallelFor(Cores(), pieces, [&](std::size_t /*index*/) {
      if (met == 2) return;
      ++begun;
      std::this_thread::sleep_for(kPiece);
    });
  });
  while (begun < 20 * Cores()) std::this_thread::sleep_for(kPiece);
  const auto meet = [&](std::size_t /*index*/) {
    for (++met; met < 2;) std::this_thread::sleep_for(kPiece);
  };
  ParallelFor(2, 2, meet, Urgency::kUrgent);
  EXPECT_LT(begun, pieces);
}

}  // namespace
}  // namespace headwater
