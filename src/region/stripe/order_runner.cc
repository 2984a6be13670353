#include "region/stripe/order_runner.h"

#include <algorithm>
#include <atomic>
#include <utility>

#include "base/convert.h"
#include "base/try.h"

namespace headwater::regional {
namespace {

using Pass = proto::RegionPass;

Error BadOrder(const std::string& what) {
  return {ErrorCode::kInvalid, "the head ordered " + what};
}

bool CanDecode(const StagedPart& part, const Range& within) {
  return part.squares.finite &&
         (part.chunks.empty() || (part.chunks.front().runs.front().range.first >= within.first &&
                                  part.chunks.back().runs.back().range.end() <= within.end()));
}

}  // namespace

OrderRunner::OrderRunner(const ClusterConfig& config, StripeId stripe, SitePort& port,
                         Reporter report, std::function<void()> on_first_weights,
                         VectorMemory memory)
    : stripe_(stripe),
      stripes_(config.stripes),
      codec_{static_cast<double>(config.lan_bits)},
      pool_(port.pool()),
      report_(std::move(report)),
      sent_(port.executor(), report_),
      on_first_weights_(std::move(on_first_weights)),
      model_(config, stripe, std::move(memory)) {}

const std::shared_ptr<const std::vector<HeldRun>>& OrderRunner::Rank::Runs() {
  if (!runs) runs = std::make_shared<std::vector<HeldRun>>(HeldRunsOf(holds, parameter_values));
  return runs;
}

void OrderRunner::Stop() {
  worker_.stop();
  worker_.join();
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
  ranks_[rank.connection()] = {std::move(connection), *std::move(holds), rank.parameter_values()};
  return {};
}

Status OrderRunner::Obey(const proto::RegionOrder& order) {
  const std::scoped_lock lock(mutex_);
  switch (order.kind_case()) {
    case proto::RegionOrder::kClose:
      if (const auto rank = ranks_.extract(order.close())) rank.mapped().connection->Finish();
      return {};
    case proto::RegionOrder::kExpect:
      Expect(order.expect());
      return {};
    case proto::RegionOrder::kDrop:
      FreeLater(staged_.extract(order.drop()));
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
  }
  model_.Reset(*layout);
}

void OrderRunner::Expect(const proto::RegionOrder::Expect& order) {
  staged_[order.update()].ranks = order.connections().size();
  for (const ConnectionId connection : order.connections()) {
    const auto found = ranks_.find(connection);
    if (found == ranks_.end()) continue;
    Rank& rank = found->second;
    rank.connection->Expect(
        {Upload(rank.Runs(), rank.parameter_values, order.lossless() ? kLossless : codec_),
         std::bind_front(&OrderRunner::OnUploaded, this, order.update())});
  }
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
    if (stripe_ != 0) rank.connection->Send(message);
    rank.connection->Stream({{model->second, rank.Runs()}, [this, connection, unsent] {
                               sent_.OnSent(connection, --*unsent == 0);
                             }});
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
    Result<Layout> layout = Layout::Of(FromProto(pass.model()));
    HW_TRY(layout);
    HW_TRY(layout->FitsStripes(stripes_));
    range = layout->StripeValues(stripe_, stripes_);
    work.layout = std::make_shared<const Layout>(*std::move(layout));
  }
  if (!range && pass.kind() != Pass::NOTHING) return BadOrder("a pass before there was a model");
  for (const Pass::Weighted& weighted : pass.updates()) {
    Result<WeightedUpdate> update = Unstage(weighted, range.value_or(Range()));
    HW_TRY(update);
    work.updates.push_back(*std::move(update));
  }
  for (const UpdateId update : pass.refused()) FreeLater(staged_.extract(update));
  if (pass.kind() == Pass::RESUME) range_ = range;
  passing_ = true;
  asio::post(worker_, [this, work = std::move(work)]() mutable { Run(std::move(work)); });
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
  proto::RegionReport report;
  proto::RegionReport::Uploaded& uploaded = *report.mutable_uploaded();
  uploaded.set_update(update);
  uploaded.set_finite(squares.finite);
  uploaded.set_parameter_squares(squares.parameters);
  uploaded.set_buffer_squares(squares.buffers);
  *uploaded.mutable_patches() = std::move(squares.patches);
  report_(report);
}

void OrderRunner::Run(StripeModel::Work work) {
  StripeModel::Done done = model_.Run(work);
  // A gift's buffers are too large and too rare to keep.
  if (work.pass.kind() == Pass::GATHER || work.pass.kind() == Pass::FOLD) {
    pool_.Recycle(std::move(work.updates));
  }
  work.updates.clear();
  {
    const std::scoped_lock lock(mutex_);
    passing_ = false;
    if (done.model) kept_[{work.pass.round(), work.pass.kind() == Pass::COPY}] = done.model;
    if (done.first_weights) first_weights_ = done.first_weights;
  }
  if (done.first_weights && on_first_weights_) on_first_weights_();
  proto::RegionReport report;
  *report.mutable_passed() = std::move(done.report);
  report_(report);
}

}  // namespace headwater::regional
