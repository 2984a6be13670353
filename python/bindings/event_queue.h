// Carries a site's events to Python. The library's threads never take the GIL, so a loop that holds
// it for long can't hold up heartbeats.
#pragma once

#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/time.h"
#include "headwater/reader.h"
#include "headwater/site.h"

namespace headwater {

class EventQueue {
 public:
  using Value = std::variant<std::monostate, bool, std::uint64_t, double, std::string,
                             std::vector<std::string>>;
  using Event = std::map<std::string, Value>;

  // Callbacks that fill this queue.
  SiteEvents Callbacks() {
    SiteEvents events;
    events.on_update = [this](auto update, auto first_step, auto last_step, auto tokens) {
      Push("update", {{"update", update},
                      {"first_step", first_step},
                      {"last_step", last_step},
                      {"tokens", tokens}});
    };
    events.on_receipt = [this](const Receipt& receipt) {
      Event event = EventOf(receipt);
      event["share"] = double{receipt.share};
      event["round"] = receipt.round;
      Push("receipt", std::move(event));
    };
    events.on_fate = [this](const Fate& fate) {
      Event event = EventOf(fate);
      event["verdict"] = std::string(VerdictName(fate.verdict));
      Push("fate", std::move(event));
    };
    events.on_model = [this](const Version& version, auto nonce, auto round, const auto& members) {
      Push("model", {{"version", version.number},
                     {"digest", version.digest.Hex()},
                     {"hub_nonce", std::to_string(nonce)},
                     {"round", round},
                     {"members", members}});
    };
    events.on_transfer = [this](auto done_bytes, auto total_bytes) {
      Push("transfer", {{"done_bytes", done_bytes}, {"total_bytes", total_bytes}});
    };
    events.on_log = [this](bool warning, const std::string& line) {
      Push("log", {{"warning", warning}, {"line", line}});
    };
    return events;
  }

  // Waits for an event. Empty once the queue is closed and drained.
  std::optional<Event> Next() {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [this] { return closed_ || !events_.empty(); });
    if (events_.empty()) return std::nullopt;
    Event event = std::move(events_.front());
    events_.pop_front();
    return event;
  }

  void Close() {
    const std::scoped_lock lock(mutex_);
    closed_ = true;
    changed_.notify_all();
  }

 private:
  // Past this, the oldest event is lost.
  static constexpr std::size_t kMaxEvents = 65'536;

  template <typename ReceiptOrFate>
  static Event EventOf(const ReceiptOrFate& word) {
    return {{"first_update", word.first_update},
            {"last_update", word.last_update},
            {"delta", word.delta ? Value(word.delta->Text()) : Value()},
            {"refusal", word.refusal},
            {"discount", double{word.cutback.discount}},
            {"cap", double{word.cutback.cap}},
            {"limit", double{word.cutback.limit}},
            {"reason", word.cutback.reason}};
  }

  void Push(const std::string& kind, Event event) {
    event["event"] = kind;
    event["t"] = ToSeconds(Clock::now().time_since_epoch());
    const std::scoped_lock lock(mutex_);
    if (events_.size() == kMaxEvents) events_.pop_front();
    events_.push_back(std::move(event));
    changed_.notify_all();
  }

  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<Event> events_;
  bool closed_ = false;
};

}  // namespace headwater
