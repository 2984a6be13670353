#include <algorithm>
#include <array>
#include <atomic>
#include <cmath>
#include <csignal>
#include <future>
#include <limits>
#include <thread>

#include "client.h"
#include "headwater/reader.h"
#include "headwater/site.h"

namespace headwater::audit {
namespace {

constexpr auto kDurableWithin = std::chrono::seconds(25);
constexpr std::array kPoisons = {std::numeric_limits<float>::quiet_NaN(),
                                 std::numeric_limits<float>::infinity(), 1e30F, -3e14F};

std::atomic<bool> poison_asked = false;
std::atomic<bool> hang_asked = false;
std::atomic<bool> leave_asked = false;

SiteEvents EventsOf(std::uint32_t rank) {
  SiteEvents events;
  events.on_update = [rank](auto update, auto first_step, auto last_step, auto tokens) {
    Record("update", {{"rank", rank},
                      {"update", update},
                      {"first_step", first_step},
                      {"last_step", last_step},
                      {"tokens", tokens}});
  };
  events.on_receipt = [rank](const Receipt& receipt) {
    Record("receipt", {{"rank", rank},
                       {"first_update", receipt.first_update},
                       {"last_update", receipt.last_update},
                       {"delta", receipt.delta ? Json(receipt.delta->Text()) : Json()},
                       {"refusal", receipt.refusal},
                       {"share", receipt.share},
                       {"discount", receipt.cutback.discount},
                       {"cap", receipt.cutback.cap},
                       {"limit", receipt.cutback.limit},
                       {"round", receipt.round}});
  };
  events.on_fate = [rank](const Fate& fate) {
    Record("fate", {{"rank", rank},
                    {"first_update", fate.first_update},
                    {"last_update", fate.last_update},
                    {"delta", fate.delta ? Json(fate.delta->Text()) : Json()},
                    {"verdict", VerdictName(fate.verdict)}});
  };
  events.on_model = [rank](const Version& version, auto nonce, auto round,
                           const std::vector<std::string>& members) {
    Record("model", {{"rank", rank},
                     {"version", version.number},
                     {"digest", version.digest.Hex()},
                     {"hub_nonce", std::to_string(nonce)},
                     {"round", round},
                     {"members", members}});
  };
  events.on_log = [](bool /*warning*/, const std::string& line) {
    Record("log", {{"line", line}});
  };
  events.interrupted = [] { return leave_asked.load(); };
  return events;
}

// All the ranks of one site, stepped together.
class MarkingSite {
 public:
  explicit MarkingSite(const SiteSettings& settings)
      : settings_(settings), tensors_(2 * settings.lanes, std::vector<float>(settings.cells)) {}

  bool Join(const HubAddress& hub) {
    ranks_.resize(settings_.ranks);
    return OnEachRank("joined", [&](std::uint32_t rank) -> Status {
      auto site = Site::Join(OptionsOf(hub, rank));
      if (!site.ok()) return site.error();
      ranks_[rank] = *std::move(site);
      return ranks_[rank]->ReportDecay({});
    });
  }

  bool Step(std::uint64_t step) {
    for (const auto& rank : ranks_) rank->BeforeUpdate();
    Mark(step);
    StepPlan plan{.merge = true, .seal = true};
    for (const auto& rank : ranks_) {
      const StepPlan own = rank->Plan();
      plan = {plan.merge && own.merge, plan.seal && own.seal,
              std::max(plan.refused_update, own.refused_update)};
    }
    return std::ranges::all_of(ranks_, [&](const auto& rank) {
      const Status status = rank->Step(settings_.tokens, plan);
      if (!status.ok()) Record("failed", {{"error", status.error().message}});
      return status.ok();
    });
  }

  // No step that begins now is trained from a newer version.
  void BeginStep() { seen_ = ranks_.front()->version().number; }

  bool Leave() {
    Record("leaving");
    leave_asked = false;
    return OnEachRank("left",
                      [&](std::uint32_t rank) { return ranks_[rank]->Leave(kDurableWithin); });
  }

