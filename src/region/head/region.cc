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

// Past these, a site's figures are a mistake, and would overflow sums and durations.
constexpr double kLongestStepSeconds = 86'400;
constexpr std::uint64_t kMostTokens = std::uint64_t{1} << 48;
constexpr std::uint64_t kMostSteps = std::uint64_t{1} << 32;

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
      hub_nonce_(hub_nonce),
      driver_(driver),
      stripes_(config.stripes, driver),
      model_(config, hub_nonce),
      roster_(config.silence),
      admission_(kResumeWindow),
      rounds_(config.round_steps),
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
  if (offer.tokens() > kMostTokens || offer.steps() > kMostSteps) {
    return Violation("it claimed more than 2^48 tokens or 2^32 steps in one update");
  }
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
  if (!is_new && offer.update() != 0) {
    proto::ToSite message;
    message.mutable_credit()->set_update(offer.update());
    message.mutable_credit()->set_skip(true);
    driver_.Send(place.rank->connection, std::move(message));
  }
  if (!exchange.answered()) return {};
  if (exchange.due().empty()) {
    rounds_.Passed(site);
    EndExchange(site);
  } else {
    rounds_.Offered(site, now);
  }
  return {};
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
  const SiteUpdate& update = delivered_[site] = exchange.Take();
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

void Region::OnJudged(std::uint64_t sequence, Verdict verdict) {
  const proto::Judged judged = book_.Judge(sequence, verdict);
  for (const auto& [connection, place] : roster_.places()) SendVerdict(connection, judged);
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
  RegionStatus status = log_.Report(roster_, rounds_);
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
  if (!effects.gather.empty()) Gather(Collect(effects.gather));
  if (effects.close) Fold(Collect(effects.close->deliveries), effects.close->seconds);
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
    proto::ToSite message;
    message.mutable_credit()->set_update(update);
    driver_.Send(rank.connection, std::move(message));
  }
}

std::vector<SiteUpdate> Region::Collect(const std::vector<Rounds::Delivery>& deliveries) {
  std::vector<SiteUpdate> updates;
  for (const auto& [site, rounds_covered] : deliveries) {
    updates.push_back(std::move(delivered_.extract(site).mapped()));
    updates.back().rounds_covered = rounds_covered;
  }
  return updates;
}

void Region::SendAllReceipts() {
  for (const auto& [connection, place] : roster_.places()) {
    SendReceipts(connection, place.rank->hello.session);
  }
}

void Region::SendReceipts(ConnectionId connection, std::uint64_t session) {
  for (proto::Receipt& receipt : book_.TakeDue(session)) {
    proto::ToSite message;
    *message.mutable_receipt() = std::move(receipt);
    driver_.Send(connection, std::move(message));
  }
}

void Region::SendVerdict(ConnectionId connection, const proto::Judged& verdict) {
  proto::ToSite message;
  *message.mutable_judged() = verdict;
  driver_.Send(connection, std::move(message));
}

void Region::SendDrained(ConnectionId connection) {
  proto::ToSite message;
  message.set_drained(drained_);
  driver_.Send(connection, std::move(message));
}

}  // namespace headwater::regional
