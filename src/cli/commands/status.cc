// `headwater status`.
#include <unistd.h>

#include <thread>

#include "admin/hub_finder.h"
#include "base/try.h"
#include "cli/commands/commands.h"
#include "cli/output.h"
#include "cli/status_text.h"
#include "monitor/files_in_force.h"

namespace headwater {
namespace {

struct Arguments : ReaderArguments {
  bool json = false;
  bool follow = false;
};

std::string JsonLines(const proto::Picture& picture, bool only_self) {
  const Diagnosis diagnosis = Diagnose(picture);
  const Json cluster = ClusterJson(diagnosis);
  std::string lines;
  for (int id = 0; id < picture.regions_size(); ++id) {
    if (only_self ? std::cmp_not_equal(id, picture.self()) : picture.regions(id).removed())
      continue;
    Json hub = HubJson(picture, id, diagnosis);
    if (picture.regions(id).has_hub()) hub["cluster"] = cluster;
    lines += OneLine(hub) + "\n";
  }
  return lines;
}

std::string Silence(const ClusterFolder& cluster, const std::vector<RegionId>& regions,
                    const HubFinder& finder, bool json) {
  std::string lines;
  for (const RegionId id : regions) {
    const std::string& name = cluster.config.regions[id].name;
    const std::string trouble = finder.Trouble(id);
    if (trouble.empty()) continue;
    lines += json ? OneLine({{"region", name}, {"error", trouble}})
                  : fmt::format("{} is unreachable: {}", name, Printable(trouble));
    lines += "\n";
  }
  return lines;
}

Status RunStatus(const Arguments& arguments) {
  const auto cluster = ClusterFolder::Load(arguments.dir, arguments.credential);
  HW_TRY(cluster);
  const auto regions = cluster->Select(arguments.region);
  HW_TRY(regions);
  const bool one = !arguments.region.empty();
  const bool redraw = arguments.follow && !arguments.json && ::isatty(STDOUT_FILENO) != 0;
  HubFinder finder(*cluster, *regions, FromSeconds(arguments.timeout_s));
  for (;; std::this_thread::sleep_for(std::chrono::seconds(1))) {
    auto picture = finder.Look(one              ? proto::Look::OWN_SITES
                               : arguments.json ? proto::Look::ALL_SITES
                                                : proto::Look::TROUBLED_SITES,
                               /*once=*/arguments.follow);
    if (picture) NoteUncopied(cluster->config, *picture);
    fmt::print("{}{}", redraw ? "\x1b[H\x1b[2J" : "",
               !picture         ? Silence(*cluster, *regions, finder, arguments.json)
               : arguments.json ? JsonLines(*picture, one)
                                : StatusText(*picture, one));
    if (arguments.follow) continue;
    if (picture) return {};
    return Error{ErrorCode::kUnavailable,
                 "no hub answered; start them, or open their site_address to this machine"};
  }
}

}  // namespace

void AddStatus(CommandLine& line) {
  auto [command, arguments] = line.Add(
      "status", RunStatus, "Say whether the model advances, and if not, why", "my-run --watch");
  AddReaderOptions(command, arguments);
  command.Add("--json", &arguments.json, "One object a line, for each hub");
  command.Add("--watch", &arguments.follow, "Again every second");
}

}  // namespace headwater
