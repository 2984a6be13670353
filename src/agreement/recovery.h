// Makes a replica fit to vote again, when its disk may be old or empty.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "agreement/acceptor.h"
#include "agreement/roll_call.h"

namespace headwater::paxos {

class Recovery {
 public:
  Recovery(Acceptor& acceptor, DiskTrust trust, std::optional<MachineId> machine);

  // Takes in every message's news of this replica's other lives. `has_served`: this process
  // has been known to be the hub.
  void NoticeOwnPast(bool has_served);
  // A recovery is valid only for one set of voters.
  void OnVotersChanged(bool has_served);
  // Another hub has a part of the run, so a formatted disk is only an empty one.
  void NoticeRun();
  void OnRecover(RegionId from, const Message::Recover& request);
  void OnTestimony(RegionId region, const Message& message, Instant now);
  void Advance(Instant now);

  // Why an operator's word that the disk is current can't end this recovery. Null if it can.
  [[nodiscard]] const char* AgainstVouching() const;
  // Requires that nothing is against it.
  void Vouch();
  // These two as in Agreement.
  Result<bool> BeginRun();
  [[nodiscard]] Result<bool> HasRunBegun() const;

  [[nodiscard]] bool displaced() const { return displaced_; }
  // Whether it has an operator's word or its counter's, and still recovers.
  [[nodiscard]] bool vouched() const { return vouched_; }
  // Whether the replies to the present round are too few.
  [[nodiscard]] bool unanswered() const;
  // Empty once this replica votes.
  [[nodiscard]] std::string waiting_for() const;

 private:
  using Disk = Message::Testimony::Disk;

  enum class Stage {
    kIntroducing,  // Newly formatted: asks every region whether the run is new.
    kLearning,     // Asks for its highest epoch.
    kAnnouncing,   // Has the next one recorded, and gathers promises and votes.
    kClaiming,     // With spares: has it recorded that the replica is on this disk now.
    kDone,
  };
  struct Witness {
    Report report;
    Disk disk = Message::Testimony::BLANK;
    std::uint64_t tenure = 0;
    Instant heard_at;
  };

  void Begin(Stage stage);
  void TakeEpoch(std::uint64_t epoch);
  void Announce();
  void Yield();
  // Returns whether another machine has moved the replica onto its own disk.
  bool NoticeLostTenure();
  void InspectOwnDisk();
  void Introduce();
  void TryToAdopt();
  void ClaimTenure();
  void Finish();
  void Poll();

  [[nodiscard]] bool ClaimsTenure() const;
  [[nodiscard]] bool DiscountsOwnDisk() const;
  [[nodiscard]] Disk DiskOf(VoterId voter_id) const;
  // Leaves out the superseded.
  [[nodiscard]] std::vector<Report> reports() const;
  [[nodiscard]] bool MayBeHead() const;
  [[nodiscard]] bool MayAnnounce() const;
  [[nodiscard]] DiskCount Count(std::span<const Report> reports) const;
  [[nodiscard]] std::uint32_t Shortfall(const DiskCount& count) const;
  [[nodiscard]] std::uint32_t Shortfall(std::span<const Report> reports) const {
    return Shortfall(Count(reports));
  }
  [[nodiscard]] bool NeedRollCall(std::span<const Report> reports) const;
  // Whether these show all that this replica can have promised.
  [[nodiscard]] bool Suffice(std::span<const Report> reports) const;
  // Empty unless only the roll call holds up this recovery.
  [[nodiscard]] std::vector<std::string> Awaited() const;
  // Why the run can't be taken for a new one, though no head has a part of it.
  [[nodiscard]] Status CheckRunIsNew() const;

  Acceptor& acceptor_;
  std::optional<MachineId> machine_;
  std::uint64_t process_;
  Stage stage_ = Stage::kDone;
  bool intact_;  // Whether this process has voted, or proved its disk, and no other has since.
  bool announced_ = false;
  bool vouched_ = false;   // With spares, until it votes or its disk proves old.
  bool outlived_ = false;  // Another replica knows of a later life of this machine's.
  bool displaced_ = false;
  std::uint64_t round_ = 0;
  Instant poll_at_;
  RollCall roll_call_;
  std::map<VoterId, Witness> witnesses_;        // In this round, and this replica itself.
  std::map<VoterId, std::uint64_t> processes_;  // The last that was heard of each replica.
};

}  // namespace headwater::paxos
