#include "client/dial/hub_dialer.h"

#include <openssl/crypto.h>

#include "base/digest.h"
#include "net/coroutines.h"
#include "net/protocols.h"

namespace headwater {
namespace {

// A program may exit while another of its threads dials, so OpenSSL must not be torn down then.
[[maybe_unused]] const int kKeepsOpenSsl = OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);

constexpr Duration kSurveyPoll = std::chrono::milliseconds(2);
constexpr const char* kNoWayGiven =
    "; none of the given addresses leads to that machine either. Behind a gateway, forward a port "
    "to every machine of the hub, spares too, and list them all";

}  // namespace

HubDialer::HubDialer(asio::io_context& io, TlsContext tls, AddressBook book, Duration timeout)
    : tls_(std::move(tls)), book_(std::move(book)), timeout_(timeout), wake_(io) {
  book_.Stagger(static_cast<double>(RandomNonce()) * 0x1p-64);
}

asio::awaitable<HubDialer::Outcome> HubDialer::Next() {
  while (outcomes_.empty()) {
    if (std::optional<std::string> address = book_.Begin(Clock::now())) {
      asio::co_spawn(wake_.get_executor(), Dial(*std::move(address), searches_), asio::detached);
    }
    if (!outcomes_.empty()) break;
    wake_.expires_at(book_.due());
    co_await Wait(wake_);
  }
  Outcome outcome = std::move(outcomes_.front());
  outcomes_.pop_front();
  book_.End(outcome.address, Clock::now());
  co_return outcome;
}

void HubDialer::Found(const std::string& address) {
  ++searches_;
  outcomes_.clear();
  book_.Restart();
  book_.Favour(address);
}

void HubDialer::Abandon(const Error& cause) {
  ++searches_;
  outcomes_.clear();
  for (std::size_t at = 0; at < book_.size(); ++at) outcomes_.push_back({book_.address(at), cause});
  wake_.cancel();
}

asio::awaitable<Result<std::shared_ptr<Channel>>> HubDialer::Meet(std::string address,
                                                                  Duration timeout) {
  Result<std::shared_ptr<Channel>> channel = co_await Channel::Dial(tls_, address, timeout);
  std::string machine;
  if (channel.ok()) machine = (*channel)->machine().empty() ? address : (*channel)->machine();
  book_.Identify(address, machine);
  co_return channel;
}

void HubDialer::Survey(const std::string& address) {
  if (!surveyed_.insert(address).second) return;
  const auto survey = [this, address]() -> asio::awaitable<void> {
    std::ignore = co_await Meet(address, timeout_);
    surveyed_.erase(address);
  };
  asio::co_spawn(wake_.get_executor(), survey, asio::detached);
}

asio::awaitable<std::string> HubDialer::FindWayTo(std::string machine, Duration timeout) {
  if (const std::optional<std::string> known = book_.WayTo(machine)) co_return *known;
  book_.Learn(machine);
  for (const std::string& address : book_.Unidentified()) Survey(address);
  const Instant began = Clock::now();
  asio::steady_timer pause(wake_.get_executor());
  bool tried_own = false;
  while (!book_.WayTo(machine) && !surveyed_.empty() && Clock::now() < began + timeout) {
    // A given address may be a dead machine's, and never answer.
    if (Clock::now() >= began + AddressBook::kHeadStart && !std::exchange(tried_own, true))
      Survey(machine);
    co_await Wait(pause, kSurveyPoll);
  }
  co_return book_.WayTo(machine).value_or(machine);
}

asio::awaitable<Result<std::shared_ptr<Channel>>> HubDialer::DialMachine(std::string machine,
                                                                         Duration timeout) {
  const Instant deadline = Clock::now() + timeout;
  const std::string address = co_await FindWayTo(machine, timeout / 2);
  Result<std::shared_ptr<Channel>> channel = co_await Meet(address, deadline - Clock::now());
  if (channel.ok() && address != machine && (*channel)->machine() != machine) {
    co_return Error{ErrorCode::kUnavailable, address + " now leads to another machine"};
  }
  if (channel.ok() || book_.given(address)) co_return channel;
  co_return Error{channel.error().code, channel.error().message + kNoWayGiven};
}

asio::awaitable<void> HubDialer::Dial(std::string address, std::uint64_t search) {
  Result<std::shared_ptr<Channel>> channel = co_await Meet(address, timeout_);
  if (search != searches_) co_return;
  if (!channel.ok() &&
      (!book_.given(address) || (searches_ > 0 && IsOtherProtocol(channel.error().message)))) {
    channel = Error{ErrorCode::kUnavailable, channel.error().message};
  }
  outcomes_.push_back({std::move(address), std::move(channel)});
  wake_.cancel();
}

}  // namespace headwater
