// A picture as JSON, for `headwater status --json` and the page. docs/reference.md lists the
// fields.
#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "monitor/diagnosis.h"

namespace headwater {

using Json = nlohmann::ordered_json;

inline std::string OneLine(const Json& json) {
  return json.dump(-1, ' ', false, Json::error_handler_t::replace);
}

// What one region's hub says of itself.
Json HubJson(const proto::Picture& picture, std::uint32_t region);
// With what follows from the other hubs' words too.
Json HubJson(const proto::Picture& picture, std::uint32_t region, const Diagnosis& diagnosis);
Json ClusterJson(const Diagnosis& diagnosis);
// The loss and size at each recent version, oldest first.
Json VersionsJson(const proto::RunHealth& health);
Json EvaluatedLossesJson(const proto::RunHealth& health);

}  // namespace headwater
