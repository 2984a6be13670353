// `headwater status`.
#include <unistd.h>

#include <algorithm>
#include <future>
#include <thread>

#include "base/try.h"
#include "cli/cluster_folder.h"
#include "cli/commands.h"
#include "cli/output.h"

namespace headwater {
namespace {

constexpr std::string_view kRow = "{:<{}}  {:<11} {:>8} {:>7} {:>7} {:>6}  {}\n";

Json AskHub(const ClusterFolder& cluster, RegionId region, double timeout_s) {
  const auto reader = cluster.Connect(region, timeout_s);
  const auto text = reader.ok() ? (*reader)->StatusJson() : reader.error();
  if (text.ok()) return Json::parse(*text);
  return {{"region", cluster.config.regions[region].name}, {"error", text.error().message}};
}

// All at once, so that silent hubs cost one timeout between them.
std::vector<Json> AskHubs(const ClusterFolder& cluster, const std::vector<RegionId>& regions,
                          double timeout_s) {
  std::vector<std::future<Json>> asked(regions.size());
  std::ranges::transform(regions, asked.begin(), [&](RegionId region) {
    return std::async(std::launch::async, AskHub, std::cref(cluster), region, timeout_s);
  });
  std::vector<Json> answers(regions.size());
  std::ranges::transform(asked, answers.begin(), [](auto& answer) { return answer.get(); });
  return answers;
}

std::string Text(const Json& value) { return Printable(value.get<std::string>()); }

std::string_view RoleOf(const Json& hub) {
  if (hub.at("recovered") == false) return "recovering";
  if (hub.at("leader") == hub.at("region")) return "leader";
  return hub.at("voting") == true ? "voter" : "follower";
}

std::string Row(const Json& hub, std::size_t name_width) {
  if (hub.contains("error")) {
    return fmt::format(kRow, Text(hub.at("region")), name_width, "unreachable", "-", "-", "-", "-",
                       "-");
  }
  const bool has_version = !hub.at("version").is_null();
  const auto sites = std::ranges::count_if(hub.at("sites"), [](const Json& site) {
    return site.at("state") == "training" || site.at("state") == "slow";
  });
  return fmt::format(
      kRow, Text(hub.at("region")), name_width, RoleOf(hub),
      has_version ? hub.at("version").dump() : "-",
      has_version ? fmt::format("{:.1f}", hub.value("version_age_s", 0.0)) : "-",
      hub.at("round").dump(), sites,
      fmt::format("{:.1f} of {}", hub.value("link_mbit_s", 0.0), hub.value("budget_mbit_s", 0.0)));
}

// What needs an operator's eye, or with `every_site`, all of the sites too.
std::string Notes(const Json& hub, bool every_site) {
  const std::string region = Text(hub.at("region"));
  if (hub.contains("error")) return fmt::format("{}: {}\n", region, Text(hub.at("error")));
  const std::string waiting_for = Text(hub.at("waiting_for"));
  std::string notes = waiting_for.empty() ? "" : fmt::format("{}: {}\n", region, waiting_for);
  for (const Json& site : hub.at("sites")) {
    if (!every_site && site.at("state") == "training") continue;
    const std::string reason = Text(site.at("reason"));
    notes += fmt::format("{}: site {} is {}, with {} tokens{}{}\n", region, Text(site.at("name")),
                         Text(site.at("state")), site.at("tokens").dump(),
                         reason.empty() ? "" : ": ", reason);
  }
  return notes;
}

std::string Table(const std::vector<Json>& hubs) {
  std::size_t name_width = std::string_view("region").size();
  for (const Json& hub : hubs) name_width = std::max(name_width, Text(hub.at("region")).size());
  std::string table = fmt::format(kRow, "region", name_width, "role", "version", "age s", "round",
                                  "sites", "pace Mbit/s");
  std::string notes;
  for (const Json& hub : hubs) {
    table += Row(hub, name_width);
    notes += Notes(hub, hubs.size() == 1);
  }
  return notes.empty() ? table : table + "\n" + notes;
}

}  // namespace

Status RunStatus(const Arguments& arguments) {
  const auto cluster = ClusterFolder::Load(arguments.dir);
  HW_TRY(cluster);
  const auto regions = cluster->Select(arguments.region);
  HW_TRY(regions);
  const bool redraw = arguments.follow && ::isatty(STDOUT_FILENO) != 0;
  for (;; std::this_thread::sleep_for(std::chrono::seconds(1))) {
    const std::vector<Json> hubs = AskHubs(*cluster, *regions, arguments.timeout_s);
    if (arguments.json) {
      for (const Json& hub : hubs) fmt::print("{}\n", OneLine(hub));
    } else {
      fmt::print("{}run {}\n{}", redraw ? "\x1b[H\x1b[2J" : "", cluster->config.run, Table(hubs));
    }
    if (arguments.follow) continue;
    if (std::ranges::all_of(hubs, [](const Json& hub) { return hub.contains("error"); })) {
      return Error{ErrorCode::kUnavailable,
                   "no hub answered; `headwater up` or `headwater serve` starts them"};
    }
    return {};
  }
}

}  // namespace headwater
