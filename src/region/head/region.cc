#include "region/head/region.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <utility>

#include "base/check.h"
#include "base/try.h"

namespace headwater::regional {
namespace {

using Pass = proto::RegionPass;

constexpr const char* kFrozen =
    "an operator has frozen the run, so no work counts until `headwater resume`";

}  // namespace

Region::Region(const ClusterConfig& config, RegionId self, std::uint64_t hub_nonce,
               RegionDriver& driver)
    : codec_{static_cast<double>(config.lan_bits)},
      may_thin_(config.model_bits == ClusterConfig().model_bits),
      takeover_(config.regions[self].machines.size() > config.stripes
                    ? std::optional(config.takeover)
                    : std::nullopt),
      driver_(driver),
      stripes_(config.stripes, driver),
      ward_(self),
      model_(config, hub_nonce, std::bind_front(&Region::Seated, this)),
      roster_(config.silence),
      provenance_(config.silence),
      rounds_(config.round_steps, config.quick_rounds),
      feed_(config.stripes, config.model_bits),
      mail_(self, driver, roster_, log_),
      membership_(config, hub_nonce, {driver, stripes_, roster_, feed_, mail_, log_, *this}),
      meter_(std::bind_front(&Region::Seated, this)),
      collector_(config.max_staleness,
                 {driver, stripes_, roster_, rounds_, model_, feed_, mail_, meter_}),
      passes_(stripes_,
              [this](const Pass& pass, const PassResult& result) {
                if (const auto publication = model_.Finish(pass, result)) OnPublished(*publication);
              }),
      subleases_(self, config.silence, roster_, run_,
                 std::bind_front(&ReceiptBook::has_unsettled, &mail_.book()),
                 [this](ConnectionId connection, proto::DataAllotment allotment) {
                   proto::ToSite message;
                   *message.mutable_allotment() = std::move(allotment);
                   driver_.Send(connection, std::move(message));
                 }) {
  model_.SetQuarantine(
      [this](const std::string& site) { return run_.frozen ? kFrozen : ward_.Reason(site); });
}

Instant Region::Advance(Instant now) {
  const Instant wake = membership_.Advance(now, FromSeconds(run_.period_s));
  if (in_touch() || !in_touch_at_) in_touch_at_ = now;
  membership_.SetAdrift(takeover_ && now - *in_touch_at_ > *takeover_);
  FeedModels();
  // Adopting a version first would waste the gift, and every site would fetch a whole model.
  passes_.DeferHolds(membership_.resuming(now));
  SeatSites(now);
  RunRounds(now);
  subleases_.Advance(mail_.book().granted(), rounds_.period(), now);
  return std::min(wake, rounds_.next_wake(now).value_or(Instant::max()));
}

void Region::SetRun(const RunView& run, Instant now) {
  membership_.SetRunHasBegun(run.newest > 0);
  const RunView last = std::exchange(run_, run);
  if (run.joining != last.joining) membership_.SetJoiningPoint(run.joining);
  if (run.books != last.books) {
    mail_.SetBooks(*run.books);
    meter_.Recall(*run.books);
  }
  if (run.constants != last.constants) membership_.Revise().SetConstants(*run.constants);
  if (run.quarantines != last.quarantines) ward_.SetLedger(run.quarantines);
  if (run.revocations != last.revocations) provenance_.SetRevocations(run.revocations, now);
  mail_.book().NoteIncarnation(run.incarnation);
  mail_.SetProgress(run.progress);
  model_.SetNewest(run.newest);
  if (run.foreign_work != last.foreign_work) ward_.Hear(*run.foreign_work);
  if (run.recipe && run.recipe != last.recipe) {
    recipe_.SetRun(*run.recipe);
    meter_.SetRecipe(*run.recipe);
    for (const auto& [connection, place] : roster_.places()) SendRecipe(connection);
  }
  model_.SetMissedOutage(run.missed_outage);
  if (run.intake != last.intake) SetAside(aside_, now);
  // Sites learn of a stop when their connections end.
  if (run.intake == Intake::kAll) membership_.SetDrained(proto::NOT_DRAINED);
  if (run.intake == Intake::kLeavingSites)
    membership_.SetDrained(run.frozen ? proto::FROZEN : proto::DRAINED);
}

RegionView Region::view(Instant now) const {
  return {.open_base = model_.open_base(),
          .open_steps = model_.open_steps(),
          .open_step_s = model_.open_step_s(),
          .held = held(),
          .resuming = passes_.deferring(),
          .at_rest = rounds_.at_rest(now),
          .owes_refusals = run_.frozen && model_.has_only_refusals(),
          .has_sites = !roster_.sites().empty(),
          .all_quarantined =
              !roster_.sites().empty() &&
              std::ranges::all_of(roster_.sites(),
                                  [](const auto& each) { return each.second.quarantined; }),
          .awaited = Awaited(),
          .promised = mail_.book().promised(),
          .newcomer = membership_.newcomer(),
          .misjudged = model_.misjudged(),
          .unvouched = membership_.admission().unvouched(),
          .offered_constants = membership_.offered_constants(),
          .demand = subleases_.demand(),
          .quarantines = ward_.wishes(),
          .revoked = provenance_.Find(now),
          .recipe = recipe_.change()};
}

std::uint64_t Region::Awaited() const {
  std::uint64_t newest = 0;
  for (const auto& [id, site] : roster_.sites()) {
    if (!site.ranks.begin()->second.finished) continue;
    newest = std::max(newest, mail_.book().SettledIn(site.name));
  }
  return newest;
}

void Region::SetAside(bool aside, Instant now) {
  aside_ = aside;
  rounds_.SetIntake(aside && run_.intake == Intake::kAll ? Intake::kLeavingSites : run_.intake,
                    now);
}

void Region::Vouch(const Version& version, bool ours) {
  for (const Launch& stranger : membership_.Revise().Vouch(version, ours)) model_.Disown(stranger);
}

void Region::OnGranted(std::uint64_t incarnation) {
  model_.Grant(incarnation);
  mail_.OnGranted(incarnation);
}

void Region::OnJudged(const proto::Judgement& judgement, std::uint64_t parent) {
  mail_.book().Judged(parent);
  model_.Judged(parent + (judgement.applied() ? 1 : 0));
  subleases_.OnJudged(judgement.delta().sequence());
  provenance_.OnJudged(judgement.delta().sequence(), roster_);
  mail_.OnJudged(judgement);
}

void Region::OnRenewed(ConnectionId connection, const Identity& credential, Instant now) {
  if (const auto place = roster_.Find(connection))
    provenance_.OnShown(place->rank->hello.session, credential, now);
}

void Region::OnHello(ConnectionId connection, Applicant applicant, Instant now) {
  const proto::RecipeClaim claim = std::exchange(applicant.recipe, {});
  provenance_.OnShown(applicant.session, applicant.credential, now);
  membership_.OnHello(connection, std::move(applicant), now);
  const auto place = roster_.Find(connection);
  if (!place) return;
  recipe_.OnClaim(*place, claim);
  if (run_.recipe) SendRecipe(connection);
}

void Region::OnRemoved(SiteId site) {
  collector_.OnRemoved(site);
  recipe_.OnRemoved(site);
}

void Region::SendRecipe(ConnectionId connection) {
  proto::ToSite message;
  *message.mutable_recipe() = recipe_.run();
  driver_.Send(connection, std::move(message));
}

void Region::OnMessage(ConnectionId connection, const proto::FromSite& message, Instant now) {
  const auto place = roster_.Find(connection);
  if (!place) return;
  const Status status = Handle(*place, message, now);
  if (status.ok()) return;
  if (status.error().code == ErrorCode::kRefused) {
    membership_.Refuse(place->site->id, status.error().message);
  } else {
    membership_.Remove(place->site->id, "removed", status.error().message);
  }
}

Status Region::Handle(const Roster::Place& place, const proto::FromSite& message, Instant now) {
  const double step_seconds =
      message.has_offer() ? message.offer().step_seconds() : message.heartbeat().step_seconds();
  if (std::isnan(step_seconds) || step_seconds < 0) return Violation("it sent a bad step time");
  if (place.rank->hello.rank == 0) {
    const Duration step = FromSeconds(std::min(step_seconds, kLongestStepSeconds));
    rounds_.Pace(place.site->id, step);
  }
  if (message.heartbeat().has_claim()) {
    subleases_.OnClaim(*place.rank, message.heartbeat().claim(),
                       std::min(step_seconds, kLongestStepSeconds));
  }
  if (message.heartbeat().has_recipe()) recipe_.OnClaim(place, message.heartbeat().recipe());
  if (message.has_offer()) return collector_.OnOffer(place, message.offer(), now);
  if (message.has_leaving()) {
    place.rank->leaving = true;
    return {};
  }
  const bool asked = membership_.asked(place.site->id);
  if (message.has_heartbeat() || (message.has_gift() && asked)) return {};
  return Violation("it sent a message out of turn");
}

Status Region::OnReport(StripeId stripe, const proto::RegionReport& report, Instant now) {
  if (report.has_closed()) {
    membership_.OnDataClosed(stripe, report.closed());
    return {};
  }
  if (report.has_heard()) {
    membership_.OnHeard(report.heard(), now);
    return {};
  }
  if (report.has_arriving()) {
    membership_.OnGiftArriving(report.arriving(), now);
    return {};
  }
  const Result<StripeGroup::Answer> answer = stripes_.OnReport(stripe, report);
  HW_TRY(answer);
  const auto& [attached, sent, uploaded, squares, passed] = *answer;
  if (attached) membership_.OnAttached(*attached);
  for (const ConnectionId connection : sent) feed_.Sent(connection);
  if (uploaded) OnUploaded(*uploaded, squares, now);
  if (passed) passes_.OnPassed(*passed, now);
  return {};
}

ClosedDelta Region::Close(std::optional<Codec> codec) {
  HW_CHECK(held());
  ClosedDelta closed = model_.Close();
  if (const auto agreement = ward_.foreign_agreement())
    closed.tally.set_agreement(static_cast<float>(*agreement));
  if (codec) passes_.SetSealing(SealOrder{closed.sequence, *codec});
  return closed;
}

RegionalTier::Move Region::MoveOnto(const Layout& layout, const Version& version,
                                    std::uint64_t void_before) {
  model_.Void(void_before);
  return model_.MoveOnto(layout, version);
}

void Region::OnAdopted(const std::shared_ptr<const Layout>& layout, const Version& version,
                       const Progress& progress) {
  HW_CHECK(held() || model_.MoveOnto(*layout, version) == RegionalTier::Move::kOn);
  passes_.SetSealing(std::nullopt);  // The stripes do one of these at a time.
  if (!model_.adopted()) membership_.OnRunLayout(layout);
  const bool was_starting = model_.must_start();
  model_.Adopted(layout, version, progress);
  if (was_starting) return;
  if (model_.must_start()) {
    passes_.AddFirst(
        {[this] { return model_.Start(); },
         [this](const Pass& /*pass*/, Instant /*now*/) { membership_.Revise().Recovered(); }});
    return;
  }
  membership_.Revise().Recovered();
  model_due_ = true;
  rounds_.OnVersion();
  if (model_.versions_unpublished() > 1) rounds_.CutShort();
}

RegionStatus Region::status() const {
  RegionStatus status = log_.Report(roster_, rounds_, subleases_, mail_.books());
  meter_.Describe(status.sites);
  ward_.Describe(status.sites);
  recipe_.Describe(roster_, status.sites);
  status.round = feed_.round();
  return status;
}

void Region::FeedModels() {
  ModelFeed::Effects effects = feed_.Advance();
  std::map<ModelStream, std::vector<ConnectionId>> streams;
  for (ModelFeed::Transfer& transfer : effects.transfers) {
    const Applicant& rank = roster_.places().at(transfer.connection).rank->hello;
    transfer.header.set_settled_update(
        mail_.book().SettledBy(rank.session, transfer.header.label().round()));
    proto::ToSite message;
    const proto::Model& header = *message.mutable_model() = std::move(transfer.header);
    const proto::Model::Kind kind = header.kind();
    const std::uint64_t round = header.label().round();
    const bool first = kind == proto::Model::WHOLE && header.held_portions() == 0;
    driver_.Send(transfer.connection, std::move(message));
    if (kind == proto::Model::OWN) {
      feed_.Sent(transfer.connection);
    } else {
      streams[{round, kind == proto::Model::WHOLE, first, first && transfer.as_greeted}].push_back(
          transfer.connection);
    }
  }
  for (const auto& [model, ranks] : streams) stripes_.Stream(ranks, model);
  for (const proto::RegionOrder::Kept& model : effects.forget) stripes_.Forget(model);
  if (effects.copy) CopyModel();
}

void Region::SeatSites(Instant now) {
  for (auto& [id, site] : roster_.sites()) {
    site.quarantined = ward_.Holds(site.name);
    if (!rounds_.seated(id)) {
      const auto ready = [this](const auto& rank) {
        return !rank.second.finished && feed_.has_model(rank.second.connection);
      };
      if (!std::ranges::all_of(site.ranks, ready)) continue;
      spdlog::info("site \"{}\" joined after round {}", site.name, feed_.round());
      rounds_.Enter(id, now);
    }
    rounds_.SetQuarantined(id, site.quarantined);
    rounds_.SetRefused(id, mail_.book().was_refused(site.name), now);
    if (site.leaving()) rounds_.Hurry(id);
  }
}

void Region::RunRounds(Instant now) {
  // On a thin LAN, rounds without work would outrun the models that are still on their way.
  if (model_due_ && !feed_.busy()) {
    model_due_ = false;
    rounds_.WantModel();
  }
  collector_.RefuseFaulty(now);
  const Rounds::Effects effects = rounds_.Advance(now);
  const double period_s =
      run_.period_s > 0 ? std::max(run_.period_s, ToSeconds(rounds_.length())) : 0;
  for (const SiteId site : effects.calls) {
    collector_.Call(roster_.sites().at(site), membership_.admission().layout(), period_s);
  }
  for (const SiteId site : effects.credits) collector_.Credit(roster_.sites().at(site));
  const auto collect = [&](const std::vector<SiteId>& sites) {
    std::vector<SiteUpdate> updates = collector_.Collect(sites);
    ward_.Hear(updates);
    return returners_.Sift(sites, std::move(updates));
  };
  if (!effects.gather.empty()) Gather(collect(effects.gather), now);
  if (!effects.close) return;
  Fold(collect(effects.close->deliveries), effects.close->seconds, now);
  for (const auto& [name, steps] : ward_.Review()) {
    if (const auto site = roster_.Named(name)) rounds_.Defer(*site, steps, model_.spare_versions());
  }
}

bool Region::Seated(const std::string& name) const {
  const std::optional<SiteId> site = roster_.Named(name);
  return site && rounds_.seated(*site) && !ward_.Holds(name);
}

void Region::Gather(std::vector<SiteUpdate> updates, Instant now) {
  passes_.Add({[this, updates = std::move(updates), now] { return model_.Gather(updates, now); },
               [this](const Pass& /*pass*/, Instant /*now*/) { rounds_.Gathered(); }});
}

void Region::Fold(std::vector<SiteUpdate> updates, double seconds, Instant closed_at) {
  passes_.Add(
      {[this, updates = std::move(updates), seconds, closed_at, trial = ward_.heard_trial()] {
         Pass pass = model_.Fold(updates, seconds, closed_at, may_thin_ && rounds_.plan().thin());
         // Only versions bring such work back into the regional model.
         pass.set_delta_only(trial && in_touch());
         return pass;
       },
       [this, seconds](const Pass& pass, Instant now) {
         spdlog::debug("round {} took {:.3f} s", pass.round(), seconds);
         rounds_.Folded(now);
       }});
}

void Region::CopyModel() {
  passes_.Add({[this] {
                 Pass pass = model_.Copy();
                 pass.set_portion(feed_.portion());
                 pass.set_portions(feed_.portions());
                 return pass;
               },
               [this](const Pass& pass, Instant /*now*/) { feed_.Copied(pass.round()); }});
}

void Region::OnPublished(const Publication& publication) {
  for (const UpdateOutcome& outcome : publication.outcomes) {
    mail_.Settle(outcome, publication.label.round);
    subleases_.OnSettled(outcome);
    provenance_.OnFolded(outcome);
  }
  mail_.SendAllReceipts();

  const bool replaced = membership_.admission().layout() && !publication.difference;
  membership_.Revise().Published(publication.layout, publication.label.version);
  const std::uint64_t values = publication.layout->values();
  rounds_.SetCredit(CreditFor(
      values / stripes_.size(),
      static_cast<double>(MaxEncodedBytes(codec_, values)) / static_cast<double>(values)));

  std::vector<SiteId> redial;
  std::vector<std::string> members;
  for (const auto& [id, site] : roster_.sites()) {
    // They were let in to a model that is no more, so they are judged afresh.
    if (replaced && site.admitted) {
      redial.push_back(id);
    } else if (rounds_.seated(id) && !site.quarantined) {
      members.push_back(site.name);
    }
  }
  for (const SiteId id : redial)
    membership_.Remove(id, "removed", "the region's model was replaced");
  feed_.Publish(publication, std::move(members));
  if (feed_.backed_up()) rounds_.plan().SpareLinks();
}

void Region::OnUploaded(ConnectionId connection, const Squares& squares, Instant now) {
  const Roster::Place place = roster_.places().at(connection);
  if (place.site->admitted) {
    collector_.OnUploaded(place, squares, now);
  } else {
    membership_.OnGift(place, squares);
  }
}

void Region::Seed(SiteUpdate weights, const std::optional<RegionalLabel>& label) {
  const std::string site = weights.site;
  passes_.Add({[this, weights = std::move(weights), label] {
                 return label ? model_.Resume(weights, *label) : model_.KeepFirstWeights(weights);
               },
               [this, site](const Pass& pass, Instant /*now*/) {
                 if (pass.kind() == Pass::RESUME) {
                   spdlog::info("resumed rounds from the model of site \"{}\"", site);
                 }
                 membership_.Seeded(pass.kind());
               }});
}

}  // namespace headwater::regional
