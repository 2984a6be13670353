#include "reader/service/status_json.h"

#include <nlohmann/json.hpp>

namespace headwater {

std::string StatusJson(const HubStatus& status, const ClusterConfig& config) {
  using Json = nlohmann::ordered_json;
  Json sites = Json::array();
  for (const SiteStatus& site : status.region.sites) {
    sites.push_back({{"name", site.name},
                     {"state", site.state},
                     {"reason", site.reason},
                     {"tokens", site.tokens}});
  }
  const RegionConfig& region = config.regions.at(status.self);
  const Json json = {
      {"run", config.run},
      {"region", region.name},
      {"replica", region.replica},
      {"recovered", status.recovered},
      {"voting", status.voting},
      {"leader", status.leader ? Json(config.regions.at(*status.leader).name) : Json()},
      {"ledger_size", status.ledger_size},
      {"chosen_version", status.chosen_version ? Json(*status.chosen_version) : Json()},
      {"version", status.applied ? Json(status.applied->number) : Json()},
      {"digest", status.applied ? Json(status.applied->digest.Hex()) : Json()},
      {"version_age_s", status.version_age_s},
      {"link_mbit_s", status.link_mbit_s},
      {"budget_mbit_s", region.budget_mbit_s},
      {"waiting_for", status.waiting_for},
      {"round", status.region.round},
      {"sites", std::move(sites)}};
  return json.dump(-1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace headwater
