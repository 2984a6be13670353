#include "hub/node.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/convert.h"

namespace headwater {
namespace {

using namespace std::chrono_literals;

constexpr Duration kReportEvery = 400ms;
constexpr Duration kAskLasts = 1s;
// A small model on fast links makes ten versions a second. The ledger has them all.
constexpr Duration kLogVersionEvery = 3s;
// A hub further behind than this needs its link for catching up.
constexpr std::uint64_t kMostVersionsBehind = 2;

template <typename Owners>
bool ValidPlan(const Owners& owners, const Context& context) {
  const std::shared_ptr<const Layout> layout = context.ledger.layout();
  return layout && std::cmp_equal(owners.size(), layout->shards()) &&
         std::ranges::all_of(owners, [&](RegionId owner) { return owner < context.regions(); });
}

bool ValidAgenda(const proto::Agenda& agenda, const Context& context) {
  const auto known = [&](const proto::DeltaId& id) { return id.region() < context.regions(); };
  const auto valid_cut = [&](const proto::Cut& cut) {
    return ValidPlan(cut.owners(), context) && cut.shares_size() == cut.deltas_size() &&
           cut.version() > 0 && ValidWanBits(cut.bits()) &&
           std::ranges::all_of(cut.deltas(), known);
  };
  return (agenda.owners().empty() || ValidPlan(agenda.owners(), context)) &&
         (agenda.next_version() == 0 || ValidWanBits(agenda.bits())) &&
         std::ranges::all_of(agenda.cuts(), valid_cut) &&
         std::ranges::all_of(agenda.late(), known) &&
         (!agenda.has_first() || agenda.first().shards() > 0);
}

// The part of a report that the leader must hear at once. The rest can wait for the next one.
std::string NewsIn(proto::Report report) {
  report.clear_bytes_per_s();
  report.clear_applied();
  report.clear_revision();
  proto::Report progress;
  progress.mutable_cuts()->Swap(report.mutable_cuts());
  for (const proto::CutProgress& cut : progress.cuts()) {
    if (cut.has_stored()) report.add_cuts()->set_serial(cut.serial());
  }
  return report.SerializeAsString();
}

}  // namespace

Node::Node(const ClusterConfig& config, NodeOptions options, const NodePorts& ports)
    : nonce_(options.nonce),
      agreement_({options.self, static_cast<std::uint32_t>(config.regions.size()),
                  config.replicas(), options.nonce},
                 options.journal, ports.journal, *this, ports.now()),
      context_{config,        options.self, agreement_.ledger(), ports.wan,
               ports.workers, ports.log,    ports.now,           [this] { awake_ = true; }},
      archive_(context_, ports.payloads,
               [this](const Digest& step, std::uint32_t shard, Blob bytes) {
                 contributor_.OnSlice({step, shard, std::move(bytes)});
               }),
      chain_(context_, archive_),
      fetcher_(context_, archive_),
      catch_up_(context_, archive_, chain_),
      applier_(context_, archive_, chain_, [this] { OnApplied(); }),
      combiner_(context_, archive_),
      contributor_(context_, nonce_, ports.region, applier_, combiner_),
      first_weights_(context_, archive_, ports.region, std::move(options.first_weights)),
      applied_at_(ports.now()) {}

void Node::OnMessage(RegionId from, const std::string& bytes) {
  proto::HubMessage message;
  if (from >= context_.regions() || !message.ParseFromString(bytes)) return;
  awake_ = true;
  switch (message.body_case()) {
    case proto::HubMessage::kAgreement:
      return agreement_.OnMessage(from, message.agreement(), context_.now());
    case proto::HubMessage::kReport:
      if (coordinator_) coordinator_->OnReport(from, message.report(), context_.now());
      return;
    case proto::HubMessage::kAgenda:
      return OnAgenda(message.agenda());
    case proto::HubMessage::kWantPieces:
      return contributor_.OnWant(from, message.want_pieces());
    case proto::HubMessage::kWantShards:
      return archive_.Serve(from, message.want_shards());
    case proto::HubMessage::kLackShards:
      return fetcher_.OnLack(from, message.lack_shards());
    case proto::HubMessage::kLease: {
      proto::HubMessage reply;
      *reply.mutable_inventory() = chain_.Lease(from, message.lease().from_version());
      return context_.Send(from, reply);
    }
    case proto::HubMessage::kInventory:
      return catch_up_.OnInventory(from, message.inventory());
    case proto::HubMessage::BODY_NOT_SET:
      return;
  }
}

void Node::OnParcel(RegionId from, const std::string& header, Blob body) {
  proto::ParcelHeader parcel;
  if (from >= context_.regions() || !parcel.ParseFromString(header)) return;
  if (parcel.has_delta()) {
    combiner_.OnPiece(from, FromProto(parcel.delta()), parcel.shard(), std::move(body));
  } else if (parcel.fetched()) {
    fetcher_.OnShard(from, FromProto(parcel.payload()), parcel.shard(), std::move(body));
  } else {
    combiner_.OnSlice(from, FromProto(parcel.payload()), parcel.shard(), std::move(body));
  }
}

void Node::OnTick() {
  awake_ = true;
  Settle();
}

void Node::Settle() {
  while (std::exchange(awake_, false)) Advance();
}

void Node::Advance() {
  fetcher_.DropWrongPayloads();
  agreement_.OnTick(context_.now());
  const std::optional<Digest> pinned = agreement_.pinned_payload();
  if (context_.now() - asked_at_ > kAskLasts) to_vote_for_.reset();

  if (!applier_.applied() && agreement_.recovered() && chain_.Checkpoints().empty() &&
      !(context_.ledger.version() && chain_.HoldsStep(0))) {
    first_weights_.Seek();
  }
  if (agenda_.has_agreed()) applier_.Compare(FromProto(agenda_.agreed()));
  AdoptIfServing();
  contributor_.Advance(agreement_.leader() && agenda_.ballot() == agreement_.ballot());
  applier_.Advance();
  if (applier_.applied()) chain_.Truncate(applier_.applied()->number, pinned);
  combiner_.Advance({pinned.value_or(Digest{}), to_vote_for_ ? to_vote_for_->id.name : Digest{}});
  Fetch();
  Lead();
  current_ = IsCurrent();
  Report();
}

void Node::Send(RegionId to, const proto::AgreementMessage& message) {
  proto::HubMessage wrapped;
  *wrapped.mutable_agreement() = message;
  context_.Send(to, wrapped);
}

bool Node::Holds(const proto::Manifest* next) {
  const Ledger& ledger = context_.ledger;
  if (next != nullptr && next->has_payload() && !archive_.Holds(next->payload())) {
    std::shared_ptr<const Layout> layout = ledger.layout();
    if (!layout) {
      Result<Layout> proposed = Layout::Of(FromProto(next->model()));
      if (!proposed.ok()) return false;
      layout = std::make_shared<const Layout>(*std::move(proposed));
    }
    to_vote_for_ = {
        {FromProto(next->payload().name()), PayloadKind::kStep, next->version(), layout->shards()},
        next->payload()};
    asked_at_ = context_.now();
    return false;
  }
  return !ledger.version() || chain_.Rebuilds(*ledger.version());
}

void Node::OnChosen(const proto::Manifest& manifest) {
  contributor_.OnChosen(manifest);
  to_vote_for_.reset();
  awake_ = true;
}

void Node::OnAgenda(const proto::Agenda& agenda) {
  const auto age = [](const proto::Agenda& of) { return std::pair(of.ballot(), of.revision()); };
  if (agenda.to_nonce() != nonce_ || age(agenda) <= age(agenda_) ||
      !ValidAgenda(agenda, context_)) {
    return;
  }
  agenda_ = agenda;
  combiner_.OnAgenda(agenda);
  contributor_.OnAgenda(agenda);
  awake_ = true;
}

void Node::OnApplied() {
  const Version& version = applier_.applied().value();
  applied_at_ = context_.now();
  if (version.number == context_.ledger.version() && applied_at_ >= log_version_at_) {
    log_version_at_ = applied_at_ + kLogVersionEvery;
    const proto::Manifest manifest = context_.ledger.at(context_.ledger.IndexOf(version.number));
    context_.log.info("version {} {}: {:.1f} steps, drift {:.2g} of a peak of {:.2g}",
                      version.number, version.digest.Hex(), manifest.steps(),
                      manifest.drift().recent(), manifest.drift().peak());
  }
  AdoptIfServing();
}

void Node::AdoptIfServing() {
  if (!agreement_.recovered() || !applier_.applied()) return;
  if (!must_reach_) must_reach_ = context_.ledger.version();
  const bool was_serving = std::exchange(serving_, applier_.applied()->number >= must_reach_);
  if (!serving_) return;
  if (!was_serving) context_.log.info("serving from version {}", applier_.applied()->number);
  // A model that is being rebuilt is not shown until it is back where it was.
  must_reach_ = applier_.applied()->number;
  contributor_.Adopt();
}

void Node::Fetch() {
  std::vector<WantedPayload> wanted;
  if (const std::optional<std::uint64_t> newest = context_.ledger.version()) {
    // Version 0 has no checkpoint to make up for its loss.
    wanted = catch_up_.Wanted(*newest == 0 ? 0 : applier_.next_step());
  } else if (agenda_.has_first() && !archive_.Holds(agenda_.first().payload())) {
    const proto::FirstOffer& first = agenda_.first();
    wanted.push_back({{FromProto(first.payload().name()), PayloadKind::kStep, 0, first.shards()},
                      first.payload()});
  }
  if (to_vote_for_ && !catch_up_.StillArriving(to_vote_for_->id.version)) {
    wanted.push_back(*to_vote_for_);
  }
  fetcher_.Pursue(wanted);
}

void Node::Lead() {
  if (!agreement_.leading()) {
    coordinator_.reset();
    return;
  }
  if (!coordinator_ || coordinator_->ballot() != agreement_.ballot()) {
    coordinator_.emplace(context_.config, context_.ledger, agreement_.ballot(),
                         SlicePlan(agenda_.owners().begin(), agenda_.owners().end()),
                         context_.now());
    report_at_ = {};
  }
  Coordinator::Effects effects = coordinator_->Advance(agreement_.can_propose(), context_.now());
  for (const std::string& event : effects.events) context_.log.warn("{}", event);
  for (auto& [to, agenda] : effects.agendas) {
    if (to == context_.self) {
      OnAgenda(agenda);
      continue;
    }
    proto::HubMessage message;
    *message.mutable_agenda() = std::move(agenda);
    context_.Send(to, message);
  }
  if (effects.proposal) agreement_.Propose(*std::move(effects.proposal), context_.now());
}

// At full pace a link has no room to make up even a step or two, so a hub that has been behind is
// not current until it has them all.
bool Node::IsCurrent() const {
  if (!serving() || archive_.failing() || agenda_.ballot() == 0) return false;
  const std::uint64_t newest =
      std::max(agenda_.chosen_version(), context_.ledger.version().value());
  return applier_.applied().value().number + (current_ ? kMostVersionsBehind : 0) >= newest;
}

proto::Report Node::MakeReport() const {
  proto::Report report;
  report.set_nonce(nonce_);
  report.set_ballot(agenda_.ballot());
  report.set_revision(agenda_.revision());
  report.set_voting(agreement_.voting());
  report.set_bytes_per_s(static_cast<float>(context_.wan.link().bytes_per_s));
  report.set_current(current_);
  if (const std::optional<Version>& applied = applier_.applied()) {
    *report.mutable_applied() = ToProto(*applied);
  }
  if (!context_.ledger.version()) {
    if (const auto offer = first_weights_.offer()) *report.mutable_offer() = *offer;
    if (agenda_.has_first() && report.has_offer()) report.mutable_offer()->clear_model();
    if (archive_.Holds(agenda_.first().payload())) {
      *report.mutable_stored_first() = agenda_.first().payload().name();
    }
  }
  combiner_.Describe(report);
  contributor_.Describe(report);
  return report;
}

void Node::Report() {
  const std::optional<RegionId> leader = agreement_.leader();
  if (std::exchange(leader_, leader) != leader && leader) {
    context_.log.info("{} leads", context_.config.regions[*leader].name);
    report_at_ = {};
  }
  if (!leader) return;
  proto::HubMessage message;
  *message.mutable_report() = MakeReport();
  std::string news = NewsIn(message.report());
  if (news == reported_news_ && context_.now() < report_at_) return;
  reported_news_ = std::move(news);
  report_at_ = context_.now() + kReportEvery;
  message.mutable_report()->set_serial(++reports_);
  if (*leader != context_.self) {
    context_.Send(*leader, message);
  } else if (coordinator_) {
    coordinator_->OnReport(context_.self, message.report(), context_.now());
    awake_ = true;
  }
}

std::string Node::waiting_for() const {
  if (std::string reason = agreement_.waiting_for(); !reason.empty()) return reason;
  if (archive_.failing()) return "its disk is too slow, fails or is full; see its log";
  const std::optional<std::uint64_t> newest = context_.ledger.version();
  if (!newest) return "the run has no version 0 yet; the first site to join gives it";
  if (applier_.next_step() + kMostVersionsBehind <= *newest || !applier_.applied()) {
    return fmt::format("it is catching up to version {}", *newest);
  }
  return "";
}

}  // namespace headwater
