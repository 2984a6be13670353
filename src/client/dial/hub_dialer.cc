#include "client/dial/hub_dialer.h"

#include <openssl/crypto.h>

#include "base/digest.h"
#include "net/coroutines.h"
#include "net/protocols.h"

namespace headwater {
namespace {

// A program may exit while another of its threads dials, so OpenSSL must not be torn down then.
[[maybe_unused]] const int kKeepsOpenSsl = OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);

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

asio::awaitable<void> HubDialer::Dial(std::string address, std::uint64_t search) {
  Result<std::shared_ptr<Channel>> channel = co_await Channel::Dial(tls_, address, timeout_);
  if (search != searches_) co_return;
  if (!channel.ok() &&
      (!book_.given(address) || (searches_ > 0 && IsOtherProtocol(channel.error().message)))) {
    channel = Error{ErrorCode::kUnavailable, channel.error().message};
  }
  outcomes_.push_back({std::move(address), std::move(channel)});
  wake_.cancel();
}

}  // namespace headwater
