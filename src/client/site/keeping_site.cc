// A site that works on a copy of the loop's tensors, which it takes at each Step. So it can hand in
// whole steps at any time, whatever the loop has done to its weights since.
#include <fmt/format.h>
#include <unistd.h>

#include <mutex>

#include "base/try.h"
#include "client/site/kept_tensors.h"
#include "client/site/lingering.h"
#include "client/site/peers.h"
#include "headwater/site.h"

namespace headwater {
namespace {

constexpr int kWatchedSteps = 16;

Error Unstated(std::string_view what, std::string_view cure) {
  return {ErrorCode::kInvalid, fmt::format("the site can't tell {}. {}", what, cure)};
}

Error LoadedTooLate(const std::string& name) {
  return {ErrorCode::kInvalid,
          fmt::format("'{}' was loaded after joining, but this new run already has other weights "
                      "as its version 0. Load the weights before joining, and start a new run",
                      name)};
}

Error BegunTwice(const std::string& name) {
  return {ErrorCode::kInvalid,
          fmt::format("a step was begun twice, and '{}' had changed in between. Begin a step once, "
                      "however many optimizers it has. To give a step up, as a line search does, "
                      "call begin_again (in C++, BeginAgain) in place of the second call",
                      name)};
}

Error ChangedBetweenSteps(const std::string& name) {
  return {ErrorCode::kInvalid,
          fmt::format("'{}' was changed between one step and the beginning of the next, and has "
                      "been put back. Make an edit, such as a clip, between before_update and step "
                      "(in C++, BeforeUpdate and Step). Load no weights: they come from the run",
                      name)};
}

class KeepingSite final : public Site {
 public:
  KeepingSite(const SiteOptions& options, KeptTensors kept, std::unique_ptr<Site> site)
      : log_(options.events.on_log),
        overlap_(options.overlap),
        memory_(options.memory),
        kept_(std::move(kept)),
        site_(std::move(site)),
        run_is_new_(site_->version().number == 0 && site_->progress().rewinds == 0) {
    kept_.Push();
    if (options.ranks > 1) {
      lingering_ = std::make_unique<Lingering>(
          mutex_, [this] { return !is_stale_ && !step_is_due_ && IsAwaited(*site_); },
          [this] { SealIfAwaited(*site_); });
    }
  }

  // A forked child lacks that thread.
  ~KeepingSite() override {
    if (::getpid() != process_) std::ignore = lingering_.release();
  }

  StepPlan Plan() override {
    const std::scoped_lock lock(mutex_);
    const StepPlan plan = site_->Plan();
    step_is_due_ = step_is_due_ || plan.seal;
    return plan;
  }

  Status Step(std::uint64_t tokens, const StepPlan& plan) override {
    if (memory_ == TensorMemory::kUnstated) {
      return Unstated("whether its tensors are up to date at a Step with a plan",
                      "Set `.memory = TensorMemory::kWeights` in SiteOptions, or kMirror if the "
                      "loop refreshes them from a device only when a plan asks");
    }
    const bool is_asked = plan.merge || plan.seal || plan.refused_update != 0 || tokens == 0;
    return CarryOut(tokens, plan, /*is_stale=*/memory_ == TensorMemory::kMirror && !is_asked);
  }

  Status ReportDecay(std::span<const float> shares, Rounding rounding) override {
    const std::scoped_lock lock(mutex_);
    if (!shares.empty()) {
      HW_TRY(site_->ReportDecay(shares, rounding));
      step_is_due_ = true;
    }
    knows_decay_ = true;
    return {};
  }

  Status ReportNoise(float share) override {
    const std::scoped_lock lock(mutex_);
    return site_->ReportNoise(share);
  }

  void SetUnit(Unit unit) override {
    const std::scoped_lock lock(mutex_);
    site_->SetUnit(unit);
  }

  void ReportLoss(double loss) override {
    const std::scoped_lock lock(mutex_);
    site_->ReportLoss(loss);
  }

  void ReportBatch(std::uint64_t hash) override {
    const std::scoped_lock lock(mutex_);
    site_->ReportBatch(hash);
  }

  void BeforeUpdate() override {
    const std::scoped_lock lock(mutex_);
    if (kept_.is_empty()) site_->BeforeUpdate();
    Begin(/*gives_up=*/false);
  }

  Status BeginAgain() override {
    if (overlap_) return site_->BeginAgain();
    if (memory_ == TensorMemory::kMirror) {
      return Error{ErrorCode::kInvalid,
                   "a site can't undo a step on a device. Undo it in the loop"};
    }
    const std::scoped_lock lock(mutex_);
    Begin(/*gives_up=*/true);
    return failure_;
  }

  Result<Sampler*> OpenData(const DataOptions& options) override {
    return site_->OpenData(options);
  }

  Status Leave(std::chrono::milliseconds within) override {
    if (is_stale_) {
      return Error{ErrorCode::kInvalid,
                   "the mirror may lack the last steps, so this site hasn't left. Refresh the "
                   "mirror, call Step(0, {}), and leave again"};
    }
    is_leaving_ = true;
    lingering_.reset();
    return site_->Leave(within);
  }

