#include "agreement/acceptor.h"

#include <fmt/format.h>

#include <algorithm>

#include "agreement/epochs.h"
#include "base/check.h"
#include "base/convert.h"
#include "base/digest.h"
#include "base/try.h"

namespace headwater::paxos {
namespace {

// Ballots name steps, so each set of voters has a range of its own.
constexpr std::uint64_t kBallotsPerSet = 1'000'000'000;

}  // namespace

Acceptor::Acceptor(const AgreementConfig& config, const JournalContents& contents, Journal& journal,
                   AgreementHost& host)
    : self_(config.self),
      regions_(config.regions),
      machine_(config.machine),
      quorum_(config.replicas),
      voter_id_(quorum_.VoterIdOf(config.self)),
      journal_(journal),
      host_(host),
      random_(config.seed) {
  Load(contents);
}

void Acceptor::Load(const JournalContents& contents) {
  if (const Status resumed = ledger_.Resume(contents); !resumed.ok()) {
    fmt::print(stderr, "headwater: {}\n", resumed.error().message);
    std::_Exit(EXIT_FAILURE);
  }
  salvaged_ = contents.salvaged;
  lost_chapters_ = contents.lost_chapters;
  if (contents.trust == DiskTrust::kNone || !record_.ParseFromString(contents.acceptor)) {
    record_.Clear();
    record_.set_blank(true);
  }
  if (contents.trust == DiskTrust::kNone || contents.acceptor.empty()) record_.set_emptied(true);
  voted_ = ManifestOf(record_.accepted().manifest());
  // Entries that were only learned bind no promise, but they may have been shown.
  const std::uint64_t former_size = std::max(contents.fsynced_entries, record_.ledger_size());
  if (former_size > ledger_.size()) {
    record_.set_doubtful_index(std::max(record_.doubtful_index(), former_size));
  }
  if (record_.recovered()) record_.clear_outlived();
  if (contents.trust != DiskTrust::kCurrent) record_.set_recovered(false);
  if (record_.changes() == 0)
    record_.mutable_crash_vector()->Resize(static_cast<int>(quorum_.size()), 0);
  FollowVoters();
  if (contents.old_copy) Edit().set_outlived(true);
}

bool Acceptor::FollowVoters() {
  const Seating& seating = ledger_.seating();
  if (std::exchange(changes_, seating.changes()) == seating.changes()) return false;
  quorum_ = Quorum(seating.voters().list());
  voter_id_ = quorum_.VoterIdOf(self_);
  if (changes_ > record_.changes()) BeginAgain();
  return true;
}

// The new record follows from the old one and the ledger, so it needs no write of its own.
void Acceptor::BeginAgain() {
  const Seating& seating = ledger_.seating();
  // A change that recovery found as a vote may have been chosen long before. This hub may then have
  // voted among the new voters, and forgotten that.
  const bool forgot_nothing = record_.recovered() && !retired_ &&
                              record_.doubtful_index() < seating.changed_at[record_.changes()];
  const bool of_other_machine = SeatedElsewhere();
  unseated_ = of_other_machine && !TookOverDuringChange();
  proto::AcceptorRecord next;
  next.set_changes(changes_);
  next.set_promised(changes_ * kBallotsPerSet);
  next.set_recovered(forgot_nothing && !of_other_machine);
  next.set_emptied(record_.emptied() && !forgot_nothing);
  next.set_outlived(record_.outlived() && !forgot_nothing);
  next.set_blank(next.emptied() || of_other_machine);
  next.mutable_crash_vector()->Resize(static_cast<int>(quorum_.size()), kFirstEpoch);
  Edit() = std::move(next);
  voted_.Clear();
  for (VoterId id = 0; id < quorum_.size(); ++id) {
    const MachineId machine = seating.seats.at(quorum_.replicas()[id]);
    if (machine == 0) continue;
    RaiseTenure(id, EpochAfter(0, machine));
    record_.set_crash_vector(static_cast<int>(id), newest_tenure(id));
  }
  if (!replica()) return;
  record_.set_epoch(newest_epoch(voter_id()));
  if (!of_other_machine) record_.set_tenure(newest_tenure(voter_id()));
}

// In a region that no longer has spares, the others may still know the head by its tenure.
bool Acceptor::SeatedElsewhere() const {
  if (!ledger_.seating().seats.contains(self_)) return false;
  const MachineId machine = ledger_.seating().seats.at(self_);
  if (machine_) return machine != *machine_;
  return machine != 0 && machine != MachineOfEpoch(record_.tenure());
}

// The named machine may not know that, and vote at once. So this disk still counts as empty.
bool Acceptor::TookOverDuringChange() const {
  const Result<proto::Manifest> change = ledger_.Read(ledger_.seating().changed_at.back());
  return change.ok() && record_.changes() + 1 == changes_ &&
         std::ranges::any_of(change->voters(), [this](const proto::Seat& seat) {
           return seat.region() == self_ &&
                  record_.epoch() > std::max<std::uint64_t>(seat.tenure(), kFirstEpoch);
         });
}

VoterId Acceptor::voter_id() const {
  HW_CHECK(voter_id_.has_value());
  return *voter_id_;
}

void Acceptor::Stamp(Message& message) const {
  message.set_ledger_size(ledger_.size());
  message.set_origin(ledger_.origin().low);
  message.set_head(ledger_.head().low);
  message.set_promised(record_.promised());
  message.set_changes(record_.changes());
  message.set_epoch(record_.epoch());
  *message.mutable_crash_vector() = record_.crash_vector();
  *message.mutable_tenures() = record_.tenures();
}

void Acceptor::Send(RegionId to, Message& message) {
  if (to >= regions_) return;  // A voter that this hub's cluster file lacks.
  Stamp(message);
  host_.Send(to, message);
}

void Acceptor::SendBulk(RegionId to, Message& message) {
  Stamp(message);
  host_.SendBulk(to, message);
}

void Acceptor::SendToReplicas(Message& message) {
  for (const RegionId replica : quorum_.replicas()) {
    if (replica != self_) Send(replica, message);
  }
}

void Acceptor::Observe(const Message& message) {
  for (int voter_id = 0; voter_id < record_.crash_vector_size(); ++voter_id) {
    if (message.crash_vector(voter_id) > record_.crash_vector(voter_id)) {
      Edit().set_crash_vector(voter_id, message.crash_vector(voter_id));
    }
  }
  for (int voter_id = 0; voter_id < message.tenures_size(); ++voter_id)
    RaiseTenure(voter_id, message.tenures(voter_id));
}

std::uint64_t Acceptor::newest_tenure(VoterId voter_id) const {
  const auto index = static_cast<int>(voter_id);
  return index < record_.tenures_size() ? record_.tenures(index) : 0;
}

void Acceptor::RaiseTenure(VoterId voter_id, std::uint64_t tenure) {
  if (tenure <= newest_tenure(voter_id)) return;
  Edit().mutable_tenures()->Resize(static_cast<int>(quorum_.size()), 0);
  Edit().set_tenures(static_cast<int>(voter_id), tenure);
}

std::uint64_t Acceptor::newest_epoch(VoterId voter_id) const {
  return record_.crash_vector(static_cast<int>(voter_id));
}

bool Acceptor::Superseded(VoterId voter_id, std::uint64_t epoch) const {
  return epoch < newest_epoch(voter_id);
}

const proto::Proposal* Acceptor::open_vote() const {
  const bool open = voted_.index() == ledger_.size() + 1;
  return open ? &record_.accepted() : nullptr;
}

Report Acceptor::OwnReport() const {
  const proto::Proposal* vote = open_vote();
  return {voter_id(), record_.epoch(), ledger_.size(), vote != nullptr ? *vote : proto::Proposal()};
}

std::vector<Report> Acceptor::Usable(std::vector<Report> reports) const {
  std::erase_if(reports, [&](const Report& report) {
    return Superseded(report.voter_id, report.epoch) || report.ledger_size > ledger_.size();
  });
  for (Report& report : reports) {
    const LedgerIndex index = ManifestOf(report.accepted.manifest()).index();
    if (index != 0 && index <= ledger_.size()) report.accepted.Clear();
  }
  std::erase_if(reports, [&](const Report& report) {
    return report.accepted.ballot() != 0 &&
           !ledger_.Admits(ManifestOf(report.accepted.manifest())).ok();
  });
  std::ranges::sort(reports, {}, [](const Report& report) {
    return std::pair(report.accepted.ballot(), report.voter_id);
  });
  return reports;
}

proto::AcceptorRecord& Acceptor::Edit() {
  unsaved_ = true;
  return record_;
}

void Acceptor::Promise(Ballot ballot) {
  if (ballot > record_.promised()) Edit().set_promised(ballot);
}

bool Acceptor::Vote(const proto::Proposal& proposal, const proto::Manifest& manifest) {
  HW_CHECK(voter());
  if (!Backs(&manifest) || !can_promise()) return false;
  Promise(proposal.ballot());
  const proto::Proposal* vote = open_vote();
  if (vote == nullptr || vote->ballot() != proposal.ballot()) SetVote(proposal);
  HW_CHECK(open_vote() != nullptr);
  if (unsaved_) journal_.SaveVote(TakeRecord());
  // A worker may have come back with another disk during the wait.
  return host_.AwaitWitnesses() && Holds(&manifest);
}

void Acceptor::SetVote(const proto::Proposal& proposal) {
  *Edit().mutable_accepted() = proposal;
  voted_ = ManifestOf(proposal.manifest());
}

void Acceptor::Save() {
  if (unsaved_) journal_.SaveAcceptor(TakeRecord(), record_.recovered());
}

void Acceptor::SaveTenure(std::uint64_t tenure) {
  RaiseTenure(voter_id(), tenure);
  record_.set_tenure(tenure);
  if (record_.blank()) record_.set_takes_over(true);
  record_.set_blank(false);
  record_.clear_outlived();
  journal_.SaveAcceptor(TakeRecord(), /*recovered=*/true);
}

std::string Acceptor::TakeRecord() {
  HW_CHECK(!mending());
  if (open_vote() == nullptr) {
    record_.clear_accepted();
    voted_.Clear();
  }
  record_.set_ledger_size(ledger_.size());
  *record_.mutable_ledger_head() = ToProto(ledger_.head());
  unsaved_ = false;
  return record_.SerializeAsString();
}

Status Acceptor::SkipTo(const std::string& snapshot) {
  HW_TRY(ledger_.SkipTo(snapshot, journal_));
  host_.OnChosen(ledger_.at(ledger_.size()));
  Learn({});
  return {};
}

void Acceptor::Learn(const Manifests& manifests) {
  LedgerTip tip = ledger_.tip();
  std::vector<proto::Manifest> fresh;
  std::vector<std::string> stored;
  const auto follows = [&](proto::Manifest manifest, const std::string& bytes) {
    if (manifest.index() != tip.size + 1) return false;
    Result<LedgerTip> next = tip.After(manifest, DigestOf(AsBytes(bytes)));
    if (!next.ok() && next.error().code == ErrorCode::kRefused) outdated_ = next.error().message;
    if (!next.ok()) return false;
    tip = *std::move(next);
    fresh.push_back(std::move(manifest));
    stored.push_back(bytes);
    return true;
  };
  for (const std::string& bytes : manifests) {
    proto::Manifest manifest = ManifestOf(bytes);
    if (manifest.index() > tip.size && !follows(std::move(manifest), bytes)) break;
  }
  for (const auto& [index, bytes] : salvaged_) {
    if (index > tip.size && !follows(ManifestOf(bytes), bytes)) break;
  }
  salvaged_.erase(salvaged_.begin(), salvaged_.upper_bound(tip.size));
  if (fresh.empty()) return;
  journal_.AppendManifests(stored);
  for (std::size_t at = 0; at < fresh.size(); ++at) {
    ledger_.Append(fresh[at], stored[at]);
    host_.OnChosen(fresh[at]);
  }
}

}  // namespace headwater::paxos
