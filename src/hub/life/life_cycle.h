// Decides what one process of a hub does with the stripe that Placement gives its machine.
// docs/internals/design.md has the rules.
#pragma once

#include <spdlog/common.h>

#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "headwater/result.h"
#include "hub/life/ending.h"
#include "hub/machines/placement.h"

namespace headwater {

// A deterministic state machine. Each event returns effects, which the driver carries out in their
// order, each to its end. An effect that names an event is answered with that event.
class LifeCycle {
 public:
  struct Rules {
    bool alone = true;  // The region has no other machine.
    bool has_spares = false;
    bool replaceable = false;  // A spare could fetch its stripe from another replica.
    Duration takeover = std::chrono::seconds(5);
    std::string disk;  // Its name, for messages.
  };

  // After the last comes the first, or the second at a worker that has only lost its head.
  enum class Stage : std::uint8_t {
    kResting,    // Nothing is open.
    kGathering,  // Its disk is open, and it waits for the hub's other machines.
    kServing,
  };

  // What the machine knows of its region at a tick.
  struct Facts {
    std::optional<Stint> stint;
    std::optional<Claim> on_disk;
    bool offered = false;        // A head has dialled it, and that link is not taken yet.
    std::string conflict;        // With another machine's cluster file.
    bool nameless_copy = false;  // It keeps a copy on a disk that doesn't name the run.
  };

  struct Failure {
    Error error;
    bool may_pass = false;  // A read or a write failed, as it may on a sound disk.
    bool disk_troubled = false;
    bool spare_willing = false;
  };

  // Opens the stripe's disk. The driver then gathers the hub. OnFailed.
  struct Open {
    StripeId stripe = 0;
    std::uint64_t stint = 0;
  };
  // Starts the head or the worker on what was gathered. OnStarted or OnFailed.
  struct Start {};
  // Asks the stripe that serves to finish its hub's work, and then to end.
  struct Finish {};
  // Stops a worker, but keeps its disk open and its model in memory. It gathers again. OnFailed.
  struct Regather {};
  // Stops the stripe, if it serves, and closes all that Open opened.
  struct Close {};
  // Writes the place to the disk. OnNotRecorded.
  struct Record {
    std::optional<Claim> claim;
  };
  // Opens the spare's port, unless it is open. OnNotListening.
  struct Listen {};
  struct StopListening {};
  // As in Placement, unless that stint is over.
  struct Withdraw {
    std::uint64_t stint = 0;
  };
  struct Supersede {
    std::uint64_t stint = 0;
  };
  // Likewise. OnVacated.
  struct Vacate {
    std::uint64_t stint = 0;
  };
  // Makes the machine's next process stand back. One that is restarted at once would otherwise keep
  // the stripe from the spare.
  struct GiveUp {};
  struct Exit {
    Error cause;
  };
  struct Log {
    spdlog::level::level_enum level = spdlog::level::info;
    std::string text;
  };
  using Effect = std::variant<Open, Start, Finish, Regather, Close, Record, Listen, StopListening,
                              Withdraw, Supersede, Vacate, GiveUp, Exit, Log>;
  using Effects = std::vector<Effect>;

  static constexpr Duration kRetryAfter = std::chrono::seconds(1);
  // A machine that has handed its stripe over stays this long for a spare that isn't at work on it.
  static constexpr Duration kLongestHandover = std::chrono::seconds(6);

  explicit LifeCycle(Rules rules);

  [[nodiscard]] Effects OnTick(const Facts& facts, Instant now);
  // While it gathers: what the hub still lacks, in a sentence, or nothing.
  [[nodiscard]] Effects OnGathered(const std::string& lacking);
  void OnStarted();
  [[nodiscard]] Effects OnFailed(const Failure& failure, Instant now);
  // While it serves.
  [[nodiscard]] Effects OnEnded(const Ending& ending);
  [[nodiscard]] Effects OnVacated(bool to_a_spare, Instant now);
  [[nodiscard]] Effects OnNotRecorded(const Error& error, Instant now);
  [[nodiscard]] Effects OnNotListening(const Error& error, Instant now);

  // These two may come while an effect hangs on the disk, and none of their effects waits for it.
  // Placement::ShouldGiveUp has come true.
  [[nodiscard]] Effects OnDiskLost();
  // The process is asked to stop. Repeat it until over().
  [[nodiscard]] Effects OnLeave(Lending lending, Instant now);
  // The stop is put off, so the stripe that was asked to finish starts again when it has ended.
  void OnStay() {
    finishing_ = false;
    outcome_ = {};
  }

  [[nodiscard]] Stage stage() const { return stage_; }
  // Whether the process has nothing more to do. The driver then closes what is still open.
  [[nodiscard]] bool over() const { return over_; }
  // Fails if the stop has left something undone.
  [[nodiscard]] const Status& outcome() const { return outcome_; }
  // Why it doesn't serve. Empty at a spare that has no trouble.
  [[nodiscard]] std::string waiting_for() const;

 private:
  void Follow(const std::optional<Stint>& stint, Effects& effects);
  void KeepDisk(const Facts& facts, Instant now, Effects& effects);
  [[nodiscard]] Effects HandOver(Lending lending, Instant now);
  void Rest(Instant until, Effects& effects);
  void Fail(Error cause, Effects& effects);
  void WaitFor(const std::string& cause, Effects& effects);

  Rules rules_;
  Stage stage_ = Stage::kResting;
  Instant rests_until_;
  std::optional<Open> assignment_;
  std::optional<StripeId> held_;  // The last stripe, until it is known to be another machine's.
  bool has_served_ = false;
  bool disk_has_claim_ = false;
  Instant record_at_;
  std::optional<Instant> listen_at_;   // Once it has failed to.
  bool finishing_ = false;             // Its stripe was asked to.
  std::optional<Instant> lend_until_;  // Unless a loan has begun.
  bool hands_over_ = false;
  bool over_ = false;
  Status outcome_;
  std::string waiting_for_;
};

}  // namespace headwater
