#include "global/head/head.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/convert.h"
#include "base/try.h"
#include "config/voter_change.h"
#include "global/head/bulk_message.h"
#include "global/leader/data_share.h"
#include "ledger/drains.h"
#include "ledger/valid_agenda.h"
#include "work/lateness.h"

namespace headwater {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSeekEvery = 50ms;
// A small model on fast links makes ten versions a second. The ledger has them all.
constexpr Duration kLogVersionEvery = 60s;
// A hub further behind than this needs its link for catching up.
constexpr std::uint64_t kMostVersionsBehind = 2;
constexpr std::uint64_t kMostDigestsReported = 7;  // With `applied`, as many as the leader keeps.

}  // namespace

Head::Head(const ClusterConfig& config, const HeadOptions& options, const HeadPorts& ports)
    : config_(config),
      tenancy_(options.self, options.machine),
      nonce_(tenancy_.Sign(options.nonce)),
      has_spares_(options.machine.has_value()),
      self_(options.self),
      agreement_({options.self, static_cast<std::uint32_t>(config.regions.size()),
                  config.replicas(), options.nonce, options.machine},
                 options.journal, ports.journal, *this, ports.now()),
      context_{config_, options.self, agreement_.ledger(), ports.log, ports.now},
      wan_(ports.wan),
      shift_lasts_(ports.shift_lasts),
      used_mbit_s_(ports.used_mbit_s),
      machines_(ports.machines),
      await_witnesses_(ports.await_witnesses),
      has_witnesses_(ports.has_witnesses),
      region_(&ports.region),
      orders_(context_, ports.to_stripe),
      reports_(config.stripes),
      needed_(context_, orders_, reports_),
      lockstep_(config.stripes, options.journal.shown),
      serving_(context_, agreement_, ports.journal, lockstep_, tenancy_, options.journal.shown),
      leading_(context_, agreement_, lockstep_, agenda_, std::bind_front(&Head::SendAgenda, this),
               ports.unix_time_s),
      applied_at_(context_.now()) {
  config_.later_voters = context_.ledger.seating().voters();
  tenancy_.Follow(context_.ledger);
  TakeRegion();
  FollowDrain();
}

void Head::TakeRegion() {
  contributor_ = std::make_unique<Contributor>(context_, nonce_, *region_, orders_, reports_);
  claims_ = std::make_unique<SiteClaims>(agreement_, lockstep_, *region_);
}

// To the leader, a new nonce is a new process. So it makes the cuts that need this hub again, and
// the next grant refuses the deltas whose pieces are gone.
void Head::BeginShift(RegionalTier& region, std::uint64_t nonce) {
  const Intake kept_intake = intake();
  nonce_ = tenancy_.Sign(nonce);
  region_ = &region;
  agenda_.Clear();
  orders_.Reset();
  reports_ = StripeReports(config_.stripes);
  dealer_ = BudgetDealer(config_.stripes);
  lockstep_ = Lockstep(config_.stripes, serving_.shown());
  serving_.Suspend();
  current_ = false;
  restocking_ = {};
  TakeRegion();
  contributor_->SetIntake(kept_intake);
  ledger_lags_ = awake_ = true;
}

void Head::SetRegions(const std::vector<RegionConfig>& regions) {
  config_.regions = regions;
  agreement_.Grow(context_.regions());
}

void Head::OnMessage(RegionId from, const proto::HubMessage& message) {
  if (from >= context_.regions()) return;
  switch (message.body_case()) {
    case proto::HubMessage::kAgreement:
      awake_ = true;
      if (InTouch()) agreement_.OnMessage(from, message.agreement(), context_.now());
      return;
    case proto::HubMessage::kReport:
      awake_ = true;
      return leading_.OnReport(from, message.report());
    case proto::HubMessage::kAgenda:
      return OnAgenda(message.agenda());
    default:
      return;
  }
}

void Head::OnStripeReport(StripeId from, const proto::StripeReport& report) {
  awake_ = true;
  attendance_.OnHeard(from);
  orders_.OnReport(from, report);
  if (report.course() == 0) return;  // It only asks for steps.
  reports_.Take(from, report);
  dealer_.Take(from, report, context_.now());
  if (lockstep_.Take(from, report)) OnApplied();
}

