#include <gtest/gtest.h>
#include <openssl/crypto.h>

#include <cstdlib>
#include <tuple>

#include "net/credentials.h"

namespace headwater {
namespace {

constexpr const char* kStartsFirst = "TEST_STARTS_OPENSSL_FIRST";

// It runs before the library's initializers, in the process that a death test starts.
[[gnu::constructor(101)]] void StartOpenSslIfAsked() {
  // NOLINTNEXTLINE(concurrency-mt-unsafe)
  if (std::getenv(kStartsFirst) != nullptr) OPENSSL_init_crypto(OPENSSL_INIT_LOAD_CONFIG, nullptr);
}

// Another thread may be in a handshake at that moment.
void ExpectAnExitToLeaveOpenSslStanding() {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const auto exit_after_use = [] {
    std::ignore = TestAuthority().Issue(Role::kSite, "north");
    OPENSSL_atexit([] { std::_Exit(1); });
    std::exit(0);  // NOLINT(concurrency-mt-unsafe)
  };
  EXPECT_EXIT(exit_after_use(), testing::ExitedWithCode(0), "");
}

TEST(ExitDeathTest, LeavesOpenSslStanding) { ExpectAnExitToLeaveOpenSslStanding(); }

TEST(ExitDeathTest, KnownBugLeavesOpenSslStandingThatTheProgramStartedFirst) {
  ::setenv(kStartsFirst, "1", 1);  // NOLINT(concurrency-mt-unsafe)
  ExpectAnExitToLeaveOpenSslStanding();
  ::unsetenv(kStartsFirst);  // NOLINT(concurrency-mt-unsafe)
}

}  // namespace
}  // namespace headwater
