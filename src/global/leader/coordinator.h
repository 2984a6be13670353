// The leader's work: it makes the cuts that its CutPolicy asks for, sees them to a majority's
// disks, and writes manifests.
//
// A cut is made from the deltas' headers, while their pieces are still on the way. Owners can then
// combine and broadcast each shard as it comes, and every link works both ways all the time.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "config/config.h"
#include "global/leader/appraisal.h"
#include "global/leader/closing.h"
#include "global/leader/cut_policy.h"
#include "global/leader/first_version.h"
#include "global/leader/history.h"
#include "global/leader/hub_roster.h"
#include "global/leader/leavers.h"
#include "global/leader/lessor.h"
#include "global/leader/open_cut.h"
#include "global/leader/reunion.h"
#include "global/leader/shares.h"
#include "global/leader/vote_mover.h"
#include "global/leader/voter_changer.h"
#include "ledger/ledger.h"

namespace headwater {

// A pure state machine that lives for one ballot. It sees ids and digests, never vectors.
class Coordinator {
 public:
  struct Effects {
    std::vector<std::pair<RegionId, proto::Agenda>> agendas;
    std::optional<proto::Manifest> proposal;
    std::optional<VoterChange> voters;  // Propose it. Never comes with a proposal.
    std::optional<RegionId> successor;  // Hand over to it. Never comes with a proposal.
    std::vector<std::string> events;    // For the log.
  };

  // Owners hold pieces by `former_plan`, the last leader's, so shards stay with them if they can.
  // `former` is that one's ballot, if known.
  Coordinator(const ClusterConfig& config, const Ledger& ledger, Ballot ballot,
              SlicePlan former_plan, Instant now, Ballot former = 0);

  void Inherit(const proto::Agenda& former) { mover_.Inherit(former); }
  void OnReport(RegionId from, const proto::Report& report, Instant now);
  // This leader is leaving. If another could lead, it finishes its open cuts and makes no more.
  void WindDown(RegionId self) { leavers_.WindDown(self); }
  void MindRoutes(RegionId self, Instant now) { leavers_.MindRoutes(self, now); }
  // `can_propose` says that no manifest is open. A proposal must then be made.
  Effects Advance(bool can_propose, Instant now);
  // Must follow an Advance that could propose and named no successor, once `proposal` has all else.
  void AddData(std::optional<proto::Manifest>& proposal, Arrears& arrears, Instant now) {
    // A backup brings its own sets, with version 0.
    if (!ledger_.version() && !config_.backup.empty()) return;
    lessor_.Amend(proposal, arrears, policy_.period_s(), !cuts_.empty(), now);
    if (lessor_.TakeNews()) ++revision_;
  }

  [[nodiscard]] Ballot ballot() const { return ballot_; }
  [[nodiscard]] const std::optional<Attestation>& agreed() const { return roster_.agreed(); }
  [[nodiscard]] const std::deque<Attestation>& agreed_lately() const {
    return roster_.agreed_lately();
  }
  // Whether versions wait for the ledger to record the newest one's digest.
  [[nodiscard]] bool awaits_digest() const { return restore_ == RestoreStage::kAwaitsDigest; }
  // That digest by the hubs that have it, if a majority is too far behind to be waited for.
  [[nodiscard]] std::optional<Attestation> DigestOfTheFew(Instant now) const;

 private:
  enum class RestoreStage { kNone, kAwaitsDigest, kProposed };

  struct Sent {
    std::uint64_t revision = 0;
    Instant at;
  };

  [[nodiscard]] VersionNumber next_version() const;
  [[nodiscard]] std::uint64_t DeltasInCuts(RegionId region) const;
  [[nodiscard]] const proto::DeltaHeader* NextDelta(RegionId region) const;
  [[nodiscard]] bool AllOwnersHold(const proto::DeltaId& delta) const;
  [[nodiscard]] RunFacts Facts() const;
  [[nodiscard]] bool Works(RegionId region) const;
  [[nodiscard]] Outage LastOutage() const;
  // For a delta of the next cut.
  [[nodiscard]] Appraisal Appraise(const proto::DeltaHeader& delta) const;

  void RetireChosenCuts(Instant now);
  void AbandonCutsThatNeed(RegionId region, const std::string& why);
  void AbandonFrom(const std::deque<OpenCut>::iterator& first, RegionId region,
                   const std::string& why);
  [[nodiscard]] bool IsCleared(const proto::DeltaHeader& delta) const;
  void MindRevocations();
  void WatchCuts(Instant now);
  void ListLateDeltas();
  void MindClosing(Instant now);
  [[nodiscard]] bool IsAwaited() const;
  void MindLeavers(Instant now);
  void CutIfDue(Instant now);
  void ListRests(proto::Cut& cut) const;
  void Weigh(std::span<proto::DeltaHeader> work, proto::Cut& cut, Instant now);
  void Cut(const std::vector<RegionId>& regions, Instant now);

  std::optional<proto::Manifest> BeginRestore(Instant now);
  std::optional<proto::Manifest> NextManifest(Instant now);

  [[nodiscard]] proto::Agenda MakeAgenda(RegionId to, Instant now) const;
  void SendAgendas(Instant now);

  const ClusterConfig& config_;
  const Ledger& ledger_;
  Ballot ballot_;
  HubRoster roster_;
  Leavers leavers_;
  VoteMover mover_;
  Closer closer_{ledger_, roster_};
  FirstVersion first_;
  VoterChanger changer_{config_, ledger_, roster_, ballot_};
  bool change_is_open_ = false;  // Until the ballot ends.
  Historian historian_{config_, ledger_, roster_};
  RestoreStage restore_ = RestoreStage::kNone;  // Meanwhile no cut can know its version.
  Instant restore_began_;
  CutPolicy policy_;
  Reunion reunion_;
  Sharer sharer_{[this](RegionId region) {
    return roster_.live(region) && roster_.report(region).has_sites();
  }};
  Lessor lessor_;

  std::deque<OpenCut> cuts_;  // For the next versions, in order.
  std::uint64_t last_serial_ = 0;
  std::set<std::string> unrecorded_;  // Revocations that hubs report, and the ledger lacks.
  std::vector<DeltaId> late_;
  double step_bytes_per_bit_ = 0;
  proto::Drift drift_;
  // Until it has heard the hubs, a new leader must not tell readers that sites still train.
  Closing closing_ = Closing::kAfterLastWork;

  Terms terms_;  // As agendas of this revision have them.
  std::uint64_t revision_ = 1;
  std::vector<Sent> sent_;
  std::map<RegionId, std::uint64_t> replaced_;  // The nonce of each one's former process.
  std::map<RegionId, std::uint64_t> lives_;  // Changes with each restart that counts as a failure.
  Effects effects_;
};

}  // namespace headwater
