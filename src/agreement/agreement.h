// Multi-Paxos over manifests, one open at a time, with recovery from old and empty disks.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/time.h"
#include "config/config.h"
#include "ledger/ledger.h"
#include "proto/agreement.pb.h"
#include "store/storage.h"

namespace headwater {

// What agreement asks of the rest of the hub. No method calls back into Agreement.
class AgreementHost {
 public:
  virtual ~AgreementHost() = default;

  virtual void Send(RegionId to, const proto::AgreementMessage& message) = 0;
  // For a large one, which must not hold up the others.
  virtual void SendBulk(RegionId to, const proto::AgreementMessage& message) { Send(to, message); }
  // Whether this hub holds, fsynced, all that rebuilds the ledger's newest version and, if `next`
  // is given, its payload too. `next` follows the ledger's head. If the answer is no, the hub sets
  // about fetching what it lacks, and calls OnTick when it has more.
  virtual bool Holds(const proto::Manifest* next) = 0;
  // `manifest` was chosen, and is now the last one in the ledger and the journal. Only while the
  // host MaySkip can it miss some before that.
  virtual void OnChosen(const proto::Manifest& manifest) = 0;
  [[nodiscard]] virtual bool MaySkip() const { return true; }
  // Whether Holds can answer yet. Until then, the hub only repairs old entries and serves them.
  [[nodiscard]] virtual bool Informed() const { return true; }
  // Other machines may vouch for the disk, and must then know of each write that binds the replica.
  // This waits a moment for that, and returns whether they know of the last one.
  virtual bool AwaitWitnesses() { return true; }
  // False while one is missing, and from a wait in vain until they all know.
  [[nodiscard]] virtual bool HasWitnesses() const { return true; }
  [[nodiscard]] virtual proto::Machines Machines() const { return {}; }
  // These two are as in the cluster file.
  [[nodiscard]] virtual bool Removed(RegionId /*region*/) const { return false; }
  [[nodiscard]] virtual std::string RegionName(RegionId region) const {
    return "region " + std::to_string(region);
  }
};

struct AgreementConfig {
  RegionId self = 0;
  std::uint32_t regions = 1;
  std::vector<RegionId> replicas;  // Until the ledger changes them. Others only follow it.
  std::uint64_t seed = 0;          // Different for each process.
  // Set if the region has spares: another machine may have been this hub, or may be so right now.
  std::optional<MachineId> machine;
};

// A deterministic state machine: it has no clock, thread or socket of its own.
class Agreement {
 public:
  // Loads `contents` into the ledger, without calling OnChosen.
  Agreement(const AgreementConfig& config, const JournalContents& contents, Journal& journal,
            AgreementHost& host, Instant now);
  ~Agreement();

  void OnMessage(RegionId from, const proto::AgreementMessage& message, Instant now);
  // Call about every 50 ms.
  void OnTick(Instant now);

  // Regions that don't vote were appended.
  void Grow(std::uint32_t regions);

  // Requires can_propose(). Fills in the index and the parent. The manifest is then either chosen,
  // or this hub stops leading under this ballot.
  void Propose(proto::Manifest manifest, Instant now);
  // A manifest that makes these the voters. Once it is chosen, the present ballot ends. `heads` has
  // the machines that are known to be fit_to_vote(), and must have any newcomer's.
  [[nodiscard]] proto::Manifest ChangeTo(const Voters& voters,
                                         const std::map<RegionId, MachineId>& heads) const;
  // Requires leading(). Asks another replica to lead. This hub goes on until that one has a higher
  // ballot, so if it still leads after a while, ask again.
  void HandOver(RegionId successor);

  // An operator says that this replica's disk is the one that it last ran on, so it votes without
  // recovering, or with spares needs only a bare majority for that. If it is untrue, acknowledged
  // versions may be lost.
  Status Vouch(Instant now);
  // Whether it has claimed another machine's place, and has yet to vote. Vouch then requires that
  // no other machine of the region has a counter for stripe 0, which would do as a word too.
  [[nodiscard]] bool takes_over() const;
  // An operator says that the run is new, so an empty disk may count as a formatted one. That needs
  // an answer from every machine of every region that isn't removed. It changes nothing if any has
  // a part of a run: it returns true if that is a head, and otherwise fails.
  Result<bool> BeginRun();
  // What BeginRun would return. It changes nothing.
  [[nodiscard]] Result<bool> HasRunBegun() const;
  // Whether Vouch would succeed, and has not yet.
  [[nodiscard]] bool may_be_vouched_for() const;
  // Whether it recovers, and too few replicas answer for that.
  [[nodiscard]] bool unanswered() const;
  // No other machine of the region has shown more of the ledger than this one holds. So it recovers
  // as one without spares would, and returns whether it has.
  bool TrustOwnLedger();

  // Requires recovered(). Returns a ticket for Confirmed, which tells when the ledger holds every
  // manifest that was chosen anywhere before this call. That takes a majority, and about 3 pulses.
  std::uint64_t Confirm();
  [[nodiscard]] bool Confirmed(std::uint64_t ticket) const;

  [[nodiscard]] const Ledger& ledger() const;
  // Whether the ledger holds every manifest that this hub can have shown to anyone before it
  // started.
  [[nodiscard]] bool recovered() const;
  // Whether another machine of the region has since become this replica. It then never votes again.
  [[nodiscard]] bool displaced() const;
  // Whether this hub is a replica that needs no recovery, though its ledger may be behind.
  [[nodiscard]] bool may_vote() const;
  // Whether this hub is a recovered replica, with all of its ledger's chapters.
  [[nodiscard]] bool voting() const;
  // The same, but for being a replica. If the next change names it, it votes with no recovery.
  [[nodiscard]] bool fit_to_vote() const;
  // The leader that this hub has heard lately, which may be itself, and its ballot. Ballots rise.
  [[nodiscard]] std::optional<RegionId> leader() const;
  [[nodiscard]] Ballot ballot() const;
  // Whether this hub leads, and has settled whatever it inherited.
  [[nodiscard]] bool leading() const;
  // Whether it is leading with no manifest open.
  [[nodiscard]] bool can_propose() const;
  // The manifest that this hub has accepted and not seen decided, if it has a payload. That must be
  // kept.
  [[nodiscard]] const proto::Manifest* pinned() const;
  // The hubs whose ledgers are of another history. Nothing that they say counts.
  [[nodiscard]] const std::set<RegionId>& strangers() const;
  // Whether they are a majority of the replicas.
  [[nodiscard]] bool outvoted() const;
  [[nodiscard]] proto::Damage damage() const;
  // A sentence for status: what keeps this hub from taking part, or from agreeing. Empty if
  // nothing.
  [[nodiscard]] std::string waiting_for() const;

 private:
  class Roles;
  std::unique_ptr<Roles> roles_;
};

}  // namespace headwater