bool Head::Settle() {
  if (!std::exchange(awake_, false)) return false;
  Advance();
  return true;
}

void Head::FollowDrain() {
  const bool drained = IsDrained(context_.ledger.drains(), self_);
  const Intake wanted = drained ? Intake::kLeavingSites : Intake::kAll;
  if (departure_.begun() || wanted == intake()) return;
  context_.log.info(drained ? "draining" : "resuming");
  contributor_->SetIntake(wanted);
}

Result<proto::OrderState> Head::Submit(const proto::Order& order) {
  Result<proto::OrderState> state = desk_.Submit(order);
  if (state.ok() && order.has_vote()) state->set_waits_for(agenda_.voters_wait_for());
  return state;
}

Status Head::Vouch() {
  if (!reports_.complete()) return Error{ErrorCode::kUnavailable, "the hub is still starting"};
  HW_TRY(agreement_.Vouch(context_.now()));
  context_.log.warn("an operator vouches that this disk is current");
  awake_ = true;
  return {};
}

void Head::OnShownElsewhere(const Shown& others) {
  if (serving_.OnShownElsewhere(others)) awake_ = true;
}

Shown Head::shown() const {
  return {agreement_.recovered() ? context_.ledger.size() : 0,
          serving_.shown().value_or(Version()).number};
}

void Head::Leave(bool returns) {
  returns_ = returns_ && returns;
  if (departure_.begun()) return;
  departure_.Begin(context_.now(), agenda_.ballot() != 0);
  contributor_->SetIntake(Intake::kNone);
  awake_ = true;
}

bool Head::InTouch() const {
  return reports_.complete() || !attendance_.was_complete() || attendance_.stays() ||
         orders_.lacks_entry();
}

// Until every stripe has answered, a recovery would take a vote's payload for lost.
bool Head::Informed() const {
  return reports_.complete() ||
         (attendance_.was_complete() && (agreement_.voting() || !config_.voters().has(self_)));
}

void Head::Advance() {
  const bool complete = reports_.complete();
  attendance_.Advance(complete, context_.ledger.version().value_or(0), context_.now());
  agreement_.OnTick(context_.now());
  LogDamage();
  revocations_.FollowLedger();
  contributor_->SetRevocations(revocations_.all(), revocations_.recorded());
  FollowDrain();
  if (Informed()) {
    ConfirmAfterGap();
    serving_.NoteLeader();
    SeekFirstWeights();
    if (complete) MoveModel();
    if (leading_.Advance({current_, complete, departure_.begun()})) pacer_.Hurry();
    current_ = IsCurrent();
    Report();
    Restock();
    if (HasLeadersAgenda()) turn_.Note(agenda_, context_.now());
    departure_.Note(context_.now(), agreement_.leader().has_value(), agenda_.may_go(), !at_rest());
  }
  SendOrders();
}

void Head::Restock() {
  if (restocking_.done() || !reports_.complete() || !agreement_.recovered()) return;
  if (config_.voters().has(self_) && !agreement_.voting()) return;
  if (context_.ledger.version() && !serving()) return;
  if (const std::optional<VersionNumber> newest = leaders_version())
    restocking_.Advance(context_.ledger, reports_, *newest);
}

void Head::SeekFirstWeights() {
  if (!reports_.want_first_weights() || context_.now() < seek_at_) return;
  seek_at_ = context_.now() + kSeekEvery;
  region_->WantFirstWeights();
}

void Head::MoveModel() {
  lockstep_.Compare(std::bind_front(&Head::Agreed, this));
  serving_.Advance();
  if (serving_.leaderless() || (confirmation_ && agreement_.Confirmed(*confirmation_)))
    ledger_lags_ = false;
  ConfirmOutage();
  if (claims_->Advance()) contributor_->OnStranger();
  contributor_->SetJoiningPoint(serving_.leaderless() ? JoiningPoint() : claims_->joining_point());
  const std::optional<Version> offer = serving_.OfferToRegion(*claims_);
  const bool adopting = contributor_->Advance(HasLeadersAgenda(), offer, serving_.oldest());
  serving_.NoteShown(sketched());
  if (adopting) return;
  if (const std::optional<Version> wrong = lockstep_.RebuildIfWrong()) {
    context_.log.error(
        "version {} has other {} here than on a majority; rebuilding it", wrong->number,
        Agreed(wrong->number).value_or(Attestation()).version == wrong ? "momentum" : "weights");
  }
  if (serving_.leaderless()) lockstep_.RebuildIfKeptInDoubt();
  lockstep_.Advance();
}

