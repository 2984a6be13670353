// The open bugs of the links between hubs. A test moves to its subject's file with its fix.
#include <gtest/gtest.h>

#include "main/known_bug.h"
#include "mesh/path_judge.h"

namespace headwater {
namespace {

using namespace std::chrono_literals;

TEST(ThinLinks, KnownBugAPathThatTricklesWithoutLossIsGivenUp) {
  PathJudge judge;
  Instant now{1h};
  const WireUse use{.stream_bytes_out = 100, .acknowledged_bytes = 100, .unsent_bytes = 1'000'000};
  for (int poll = 0; poll < 600; ++poll) judge.Note(use, 100ms, now += 100ms);
  KnownBug([&] { EXPECT_TRUE(judge.lossy(now)); });
}

}  // namespace
}  // namespace headwater
