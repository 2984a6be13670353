#include "client/site/keeping_site.h"

#include <fmt/format.h>
#include <unistd.h>

#include <bit>
#include <mutex>

#include "base/try.h"
#include "client/site/edits.h"
#include "client/site/kept_tensors.h"
#include "client/site/lingering.h"
#include "client/site/peers.h"

namespace headwater {
namespace {

constexpr int kWatchedSteps = 16;

class KeepingSite final : public Site {
 public:
  KeepingSite(const SiteOptions& options, Mirroring mirroring, KeptTensors kept,
              std::unique_ptr<Site> site)
      : log_(options.events.on_log),
        overlap_(options.overlap),
        has_peers_(options.ranks > 1),
        mirroring_(mirroring),
        kept_(std::move(kept)),
        site_(std::move(site)),
        run_is_new_(site_->version().number == 0 && site_->progress().rewinds == 0) {
    kept_.Push();
    if (has_peers_) {
      lingering_ = std::make_unique<Lingering>(
          mutex_, [this] { return copy_ != Copy::kStale && !step_is_due_ && IsAwaited(*site_); },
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
    if (MayMirror() && is_begun_) was_unchanged_at_plan_ = !kept_.ChangedParameter();
    return plan;
  }

  Status Step(std::uint64_t tokens, const StepPlan& plan) override {
    return CarryOut(tokens, plan, mirroring_);
  }

  Status ReportDecay(std::span<const float> shares, Rounding rounding) override {
    const std::scoped_lock lock(mutex_);
    step_is_due_ = true;
    return site_->ReportDecay(shares, rounding);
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

  void BeforeUpdate() override { Begin(/*gives_up=*/false); }

  Status BeginAgain() override {
    if (overlap_) return site_->BeginAgain();
    Begin(/*gives_up=*/true);
    return failure_;
  }

  Result<Sampler*> OpenData(const DataOptions& options) override {
    return site_->OpenData(options);
  }

  Status Leave(std::chrono::milliseconds within) override {
    if (!is_leaving_) {
      HW_TRY(CheckLastChange());
      is_leaving_ = true;
      lingering_.reset();
      if (copy_ != Copy::kCurrent) Pull();
    }
    return site_->Leave(within);
  }

  [[nodiscard]] Fingerprints constants() const override { return site_->constants(); }
  [[nodiscard]] Version version() const override { return site_->version(); }
  [[nodiscard]] Progress progress() const override { return site_->progress(); }
  [[nodiscard]] Progress newest_progress() const override { return site_->newest_progress(); }
  [[nodiscard]] bool run_is_new() const override { return site_->run_is_new(); }
  [[nodiscard]] double busy_share() const override { return site_->busy_share(); }

 private:
  // Whether the copy holds the last step. A mirror that the loop didn't refresh for that step is as
  // the step before left it, so one that has changed will do for a rank that can't be asked.
  enum class Copy { kStale, kChanged, kCurrent };

  Status PlanAndStep(std::uint64_t tokens) override {
    return CarryOut(tokens, Plan(), Mirroring::kNever);
  }

  Status CarryOut(std::uint64_t tokens, const StepPlan& plan, Mirroring mirroring) {
    const std::scoped_lock lock(mutex_);
    HW_TRY(failure_);
    if (is_leaving_) return site_->Step(tokens, plan);
    const bool writes = plan.merge || plan.refused_update != 0;
    const bool reads = has_peers_ || marks_steps_;
    if (MayMirror()) NoteWhenItChanged(/*is_asked=*/writes || plan.seal);
    const bool is_in_place = mirroring == Mirroring::kNever || (changes_unasked_ && !refreshes_);
    if (writes || plan.seal || is_in_place || !kept_.has_parameters()) {
      copy_ = Copy::kCurrent;
    } else if (reads && kept_.ChangedParameter()) {
      copy_ = marks_steps_ ? Copy::kCurrent : Copy::kChanged;
    } else if (!reads || tokens > 0) {
      copy_ = Copy::kStale;
    }
    if (copy_ == Copy::kCurrent && tokens > 0) WatchFirstSteps();
    if (copy_ != Copy::kStale) Pull();
    has_stepped_ = true;
    step_is_due_ = is_begun_ = false;
    HW_TRY(site_->Step(tokens, plan));
    if (writes) AsLibrary(*site_, [this] { kept_.Push(); });
    return {};
  }

  [[nodiscard]] bool MayMirror() const {
    return mirroring_ == Mirroring::kPossible && marks_steps_;
  }

  // A mirror that may be stale changes only once a plan has asked for the weights.
  void NoteWhenItChanged(bool is_asked) {
    const std::optional<bool> was_unchanged = std::exchange(was_unchanged_at_plan_, std::nullopt);
    if (!kept_.ChangedParameter()) return;
    (is_asked && was_unchanged.value_or(true) ? refreshes_ : changes_unasked_) = true;
  }

  // In a loop that has changed its tensors both ways, a load looks just like a last refresh.
  Status CheckLastChange() {
    const std::scoped_lock lock(mutex_);
    if (copy_ != Copy::kStale || !changes_unasked_) return {};
    const std::optional<std::string> name = kept_.ChangedParameter();
    if (!name) return {};
    return Error{
        ErrorCode::kInvalid,
        fmt::format("'{}' has changed since a last step that changed nothing, so this "
                    "site hasn't left. If that was a load, call BeforeUpdate, which undoes "
                    "it. If it refreshed a mirror, call Step(0, {{}}). Then leave again",
                    *name)};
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
    const std::scoped_lock lock(mutex_);
    if (overlap_ || is_leaving_ || !failure_.ok()) return;
    const bool is_first = !std::exchange(marks_steps_, true);
    const bool is_again = std::exchange(is_begun_, true);
    // Until now the loop may have had a mirror, which Step didn't read.
    if (is_first && !has_peers_ && copy_ == Copy::kStale) return Pull();
    const std::optional<std::string> name = kept_.ChangedParameter();
    // A checkpoint has old buffers too. But an edit before every step is no load, and a forward
    // pass may have written to them since.
    const bool is_load = !is_again && !std::exchange(was_edited_, name.has_value());
    if (!name) return;
    if (is_load && copy_ != Copy::kStale) {
      kept_.Push();
    } else {
      kept_.PushParameters();
    }
    if (!is_again || !gives_up) ReportUndone(*name, is_again);
  }

  void ReportUndone(const std::string& name, bool is_again) {
    if (is_again) {
      failure_ = Error{ErrorCode::kInvalid,
                       fmt::format("a step was begun twice, and '{}' had changed in between. Begin "
                                   "a step once, however many optimizers it has. To give a step "
                                   "up, as a line search does, call begin_again (in C++, "
                                   "BeginAgain) in place of the second call",
                                   name)};
    } else if (!has_stepped_ && run_is_new_) {
      failure_ = LoadedIntoNewRun(name);
    } else if (std::has_single_bit(++undone_) && log_) {
      log_(true,
           fmt::format("'{}' was changed between one step and the beginning of the next. A "
                       "load is not work, so this site goes on from its own weights. Make any "
                       "edit that is a part of training within the step",
                       name));
    }
  }

  const std::function<void(bool, const std::string&)> log_;
  const bool overlap_;
  const bool has_peers_;
  const Mirroring mirroring_;
  const pid_t process_ = ::getpid();
  KeptTensors kept_;
  const std::unique_ptr<Site> site_;

  std::mutex mutex_;  // Keeps Lingering out of the loop's calls.
  Copy copy_ = Copy::kCurrent;
  const bool run_is_new_;
  bool has_stepped_ = false;
  bool is_begun_ = false;     // From BeforeUpdate to Step.
  bool marks_steps_ = false;  // By BeforeUpdate.
  bool step_is_due_ = false;  // The peers may have sealed a step that this rank is about to end.
  bool is_leaving_ = false;
  bool was_edited_ = false;                    // Before the step that was last begun.
  std::optional<bool> was_unchanged_at_plan_;  // If one was asked for since BeforeUpdate.
  bool refreshes_ = false;        // Some step changed the parameters only when its plan asked.
  bool changes_unasked_ = false;  // Some step changed them before that, or with an empty plan.
  int steps_to_watch_ = kWatchedSteps;
  std::uint64_t undone_ = 0;
  Status failure_;
  std::unique_ptr<Lingering> lingering_;
};

}  // namespace

Result<std::unique_ptr<Site>> JoinWithCopy(SiteOptions options, Mirroring mirroring) {
  Result<KeptTensors> kept = KeptTensors::Of(options.tensors);
  HW_TRY(kept);
  Result<std::unique_ptr<Site>> site = JoinInPlace(options);
  HW_TRY(site);
  return std::unique_ptr<Site>(
      std::make_unique<KeepingSite>(options, mirroring, *std::move(kept), *std::move(site)));
}

Result<std::unique_ptr<Site>> Site::Join(SiteOptions options) {
  // Such a loop has promised to announce each write, and no other rank waits for its work.
  if (options.overlap && options.ranks == 1) return JoinInPlace(std::move(options));
  return JoinWithCopy(std::move(options), Mirroring::kPossible);
}

}  // namespace headwater