// The leader knows sooner than the ledger does.
std::optional<Attestation> Head::Agreed(VersionNumber version) const {
  if (version < context_.ledger.tip().attested) return context_.ledger.AttestationAt(version);
  std::optional<Attestation> agreed = leading_.agreed();
  if (!agreed && agenda_.has_agreed()) agreed = AttestationOf(agenda_.agreed());
  return agreed && agreed->version.number == version ? agreed : std::nullopt;
}

// A start from such a checkpoint would pass over versions that the ledger has no digest for yet. If
// all hubs did that, nobody could ever give it one.
std::uint64_t Head::UnprovenFrom() const {
  const LedgerTip& tip = context_.ledger.tip();
  // Alone, it could prove a checkpoint only by the ledger's digest of a later version.
  if (!agreement_.recovered() && !serving_.shown())
    return std::max<std::uint64_t>(tip.attested, 1) - 1;
  const std::uint64_t forgotten = tip.versions - std::min(tip.versions, Lockstep::kDigestsKept);
  return std::max(tip.attested, forgotten) + 1;
}

void Head::SendOrders() {
  if (const proto::Manifest* pinned = agreement_.pinned()) needed_.Hold(*pinned);
  proto::Course course;
  course.set_recovered(agreement_.recovered());
  course.set_ledger_lags(ledger_lags_ && config_.stripes > 1);
  course.set_unproven_from(UnprovenFrom());
  needed_.Describe(course);
  history_.Describe(course);
  lockstep_.Describe(course);
  const auto hubs = std::ranges::count(config_.regions, false, &RegionConfig::removed);
  const std::vector<RegionId> owners(agenda_.owners().begin(), agenda_.owners().end());
  dealer_.Advance(UsualShares(config_, self_, owners), static_cast<std::uint32_t>(hubs) - 1,
                  context_.now());
  orders_.Flush(std::move(course), dealer_);
}

void Head::Send(RegionId to, const proto::HubMessage& message) const {
  if (InTouch()) wan_.Send(to, message.SerializeAsString());
}

void Head::Send(RegionId to, const proto::AgreementMessage& message) {
  proto::HubMessage wrapped;
  *wrapped.mutable_agreement() = message;
  Send(to, wrapped);
}

void Head::SendBulk(RegionId to, const proto::AgreementMessage& message) {
  proto::HubMessage wrapped;
  *wrapped.mutable_agreement() = message;
  if (InTouch()) wan_.Send(to, BulkParcel(wrapped));
}

bool Head::Holds(const proto::Manifest* next) {
  if (!reports_.complete() || !shift_lasts_()) return false;
  // A vote would make this thread wait for that worker.
  if (attendance_.worker_is_silent() && agreement_.voting()) return false;
  if (next != nullptr && next->has_payload() && !needed_.Hold(*next)) return false;
  const std::optional<VersionNumber> newest = context_.ledger.version();
  return !newest || reports_.Rebuild(*newest);
}

void Head::OnChosen(const proto::Manifest& manifest) {
  if (context_.ledger.seating().changes() > config_.later_voters.changes) {
    config_.later_voters = context_.ledger.seating().voters();
    context_.log.info("the voters are now {}", RegionNames(config_, config_.voters().list()));
  }
  const bool had_grant = tenancy_.may_show();
  tenancy_.Follow(context_.ledger);
  if (!had_grant && tenancy_.may_show()) serving_.OnGranted();
  contributor_->OnChosen(manifest);
  awake_ = true;
}

