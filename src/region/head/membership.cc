#include "region/head/membership.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>
#include <functional>
#include <utility>

#include "base/convert.h"
#include "base/dtypes.h"
#include "base/try.h"
#include "region/head/screen.h"

namespace headwater::regional {
namespace {

// After a short outage, sites dial again well within this time.
constexpr Duration kResumeWindow = std::chrono::milliseconds(400);
// Ranks dial at least once a second, and a worker that has just started holds them up for up to 2
// s.
constexpr Duration kTimeToReturn = std::chrono::milliseconds(3500);
// A hub that has a version waits this long for more of a gift. Another site may have to take over.
constexpr Duration kGiftPatience = std::chrono::seconds(10);
// A donor that has had this long gives way to a site whose uploads were so many times as quick.
constexpr Duration kDonorsTurn = std::chrono::seconds(3);
constexpr double kFarQuicker = 4;
// A hub that gets no further for this long and two periods is as good as cut off.
constexpr Duration kJoiningPatience = std::chrono::seconds(10);
// A site copies a gift before it sends any of it.
constexpr double kCopyBytesPerS = 1e9 / 8;

}  // namespace

Membership::Membership(const ClusterConfig& config, std::uint64_t hub_nonce, const Parts& parts)
    : silence_(config.silence),
      lan_bits_(config.lan_bits),
      model_bits_(config.model_bits),
      from_backup_(!config.backup.empty()),
      hub_nonce_(hub_nonce),
      driver_(parts.driver),
      stripes_(parts.stripes),
      roster_(parts.roster),
      feed_(parts.feed),
      mail_(parts.mail),
      log_(parts.log),
      listener_(parts.listener),
      admission_(kResumeWindow) {}

Instant Membership::Advance(Instant now, Duration period) {
  const auto has_unread = std::bind_front(&RegionDriver::HasUnread, &driver_);
  for (const SiteId site : roster_.Silent(now, has_unread)) {
    Remove(site, "removed", "it fell silent");
  }
  Review(now, period);
  ReplaceSlowDonor(now);
  AskDonor(now);
  // A donor that loses its connection dials again.
  if (donation_ && donation_->request.label) returns_due_at_ = now + kTimeToReturn;
  return now + std::min(roster_.tick(), kResumeWindow / 4);
}

void Membership::AwaitReturns(Instant now) {
  if (!returns_due_at_) returns_due_at_ = now + kTimeToReturn;
}

void Membership::OnGiftArriving(UpdateId gift, Instant now) {
  if (!donation_ || donation_->exchange.id() != gift) return;
  gift_stalled_at_ = std::max(gift_stalled_at_.value_or(now), now + kGiftPatience);
}

bool Membership::resuming(Instant now) const {
  if (admission_.layout() || !returns_due_at_) return false;
  if (gift_stalled_at_ && (seeding_ || now >= *gift_stalled_at_)) return seeding_;
  // A rank that used only a lost head's stripe hears of the loss by its silence.
  const auto is_returning = [](const auto& entry) {
    const SiteEntry& site = entry.second;
    return site.held().has_value();
  };
  return now < *returns_due_at_ ||
         (now < *returns_due_at_ + silence_ && std::ranges::any_of(roster_.sites(), is_returning));
}

void Membership::Seeded(proto::RegionPass::Kind pass) {
  if (pass == proto::RegionPass::RESUME) feed_.ResumedFrom(given_);
  if (pass == proto::RegionPass::FIRST_WEIGHTS) {
    has_first_weights_ = true;
    admission_.WantFirstWeights(false);
  }
  seeding_ = false;
  review_due_ = true;
}

void Membership::OnRunLayout(const std::shared_ptr<const Layout>& layout) {
  Revise().ForgetResumed(layout);
  for (const auto& [connection, place] : roster_.places()) CountFp32(place.rank->hello);
}

void Membership::CountFp32(Applicant& rank) const {
  if (const auto& run = admission_.run_layout()) {
    rank.fp32_tensors = CountNeedingFp32(run->tensors(), rank.types);
  }
}

void Membership::SetDrained(proto::DrainLevel drained) {
  if (std::exchange(drained_, drained) == drained) return;
  for (const auto& [connection, place] : roster_.places()) SendDrained(connection);
}

void Membership::SetAdrift(bool adrift) {
  if (std::exchange(adrift_, adrift) == adrift) return;
  for (const auto& [connection, place] : roster_.places()) SendAdrift(connection);
}

void Membership::OnHello(ConnectionId connection, Applicant applicant, Instant now) {
  const Roster::Clash clash = roster_.ClashOf(applicant);
  if (clash == Roster::Clash::kNameInUse) {
    SendRefusal(connection,
                fmt::format("another process is connected as site \"{}\"; give each site its own "
                            "name, and each of its processes its own rank and the same rank count",
                            applicant.name),
                Ground::kNameInUse);
    driver_.Disconnect(connection);
    return;
  }
  if (clash == Roster::Clash::kReplaces) {
    const SiteEntry& old = roster_.sites().at(roster_.Named(applicant.name).value());
    Remove(old.id, "removed",
           old.first().launch == applicant.launch ? "it dialed again" : "it was launched again");
  }
  if (const Status status = CheckModel(applicant); !status.ok()) {
    if (IsReordered(applicant)) {
      SendRefusal(connection, status.error().message, Ground::kOtherModel);
      driver_.Disconnect(connection);
    } else {
      OnBadHello(connection, applicant.name, status.error().message, Differs(applicant));
    }
    return;
  }
  if (applicant.held) AwaitReturns(now);
  if (applicant.unlike_stripes != 0) {
    spdlog::warn(
        "the regional model of site \"{}\" differs from that of stripe {}; check the "
        "memory of both machines",
        applicant.name, std::countr_zero(applicant.unlike_stripes));
  }
  Welcome(connection, applicant);
  const bool attached = stripes_.Open(connection, applicant);
  const SiteEntry& site = roster_.Add(connection, std::move(applicant), now);
  RankEntry& rank = *roster_.places().at(connection).rank;
  rank.attached = attached;
  log_.Arrived(site.name);
  review_due_ = true;
  if (!site.complete()) return mail_.SendReceipts(rank);
  mail_.Introduce(site);
  if (Status status = CheckRanks(site); !status.ok()) Refuse(site.id, status.error().message);
}

Status Membership::CheckModel(Applicant& applicant) const {
  const auto& run = admission_.run_layout();
  if (run) HW_TRY(run->Matches(applicant.layout->tensors()));
  CountFp32(applicant);
  // A herd then costs the memory of one layout. A site that may give version 0, or the run's
  // fingerprints, keeps its own.
  if ((run || applicant.held) && admission_.Fits(applicant) && !admission_.KeepsLayout(applicant)) {
    applicant.layout = applicant.held ? admission_.layout() : run;
  }
  return applicant.layout->FitsStripes(stripes_.size());
}

bool Membership::Differs(const Applicant& applicant) const {
  const auto& run = admission_.run_layout();
  return run && !run->Matches(applicant.layout->tensors()).ok();
}

bool Membership::IsReordered(const Applicant& applicant) const {
  return Differs(applicant) && admission_.run_layout()->MatchesInAnyOrder(*applicant.layout);
}

void Membership::OnAttached(ConnectionId connection) {
  roster_.places().at(connection).rank->attached = true;
  review_due_ = true;
}

void Membership::OnDataClosed(StripeId stripe, const proto::RegionReport::Closed& closed) {
  const auto place = roster_.Find(closed.connection());
  if (!place) return;
  if (place->rank->finished) {
    // It may still be waiting for a receipt or a verdict.
    feed_.Unsubscribe(closed.connection());
  } else {
    Remove(place->site->id, "removed", fmt::format("at stripe {}, {}", stripe, closed.reason()));
  }
}

void Membership::OnBadHello(ConnectionId connection, const std::string& name,
                            const std::string& reason, bool other_model) {
  SendRefusal(connection, reason, other_model ? Ground::kOtherModel : Ground::kAny);
  driver_.Disconnect(connection);
  if (roster_.Named(name)) {
    spdlog::info("refused a process that came as site \"{}\": {}", name, reason);
  } else {
    log_.Gone(name, "refused", reason);
  }
}

void Membership::OnHeard(ConnectionId connection, Instant now) {
  if (const auto place = roster_.Find(connection)) place->rank->heard_at = now;
}

void Membership::OnClosed(ConnectionId connection, const std::string& reason) {
  const auto place = roster_.Find(connection);
  if (!place) return;
  const SiteEntry& site = *place->site;
  if (!place->rank->finished) {
    Remove(site.id, "removed", reason);
    return;
  }
  stripes_.Close(connection);
  feed_.Unsubscribe(connection);
  mail_.book().Disconnect(place->rank->hello.session);
  roster_.Disconnect(connection);
  if (std::ranges::none_of(site.ranks, [](const auto& rank) { return rank.second.connected; })) {
    Remove(site.id, "removed", "it left");
  }
}

void Membership::Welcome(ConnectionId connection, const Applicant& hello) {
  mail_.book().Connect(hello);
  proto::ToSite message;
  proto::Welcome& welcome = *message.mutable_welcome();
  welcome.set_hub_nonce(hub_nonce_);
  welcome.set_ticket(connection);
  welcome.set_bits(static_cast<std::uint32_t>(lan_bits_));
  welcome.set_model_bits(static_cast<std::uint32_t>(model_bits_));
  welcome.set_heartbeat_s(ToSeconds(HeartbeatPeriod(silence_)));
  welcome.set_silence_s(ToSeconds(silence_));
  // A rank that missed its first Welcome may still hold updates that were meant for an earlier hub.
  welcome.set_remembers(mail_.book().has_offered(hello.session));
  welcome.set_run_has_begun(run_has_begun_ || from_backup_);
  welcome.set_last_taken(mail_.book().last_taken(hello.session));
  driver_.Send(connection, std::move(message));
  if (drained_ != proto::NOT_DRAINED) SendDrained(connection);
  if (adrift_) SendAdrift(connection);
}

// The last phase of its job may just have left another region. With an older version, the site
// would repeat that phase's steps, and overwrite its buffers.
bool Membership::AwaitsNewerVersion(SiteEntry& site, Instant now, Duration period) const {
  if (site.held()) return false;
  const std::uint64_t shown = admission_.version();
  if (!site.joining) site.joining = {.shown = shown, .since = now};
  SiteEntry::Joining& joining = *site.joining;
  if (std::exchange(joining.shown, shown) != shown) joining.since = now;
  if (!joining.due && site.id <= joining_point_.newcomer) joining.due = joining_point_.version;
  return shown < joining.due.value_or(UINT64_MAX) &&
         now < joining.since + kJoiningPatience + 2 * period;
}

void Membership::Review(Instant now, Duration period) {
  if (!std::exchange(review_due_, false)) return;
  std::vector<std::pair<SiteId, std::string>> refusals;
  offered_.clear();
  newcomer_ = 0;
  for (auto& [id, site] : roster_.sites()) {
    admission_.NoteClaim(site);
    // It may have been let in before the hub had recovered, on its own word.
    if (const Status run = site.admitted ? admission_.CheckRun(site) : Status(); !run.ok()) {
      refusals.emplace_back(id, run.error().message);
    }
    if (site.admitted || asked(id)) continue;
    if (!site.held()) newcomer_ = std::max(newcomer_, id);
    Admission::Decision decision = admission_.Decide(site);
    if (decision.kind == Admission::Decision::Kind::kAdmit &&
        AwaitsNewerVersion(site, now, period)) {
      decision = {Admission::Decision::Kind::kWait, "the run's newest version"};
      review_due_ = true;
    }
    if (decision.kind == Admission::Decision::Kind::kOffer && offered_.empty()) {
      offered_ = admission_.Unrecorded(site.first());
    }
    if (decision.kind == Admission::Decision::Kind::kAdmit) {
      Admit(site);
    } else if (decision.kind == Admission::Decision::Kind::kRefuse) {
      refusals.emplace_back(id, std::move(decision.reason));
    } else if (decision.reason != site.waiting_for) {
      // Every site of a striped hub is unattached for a moment.
      if (site.attached()) spdlog::info("site \"{}\" waits for {}", site.name, decision.reason);
      site.waiting_for = std::move(decision.reason);
    }
  }
  for (const auto& [id, reason] : refusals) Refuse(id, reason);
}

void Membership::Admit(SiteEntry& site) {
  site.admitted = true;
  proto::ToSite message;
  *message.mutable_constants() = ToProto(admission_.ConstantsFor(site.first()));
  proto::ToSite crew;
  crew.set_crew(site.crew());
  for (auto& [index, rank] : site.ranks) {
    driver_.Send(rank.connection, crew);
    rank.hello.layout = admission_.layout();
    driver_.Send(rank.connection, message);
    feed_.Subscribe(rank.connection, rank.hello);
  }
}

// Only a new connection stops its chunks.
void Membership::ReplaceSlowDonor(Instant now) {
  if (!donation_ || !donation_->request.label || now < donation_->asked_at + kDonorsTurn) return;
  const SiteEntry& donor = roster_.sites().at(donation_->request.site);
  const std::optional<Admission::Request> best = admission_.ChooseDonor(roster_, now);
  if (!best || kFarQuicker * roster_.sites().at(best->site).upload_s() >= donor.upload_s()) return;
  Remove(donor.id, "removed", "a quicker site gives the hub its model, and it will dial again");
}

void Membership::AskDonor(Instant now) {
  if (donation_ || seeding_) return;
  const std::optional<Admission::Request> request = admission_.ChooseDonor(roster_, now);
  if (!request) return;
  const SiteEntry& site = roster_.sites().at(request->site);
  spdlog::info("asking site \"{}\" for {}", site.name,
               request->label
                   ? fmt::format("its model, of version {}", request->label->version.number)
                   : "the run's first weights");
  const auto bytes = static_cast<double>(site.first().layout->values() * sizeof(float));
  if (request->label && !gift_stalled_at_) {
    gift_stalled_at_ = now + kGiftPatience + FromSeconds(bytes / kCopyBytesPerS);
  }
  donation_.emplace(Donation{*request, Exchange(site, site.first().layout, false), now});
  donation_->exchange.Begin(stripes_.NewUpdateId());
  stripes_.Expect(site.connections(), donation_->exchange.id(), true,
                  request->label ? site.first().layout.get() : nullptr);
  given_.clear();
  for (const auto& [index, rank] : site.ranks) {
    donation_->exchange.Offer(rank.hello, {});
    if (request->label) {
      given_.push_back(rank.hello.held.value());
      continue;  // Each stripe asks for what it lacks.
    }
    proto::ToSite message;
    message.mutable_ask()->set_first_weights(true);
    driver_.Send(rank.connection, std::move(message));
  }
}

void Membership::OnGift(const Roster::Place& place, const Squares& squares) {
  Donation& donation = donation_.value();
  donation.exchange.Stage(squares);
  SiteUpdate weights = donation.exchange.update();
  if (const std::string refusal = ScreenWeights(SizeOf(weights)); !refusal.empty()) {
    Refuse(place.site->id, refusal);
    return;
  }
  seeding_ = true;
  listener_.Seed(std::move(weights), donation.request.label);
  donation_.reset();
}

void Membership::Refuse(SiteId site, const std::string& reason) {
  const SiteEntry& entry = roster_.sites().at(site);
  const auto& ranks = entry.ranks;
  const bool other_model =
      std::ranges::any_of(ranks, [this](const auto& rank) { return Differs(rank.second.hello); });
  // Its checkpoint may be of any version of the run that was backed up, or of one before that.
  const bool earlier_run = from_backup_ && !entry.held() && !admission_.CheckRun(entry).ok();
  const Ground ground = other_model   ? Ground::kOtherModel
                        : earlier_run ? Ground::kEarlierRun
                                      : Ground::kAny;
  for (const auto& [index, rank] : ranks) {
    if (rank.connected) SendRefusal(rank.connection, reason, ground);
  }
  if (IsReordered(entry.first())) {
    Remove(site, "removed", "it will dial again, with its tensors in the run's order");
  } else if (ground == Ground::kEarlierRun) {
    Remove(site, "removed", "its checkpoint is of an earlier run, so it will dial again");
  } else {
    Remove(site, "refused", reason);
  }
}

void Membership::SendRefusal(ConnectionId connection, const std::string& reason, Ground ground) {
  proto::ToSite message;
  message.mutable_refusal()->set_reason(reason);
  message.mutable_refusal()->set_name_in_use(ground == Ground::kNameInUse);
  message.mutable_refusal()->set_may_forget(ground == Ground::kEarlierRun);
  if (ground == Ground::kOtherModel) {
    *message.mutable_refusal()->mutable_model() = ToProto(admission_.run_layout()->tensors());
  }
  message.mutable_refusal()->set_silence_s(ToSeconds(silence_));
  driver_.Send(connection, std::move(message));
}

void Membership::SendDrained(ConnectionId connection) {
  proto::ToSite message;
  message.set_drained(drained_);
  driver_.Send(connection, std::move(message));
}

void Membership::SendAdrift(ConnectionId connection) {
  proto::ToSite message;
  message.set_adrift(adrift_);
  driver_.Send(connection, std::move(message));
}

void Membership::Remove(SiteId site, const std::string& state, const std::string& reason) {
  const SiteEntry& entry = roster_.sites().at(site);
  log_.Gone(entry.name, state, reason);
  for (const auto& [index, rank] : entry.ranks) {
    if (!rank.connected) continue;
    driver_.Disconnect(rank.connection);
    stripes_.Close(rank.connection);
    feed_.Unsubscribe(rank.connection);
    mail_.book().Disconnect(rank.hello.session);
  }
  if (asked(site)) {
    stripes_.Drop(donation_->exchange.id());
    donation_.reset();
  }
  listener_.OnRemoved(site);
  roster_.Remove(site);
}

}  // namespace headwater::regional
