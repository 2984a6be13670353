#include "region/head/region.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <utility>

namespace headwater::regional {
namespace {

// Sites dial again every quarter of a second at most.
constexpr Duration kResumeWindow = std::chrono::milliseconds(400);

// Step times past these would overflow durations and rates.
constexpr double kShortestStepSeconds = 1e-6;
constexpr double kLongestStepSeconds = 86'400;

Error Violation(std::string message) { return {ErrorCode::kInvalid, std::move(message)}; }

template <typename Predicate>
bool AllRanks(const SiteEntry& site, Predicate predicate) {
  return std::ranges::all_of(site.ranks, [&](const auto& rank) { return predicate(rank.second); });
}

}  // namespace

Region::Region(const ClusterConfig& config, RegionId self, std::uint64_t hub_nonce,
               RegionDriver& driver)
    : silence_(config.silence),
      codec_{static_cast<double>(config.lan_bits)},
      model_bits_(config.model_bits),
      hub_nonce_(hub_nonce),
      driver_(driver),
      stripes_(config.stripes, driver),
      model_(config, hub_nonce, std::bind_front(&Region::Seated, this)),
      roster_(config.silence),
      admission_(kResumeWindow),
      rounds_(config.round_steps),
      feed_(config.stripes),
      book_(self) {}

void Region::OnMessage(ConnectionId connection, const proto::FromSite& message, Instant now) {
  const auto place = roster_.Find(connection);
  if (!place) return;
  if (Status status = Handle(*place, message, now); !status.ok()) {
    Remove(place->site->id, "removed", status.error().message);
  }
}

Status Region::Handle(const Roster::Place& place, const proto::FromSite& message, Instant now) {
  const double step_seconds =
      message.has_offer() ? message.offer().step_seconds() : message.heartbeat().step_seconds();
  if (std::isnan(step_seconds) || step_seconds < 0) return Violation("it sent a bad step time");
  if (place.rank->hello.rank == 0) {
    rounds_.Pace(place.site->id, FromSeconds(std::min(step_seconds, kLongestStepSeconds)));
  }
  if (message.has_offer()) return OnOffer(place, message.offer(), now);
  if (message.has_leaving()) {
    place.rank->leaving = true;
    return {};
  }
  const bool asked = donation_ && donation_->request.site == place.site->id;
  if (message.has_heartbeat() || (message.has_gift() && asked)) return {};
  return Violation("it sent a message out of turn");
}

Status Region::OnOffer(const Roster::Place& place, const proto::Offer& offer, Instant now) {
  const SiteId site = place.site->id;
  const Applicant& rank = place.rank->hello;
  const auto found = exchanges_.find(site);
  if (found == exchanges_.end()) return Violation("it offered an update without a call");
  if (!(offer.noise() >= 0 && offer.noise() <= 1)) return Violation("its noise isn't from 0 to 1");
  const auto valid = [&](float share) { return share >= 0 && share <= offer.steps(); };
  if (!offer.decay().empty() &&
      (std::cmp_not_equal(offer.decay_size(), rank.layout->tensors().size()) ||
       !std::ranges::all_of(offer.decay(), valid))) {
    return Violation("its weight decay isn't a share from 0 to 1 for each tensor and step");
  }
  Exchange& exchange = found->second;
  const bool is_new = offer.update() > book_.last_taken(rank.session);
  if (!(is_new ? exchange.Offer(rank, offer) : exchange.Pass(rank.rank))) {
    return Violation("it answered a call twice");
  }
  book_.Offered(rank.session);
  if (!is_new) place.rank->finished = exchange.last();
  if (!is_new && offer.update() != 0) SendCredit(place.rank->connection, offer.update(), nullptr);
  if (!exchange.answered()) return {};
  if (!exchange.due().empty()) {
    const std::string fault = exchange.Fault();
    if (fault.empty()) {
      rounds_.Offered(site, now);
      return {};
    }
    RefuseUnseen(*place.site, fault);
  }
  rounds_.Passed(site);
  EndExchange(site);
  return {};
}

void Region::RefuseUnseen(const SiteEntry& site, const std::string& reason) {
  const Exchange& exchange = exchanges_.at(site.id);
  const UpdateOutcome outcome = model_.Refuse(exchange.update(), reason);
  for (const UpdateSource& source : outcome.sources) book_.Taken(source);
  book_.Settle(outcome, feed_.round() + 1);
  log_.Settled(outcome);
  for (const auto& [index, update] : exchange.due()) {
    SendCredit(site.ranks.at(index).connection, update, nullptr);
    SendReceipts(site.ranks.at(index));
  }
}

void Region::OnUploaded(ConnectionId connection, const Squares& squares, Instant now) {
  const Roster::Place place = roster_.places().at(connection);
  const SiteId site = place.site->id;
  if (!place.site->admitted) {
    OnGiftPart(place, squares);
    return;
  }
  Exchange& exchange = exchanges_.at(site);
  exchange.Stage(place.rank->hello.rank, squares);
  if (!exchange.due().empty()) return;
  const SiteUpdate& update = delivered_[site] = exchange.update();
  for (const UpdateSource& source : update.sources) book_.Taken(source);
  rounds_.Delivered(site, now);
  EndExchange(site);
}

void Region::EndExchange(SiteId site) {
  if (exchanges_.at(site).last()) {
    rounds_.Exit(site);
    for (auto& [index, rank] : roster_.sites().at(site).ranks) {
      rank.finished = true;
    }
  }
  exchanges_.erase(site);
}

void Region::OnGranted(std::uint64_t incarnation) {
  book_.Grant(incarnation);
  SendAllReceipts();
}

void Region::SetIntake(Intake intake, Instant now) {
  rounds_.SetIntake(intake, now);
  // Sites learn of a stop when their connections end.
  const bool drained = intake == Intake::kLeavingSites;
  if (intake == Intake::kNone || std::exchange(drained_, drained) == drained) return;
  for (const auto& [connection, place] : roster_.places()) SendDrained(connection);
}

void Region::OnJudged(const proto::Judgement& judgement, std::uint64_t parent) {
  model_.Judged(parent);
  for (const TallyReader::Row& row : books_.Take(judgement)) {
    if (row.steps > 0) log_.Judged(books_.names()[row.site], judgement);
  }
  SendAllReceipts();
}

Instant Region::Advance(Instant now) {
  const auto has_unread = std::bind_front(&RegionDriver::HasUnread, &driver_);
  for (const SiteId site : roster_.Silent(now, has_unread)) {
    Remove(site, "removed", "it fell silent");
  }
  Review();
  AskDonor(now);
  FeedModels();
  SeatSites(now);
  RunRounds(now);
  return std::min(now + std::min(roster_.tick(), kResumeWindow / 4),
                  rounds_.next_wake(now).value_or(Instant::max()));
}

RegionStatus Region::status() const {
  RegionStatus status = log_.Report(roster_, rounds_, books_);
  status.round = feed_.round();
  return status;
}

void Region::FeedModels() {
  ModelFeed::Effects effects = feed_.Advance();
  for (ModelFeed::Transfer& transfer : effects.transfers) {
    const Applicant& rank = roster_.places().at(transfer.connection).rank->hello;
    transfer.header.set_settled_update(
        book_.SettledBy(rank.session, transfer.header.label().round()));
    proto::ToSite message;
    const proto::Model& header = *message.mutable_model() = std::move(transfer.header);
    const proto::Model::Kind kind = header.kind();
    const std::uint64_t round = header.label().round();
    driver_.Send(transfer.connection, std::move(message));
    if (kind == proto::Model::OWN) {
      feed_.Sent(transfer.connection);
    } else {
      stripes_.Stream(transfer.connection, round, kind == proto::Model::WHOLE);
    }
  }
  for (const proto::RegionOrder::Kept& model : effects.forget) stripes_.Forget(model);
  if (effects.copy) CopyModel();
}

void Region::SeatSites(Instant now) {
  for (const auto& [id, site] : roster_.sites()) {
    if (!rounds_.seated(id)) {
      const auto ready = [this](const RankEntry& rank) {
        return !rank.finished && feed_.has_model(rank.connection);
      };
      if (!AllRanks(site, ready)) continue;
      spdlog::info("site \"{}\" joined after round {}", site.name, feed_.round());
      rounds_.Enter(id, now);
    }
    if (AllRanks(site, std::mem_fn(&RankEntry::leaving))) rounds_.Hurry(id);
  }
}

void Region::RunRounds(Instant now) {
  const Rounds::Effects effects = rounds_.Advance(now);
  for (const SiteId site : effects.calls) Call(roster_.sites().at(site));
  for (const SiteId site : effects.credits) Credit(roster_.sites().at(site));
  if (!effects.gather.empty()) Gather(Collect(effects.gather), now);
  if (effects.close) Fold(Collect(effects.close->deliveries), effects.close->seconds, now);
}

void Region::Call(SiteEntry& site) {
  // The first call may be spent on an update that an earlier connection lost.
  const bool last =
      std::exchange(site.called, true) && AllRanks(site, std::mem_fn(&RankEntry::leaving));
  exchanges_.try_emplace(site.id, site, admission_.layout(), last);
  proto::ToSite message;
  message.mutable_call()->set_last(last);
  for (const auto& [index, rank] : site.ranks) {
    book_.Called(rank.hello.session);
    driver_.Send(rank.connection, message);
  }
}

void Region::Credit(const SiteEntry& site) {
  Exchange& exchange = exchanges_.at(site.id);
  exchange.Begin(++last_update_);
  for (const auto& [index, update] : exchange.due()) {
    const RankEntry& rank = site.ranks.at(index);
    stripes_.Expect(rank.connection, exchange.id(), false);
    SendCredit(rank.connection, update, &exchange.update().sources.front());
  }
}

std::vector<SiteUpdate> Region::Collect(const std::vector<SiteId>& deliveries) {
  std::vector<SiteUpdate> updates;
  for (const SiteId site : deliveries) {
    SiteUpdate& update = updates.emplace_back(std::move(delivered_.extract(site).mapped()));
    if (update.step_s == 0) update.step_s = ToSeconds(rounds_.typical_step());
    update.step_s = std::clamp(update.step_s, kShortestStepSeconds, kLongestStepSeconds);
  }
  return updates;
}

bool Region::Seated(const std::string& name) const {
  const std::optional<SiteId> site = roster_.Named(name);
  return site && rounds_.seated(*site);
}

void Region::SendAllReceipts() {
  for (const auto& [connection, place] : roster_.places()) SendReceipts(*place.rank);
}

void Region::SendReceipts(const RankEntry& rank) {
  for (proto::ToSite& message : book_.TakeDue(rank.hello, books_)) {
    driver_.Send(rank.connection, std::move(message));
  }
}

// Without `upload_as`, the rank is told to send no chunks.
void Region::SendCredit(ConnectionId connection, std::uint64_t update,
                        const UpdateSource* upload_as) {
  proto::ToSite message;
  proto::Credit& credit = *message.mutable_credit();
  credit.set_update(update);
  credit.set_skip(upload_as == nullptr);
  if (upload_as != nullptr) {
    credit.set_site_session(upload_as->session);
    credit.set_site_update(upload_as->update);
  }
  driver_.Send(connection, std::move(message));
}

void Region::SendDrained(ConnectionId connection) {
  proto::ToSite message;
  message.set_drained(drained_);
  driver_.Send(connection, std::move(message));
}

}  // namespace headwater::regional
