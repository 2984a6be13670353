#include <gtest/gtest.h>
#include <openssl/crypto.h>

#include <chrono>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <future>
#include <thread>
#include <tuple>

#include "client/scripted_hub.h"
#include "headwater/site.h"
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
TEST(ExitDeathTest, LeavesOpenSslStanding) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const auto exit_after_use = [] {
    std::ignore = TestAuthority().Issue(Role::kSite, "north");
    OPENSSL_atexit([] { std::_Exit(1); });
    std::exit(0);  // NOLINT(concurrency-mt-unsafe)
  };
  EXPECT_EXIT(exit_after_use(), testing::ExitedWithCode(0), "");
}

[[noreturn]] void ExitWhileAJoinDials() {
  static auto* const dials = new std::promise<void>;
  static auto* const stops = new std::promise<void>;
  const TestAuthority authority;
  const std::string credential = testing::TempDir() + "exit-" + std::to_string(::getpid());
  std::ofstream(credential) << *IssueCredential(authority.pem(),
                                                {"run", Role::kSite, "north", "site"});
  static float weight = 0;
  SiteOptions options{
      .hub = {ScriptedHub(authority.Issue(Role::kHub, "north")).address(), credential},
      .tensors = {{{.name = "w", .shape = {1}}, &weight, 0, 1}}};
  options.events.on_log = [once = std::make_shared<std::once_flag>()](bool, const std::string&) {
    std::call_once(*once, [] {
      thread_local const std::shared_ptr<void> kAtItsEnd(nullptr,
                                                         [](void*) { stops->set_value(); });
      dials->set_value();
    });
  };
  std::thread(Site::Join, options).detach();
  dials->get_future().wait();
  std::filesystem::remove(credential);
  OPENSSL_atexit([] {
    const auto stopped = stops->get_future().wait_for(std::chrono::seconds(20));
    std::_Exit(stopped == std::future_status::ready ? 0 : 1);
  });
  std::exit(2);  // NOLINT(concurrency-mt-unsafe)
}

TEST(ExitDeathTest, StopsDialingBeforeItTearsDownAnOpenSslThatTheProgramStartedFirst) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  ::setenv(kStartsFirst, "1", 1);  // NOLINT(concurrency-mt-unsafe)
  EXPECT_EXIT(ExitWhileAJoinDials(), testing::ExitedWithCode(0), "");
  ::unsetenv(kStartsFirst);  // NOLINT(concurrency-mt-unsafe)
}

}  // namespace
}  // namespace headwater
