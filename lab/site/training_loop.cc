#include "site/training_loop.h"

#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <ctime>
#include <numeric>
#include <thread>

#include "base/try.h"
#include "headwater/reader.h"
#include "site/control.h"
#include "site/crew.h"
#include "site/loader.h"
#include "site/state_file.h"
#include "site/workload.h"

namespace headwater::lab {
namespace {

// The part of a step that stands for the passes which only read the weights. The stand-in fuses its
// backward pass with the optimizer, so it needs the rest as slack on a crowded machine.
constexpr double kReadOnlyShare = 0.5;

std::vector<Tensor> TensorsOf(Workload& workload) {
  std::vector<Tensor> tensors;
  const std::span<float> held = workload.weights();
  const std::uint64_t first = workload.first_value();
  std::uint64_t next = 0;
  for (const TensorSpec& spec : workload.tensors()) {
    const std::uint64_t count =
        std::accumulate(spec.shape.begin(), spec.shape.end(), std::uint64_t{1}, std::multiplies());
    const std::uint64_t from = std::clamp(next, first, first + held.size());
    const std::uint64_t to = std::clamp(next + count, first, first + held.size());
    tensors.push_back({.spec = spec,
                       .data = held.data() + (from - first),
                       .first = from < to ? from - next : 0,
                       .count = to - from});
    next += count;
  }
  return tensors;
}

template <typename ReceiptOrFate>
Json LineOf(const ReceiptOrFate& word) {
  return {{"first_update", word.first_update},
          {"last_update", word.last_update},
          {"delta", word.delta ? Json(word.delta->Text()) : Json()},
          {"refusal", word.refusal},
          {"discount", word.cutback.discount},
          {"cap", word.cutback.cap},
          {"limit", word.cutback.limit}};
}

SiteEvents RecordedEvents(const Record& record, StateFile& state) {
  SiteEvents events;
  events.on_update = [&](auto update, auto first_step, auto last_step, auto tokens) {
    record.Write("update", {{"update", update},
                            {"first_step", first_step},
                            {"last_step", last_step},
                            {"tokens", tokens}});
  };
  events.on_receipt = [&](const Receipt& receipt) {
    Json line = LineOf(receipt);
    line.update({{"share", receipt.share}, {"round", receipt.round}});
    record.Write("receipt", line);
  };
  events.on_fate = [&](const Fate& fate) {
    Json line = LineOf(fate);
    line["verdict"] = VerdictName(fate.verdict);
    record.Write("fate", line);
  };
  events.on_model = [&, last = std::optional<std::vector<std::string>>()](
                        const Version& version, auto hub_nonce, auto round,
                        const auto& members) mutable {
    state.See(version);
    Json line = {{"hub_nonce", std::to_string(hub_nonce)}, {"round", round}};
    if (last != members) line["members"] = last.emplace(members);
    record.Write("model", WithVersion(version, std::move(line)));
  };
  events.on_log = [&](bool warning, const std::string& line) {
    record.Write("log", {{"warning", warning}, {"line", line}});
  };
  return events;
}

class TrainingLoop {
 public:
  TrainingLoop(const SiteSettings& settings, const Record& record, StateFile& state,
               Workload& workload, Site& site, Crew& crew, Loader& loader)
      : settings_(settings),
        record_(record),
        state_(state),
        workload_(workload),
        site_(site),
        crew_(crew),
        loader_(loader) {}

  Status Run(const std::function<bool()>& stopped) {
    while (true) {
      const auto accord = crew_.Agree({.stop = stopped(), .site_steps = state_.steps()});
      HW_TRY(accord);
      if (accord->stop) return {};
      HW_TRY(Step(accord->site_steps));
    }
  }

 private:
  Status Step(std::uint64_t site_steps) {
    const Instant began = Clock::now();
    const auto control = ReadControl(settings_.control_file);
    HW_TRY(control);
    const bool poisoned = control->poison != Poison::kNone;
    const double nominal_s = settings_.step_ms / 1000 * settings_.slowdown * control->slow;

    workload_.Prepare(control->broken);
    std::this_thread::sleep_until(began + FromSeconds(nominal_s * kReadOnlyShare));
    const Instant asked = Clock::now();
    site_.BeforeUpdate();
    const Duration waited = Clock::now() - asked;

    run_step_ = std::max(run_step_, site_.progress().steps);
    Json line =
        workload_.Update({run_step_++, state_.CountStep(site_steps), poisoned, control->broken});
    Spoil(control->poison, workload_.weights());
    std::this_thread::sleep_until(began + waited + FromSeconds(nominal_s));

    line.update({{"step", ++steps_},
                 {"began", Stamp(began)},
                 {"nominal_s", nominal_s},
                 {"client_s", ToSeconds(last_step_call_ + waited)},
                 {"tokens", kBatchTokens},
                 {"poisoned", poisoned},
                 {"version", site_.version().number}});
    HW_TRY(loader_.Feed(line));
    record_.Write("step", line);

    const Instant called = Clock::now();
    HW_TRY(site_.ReportDecay(std::vector(workload_.tensors().size(), workload_.decay())));
    if (line.contains("loss")) site_.ReportLoss(line["loss"].get<double>());
    const auto accord = crew_.Agree({.plan = site_.Plan()});
    HW_TRY(accord);
    Status status = site_.Step(kBatchTokens, accord->plan);
    last_step_call_ = Clock::now() - called;
    return status;
  }

