#include "global/leader/coordinator.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/check.h"
#include "base/convert.h"
#include "global/leader/grants.h"
#include "global/leader/manifests.h"
#include "global/leader/rests.h"
#include "global/leader/update_rule.h"
#include "ledger/drains.h"
#include "work/cutback.h"
#include "work/lateness.h"

namespace headwater {
namespace {

// One is being stored and chosen while the next one fills the links.
constexpr std::size_t kMostOpenCuts = 2;
constexpr Duration kResendAgenda = std::chrono::seconds(1);
// A restore waits so long for any majority's digest, and on for one that is at most so far behind.
constexpr Duration kWaitForDigest = std::chrono::seconds(5);
constexpr std::uint64_t kMostVersionsToWaitFor = 2;

// Whether the step may have more bits than the links usually allow.
bool IsFine(const proto::OuterRule& rule) { return rule.closing() || rule.outage() > 0; }

}  // namespace

Coordinator::Coordinator(const ClusterConfig& config, const Ledger& ledger, Ballot ballot,
                         SlicePlan former_plan, Instant now, Ballot former)
    : config_(config),
      ledger_(ledger),
      ballot_(ballot),
      roster_(config, now, former),
      leavers_(roster_, ballot),
      mover_(config, ledger, roster_, now),
      policy_(config, std::move(former_plan), now),
      lessor_(config, ledger, roster_),
      sent_(kMaxRegions) {
  if (const auto version = ledger.version()) drift_ = ledger.at(ledger.IndexOf(*version)).drift();
  sharer_.Recall(ledger);
}

void Coordinator::OnReport(RegionId from, const proto::Report& report, Instant now) {
  // A late report of a dead process must not hide the one that has the region now.
  const std::uint64_t former = from < roster_.size() ? roster_.report(from).nonce() : 0;
  if (former != 0 && former == ledger_.standing(from).nonce && roster_.speaks(from, now) &&
      report.nonce() == replaced_[from]) {
    return;
  }
  // With spares, a hub asks for nothing while it fetches. A machine that returns then starts it
  // again, which must not cost it its room to catch up.
  const bool was_fetching = former != 0 && former != ledger_.standing(from).nonce &&
                            roster_.report(from).wants_incarnation() == 0;
  lessor_.OnReport(from, report);
  if (!roster_.Take(from, report, now)) return;
  if (!was_fetching) lives_[from] = report.nonce();
  replaced_[from] = former;
  // A shard is combined at most once for a cut, so a new process never inherits one.
  AbandonCutsThatNeed(from, "restarted");
  sent_[from] = {};
}

Coordinator::Effects Coordinator::Advance(bool can_propose, Instant now) {
  if (const auto& standings = ledger_.tip().standings; !standings.empty())
    roster_.SetGranted(standings.rbegin()->first + 1);
  roster_.SetTime(now);
  MindRevocations();
  if (can_propose && restore_ == RestoreStage::kProposed) {
    restore_ = RestoreStage::kNone;
    ++revision_;
  }
  if (!ledger_.version()) {
    closing_ = Closing::kNotDue;
    if (can_propose && first_.Review(roster_, now)) ++revision_;
  } else if (roster_.settled()) {
    RetireChosenCuts(now);
    WatchCuts(now);
    MindClosing(now);
    policy_.Review(Facts(), now);
    if (changer_.Review(!cuts_.empty(), policy_.version_s(), revision_, now)) ++revision_;
    if (!leavers_.handing_over() && restore_ == RestoreStage::kNone && !changer_.holds_cuts())
      CutIfDue(now);
    ListLateDeltas();
  }
  MindLeavers(now);
  if (can_propose && changer_.due() && roster_.settled()) {
    effects_.voters = changer_.due();
    change_is_open_ = true;
    can_propose = false;
  }
  if (can_propose) effects_.proposal = NextManifest(now);
  if (can_propose && !effects_.proposal && cuts_.empty() && leavers_.handing_over()) {
    effects_.successor = leavers_.NextSuccessor(now);
  }
  if (terms_ != policy_.terms()) {
    terms_ = policy_.terms();
    ++revision_;
  }
  SendAgendas(now);
  return std::exchange(effects_, {});
}

VersionNumber Coordinator::next_version() const {
  return cuts_.empty() ? ledger_.version().value_or(0) + 1 : cuts_.back().cut().version() + 1;
}

std::uint64_t Coordinator::DeltasInCuts(RegionId region) const {
  return static_cast<std::uint64_t>(std::ranges::count_if(
      cuts_, [region](const OpenCut& cut) { return cut.HasDeltaOf(region); }));
}

// The region's first delta that is neither judged nor in a cut, if the next cut may hold it.
const proto::DeltaHeader* Coordinator::NextDelta(RegionId region) const {
  if (!roster_.live(region)) return nullptr;
  const RegionStanding standing = ledger_.standing(region);
  if (roster_.report(region).nonce() != standing.nonce) return nullptr;
  const DeltaId next{region, standing.incarnation, standing.judged + DeltasInCuts(region) + 1};
  for (const proto::DeltaHeader& delta : roster_.report(region).deltas()) {
    if (FromProto(delta.id()) != next || delta.lacks_tally() || !IsCleared(delta)) continue;
    return CauseToRefuse(delta, ledger_, next_version() - 1, config_.max_staleness) ? nullptr
                                                                                    : &delta;
  }
  return nullptr;
}

bool Coordinator::AllOwnersHold(const proto::DeltaId& delta) const {
  return std::ranges::all_of(roster_.live_regions(), [&](RegionId region) {
    return std::ranges::count(policy_.terms().owners, region) == 0 ||
           std::ranges::any_of(roster_.report(region).holds_late(), [&](const auto& held) {
             return FromProto(held) == FromProto(delta);
           });
  });
}

RunFacts Coordinator::Facts() const {
  RunFacts run{.shards = ledger_.layout()->shards(),
               .values = ledger_.layout()->values(),
               .buffer_values = ledger_.layout()->values() - ledger_.layout()->parameter_values(),
               .next_version = next_version(),
               .cut_is_open = !cuts_.empty(),
               .step_bytes_per_bit = step_bytes_per_bit_,
               .drift = drift_};
  // The second deltas are sealed before any version has told how long deltas are.
  if (drift_.version_steps() == 0 && !cuts_.empty()) {
    for (const proto::DeltaHeader& delta : cuts_.front().deltas())
      run.drift.set_version_steps(std::max(run.drift.version_steps(), delta.steps()));
  }
  const bool is_awaited = IsAwaited();
  for (RegionId region = 0; region < roster_.size(); ++region) {
    HubFacts& hub = run.hubs.emplace_back(roster_.facts(region));
    // A region may count as working only because it did of late, or has just started.
    if (is_awaited && !hub.has_work && roster_.report(region).idle() &&
        (run.next_version > 1 || !roster_.report(region).has_sites())) {
      hub.working = false;
    }
    if (lives_.contains(region)) hub.process = lives_.at(region);
    if (const proto::DeltaHeader* delta = NextDelta(region)) {
      hub.delta = {.aimed_version = delta->aimed_version(), .held = AllOwnersHold(delta->id())};
    }
  }
  return run;
}

void Coordinator::RetireChosenCuts(Instant now) {
  while (!cuts_.empty() && cuts_.front().cut().version() <= ledger_.version()) {
    cuts_.pop_front();
    if (!cuts_.empty()) cuts_.front().TakeTurn(now);
    ++revision_;
  }
}

void Coordinator::AbandonCutsThatNeed(RegionId region, const std::string& why) {
  const auto needs = [&](const OpenCut& cut) { return cut.Needs(region, roster_); };
  AbandonFrom(std::ranges::find_if(cuts_, needs), region, why);
}

// A later cut was planned on top of an earlier one, so it goes too.
void Coordinator::AbandonFrom(const std::deque<OpenCut>::iterator& first, RegionId region,
                              const std::string& why) {
  if (first == cuts_.end()) return;
  HW_CHECK(!first->cut().proposed());
  effects_.events.push_back(fmt::format("version {} is cut again, because {} {}",
                                        first->cut().version(), config_.regions[region].name, why));
  cuts_.erase(first, cuts_.end());
  policy_.OnAbandoned();
  ++revision_;
}

// A hub that was cut off may have taken a revoked site's work, and only that hub knows whose
// credential its work came with. So no cut holds a delta until its hub has every revocation that
// this leader has heard of, which the ledger brings it.
bool Coordinator::IsCleared(const proto::DeltaHeader& delta) const {
  return unrecorded_.empty() && delta.cleared_of() >= ledger_.revocations().size();
}

void Coordinator::MindRevocations() {
  unrecorded_.clear();
  for (const RegionId region : roster_.heard_regions()) {
    for (const std::string& line : roster_.report(region).revocations()) {
      if (std::ranges::count(ledger_.revocations(), line) == 0) unrecorded_.insert(line);
    }
  }
  for (auto cut = cuts_.begin(); cut != cuts_.end(); ++cut) {
    for (const proto::DeltaHeader& delta : cut->deltas()) {
      if (!cut->cut().proposed() && !IsCleared(delta))
        return AbandonFrom(cut, delta.id().region(),
                           "has yet to check its work against a revocation");
    }
  }
}

void Coordinator::WatchCuts(Instant now) {
  // A cut may be made while a grant is still open, and that ends the incarnation of its delta.
  for (RegionId region = 0; region < roster_.size(); ++region) {
    const auto ended = [&](const OpenCut& cut) {
      return !cut.cut().proposed() &&
             std::ranges::any_of(cut.cut().deltas(), [&](const proto::DeltaId& id) {
               return id.region() == region &&
                      id.incarnation() != ledger_.standing(region).incarnation;
             });
    };
    AbandonFrom(std::ranges::find_if(cuts_, ended), region, "has another head");
    if (!IsFrozen(ledger_.drains(), region)) continue;
    const auto has_work = [&](const OpenCut& cut) {
      return !cut.cut().proposed() && cut.HasDeltaOf(region);
    };
    AbandonFrom(std::ranges::find_if(cuts_, has_work), region, "is frozen");
  }
  if (cuts_.empty()) return;
  if (!cuts_.front().cut().proposed() && cuts_.front().Stored(roster_)) return;
  for (RegionId region = 0; region < roster_.size(); ++region) {
    if (!roster_.live(region)) AbandonCutsThatNeed(region, "is silent");
    if (policy_.Shuns(region)) AbandonCutsThatNeed(region, "has too thin a link");
  }
  if (cuts_.empty() || cuts_.front().cut().proposed()) return;
  const proto::Cut& cut = cuts_.front().cut();
  double slower = IsFine(cut.rule()) ? cut.bits() / policy_.terms().step_bits : 1;
  // Deltas that were sealed before the links fell keep their bits.
  for (const proto::DeltaHeader& delta : cuts_.front().deltas()) {
    if (ValidWanBits(delta.bits())) slower = std::max(slower, delta.bits() / policy_.usual_bits());
  }
  const double usual_s =
      cuts_.front().may_lack_slices() ? policy_.version_s() : policy_.allowed_s();
  if (const auto laggard = cuts_.front().FindLaggard(roster_, slower * usual_s, now)) {
    policy_.OnHeldUp(*laggard, now);
    AbandonCutsThatNeed(*laggard, "holds it up");
  }
}

void Coordinator::MindClosing(Instant now) {
  const Closing stage = closer_.Review(now);
  if (std::exchange(closing_, stage) != stage) ++revision_;
  if (closing_ != Closing::kNotDue && cuts_.empty()) policy_.SealNow(now);
}

// Whether a site waits to leave. For a hub that isn't prompt, early versions would only age its
// work.
bool Coordinator::IsAwaited() const {
  return std::ranges::any_of(roster_.live_regions(), [this](RegionId region) {
    const proto::Report& report = roster_.report(region);
    const RegionStanding standing = ledger_.standing(region);
    return report.nonce() == standing.nonce && report.awaited() > standing.judged &&
           region < terms_.hubs.size() && terms_.hubs[region].role == HubRole::kPrompt;
  });
}

void Coordinator::MindLeavers(Instant now) {
  // A region's last delta doesn't wait for a slow beat. All seal early, so the version is whole.
  if (cuts_.empty() && (leavers_.HasLastDelta() || IsAwaited())) policy_.SealNow(now);
  if (leavers_.Review(policy_.terms(), cuts_, ledger_.version().value_or(0),
                      closing_ != Closing::kNotDue))
    ++revision_;
  if (mover_.Review(change_is_open_, now)) ++revision_;
}

void Coordinator::ListLateDeltas() {
  std::vector<DeltaId> late;
  for (RegionId region = 0; region < roster_.size(); ++region) {
    const proto::DeltaHeader* delta = NextDelta(region);
    if (delta != nullptr && policy_.terms().hubs[region].role != HubRole::kPrompt) {
      late.push_back(FromProto(delta->id()));
    }
  }
  if (late != late_) ++revision_;
  late_ = std::move(late);
}

void Coordinator::CutIfDue(Instant now) {
  if (cuts_.size() == kMostOpenCuts) return;
  if (closing_ == Closing::kNow && cuts_.empty() && !policy_.terms().owners.empty()) {
    return Cut({}, now);
  }
  const std::vector<RegionId> ready = policy_.Due(Facts(), now);
  Reunion::Due due;
  for (const RegionId region : ready) {
    const bool of_outage = Appraise(*NextDelta(region)).ends_outage;
    (of_outage ? due.of_outage : due.others).push_back(region);
  }
  if (!due.of_outage.empty()) {
    // Links and hubs come back one by one, so a region that isn't heard yet may be about to be.
    const std::uint64_t base = NextDelta(due.of_outage.front())->base();
    const std::set<RegionId> worked =
        WorkedSince(ledger_, base - std::min(base, config_.max_staleness));
    for (RegionId region = 0; region < roster_.size(); ++region) {
      if (policy_.terms().hubs[region].left_behind) continue;
      const bool expected = roster_.live(region) ? Works(region) : worked.contains(region);
      due.some_are_missing |= expected && std::ranges::count(ready, region) == 0;
    }
  }
  const std::vector<RegionId> regions = reunion_.Pick(due, policy_.version_s(), now);
  if (!regions.empty()) Cut(regions, now);
}

// A hub counts as working for a while after its last delta, even if all of its sites have left.
bool Coordinator::Works(RegionId region) const {
  if (!roster_.live(region)) return false;
  const proto::Report& report = roster_.report(region);
  const bool has_work = report.has_open_base() || !report.deltas().empty();
  return report.working() && (has_work || report.has_sites() || !report.idle());
}

Outage Coordinator::LastOutage() const {
  Outage last = ledger_.last_outage();
  for (const OpenCut& open : cuts_) {
    if (!(open.cut().rule().outage() > 0)) continue;
    last = {open.cut().version(), open.cut().rule().outage()};
    for (const proto::DeltaId& delta : open.cut().deltas()) last.regions.insert(delta.region());
  }
  return last;
}

Appraisal Coordinator::Appraise(const proto::DeltaHeader& delta) const {
  return Appraiser(ledger_, LastOutage(), config_.max_staleness).Of(delta, next_version() - 1);
}

void Coordinator::Cut(const std::vector<RegionId>& regions, Instant now) {
  const Terms& terms = policy_.terms();
  std::vector<proto::DeltaHeader> deltas;
  proto::Cut cut;
  cut.set_serial(++last_serial_);
  cut.set_version(next_version());
  for (const RegionId region : regions) {
    const proto::DeltaHeader* delta = NextDelta(region);
    HW_CHECK(delta != nullptr);
    deltas.push_back(*delta);
  }
  Weigh(deltas, cut, now);
  HW_CHECK(cuts_.size() < kMostOpenCuts && cut.shares_size() == cut.deltas_size());
  // Work from before the last outage's end gets the usual bits, or on a thin link each fine version
  // would cause the next. So does work that only waited for the first version, as its bits tell.
  const bool is_fine = cut.rule().outage() > 0 && !LastOutage().EndedAfter(deltas.front().base()) &&
                       (cut.version() > 2 || deltas.front().bits() >= kOutageBits);
  cut.set_bits(std::max(terms.step_bits, is_fine ? kOutageBits : 0));
  if (cut.rule().closing()) ListRests(cut);
  cut.set_half_feedback(terms.half_feedback);
  cut.mutable_owners()->Add(terms.owners.begin(), terms.owners.end());
  OpenCut& made = cuts_.emplace_back(ballot_, std::move(cut), std::move(deltas), now);
  for (const RegionId region : regions) {
    if (made.HasDeltaOf(region) && terms.hubs[region].role != HubRole::kPrompt)
      made.MarkHeld(region);
  }
  ++revision_;
  policy_.OnCut(Facts(), now);
}

// A stop waits for the closing version, so that waits for no hub that isn't prompt.
void Coordinator::ListRests(proto::Cut& cut) const {
  cut.set_bits(std::max(cut.bits(), kClosingBits));
  for (const RegionId region : roster_.live_regions()) {
    const Terms::Hub& hub = policy_.terms().hubs[region];
    const RegionStanding standing = ledger_.standing(region);
    if (hub.role != HubRole::kPrompt || hub.delta_bits == BitsOfLast(hub.delta_bits) ||
        roster_.report(region).nonce() != standing.nonce) {
      continue;
    }
    if (const float share = ShareOfRest(ledger_, region); share > 0) {
      *cut.add_deltas() = ToProto(RestAfter({region, standing.incarnation, standing.judged}));
      cut.add_shares(share);
    }
  }
}

// Puts the deltas into the cut, with their shares and the outer constants.
void Coordinator::Weigh(std::span<proto::DeltaHeader> work, proto::Cut& cut, Instant now) {
  const VersionNumber version = ledger_.version().value();
  const Progress progress = ledger_.progress();
  const RunSoFar run{progress.steps - progress.restore.undone_steps, drift_};
  const auto last_rule = [&] {
    return cuts_.empty() ? ledger_.at(ledger_.IndexOf(version)).rule() : cuts_.back().cut().rule();
  };
  if (work.empty()) {
    *cut.mutable_rule() = ClosingRuleAfter(ledger_);
  } else {
    const auto working = std::bind_front(&Coordinator::Works, this);
    std::vector<double> discounts;
    for (const proto::DeltaHeader& delta : work) discounts.push_back(Appraise(delta).discount);
    std::vector<float> shares = sharer_.Deal(work, discounts, working, now);
    const bool ends_outage = Appraise(work.front()).ends_outage;
    if (ends_outage && IsWholeOutage(work, LastOutage())) MakeMean(work, shares);
    const proto::OuterRule wanted = ends_outage
                                        ? OutageRule(last_rule(), work)
                                        : OuterRuleFor(config_, shares, StepsIn(work, shares), run);
    *cut.mutable_rule() =
        RuleAfter(config_, last_rule(),
                  closing_ == Closing::kNotDue ? wanted : RuleOfLastWork(last_rule(), wanted));
    sharer_.CountSteps(work, shares);
    cut.mutable_shares()->Add(shares.begin(), shares.end());
  }
  SetArithmetic(cut.version(), last_rule(), *cut.mutable_rule());
  for (const proto::DeltaHeader& delta : work) *cut.add_deltas() = delta.id();
}

// No manifest is open, so no cut is proposed. Their deltas are refused afterwards.
std::optional<proto::Manifest> Coordinator::BeginRestore(Instant now) {
  std::optional<proto::Manifest> manifest = historian_.Restore();
  if (manifest && !lessor_.CanRestore(manifest->restore().from())) manifest.reset();
  const RestoreStage stage = manifest ? RestoreStage::kAwaitsDigest : RestoreStage::kNone;
  if (std::exchange(restore_, stage) == RestoreStage::kNone && manifest) {
    restore_began_ = now;
    cuts_.clear();
    policy_.OnAbandoned();
    ++revision_;
  }
  // Hubs go straight to a restore, so the version before it would never get a digest afterwards.
  if (!manifest || ledger_.tip().attested < ledger_.tip().versions) return std::nullopt;
  effects_.events.push_back(fmt::format("version {} restores version {}", manifest->version(),
                                        manifest->restore().from()));
  drift_ = manifest->drift();
  restore_ = RestoreStage::kProposed;
  return manifest;
}

// It is the digest under which those hubs already serve the version.
std::optional<Attestation> Coordinator::DigestOfTheFew(Instant now) const {
  if (!awaits_digest() || now < restore_began_ + kWaitForDigest) return std::nullopt;
  const std::uint64_t newest = ledger_.version().value();
  const auto is_near = [newest](const proto::Report& report) {
    return report.applied().number() + kMostVersionsToWaitFor >= newest;
  };
  if (roster_.MajorityHas(is_near)) return std::nullopt;
  std::optional<Attestation> found;
  for (const RegionId region : roster_.live_regions()) {
    const proto::Report& report = roster_.report(region);
    if (!report.current() || report.applied().number() != newest) continue;
    if (found && found->Contradicts(AttestationOf(report.applied()))) return std::nullopt;
    found = AttestationOf(report.applied());
  }
  return found;
}

std::optional<proto::Manifest> Coordinator::NextManifest(Instant now) {
  if (std::optional<proto::Manifest> restore = BeginRestore(now)) return restore;
  proto::Manifest manifest;
  if (!ledger_.version()) {
    manifest = first_.Ready(roster_).value_or(proto::Manifest());
    InheritQuarantines(config_, manifest);
  } else if (!cuts_.empty() && !cuts_.front().cut().proposed()) {
    if (auto step = cuts_.front().Stored(roster_)) {
      manifest = StepManifest(cuts_.front(), std::move(*step), drift_);
      if (const proto::Cut& cut = cuts_.front().cut(); !IsFine(cut.rule())) {
        step_bytes_per_bit_ = static_cast<double>(manifest.payload().bytes()) / cut.bits();
      }
      drift_ = manifest.drift();
      HW_CHECK(manifest.version() == ledger_.tip().versions);
      cuts_.front().MarkProposed();
    }
  }
  for (const RegionId region : roster_.live_regions()) {
    // Verdicts go in order of sequence, so these wait for the region's deltas that are in cuts.
    if (DeltasInCuts(region) > 0) continue;
    AddRefusals(region, roster_.report(region), ledger_, config_.max_staleness, manifest);
    AddGrant(region, roster_.report(region), ledger_, manifest);
  }
  for (RegionId region = 0; region < roster_.size(); ++region) {
    if (roster_.gone(region) && DeltasInCuts(region) == 0) AddClosure(region, ledger_, manifest);
  }
  InheritLateQuarantines(config_, ledger_, manifest);
  for (const RegionId region : roster_.live_regions())
    AddConstants(roster_.report(region), ledger_, manifest);
  AddQuarantines(roster_, ledger_, manifest);
  AddDrains(roster_, ledger_, manifest);
  manifest.mutable_revocations()->Add(unrecorded_.begin(), unrecorded_.end());
  AddRecipe(roster_, ledger_, manifest);
  // While a cut is open, these wait for its manifest, so as not to hold that up.
  if (manifest.ByteSizeLong() > 0 || cuts_.empty()) {
    historian_.Amend(manifest);
    AddEvaluations(roster_, ledger_, manifest);
  }
  if (manifest.has_payload()) AddLinkUse(roster_, manifest);
  if (manifest.ByteSizeLong() == 0) return std::nullopt;
  return manifest;
}

proto::Agenda Coordinator::MakeAgenda(RegionId to, Instant now) const {
  proto::Agenda agenda;
  agenda.set_ballot(ballot_);
  agenda.set_revision(revision_);
  agenda.set_last_serial(last_serial_);
  agenda.set_may_go(leavers_.may_go(to));
  mover_.Describe(to, agenda);
  agenda.set_to_nonce(roster_.report(to).nonce());
  if (!ledger_.version()) {
    if (first_.pick()) {
      *agenda.mutable_first() = *first_.pick();
      agenda.mutable_first()->clear_model();
      agenda.mutable_first()->clear_start();
    }
    return agenda;
  }
  agenda.set_chosen_version(*ledger_.version());
  agenda.set_restored_at(ledger_.tip().restored_at);
  lessor_.AddRecalls(to, agenda);
  agenda.set_voters_wait_for(changer_.waits_for(to));
  for (const OpenCut& cut : cuts_) *agenda.add_cuts() = cut.cut();
  if (roster_.agreed()) *agenda.mutable_agreed() = ToProto(*roster_.agreed());
  agenda.set_closing(closing_ != Closing::kNotDue);
  if (terms_.owners.empty() || to >= terms_.hubs.size()) return agenda;

  agenda.set_next_version(next_version());
  // No cut waits for the pieces of a hub that isn't prompt, so they must leave before the beat.
  const bool off_beat = terms_.hubs[to].role != HubRole::kPrompt;
  const Instant seal_at =
      terms_.seal_at - (off_beat ? FromSeconds(policy_.version_s()) : Duration());
  const Duration wait = std::max(seal_at, now) - now;
  agenda.set_seal_in_ms(
      static_cast<std::uint32_t>(std::chrono::ceil<std::chrono::milliseconds>(wait).count()));
  agenda.set_period_s(static_cast<float>(policy_.period_s()));
  agenda.mutable_owners()->Add(terms_.owners.begin(), terms_.owners.end());
  for (const DeltaId& delta : late_) *agenda.add_late() = ToProto(delta);
  for (RegionId region = 0; region < terms_.hubs.size(); ++region) {
    if (terms_.hubs[region].role == HubRole::kFarBehind) agenda.add_far_behind(region);
    if (terms_.hubs[region].fetches) agenda.add_fetching(region);
  }
  agenda.set_bits(terms_.hubs[to].delta_bits);
  agenda.set_half_feedback(terms_.half_feedback);
  if (const std::optional<float> pace = sharer_.PaceOf(to)) agenda.set_pace(*pace);
  agenda.set_off_beat(off_beat);
  agenda.set_streams(terms_.hubs[to].streams);
  agenda.set_left_behind(terms_.hubs[to].left_behind);
  if (terms_.hubs[to].sketches) agenda.set_sketch_bits(terms_.hubs[to].sketch_bits);
  return agenda;
}

void Coordinator::SendAgendas(Instant now) {
  for (const RegionId region : roster_.live_regions()) {
    const proto::Report& report = roster_.report(region);
    const bool has_it = report.ballot() == ballot_ && report.revision() == revision_;
    const bool just_sent =
        sent_[region].revision == revision_ && now - sent_[region].at < kResendAgenda;
    if (has_it || just_sent) continue;
    sent_[region] = {revision_, now};
    effects_.agendas.emplace_back(region, MakeAgenda(region, now));
  }
}

}  // namespace headwater
