// Draws faults. Each seed has its own mix, since a kind that is left out makes room for the others.
#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "sim/cluster.h"
#include "sim/world.h"

namespace headwater::sim {

class Nemesis {
 public:
  // Starts the hubs, in any order and some of them late, and then the faults.
  Nemesis(World& world, Cluster& cluster);

  [[nodiscard]] bool striking() const { return striking_; }
  // Ends all faults, and starts every hub that is down.
  void Relent();
  // Does what `status` asks of an operator, who tells the truth. Call it now and then.
  void Operate();
  // With no faults: asks some hubs to stop at once, or all. Each must finish its work, and soon.
  void StopSome();
  // With no faults: asks some heads to stop, or all, while the voters may change. None starts
  // again.
  void StopHeadsForSpares();
  // With no faults: cuts one hub off until its work is too old for any version, if the others go
  // on.
  void CutOffForLong();
  // Kills the leader and other hubs for good, leaving a bare majority. Returns false if it can't.
  bool KillMinority();
  // With no faults: goes on until each of the first voters has been demoted, and then stops.
  void FinishChanges();
  // With no faults: kills all voters but the leader's bare majority, and at once asks for a change.
  // Returns the dead.
  std::vector<RegionId> ChangeAsHubsDie();
  void Revive(const std::vector<RegionId>& regions);
  // With no faults: promotes living hubs and demotes the dead, as far as there are any to promote.
  void ReplaceDeadVoters();
  // With no faults: the first voters that have lost their votes get disks from their time back, and
  // hear only each other for a while.
  void ReturnFormerVoters();
  // Empties every disk but one, which may be a spare's, and tries to begin the run again. The run
  // can't go on after that, but no other may take its place.
  void BeginAgainByMistake();
  // With spares, call after each step of a process.
  void Notice(HostId host);

 private:
  enum class Loss { kProcess, kPower, kDisk, kRecentWrites };
  using Fault = void (Nemesis::*)();

  void StrikeOnceBegun(bool at_once);
  void Strike();
  void CutOneWay();
  void CutSomeLinks();
  void Isolate();
  void Partition();
  void StallLinks();
  void Pause();
  void CrashProcess();
  void Stop();
  void Drain();
  void Wish();
  void CutPower();
  void WipeDisk();
  void RestoreOldDisk();
  void FlipBit();
  void RestartEverything();
  void RebootAndVouch();
  void VouchIfTrue(HostId host, Duration delay);
  void CrashLoop();
  void HangLoops();
  void ChangeRoutes();

  void Rot();
  void RotAndRestart();
  void ForgeCheckpoint();

  // These are in takeovers.cc.
  void TakeOver();
  void TakeOverEverywhere();
  void TakeOverAcrossAPartition();
  void TakeBackAndVouch();
  // As when the region's other machines have become spares. Fails if one of them is a head.
  bool TakeOtherCounters(HostId host);
  void TakeOverIn(RegionId region);
  void HandToSpare(HostId head, const std::function<void()>& then);
  // Makes a spare the holder, without starting it. Empty if the region may not be impaired.
  std::optional<HostId> CallSpare(RegionId region);
  // Moves the holder's stripes but `replaced` to `spare`, which becomes the holder.
  void MoveHub(HostId spare, std::optional<StripeId> replaced);
  void Strand(HostId old, HostId spare);
  void Retire(HostId host, Duration delay);
  void EndTakeovers(RegionId id);
  [[nodiscard]] bool Settled(RegionId region);
  [[nodiscard]] bool HasNewestTenure(HostId host);
  [[nodiscard]] bool Votes(const Process& process) const;

  // These are in voter_changes.cc.
  void BeginChanges();
  void KeepChanging();
  void WatchChanges();
  void ReturnToNamedMachines();
  RegionId NextToChange();
  // Asks a hub to give that region a vote, or to take it away.
  void AskToChange(RegionId region);
  void ChangeNow(RegionId region);
  [[nodiscard]] bool KnowsVoters(const Process& process) const;
  static bool WithinRollbacks(const Voters& voters, const std::function<bool(RegionId)>& is_bad);

  // Ends the process when it says that it may, or at the deadline, and then calls `then`.
  void AwaitLeaving(HostId host, Instant deadline, const std::function<void(bool finished)>& then);
  void Crash(HostId host, Loss loss);
  void KeepCrashing(HostId host, Duration gap);
  void LoseWorker();
  void Damage(HostId host, Loss loss);
  // To one stripe's machine, or to all.
  void Harm(HostId host, Loss loss, std::optional<StripeId> only);
  // Empty, and perhaps formatted by mistake.
  Disk NewDisk(HostId host);
  void SwapDisk(HostId host, const Disk& disk);
  void Boot(HostId host);
  void CopyDisk(HostId host);
  void Cut(HostId from, HostId to, Duration duration);
  [[nodiscard]] bool MayLoseDisk(HostId host);
  HostId Victim();
  // Each host is on the side that its bit gives.
  void Split(std::uint64_t sides, Duration duration);
  // Empty for the whole hub.
  std::optional<StripeId> OneStripe();
  Duration Outage();

  World& world_;
  Cluster& cluster_;
  Random& random_;
  bool active_ = true;
  bool striking_ = false;
  Instant asked_since_;                       // For an operator.
  std::map<HostId, std::uint64_t> stopping_;  // The life that was last asked to stop.
  double mean_gap_s_;
  std::uint64_t drains_ = 0;
  std::vector<Fault> faults_;
  std::vector<std::vector<Disk>> old_disks_;  // For each host.
  bool whole_hubs_move_ = false;  // With sound disks: all stripes are replaced, or only the head.

  std::map<HostId, Disk> first_disks_;  // From before the first change of voters.
  bool changing_voters_ = false;
  std::uint32_t wanted_voters_ = 0;
  std::vector<RegionId> to_change_;  // Two operators may have different wishes.
  std::vector<Voters> wished_;       // The sets that may come next.
  std::uint64_t struck_changes_ = 0;
};

}  // namespace headwater::sim
