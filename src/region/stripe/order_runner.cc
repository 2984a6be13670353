#include "region/stripe/order_runner.h"

#include <algorithm>
#include <atomic>
#include <utility>

#include "base/convert.h"
#include "base/try.h"
#include "numeric/thin_models.h"

namespace headwater::regional {
namespace {

using Pass = proto::RegionPass;

constexpr Duration kReportGiftEvery = std::chrono::milliseconds(250);

Error BadOrder(const std::string& what) {
  return {ErrorCode::kInvalid, "the head ordered " + what};
}

bool CanDecode(const StagedPart& part, const Range& within) {
  return part.squares.finite &&
         (part.chunks.empty() || (part.chunks.front().runs.front().range.first >= within.first &&
                                  part.chunks.back().runs.back().range.end() <= within.end()));
}

Result<std::shared_ptr<const Layout>> LayoutOf(const proto::ModelSpec& model,
                                               std::uint32_t stripes) {
  Result<Layout> layout = Layout::Of(FromProto(model));
  HW_TRY(layout);
  HW_TRY(layout->FitsStripes(stripes));
  return std::make_shared<const Layout>(*std::move(layout));
}

}  // namespace

OrderRunner::OrderRunner(const ClusterConfig& config, StripeId stripe, SitePort& port,
                         Reporter report, std::function<void()> on_first_weights,
                         std::shared_ptr<KeptRounds> kept)
    : stripe_(stripe),
      stripes_(config.stripes),
      codec_{static_cast<double>(config.lan_bits)},
      model_bits_(config.model_bits),
      pool_(port.pool()),
      report_(std::move(report)),
      sent_(port.executor(), report_),
      on_first_weights_(std::move(on_first_weights)),
      model_(config, stripe),
      rounds_(kept ? std::move(kept) : std::make_shared<KeptRounds>()) {}

const std::shared_ptr<const std::vector<HeldRun>>& OrderRunner::Rank::Runs() {
  if (!runs) runs = std::make_shared<std::vector<HeldRun>>(HeldRunsOf(*holds, parameter_values));
  return runs;
}

void OrderRunner::Stop() {
  worker_.stop();
  worker_.join();
  const std::scoped_lock lock(mutex_);
  // Orders that still come must not touch what the next runner gets.
  const std::shared_ptr<KeptRounds> kept = std::exchange(rounds_, std::make_shared<KeptRounds>());
  resumption_.reset();
  if (!kept->trail.empty() && kept->published.empty()) {
    kept->published = model_.TakePublished();
    kept->had_sites = met_sites_;
  }
}

// Freeing a gigabyte takes long enough to hold up heartbeats, if the head waited for it.
template <typename Memory>
void OrderRunner::FreeLater(Memory memory) {
  asio::post(worker_, [memory = std::move(memory)] {});
}

Status OrderRunner::Attach(const proto::RegionOrder::Open& rank,
                           std::shared_ptr<SiteConnection> connection) {
  Result<Share> holds = FromProto(rank.holds(), Layout::kMaxValues);
  HW_TRY(holds);
  connection->Stay();
  const std::scoped_lock lock(mutex_);
  const HeldModel held{{rank.held_nonce(), rank.held_round()}, holds->checksum()};
  ranks_[rank.connection()] = {.connection = std::move(connection),
                               .holds = std::make_shared<const Share>(*std::move(holds)),
                               .parameter_values = rank.parameter_values(),
                               .greeted_with = held,
                               .unlike = rank.unlike(),
                               .patched = rank.patched()};
  met_sites_ = rounds_->had_sites = true;
  return {};
}

Status OrderRunner::Obey(const proto::RegionOrder& order) {
  const std::scoped_lock lock(mutex_);
  switch (order.kind_case()) {
    case proto::RegionOrder::kBegin:
      hub_nonce_ = order.begin().hub_nonce();
      return {};
    case proto::RegionOrder::kClose:
      if (const auto rank = ranks_.extract(order.close())) rank.mapped().connection->Finish();
      return {};
    case proto::RegionOrder::kExpect:
      return Expect(order.expect());
    case proto::RegionOrder::kDrop:
      Drop(order.drop());
      return {};
    case proto::RegionOrder::kStream:
      return Stream(order.stream());
    case proto::RegionOrder::kForget:
      FreeLater(kept_.extract({order.forget().round(), order.forget().whole()}));
      return {};
    case proto::RegionOrder::kPass:
      return BeginPass(order.pass());
    default:
      return BadOrder("something unknown");
  }
}

std::optional<FirstWeights> OrderRunner::TakeFirstWeights() {
  const std::scoped_lock lock(mutex_);
  return first_weights_;
}

void OrderRunner::Reset(const std::shared_ptr<const Layout>& layout) {
  {
    const std::scoped_lock lock(mutex_);
    first_weights_.reset();
    range_ = layout->StripeValues(stripe_, stripes_);
    KeepAnew(*range_);
  }
  model_.Reset(*layout);
}

void OrderRunner::Drop(UpdateId update) {
  FreeLater(staged_.extract(update));
  if (resumption_ && resumption_->update == update) resumption_.reset();
}

void OrderRunner::KeepAnew(const Range& values) {
  rounds_->values = values;
  rounds_->trail.Clear();
  FreeLater(std::exchange(rounds_->published, {}));
}

Status OrderRunner::Expect(const proto::RegionOrder::Expect& order) {
  if (order.has_resumes()) {
    const auto layout = LayoutOf(order.resumes(), stripes_);
    HW_TRY(layout);
    asio::post(worker_, [this, layout = *layout] { model_.Prepare(*layout); });
    if (resuming_) return BadOrder("a gift before the last one was taken");
    ExpectResumption(order, (*layout)->StripeValues(stripe_, stripes_));
    return {};
  }
  staged_[order.update()].ranks = order.connections().size();
  for (const ConnectionId connection : order.connections()) {
    const auto found = ranks_.find(connection);
    if (found == ranks_.end()) continue;
    Rank& rank = found->second;
    rank.connection->Expect(
        {Upload(rank.Runs(), rank.parameter_values, order.lossless() ? kLossless : codec_),
         std::bind_front(&OrderRunner::OnUploaded, this, order.update())});
  }
  return {};
}

void OrderRunner::ExpectResumption(const proto::RegionOrder::Expect& order, const Range& values) {
  std::vector<Rank*> ranks;
  std::vector<HeldModel> givers;
  bool needs_gift = rounds_->trail.empty() || rounds_->values.first != values.first ||
                    rounds_->values.count != values.count;
  for (const ConnectionId connection : order.connections()) {
    const auto found = ranks_.find(connection);
    if (found == ranks_.end() || found->second.holds->empty()) continue;
    ranks.push_back(&found->second);
    givers.push_back(found->second.greeted_with);
    needs_gift = needs_gift || !rounds_->trail.Has(givers.back());
  }
  Resumption& resumption = resumption_.emplace(Resumption{order.update(), needs_gift});
  if (!needs_gift) {
    ranks.clear();
    givers.clear();
  }
  rounds_->gift.Begin(givers);
  for (Rank* rank : ranks) {
    const std::size_t given = rounds_->gift.RunsOf(rank->greeted_with);
    if (given >= rank->Runs()->size()) continue;
    ++resumption.giving;
    const auto take =
        std::bind_front(&OrderRunner::OnGiven, this, order.update(), rank->greeted_with);
    rank->connection->Expect({Upload(rank->Runs(), rank->parameter_values, kLossless, given),
                              std::bind_front(take, true), std::bind_front(take, false)});
    proto::ToSite message;
    message.mutable_ask()->set_given_runs(given);
    rank->connection->Send(std::move(message));
  }
  if (resumption.giving > 0) return;
  asio::post(worker_, [this, update = order.update(), squares = rounds_->gift.squares()] {
    ReportUploaded(update, squares);
  });
}

Delivery OrderRunner::DeliveryOf(const proto::RegionOrder::Stream& order,
                                 std::shared_ptr<const EncodedModel> model, Rank& rank) const {
  Delivery delivery(std::move(model), rank.Runs());
  if (!order.model().whole() || rank.holds->empty()) return delivery;
  std::optional<std::deque<Difference>> differences;
  if (order.as_greeted() && !rank.unlike) {
    differences = rounds_->trail.Between(rank.greeted_with, {hub_nonce_, order.model().round()});
  }
  if (order.first_portion()) rank.patched = differences.has_value();
  if (rank.patched) delivery.AsPatch(differences.value_or(std::deque<Difference>()), rank.holds);
  return delivery;
}

Status OrderRunner::Stream(const proto::RegionOrder::Stream& order) {
  const auto model = kept_.find({order.model().round(), order.model().whole()});
  if (model == kept_.end()) return BadOrder("a model that this stripe doesn't have");
  proto::ToSite message;
  proto::Model& header = *message.mutable_model();
  header.set_kind(order.model().whole() ? proto::Model::WHOLE : proto::Model::DIFFERENCE);
  header.mutable_label()->set_round(order.model().round());
  const auto unsent = std::make_shared<std::atomic<int>>(order.connections_size());
  for (const ConnectionId connection : order.connections()) {
    const auto found = ranks_.find(connection);
    if (found == ranks_.end()) continue;
    Rank& rank = found->second;
    // On the control connection, the head has sent the header.
    rank.connection->Stream(
        {DeliveryOf(order, model->second, rank),
         [this, connection, unsent] { sent_.OnSent(connection, --*unsent == 0); },
         stripe_ == 0 ? std::nullopt : std::optional(message)});
  }
  return {};
}

Status OrderRunner::BeginPass(const Pass& pass) {
  const bool takes_gift = pass.kind() == Pass::RESUME || pass.kind() == Pass::FIRST_WEIGHTS;
  if (passing_ || !Pass::Kind_IsValid(pass.kind()) || (takes_gift && pass.updates_size() != 1) ||
      (pass.kind() != Pass::RESUME && pass.has_model() != takes_gift)) {
    return BadOrder("a pass that is malformed or out of turn");
  }
  StripeModel::Work work{.pass = pass};
  std::optional<Range> range = range_;
  if (pass.has_model()) {
    const auto layout = LayoutOf(pass.model(), stripes_);
    HW_TRY(layout);
    work.layout = *layout;
    range = work.layout->StripeValues(stripe_, stripes_);
  }
  if (!range && pass.kind() != Pass::NOTHING) return BadOrder("a pass before there was a model");
  bool is_given = false;
  if (pass.kind() == Pass::RESUME) {
    const std::optional<Resumption> due = std::exchange(resumption_, std::nullopt);
    if (!due || due->giving > 0 || !rounds_->gift.squares().finite ||
        (!due->needs_gift && rounds_->trail.empty())) {
      return BadOrder("rounds from a model that this stripe doesn't have");
    }
    is_given = due->needs_gift;
    resuming_ = true;
    work.pass.clear_updates();
  }
  for (const Pass::Weighted& weighted : work.pass.updates()) {
    Result<WeightedUpdate> update = Unstage(weighted, range.value_or(Range()));
    HW_TRY(update);
    work.updates.push_back(*std::move(update));
  }
  for (const UpdateId update : pass.refused()) Drop(update);
  // Rounds have gone on without it.
  if (pass.kind() == Pass::FOLD && !resumption_) FreeLater(rounds_->gift.Take());
  if (pass.kind() == Pass::RESUME) range_ = range;
  passing_ = true;
  asio::post(worker_, [this, is_given, work = std::move(work)]() mutable {
    Run(std::move(work), is_given);
  });
  return {};
}

// An update has no part here if the ranks that hold this stripe had nothing new to offer.
Result<WeightedUpdate> OrderRunner::Unstage(const Pass::Weighted& update, const Range& within) {
  WeightedUpdate taken{.weight = update.weight(), .plain = update.plain()};
  if (auto staged = staged_.extract(update.update()))
    taken.parts = std::move(staged.mapped().parts);
  const auto sound = [&](const StagedPart& part) { return CanDecode(part, within); };
  if (!std::ranges::all_of(taken.parts, sound)) return BadOrder("a pass with a broken update");
  return taken;
}

void OrderRunner::OnUploaded(UpdateId update, StagedPart part) {
  Squares squares;
  {
    const std::scoped_lock lock(mutex_);
    const auto found = staged_.find(update);
    if (found == staged_.end()) return;
    Staged& staged = found->second;
    staged.parts.push_back(std::move(part));
    if (staged.parts.size() < staged.ranks) return;
    for (const StagedPart& each : staged.parts) squares += each.squares;
  }
  ReportUploaded(update, std::move(squares));
}

void OrderRunner::OnGiven(UpdateId update, const HeldModel& giver, bool last, StagedPart more) {
  std::unique_lock lock(mutex_);
  if (!resumption_ || resumption_->update != update) return;
  rounds_->gift.Add(giver, std::move(more));
  if (last && --resumption_->giving == 0) {
    Squares squares = rounds_->gift.squares();
    lock.unlock();
    return ReportUploaded(update, std::move(squares));
  }
  if (Clock::now() < resumption_->report_at) return;
  resumption_->report_at = Clock::now() + kReportGiftEvery;
  lock.unlock();
  proto::RegionReport report;
  report.set_arriving(update);
  report_(report);
}

void OrderRunner::ReportUploaded(UpdateId update, Squares squares) {
  proto::RegionReport report;
  proto::RegionReport::Uploaded& uploaded = *report.mutable_uploaded();
  uploaded.set_update(update);
  uploaded.set_finite(squares.finite);
  uploaded.set_parameter_squares(squares.parameters);
  uploaded.set_block_squares(squares.block);
  *uploaded.mutable_patches() = std::move(squares.patches);
  report_(report);
}

// Only a pass that runs may take these, since one that is merely queued is lost with its shift.
Floats OrderRunner::TakeKept(StripeModel::Work& work, bool is_given) {
  const ModelName name{hub_nonce_, work.pass.round()};
  resuming_ = false;
  if (is_given) {
    KeepAnew(range_.value());
    rounds_->trail.Begin(name, rounds_->gift.givers());
    work.updates.push_back(rounds_->gift.Take());
  } else {
    rounds_->trail.Rename(name);
  }
  return std::exchange(rounds_->published, {});
}

void OrderRunner::Run(StripeModel::Work work, bool is_given) {
  Floats kept;
  if (work.pass.kind() == Pass::RESUME) {
    const std::scoped_lock lock(mutex_);
    kept = TakeKept(work, is_given);
  }
  StripeModel::Done done = model_.Run(work, std::move(kept));
  // A gift's buffers are too large and too rare to keep.
  if (work.pass.kind() == Pass::GATHER || work.pass.kind() == Pass::FOLD) {
    pool_.Recycle(std::move(work.updates));
  }
  work.updates.clear();
  {
    const std::scoped_lock lock(mutex_);
    passing_ = false;
    if (done.model) kept_[{work.pass.round(), work.pass.kind() == Pass::COPY}] = done.model;
    const ModelName name{hub_nonce_, work.pass.round()};
    if (work.pass.kind() == Pass::START) rounds_->trail.Begin(name);
    if (work.pass.kind() == Pass::FOLD) {
      rounds_->trail.Add(name, {done.model, work.pass.thin() ? kThinModelBits : model_bits_});
    }
    if (done.first_weights) first_weights_ = done.first_weights;
  }
  if (done.first_weights && on_first_weights_) on_first_weights_();
  proto::RegionReport report;
  *report.mutable_passed() = std::move(done.report);
  report_(report);
}

}  // namespace headwater::regional
