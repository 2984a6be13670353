#include "region/head/collector.h"

#include <algorithm>
#include <utility>

#include "work/lateness.h"

namespace headwater::regional {
namespace {

constexpr double kShortestStepSeconds = 1e-6;

}  // namespace

Collector::Collector(std::uint64_t max_staleness, const Parts& parts)
    : max_staleness_(max_staleness),
      driver_(parts.driver),
      stripes_(parts.stripes),
      roster_(parts.roster),
      rounds_(parts.rounds),
      model_(parts.model),
      feed_(parts.feed),
      mail_(parts.mail),
      meter_(parts.meter) {}

void Collector::Call(SiteEntry& site, const std::shared_ptr<const Layout>& layout,
                     double period_s) {
  // The first call may be spent on an update that an earlier connection lost.
  const bool last = std::exchange(site.called, true) && site.leaving();
  exchanges_.try_emplace(site.id, site, layout, last);
  proto::ToSite message;
  message.mutable_call()->set_last(last);
  message.mutable_call()->set_period_s(period_s);
  for (const auto& [index, rank] : site.ranks) {
    mail_.book().Called(rank.hello.session);
    driver_.Send(rank.connection, message);
  }
}

Status Collector::OnOffer(const Roster::Place& place, const proto::Offer& offer, Instant now) {
  const SiteId site = place.site->id;
  const Applicant& rank = place.rank->hello;
  const auto found = exchanges_.find(site);
  if (found == exchanges_.end()) return Violation("it offered an update without a call");
  if (!(offer.noise() >= 0 && offer.noise() <= 1)) return BadOffer("its noise isn't from 0 to 1");
  const proto::Allowance& allowance = offer.allowance();
  if (!(allowance.steps() >= 0 && allowance.edits() >= 0 && allowance.rounding() >= 0))
    return BadOffer("the sizes that its steps allow aren't numbers from 0 up");
  const auto valid = [&](float share) { return share >= 0 && share <= offer.steps(); };
  // Tensors with fingerprints come last, and sites needn't have the same ones.
  const std::vector<TensorSpec>& tensors = rank.layout->tensors();
  const auto shares = static_cast<std::size_t>(offer.decay_size());
  if (shares > 0 && ((shares < tensors.size() && tensors[shares].fingerprint.empty()) ||
                     shares > Layout::kMaxTensors || !std::ranges::all_of(offer.decay(), valid))) {
    return BadOffer("its weight decay isn't a share from 0 to 1 for each tensor and step");
  }
  Exchange& exchange = found->second;
  const bool is_new = offer.update() > mail_.book().last_taken(rank.session);
  if (!(is_new ? exchange.Offer(rank, offer) : exchange.Pass(rank.rank))) {
    return Violation("it answered a call twice");
  }
  mail_.book().Offered(rank.session);
  if (!is_new) place.rank->finished = exchange.last();
  if (!is_new && offer.update() != 0) SendCredit(place.rank->connection, offer.update(), nullptr);
  if (is_new && exchange.due().size() == 1) {
    proto::ToSite message;
    message.set_peer_offered(true);
    for (const std::uint32_t peer : exchange.unanswered()) {
      driver_.Send(place.site->ranks.at(peer).connection, message);
    }
  }
  if (!exchange.answered()) return {};
  if (exchange.due().empty()) {
    rounds_.Passed(site);
    EndExchange(site);
  } else if (exchange.Fault().empty()) {
    rounds_.Offered(site, now);
  } else {
    faulty_.insert(site);
    RefuseFaulty(now);
  }
  return {};
}

void Collector::RefuseFaulty(Instant now) {
  std::erase_if(faulty_, [&](SiteId id) {
    const SiteEntry& site = roster_.sites().at(id);
    if (mail_.book().has_unsettled(site.name)) return false;
    RefuseUnseen(site, exchanges_.at(id).Fault(), now);
    rounds_.Passed(id);
    EndExchange(id);
    return true;
  });
}

void Collector::RefuseUnseen(const SiteEntry& site, const std::string& reason, Instant now) {
  const Exchange& exchange = exchanges_.at(site.id);
  SiteUpdate counted = exchange.update();
  meter_.Count(counted, now);
  const UpdateOutcome outcome = model_.Refuse(counted, reason);
  mail_.book().Taken(exchange.update());
  mail_.Settle(outcome, feed_.round() + 1);
  for (const auto& [index, update] : exchange.due()) {
    SendCredit(site.ranks.at(index).connection, update, nullptr);
    mail_.SendReceipts(site.ranks.at(index));
  }
  proto::ToSite message;
  proto::NewestUpdate& refused = *message.mutable_peers()->add_updates();
  exchange.name().PutIn(refused);
  refused.set_refusal(reason);
  for (const auto& [index, rank] : site.ranks) {
    if (rank.connected && !exchange.due().contains(index)) driver_.Send(rank.connection, message);
  }
}

void Collector::Credit(const SiteEntry& site) {
  Exchange& exchange = exchanges_.at(site.id);
  exchange.Begin(stripes_.NewUpdateId(), mail_.book().Promise());
  stripes_.Expect(site.connections(), exchange.id(), false);  // With no Fault, all are due.
  for (const auto& [index, update] : exchange.due()) {
    SendCredit(site.ranks.at(index).connection, update, &exchange.update());
  }
}

void Collector::OnUploaded(const Roster::Place& place, const Squares& squares, Instant now) {
  const SiteId site = place.site->id;
  Exchange& exchange = exchanges_.at(site);
  exchange.Stage(squares);
  SiteUpdate& update = delivered_.emplace(site, exchange.update())->second;
  if (update.step_s == 0) update.step_s = ToSeconds(rounds_.typical_step());
  meter_.Count(update, now);
  update.step_s = std::clamp(update.step_s, kShortestStepSeconds, kLongestStepSeconds);
  mail_.book().Taken(update);
  rounds_.Delivered(site, now);
  EndExchange(site);
}

void Collector::EndExchange(SiteId site) {
  if (exchanges_.at(site).last()) {
    rounds_.Exit(site);
    for (auto& [index, rank] : roster_.sites().at(site).ranks) {
      rank.finished = true;
    }
  }
  exchanges_.erase(site);
}

std::vector<SiteUpdate> Collector::Collect(const std::vector<SiteId>& deliveries) {
  std::vector<SiteUpdate> updates;
  updates.reserve(deliveries.size());
  for (const SiteId site : deliveries) {
    updates.push_back(std::move(delivered_.extract(delivered_.lower_bound(site)).mapped()));
  }
  return updates;
}

// Without `upload_as`, the rank is told to send no chunks.
void Collector::SendCredit(ConnectionId connection, std::uint64_t update,
                           const SiteUpdate* upload_as) {
  proto::ToSite message;
  proto::Credit& credit = *message.mutable_credit();
  credit.set_update(update);
  credit.set_skip(upload_as == nullptr);
  if (upload_as != nullptr) {
    credit.set_site_session(upload_as->sources.front().session);
    credit.set_site_update(upload_as->sources.front().update);
    credit.set_incarnation(upload_as->incarnation);
    credit.set_void_from(upload_as->base_version + OldestAge(max_staleness_) + 1);
  }
  driver_.Send(connection, std::move(message));
}

void Collector::OnRemoved(SiteId site) {
  if (const auto exchange = exchanges_.extract(site); exchange && exchange.mapped().id() != 0) {
    stripes_.Drop(exchange.mapped().id());
  }
  faulty_.erase(site);
  rounds_.Exit(site);
}

}  // namespace headwater::regional
