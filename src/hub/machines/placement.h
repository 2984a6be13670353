// Decides which stripe one machine of a region holds. docs/internals/design.md has the rules.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <vector>

#include "base/awake_clock.h"
#include "hub/machines/copy_deal.h"

namespace headwater {

// For each stripe, the best claimant that a machine hears.
using Holders = std::vector<std::optional<MachineId>>;
// Every claimant that it hears.
using Claimed = std::set<std::pair<MachineId, StripeId>>;

// A time during which a machine holds one stripe, or none, without a break.
struct Stint {
  std::uint64_t serial = 0;
  std::optional<Claim> claim;  // Empty at a spare.
};

// Whether a new holder of this machine's stripe copies it from this machine's disk.
enum class Lending : std::uint8_t {
  kNo,
  kPossible,
  kUnderWay,
  // The rest are for a machine that has vacated its stripe.
  kOwed,    // The new holder is in a whole hub, which isn't stocked yet.
  kInVain,  // It can't store the stripe.
  kDone,
};

// Whether the other regions have as many replicas as a new head needs to recover.
struct OtherReplicas {
  bool in_reach = false;
  // Each says whether it votes only when it is dialled, so only a new head can go by this.
  bool voting = false;
  bool too_few = false;  // For a majority, even with this region's own vote.
};

// A deterministic state machine. It keeps a region working, and never decides what is safe: two
// machines that can't hear each other may hold one stripe, and agreement then fences one head.
class Placement {
 public:
  struct Rules {
    MachineId self = 0;
    std::uint32_t machines = 1;
    std::uint32_t stripes = 1;
    Duration takeover = std::chrono::seconds(5);
    // Its last process gave up, so this one leaves the spare some time before it claims anything.
    bool stands_back = false;
    // Otherwise only machine 0 takes stripe 0, and it takes no other.
    bool head_may_move = true;
  };

  // A machine that starts waits at most this long to hear whether it was replaced.
  static constexpr Duration kListenFirst = std::chrono::seconds(2);
  // A holder has a link only once another region has dialled it, while a scout needs only its own
  // call. So a holder whose work begins waits this long for a first link before it gives way.
  static constexpr Duration kTimeToBeFound = std::chrono::seconds(10);
  // Each time that an unheard head supersedes this one, it waits so many times longer.
  static constexpr int kBackoff = 12;
  // For the last so many times `takeover` of that wait, it asks other regions about that head.
  static constexpr int kTimeToAsk = 4;
  // One trouble of its disk may last so many times `takeover`. It then stands back for as long.
  static constexpr int kDiskPatience = 12;
  // A disk is too slow once calls have been overdue for so many times `takeover` longer than not.
  static constexpr int kSlowDiskPatience = 144;

  // It is also too slow once it has spent over two thirds of its time in calls of this length, for
  // long enough to add up to the second, while a spare's disk keeps a copy with ease.
  static constexpr Duration kSlowCall = std::chrono::milliseconds(100);
  static constexpr Duration kSlowerThanSpare = std::chrono::seconds(30);
  // A disk that is only busy is as quick as the spare's. So a slow one gives way only to a disk
  // whose rate is so many bits wider, which is over four times as high.
  static constexpr std::uint32_t kQuickerBits = 3;
  // After a copy has failed, it takes no other for this long.
  static constexpr Duration kRestFromCopies = std::chrono::minutes(5);

  // `claim` is what the machine's disk says.
  Placement(const Rules& rules, std::optional<Claim> claim, Instant now);

  // Requires a machine other than this one, and a stripe that exists.
  void OnHeard(MachineId from, const Stance& stance);
  // The connection to it ended, or could not be made.
  void OnLost(MachineId machine);
  // It has a conflicting cluster file, so it may hold any stripe.
  void OnRefused(MachineId by);
  // When the trouble began that its disk has now, if it has any.
  void OnDisk(std::optional<Instant> trouble_since);
  // The quickest of its copies' last syncs. A spare writes too little to be kept busy by slow ones.
  void OnSyncs(Duration quickest) { syncs_slowly_ = quickest >= kSlowCall; }
  // As DiskMeter has it.
  void OnDiskRate(double bytes_per_s);
  // Its disk has refused a call.
  void OnDiskFailed();
  // Whether its stripe is at work, and has no link to any other region.
  void OnWan(bool isolated);
  void OnOtherReplicas(const OtherReplicas& replicas) { replicas_ = replicas; }
  // A run of two voters has gained a third.
  void LetHeadMove() { rules_.head_may_move = true; }
  void OnCopies(const CopyReport& report);
  // Whether its stripe runs, as part of a hub.
  void OnWork(bool at_work);
  // Whether this spare reached the stripe that StripeToScout named.
  void OnScouted(StripeId stripe, bool reached);
  // Another region is linked to a sound head of this one that has sites.
  void OnHeadWorks();
  void Advance(Instant now);

  // The hub is whole under this incarnation of the ledger, with this machine in it.
  void RaiseIncarnation(std::uint64_t incarnation);
  // As in Stance.
  void NoteStocked(bool stocked);
  // What its head has shown, and whether that serves.
  void NoteShown(const Shown& shown, bool serves);
  // Agreement or the ledger has put another head in its place. That one may since have given way to
  // this machine's claim, so it listens before it lets go.
  void Supersede();
  // Likewise, for a head that only stood aside. That cost nothing, so its next wait is no longer.
  void Withdraw();
  // Its hub has finished its work, and this process will end. Returns whether a spare takes the
  // stripe now. The claim stays on the disk, in case that spare never becomes whole.
  bool Vacate();

