#include "net/names.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <atomic>
#include <future>
#include <thread>

#include "net/await.h"
#include "net/connect.h"

namespace headwater {
namespace {

using namespace std::chrono_literals;
using asio::ip::make_address;
using Addresses = Names::Addresses;
using Tcp = asio::ip::tcp;
using ::testing::ElementsAre;

template <typename Test>
Result<Addresses> FindUntil(Names& names, const std::string& host, Test wanted) {
  for (;; std::this_thread::sleep_for(Names::kPoll)) {
    if (const auto found = names.Find(host); found && wanted(*found)) return *found;
  }
}

Result<Addresses> FindAny(Names& names, const std::string& host) {
  return FindUntil(names, host, [](const auto& /*found*/) { return true; });
}

TEST(Names, ANameWithoutAnAnswerHoldsUpNoOtherAndIsSoughtOnce) {
  std::promise<void> never;
  const auto asked = std::make_shared<std::atomic<int>>();
  Names names([asked, end = never.get_future().share()](const std::string& host) {
    if (host == "dark") {
      ++*asked;
      end.wait();
    }
    return Result<Addresses>(Addresses{make_address("127.0.0.2")});
  });
  while (*asked == 0) EXPECT_FALSE(names.Find("dark"));
  EXPECT_THAT(*FindAny(names, "lit"), ElementsAre(make_address("127.0.0.2")));
  EXPECT_THAT(*names.Find("::1").value(), ElementsAre(make_address("::1")));
  EXPECT_FALSE(names.Find("dark"));
  EXPECT_EQ(*asked, 1);
}

TEST(Names, AnAnswerOutlastsItsServerButNotItsHostsMoveOrRemoval) {
  const auto asked = std::make_shared<std::atomic<int>>();
  Names names([asked](const std::string& /*host*/) -> Result<Addresses> {
    const int turn = ++*asked;
    if (turn == 2) return Error{ErrorCode::kUnavailable, "no answer"};
    if (turn > 3) return Error{ErrorCode::kNotFound, "no such name"};
    return Addresses{make_address(turn == 1 ? "127.0.0.2" : "127.0.0.3")};
  });
  const Addresses first = *FindAny(names, "hub");
  const auto next =
      FindUntil(names, "hub", [&](const auto& found) { return !found.ok() || *found != first; });
  ASSERT_TRUE(next.ok());
  EXPECT_THAT(*next, ElementsAre(make_address("127.0.0.3")));
  EXPECT_EQ(FindUntil(names, "hub", [](const auto& found) { return !found.ok(); }).error().code,
            ErrorCode::kNotFound);
}

TEST(Names, AHostIsReachedPastAnAddressThatSwallowsCalls) {
  asio::io_context io;
  const auto work = asio::make_work_guard(io);
  const Tcp::acceptor lit(io, {make_address("127.0.0.3"), 0});
  const std::uint16_t port = lit.local_endpoint().port();
  // A listener whose queue is full drops further calls without a word.
  Tcp::acceptor dark(io, Tcp::v4());
  dark.bind({make_address("127.0.0.2"), port});
  dark.listen(0);
  Tcp::socket filler(io);
  filler.connect(dark.local_endpoint());
  Names names([](const std::string& /*host*/) {
    return Result<Addresses>(Addresses{make_address("127.0.0.2"), make_address("127.0.0.3")});
  });
  std::thread thread([&io] { io.run(); });
  const auto socket = AwaitOn(io, ConnectTcp(names, {"hub", port}, Clock::now() + 60s));
  io.stop();
  thread.join();
  ASSERT_TRUE(socket.ok());
  EXPECT_EQ(socket->remote_endpoint(), lit.local_endpoint());

  names.Rotate("hub");
  EXPECT_EQ(FindAny(names, "hub")->front(), make_address("127.0.0.3"));
}

}  // namespace
}  // namespace headwater
