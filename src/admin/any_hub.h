// How commands ask a run: at one hub after another, until one can answer.
#pragma once

#include <functional>
#include <list>
#include <optional>
#include <string>

#include "admin/hub_finder.h"

namespace headwater {

// It keeps to a hub while that answers, and to the run that it meets first. A question may reach
// several hubs, so repeating it must do no harm.
class AnyHub {
 public:
  enum class Proof {
    kNone,       // For what never changes, such as an entry of the ledger.
    kOrWarning,  // As the next, but if no hub has a majority, one answers after a warning.
    kMajority,   // The hub's ledger has all that was chosen before the command came to it.
  };

  // Only the hub of `region`, unless that is empty. `cluster` must outlive it.
  AnyHub(const ClusterFolder& cluster, std::string region, Duration timeout,
         HubFinder::Need need = {});

  // Goes on while hubs are unavailable or damaged, until the timeout has passed and each hub that
  // serves has had its turn.
  Status With(Proof proof, const std::function<Status(HubChannel&)>& attempt);
  Result<proto::Answer> Ask(Proof proof, const proto::Question& question,
                            proto::Answer::KindCase expected);
  // With kMajority.
  Result<Voters> AskVoters();

  // Hears why an order is still open, after each question. Empty if that isn't known.
  using OnWait = std::function<void(const std::string& cause)>;
  // Repeats the orders until they are settled, as ledger/orders.h has it. Fails with kUnavailable
  // if none is for as long as `patience`. One that was under way may then still take effect.
  Status Submit(std::list<proto::Order> orders, Duration patience, const OnWait& on_wait = {});

  // Call between two questions about something that has yet to happen. A hub that is cut off would
  // never learn of it, so after a while this asks for the proof again.
  void Pause();
  // Repeats `is_done`, with pauses. Past the deadline it fails with kUnavailable.
  Status Await(Instant deadline, const std::function<Result<bool>()>& is_done);
  // The next proof covers all that was chosen before this call.
  void Doubt() { confirmed_at_.reset(); }

  // Of the hub that last answered.
  [[nodiscard]] RegionId region() const { return found_.value().region; }

 private:
  Status Dial(const HubFinder::Hub& found);
  Status Confirm();
  Result<std::uint64_t> AskLedgerSize();
  // Asks once for each of the first few, and removes those that are settled.
  Result<std::string> Repeat(std::list<proto::Order>& orders);

  const ClusterFolder& cluster_;
  std::string region_;
  Duration timeout_;
  Duration patience_;  // For one answer.
  HubFinder::Need need_;
  std::optional<HubFinder::Hub> found_;
  std::optional<HubChannel> hub_;
  std::optional<Instant> confirmed_at_;
  Instant awaited_until_ = Instant::max();
  std::uint64_t origin_ = 0;
  bool has_warned_ = false;
};

}  // namespace headwater