void Head::OnAgenda(const proto::Agenda& agenda) {
  const auto age = [](const proto::Agenda& of) { return std::pair(of.ballot(), of.revision()); };
  if (agenda.to_nonce() != nonce_ || age(agenda) <= age(agenda_) ||
      !ValidAgenda(agenda, context_.ledger)) {
    return;
  }
  agenda_ = agenda;
  // With spares, work counts only once the hub has its grant, and a sketch would put that off.
  if (has_spares_ && !serving() && incarnation() == 0) agenda_.clear_sketch_bits();
  orders_.SetAgenda(agenda_);
  contributor_->OnAgenda(agenda);
  awake_ = true;
}

void Head::OnApplied() {
  const Version& version = applied().value();
  applied_at_ = context_.now();
  if (version.number == context_.ledger.version() && applied_at_ >= log_version_at_) {
    log_version_at_ = applied_at_ + kLogVersionEvery;
    const proto::Manifest manifest = context_.ledger.at(context_.ledger.IndexOf(version.number));
    context_.log.info("version {} {}: {:.1f} steps, drift {:.2g} of a peak of {:.2g}",
                      version.number, version.digest.Hex(), manifest.steps(),
                      manifest.drift().recent(), manifest.drift().peak());
  }
}

bool Head::HasLeadersAgenda() const {
  return agreement_.leader() && agenda_.ballot() == agreement_.ballot();
}

void Head::ConfirmAfterGap() {
  if (!agreement_.leader()) {
    confirmation_.reset();
  } else if (!confirmation_ && agreement_.recovered()) {
    confirmation_ = agreement_.Confirm();
  }
}

// A cut may be too short for the hub to miss its leader, and still look like an outage.
void Head::ConfirmOutage() {
  if (!confirmation_ || !contributor_->foresees_outage()) {
    outage_ticket_.reset();
  } else if (!outage_ticket_ && agreement_.recovered()) {
    outage_ticket_ = agreement_.Confirmed(*confirmation_) ? agreement_.Confirm() : *confirmation_;
  }
  contributor_->SetOutageConfirmed(outage_ticket_ && agreement_.Confirmed(*outage_ticket_));
}

std::optional<VersionNumber> Head::leaders_version() const {
  if (!HasLeadersAgenda() || !confirmation_ || !agreement_.Confirmed(*confirmation_)) {
    return std::nullopt;
  }
  return std::max<VersionNumber>(agenda_.chosen_version(), context_.ledger.version().value_or(0));
}

void Head::SendAgenda(RegionId to, proto::Agenda agenda) {
  if (to == context_.self) return OnAgenda(agenda);
  proto::HubMessage message;
  *message.mutable_agenda() = std::move(agenda);
  Send(to, message);
}

// At full pace a link has no room to make up even a version or two, so a hub that has been behind
// is not current until it has them all.
bool Head::IsCurrent() const {
  if (!serving_.serves_applied() || reports_.disk_failing() || agenda_.ballot() == 0) return false;
  const VersionNumber newest =
      std::max<VersionNumber>(agenda_.chosen_version(), context_.ledger.version().value());
  return applied().value().number + (current_ ? kMostVersionsBehind : 0) >= newest;
}

// With spares, a grant ends the claims of the machines that this hub has replaced.
bool Head::MayAskForGrant() const {
  // On a link that doesn't follow the run, it would wait for ever, and lose all its work.
  if (serving_.knows_oldest() && left_behind()) return true;
  if (serving_.caught_up() &&
      TooOld(applied().value().number, agenda_.chosen_version(), config_.max_staleness)) {
    return true;
  }
  // Its vote waits for the ledger's older chapters, but its region's work need not.
  if (serving_.caught_up() && !context_.ledger.lacked_chapters().empty()) return true;
  // A head that loses in agreement could win in the ledger, and both would stop. But one that has
  // the newest grant takes it from nobody.
  if (config_.voters().has(self_) && !agreement_.voting() && !tenancy_.may_show()) return false;
  // Until the hub is whole, a machine that returns may have to win its stripe back.
  return !context_.ledger.version() || serving() || serving_.caught_up();
}

