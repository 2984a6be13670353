// One end of a loan: a link on which a machine reads one stripe from another machine of its region.
// src/proto/peer.proto has the messages.
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <stop_token>

#include "global/stripe/borrowing.h"
#include "hub/machines/peer_link.h"

namespace headwater {

using Offers = google::protobuf::RepeatedPtrField<proto::Loan::Offer>;
Offers ToProto(const std::vector<OfferedPayload>& offers);
std::vector<OfferedPayload> FromProto(const Offers& offers);

// Returns false if the thread was stopped first.
bool Rest(const std::stop_token& stop, Duration time);

// Its calls wait, so it is for a thread of its own. It ends the link when it is destroyed.
class Loan {
 public:
  // Small enough to stay in a core's cache, and to hold up no heartbeat on the links' thread.
  static constexpr std::size_t kPieceBytes = std::size_t{128} << 10U;
  // This much may be on its way, which fills 50 Gbit/s at a round trip of 5 ms.
  static constexpr std::uint64_t kWindowBytes = std::uint64_t{32} << 20U;
  // Of the ledger, in one piece of news.
  static constexpr std::uint32_t kEntriesAtOnce = 2048;
  // A lender reads a whole shard before it sends any of it.
  static constexpr Duration kPatience = std::chrono::seconds(30);

  Loan(std::stop_token stop, std::shared_ptr<PeerLink> link);
  Loan(const Loan&) = delete;
  Loan& operator=(const Loan&) = delete;
  ~Loan();

  void Send(proto::Loan message);
  // Empty if nothing came in time, or the loan is over.
  std::optional<proto::Loan> Await(Duration patience = kPatience);
  [[nodiscard]] bool over() const { return stop_.stop_requested() || link_->ended(); }

  // Asks for all of these at once, and gives `take` each shard that the lender can read. Returns
  // whether it came to the end. Otherwise the loan is over, as it is once `take` returns false.
  using Take = std::function<bool(const PayloadId& id, std::uint32_t shard, Bytes bytes)>;
  bool Pull(const std::vector<Gap>& gaps, const Take& take);

 private:
  void End();

  const std::stop_token stop_;
  const std::shared_ptr<PeerLink> link_;
  std::mutex mutex_;
  std::condition_variable arrived_;
  std::deque<proto::Loan> inbox_;
};

}  // namespace headwater
