// What the hub has taken from each rank and what it has told it, kept across that rank's
// connections. A pure state machine.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "proto/site.pb.h"
#include "region/update.h"

namespace headwater::regional {

class ReceiptBook {
 public:
  explicit ReceiptBook(RegionId region) : region_(region) {}

  // Receipts after `last_receipt` become due again. Returns whether the session was known.
  bool Connect(std::uint64_t session, std::uint64_t last_receipt);
  // The session is kept until several thousand others have gone after it.
  void Disconnect(std::uint64_t session);

  void Offered(std::uint64_t session) { sessions_.at(session).has_offered = true; }
  void Taken(const UpdateSource& source) { sessions_.at(source.session).taken = source.update; }
  // The model of `round` is the first to account for this update.
  void Settle(const UpdateOutcome& outcome, std::uint64_t round);
  void Grant(std::uint64_t incarnation) { incarnation_ = incarnation; }
  proto::Judged Judge(std::uint64_t sequence, Verdict verdict);

  // The receipts that can go out now. They then count as sent.
  std::vector<proto::Receipt> TakeDue(std::uint64_t session);

  [[nodiscard]] bool has_offered(std::uint64_t session) const;
  [[nodiscard]] std::uint64_t last_taken(std::uint64_t session) const;
  [[nodiscard]] std::uint64_t SettledBy(std::uint64_t session, std::uint64_t round) const;
  [[nodiscard]] const std::deque<proto::Judged>& recent_verdicts() const { return verdicts_; }

 private:
  struct Entry {
    std::uint64_t first_update = 0;
    std::uint64_t last_update = 0;
    std::uint64_t round = 0;
    std::uint64_t sequence = 0;
    float share = 0;
    std::string refusal;
    bool sent = false;
  };
  struct Session {
    bool has_offered = false;
    std::uint64_t taken = 0;
    std::deque<Entry> entries;
  };

  static void Trim(std::deque<Entry>& entries);
  [[nodiscard]] proto::DeltaId IdOf(std::uint64_t sequence) const;

  RegionId region_;
  std::uint64_t incarnation_ = 0;  // Zero until it is granted.
  std::map<std::uint64_t, Session> sessions_;
  std::deque<std::uint64_t> departed_;
  std::deque<proto::Judged> verdicts_;
};

}  // namespace headwater::regional
