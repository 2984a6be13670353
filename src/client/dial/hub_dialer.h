// Looks for a hub's head at all the addresses that it may have.
#pragma once

#include <deque>
#include <memory>
#include <set>
#include <string>

#include "client/dial/address_book.h"
#include "net/channel.h"

namespace headwater {

// Dials overlap, so an address that never answers costs the others little. The caller gets their
// outcomes one at a time, so it never greets one hub twice under two names.
//
// Use it only on the thread of `io`, which must not run after the dialer is gone.
class HubDialer {
 public:
  struct Outcome {
    std::string address;
    // Only an address that the user gave can refuse for good. Another run may have taken over one
    // that was learnt. Once a hub has been found, a stranger's word on the protocol can't either.
    Result<std::shared_ptr<Channel>> channel;
  };

  HubDialer(asio::io_context& io, TlsContext tls, AddressBook book, Duration timeout);

  asio::awaitable<Outcome> Next();
  // Ends the search. The next one starts with this address.
  void Found(const std::string& address);
  // Makes every address fail now. Call Found before the next search.
  void Abandon(const Error& cause);

  // Where to dial the machine that the hub calls `machine`: at a given address that leads there, or
  // else at that very address. To find out, it may dial the given ones.
  asio::awaitable<std::string> FindWayTo(std::string machine, Duration timeout);
  asio::awaitable<Result<std::shared_ptr<Channel>>> DialMachine(std::string machine,
                                                                Duration timeout);

  AddressBook& book() { return book_; }
  [[nodiscard]] const AddressBook& book() const { return book_; }

 private:
  asio::awaitable<void> Dial(std::string address, std::uint64_t search);
  // Dials, and tells the book who answered.
  asio::awaitable<Result<std::shared_ptr<Channel>>> Meet(std::string address, Duration timeout);
  void Survey(const std::string& address);

  TlsContext tls_;
  AddressBook book_;
  Duration timeout_;
  asio::steady_timer wake_;
  std::deque<Outcome> outcomes_;  // At most one for each address.
  std::uint64_t searches_ = 0;
  std::set<std::string> surveyed_;  // Those that have yet to answer.
};

}  // namespace headwater
