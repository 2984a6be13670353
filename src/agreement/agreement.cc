#include "agreement/agreement.h"

#include <algorithm>

#include "agreement/acceptor.h"
#include "agreement/backfill.h"
#include "agreement/campaign.h"
#include "agreement/epochs.h"
#include "agreement/follower.h"
#include "agreement/kinship.h"
#include "agreement/ledger_scrub.h"
#include "agreement/ledger_server.h"
#include "agreement/ledger_sync.h"
#include "agreement/proposer.h"
#include "agreement/recovery.h"
#include "agreement/timing.h"
#include "base/awake_clock.h"
#include "base/check.h"
#include "base/convert.h"

namespace headwater {
namespace {

using paxos::Message;

// No counter gets near this, and none that stays below it can overflow.
constexpr std::uint64_t kMaxCounter = std::uint64_t{1} << 62U;
constexpr Duration kFileAgain = std::chrono::seconds(10);

// The ballot that the sender claims as its own, if the message makes such a claim.
std::optional<Ballot> ClaimedBallot(const Message& message) {
  if (message.has_heartbeat()) return message.heartbeat().ballot();
  if (message.has_proposal()) return message.proposal().ballot();
  if (message.has_prepare()) return message.prepare().ballot();
  if (message.has_handover()) return message.handover().ballot();
  return std::nullopt;
}

bool SameVoters(const paxos::Acceptor& acceptor, const Message& message) {
  return message.changes() == acceptor.record().changes();
}

bool WellFormed(const paxos::Acceptor& acceptor, RegionId from, const Message& message) {
  const paxos::Quorum& quorum = acceptor.quorum();
  if (from >= acceptor.regions() || from == acceptor.self()) return false;
  if (!SameVoters(acceptor, message)) return message.ledger_size() <= kMaxCounter;
  if (message.crash_vector_size() != acceptor.record().crash_vector_size()) return false;
  if (message.tenures_size() > message.crash_vector_size()) return false;
  if (std::max({message.ledger_size(), message.promised(), message.epoch(),
                std::ranges::max(message.crash_vector())}) > kMaxCounter) {
    return false;
  }
  const std::optional<Ballot> ballot = ClaimedBallot(message);
  return !ballot || (*ballot != 0 && *ballot == message.promised() &&
                     quorum.VoterIdOf(from) == quorum.OwnerOf(*ballot));
}

}  // namespace

// Hands each message to the role that it is for, then lets every role act on what has changed.
class Agreement::Roles {
 public:
  Roles(const AgreementConfig& config, const JournalContents& contents, Journal& journal,
        AgreementHost& host, Instant now)
      : acceptor(config, contents, journal, host),
        recovery(acceptor, contents.trust, config.machine),
        follower(acceptor, now),
        campaign(acceptor, follower),
        sync(acceptor),
        kinship(acceptor),
        backfill(acceptor),
        scrub(acceptor, journal, backfill, contents.damage, now),
        replaceable(config.machine.has_value()),
        began_(now),
        clock_(now) {
    CheckRecovered();
  }

  // The roles' time. A hub hears nothing while it waits for its own disk, and that is no silence.
  Instant Awake(Instant now) {
    clock_.Advance(now);
    return began_ + clock_.now();
  }

  void Deliver(RegionId from, const Message& message, Instant now) {
    const std::optional<paxos::VoterId> voter_id = acceptor.quorum().VoterIdOf(from);
    if (!kinship.Admit(from, message)) return;
    scrub.OnEntries(message.entries().manifests());
    backfill.OnEntries(from, message.entries(), now);
    if (message.has_fetch()) paxos::ServeLedger(acceptor, from, message);
    if (!acceptor.host().Informed()) return;
    if (acceptor.mending()) return sync.OnMessage(from, message, now);
    if (!SameVoters(acceptor, message)) return OnlyCopyEntries(from, message, now);
    acceptor.Observe(message);
    recovery.NoticeOwnPast(recovered);
    sync.OnMessage(from, message, now);
    if (FollowVoters()) return;
    campaign.OnMessage(voter_id, message, now);
    if (message.has_ack() && proposer) proposer->OnAck(from, message, now);
    if (message.has_testimony()) recovery.OnTestimony(from, message, now);
    if (voter_id) DeliverFromReplica(from, *voter_id, message, now);
  }