 private:
  // Join and Leave wait for the other ranks, so each needs a thread.
  bool OnEachRank(const std::string& event,
                  const std::function<Status(std::uint32_t)>& call) const {
    std::vector<std::future<Status>> calls;
    for (std::uint32_t rank = 0; rank < settings_.ranks; ++rank) {
      calls.push_back(std::async(std::launch::async, call, rank));
    }
    Json errors = Json::array();
    for (auto& pending : calls) {
      if (const Status status = pending.get(); !status.ok())
        errors.push_back(status.error().message);
    }
    Record(event, {{"errors", errors}});
    return errors.empty();
  }

  SiteOptions OptionsOf(const HubAddress& hub, std::uint32_t rank) {
    // Ranks meet in the middle of a codec's block.
    const auto edge = [&](std::uint64_t index) {
      return index == 0 ? 0
                        : std::min(settings_.cells, settings_.cells * index / settings_.ranks + 37);
    };
    const std::uint64_t first = edge(rank);
    const std::uint64_t count = edge(rank + 1) - first;
    SiteOptions options{.hub = hub,
                        .name = settings_.name,
                        .rank = rank,
                        .ranks = settings_.ranks,
                        .overlap = settings_.overlap,
                        .memory = TensorMemory::kWeights,
                        .events = EventsOf(rank),
                        .largest_step = INFINITY};
    for (std::size_t index = 0; index < tensors_.size(); ++index) {
      const bool buffer = index % 2 == 1;
      const std::string name = (buffer ? "counts." : "weights.") + std::to_string(index / 2);
      options.tensors.push_back({{.name = name, .shape = {settings_.cells}, .buffer = buffer},
                                 &tensors_[index][first],
                                 first,
                                 count});
    }
    if (const std::string& hex = settings_.seen_digest; !hex.empty()) {
      options.newest_seen = {
          settings_.seen_version,
          {std::stoull(hex.substr(0, 16), nullptr, 16), std::stoull(hex.substr(16), nullptr, 16)}};
    }
    return options;
  }

  void Mark(std::uint64_t step) {
    const std::uint64_t cell = settings_.first_cell + step - 1;
    const bool poisoned = poison_asked.exchange(false);
    Record("mark", {{"step", step}, {"cell", cell}, {"poisoned", poisoned}, {"seen", seen_}});
    // Only one tensor is poisoned, so the other stripes see nothing wrong with the update.
    for (std::size_t index = 0; index < tensors_.size(); ++index) {
      if (index % 2 == 1) {  // Poison stays.
        std::ranges::replace_if(
            tensors_[index], [](float value) { return std::abs(value) < 2; }, 0);
      }
      const bool spoil = poisoned && index == cell / kPoisons.size() % tensors_.size();
      tensors_[index].at(index % 2 == 1 ? settings_.cells - 1 - cell : cell) +=
          spoil ? kPoisons.at(cell % kPoisons.size()) : 1.0F;
    }
  }

  const SiteSettings& settings_;
  std::vector<std::vector<float>> tensors_;
  std::vector<std::unique_ptr<Site>> ranks_;
  std::uint64_t seen_ = 0;
};

}  // namespace

int RunSite(const HubAddress& hub, const SiteSettings& settings) {
  std::signal(SIGUSR1, [](int) { poison_asked = true; });
  std::signal(SIGUSR2, [](int) { hang_asked = true; });
  std::signal(SIGTERM, [](int) { leave_asked = true; });
  MarkingSite site(settings);
  if (!site.Join(hub)) return 1;
  for (std::uint64_t step = 1; step <= settings.steps && !leave_asked; ++step) {
    const double step_s = hang_asked.exchange(false) ? settings.hang_s : settings.step_s;
    site.BeginStep();
    std::this_thread::sleep_for(std::chrono::duration<double>(step_s));
    if (!site.Step(step)) return 1;
  }
  return site.Leave() ? 0 : 1;
}

}  // namespace headwater::audit
