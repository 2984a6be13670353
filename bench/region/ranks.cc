// One site of many ranks, each a real client, in one process. bench/ranks.py reads its lines.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <deque>
#include <thread>

#include "base/time.h"
#include "base/try.h"
#include "headwater/site.h"

namespace headwater::bench {
namespace {

constexpr std::uint64_t kColumns = 256;

struct Options {
  std::string hub;
  std::string credentials;
  std::string name;
  std::uint32_t ranks = 128;
  std::uint64_t values = 1'000'000;
  std::uint64_t tensors = 24;
  double step_s = 0.4;
  bool flat = false;
};

void Say(const std::string& line) {
  fmt::print("{}\n", line);
  std::ignore = std::fflush(stdout);
}

SiteEvents EventsOfFirstRank() {
  SiteEvents events;
  events.on_receipt = [](const Receipt& receipt) { Say(receipt.delta ? "taken" : "refused"); };
  events.on_model = [](const Version&, std::uint64_t, std::uint64_t round, const auto& members) {
    Say(fmt::format("round {} {}", round, members.size()));
  };
  return events;
}

// Unless it is flat, it holds a part of every tensor, as under FSDP, so it needs every stripe.
class Rank {
 public:
  void Join(const Options& options, std::uint32_t index) {
    SiteOptions site{.hub = {options.hub, options.credentials},
                     .name = options.name,
                     .rank = index,
                     .ranks = options.ranks,
                     .memory = TensorMemory::kWeights,
                     .events = index == 0 ? EventsOfFirstRank() : SiteEvents(),
                     .largest_step = 1};
    const std::uint64_t rows = options.values / options.tensors / kColumns;
    const std::uint64_t size = rows * kColumns;
    const std::uint64_t split = options.flat ? size * options.tensors : size;
    for (std::uint64_t tensor = 0; tensor < options.tensors; ++tensor) {
      const std::uint64_t start = options.flat ? tensor * size : 0;
      const auto first_of = [&](std::uint32_t rank) {
        return std::clamp(split * rank / options.ranks, start, start + size) - start;
      };
      std::vector<float>& part = weights_.emplace_back(first_of(index + 1) - first_of(index), 1.0F);
      const TensorSpec spec{.name = fmt::format("model.layers.{}.mlp.down_proj.weight", tensor),
                            .shape = {rows, kColumns}};
      site.tensors.push_back({spec, part.data(), first_of(index), part.size()});
    }
    site_ = Site::Join(std::move(site));
  }

  [[nodiscard]] Status joined() const { return site_.ok() ? Status() : site_.error(); }
  StepPlan Plan() { return (*site_)->Plan(); }

  Status Step(const StepPlan& plan) {
    (*site_)->BeforeUpdate();
    for (std::vector<float>& part : weights_) {
      for (std::size_t at = 0; at < part.size(); at += 61) part[at] -= 1e-4F * part[at];
    }
    HW_TRY((*site_)->ReportDecay({}));
    return (*site_)->Step(1000, plan);
  }

 private:
  std::deque<std::vector<float>> weights_;
  Result<std::unique_ptr<Site>> site_ = Error{ErrorCode::kUnavailable, "it has not joined"};
};

// Returns only if it fails.
Status Train(const Options& options) {
  std::deque<Rank> ranks(options.ranks);
  {
    std::vector<std::jthread> joining;
    joining.reserve(options.ranks);
    for (std::uint32_t index = 0; index < options.ranks; ++index) {
      joining.emplace_back([&, index] { ranks[index].Join(options, index); });
    }
  }
  for (const Rank& rank : ranks) HW_TRY(rank.joined());
  Say("joined");
  for (Instant due = Clock::now();;) {
    due = std::max(Clock::now(), due + FromSeconds(options.step_s));
    std::this_thread::sleep_until(due);
    StepPlan agreed{.merge = true, .seal = true};
    for (Rank& rank : ranks) {
      const StepPlan own = rank.Plan();
      agreed = {agreed.merge && own.merge, agreed.seal && own.seal,
                std::max(agreed.refused_update, own.refused_update)};
    }
    for (Rank& rank : ranks) HW_TRY(rank.Step(agreed));
  }
}

int Main(int argc, char** argv) {
  Options options;
  CLI::App app("Plays one site of many ranks until it is killed. See bench/ranks.py.");
  app.add_option("--hub", options.hub)->required();
  app.add_option("--credentials", options.credentials)->required();
  app.add_option("--name", options.name)->required();
  app.add_option("--ranks", options.ranks)->check(CLI::PositiveNumber);
  app.add_option("--values", options.values)->check(CLI::PositiveNumber);
  app.add_option("--tensors", options.tensors)->check(CLI::PositiveNumber);
  app.add_option("--step-s", options.step_s)->check(CLI::PositiveNumber);
  app.add_flag("--flat", options.flat);
  CLI11_PARSE(app, argc, argv);
  fmt::print(stderr, "{}\n", Train(options).error().message);
  return 1;
}

}  // namespace
}  // namespace headwater::bench

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  return headwater::bench::Main(argc, argv);
}