  void Advance(Instant now) {
    scrub.Advance(now);
    FollowVoters();
    backfill.Advance(!follower.leader(), now);
    if (now >= file_at_ && !acceptor.File().ok()) file_at_ = now + kFileAgain;
    if (!acceptor.host().Informed()) return;
    if (acceptor.mending()) return sync.Advance(/*leaderless=*/true, now);
    recovery.Advance(now);
    follower.Advance(now);
    if (proposer && (follower.ballot() > proposer->ballot() || !proposer->Advance(now))) {
      if (!proposer->HearsMajority(now)) patience_ = std::min(2 * patience_, paxos::kMostPatience);
      proposer.reset();
    }
    FollowVoters(/*led=*/true);
    if (proposer) proposed_at_ = now;
    if (now - proposed_at_ >= paxos::kPatienceLasts) patience_ = 1;
    if (!proposer && acceptor.can_promise() && acceptor.outdated().empty()) {
      if (const std::optional<Ballot> won = campaign.Advance(now)) {
        if (!proposer.emplace(acceptor, *won, patience_, now).Advance(now)) proposer.reset();
      }
    }
    campaign.ForgetHandover();
    if (const std::uint64_t round = follower.confirmations().open();
        proposer && proposer->ConfirmsOwn(round)) {
      follower.confirmations().OnConfirmed(round, acceptor.ledger().size());
    }
    if (elected()) ballot = std::max(ballot, proposer->ballot());
    ballot = std::max(ballot, follower.ballot());
    sync.Advance(!elected() && !follower.leader(), now);
    CheckRecovered();
  }

  [[nodiscard]] bool elected() const { return proposer && proposer->elected(); }
  [[nodiscard]] bool leading() const { return proposer && proposer->leading(); }
  // Whether the ledger has all that was shown from this disk.
  [[nodiscard]] bool DiskIsWhole() const {
    const proto::AcceptorRecord& record = acceptor.record();
    return record.recovered() && acceptor.ledger().size() >= record.doubtful_index();
  }

  paxos::Acceptor acceptor;
  paxos::Recovery recovery;
  paxos::Follower follower;
  paxos::Campaign campaign;
  paxos::LedgerSync sync;
  paxos::Kinship kinship;
  paxos::Backfill backfill;
  paxos::LedgerScrub scrub;
  std::optional<paxos::Proposer> proposer;
  Ballot ballot = 0;
  bool recovered = false;
  const bool replaceable;

 private:
  bool FollowVoters(bool led = false) {
    if (!acceptor.FollowVoters()) return false;
    proposer.reset();
    campaign.OnVotersChanged(led);
    recovery.OnVotersChanged(recovered);
    return true;
  }

  // The sender's ledger has other voters. If it is the one that is behind, any answer tells it so.
  void OnlyCopyEntries(RegionId from, const Message& message, Instant now) {
    if (message.changes() > acceptor.record().changes()) recovery.NoticeRun();
    if (message.changes() < acceptor.record().changes() && !message.has_fetch()) {
      Message reply;
      reply.mutable_reject();
      acceptor.Send(from, reply);
    }
    sync.OnMessage(from, message, now);
  }

