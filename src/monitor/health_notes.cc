#include "monitor/health_notes.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

namespace headwater {
namespace {

// Among a run's many sites, two have one hash in common by chance now and then.
constexpr int kCommonBatches = 2;
constexpr std::size_t kMostNamed = 6;

// One clause for each reason to doubt the newest versions.
std::vector<std::string> Doubts(const proto::Picture& picture) {
  const proto::RunHealth& health = picture.health();
  std::vector<std::string> doubts;
  if (health.has_worsening()) {
    const proto::RunHealth::Worsening& found = health.worsening();
    doubts.push_back(fmt::format("version {} has an evaluated loss of {:.4g}",
                                 found.newest().version(), found.newest().value()));
    if (found.has_lowest()) {
      doubts.back() += fmt::format(", where version {} had {:.4g}", found.lowest().version(),
                                   found.lowest().value());
    }
  }
  if (health.has_spike()) {
    doubts.push_back(fmt::format("the loss has spiked since version {}, from {:.4g} to {:.4g}",
                                 health.spike().since(), health.spike().usual_loss(),
                                 health.spike().loss()));
  }
  for (const proto::RunHealth::Region& region : health.regions()) {
    if (!region.has_far_loss()) continue;
    doubts.push_back(fmt::format("the loss in {} is {:.4g}, far above the others' or its own past",
                                 NameOf(picture, region.id()), region.far_loss()));
  }
  if (health.has_leap()) {
    doubts.push_back(fmt::format("the updates in version {} were far larger than those before it",
                                 health.leap()));
  }
  return doubts;
}

std::string WayBack(const proto::RunHealth& health) {
  if (!health.has_good_version()) return "No kept version is known to be good";
  return fmt::format(
      "The last good kept version is {0}, {1}: mend the cause, then `headwater restore DIR {0}`",
      health.good_version(),
      health.has_good_loss() ? fmt::format("with an evaluated loss of {:.4g}", health.good_loss())
                             : "by the losses that sites reported from it");
}

std::string Describe(const proto::Outlier& site, const proto::RunHealth::Region& region) {
  const std::string loss = site.has_loss()
                               ? fmt::format("a loss of {:.4g} (the region's is {:.4g}) and ",
                                             site.loss(), region.loss())
                               : "";
  return fmt::format("site {} stands out, with {}updates of {:.3g} a step (usual: {:.3g})",
                     site.name(), loss, site.size(), region.size());
}

// Each group is a site, and the later ones that have its batches.
std::map<std::size_t, std::vector<std::string>> GroupByBatches(const proto::Picture& picture) {
  std::map<std::size_t, std::vector<std::string>> groups;
  std::map<std::uint32_t, std::size_t> group_of;
  for (const proto::Picture::Region& region : picture.regions()) {
    for (const proto::SiteBatches& site : region.hub().batches()) {
      std::map<std::size_t, int> common;
      for (const std::uint32_t hash : site.hashes()) {
        if (const auto known = group_of.find(hash); known != group_of.end())
          ++common[known->second];
      }
      // A site that only ever repeats one step has only one hash.
      const int enough = std::min(kCommonBatches, site.hashes_size());
      const auto twin =
          std::ranges::find_if(common, [&](const auto& each) { return each.second >= enough; });
      const std::size_t group = twin == common.end() ? groups.size() : twin->first;
      groups[group].push_back(fmt::format("{} of {}", site.name(), region.name()));
      for (const std::uint32_t hash : site.hashes()) group_of.try_emplace(hash, group);
    }
  }
  return groups;
}

}  // namespace

std::string DoubtOf(const proto::Picture& picture) {
  const std::vector<std::string> doubts = Doubts(picture);
  if (doubts.empty()) return "";
  return fmt::format(
      "{}. {}{}", fmt::join(doubts, "; "),
      picture.health().has_worsening()
          ? ""
          : "The newest versions may be far worse than the sites' loss shows. If the data was "
            "changed on purpose, `headwater accept-loss DIR` ends this doubt. ",
      WayBack(picture.health()));
}

std::vector<Note> HealthNotes(const proto::Picture& picture) {
  std::vector<Note> notes;
  const proto::RunHealth& health = picture.health();
  for (auto& [group, names] : GroupByBatches(picture)) {
    if (names.size() < 2) continue;
    if (const std::size_t count = names.size(); count > kMostNamed + 1) {
      names.resize(kMostNamed);
      names.push_back(fmt::format("{} more", count - kMostNamed));
    }
    notes.push_back(
        {"", fmt::format("sites {} and {} send the same work, so together they are no "
                         "better than one. Give each its own data, such as by "
                         "taking it from site.batches",
                         fmt::join(names.begin(), names.end() - 1, ", "), names.back())});
  }
  for (const proto::RunHealth::Region& region : health.regions()) {
    for (const proto::Outlier& site : region.outliers()) {
      notes.push_back({NameOf(picture, region.id()), Describe(site, region)});
    }
  }
  for (const std::uint32_t region : health.quarantined_regions()) {
    if (std::cmp_less(region, picture.regions_size()) &&
        picture.regions(static_cast<int>(region)).removed())
      continue;
    notes.push_back(
        {NameOf(picture, region),
         "it is quarantined, so its work doesn't count; `headwater release` ends that"});
  }
  if (health.milestones_are_full()) {
    notes.push_back({"",
                     "`keep_every_tokens` has pinned as many versions as it may, and pins no "
                     "more. Export and unpin some of those that `headwater history` lists"});
  }
  return notes;
}

const proto::RunHealth::Region* HealthOf(const proto::RunHealth& health, std::uint32_t region) {
  const auto found = std::ranges::find(health.regions(), region, &proto::RunHealth::Region::id);
  return found == health.regions().end() ? nullptr : &*found;
}

}  // namespace headwater