  const SiteSettings& settings_;
  const Record& record_;
  StateFile& state_;
  Workload& workload_;
  Site& site_;
  Crew& crew_;
  Loader& loader_;
  std::uint64_t steps_ = 0;
  double run_step_ = 0;
  Duration last_step_call_{};
};

Status Train(const SiteSettings& settings, const Record& record, const JoinFunction& join,
             const std::function<bool()>& stopped) {
  StateFile state;
  HW_TRY(state.Open(settings.state_file));
  const auto made = settings.kind == "lm" ? MakeLanguageModel(settings, state.steps())
                                          : MakeSynthetic(settings, state.steps());
  HW_TRY(made);
  Workload& workload = **made;
  const std::optional<Version> seen = state.newest_seen();
  record.Write("start", {{"name", settings.name},
                         {"index", settings.index},
                         {"pid", ::getpid()},
                         {"values", workload.weights().size()},
                         {"marks", workload.marks()},
                         {"newest_seen", seen ? Json(seen->number) : Json()}});

  Crew crew;
  if (const Status met = crew.Meet(settings, stopped); !met.ok()) return stopped() ? Status() : met;
  const auto launched = crew.Agree({.launch = static_cast<std::uint64_t>(std::time(nullptr))});
  HW_TRY(launched);

  // The signal that ends the training must not cut the leaving short.
  std::atomic<bool> joining = true;
  SiteOptions options{.hub = settings.hub,
                      .name = settings.name,
                      .tensors = TensorsOf(workload),
                      .rank = settings.rank,
                      .ranks = settings.ranks,
                      .launch = settings.ranks > 1 ? launched->launch : 0,
                      .newest_seen = seen,
                      .overlap = true,
                      .memory = TensorMemory::kWeights,
                      .events = RecordedEvents(record, state),
                      .largest_step = workload.largest_step()};
  options.events.interrupted = [&] { return joining && stopped(); };
  const auto joined = join(std::move(options));
  if (!joined.ok()) return stopped() ? Status() : joined.error();
  Site& site = **joined;
  const Version first = site.version();
  state.See(first);
  record.Write("join", WithVersion(first, {{"progress_steps", site.progress().steps}}));
  Loader loader;
  if (settings.samples > 0 && settings.rank == 0) {
    const Status opened = loader.Open(site, settings.samples, settings.seed);
    if (!opened.ok()) return stopped() ? Status() : opened;
  }
  joining = false;

  HW_TRY(TrainingLoop(settings, record, state, workload, site, crew, loader).Run(stopped));

  const double busy_share = site.busy_share();
  const Status left = site.Leave(
      std::chrono::duration_cast<std::chrono::milliseconds>(FromSeconds(settings.leave_wait_s)));
  record.Write("leave", {{"ok", left.ok()},
                         {"error", left.ok() ? "" : left.error().message},
                         {"busy_share", busy_share}});
  return {};
}

}  // namespace

Status RunSite(const SiteSettings& settings, const JoinFunction& join,
               const std::function<bool()>& stopped) {
  if (settings.index >= settings.sites || settings.data.part >= settings.data.parts) {
    return Error{ErrorCode::kInvalid,
                 "--index must be below --sites, and --region-index below --regions"};
  }
  if (settings.rank >= settings.ranks || (settings.ranks > 1 && settings.kind != "synthetic")) {
    return Error{ErrorCode::kInvalid, "--rank must be below --ranks, which needs --kind synthetic"};
  }
  const auto record = Record::Open(settings.record_file);
  HW_TRY(record);
  Status status = Train(settings, *record, join, stopped);
  if (!status.ok()) record->Write("error", {{"message", status.error().message}});
  return status;
}

}  // namespace headwater::lab