  void DeliverFromReplica(RegionId from, paxos::VoterId voter_id, const Message& message,
                          Instant now) {
    switch (message.body_case()) {
      case Message::kHeartbeat:
        return follower.OnHeartbeat(from, message, now);
      case Message::kProposal:
        return follower.OnProposal(from, message.proposal(), now);
      case Message::kPrepare:
        return follower.OnPrepare(from, message.prepare().ballot(), now);
      case Message::kCanvass:
        if (!proposer) follower.OnCanvass(voter_id, message.canvass(), now);
        return;
      case Message::kHandover:
        return campaign.OnHandover(message.handover().ballot());
      case Message::kPromise:
        if (proposer) proposer->OnPromise(voter_id, message, now);
        return;
      case Message::kReject:
        if (proposer && message.promised() > proposer->ballot()) proposer.reset();
        return;
      case Message::kRecover:
        return recovery.OnRecover(from, message.recover());
      default:
        return;
    }
  }

  // A manifest that recovery found only accepted may have been chosen and shown. So a replica can
  // vote before it knows that its ledger is whole, and its vote may be what settles that. Nor
  // does a disk know what a spare has shown in its place.
  void CheckRecovered() {
    if (!acceptor.replica() && !acceptor.record().recovered() && follower.confirmed()) {
      // Any later promotion was chosen after this process began, so it has forgotten no vote.
      proto::AcceptorRecord& record = acceptor.Edit();
      record.set_recovered(true);
      record.clear_emptied();
      record.clear_blank();
      record.clear_outlived();
      record.clear_doubtful_index();
      acceptor.Save();
      recovered = true;
    }
    if (acceptor.record().emptied() && DiskIsWhole()) {
      acceptor.Edit().clear_emptied();
      acceptor.Save();
    }
    if (recovered) return;
    const bool whole = !replaceable && DiskIsWhole();
    recovered = whole || leading() || follower.confirmed();
    if (!recovered || whole) return;
    acceptor.Edit().clear_doubtful_index();
    acceptor.Save();
  }