// As in proto::Report.
LedgerIndex Head::WholeAt() const {
  const Ledger& ledger = context_.ledger;
  const auto lacks = [&](const auto& each) {
    return ledger.tip().Protects(each.second) && reports_.LackKept(each.first);
  };
  const std::optional<VersionNumber> newest = ledger.version();
  if (!newest || !agreement_.fit_to_vote() || std::ranges::any_of(*ledger.tip().kept, lacks))
    return 0;
  return reports_.Rebuild(*newest) ? ledger.size() : ledger.IndexOf(*newest) - 1;
}

proto::Report Head::MakeReport() {
  proto::Report report;
  report.set_nonce(nonce_);
  report.set_ballot(agenda_.ballot());
  report.set_revision(agenda_.revision());
  revocations_.Describe(report);
  // A hub that lacks a stripe or loads its model would otherwise seem far behind, and get no
  // slices.
  if (const std::optional<Version>& held = applied() ? applied() : serving_.shown())
    *report.mutable_applied() =
        ToProto(lockstep_.Computed(held->number).value_or(Attestation{*held}));
  if (!reports_.complete()) {
    report.set_stripe_cut_off(true);
    return report;
  }
  report.set_voting(agreement_.voting());
  if (report.voting() && agenda_.has_agreed()) {
    const std::uint64_t first =
        std::max(context_.ledger.tip().attested, agenda_.agreed().number() + 1);
    const std::uint64_t end = report.applied().number();
    for (std::uint64_t number = std::max(first, end - std::min(end, kMostDigestsReported));
         number < end; ++number) {
      if (const auto own = lockstep_.Computed(number)) *report.add_computed() = ToProto(*own);
    }
  }
  report.set_bytes_per_s(static_cast<float>(link_bytes_per_s()));
  report.set_current(current_);
  report.set_leaving(departure_.begun());
  report.set_returns(departure_.begun() && returns_);
  report.set_moves(turn_.asked());
  if (!context_.ledger.version()) {
    if (const auto offer = reports_.offer()) *report.mutable_offer() = *offer;
    if (agenda_.has_first() && report.has_offer()) {
      report.mutable_offer()->clear_model();
      report.mutable_offer()->clear_start();
    }
    if (agenda_.has_first() && needed_.Hold(agenda_.first())) {
      *report.mutable_stored_first() = agenda_.first().payload().name();
    }
  }
  reports_.Describe(report);
  if (attendance_.worker_is_silent()) report.set_stripe_cut_off(true);
  contributor_->Describe(report);
  report.set_disk_failing(reports_.disk_failing());
  history_.Describe(report);
  desk_.Describe(report);
  report.set_whole_at(WholeAt());
  if (const double budget = config_.regions[self_].budget_mbit_s; budget > 0)
    report.set_link_use(static_cast<std::uint32_t>(std::ceil(1000 * used_mbit_s_() / budget)));
  claims_->Describe(config_, report);
  if (has_spares_ && !MayAskForGrant()) report.clear_wants_incarnation();
  return report;
}

void Head::Report() {
  const std::optional<RegionId> leader = agreement_.leader();
  if (std::exchange(leader_, leader) != leader && leader) {
    context_.log.info("{} leads", context_.config.regions[*leader].name);
    pacer_.Hurry();
  }
  if (!leader) return;
  proto::HubMessage message;
  *message.mutable_report() = MakeReport();
  const double share = DataBytesPerS(config_, message.report().bytes_per_s());
  if (!pacer_.Admit(*message.mutable_report(), config_.voters().has(self_), share, context_.now()))
    return;
  if (*leader != context_.self) {
    Send(*leader, message);
  } else if (leading_.OnOwnReport(message.report())) {
    awake_ = true;
  }
}

Result<Attestation> Head::VersionAt(std::uint64_t number) const {
  const Version newest = on_disk().value();
  if (number > newest.number) {
    return Error{
        ErrorCode::kRefused,
        fmt::format("this hub has no version {} yet; its newest is {}", number, newest.number)};
  }
  const std::optional<Attestation> own = lockstep_.Computed(number);
  if (number == newest.number) return own && own->version == newest ? *own : Attestation{newest};
  const Result<std::optional<Attestation>> attested = context_.ledger.FindAttested(number);
  if (!attested.ok()) return Error{ErrorCode::kUnavailable, attested.error().message};
  return attested->value_or(own.value_or(Attestation{{number, Digest()}}));
}

