#include <gtest/gtest.h>
#include <openssl/crypto.h>

#include <cstdlib>
#include <tuple>

#include "net/credentials.h"

namespace headwater {
namespace {

// Another thread may be in a handshake at that moment.
TEST(ExitDeathTest, LeavesOpenSslStanding) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const auto exit_after_use = [] {
    std::ignore = TestAuthority().Issue(Role::kSite, "north");
    OPENSSL_atexit([] { std::_Exit(1); });
    std::exit(0);  // NOLINT(concurrency-mt-unsafe)
  };
  EXPECT_EXIT(exit_after_use(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace headwater
