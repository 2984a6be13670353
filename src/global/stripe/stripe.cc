#include "global/stripe/stripe.h"

#include "base/convert.h"
#include "ledger/parts.h"

namespace headwater {
namespace {

constexpr std::uint64_t kStepsOnTheWay = 2;  // To a hub that keeps up.

// So that the head notices soon if a worker stops.
constexpr Duration kReportEvery = std::chrono::milliseconds(200);

// Whether it is there, to be fetched now.
bool Lists(const std::vector<WantedPayload>& wanted, const WantedPayload& payload) {
  return std::ranges::any_of(wanted, [&](const WantedPayload& each) {
    return each.id.name == payload.id.name && !each.later;
  });
}

PayloadId IdOf(const proto::NeededPart& needed) {
  return StepId(FromProto(needed.part().name()), needed.version(), needed.restores(),
                needed.shards());
}

}  // namespace

Stripe::Stripe(const ClusterConfig& config, StripeOptions options, const StripePorts& ports,
               ToHead to_head)
    : config_(config),
      to_head_(std::move(to_head)),
      book_(options.stripe, config.stripes),
      context_{config_,    options.self, book_,     ports.wan,
               ports.jobs, ports.log,    ports.now, [this] { awake_ = true; }},
      archive_(context_, ports.payloads,
               [this](const Digest& step, std::uint32_t shard, Blob bytes) {
                 region_work_.OnSlice({step, shard, std::move(bytes)});
               }),
      chain_(context_, archive_),
      fetcher_(context_, archive_),
      catch_up_(context_, archive_, chain_),
      applier_(context_, archive_, chain_, std::move(options.kept)),
      combiner_(context_, archive_),
      region_work_(context_, ports.region, applier_, combiner_),
      first_weights_(context_, archive_, ports.region, std::move(options.first_weights)) {
  versions().Inherit(std::move(options.held));
}

void Stripe::OnOrders(const proto::StripeOrders& orders) {
  awake_ = true;
  book_.Take(orders);
  if (!orders.steps().empty() || !orders.judged_through().empty()) region_work_.OnVerdicts();
  if (orders.has_agenda()) {
    last_cut_ = orders.agenda().last_serial();
    combiner_.OnAgenda(orders.agenda());
    region_work_.OnAgenda(orders.agenda());
  }
  if (orders.has_course()) course_ = orders.course();
  if (orders.has_share()) {
    context_.wan.SetShare(orders.share().share());
    share_serial_ = orders.share().serial();
  }
  if (orders.has_outlook()) region_work_.OnOutlook(orders.outlook());
  if (orders.has_task()) task_ = orders.task();
}

void Stripe::OnMessage(RegionId from, const proto::HubMessage& message) {
  backlog_.OnAgreement(message.agreement());
  if (from >= context_.regions() || message.has_agreement() || message.has_report() ||
      message.has_agenda()) {
    return;
  }
  awake_ = true;
  switch (message.body_case()) {
    case proto::HubMessage::kWantPieces:
      return region_work_.OnWant(from, message.want_pieces());
    case proto::HubMessage::kWantShards:
      backlog_.OnAsked(message.want_shards());
      return archive_.Serve(from, message.want_shards());
    case proto::HubMessage::kLackShards:
      return fetcher_.OnLack(from, message.lack_shards());
    case proto::HubMessage::kLease: {
      proto::HubMessage reply;
      *reply.mutable_inventory() = chain_.Lease(from, message.lease().from_version());
      return context_.Send(from, reply);
    }
    case proto::HubMessage::kWantSketch:
      return sketch_source_.OnWant(from, message.want_sketch());
    case proto::HubMessage::kInventory:
      return catch_up_.OnInventory(from, message.inventory());
    default:
      return;
  }
}

void Stripe::OnParcel(RegionId from, const std::string& header, Blob body) {
  proto::ParcelHeader parcel;
  if (from >= context_.regions() || !parcel.ParseFromString(header)) return;
  if (parcel.has_delta()) {
    combiner_.OnPiece(from, FromProto(parcel.delta()), parcel.shard(), std::move(body));
  } else if (parcel.has_sketch()) {
    region_work_.sketch().OnFrame(from, parcel.sketch(), parcel.shard(), std::move(body));
  } else if (parcel.fetched()) {
    fetcher_.OnShard(from, FromProto(parcel.payload()), parcel.shard(), std::move(body));
  } else {
    combiner_.OnSlice(from, FromProto(parcel.payload()), parcel.shard(), std::move(body));
  }
}

void Stripe::Retire() {
  combiner_.Retire();
  region_work_.Retire();
  context_.wan.SetShare(1.0 / config_.stripes);
}

void Stripe::OnTick() {
  context_.wakefulness.OnTick(context_.now());
  awake_ = true;
  Settle();
}

// The first course follows the newest version, and says what the disk must keep.
void Stripe::Settle() {
  while (course_.serial() != 0 && std::exchange(awake_, false)) Advance();
}

// Without these, it would take payloads that it holds for lost or for needless.
bool Stripe::KnowsItsVersions() const {
  const std::optional<std::uint64_t> newest = book_.version();
  bool knows = true;
  const auto need = [&](std::uint64_t version) {
    knows &= version > newest || book_.Need(version);
  };
  need(0);
  need(applier_.applied().value_or(0));
  need(applier_.kept_version().value_or(0));
  if (task_) need(task_->adopt().sketched());
  for (const auto& [name, entry] : archive_.entries()) need(entry.id.version);
  for (const proto::Kept& kept : book_.kept()) need(kept.version());
  for (const proto::Errand& errand : course_.errands()) need(errand.version());
  std::ranges::for_each(book_.restores(), need);
  return knows;
}

void Stripe::Advance() {
  if (!KnowsItsVersions()) return Send(reported_);
  book_.Thin(RecentVersions(config_.checkpoint_every));
  if (task_) region_work_.OnTask(*std::exchange(task_, std::nullopt));
  fetcher_.DropWrongPayloads();
  std::vector<Digest> needed;
  for (const auto& each : course_.needed()) needed.push_back(FromProto(each.part().name()));
  if (lacks_first_weights()) first_weights_.Seek();
  region_work_.Advance();
  applier_.Advance(course_);
  // A frame is coded after any move that has begun, and must go by the rule of what it finds.
  const bool at_rest = course_.has_sound_through() && !applier_.moving();
  sketch_source_.Advance(at_rest ? applier_.applied() : std::nullopt);
  errands_.Advance(course_);
  Tidy(needed);
  combiner_.Advance(needed);
  archive_.Advance();
  scrubber_.Advance();
  Fetch();
  Report();
}

// A checkpoint makes older payloads needless only once it has given the right model.
void Stripe::Tidy(std::vector<Digest> needed) {
  const std::optional<std::uint64_t> applied = applier_.applied();
  if (!applied || !course_.has_sound_through()) return;
  applier_.ListInUse(needed);
  errands_.ListInUse(needed);
  chain_.Truncate(std::min(*applied, course_.sound_through()), needed, course_.unproven_from());
  if (course_.sound_through() == book_.version() && chain_.Rebuilds(course_.sound_through())) {
    archive_.ClearAside();
  }
}

bool Stripe::lacks_first_weights() const {
  return course_.recovered() && !applier_.applied() && chain_.Checkpoints().empty() &&
         !(book_.version() && chain_.HoldsStep(0));
}

void Stripe::Fetch() {
  lacks_payloads_ = true;
  if (sketch().needs_the_link()) return fetcher_.Pursue(chain_.Repairs());
  std::vector<WantedPayload> wanted;
  if (const std::optional<std::uint64_t> newest = book_.version()) {
    // Version 0 has no checkpoint to make up for its loss.
    wanted =
        catch_up_.Wanted(std::max(*newest == 0 ? 0 : applier_.next_step(), borrowing_.next_step()));
    backlog_.Admit(wanted);
  }
  for (const proto::NeededPart& each : course_.needed()) {
    if (archive_.Holds(each.part()) || catch_up_.StillArriving(each.version())) continue;
    wanted.push_back({IdOf(each), each.part()});
  }
  // A hub that is behind wants nothing while slices trickle in, but it has no link to spare.
  const bool busy = !wanted.empty() || applier_.next_step() + kStepsOnTheWay <= book_.version();
  for (WantedPayload& lost : chain_.LostHistory()) {
    lost.later = busy || lost.id.version >= applier_.next_step();
    if (!Lists(wanted, lost)) wanted.push_back(std::move(lost));
  }
  std::vector<WantedPayload> repairs = chain_.Repairs();
  std::erase_if(repairs, [&](const WantedPayload& repair) { return Lists(wanted, repair); });
  wanted.insert(wanted.begin(), repairs.begin(), repairs.end());
  lacks_payloads_ = !wanted.empty();
  for (WantedPayload& each : wanted) each.later = each.later || borrowing_.Brings(each.id.name);
  fetcher_.Pursue(wanted);
}

std::optional<std::vector<Gap>> Stripe::Borrow(const std::vector<OfferedPayload>& offers) {
  std::vector<WantedPayload> others = chain_.Repairs();
  for (const proto::NeededPart& each : course_.needed())
    others.push_back({IdOf(each), each.part()});
  std::ranges::move(chain_.LostHistory(), std::back_inserter(others));
  return borrowing_.Begin(offers, book_.version() == 0 ? 0 : applier_.next_step(), others);
}

std::optional<CopyList> Stripe::ListForCopy() {
  const std::optional<std::uint64_t> applied = applier_.applied();
  if (!applied || !course_.has_sound_through()) return std::nullopt;
  return headwater::ListForCopy(book_, archive_, chain_,
                                std::min(*applied, course_.sound_through()), versions().Held());
}

void Stripe::Report() {
  proto::StripeReport report;
  report.set_course(course_.serial());
  for (const proto::NeededPart& each : course_.needed()) {
    if (archive_.Holds(each.part())) *report.add_holds() = each.part();
  }
  const std::optional<std::uint64_t> newest = book_.version();
  if (newest && chain_.Rebuilds(*newest)) report.set_rebuilds_version(*newest);
  chain_.DescribeHistory(applier_.applied(), report);
  errands_.Describe(report);
  report.set_regions(context_.regions());
  report.set_disk_failing(archive_.failing());
  *report.mutable_damage() = archive_.damage();

  const LinkState link = context_.wan.link();
  report.set_bytes_per_s(static_cast<float>(link.bytes_per_s * context_.wakefulness.share()));
  report.set_cut_off(link.cut_off);
  report.set_no_route(link.no_route);
  report.set_relayed(link.relayed);
  report.set_backlog_s(
      static_cast<float>(static_cast<double>(link.live_backlog_bytes) / link.bytes_per_s));

  report.set_wants_first_weights(lacks_first_weights() && first_weights_.wants_a_site());
  if (const auto offer = newest ? std::nullopt : first_weights_.offer()) {
    *report.mutable_offer() = *offer;
  }
  report.set_share_serial(share_serial_);
  backlog_.Describe(report);
  applier_.Describe(report);
  combiner_.Describe(report);
  region_work_.Describe(report);
  Send(std::move(report));
}

void Stripe::Send(proto::StripeReport report) {
  report.mutable_wants_steps()->Assign(book_.wanted().begin(), book_.wanted().end());
  std::string bytes = report.SerializeAsString();
  const bool due = book_.stripe() != 0 && context_.now() >= report_at_;
  if (bytes == reported_bytes_ && !report.has_done() && !due) return;
  report_at_ = context_.now() + kReportEvery;
  reported_bytes_ = std::move(bytes);
  to_head_(report);
  reported_ = std::move(report);
  reported_.clear_done();
  reported_.clear_shard_digests();
  reported_.clear_momentum_digests();
}

}  // namespace headwater
