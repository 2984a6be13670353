#include "sim/real_region.h"

#include "sim/ports.h"

namespace headwater::sim {
namespace {

// That a stripe or a connection gets on with its next message in this tick.
constexpr double kPromptness = 0.9;
constexpr Duration kLongestTick = std::chrono::milliseconds(100);

}  // namespace

RealRegion::RealRegion(Context context, const ClusterConfig& config, SiteChecker& sites,
                       FirstWeights first)
    : SimRegion(std::move(context)),
      config_(config),
      sites_(sites),
      first_(std::move(first)),
      region_(config, region(), world().random().Next(), *this),
      stripes_(config.stripes),
      marks_(first_.layout->values()) {
  for (StripeId id = 0; id < config.stripes; ++id) {
    stripes_[id].id = id;
    stripes_[id].stripes = config.stripes;
    stripes_[id].values = first_.layout->StripeValues(id, config.stripes);
  }
}

// What a crashed process had sent may still be in its buffers.
RealRegion::~RealRegion() {
  for (const auto& [id, connection] : connections_) {
    connection.wire->closed = true;
    connection.wire->down.resize(connection.wire->down.size() / 2);
  }
}

std::shared_ptr<Wire> RealRegion::Accept() {
  return (connections_[++last_connection_] = {std::make_shared<Wire>(), world().now()}).wire;
}

void RealRegion::Train() {
  const Instant now = world().now();
  if (now - std::exchange(ticked_at_, now) > kLongestTick) awake_since_ = now;
  for (auto& [id, connection] : connections_) Read(id, connection);
  std::erase_if(connections_, [this](const auto& entry) {
    if (entry.second.wire->closed) region_.OnClosed(entry.first, "its connection ended");
    return entry.second.wire->closed;
  });
  for (int hop = 0; hop < 2; ++hop) {
    region_.Advance(now);
    for (SimStripe& stripe : stripes_) Work(stripe);
  }
  for (const auto& [id, connection] : connections_) {
    World::Require(now - std::max(connection.heard_at, awake_since_) <= config_.silence,
                   "a silent site was not removed within T");
  }
}

void RealRegion::Read(ConnectionId id, Connection& connection) {
  const Instant now = world().now();
  Wire& wire = *connection.wire;
  for (; !wire.closed && !wire.up.empty() && world().random().Chance(kPromptness);
       wire.up.pop_front()) {
    const proto::FromSite& message = wire.up.front();
    connection.heard_at = now;
    const std::string& name = config_.regions[region()].name;
    if (message.has_hello())
      connection.credential = sites_.credentials().Of(name, message.hello().session());
    if (revocations_ && revocations_->Voids(connection.credential)) {
      wire.closed = true;
      return;
    }
    if (!message.has_hello()) {
      region_.OnHeard(id, now);
      region_.OnMessage(id, message, now);
      continue;
    }
    Result<regional::Applicant> applicant =
        regional::ReadHello(message.hello(), connection.credential, name);
    World::Require(applicant.ok(), "a site's hello was malformed");
    region_.OnHello(id, *std::move(applicant), now);
  }
}

void RealRegion::Work(SimStripe& stripe) {
  const Place place{world(), host(), stripe.id};
  if (place.paused() || place.gone()) return;
  while (!stripe.orders.empty() && world().random().Chance(kPromptness)) {
    const proto::RegionOrder order = std::move(stripe.orders.front());
    stripe.orders.pop_front();
    Obey(stripe, order);
  }
  for (auto& [id, rank] : stripe.ranks) {
    const auto connection = connections_.find(id);
    if (!rank.expected || connection == connections_.end() ||
        connection->second.wire->uploads.size() == rank.uploads) {
      continue;
    }
    const Part& part = connection->second.wire->uploads[rank.uploads++];
    const regional::UpdateId update = std::exchange(rank.expected, std::nullopt).value();
    stripe.staged[update].emplace_back(part, rank.holds);
    const auto owes = [update](const auto& other) { return other.second.expected == update; };
    if (std::ranges::any_of(stripe.ranks, owes)) continue;
    double squares = 0;
    for (const auto& [each, holds] : stripe.staged[update])
      squares += static_cast<double>(each.steps);
    proto::RegionReport report;
    report.mutable_uploaded()->set_update(update);
    report.mutable_uploaded()->set_finite(true);
    report.mutable_uploaded()->set_parameter_squares(squares);
    Report(stripe, report);
  }
}

void RealRegion::Obey(SimStripe& stripe, const proto::RegionOrder& order) {
  proto::RegionReport report;
  if (order.has_open()) {
    const auto& holds = order.open().holds();
    stripe.ranks[order.open().connection()].holds =
        holds.empty() ? Range() : Range{holds[0].first(), holds[0].count()};
    report.set_attached(order.open().connection());
    if (stripe.id != 0) Report(stripe, report);
  } else if (order.has_stream()) {
    for (const ConnectionId id : order.stream().connections()) {
      if (!connections_.contains(id)) continue;
      ++connections_.at(id).wire->model_parts[order.stream().model().round()];
      report.mutable_sent()->add_connections(id);
    }
    if (report.has_sent()) Report(stripe, report);
  } else if (order.has_expect()) {
    for (const ConnectionId id : order.expect().connections()) {
      stripe.ranks.at(id).expected = order.expect().update();
      // These stripes keep no P, and a wire takes a rank's upload to all of them.
      if (!order.expect().has_resumes() || stripe.id != 0 || !connections_.contains(id)) continue;
      proto::ToSite ask;
      ask.mutable_ask();
      Send(id, std::move(ask));
    }
  } else if (order.has_close()) {
    stripe.ranks.erase(order.close());
  } else if (order.has_drop()) {
    stripe.staged.erase(order.drop());
  } else if (order.has_pass()) {
    MakePass(stripe, order.pass());
  }
}

void RealRegion::MakePass(SimStripe& stripe, const proto::RegionPass& pass) {
  using Pass = proto::RegionPass;
  World::Require(pass.kind() != Pass::GATHER, "a few sites had to queue for credit");
  if (pass.kind() == Pass::FIRST_WEIGHTS) {
    checker().OnOffered(first_);
    stripe.first_weights = StripeOf(first_, stripe.id, config_.stripes);
  }
  if (pass.kind() == Pass::RESUME && pass.has_model()) stripe.Reset(first_.layout);
  if (pass.has_after_seal()) {
    stripe.shared.value().Follow(
        {pass.after_seal().sequence(), CodecOf(pass.after_seal(), pass.after_seal().dither())});
  }
  for (const Pass::Weighted& update : pass.updates()) {
    for (const auto& [part, holds] : stripe.staged[update.update()]) {
      if (pass.kind() != Pass::FOLD) continue;
      SiteChecker::Folded& folded = folded_[update.update()];
      folded.weight = update.weight();
      folded.parts.push_back(part);
      for (std::uint64_t step = 0; step < part.steps && holds.count > 0; ++step) {
        const std::uint64_t place = holds.first + world().random().Below(holds.count);
        Mark(stripe.shared.value(), place - stripe.values.first,
             NoteMark(*first_.layout, place, update.weight(), marks_));
      }
    }
    stripe.staged.erase(update.update());
  }
  for (const std::uint64_t update : pass.refused()) stripe.staged.erase(update);
  proto::RegionReport report;
  report.mutable_passed()->set_parameter_squares(static_cast<double>(stripe.values.count));
  Report(stripe, report);
}

void RealRegion::Report(const SimStripe& stripe, const proto::RegionReport& report) {
  World::Require(region_.OnReport(stripe.id, report, world().now()).ok(),
                 "a head took a stripe's answer for one that wasn't due");
}

void RealRegion::Grant(std::uint64_t incarnation) {
  NoteGrant(incarnation);
  region_.OnGranted(incarnation);
}

void RealRegion::Judged(const proto::Judgement& judgement, std::uint64_t parent) {
  NoteJudged(judgement);
  region_.OnJudged(judgement, parent);
}

ClosedDelta RealRegion::Close(std::optional<Codec> codec) {
  ClosedDelta work = region_.Close(codec);
  const DeltaId delta = NoteClosed(work, marks_);
  std::ranges::fill(marks_, 0.0F);
  for (const auto& [update, folded] : std::exchange(folded_, {})) {
    World::Require(folded.parts.size() == parts_due_.extract(update).mapped(),
                   "a delta holds an update on only some of its stripes");
    sites_.OnClosed(delta, folded);
  }
  return work;
}

void RealRegion::Vouch(const Version& version, bool ours) {
  World::Require(ours, "a site of this run was taken for another history's");
  region_.Vouch(version, ours);
}

void RealRegion::Adopted(const std::shared_ptr<const Layout>& layout, const Version& version,
                         const Progress& progress) {
  NoteAdopted(version);
  region_.OnAdopted(layout, version, progress);
}

void RealRegion::Send(ConnectionId connection, proto::ToSite message) {
  if (world().Effect(host())) connections_.at(connection).wire->down.push_back(std::move(message));
}

void RealRegion::Disconnect(ConnectionId connection) {
  connections_.at(connection).wire->closed = true;
}

bool RealRegion::HasUnread(ConnectionId connection) const {
  return !connections_.at(connection).wire->up.empty();
}

void RealRegion::Order(StripeId stripe, const proto::RegionOrder& order) {
  if (order.has_open()) ++connections_.at(order.open().connection()).wire->stripes;
  if (order.has_expect())
    parts_due_[order.expect().update()] += order.expect().connections().size();
  stripes_[stripe].orders.push_back(order);
}

void RealRegion::SimStripe::Reset(const std::shared_ptr<const Layout>& layout) {
  shared.emplace(layout->Stripe(id, stripes));
  first_weights.reset();
}

}  // namespace headwater::sim
