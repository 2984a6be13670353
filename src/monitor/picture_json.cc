#include "monitor/picture_json.h"

#include <fmt/format.h>

#include <numeric>

#include "base/convert.h"
#include "monitor/health_notes.h"
#include "monitor/summary.h"

namespace headwater {
namespace {

template <typename T>
Json OrNull(bool has, const T& value) {
  return has ? Json(value) : Json();
}

template <typename T>
Json OrNull(const std::optional<T>& value) {
  return value ? Json(*value) : Json();
}

// So that a budget of 7.7 isn't shown as 7.699999809.
double Short(double value) { return std::stod(fmt::format("{:.6g}", value)); }

template <typename Message>
Json HealthJson(const Message& message, Json json = Json::object()) {
  json["loss"] = OrNull(message.has_loss(), Short(message.loss()));
  json["size"] = OrNull(message.size() > 0, Short(message.size()));
  return json;
}

void AddHealth(const proto::RunHealth::Region* found, Json& json) {
  const auto& health = found != nullptr ? *found : proto::RunHealth::Region::default_instance();
  json.update(HealthJson(health));
  json["far_loss"] = OrNull(health.has_far_loss(), Short(health.far_loss()));
  Json& outliers = json["outliers"] = Json::array();
  for (const proto::Outlier& site : health.outliers()) {
    outliers.push_back(HealthJson(site, {{"site", site.name()}}));
  }
}

Json SpikeJson(const Diagnosis& diagnosis) {
  if (!diagnosis.spike) return {};
  const proto::RunHealth::Spike& spike = *diagnosis.spike;
  return {{"since_version", spike.since()},
          {"usual_loss", Short(spike.usual_loss())},
          {"loss", Short(spike.loss())},
          {"last_good_kept_version", OrNull(diagnosis.good_version)}};
}

// A value that isn't finite is printed as null.
Json FigureJson(const proto::RunHealth::Figure& figure) {
  return {{"version", figure.version()}, {"value", figure.value()}};
}

Json FiguresJson(const Diagnosis& diagnosis) {
  Json figures = Json::object();
  for (const proto::RunHealth::Figure& each : diagnosis.figures)
    figures[each.name()] = FigureJson(each);
  return figures;
}

void AddSites(const proto::HubSummary& hub, Json& json) {
  json["round"] = hub.round();
  for (std::size_t state = 0; state < kSiteStates.size(); ++state) {
    json["site_counts"][std::string(kSiteStates.at(state))] =
        hub.site_counts(static_cast<int>(state));
  }
  json["sites_omitted"] = std::accumulate(hub.site_counts().begin(), hub.site_counts().end(),
                                          -std::int64_t{hub.sites_size()});
  Json& sites = json["sites"] = Json::array();
  for (const proto::SiteSummary& site : hub.sites()) {
    sites.push_back({{"name", site.name()},
                     {"state", kSiteStates.at(site.state())},
                     {"reason", site.reason()},
                     {"tokens", site.tokens()},
                     {"refused_tokens", site.refused_tokens()},
                     {"agreement", site.has_agreement() ? Json(site.agreement()) : Json()}});
    sites.back().update(HealthJson(site));
  }
}

void AddMachines(const proto::Picture& picture, const proto::HubSummary& hub, Json& json) {
  json["stripes"] = picture.stripes();
  json["stripes_up"] = StripesUp(hub);
  json["spares_up"] = SparesUp(hub);
  json["machine"] = hub.machine();
  for (const proto::MachineSummary& machine : hub.machines()) {
    json["machines"].push_back(
        {{"stripe", OrNull(machine.has_stripe(), machine.stripe())}, {"up", machine.up()}});
  }
  json["metrics_address"] = hub.metrics_address();
}

}  // namespace

Json HubJson(const proto::Picture& picture, std::uint32_t region) {
  const proto::Picture::Region& entry = picture.regions(static_cast<int>(region));
  if (!entry.has_hub()) return {{"region", entry.name()}, {"error", entry.error()}};
  const proto::HubSummary& hub = entry.hub();
  Json json = {{"run", picture.run()},
               {"region", entry.name()},
               {"replica", entry.replica()},
               {"role", RoleOf(picture, region)},
               {"recovered", hub.recovered()},
               {"voting", hub.voting()},
               {"drained", hub.drained()},
               {"frozen", hub.frozen()},
               {"leader", OrNull(hub.has_leader(), NameOf(picture, hub.leader()))},
               {"ledger_size", hub.ledger_size()},
               {"chosen_version", OrNull(hub.has_chosen_version(), hub.chosen_version())},
               {"version", OrNull(hub.has_applied(), hub.applied().number())},
               {"digest", OrNull(hub.has_applied(), FromProto(hub.applied().digest()).Hex())},
               {"version_age_s", Short(hub.version_age_s() + entry.heard_s_ago())},
               {"rebuilt_version", OrNull(hub.has_rebuilt_version(), hub.rebuilt_version())},
               {"fetched_share", OrNull(hub.has_fetched_share(), Short(hub.fetched_share()))},
               {"link_mbit_s", Short(hub.link_mbit_s())},
               {"budget_mbit_s", Short(hub.budget_mbit_s())},
               {"out_mbit_s", Short(hub.out_mbit_s())},
               {"in_mbit_s", Short(hub.in_mbit_s())},
               {"wire_bytes_out", hub.wire_bytes_out()},
               {"wire_bytes_in", hub.wire_bytes_in()},
               {"control_bytes_out", hub.control_bytes_out()},
               {"control_bytes_in", hub.control_bytes_in()},
               {"trained_tokens_s", Short(hub.trained_tokens_s())},
               {"waiting_for", hub.waiting_for()},
               {"refused_change", hub.refused_change()},
               {"heard_s_ago", Short(entry.heard_s_ago())}};
  const proto::Build& build = hub.build();
  json["build"] = {{"release", build.release()},
                   {"commit", build.commit()},
                   {"site_protocol", build.site_protocol()},
                   {"hub_protocol", build.hub_protocol()},
                   {"format", build.format()}};
  AddMachines(picture, hub, json);
  AddSites(hub, json);
  AddHealth(HealthOf(picture.health(), region), json);
  return json;
}

Json HubJson(const proto::Picture& picture, std::uint32_t region, const Diagnosis& diagnosis) {
  Json json = HubJson(picture, region);
  const proto::Picture::Region& entry = picture.regions(static_cast<int>(region));
  if (entry.has_hub()) json["lag"] = OrNull(LagOf(entry.hub(), diagnosis));
  return json;
}

Json ClusterJson(const Diagnosis& diagnosis) {
  Json notes = Json::array();
  for (const Note& note : diagnosis.notes) {
    notes.push_back({{"region", OrNull(!note.region.empty(), note.region)}, {"text", note.text}});
  }
  return HealthJson(diagnosis.newest,
                    {{"state", diagnosis.state},
                     {"why", diagnosis.why},
                     {"action", diagnosis.action},
                     {"version", OrNull(diagnosis.version)},
                     {"version_age_s", OrNull(diagnosis.version_age_s.has_value(),
                                              Short(diagnosis.version_age_s.value_or(0)))},
                     {"leader", OrNull(diagnosis.leader)},
                     {"replicas", diagnosis.replicas},
                     {"voting", diagnosis.voting},
                     {"working_sites", diagnosis.working_sites},
                     {"period_s", OrNull(diagnosis.period_s > 0, Short(diagnosis.period_s))},
                     {"goodput_tokens_s", Short(diagnosis.goodput_tokens_s)},
                     {"trained_tokens_s", Short(diagnosis.trained_tokens_s)},
                     {"evaluated", FiguresJson(diagnosis)},
                     {"spike", SpikeJson(diagnosis)},
                     {"in_doubt", diagnosis.in_doubt},
                     {"last_good_kept_version", OrNull(diagnosis.good_version)},
                     {"notes", std::move(notes)}});
}

Json EvaluatedLossesJson(const proto::RunHealth& health) {
  Json losses = Json::array();
  for (const proto::RunHealth::Figure& loss : health.losses()) losses.push_back(FigureJson(loss));
  return losses;
}

Json VersionsJson(const proto::RunHealth& health) {
  Json versions = Json::array();
  for (const proto::RunHealth::Point& point : health.recent()) {
    versions.push_back(HealthJson(point, {{"version", point.version()}}));
  }
  return versions;
}

}  // namespace headwater
