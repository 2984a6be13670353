// The start of every GoogleTest program.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include <cstdlib>

int main(int count, char** words) {
  // spdlog makes its logger on first use, under a guard that TSan can't see. So that happens before
  // any thread starts, as it does in `headwater`.
  spdlog::default_logger();
  // Most tests' sites make steps of any size that shows what they test.
  ::setenv("HEADWATER_LARGEST_STEP", "inf", 1);  // NOLINT(concurrency-mt-unsafe)
  testing::InitGoogleMock(&count, words);
  return RUN_ALL_TESTS();
}