  [[nodiscard]] Fingerprints constants() const override { return site_->constants(); }
  [[nodiscard]] Version version() const override { return site_->version(); }
  [[nodiscard]] Progress progress() const override { return site_->progress(); }
  [[nodiscard]] Progress newest_progress() const override { return site_->newest_progress(); }
  [[nodiscard]] bool run_is_new() const override { return site_->run_is_new(); }
  [[nodiscard]] double busy_share() const override { return site_->busy_share(); }

 private:
  Status PlanAndStep(std::uint64_t tokens) override {
    return CarryOut(tokens, Plan(), /*is_stale=*/false);
  }

  Status CarryOut(std::uint64_t tokens, const StepPlan& plan, bool is_stale) {
    const std::scoped_lock lock(mutex_);
    if (is_leaving_) return site_->Step(tokens, plan);
    HW_TRY(failure_);
    if (tokens > 0) HW_TRY(CheckStatements());
    has_trained_ = has_trained_ || is_begun_;
    if (!is_begun_) Begin(/*gives_up=*/false);
    HW_TRY(failure_);
    if (!is_stale && tokens > 0) WatchFirstSteps();
    if (!is_stale) Pull();
    is_stale_ = is_stale;
    step_is_due_ = is_begun_ = false;
    HW_TRY(site_->Step(tokens, plan));
    if (plan.merge || plan.refused_update != 0) AsLibrary(*site_, [this] { kept_.Push(); });
    return {};
  }

  [[nodiscard]] Status CheckStatements() const {
    if (!is_begun_) {
      return Unstated("this step's work from a load, since the step wasn't begun",
                      "Call BeforeUpdate() before each step writes to the weights");
    }
    if (!knows_decay_) {
      return Unstated("weight decay from work, and hubs would make it act several times",
                      "Call ReportDecay(shares) before each Step, or ReportDecay({}) once if the "
                      "optimizer has no decoupled weight decay");
    }
    return {};
  }

  // Steps at a rate of zero look the same, so this is no error.
  void WatchFirstSteps() {
    if (steps_to_watch_ == 0 || !kept_.has_parameters()) return;
    if (kept_.ChangedParameter()) {
      steps_to_watch_ = 0;
    } else if (--steps_to_watch_ == 0 && log_) {
      log_(true, fmt::format("the first {} steps have changed no parameter, so the run gets no "
                             "work. Update them in place: `w -= step`, not `w = w - step`",
                             kWatchedSteps));
    }
  }

  void Pull() {
    site_->BeforeUpdate();
    AsLibrary(*site_, [this] { kept_.Pull(); });
  }

  // A second optimizer and a line search's second try make the same writes, so the loop must say
  // whether it gives up what the step has done.
  void Begin(bool gives_up) {
    const bool is_again = std::exchange(is_begun_, true);
    if (overlap_ || memory_ == TensorMemory::kMirror || is_leaving_ || !failure_.ok()) return;
    const std::optional<std::string> name = kept_.ChangedParameter();
    if (!name) return;
    if (is_again) {
      kept_.PushParameters();
      if (!gives_up) failure_ = BegunTwice(*name);
      return;
    }
    kept_.Push();  // A checkpoint has old buffers too.
    if (has_trained_) {
      failure_ = ChangedBetweenSteps(*name);
    } else if (run_is_new_) {
      failure_ = LoadedTooLate(*name);
    } else if (log_) {
      log_(true, fmt::format("'{}' was changed before the first step. A load is not work, so this "
                             "site goes on from the run's weights",
                             *name));
    }
  }

  const std::function<void(bool, const std::string&)> log_;
  const bool overlap_;
  const TensorMemory memory_;
  const pid_t process_ = ::getpid();
  KeptTensors kept_;
  const std::unique_ptr<Site> site_;

  std::mutex mutex_;  // Keeps Lingering out of the loop's calls.
  const bool run_is_new_;
  bool is_stale_ = false;  // The copy lacks the last step, which only a device has.
  bool knows_decay_ = false;
  bool has_trained_ = false;
  bool is_begun_ = false;     // From BeforeUpdate to Step.
  bool step_is_due_ = false;  // The peers may have sealed a step that this rank is about to end.
  bool is_leaving_ = false;
  int steps_to_watch_ = kWatchedSteps;
  Status failure_;
  std::unique_ptr<Lingering> lingering_;
};

}  // namespace

Result<std::unique_ptr<Site>> Site::Join(SiteOptions options) {
  // Such a loop has promised to announce each write, and no other rank waits for its work.
  const bool needs_no_copy = options.overlap && options.ranks == 1;
  Result<KeptTensors> kept = needs_no_copy ? KeptTensors() : KeptTensors::Of(options.tensors);
  HW_TRY(kept);
  Result<std::unique_ptr<Site>> site = JoinInPlace(options);
  HW_TRY(site);
  return std::unique_ptr<Site>(
      std::make_unique<KeepingSite>(options, *std::move(kept), *std::move(site)));
}

}  // namespace headwater
