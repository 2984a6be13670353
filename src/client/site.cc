// The training thread's side of a site.
#include "headwater/site.h"

#include <fmt/format.h>
#include <unistd.h>

#include <cmath>
#include <set>

#include "base/convert.h"
#include "base/digest.h"
#include "base/try.h"
#include "client/exchange.h"
#include "client/host_arithmetic.h"
#include "numeric/kernels.h"
#include "work/health.h"

namespace headwater {
namespace {

using View = Exchange::View;

// How long Leave waits for a receipt when it is given no time of its own.
constexpr Duration kReceiptWithin = std::chrono::minutes(1);
constexpr Duration kExplainWaitAfter = std::chrono::seconds(10);
// How much of the step time that the hub is told comes from the newest step.
constexpr double kStepTimeWeight = 0.25;

proto::Hello MakeHello(const SiteOptions& options, const Layout& layout,
                       const std::vector<Range>& holds) {
  proto::Hello hello;
  hello.set_name(options.name);
  hello.set_rank(options.rank);
  hello.set_ranks(options.ranks);
  hello.set_session(RandomNonce() | 1U);
  hello.set_launch(options.launch);
  *hello.mutable_model() = ToProto(layout.tensors());
  for (const Range& range : holds) {
    proto::ValueRange* held = hello.add_holds();
    held->set_first(range.first);
    held->set_count(range.count);
  }
  return hello;
}

Status CheckUnit(Unit own, Unit run) {
  if (run == Unit::kUnknown || run == own) return {};
  const std::string cure =
      run == Unit::kSteps
          ? "Give no count of tokens (in C++, SetUnit(Unit::kSteps) and Step(1))"
          : fmt::format("Give the {0} of each step, as join(tokens_per_step=N, unit=\"{0}\") does",
                        NameOf(run));
  return Error{ErrorCode::kRefused,
               fmt::format("this site counts its work in {}, but the run's unit is {}, so it can't "
                           "be weighed against the other sites. {}",
                           NameOf(own), NameOf(run), cure)};
}

class TrainingSite final : public Site {
 public:
  TrainingSite(SiteOptions options, TlsContext tls, AddressBook addresses, const Layout& layout,
               LocalTensors tensors)
      : events_(std::move(options.events)),
        overlap_(options.overlap),
        tensors_(options.tensors.size()) {
    proto::Hello hello = MakeHello(options, layout, tensors.ranges());
    weights_.emplace(layout, MakeHostArithmetic(std::move(tensors)));
    if (const auto digest = options.ranks == 1 ? weights_->DigestOfModel() : std::nullopt) {
      *hello.mutable_weights() = ToProto(*digest);
    }
    exchange_.emplace(std::move(tls), std::move(addresses),
                      Session(std::move(hello), options.newest_seen), *weights_, events_);
  }

  Status TakeFirstModel() {
    Instant explain_at = Clock::now() + kExplainWaitAfter;
    HW_TRY(WaitUntil(Instant::max(), [&] {
      const auto [joined, connected] = exchange_->With(
          [](const View& view) { return std::pair(view.applied_any, view.session.connected()); });
      if (connected && Clock::now() > explain_at && events_.on_log) {
        explain_at = Clock::now() + 6 * kExplainWaitAfter;
        events_.on_log(
            false,
            "waiting for the first model. The hub sends it once a majority of hubs runs, "
            "all of this site's ranks are there, and it has the newest version that this "
            "site has seen; `headwater status` tells more");
      }
      return joined;
    }));
    Reset();
    joined_at_ = stepped_at_ = Clock::now();
    return {};
  }

  StepPlan Plan() override {
    return exchange_->With([this](const View& view) {
      planned_epoch_ = view.session.epoch();
      return StepPlan{.merge = weights_->can_merge(),
                      .seal = view.session.wants_seal(),
                      .refused_update = view.session.reset_due()};
    });
  }

  Status Step(std::uint64_t tokens, const StepPlan& plan) override {
    if (left_) return Error{ErrorCode::kInvalid, "this site has left; join again to train on"};
    if (std::optional<Error> refusal = Refusal()) return *refusal;
    if (tokens > 0) HW_TRY(CheckUnit(unit_, progress().unit));
    const Stopwatch stopwatch(inside_);
    TimeStep(stopwatch.started);
    FinishSeal();
    ++work_.steps;
    work_.tokens += std::min(tokens, UINT64_MAX - work_.tokens);
    if (plan.refused_update != 0) {
      exchange_->OnReset(plan.refused_update);
      Reset();
      return {};
    }
    if (plan.merge) {
      merged_version_ = AppliedVersion();
      weights_->Merge();
    }
    if (plan.seal && work_.tokens > 0) Seal(overlap_);
    return {};
  }

