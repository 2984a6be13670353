// `headwater drain` and `headwater resume`.
#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "base/try.h"
#include "cli/cluster_folder.h"
#include "cli/commands.h"
#include "reader/hub_channel.h"

namespace headwater {
namespace {

struct Arguments : ReaderArguments {
  double wait_s = 300;
};

using Answer = Result<proto::Answer>;

constexpr Duration kPoll = std::chrono::milliseconds(100);

struct Target {
  std::string region;
  std::unique_ptr<HubChannel> channel;
  Answer answer = proto::Answer();
};

Result<std::vector<Target>> Targets(const Arguments& arguments) {
  const auto cluster = ClusterFolder::Load(arguments.dir);
  HW_TRY(cluster);
  const auto selected = cluster->Select(arguments.region);
  HW_TRY(selected);
  std::vector<Target> targets;
  for (const RegionId region : *selected) {
    if (cluster->config.regions[region].removed) continue;
    const auto tls = TlsContext::Load(cluster->BestCredential(region));
    HW_TRY(tls);
    auto addresses = AddressBook::Parse(cluster->SiteAddresses(region));
    HW_TRY(addresses);
    targets.push_back({cluster->config.regions[region].name,
                       std::make_unique<HubChannel>(*tls, *std::move(addresses),
                                                    FromSeconds(arguments.timeout_s))});
  }
  return targets;
}

void TellAll(std::vector<Target>& targets, bool drained) {
  proto::Question question;
  question.set_drain(drained);
  std::vector<std::jthread> asking;
  asking.reserve(targets.size());
  for (Target& target : targets) {
    asking.emplace_back(
        [&] { target.answer = target.channel->Ask(question, proto::Answer::kRest); });
  }
}

// Hubs come to rest one by one, and a later one's last delta is news to the earlier ones.
bool AllAtRest(const std::vector<Target>& targets) {
  std::optional<std::uint64_t> version;
  return std::ranges::all_of(targets, [&](const Target& target) {
    if (!target.answer.ok()) return true;
    const proto::Answer::Rest& rest = target.answer->rest();
    if (!version) version = rest.version();
    return rest.reached() && rest.version() == version;
  });
}

// Prints a line for each hub, and fails if `text` has none for one.
Status Conclude(const std::vector<Target>& targets, std::string_view failure,
                const std::function<std::optional<std::string>(const proto::Answer::Rest&)>& text) {
  std::vector<std::string> missed;
  for (const auto& [region, channel, answer] : targets) {
    const std::optional<std::string> done = answer.ok() ? text(answer->rest()) : std::nullopt;
    if (!done) missed.push_back(region);
    fmt::print("{}: {}\n", region,
               answer.ok() ? done.value_or("not yet; `headwater status` says what it waits for")
                           : answer.error().message);
  }
  if (missed.empty()) return {};
  return Error{ErrorCode::kUnavailable, fmt::format("{} {}", fmt::join(missed, ", "), failure)};
}

Status RunDrain(const Arguments& arguments) {
  auto targets = Targets(arguments);
  HW_TRY(targets);
  const Instant deadline = Clock::now() + FromSeconds(arguments.wait_s);
  // A hub that restarts forgets that it was drained, so each look tells it again.
  for (TellAll(*targets, true); !AllAtRest(*targets) && Clock::now() < deadline;
       TellAll(*targets, true)) {
    std::this_thread::sleep_for(kPoll);
  }
  return Conclude(*targets, "didn't come to rest. The others stay drained until `headwater resume`",
                  [](const proto::Answer::Rest& rest) -> std::optional<std::string> {
                    if (!rest.reached()) return std::nullopt;
                    return rest.has_version() ? fmt::format("at rest on version {}", rest.version())
                                              : "at rest, with no version yet";
                  });
}

Status RunResume(const Arguments& arguments) {
  auto targets = Targets(arguments);
  HW_TRY(targets);
  TellAll(*targets, false);
  return Conclude(*targets, "didn't resume. A hub that is down does so when it starts",
                  [](const proto::Answer::Rest& /*rest*/) { return "resumed"; });
}

}  // namespace

void AddDrain(CommandLine& line) {
  auto [drain, arguments] =
      line.Add("drain", RunDrain, "Take no more updates, and wait until all are judged", "my-run");
  arguments.AddTo(drain);
  drain.Add("--wait-s", &arguments.wait_s, "How long to wait for the run to come to rest")
      .Between(0, 86'400)
      .ShowDefault();

  auto [resume, resumed] =
      line.Add("resume", RunResume, "Take updates again after a drain", "my-run");
  resumed.AddTo(resume);
}

}  // namespace headwater
