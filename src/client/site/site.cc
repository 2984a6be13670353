// The training thread's side of a site.
#include "headwater/site.h"

#include <fmt/format.h>
#include <unistd.h>

#include <cmath>
#include <list>
#include <map>
#include <set>

#include "base/convert.h"
#include "base/digest.h"
#include "base/dtypes.h"
#include "base/try.h"
#include "client/site/device_arithmetic.h"
#include "client/site/exchange.h"
#include "client/site/exit.h"
#include "client/site/host_arithmetic.h"
#include "client/site/narrow_counts.h"
#include "client/site/own_recipe.h"
#include "client/site/pace.h"
#include "client/site/peers.h"
#include "client/site/site_sampler.h"
#include "client/site/step_gauge.h"
#include "work/allowance.h"
#include "work/health.h"
#include "work/outage.h"

namespace headwater {
namespace {

using View = Exchange::View;

// How long Leave waits when it is given no time of its own. A verdict takes two or three periods,
// and the rest is slack for a new leader or a hub's restart.
constexpr Duration kLeastPatience = std::chrono::minutes(1);
// An update waits so long to name a file that has ended, which a stop would otherwise repeat.
constexpr Duration kLongestSealDelay = std::chrono::seconds(5);
constexpr double kPeriodsOfPatience = 10;
constexpr double kLongestPatienceS = 365 * 86'400;
// How long it waits for the hub to let it go, which a hub that lacks one of the ranks never does.
constexpr Duration kDismissalWithin = std::chrono::seconds(3);
constexpr Duration kExplainWaitAfter = std::chrono::seconds(10);
// A rank that has taken the run's order may be refused once more, with one that hasn't yet.
constexpr int kMostTries = 4;
constexpr std::string_view kWhyReset =
    "the site had to take the regional model again, as after a refused update, a restore or "
    "another rank's restart";

Error Unconfirmed(Duration waited) {
  return {ErrorCode::kUnavailable,
          fmt::format("the last work wasn't confirmed: it had no verdict after {:.3g} s, though it "
                      "may still count. Check `headwater status`, or give leave more time",
                      ToSeconds(waited))};
}

proto::Hello MakeHello(const SiteOptions& options, const Layout& layout, const Share& holds) {
  proto::Hello hello;
  hello.set_name(options.name);
  hello.set_rank(options.rank);
  hello.set_ranks(options.ranks);
  hello.set_session(RandomNonce() | 1U);
  hello.set_launch(options.launch);
  *hello.mutable_model() = ToProto(layout.tensors());
  *hello.mutable_holds() = ToProto(holds);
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
               Packing packing, std::unique_ptr<Arithmetic> arithmetic, RecipeCheck recipe)
      : events_(std::move(options.events)),
        overlap_(options.overlap),
        tensors_(options.tensors.size()),
        narrow_counts_(options.tensors),
        rounding_(RoundingOf(options.tensors)),
        arithmetic_(*arithmetic) {
    for (std::size_t index = 0; index < tensors_; ++index) {
      in_layout_.push_back(packing.index_in_layout(index));
    }
    proto::Hello hello = MakeHello(options, layout, packing.held());
    weights_.emplace(layout, std::move(packing), std::move(arithmetic));
    if (const auto digest = options.ranks == 1 ? weights_->DigestOfModel() : std::nullopt) {
      *hello.mutable_weights() = ToProto(*digest);
    }
    Session session(std::move(hello), options.newest_seen, options.lineage);
    session.recipe() = std::move(recipe);
    exchange_ = std::make_unique<Exchange>(std::move(tls), std::move(addresses), std::move(session),
                                           *weights_, events_);
  }

  // A forked child has none of the exchange's threads, and would wait for them for ever.
  ~TrainingSite() override {
    if (::getpid() != process_) std::ignore = exchange_.release();
  }

  [[nodiscard]] bool awaited() const {
    return exchange_->With(
        [](const View& view) { return view.session.awaited() && view.session.reset_due() == 0; });
  }

