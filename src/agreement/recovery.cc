#include "agreement/recovery.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "agreement/epochs.h"
#include "agreement/timing.h"
#include "base/check.h"
#include "base/try.h"

namespace headwater::paxos {
namespace {

std::string MoreReplicas(std::size_t count) {
  return std::to_string(count) + (count == 1 ? " more replica" : " more replicas");
}

std::string Listed(std::span<const std::string> names) {
  constexpr std::size_t kMostNamed = 6;
  if (names.size() <= kMostNamed) return fmt::format("{}", fmt::join(names, ", "));
  return fmt::format("{} and {} more", fmt::join(names.first(kMostNamed), ", "),
                     names.size() - kMostNamed);
}

}  // namespace

Recovery::Recovery(Acceptor& acceptor, DiskTrust trust, std::optional<MachineId> machine)
    : acceptor_(acceptor),
      machine_(machine),
      process_(acceptor.Random()),
      intact_(acceptor.voter()),
      roll_call_(acceptor) {
  if (!acceptor.replica()) return;
  if (intact_) {
    if (!acceptor.mending()) NoticeOwnPast(/*has_served=*/false);
    return;
  }
  // The first start may outlast a process, or a boot.
  const proto::AcceptorRecord& record = acceptor.record();
  const bool formatted = record.epoch() == 0 && !record.blank() &&
                         (trust != DiskTrust::kMaybeOld || acceptor.ledger().size() == 0);
  Begin(formatted && record.changes() == 0 ? Stage::kIntroducing : Stage::kLearning);
}

void Recovery::OnVotersChanged(bool has_served) {
  if (acceptor_.unseated() && stage_ != Stage::kLearning && (announced_ || has_served))
    displaced_ = true;
  intact_ = acceptor_.voter();
  announced_ = vouched_ = false;
  processes_.clear();
  Begin(intact_ || displaced_ || !acceptor_.replica() ? Stage::kDone : Stage::kLearning);
}

void Recovery::NoticeRun() {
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
  roll_call_.BeginRound();
}

void Recovery::TakeEpoch(std::uint64_t epoch) {
  proto::AcceptorRecord& record = acceptor_.Edit();
  record.set_epoch(epoch);
  record.set_crash_vector(static_cast<int>(acceptor_.voter_id()), epoch);
}

void Recovery::Announce() {
  announced_ = true;
  const auto claimant = ClaimsTenure() ? std::optional(machine_.value_or(0)) : std::nullopt;
  TakeEpoch(EpochAfter(acceptor_.newest_epoch(acceptor_.voter_id()), claimant));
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
  const bool proven = std::exchange(intact_, false);
  if (rival && (has_served || announced_)) return Yield();
  // If so, any majority knows of that spare's tenure. So the counter is as good as a word.
  if (proven && rival && !replaced) vouched_ = true;
  // An earlier life announced a higher one to a few replicas, who would never count this one.
  Announce();
}

// Takeovers come unasked, and in many regions at once, so r can't be trusted to cover their disks.
bool Recovery::NoticeLostTenure() {
  const std::uint64_t newest = acceptor_.newest_tenure(acceptor_.voter_id());
  if (newest <= acceptor_.record().tenure()) return false;
  if (!machine_ && MachineOfEpoch(newest) == MachineOfEpoch(acceptor_.record().tenure())) {
    acceptor_.Edit().set_tenure(newest);  // The region no longer has spares.
    return false;
  }
  if (!acceptor_.record().blank()) acceptor_.Edit().set_blank(true);
  return true;
}

// That machine came after this process, and outbidding it would go on for ever. But it may be
// long dead, so the disk keeps its standing for the next process.
void Recovery::Yield() {
  displaced_ = true;
  vouched_ = false;
  acceptor_.Retire();
  if (acceptor_.record().blank()) acceptor_.Edit().set_recovered(false);
  acceptor_.Save();
  Begin(Stage::kDone);
}

void Recovery::OnRecover(RegionId from, const Message::Recover& request) {
  Message reply;
  Message::Testimony& testimony = *reply.mutable_testimony();
  testimony.set_round(request.round());
  testimony.set_process(process_);
  *testimony.mutable_machines() = acceptor_.host().Machines();
  if (!acceptor_.replica()) {
    if (!acceptor_.record().blank()) testimony.set_disk(Message::Testimony::RESTARTED);
    return acceptor_.Send(from, reply);
  }
  if (!acceptor_.host().HasWitnesses()) return;
  acceptor_.Save();
  InspectOwnDisk();
  const Witness& own = witnesses_.at(acceptor_.voter_id());
  testimony.set_disk(own.disk);
  testimony.set_tenure(own.tenure);
  *testimony.mutable_accepted() = own.report.accepted;
  acceptor_.Send(from, reply);
}

void Recovery::OnTestimony(RegionId region, const Message& message, Instant now) {
  const Message::Testimony& testimony = message.testimony();
  if (stage_ == Stage::kDone || testimony.round() != round_) return;
  roll_call_.OnAnswer(region, message);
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
  if (stage_ == Stage::kIntroducing) {
    Introduce();
  } else if (NeedRollCall(reports()) && Awaited().empty() && !roll_call_.simultaneous()) {
    Begin(stage_);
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
  for (RegionId region = 0; region < acceptor_.regions(); ++region) {
    if (region != acceptor_.self()) acceptor_.Send(region, request);
  }
}

void Recovery::Introduce() {
  if (roll_call_.found_run()) return NoticeRun();
  if (!CheckRunIsNew().ok()) return;
  if (!roll_call_.simultaneous()) return Begin(stage_);
  TakeEpoch(kFirstEpoch);
  acceptor_.Edit().clear_emptied();
  Finish();
}

Status Recovery::CheckRunIsNew() const {
  if (const std::vector<std::string> holders = roll_call_.Holders(); !holders.empty()) {
    return Error{ErrorCode::kRefused,
                 fmt::format("no run can begin while a part of one is left on {}. Save its model "
                             "with `headwater verify --export`. To start over, stop each such "
                             "machine and move its data folder away",
                             Listed(holders))};
  }
  const std::vector<std::string> silent = roll_call_.Silent(RollCall::Question::kIsRunNew);
  if (silent.empty()) return {};
  return Error{
      ErrorCode::kUnavailable,
      fmt::format("the first start needs to hear from {}, since any machine may hold the run. "
                  "Start those, or take them out of the cluster file",
                  Listed(silent))};
}

// An announcement ends the vote of another machine, which may yet return with a current disk. So it
// waits for the long part of a takeover, the fetch.
bool Recovery::MayAnnounce() const {
  if (!machine_ || MachineOfEpoch(acceptor_.newest_epoch(acceptor_.voter_id())) == *machine_)
    return Suffice(reports());
  return Suffice(acceptor_.Usable(reports())) && acceptor_.Backs(nullptr);
}

void Recovery::TryToAdopt() {
  const std::vector<Report> usable = acceptor_.Usable(reports());
  for (std::size_t count = 1; count <= usable.size(); ++count) {
    if (!Suffice(std::span(usable).first(count))) continue;
    const proto::Proposal& inherited = usable[count - 1].accepted;
    const proto::Manifest manifest = ManifestOf(inherited.manifest());
    // Others will count on this replica for the bytes behind whatever it says it has.
    if (!acceptor_.Backs(inherited.ballot() == 0 ? nullptr : &manifest)) return;
    acceptor_.SetVote(inherited);
    acceptor_.Edit().set_doubtful_index(manifest.index());
    if (acceptor_.voted().voters().empty()) acceptor_.Edit().clear_emptied();
    return ClaimsTenure() ? ClaimTenure() : Finish();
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
  acceptor_.Edit().clear_takes_over();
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

Result<bool> Recovery::HasRunBegun() const {
  if (roll_call_.found_run()) return true;
  if (intact_) return false;
  if (machine_.value_or(0) != 0) {
    return Error{ErrorCode::kUnavailable,
                 "a spare has stripe 0; start the machine with --stripe 0"};
  }
  HW_TRY(CheckRunIsNew());
  return false;
}

// The word does no more than a formatted disk, so the roll call decides.
Result<bool> Recovery::BeginRun() {
  Result<bool> has_begun = HasRunBegun();
  if (!has_begun.ok() || *has_begun || intact_) return has_begun;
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

// In a region that no longer has spares, the last tenure may still be another machine's.
bool Recovery::ClaimsTenure() const {
  return machine_ || acceptor_.record().tenure() < acceptor_.newest_tenure(acceptor_.voter_id());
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
  if (stage_ == Stage::kClaiming && machine_) return quorum.ClaimShortfall(count);
  const std::uint32_t usual = quorum.Shortfall(count);
  // In every round, or two new heads would vouch for each other, and neither old one would know.
  return machine_ ? std::max(usual, quorum.TenureShortfall(count)) : usual;
}

// The limit r holds only among the present voters. Any number of former ones may be on old disks,
// and take themselves for the voters still. A lone voter never gets others.
bool Recovery::NeedRollCall(std::span<const Report> reports) const {
  const Quorum& quorum = acceptor_.quorum();
  return stage_ != Stage::kClaiming && quorum.size() > 1 && Shortfall(reports) == 0 &&
         quorum.Shortfall({.intact = Count(reports).intact}) > 0;
}

bool Recovery::Suffice(std::span<const Report> reports) const {
  if (!NeedRollCall(reports)) return Shortfall(reports) == 0;
  const auto answered = std::ranges::count_if(acceptor_.quorum().replicas(),
                                              std::bind_front(&RollCall::Heard, &roll_call_));
  return roll_call_.Silent(RollCall::Question::kHowFar).empty() && roll_call_.simultaneous() &&
         roll_call_.longest_ledger() == acceptor_.ledger().size() &&
         std::ssize(reports) == answered + 1;
}

std::vector<std::string> Recovery::Awaited() const {
  if (!NeedRollCall(reports())) return {};
  return roll_call_.Silent(RollCall::Question::kHowFar);
}

bool Recovery::unanswered() const {
  return stage_ != Stage::kDone && (Shortfall(reports()) > 0 || !Awaited().empty());
}

std::string Recovery::waiting_for() const {
  if (stage_ == Stage::kDone) return {};
  const Quorum& quorum = acceptor_.quorum();
  const std::vector<Report> heard = reports();
  if (stage_ == Stage::kIntroducing) {
    const Status is_new = CheckRunIsNew();
    return is_new.ok() ? "the first start is asking every hub again" : is_new.error().message;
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
  if (const std::vector<std::string> awaited = Awaited(); !awaited.empty()) {
    return fmt::format(
        "recovery needs to hear from {}, since several disks may be old copies from before a "
        "change of voters. Otherwise remove a region that is gone, or run `headwater vouch` for "
        "each restarted voter whose disk is no old copy",
        Listed(awaited));
  }
  if (Shortfall(heard) > 0 && !roll_call_.found_run() && !roll_call_.Holders().empty())
    return "recovery can't finish, and " + CheckRunIsNew().error().message;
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