  const Instant began_;
  AwakeClock clock_;
  int patience_ = 1;
  Instant proposed_at_;
  Instant file_at_;
};

Agreement::Agreement(const AgreementConfig& config, const JournalContents& contents,
                     Journal& journal, AgreementHost& host, Instant now)
    : roles_(std::make_unique<Roles>(config, contents, journal, host, now)) {}

Agreement::~Agreement() = default;

void Agreement::OnMessage(RegionId from, const proto::AgreementMessage& message, Instant now) {
  if (!WellFormed(roles_->acceptor, from, message)) return;
  now = roles_->Awake(now);
  roles_->Deliver(from, message, now);
  roles_->Advance(now);
}

void Agreement::OnTick(Instant now) { roles_->Advance(roles_->Awake(now)); }

void Agreement::Grow(std::uint32_t regions) { roles_->acceptor.Grow(regions); }

void Agreement::Propose(proto::Manifest manifest, Instant now) {
  HW_CHECK(roles_->proposer.has_value());
  manifest.set_index(ledger().size() + 1);
  *manifest.mutable_parent() = ToProto(ledger().head());
  now = roles_->Awake(now);
  roles_->proposer->Propose(manifest, now);
  roles_->Advance(now);
}

proto::Manifest Agreement::ChangeTo(const Voters& voters,
                                    const std::map<RegionId, MachineId>& heads) const {
  const paxos::Acceptor& acceptor = roles_->acceptor;
  proto::Manifest manifest;
  for (const RegionId region : voters.list()) {
    const std::optional<paxos::VoterId> id = acceptor.quorum().VoterIdOf(region);
    const std::uint64_t tenure = id ? acceptor.newest_tenure(*id) : 0;
    // A head may not know yet that it was replaced.
    const bool settled = id && tenure != 0 && tenure == acceptor.newest_epoch(*id);
    proto::Seat& seat = *manifest.add_voters();
    seat.set_region(region);
    seat.set_tenure(tenure);
    seat.set_machine(settled || !heads.contains(region) ? paxos::MachineOfEpoch(tenure)
                                                        : heads.at(region));
  }
  return manifest;
}

void Agreement::HandOver(RegionId successor) {
  HW_CHECK(leading() && successor != roles_->acceptor.self());
  Message message;
  message.mutable_handover()->set_ballot(ballot());
  roles_->acceptor.Send(successor, message);
}

std::uint64_t Agreement::Confirm() {
  HW_CHECK(recovered());
  return roles_->follower.confirmations().Ask();
}

bool Agreement::Confirmed(std::uint64_t ticket) const {
  return roles_->follower.confirmations().Covers(ticket, ledger().size());
}

Status Agreement::Vouch(Instant now) {
  if (const char* cause = roles_->recovery.AgainstVouching()) {
    return Error{ErrorCode::kRefused,
                 std::string("the hub takes no word for its disk, as ") + cause};
  }
  roles_->recovery.Vouch();
  OnTick(now);
  return {};
}

bool Agreement::takes_over() const { return roles_->acceptor.record().takes_over(); }

Result<bool> Agreement::BeginRun() { return roles_->recovery.BeginRun(); }

Result<bool> Agreement::HasRunBegun() const { return roles_->recovery.HasRunBegun(); }

bool Agreement::TrustOwnLedger() {
  return roles_->recovered = roles_->recovered || roles_->DiskIsWhole();
}

bool Agreement::may_be_vouched_for() const {
  return roles_->recovery.AgainstVouching() == nullptr && !roles_->recovery.vouched();
}

bool Agreement::unanswered() const { return roles_->recovery.unanswered(); }

const Ledger& Agreement::ledger() const { return roles_->acceptor.ledger(); }

bool Agreement::recovered() const { return roles_->recovered; }

bool Agreement::displaced() const { return roles_->recovery.displaced(); }

bool Agreement::may_vote() const { return roles_->acceptor.voter(); }

bool Agreement::voting() const { return roles_->acceptor.replica() && fit_to_vote(); }

bool Agreement::fit_to_vote() const {
  return recovered() && roles_->acceptor.record().recovered() && !displaced() &&
         !roles_->acceptor.has_skipped_chapters() && roles_->acceptor.outdated().empty();
}

std::optional<RegionId> Agreement::leader() const {
  return roles_->elected() ? roles_->acceptor.self() : roles_->follower.leader();
}

Ballot Agreement::ballot() const { return roles_->ballot; }

bool Agreement::leading() const { return roles_->leading(); }

bool Agreement::can_propose() const { return roles_->proposer && roles_->proposer->can_propose(); }

const proto::Manifest* Agreement::pinned() const {
  const proto::Manifest& voted = roles_->acceptor.voted();
  return roles_->acceptor.open_vote() != nullptr && voted.has_payload() ? &voted : nullptr;
}

const std::set<RegionId>& Agreement::strangers() const { return roles_->kinship.strangers(); }

bool Agreement::outvoted() const { return roles_->kinship.outvoted(); }

proto::Damage Agreement::damage() const { return roles_->scrub.damage(); }

std::string Agreement::waiting_for() const {
  if (!roles_->acceptor.outdated().empty()) return roles_->acceptor.outdated();
  if (std::string reason = roles_->follower.objection(); !reason.empty()) return reason;
  if (roles_->acceptor.mending()) {
    return "its disk has lost " + damage().unrepaired() +
           ", and it waits for a hub that has a good copy";
  }
  if (roles_->acceptor.has_skipped_chapters() && !unanswered()) {
    return "it is fetching the ledger's older entries, of which " +
           std::to_string(ledger().lacked_chapters().size() * ledger().chapter_entries()) +
           " are left";
  }
  if (std::string reason = roles_->recovery.waiting_for(); !reason.empty()) return reason;
  if (!leader()) {
    return "there is no leader: an election needs " + std::to_string(roles_->campaign.needs()) +
           " recovered replicas of " + std::to_string(roles_->acceptor.quorum().size());
  }
  return recovered() ? "" : "the ledger is catching up with the leader's";
}

}  // namespace headwater