  Status ReportDecay(std::span<const float> shares) override {
    const auto valid = [](float share) { return share >= 0 && share <= 1; };
    if (shares.size() != tensors_ || !std::ranges::all_of(shares, valid)) {
      return Error{ErrorCode::kInvalid,
                   fmt::format("the weight decay must be a share from 0 to 1 for each of the {} "
                               "tensors: the learning rate times the optimizer's weight decay",
                               tensors_)};
    }
    work_.decay.resize(tensors_);
    AddScaled(shares, 1, work_.decay);
    return {};
  }

  Status ReportNoise(float share) override {
    if (!(share >= 0 && share <= 1)) {
      return Error{ErrorCode::kInvalid,
                   fmt::format("the noise is {}; give a share from 0 to 1", share)};
    }
    noise_ = share;
    return {};
  }

  void SetUnit(Unit unit) override { unit_ = unit; }

  void ReportLoss(double loss) override {
    if (!(std::abs(loss) <= kLargestLoss)) return;
    work_.loss_sum += loss;
    ++work_.losses;
  }

  void ReportBatch(std::uint64_t hash) override {
    // The caller's number may be no hash at all, but a batch's index.
    batches_.insert(static_cast<std::uint32_t>(DigestOf(AsBytes(std::to_string(hash))).low));
    if (batches_.size() > kKeptBatches) batches_.erase(std::prev(batches_.end()));
  }

  void BeforeUpdate() override {
    const Stopwatch stopwatch(inside_);
    FinishSeal();
  }

  Status Leave(std::chrono::milliseconds durable_within) override {
    if (left_) return {};
    FinishSeal();
    // A signal's handler may call this from `interrupted`. The first call then goes on waiting.
    if (std::exchange(leaving_, true)) return HandIn(durable_within);
    Status status = HandIn(durable_within);
    exchange_->Stop();
    left_ = true;
    return status;
  }

  [[nodiscard]] Fingerprints constants() const override {
    return exchange_->With([](const View& view) { return view.session.constants(); });
  }

  [[nodiscard]] Version version() const override {
    return exchange_->With([](const View& view) { return view.session.version(); });
  }

  [[nodiscard]] Progress progress() const override {
    return exchange_->With([](const View& view) { return view.session.progress(); });
  }

  [[nodiscard]] double busy_share() const override {
    const double inside_s = ToSeconds(Duration(inside_.load()));
    return inside_s == 0 ? 1 : 1 - inside_s / ToSeconds(Clock::now() - joined_at_);
  }

 private:
  // Adds its lifetime to a total.
  struct Stopwatch {
    explicit Stopwatch(std::atomic<Duration::rep>& sum) : total(sum) {}
    ~Stopwatch() { total += (Clock::now() - started).count(); }
    std::atomic<Duration::rep>& total;
    Instant started = Clock::now();
  };

  [[nodiscard]] std::optional<Error> Refusal() const {
    return exchange_->With([](const View& view) { return view.refusal; });
  }

  [[nodiscard]] std::uint64_t AppliedVersion() const {
    return exchange_->With([](const View& view) { return view.applied_version; });
  }

  void TimeStep(Instant now) {
    const double took_s = ToSeconds(now - std::exchange(stepped_at_, now));
    // The first step includes start-up, such as compiling.
    if (std::exchange(first_step_, false)) return;
    // The caps keep one long pause, such as an evaluation, from passing for the pace.
    const double mean_s = std::lerp(step_s_, std::min(took_s, 4 * step_s_), kStepTimeWeight);
    step_s_ = step_s_ == 0 ? took_s : std::min(mean_s, 4 * took_s);
    exchange_->set_step_s(step_s_);
  }

  void StartNewWork() {
    work_ = {.first_step = work_.first_step + work_.steps, .base_version = merged_version_};
  }

  void Reset() {
    merged_version_ = AppliedVersion();
    weights_->Reset();
    StartNewWork();
  }