  void SealIfAwaited() {
    FinishSeal();
    if (!left_ && work_.tokens > 0 && awaited()) Seal(/*overlap=*/false);
  }

  void AddStepSquares(double squares) {
    if (std::isfinite(squares)) work_.step_squares += squares;
  }

  Status WithRecipe(const std::function<Status(RecipeCheck&)>& change) {
    std::string differences;
    HW_TRY(exchange_->WithRecipe([&](RecipeCheck& recipe) {
      differences = recipe.TakeDifferences();
      return change(recipe);
    }));
    if (!differences.empty() && events_.on_log)
      events_.on_log(true, "this site differs from the run's recipe: " + differences);
    return {};
  }

  void AllowEdit(double length) {
    if (length > 0) work_.allowance.set_edits(work_.allowance.edits() + length);
  }

  void AsLibrary(const std::function<void()>& work) {
    const Stopwatch stopwatch(inside_);
    work();
  }

  Status TakeFirstModel() {
    Instant explain_at = Clock::now() + kExplainWaitAfter;
    HW_TRY(WaitUntil([&] {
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
    return WithRecipe(&RecipeCheck::Check);
  }

  // Empty unless the hub has refused this site's.
  [[nodiscard]] std::vector<TensorSpec> runs_model() const {
    return exchange_->With([](const View& view) { return FromProto(view.session.runs_model()); });
  }

  // The bits a value of updates, and of differences.
  [[nodiscard]] std::pair<int, int> Widths() const {
    return exchange_->With([](const View& view) {
      return std::pair<int, int>(view.session.bits(), view.session.model_bits());
    });
  }

  StepPlan Plan() override {
    exchange_->OnPlan();
    return exchange_->With([&](const View& view) {
      // After long work alone, the site has much the same progress as its peers, whose model would
      // add it a second time. So that waits until it holds this work too.
      return StepPlan{.merge = Length() == 0 && weights_->can_merge(long_update_),
                      .seal = view.session.wants_seal() && !DelaysSeal(view),
                      .refused_update = view.session.reset_due()};
    });
  }

  Status Step(std::uint64_t tokens, const StepPlan& plan) override {
    if (left_) return Error{ErrorCode::kInvalid, "this site has left; join again to train on"};
    if (std::optional<Error> refusal = Refusal()) return *refusal;
    if (tokens > 0) HW_TRY(CheckUnit(unit_, progress().unit));
    HW_TRY(WithRecipe([&](RecipeCheck& recipe) -> Status {
      const Result<double> largest = recipe.CountStep(tokens);
      HW_TRY(largest);
      work_.allowance.set_steps(work_.allowance.steps() + *largest);
      work_.allowance.set_step(std::max(work_.allowance.step(), *largest));
      return {};
    }));
    const Stopwatch stopwatch(inside_);
    const Duration took = stopwatch.started - std::exchange(stepped_at_, stopwatch.started);
    if (tokens > 0) exchange_->SetPace(pace_.Add(ToSeconds(took)));
    FinishSeal();
    if (counts_fit_.ok()) counts_fit_ = narrow_counts_.Check();
    if (!counts_fit_.ok()) {  // Any update would have the rounded count.
      DropWork();
      return dropped_ = counts_fit_;
    }
    exchange_->WithStock([&](Stock& stock, double) {
      stock.OnStep(tokens > 0);
      if (!stock.long_batches().AwaitsVerdicts()) awaited_none_at_ = stepped_at_;
    });
    if (!overlap_) AddStepSquares(gauge_.AfterStep(arithmetic_.TakeSample(), tokens > 0));
    ++work_.steps;
    work_.seconds += ToSeconds(took);
    work_.empty_steps += tokens == 0 ? 1 : 0;
    work_.tokens += std::min(tokens, UINT64_MAX - work_.tokens);
    if (plan.refused_update != 0) {
      exchange_->OnReset(plan.refused_update);
      DropWork();
      Reset();
      return {};
    }
    if (plan.merge) {
      merged_version_ = AppliedVersion();
      weights_->Merge();
      AfterWriting();
    }
    if (work_.tokens == 0) work_.base_version = merged_version_;
    if (plan.seal && work_.tokens > 0) Seal(overlap_);
    return {};
  }

  Status ReportDecay(std::span<const float> shares, Rounding rounding) override {
    const auto valid = [](float share) { return share >= 0 && share <= 1; };
    if (shares.size() != tensors_ || !std::ranges::all_of(shares, valid)) {
      return Error{ErrorCode::kInvalid,
                   fmt::format("the weight decay must be a share from 0 to 1 for each of the {} "
                               "tensors, such as the learning rate times AdamW's weight decay",
                               tensors_)};
    }
    const std::vector<float> left = weights_->ReportDecay(shares, rounding);
    work_.decay.resize(tensors_);
    for (std::size_t index = 0; index < tensors_; ++index)
      work_.decay[in_layout_[index]] += left[index];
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

  Status BeginAgain() override {
    return Error{ErrorCode::kInvalid,
                 "a site with `overlap` can't undo a step. Undo it in the loop, or join without"};
  }

  Result<Sampler*> OpenData(const DataOptions& options) override {
    if (leaving_) return Error{ErrorCode::kInvalid, "this site has left; join again to train on"};
    Result<Mixture> mixture =
        exchange_->WithStock([&](Stock& stock, double) { return Mixture::Open(options, stock); });
    HW_TRY(mixture);
    SiteSampler& sampler = samplers_.emplace_back(*exchange_, *std::move(mixture));
    const Instant began = Clock::now();
    Result<bool> ready = false;
    const Status waited = WaitUntil([&] {
      ready = sampler.IsReady();
      return !ready.ok() || *ready;
    });
    stepped_at_ += Clock::now() - began;
    if (waited.ok() && ready.ok()) return &sampler;
    sampler.Close();
    return waited.ok() ? ready.error() : waited.error();
  }

  Status Leave(std::chrono::milliseconds within) override {
    if (left_) return *left_;
    FinishSeal();
    // A signal's handler may call this from `interrupted`. The first call then goes on waiting.
    if (std::exchange(leaving_, true)) return HandIn(within);
    const Status status = HandIn(within);
    exchange_->Stop();
    has_left_ = true;
    return left_.emplace(Outcome().value_or(status));
  }

  [[nodiscard]] Fingerprints constants() const override {
    return exchange_->With([](const View& view) { return view.session.constants(); });
  }

  [[nodiscard]] Version version() const override {
    return exchange_->With([](const View& view) { return view.session.version(); });
  }

  [[nodiscard]] Progress progress() const override {
    if (has_left_) return newest_progress();
    return exchange_->With([](const View& view) { return view.session.progress(); });
  }

  [[nodiscard]] Progress newest_progress() const override {
    return exchange_->With([](const View& view) { return view.session.newest_progress(); });
  }

  [[nodiscard]] bool run_is_new() const override {
    return exchange_->With([](const View& view) { return view.session.run_is_new(); });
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

  [[nodiscard]] bool DelaysSeal(const View& view) const {
    const Stock& stock = view.session.stock();
    return stock.long_batches().AwaitsVerdicts() &&
           (stock.IsLastWork() || Clock::now() - awaited_none_at_ < kLongestSealDelay);
  }

  [[nodiscard]] double TrainedSteps() const {
    return static_cast<double>(work_.steps - work_.empty_steps);
  }

  [[nodiscard]] double Length() const { return LengthOf(TrainedSteps(), usual_steps_); }

  void StartNewWork() {
    work_ = {.first_step = work_.first_step + work_.steps, .base_version = merged_version_};
  }

  void DropWork() {
    exchange_->WithStock([](Stock& stock, double) { stock.OnWorkDropped(); });
    if (work_.tokens > 0) {
      dropped_ = Error{ErrorCode::kRefused,
                       fmt::format("the last steps are in no version: {}", kWhyReset)};
    }
    StartNewWork();
  }

  void AfterWriting() {
    if (!overlap_) gauge_.AfterWriting(arithmetic_.TakeSample());
  }

  void Reset() {
    merged_version_ = AppliedVersion();
    weights_->Reset();
    AfterWriting();
    long_update_ = 0;
    sealed_.Clear();
    StartNewWork();
  }

  void Seal(bool overlap) {
    weights_->BeginSeal({static_cast<double>(Widths().first)});
    proto::Allowance& allowance = work_.allowance;
    allowance.set_steps(allowance.steps() + Allowance::kCarried * sealed_.steps());
    allowance.set_edits(allowance.edits() + Allowance::kCarried * sealed_.edits());
    allowance.set_rounding(rounding_);
    sealed_ = allowance;
    work_.noise = noise_;
    work_.unit = unit_;
    work_.batches.assign(batches_.begin(), batches_.end());
    seal_ = exchange_->Seal(work_, /*hurry=*/!overlap);
    ++updates_;
    if (Length() > 0) long_update_ = updates_;
    usual_steps_ = UsualAfter(TrainedSteps(), Length());
    dropped_ = {};
    StartNewWork();
    if (!overlap) FinishSeal();
  }

  void FinishSeal() {
    if (seal_.valid()) seal_.get();
  }

  [[nodiscard]] Duration Patience(std::chrono::milliseconds within) const {
    const double period_s =
        exchange_->With([](const View& view) { return view.session.period_s(); });
    const double seconds = within.count() > 0
                               ? std::chrono::duration<double>(within).count()
                               : ToSeconds(kLeastPatience) + kPeriodsOfPatience * period_s;
    return FromSeconds(std::min(seconds, kLongestPatienceS));
  }

  Status HandIn(std::chrono::milliseconds within) {
    const Instant began = Clock::now();
    const auto is_late = [&] { return Clock::now() - began >= Patience(within); };
    exchange_->WithStock([](Stock& stock, double) { stock.CloseAll(); });
    exchange_->AnnounceLeaving();
    HW_TRY(WaitUntil([&] {
      const bool may_delay = Clock::now() - began < Patience(within) / 4;
      const auto [reset_due, called] = exchange_->With([&](const View& view) {
        const bool delays = may_delay && DelaysSeal(view);
        return std::pair(view.session.reset_due() != 0, view.session.called() && !delays);
      });
      if (reset_due) DropWork();
      if (work_.tokens > 0 && called) Seal(/*overlap=*/false);
      return work_.tokens == 0 || is_late();
    }));
    if (work_.tokens > 0) return Unconfirmed(Clock::now() - began);
    exchange_->OnLastWorkSealed();
    HW_TRY(WaitUntil([&] { return Outcome() || is_late(); }));
    const Instant go_at = Clock::now() + kDismissalWithin;
    static_cast<void>(WaitUntil([&] {
      return is_late() || Clock::now() >= go_at || exchange_->With([](const View& view) {
        return view.session.dismissed() || !view.session.connected();
      });
    }));
    return Outcome().value_or(Unconfirmed(Clock::now() - began));
  }

  // Whether a version holds the last step, once that is known.
  [[nodiscard]] std::optional<Status> Outcome() const {
    if (work_.tokens > 0) return std::nullopt;
    const std::optional<Status> newest = exchange_->With([](const View& view) {
      return view.session.stock().EndsWithLastTry() ? Status() : view.session.Outcome();
    });
    return newest && newest->ok() ? dropped_ : newest;
  }

  Status WaitUntil(const std::function<bool()>& done) {
    while (!done()) {
      if (std::optional<Error> refusal = Refusal()) return *refusal;
      if (events_.interrupted && events_.interrupted()) {
        return Error{ErrorCode::kCancelled, "interrupted while waiting for the hub"};
      }
      exchange_->WaitForNews();
    }
    return {};
  }

  const SiteEvents events_;
  const bool overlap_;
  const std::size_t tensors_;
  const NarrowCounts narrow_counts_;
  const double rounding_;               // As in proto::Allowance.
  const Arithmetic& arithmetic_;        // Of weights_.
  std::vector<std::size_t> in_layout_;  // The index of each.
  std::optional<Weights> weights_;
  std::unique_ptr<Exchange> exchange_;
  std::list<SiteSampler> samplers_;
  const pid_t process_ = ::getpid();
  bool leaving_ = false;
  std::optional<Status> left_;          // What Leave said.
  std::atomic<bool> has_left_ = false;  // For other threads.

  Work work_;
  proto::Allowance sealed_;  // Of the newest update.
  StepGauge gauge_;
  Status dropped_;  // Why steps that came after the newest update will be in none.
  Status counts_fit_;
  std::future<void> seal_;
  std::uint64_t merged_version_ = 0;
  std::uint64_t updates_ = 0;
  std::uint64_t long_update_ = 0;  // The newest.
  double usual_steps_ = 1;         // Of an update.
  float noise_ = 0;
  Unit unit_ = Unit::kTokens;
  std::set<std::uint32_t> batches_;

  Instant joined_at_;
  Instant stepped_at_;
  Instant awaited_none_at_ = Clock::now();  // As in LongBatches::AwaitsVerdicts.
  Pace pace_;
  std::atomic<Duration::rep> inside_ = 0;
};

// `specs` are those of options.tensors, in any order.
Result<std::unique_ptr<TrainingSite>> Dial(SiteOptions options, std::vector<TensorSpec> specs,
                                           Device* device, const proto::Recipe* loop) {
  for (const auto& [name, fingerprint] : options.constants) {
    if (fingerprint.empty()) continue;
    const ConstantFacts& facts = options.constant_facts[name];
    specs.push_back({.name = name,
                     .buffer = !facts.saved,
                     .aliases = facts.aliases,
                     .fingerprint = fingerprint});
  }
  const Result<Layout> layout = Layout::Of(std::move(specs));
  if (!layout.ok()) return layout.error();
  Result<Packing> packing = Packing::Of(*layout, options.tensors);
  if (!packing.ok()) return packing.error();
  Result<LocalTensors> tensors = LocalTensors::Of(
      *packing, options.tensors,
      device == nullptr ? LocalTensors::Parameters::kHere : LocalTensors::Parameters::kElsewhere);
  if (!tensors.ok()) return tensors.error();
  Result<TlsContext> tls = Error{ErrorCode::kCancelled, "the program is exiting"};
  RunBeforeExit([&] { tls = TlsContext::Load(options.hub.credentials); });
  if (!tls.ok()) return tls.error();
  Result<AddressBook> addresses = AddressBook::Parse(options.hub.address);
  if (!addresses.ok()) return addresses.error();

  if (options.name.empty()) options.name = tls->identity().name;
  Result<RecipeCheck> recipe = OwnRecipe(options, tls->identity().region, loop);
  HW_TRY(recipe);

  std::unique_ptr<Arithmetic> arithmetic =
      device == nullptr ? std::make_unique<HostArithmetic>(std::move(*tensors))
                        : MakeDeviceArithmetic(*layout, *packing, std::move(*tensors), *device);
  if (device != nullptr && device->given_up()) {
    return Error{ErrorCode::kInvalid, "the device's weights can't be read"};
  }
  return std::make_unique<TrainingSite>(std::move(options), std::move(*tls), std::move(*addresses),
                                        *layout, std::move(*packing), std::move(arithmetic),
                                        *std::move(recipe));
}

// Those that the run lacks come last.
void PutInOrderOf(const std::vector<TensorSpec>& run, std::vector<TensorSpec>& specs) {
  std::map<std::string_view, std::size_t> places;
  for (const TensorSpec& spec : run) places.emplace(spec.name, places.size());
  std::ranges::stable_sort(specs, {}, [&](const TensorSpec& spec) {
    const auto place = places.find(spec.name);
    return place == places.end() ? places.size() : place->second;
  });
}

bool IsInt64Buffer(const TensorSpec& spec) { return spec.buffer && IsInt64(spec.dtype); }

void TakeTypeOf(const std::vector<TensorSpec>& run, TensorSpec& spec) {
  if (!IsInt64Buffer(spec)) return;
  const auto theirs = std::ranges::find(run, spec.name, &TensorSpec::name);
  if (theirs != run.end() && IsInt64Buffer(*theirs)) spec.dtype = theirs->dtype;
}

Result<std::unique_ptr<TrainingSite>> JoinRun(SiteOptions options, Device* device,
                                              const proto::Recipe* loop) {
  if (options.rank >= options.ranks) {
    return Error{ErrorCode::kInvalid,
                 fmt::format("rank is {}, but must be less than ranks, which is {}", options.rank,
                             options.ranks)};
  }
  for (Tensor& tensor : options.tensors) {
    if (tensor.spec.buffer && tensor.spec.dtype == DType::kInt64)
      tensor.spec.dtype = DType::kWideInt64;
  }
  std::vector<TensorSpec> specs;
  specs.reserve(options.tensors.size());
  for (const Tensor& tensor : options.tensors) specs.push_back(tensor.spec);
  for (int tries = 1;; ++tries) {
    Result<std::unique_ptr<TrainingSite>> site = Dial(options, specs, device, loop);
    HW_TRY(site);
    const Status joined = (*site)->TakeFirstModel();
    if (joined.ok()) return site;
    const std::vector<TensorSpec> run = (*site)->runs_model();
    if (run.empty() || tries == kMostTries) return joined.error();
    PutInOrderOf(run, specs);
    for (TensorSpec& spec : specs) TakeTypeOf(run, spec);
    for (Tensor& tensor : options.tensors) TakeTypeOf(run, tensor.spec);
    const Result<Layout> layout = Layout::Of(run);
    HW_TRY(layout);
    HW_TRY(layout->Matches(specs));
  }
}

}  // namespace

Result<std::unique_ptr<Site>> JoinInPlace(SiteOptions options, const proto::Recipe* loop) {
  Result<std::unique_ptr<TrainingSite>> site = JoinRun(std::move(options), nullptr, loop);
  HW_TRY(site);
  return std::unique_ptr<Site>(*std::move(site));
}

bool IsAwaited(const Site& site) { return dynamic_cast<const TrainingSite&>(site).awaited(); }

void SealIfAwaited(Site& site) { dynamic_cast<TrainingSite&>(site).SealIfAwaited(); }

void ReportStepSquares(Site& site, double squares) {
  dynamic_cast<TrainingSite&>(site).AddStepSquares(squares);
}

Status WithRecipe(Site& site, const std::function<Status(RecipeCheck&)>& change) {
  return dynamic_cast<TrainingSite&>(site).WithRecipe(change);
}

void AllowEdit(Site& site, double length) { dynamic_cast<TrainingSite&>(site).AllowEdit(length); }

std::optional<Error> RefusalOf(const Sampler& sampler) {
  return dynamic_cast<const SiteSampler&>(sampler).refusal();
}

bool EndsWithLastTry(const Sampler& sampler) {
  return dynamic_cast<const SiteSampler&>(sampler).ends_with_last_try();
}

void AsLibrary(Site& site, const std::function<void()>& work) {
  dynamic_cast<TrainingSite&>(site).AsLibrary(work);
}

Result<std::unique_ptr<Site>> JoinOnDevice(const SiteOptions& options, Device& device,
                                           const proto::Recipe* loop) {
  Result<std::unique_ptr<TrainingSite>> site = JoinRun(options, &device, loop);
  HW_TRY(site);
  const auto [update_bits, model_bits] = (*site)->Widths();
  device.Prepare(update_bits, model_bits);
  return std::unique_ptr<Site>(*std::move(site));
}

}  // namespace headwater
