#include "hub/job_ends.h"

#include <gmock/gmock.h>

#include <vector>

namespace headwater {
namespace {

TEST(JobEnds, EachRunsOnceAndInOrder) {
  JobEnds ends;
  std::vector<int> ran;
  ends.Add([&] {
    ran.push_back(1);
    ends.Add([&] { ran.push_back(3); });
  });
  ends.Add([&] { ran.push_back(2); });
  for (int call = 0; call < 4; ++call) ends.Run();
  EXPECT_THAT(ran, testing::ElementsAre(1, 2, 3));
}

}  // namespace
}  // namespace headwater