  void Seal(bool overlap) {
    weights_->CaptureBuffers();
    work_.noise = noise_;
    work_.unit = unit_;
    work_.batches.assign(batches_.begin(), batches_.end());
    seal_ = exchange_->Seal(work_, planned_epoch_, /*hurry=*/!overlap);
    StartNewWork();
    if (!overlap) FinishSeal();
  }

  void FinishSeal() {
    if (seal_.valid()) seal_.get();
  }

  Status HandIn(std::chrono::milliseconds durable_within) {
    const bool durable = durable_within.count() > 0;
    const Duration limit =
        std::min<std::chrono::milliseconds>(durable_within, std::chrono::years(1));
    const Instant deadline = Clock::now() + (durable ? limit : kReceiptWithin);
    exchange_->AnnounceLeaving();
    HW_TRY(WaitUntil(deadline, [this] {
      if (Plan().refused_update != 0) StartNewWork();  // It was built on refused weights.
      if (work_.tokens > 0 &&
          exchange_->With([](const View& view) { return view.session.called(); })) {
        Seal(/*overlap=*/false);
      }
      return work_.tokens == 0;
    }));
    exchange_->OnLastWorkSealed();
    std::optional<Status> outcome;
    const Status status = WaitUntil(deadline, [&] {
      return exchange_->With([&](const View& view) {
        outcome = view.session.Outcome(durable);
        return outcome && (view.session.dismissed() || !view.session.connected());
      });
    });
    return outcome.value_or(status);
  }

  Status WaitUntil(Instant deadline, const std::function<bool()>& done) {
    while (!done()) {
      if (std::optional<Error> refusal = Refusal()) return *refusal;
      if (events_.interrupted && events_.interrupted()) {
        return Error{ErrorCode::kCancelled, "interrupted while waiting for the hub"};
      }
      if (Clock::now() >= deadline) {
        return Error{ErrorCode::kUnavailable,
                     "the last work wasn't confirmed in time, though it may still count; check "
                     "`headwater status`, or wait longer"};
      }
      exchange_->WaitForNews();
    }
    return {};
  }

  const SiteEvents events_;
  const bool overlap_;
  const std::size_t tensors_;
  std::optional<Weights> weights_;
  std::optional<Exchange> exchange_;
  bool leaving_ = false;
  bool left_ = false;

  Work work_;
  std::future<void> seal_;
  std::uint64_t merged_version_ = 0;
  std::uint64_t planned_epoch_ = 0;
  float noise_ = 0;
  Unit unit_ = Unit::kTokens;
  std::set<std::uint32_t> batches_;

  Instant joined_at_;
  Instant stepped_at_;
  double step_s_ = 0;
  bool first_step_ = true;
  std::atomic<Duration::rep> inside_ = 0;
};

}  // namespace

Result<std::unique_ptr<Site>> Site::Join(SiteOptions options) {
  if (options.rank >= options.ranks) {
    return Error{ErrorCode::kInvalid,
                 fmt::format("rank is {}, but must be less than ranks, which is {}", options.rank,
                             options.ranks)};
  }
  std::vector<TensorSpec> specs;
  specs.reserve(options.tensors.size());
  for (const Tensor& tensor : options.tensors) specs.push_back(tensor.spec);
  for (const auto& [name, fingerprint] : options.constants) {
    if (!fingerprint.empty()) specs.push_back({.name = name, .fingerprint = fingerprint});
  }
  const Result<Layout> layout = Layout::Of(std::move(specs));
  if (!layout.ok()) return layout.error();
  Result<LocalTensors> tensors = LocalTensors::Of(*layout, options.tensors);
  if (!tensors.ok()) return tensors.error();
  Result<TlsContext> tls = TlsContext::Load(options.hub.credentials);
  if (!tls.ok()) return tls.error();
  Result<AddressBook> addresses = AddressBook::Parse(options.hub.address);
  if (!addresses.ok()) return addresses.error();

  if (options.name.empty()) options.name = tls->identity().name;
  if (options.name.empty() && options.ranks > 1) {
    return Error{ErrorCode::kInvalid, "a site of several ranks needs a name, the same for all"};
  }
  if (options.name.empty()) options.name = fmt::format("{}-{}", asio::ip::host_name(), ::getpid());

  auto site = std::make_unique<TrainingSite>(std::move(options), std::move(*tls),
                                             std::move(*addresses), *layout, std::move(*tensors));
  HW_TRY(site->TakeFirstModel());
  return std::unique_ptr<Site>(std::move(site));
}

}  // namespace headwater
