#include "monitor/builds.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <vector>

#include "base/printable.h"
#include "net/protocols.h"
#include "store/records.h"

namespace headwater {
namespace {

using Region = proto::Picture::Region;

std::uint32_t NumberOf(std::string_view protocol) {
  return static_cast<std::uint32_t>(
      std::stoul(std::string(protocol.substr(protocol.find('/') + 1))));
}

proto::Build& Own() {
  // Threads may still report while the process exits.
  static proto::Build* const own = [] {
    auto* build = new proto::Build;
    build->set_site_protocol(NumberOf(kSiteProtocol));
    build->set_hub_protocol(NumberOf(kHubProtocol));
    build->set_format(kFormatVersion);
    return build;
  }();
  return *own;
}

// The names of the regions that answered, by what `describe` says of their builds.
template <typename Describe>
auto RegionsBy(const proto::Picture& picture, const Describe& describe) {
  std::map<decltype(describe(OwnBuild())), std::vector<std::string>> regions;
  for (const Region& region : picture.regions()) {
    if (region.hub().has_build()) regions[describe(region.hub().build())].push_back(region.name());
  }
  return regions;
}

}  // namespace

void NameOwnBuild(const std::string& release, const std::string& commit) {
  Own().set_release(release);
  Own().set_commit(commit);
}

const proto::Build& OwnBuild() { return Own(); }

std::string BuildText(const proto::Build& build) {
  return fmt::format("{} (commit {}, site protocol {}, hub protocol {}, format {})",
                     build.release(), build.commit(), build.site_protocol(), build.hub_protocol(),
                     build.format());
}

std::string BuildLines(const proto::Picture& picture) {
  auto builds = RegionsBy(picture, BuildText);
  builds.try_emplace(BuildText(OwnBuild()), std::vector<std::string>{"this command"});
  std::string lines;
  for (const auto& [build, names] : builds) {
    const std::string whose = builds.size() == 1 ? "" : fmt::format(": {}", fmt::join(names, ", "));
    lines += Printable(fmt::format("Build {}{}.", build, whose)) + "\n";
  }
  return lines;
}

std::string HubProtocolMismatch(const proto::Picture& picture) {
  std::vector<std::string> sides;
  for (const auto& [protocol, names] :
       RegionsBy(picture, [](const proto::Build& build) { return build.hub_protocol(); })) {
    sides.push_back(fmt::format("{} at {}", protocol, fmt::join(names, ", ")));
  }
  if (sides.size() < 2) return "";
  return fmt::format("hubs can't work together, as their hub protocol is {}",
                     fmt::join(sides, ", but "));
}

std::string HiddenByProtocol(const proto::Picture& picture) {
  const proto::HubSummary& own = picture.regions(static_cast<int>(picture.self())).hub();
  std::vector<std::string> names;
  for (const Region& region : picture.regions()) {
    const auto refuses = [&region](const proto::RefusalSummary& refused) {
      return refused.peer() == region.name() && IsOtherProtocol(refused.cause());
    };
    if (!region.has_hub() &&
        (IsOtherProtocol(region.error()) || std::ranges::any_of(own.refused_peers(), refuses))) {
      names.push_back(region.name());
    }
  }
  return fmt::to_string(fmt::join(names, ", "));
}

}  // namespace headwater
