#include "agreement/recovery.h"

#include <algorithm>
#include <utility>

#include "agreement/epochs.h"
#include "agreement/timing.h"
#include "base/check.h"

namespace headwater::paxos {
namespace {

std::string MoreReplicas(std::size_t count) {
  return std::to_string(count) + (count == 1 ? " more replica" : " more replicas");
}

}  // namespace

Recovery::Recovery(Acceptor& acceptor, DiskTrust trust, std::optional<MachineId> machine)
    : acceptor_(acceptor),
      machine_(machine),
      process_(acceptor.Random()),
      intact_(acceptor.voter()) {
  if (!acceptor.replica() || intact_) return;
  roll_call_.OnAnswer(acceptor.self(), acceptor.ledger().size());
  // A process may have ended in the middle of the first start.
  const proto::AcceptorRecord& record = acceptor.record();
  const bool formatted = trust == DiskTrust::kFormatted ||
                         (trust == DiskTrust::kCurrent && record.epoch() == 0 && !record.blank());
  Begin(formatted && record.changes() == 0 ? Stage::kIntroducing : Stage::kLearning);
}

void Recovery::OnVotersChanged(bool has_served) {
  if (acceptor_.SeatedElsewhere() && stage_ != Stage::kLearning && (announced_ || has_served))
    displaced_ = true;
  intact_ = acceptor_.voter();
  announced_ = vouched_ = false;
  processes_.clear();
  Begin(intact_ || displaced_ || !acceptor_.replica() ? Stage::kDone : Stage::kLearning);
}

// The epochs of other voters say nothing of this replica's past. Without this, formatted disks
// could copy the entries before the change, and choose another in its place.
void Recovery::NoticeLaterVoters() {
  if (stage_ != Stage::kIntroducing) return;
  acceptor_.Edit().set_blank(true);
  acceptor_.Save();
  Begin(Stage::kLearning);
}

void Recovery::Begin(Stage stage) {
  stage_ = stage;
  round_ = acceptor_.Random();
  poll_at_ = {};
  witnesses_.clear();
}

void Recovery::TakeEpoch(std::uint64_t epoch) {
  proto::AcceptorRecord& record = acceptor_.Edit();
  record.set_epoch(epoch);
  record.set_crash_vector(static_cast<int>(acceptor_.voter_id()), epoch);
}

void Recovery::Announce() {
  announced_ = true;
  TakeEpoch(EpochAfter(acceptor_.newest_epoch(acceptor_.voter_id()), machine_));
  acceptor_.Edit().set_recovered(false);
  acceptor_.Save();
  Begin(Stage::kAnnouncing);
}

void Recovery::NoticeOwnPast(bool has_served) {
  if (!acceptor_.replica() || displaced_) return;
  const bool replaced = NoticeLostTenure();
  if (!acceptor_.Superseded(acceptor_.voter_id(), acceptor_.record().epoch())) return;
  const std::uint64_t newest = acceptor_.newest_epoch(acceptor_.voter_id());
  const bool rival =
      replaced || (machine_ && newest > kFirstEpoch && newest % kMachines != *machine_);
  if (!rival) {
    outlived_ = true;
    vouched_ = false;
  }
  if (stage_ == Stage::kIntroducing) {
    // Formatted by mistake, in a run that it has been part of, unless a spare was only quicker.
    if (!rival) acceptor_.Edit().set_blank(true);
    Begin(Stage::kLearning);
  }
  // The epoch that it takes now hides this from the next process.
  if (!rival && !intact_) acceptor_.Edit().set_outlived(true);
  if (stage_ == Stage::kLearning) {
    TakeEpoch(newest);
    return acceptor_.Save();
  }
  // A spare may have voted in this one's place, which makes its disk an old copy.
  intact_ = false;
  if (rival && (has_served || announced_)) return Yield();
  // An earlier life announced a higher one to a few replicas, who would never count this one.
  Announce();
}

// Takeovers come unasked, and in many regions at once, so r can't be trusted to cover their disks.
bool Recovery::NoticeLostTenure() {
  const std::uint64_t newest = acceptor_.newest_tenure(acceptor_.voter_id());
  if (newest <= acceptor_.record().tenure()) return false;
  if (!machine_) {
    acceptor_.Edit().set_tenure(newest);  // The region no longer has spares.
    return false;
  }
  if (!acceptor_.record().blank()) acceptor_.Edit().set_blank(true);
  return true;
}

// That machine came after this process, and outbidding it would go on for ever.
void Recovery::Yield() {
  displaced_ = true;
  vouched_ = false;
  acceptor_.Edit().set_recovered(false);
  acceptor_.Save();
  Begin(Stage::kDone);
}

void Recovery::OnRecover(RegionId from, const Message::Recover& request) {
  Message reply;
  Message::Testimony& testimony = *reply.mutable_testimony();
  testimony.set_round(request.round());
  if (!acceptor_.replica()) {
    // A spare's empty disk says nothing of what its region holds.
    if (machine_.value_or(0) == 0 || acceptor_.ledger().size() > 0) acceptor_.Send(from, reply);
    return;
  }
  acceptor_.Save();
  InspectOwnDisk();
  const Witness& own = witnesses_.at(acceptor_.voter_id());
  testimony.set_process(process_);
  testimony.set_disk(own.disk);
  testimony.set_tenure(own.tenure);
  *testimony.mutable_accepted() = own.report.accepted;
  acceptor_.Send(from, reply);
}

void Recovery::OnTestimony(RegionId region, const Message& message, Instant now) {
  const Message::Testimony& testimony = message.testimony();
  if (stage_ == Stage::kDone || testimony.round() != round_) return;
  roll_call_.OnAnswer(region, message.ledger_size());
  const std::optional<VoterId> voter_id = acceptor_.quorum().VoterIdOf(region);
  if (!voter_id) return;
  const VoterId from = *voter_id;
  const bool known = std::exchange(processes_[from], testimony.process()) == testimony.process();
  // The limit on bad disks holds at one instant, and replies come at many. So a doubtful disk
  // counts only if its process was already running when the round began.
  if (!known && testimony.disk() != Message::Testimony::INTACT && stage_ != Stage::kIntroducing) {
    Begin(stage_);
    return;
  }
  if (stage_ == Stage::kAnnouncing) acceptor_.Promise(message.promised());
  witnesses_[from] = {{from, message.epoch(), message.ledger_size(), testimony.accepted()},
                      testimony.disk(),
                      testimony.tenure(),
                      now};
}

void Recovery::Advance(Instant now) {
  if (stage_ == Stage::kDone) return;
  // The ledger that it now fetches would hide this from the next process.
  if (acceptor_.record().outlived()) acceptor_.Save();
  // A replica may die during the fetch, and the second round would then wait for it.
  if (stage_ == Stage::kLearning && machine_) {
    std::erase_if(witnesses_,
                  [now](const auto& each) { return now > each.second.heard_at + kAnswerLasts; });
  }
  InspectOwnDisk();
  if (stage_ == Stage::kIntroducing && roll_call_.IsOver(acceptor_.regions(), now) &&
      reports().size() >= acceptor_.quorum().majority()) {
    TakeEpoch(kFirstEpoch);
    acceptor_.Edit().clear_emptied();
    Finish();
  }
  if (stage_ == Stage::kLearning && MayBeHead() && MayAnnounce()) {
    Announce();
    InspectOwnDisk();
  }
  if (stage_ == Stage::kAnnouncing) TryToAdopt();
  if (stage_ == Stage::kClaiming && Shortfall(reports()) == 0) Finish();
  if (stage_ == Stage::kDone || now < poll_at_) return;
  // Those that have answered are asked again, since what they hold may stop being worth waiting
  // for.
  poll_at_ = now + kRecoveryPoll;
  Poll();
}

void Recovery::Poll() {
  Message request;
  request.mutable_recover()->set_round(round_);
  acceptor_.SendToReplicas(request);
  if (acceptor_.ledger().size() > 0 && stage_ != Stage::kIntroducing) return;  // No roll call.
  for (RegionId region = 0; region < acceptor_.regions(); ++region) {
    if (!acceptor_.quorum().VoterIdOf(region)) acceptor_.Send(region, request);
  }
}

// An announcement ends the vote of another machine, which may yet return with a current disk. So it
// waits for the long part of a takeover, the fetch.
bool Recovery::MayAnnounce() const {
  if (!machine_ || MachineOfEpoch(acceptor_.newest_epoch(acceptor_.voter_id())) == *machine_)
    return Shortfall(reports()) == 0;
  return Shortfall(acceptor_.Usable(reports())) == 0 && acceptor_.Backs(nullptr);
}

void Recovery::TryToAdopt() {
  const std::vector<Report> usable = acceptor_.Usable(reports());
  for (std::size_t count = 1; count <= usable.size(); ++count) {
    if (Shortfall(std::span(usable).first(count)) > 0) continue;
    const proto::Proposal& inherited = usable[count - 1].accepted;
    const proto::Manifest manifest = ManifestOf(inherited.manifest());
    // Others will count on this replica for the bytes behind whatever it says it has.
    if (!acceptor_.Backs(inherited.ballot() == 0 ? nullptr : &manifest)) return;
    acceptor_.SetVote(inherited);
    acceptor_.Edit().set_doubtful_index(manifest.index());
    if (acceptor_.voted().voters().empty()) acceptor_.Edit().clear_emptied();
    return machine_ ? ClaimTenure() : Finish();
  }
}

// Only now does this disk hold all that the replica has promised. Until now, the disk that it
// replaces may have been the only one that did.
void Recovery::ClaimTenure() {
  acceptor_.SaveTenure(acceptor_.record().epoch());
  outlived_ = false;
  Begin(Stage::kClaiming);
  InspectOwnDisk();
}

void Recovery::Finish() {
  acceptor_.Edit().set_blank(false);
  acceptor_.Edit().clear_outlived();
  acceptor_.Edit().set_recovered(true);
  acceptor_.Save();
  intact_ = true;
  vouched_ = false;
  Begin(Stage::kDone);
}

const char* Recovery::AgainstVouching() const {
  if (acceptor_.mending()) return "its ledger is damaged";
  if (stage_ == Stage::kDone) return "it isn't recovering";
  if (stage_ == Stage::kIntroducing) return "its disk is newly formatted";
  const auto own = witnesses_.find(acceptor_.voter_id());
  if (acceptor_.record().blank() ||
      (own != witnesses_.end() && own->second.disk == Message::Testimony::BLANK)) {
    return "its disk is empty, damaged or replaced";
  }
  if (outlived_ || acceptor_.record().outlived()) {
    return "that is an old copy: another replica has heard from it since this disk was last "
           "written, or its own machines remember a longer ledger";
  }
  return nullptr;
}

// No operator can know how far a spare has got with a claim. So with spares the word only lets this
// disk count as intact, and the rounds go on, for which a bare majority is then enough.
void Recovery::Vouch() {
  HW_CHECK(AgainstVouching() == nullptr);
  if (!machine_) return Finish();
  vouched_ = true;
}

// If this replica's vote has helped to choose anything, another replica still has that vote or the
// entry, unless too many disks are lost. So an operator's mistake can't make an empty disk vote.
Result<bool> Recovery::BeginRun(const std::set<RegionId>& removed) {
  const std::vector<Report> heard = reports();
  const auto has_past = [](const Report& report) {
    return report.ledger_size > 0 || report.accepted.ballot() != 0;
  };
  if (acceptor_.ledger().size() > 0 || std::ranges::any_of(heard, has_past)) return true;
  if (roll_call_.found_ledger()) return true;
  if (intact_) return false;
  if (machine_.value_or(0) != 0) {
    return Error{ErrorCode::kUnavailable,
                 "a spare has stripe 0; start the machine with --stripe 0"};
  }
  if (const std::size_t missing = acceptor_.quorum().size() - heard.size(); missing > 0)
    return Error{ErrorCode::kUnavailable, "it needs to hear from " + MoreReplicas(missing)};
  if (const auto silent = roll_call_.CountSilent(acceptor_.regions(), removed); silent > 0) {
    return Error{ErrorCode::kUnavailable,
                 "it needs to hear from " + std::to_string(silent) + " more of the other hubs"};
  }
  // One that has had an epoch may have promised something, and recovers from the others.
  if (stage_ == Stage::kLearning && acceptor_.newest_epoch(acceptor_.voter_id()) == 0)
    Begin(Stage::kIntroducing);
  return false;
}

// A vote whose payload is gone shows that the disk is damaged. If it counted, recovery could wait
// for ever for the payload of a manifest that was never chosen.
void Recovery::InspectOwnDisk() {
  const proto::Proposal* vote = acceptor_.open_vote();
  Witness& own = witnesses_[acceptor_.voter_id()] = {
      acceptor_.OwnReport(),
      intact_ || vouched_ ? Message::Testimony::INTACT : Message::Testimony::RESTARTED,
      acceptor_.record().tenure()};
  if (acceptor_.record().blank() || (vote != nullptr && !acceptor_.Holds(&acceptor_.voted()))) {
    own.disk = Message::Testimony::BLANK;
    own.report.accepted.Clear();
    vouched_ = false;
  }
}

// A claim must outlive the disk that makes it.
bool Recovery::DiscountsOwnDisk() const { return stage_ == Stage::kClaiming && !vouched_; }

Recovery::Disk Recovery::DiskOf(VoterId voter_id) const {
  const Witness& witness = witnesses_.at(voter_id);
  if ((voter_id == acceptor_.voter_id() && DiscountsOwnDisk()) ||
      witness.tenure < acceptor_.newest_tenure(voter_id))
    return Message::Testimony::BLANK;
  return witness.disk;
}

std::vector<Report> Recovery::reports() const {
  std::vector<Report> out;
  out.reserve(witnesses_.size());
  for (const auto& [voter_id, witness] : witnesses_) {
    if (!acceptor_.Superseded(voter_id, witness.report.epoch)) out.push_back(witness.report);
  }
  return out;
}

// Earlier releases let the head of one of two replicas move. Such a head may go on.
bool Recovery::MayBeHead() const {
  return !machine_ || *machine_ == 0 || HeadsMayMove(acceptor_.quorum().size()) ||
         MachineOfEpoch(acceptor_.newest_tenure(acceptor_.voter_id())) == *machine_;
}

DiskCount Recovery::Count(std::span<const Report> reports) const {
  DiskCount count;
  for (const Report& report : reports) {
    const Disk disk = DiskOf(report.voter_id);
    count.intact += disk == Message::Testimony::INTACT ? 1 : 0;
    count.restarted += disk == Message::Testimony::RESTARTED ? 1 : 0;
    count.blank += disk == Message::Testimony::BLANK ? 1 : 0;
  }
  return count;
}

std::uint32_t Recovery::Shortfall(const DiskCount& count) const {
  const Quorum& quorum = acceptor_.quorum();
  if (stage_ == Stage::kClaiming) return quorum.ClaimShortfall(count);
  const std::uint32_t usual = quorum.Shortfall(count);
  // In every round, or two new heads would vouch for each other, and neither old one would know.
  return machine_ ? std::max(usual, quorum.TenureShortfall(count)) : usual;
}

bool Recovery::unanswered() const { return stage_ != Stage::kDone && Shortfall(reports()) > 0; }

std::string Recovery::waiting_for() const {
  if (stage_ == Stage::kDone) return {};
  const Quorum& quorum = acceptor_.quorum();
  const std::vector<Report> heard = reports();
  if (stage_ == Stage::kIntroducing) {
    const std::size_t missing =
        quorum.majority() - std::min<std::size_t>(heard.size(), quorum.majority());
    if (missing == 0) return "the first start gives the other regions a few seconds to answer";
    return "the first start needs to hear from " + MoreReplicas(missing);
  }
  if (!MayBeHead()) {
    return "with two replicas, no spare can take stripe 0; start the machine that has --stripe 0";
  }
  const std::size_t missing = std::min<std::size_t>(Shortfall(heard), quorum.size() - heard.size());
  if (missing > 0) {
    return "recovery needs to hear from at least " + MoreReplicas(missing) +
           (vouched_ ? ", to be sure that no spare has taken its place"
                     : ", since a restarted disk may be an old copy");
  }
  const DiskCount count = Count(heard);
  const DiskCount vouched{count.intact + count.restarted + (DiscountsOwnDisk() ? 1 : 0)};
  if (Shortfall(count) > 0 && Shortfall(vouched) == 0) {
    return "recovery waits for an operator: a replica's disk is empty, and the restarted ones may "
           "be old copies. Run `headwater vouch` for each of those that is not";
  }
  if (Shortfall(heard) > 0 && machine_ && acceptor_.record().blank()) {
    return "recovery can't finish: too many replicas have empty or replaced disks. If another "
           "machine last served stripe 0 here, start it and stop this one. If the run has never "
           "started, run `headwater begin DIR`";
  }
  if (Shortfall(heard) > 0) {
    return "recovery can't finish: too many replicas have empty or damaged disks. If the run "
           "has never started, run `headwater begin DIR`. Otherwise restore their data folders, or "
           "export the model and start a new run";
  }
  return "recovery is fetching the ledger and the newest version";
}

}  // namespace headwater::paxos
