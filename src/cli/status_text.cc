#include "cli/status_text.h"

#include <algorithm>
#include <array>
#include <map>

#include "cli/output.h"
#include "monitor/builds.h"
#include "monitor/diagnosis.h"
#include "monitor/health_notes.h"
#include "monitor/summary.h"
#include "monitor/survey.h"

namespace headwater {
namespace {

using proto::SiteSummary;
using Row = std::vector<std::string>;

// Names and roles are set left, and numbers right.
constexpr std::size_t kTextColumns = 2;

std::string Short(double value) {
  constexpr std::array kUnits{"", "k", "M", "G"};
  std::size_t unit = 0;
  for (; value >= 999.5 && unit + 1 < kUnits.size(); ++unit) value /= 1000;
  return fmt::format("{:.3g}{}", value, kUnits.at(unit));
}

std::string HealthLine(const Diagnosis& found) {
  if (found.newest.size() == 0 && !found.newest.has_loss()) return "";
  const std::string loss =
      found.newest.has_loss()
          ? fmt::format("Sites report a loss of {:.4g} on their own weights{}", found.newest.loss(),
                        found.spike      ? ", in a SPIKE"
                        : found.in_doubt ? ", but the versions are in DOUBT"
                                         : "")
          : "No site reports its loss";
  return fmt::format("{}. Updates are of size {:.3g} a step.\n", loss, found.newest.size());
}

std::string FigureLines(const Diagnosis& found) {
  std::map<std::uint64_t, std::vector<std::string>, std::greater<>> by_version;
  for (const proto::RunHealth::Figure& figure : found.figures) {
    by_version[figure.version()].push_back(
        fmt::format("{} {:.4g}", Printable(figure.name()), figure.value()));
  }
  std::string text;
  for (const auto& [version, figures] : by_version)
    text += fmt::format("Version {} was evaluated: {}.\n", version, fmt::join(figures, ", "));
  return text;
}

// Empty if every region votes.
std::string VotersLine(const proto::Picture& picture) {
  std::vector<std::string> names;
  for (const proto::Picture::Region& region : picture.regions()) {
    if (region.replica()) names.push_back(Printable(region.name()));
  }
  if (std::cmp_equal(names.size(), picture.regions_size())) return "";
  return fmt::format("Voters: {}.\n", fmt::join(names, ", "));
}

std::string Headline(const proto::Picture& picture, const Diagnosis& found) {
  std::string text = fmt::format("Run {} is {}", picture.run(),
                                 found.state == "stalled" ? "STALLED" : found.state);
  if (found.version) text += fmt::format(": version {}", *found.version);
  if (found.version_age_s) text += fmt::format(", {:.1f} s old", *found.version_age_s);
  if (found.state == "advancing" && found.period_s > 0) {
    text += fmt::format(", one every {:.1f} s", found.period_s);
  }
  text = Printable(text) + ".\n";
  if (!found.why.empty()) {
    text += fmt::format("  Why: {}\n  Do:  {}\n", Printable(found.why), Printable(found.action));
  }
  return text +
         fmt::format(
             "{}, and {} of {} replicas vote. Goodput {} tokens/s, with {} site{} training.\n",
             found.leader ? "Led by " + Printable(*found.leader) : "No hub leads", found.voting,
             found.replicas, Short(found.goodput_tokens_s), found.working_sites,
             found.working_sites == 1 ? "" : "s") +
         VotersLine(picture) + HealthLine(found) + FigureLines(found);
}

Row RowOf(const proto::Picture& picture, std::uint32_t id, const Diagnosis& found, bool striped) {
  const proto::Picture::Region& region = picture.regions(static_cast<int>(id));
  Row row{Printable(region.name()), RoleOf(picture, id)};
  if (!region.has_hub()) return row;
  const proto::HubSummary& hub = region.hub();
  const std::optional<std::uint64_t> lag = LagOf(hub, found);
  row.push_back(lag ? fmt::to_string(std::max(hub.applied().number(), hub.rebuilt_version()))
                    : "-");
  row.push_back(lag ? fmt::to_string(*lag) : "-");
  if (striped) {
    row.push_back(fmt::format("{}/{}", StripesUp(hub), picture.stripes()));
    row.push_back(fmt::to_string(SparesUp(hub)));
  }
  row.push_back(fmt::to_string(WorkingSites(hub.site_counts())));
  for (const auto state : {SiteSummary::SLOW, SiteSummary::REMOVED, SiteSummary::REFUSED}) {
    row.push_back(fmt::to_string(hub.site_counts(state)));
  }
  for (const float mbit_s : {hub.out_mbit_s(), hub.in_mbit_s()}) {
    row.push_back(fmt::format("{:.0f}%", 100 * mbit_s / hub.budget_mbit_s()));
  }
  row.push_back(fmt::format("{:.6g}", hub.budget_mbit_s()));
  const proto::RunHealth::Region* health = HealthOf(picture.health(), id);
  row.push_back(health != nullptr && health->has_loss() ? fmt::format("{:.4g}", health->loss())
                                                        : "-");
  row.push_back(health != nullptr ? fmt::format("{:.3g}", health->size()) : "-");
  return row;
}

std::string Table(const proto::Picture& picture, const Diagnosis& found) {
  const bool striped =
      picture.stripes() > 1 || std::ranges::any_of(picture.regions(), [](const auto& region) {
        return region.hub().machines_size() > 1;
      });
  std::vector<Row> rows{{"region", "role", "version", "lag", "sites", "slow", "removed", "refused",
                         "out", "in", "of Mbit/s", "loss", "size"}};
  if (striped) rows[0].insert(std::ranges::find(rows[0], "sites"), {"stripes", "spares"});
  for (int id = 0; id < picture.regions_size(); ++id) {
    if (!picture.regions(id).removed()) rows.push_back(RowOf(picture, id, found, striped));
  }
  return Aligned(rows);
}

std::string SiteLines(const std::string& region, proto::HubSummary hub, bool all) {
  if (!all) KeepTroubledSites(hub, Survey::kTroubledSites);
  std::int64_t unlisted = 0;
  for (const auto state :
       {SiteSummary::REFUSED, SiteSummary::HUNG, SiteSummary::SLOW, SiteSummary::REMOVED,
        SiteSummary::JOINING, SiteSummary::QUARANTINED, SiteSummary::WAITING}) {
    unlisted += hub.site_counts(state);
  }
  std::string text;
  for (const SiteSummary& site : hub.sites()) {
    unlisted -= site.state() == SiteSummary::TRAINING ? 0 : 1;
    text += Printable(fmt::format("{}: site {} is {}, with {} tokens applied{}{}", region,
                                  site.name(), kSiteStates.at(site.state()), site.tokens(),
                                  site.reason().empty() ? "" : ": ", site.reason())) +
            "\n";
  }
  if (unlisted <= 0) return text;
  return text + fmt::format("{0}: {1} more aren't training normally; --region {0} lists them\n",
                            Printable(region), unlisted);
}

}  // namespace

std::string Aligned(const std::vector<Row>& rows) {
  std::vector<std::size_t> widths(rows.front().size());
  for (const Row& row : rows) {
    for (std::size_t at = 0; at < row.size(); ++at)
      widths[at] = std::max(widths[at], row[at].size());
  }
  std::string text;
  for (const Row& row : rows) {
    for (std::size_t at = 0; at < row.size(); ++at) {
      text += at < kTextColumns ? fmt::format("{:<{}}", row[at], widths[at])
                                : fmt::format("{:>{}}", row[at], widths[at]);
      text += at + 1 < row.size() ? "  " : "\n";
    }
  }
  return text;
}

std::string StatusText(const proto::Picture& picture, bool own_sites) {
  const Diagnosis found = Diagnose(picture);
  std::string notes;
  for (const Note& note : found.notes) {
    notes +=
        Printable(fmt::format("{}: {}", note.region.empty() ? "run" : note.region, note.text)) +
        "\n";
  }
  for (int id = 0; id < picture.regions_size(); ++id) {
    const proto::Picture::Region& region = picture.regions(id);
    if (!region.has_hub()) continue;
    notes +=
        SiteLines(region.name(), region.hub(), own_sites && std::cmp_equal(id, picture.self()));
  }
  return fmt::format("{}\n{}{}{}", Headline(picture, found) + BuildLines(picture),
                     Table(picture, found), notes.empty() ? "" : "\n", notes);
}

}  // namespace headwater
