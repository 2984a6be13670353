#include "wan/control.h"

#include <spdlog/fmt/fmt.h>

#include <stdexcept>
#include <string>

namespace headwater::wan {
namespace {

using Json = nlohmann::json;

double NumberAt(const Json& object, const char* key, double least, double most) {
  const Json& value = object.at(key);
  if (value.is_number() && value >= least && value <= most) return value;
  throw std::invalid_argument(fmt::format("{} must be a number from {} to {}", key, least, most));
}

RegionId RegionOf(const Json& value, const Network& network) {
  if (value.is_number_unsigned() && value < network.regions()) return value.get<std::uint32_t>();
  throw std::invalid_argument(fmt::format("a region must be from 0 to {}", network.regions() - 1));
}

Cuts CutsOf(const Json& pairs, const Network& network) {
  Cuts cuts;
  for (const Json& pair : pairs.get_ref<const Json::array_t&>()) {
    if (pair.size() != 2) throw std::invalid_argument("a cut must be [from, to]");
    cuts.emplace(RegionOf(pair.at(0), network), RegionOf(pair.at(1), network));
  }
  return cuts;
}

void Apply(const Json& command, Network& network) {
  const std::string verb = command.is_object() && command.size() == 1 ? command.begin().key() : "";
  if (verb == "link") {
    const Json& link = command.front();
    network.SetLink(RegionOf(link.at("region"), network),
                    {.mbit_s = NumberAt(link, "mbit_s", 0.001, 1e6),
                     .loss_percent = NumberAt(link, "loss_percent", 0, 100)});
  } else if (verb == "rtt") {
    const Json& rtt = command.front();
    network.SetRoundTrip(RegionOf(rtt.at("a"), network), RegionOf(rtt.at("b"), network),
                         FromSeconds(NumberAt(rtt, "ms", 0, 60'000) / 1000));
  } else if (verb == "cuts") {
    network.SetCuts(CutsOf(command.front(), network));
  } else {
    throw std::invalid_argument("a command is an object with one key: link, rtt or cuts");
  }
}

}  // namespace

Status ApplyCommand(std::string_view line, Network& network) {
  try {
    Apply(Json::parse(line), network);
    return {};
  } catch (const std::exception& error) {
    return Error{ErrorCode::kInvalid, fmt::format("bad command {:.200}: {}", line, error.what())};
  }
}

Json CountersJson(const std::vector<Counters>& regions) {
  Json all = Json::array();
  for (const Counters& counters : regions) {
    Json histogram = Json::object();
    for (const auto& [wait_ms, packets] : counters.packets_by_wait_ms) {
      histogram[std::to_string(wait_ms)] = packets;
    }
    all.push_back({{"offered_out", counters.offered_out},
                   {"offered_in", counters.offered_in},
                   {"bytes_out", counters.bytes_out},
                   {"bytes_in", counters.bytes_in},
                   {"dropped", counters.dropped},
                   {"queue_ms", ToSeconds(counters.longest_wait) * 1000},
                   {"queue_hist", std::move(histogram)}});
  }
  return all;
}

}  // namespace headwater::wan
