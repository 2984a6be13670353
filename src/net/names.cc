#include "net/names.h"

#include <pthread.h>

#include <algorithm>
#include <thread>

namespace headwater {
namespace {

Result<Names::Addresses> AskSystem(const std::string& host) try {
  asio::io_context io(1);
  Names::Addresses addresses;
  for (const auto& entry : asio::ip::tcp::resolver(io).resolve(host, "0")) {
    addresses.push_back(entry.endpoint().address());
  }
  return addresses;
} catch (const std::system_error& failure) {
  return Error{failure.code() == asio::error::host_not_found ? ErrorCode::kNotFound
                                                             : ErrorCode::kUnavailable,
               failure.code().message()};
}

}  // namespace

Names& Names::System() {
  // Never destroyed. A forked child starts anew, as it has none of the threads that were seeking.
  static Names* names = [] {
    ::pthread_atfork(nullptr, nullptr, [] { names = new Names(AskSystem); });
    return new Names(AskSystem);
  }();
  return *names;
}

Names::Names(LookUp look_up) : state_(std::make_shared<State>()) {
  state_->look_up = std::move(look_up);
}

std::optional<Result<Names::Addresses>> Names::Find(const std::string& host) {
  std::error_code no_number;
  const asio::ip::address number = asio::ip::make_address(host, no_number);
  if (!no_number) return Result<Addresses>(Addresses{number});

  const std::scoped_lock lock(state_->mutex);
  Entry& entry = state_->entries[host];
  if (!entry.seeking && Clock::now() >= entry.fresh_until) {
    try {
      std::thread(Seek, state_, host).detach();
    } catch (const std::system_error& failure) {
      return Error{ErrorCode::kUnavailable, failure.what()};
    }
    entry.seeking = true;
  }
  if (!entry.answer || !entry.answer->ok()) return entry.seeking ? std::nullopt : entry.answer;
  Addresses addresses = **entry.answer;
  const auto first = static_cast<std::ptrdiff_t>(entry.first % addresses.size());
  std::rotate(addresses.begin(), addresses.begin() + first, addresses.end());
  return Result<Addresses>(std::move(addresses));
}

void Names::Rotate(const std::string& host) {
  const std::scoped_lock lock(state_->mutex);
  const auto found = state_->entries.find(host);
  if (found != state_->entries.end()) ++found->second.first;
}

void Names::Seek(const std::shared_ptr<State>& state, const std::string& host) {
  Result<Addresses> answer = state->look_up(host);
  if (answer.ok() && answer->empty()) answer = Error{ErrorCode::kNotFound, "it has no address"};
  const std::scoped_lock lock(state->mutex);
  Entry& entry = state->entries[host];
  entry.seeking = false;
  entry.fresh_until = Clock::now() + kFresh;
  // A name server's outage doesn't move a host.
  const bool unanswered = !answer.ok() && answer.error().code != ErrorCode::kNotFound;
  if (!unanswered || !entry.answer || !entry.answer->ok()) entry.answer = std::move(answer);
}

}  // namespace headwater