proto::Damage Head::damage() const {
  proto::Damage damage = agreement_.damage();
  reports_.AddDamage(damage);
  return damage;
}

std::string Head::Estrangement() const {
  if (agreement_.strangers().empty()) return "";
  std::vector<std::string_view> names;
  for (const RegionId region : agreement_.strangers())
    names.push_back(config_.regions[region].name);
  return fmt::format(
      "its ledger is of another history than that of {}: one side is from before disks were put "
      "back from a backup",
      fmt::join(names, ", "));
}

void Head::LogDamage() {
  const proto::Damage damage = agreement_.damage();
  if (std::exchange(logged_damage_, damage.found()) == damage.found()) return;
  reports_.NoteLaterDamageElsewhere();
  context_.log.error("on this disk, {}; it will be repaired from a good copy", damage.newest());
}

bool Head::lacks_region() const {
  const auto& standings = context_.ledger.tip().standings;
  return standings.lower_bound(context_.regions()) != standings.end();
}

std::string Head::Obstacle() const {
  if (!agreement_.leader() && !agreement_.strangers().empty()) return Estrangement();
  if (std::string reason = agreement_.waiting_for(); !reason.empty()) {
    if (agreement_.leader() || !agreement_.may_be_vouched_for()) return reason;
    return fmt::format(
        "{}. If you are sure that its disk is no backup or snapshot{}, run `headwater vouch DIR "
        "--region {}`",
        reason, has_spares_ ? ", and that no spare has been the head since" : "",
        config_.regions[context_.self].name);
  }
  if (reports_.disk_failing()) return "its disk is too slow, fails or is full; see its log";
  if (!HasLeadersAgenda() && lacks_region()) return kLacksRegion;
  std::optional<VersionNumber> newest = context_.ledger.version();
  if (newest) newest = std::max(newest, leaders_version());
  if (!newest && !config_.backup.empty()) {
    return "the run has no version 0 yet; it must be the backup of `headwater init --from-backup`, "
           "so all machines of a hub must have started with a sound copy of the folder "
           "first-backup";
  }
  if (!newest && !config_.first_weights.empty()) {
    return "the run has no version 0 yet; it must be the file of `headwater init --from`, so all "
           "machines of a hub must have started with first-weights.safetensors. Unless that is an "
           "export, a site must join too";
  }
  if (!newest) return "the run has no version 0 yet; the first site to join gives it";
  if (!applied() || applied()->number + kMostVersionsBehind < *newest) {
    if (left_behind() && applied()) {
      const bool follows =
          sketched() && !TooOld(sketched()->number, *newest, config_.max_staleness);
      return fmt::format(
          "its link is too thin to follow the run, so {}: it holds "
          "version {} of {}. Give it more bandwidth, or set a longer `beat`",
          follows ? fmt::format("its sites train from a sketch of version {}", sketched()->number)
                  : "its sites' work is being lost",
          applied()->number, *newest);
    }
    return fmt::format("it is catching up to version {}", *newest);
  }
  if (!lockstep_.sound()) {
    return fmt::format("it has yet to check its version {} against a majority's",
                       applied()->number);
  }
  if (departure_.begun()) return "it is stopping";
  if (turn_.asked()) return "it stops once enough other regions vote for its spare to recover";
  return "";
}

std::string Head::waiting_for() const {
  if (std::string obstacle = Obstacle(); !obstacle.empty() || intake() == Intake::kAll)
    return obstacle;
  const proto::Drains& drains = context_.ledger.drains();
  return fmt::format(
      "it is {}; only `headwater resume` undoes that. {}. The run's last `drain` or `resume` was "
      "at {:%F %R} UTC",
      at_rest() ? "drained" : "draining",
      IsFrozen(drains, self_) ? "It is frozen, so it refuses the work of a site that leaves"
                              : "It still takes the work of a site that leaves",
      fmt::gmtime(static_cast<std::time_t>(drains.time_s())));
}

}  // namespace headwater
