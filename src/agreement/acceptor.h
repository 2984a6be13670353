// What a hub stores for agreement: its ledger, its promise, its vote and its crash vector.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <random>
#include <vector>

#include "agreement/agreement.h"
#include "agreement/quorum.h"

namespace headwater::paxos {

using Message = proto::AgreementMessage;
using Manifests = google::protobuf::RepeatedPtrField<std::string>;

// What one replica said of itself in a promise or in recovery.
struct Report {
  VoterId voter_id = 0;
  std::uint64_t epoch = 0;
  std::uint64_t ledger_size = 0;
  proto::Proposal accepted;  // Its ballot is zero if there is none.
};

// The state that every role shares. Changes are durable only after Save.
class Acceptor {
 public:
  Acceptor(const AgreementConfig& config, const JournalContents& contents, Journal& journal,
           AgreementHost& host);

  [[nodiscard]] RegionId self() const { return self_; }
  [[nodiscard]] std::uint32_t regions() const { return regions_; }
  void Grow(std::uint32_t regions) { regions_ = regions; }
  [[nodiscard]] const Quorum& quorum() const { return quorum_; }
  [[nodiscard]] bool replica() const { return voter_id_.has_value(); }
  [[nodiscard]] VoterId voter_id() const;  // Requires replica().
  [[nodiscard]] const Ledger& ledger() const { return ledger_; }
  [[nodiscard]] const proto::AcceptorRecord& record() const { return record_; }
  // Whether its promises and votes count.
  [[nodiscard]] bool voter() const { return replica() && record_.recovered() && !retired_; }
  // This process never votes again, whatever its disk says.
  void Retire() { retired_ = true; }
  // Whether it can also give one without waiting for another machine.
  [[nodiscard]] bool can_promise() const { return voter() && host_.HasWitnesses(); }

  // Whether damage has left its ledger shorter than it was at its last promise or vote. It must
  // then take no part in agreement, as if it were down.
  [[nodiscard]] bool mending() const { return ledger_.size() < record_.ledger_size(); }
  // The good entries beyond the damage. They join the ledger when it reaches them.
  [[nodiscard]] const LedgerEntries& salvaged() const { return salvaged_; }

  // Never zero.
  std::uint64_t Random() { return random_() | 1U; }
  bool Holds(const proto::Manifest* next) { return host_.Holds(next); }
  // Whether the disk has all that a vote stands for: those payloads, and every entry of the ledger.
  bool Backs(const proto::Manifest* next) { return Holds(next) && !has_skipped_chapters(); }
  // A chapter that it had and lost is damage, for which no vote waits. Every hub may have lost it.
  [[nodiscard]] bool has_skipped_chapters() const {
    return !std::ranges::includes(lost_chapters_, ledger_.lacked_chapters());
  }
  // At the start. Some may have been fetched since.
  [[nodiscard]] const std::set<std::uint64_t>& lost_chapters() const { return lost_chapters_; }
  [[nodiscard]] const AgreementHost& host() const { return host_; }
  // Each adds this hub's state to the message.
  void Send(RegionId to, Message& message);
  void SendBulk(RegionId to, Message& message);
  void SendToReplicas(Message& message);

  // Takes in the sender's crash vector and tenures.
  void Observe(const Message& message);
  [[nodiscard]] std::uint64_t newest_epoch(VoterId voter_id) const;
  // Whether that replica has restarted since, and so may have forgotten what it said.
  [[nodiscard]] bool Superseded(VoterId voter_id, std::uint64_t epoch) const;

  // A disk of that replica with a lower tenure may lack what another machine has voted for.
  [[nodiscard]] std::uint64_t newest_tenure(VoterId voter_id) const;

  // The proposal accepted for the index after the ledger's head, if there is one.
  [[nodiscard]] const proto::Proposal* open_vote() const;
  // The manifest of its last vote, open or not. Empty if there is none.
  [[nodiscard]] const proto::Manifest& voted() const { return voted_; }
  [[nodiscard]] Report OwnReport() const;
  // Drops the reports that are superseded or know a longer ledger, and the proposals for decided
  // indexes, and puts the rest in order of ballot. Any quorum among them is as good as any other,
  // so the shortest prefix that is one inherits the least: its last report's proposal.
  [[nodiscard]] std::vector<Report> Usable(std::vector<Report> reports) const;

  proto::AcceptorRecord& Edit();
  void Promise(Ballot ballot);
  // Saves the vote, and returns whether it counts. If not, try again later.
  [[nodiscard]] bool Vote(const proto::Proposal& proposal, const proto::Manifest& manifest);
  // Takes a vote as its own, whatever it has promised.
  void SetVote(const proto::Proposal& proposal);
  // Does nothing if nothing has changed.
  void Save();
  // Also makes a disk that was empty one that the next start believes.
  void SaveTenure(std::uint64_t tenure);
  // Durably appends those of the chosen `manifests` that continue the ledger.
  void Learn(const Manifests& manifests);
  // Call whenever the ledger may have grown, before any role acts. Returns whether it has other
  // voters now. Then all promises, votes, epochs and tenures have begun again.
  bool FollowVoters();
  // Whether the last change named a machine that had replaced this one.
  [[nodiscard]] bool unseated() const { return unseated_; }
  // Why this build can't take the next entry, which is chosen. Empty unless that is known.
  [[nodiscard]] const std::string& outdated() const { return outdated_; }
  // These three are as in Ledger.
  Status File() { return ledger_.File(journal_); }
  Status SkipTo(const std::string& snapshot);
  Status Fill(std::uint64_t chapter, std::span<const std::string> entries) {
    return ledger_.Fill(chapter, entries, journal_);
  }

 private:
  void Load(const JournalContents& contents);
  void BeginAgain();
  // These two require the record from before the last change.
  [[nodiscard]] bool SeatedElsewhere() const;
  [[nodiscard]] bool TookOverDuringChange() const;
  void RaiseTenure(VoterId voter_id, std::uint64_t tenure);
  // Counts it as saved.
  std::string TakeRecord();
  void Stamp(Message& message) const;

  RegionId self_;
  std::uint32_t regions_;
  std::optional<MachineId> machine_;
  std::uint64_t changes_ = 0;  // Behind `quorum_`. While it mends, its record may have more.
  Quorum quorum_;
  std::optional<VoterId> voter_id_;
  Journal& journal_;
  AgreementHost& host_;
  std::mt19937_64 random_;
  Ledger ledger_;
  LedgerEntries salvaged_;
  std::set<std::uint64_t> lost_chapters_;
  proto::AcceptorRecord record_;
  proto::Manifest voted_;
  std::string outdated_;
  bool unsaved_ = false;
  bool unseated_ = false;
  bool retired_ = false;
};

}  // namespace headwater::paxos