  [[nodiscard]] Stance stance() const;
  [[nodiscard]] const CopyOrders& copy_orders() const { return copy_orders_; }
  // The holder of a stripe, if that is another machine.
  [[nodiscard]] std::optional<MachineId> ToCopyFrom(StripeId stripe) const;
  // Whether it has listened for long enough to act on its claim.
  [[nodiscard]] bool settled() const { return settled_ && !superseded_at_ && !StandsBack(); }
  // Whether a spare would take its stripe, and whether its disk makes it time to let one.
  [[nodiscard]] bool HearsWillingSpare() const;
  [[nodiscard]] bool ShouldGiveUp() const;
  // Whether a spare would only be quicker. A head then waits for its turn, as if it were stopped,
  // since the disks of several voters may be slow at once.
  [[nodiscard]] bool PrefersSpare() const;
  void OnTurn(bool has_come) { lacks_turn_ = !has_come; }
  // At a spare: a stripe whose holder is cut off.
  [[nodiscard]] std::optional<StripeId> StripeToScout() const;
  // Whether it will soon try again to replace a head that it can't hear, unless OnHeadWorks.
  [[nodiscard]] bool AsksAboutHead() const;
  // Whether only LetHeadMove keeps it from a vacant stripe 0. No head can then tell it who votes.
  [[nodiscard]] bool AsksAboutVoters() const;
  // The most that any other machine has shown as the head. Empty unless each is heard, and knows.
  [[nodiscard]] std::optional<Shown> ShownElsewhere() const;
  // Whether it has yet to serve its stripe since it took it, while a machine that may have the
  // newer disk is not heard.
  [[nodiscard]] bool MayHaveReplacedDisk() const;
  // Changes whenever this machine takes or loses a stripe.
  [[nodiscard]] std::uint64_t stint() const { return stint_; }
  // Empty until it is settled.
  [[nodiscard]] std::optional<Stint> SettledStint() const;
  // `loan_open` says that another claimant of its stripe has a loan of its disk.
  [[nodiscard]] Lending LendingWith(bool loan_open) const;
  // Whether it would work on that stripe under that head.
  [[nodiscard]] bool TakesOrders(MachineId head, StripeId stripe) const;
  // Empty unless the machine is heard now.
  [[nodiscard]] std::optional<Stance> StanceOf(MachineId machine) const;
  // The best claimant that is heard now, this machine included.
  [[nodiscard]] std::optional<MachineId> HolderOf(StripeId stripe) const;
  [[nodiscard]] Holders holders() const;
  [[nodiscard]] Claimed claimed() const;

 private:
  struct Other {
    std::optional<Stance> stance;
    Duration heard_at{};
    bool tried = false;
  };

  void Yield();
  void Deal();
  [[nodiscard]] bool HearsQuickerSpare() const;
  // It counts a trouble that has lasted for `share` of its patience.
  [[nodiscard]] Ailment AilmentAfter(double share) const;
  [[nodiscard]] bool IsOutrunBy(const Stance& spare) const;
  [[nodiscard]] bool HasSparesFor(Ailment ailment) const;
  [[nodiscard]] bool IsNeeded() const;
  void GiveWayIfCutOff();
  void Become(std::optional<Claim> claim);
  [[nodiscard]] bool HoldsOn() const;
  [[nodiscard]] Lending LendingToHeir(bool loan_open) const;
  [[nodiscard]] bool TakesOver() const;
  [[nodiscard]] bool AwaitsNewHead() const;
  [[nodiscard]] bool MayBeSpared() const;
  [[nodiscard]] bool HearsAll() const;
  [[nodiscard]] bool HearsEnoughStripes() const;
  [[nodiscard]] bool StandsBack() const;
  [[nodiscard]] bool WouldTake(MachineId machine, StripeId stripe) const;
  [[nodiscard]] bool IsFirstSpare(StripeId stripe) const;

  Rules rules_;
  std::optional<Claim> claim_;
  std::uint64_t stint_ = 0;
  bool settled_ = false;
  bool at_work_ = false;
  std::optional<Duration> unfound_since_;  // Its work began then, and it has had no link since.
  std::optional<Claim> vacated_;
  bool stocked_ = false;
  std::optional<Duration>
      first_failed_at_;  // Its disk, since it last took a stripe or was stocked.
  bool cannot_store_ = false;
  Duration claimed_at_{};
  bool claimed_warm_ = false;
  std::optional<Duration> superseded_at_;  // While it listens.

  AwakeClock clock_;  // Of all times below.
  std::vector<Other> others_;
  std::vector<Duration> vacant_since_;  // For each stripe.
  Duration backoff_;
  Duration unwilling_until_{};
  std::optional<Instant> trouble_;  // Only tells one from the next.
  Duration troubled_at_{};
  Duration overdue_{};   // The time in troubles past their first `takeover`, less all other time.
  Duration slowness_{};  // The time in slow calls, less twice all other time.
  bool syncs_slowly_ = false;
  std::uint32_t disk_rate_bits_ = 0;
  Ailment ailment_ = Ailment::kNone;  // It tells the others halfway, so that all know in time.
  bool lacks_turn_ = false;
  OtherReplicas replicas_;
  CopyOrders copy_orders_;
  StripeSet warm_;
  Duration takes_copies_at_{};
  std::optional<Duration> isolated_at_;
  Duration unrivalled_at_{};  // When no spare was last known to do better on the WAN.
  Duration as_linked_at_{};   // When its head was last known to do no better there.
  Duration rests_until_{};    // After it gave way for that.
  std::optional<StripeId> scouted_;
  Shown shown_;          // By this process.
  bool serves_ = false;  // These two are about this stint.
  bool has_served_ = false;
  bool knows_shown_ = false;  // A head has served since this process began.
};

}  // namespace headwater
