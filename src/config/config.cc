#include "config/config.h"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <regex>
#include <set>

#include "base/try.h"
#include "config/least_budget.h"
#include "config/toml_section.h"

namespace headwater {
namespace {

using toml_input::Mistake;
using toml_input::Section;

constexpr std::size_t kMaxKeyDots = 10'000;
constexpr std::size_t kMaxNameBytes = 63;
constexpr std::size_t kMaxAddressBytes = 260;

bool IsAddress(const std::string& text) {
  static const std::regex kAddress(R"(([A-Za-z0-9._-]+|\[[0-9A-Fa-f:.]+\]):([1-9][0-9]{0,4}))");
  std::smatch match;
  return text.size() <= kMaxAddressBytes && std::regex_match(text, match, kAddress) &&
         std::stoi(match[2]) <= 65535;
}

bool IsDigest(const std::string& text) {
  return text.size() == 32 && text.find_first_not_of("0123456789abcdef") == std::string::npos;
}

template <typename T, typename Field>
void Set(Field& field, const std::optional<T>& value) {
  if (value) field = *value;
}

std::string NameRule() { return fmt::format("a quoted name of {}", kNameRule); }

void ReadIdentity(const Section& top, ClusterConfig& config) {
  config.run = top.Require<std::string>("run", NameRule(), IsName);
  Set(config.id,
      top.Get<std::string>("id", "the 32 hex digits that `headwater init` wrote", IsDigest));
  Set(config.revoked,
      top.Get<std::string>("revoked", "the text that `headwater init --credentials-from` wrote",
                           [](const std::string& /*text*/) { return true; }));
}

void ReadPromises(const toml::table& table, Mistake& mistake, ClusterConfig& config) {
  const Section section(table, "[promises]", mistake, {"max_staleness", "silence_s"});
  Set(config.max_staleness,
      section.Between<std::uint64_t>(
          "max_staleness", 2, 1000,
          ": regions train while versions commit, so even a punctual delta is a version stale, "
          "and one that just misses a cut is two"));
  if (const auto seconds = section.Between("silence_s", 0.1, 86'400.0)) {
    config.silence = FromSeconds(*seconds);
  }
}

void ReadBeat(const Section& section, ClusterConfig& config) {
  const toml::node* node = section.Find("beat");
  if (node == nullptr) return;
  const double seconds = node->value_or(0.0);
  const std::string word = node->value_or(std::string());
  if (word == "adaptive") {
    config.beat = BeatKind::kAdaptive;
  } else if (word == "fastest") {
    config.beat = BeatKind::kFastest;
  } else if (seconds >= 0.001 && seconds <= 86'400) {
    config.beat = BeatKind::kFixed;
    config.beat_period = FromSeconds(seconds);
  } else {
    section.Refuse("beat", R"("adaptive", "fastest" or unquoted seconds from 0.001 to 86400)");
  }
}

void ReadHub(const toml::table& table, Mistake& mistake, ClusterConfig& config) {
  const Section section(
      table, "[hub]", mistake,
      {"wan_bits", "lan_bits", "model_bits", "beat", "round_steps", "outer_rate", "outer_momentum",
       "own_share", "checkpoint_every", "history", "keep_every_tokens", "stripes", "takeover_s"});
  config.wan_bits =
      section.Get<double>("wan_bits", "a number from 0.25 to 4, or 8, or 32", ValidWanBits);
  ReadBeat(section, config);
  const auto round_steps = section.Between<std::uint32_t>("round_steps", 1, 100'000);
  Set(config.round_steps, round_steps);
  config.quick_rounds = !round_steps;
  Set(config.outer_rate, section.Between("outer_rate", 0.001F, 2.0F));
  Set(config.outer_momentum, section.Between("outer_momentum", 0.0F, 0.999F));
  Set(config.own_share, section.Between("own_share", 0.0F, 1.0F));
  Set(config.checkpoint_every, section.Between<std::uint64_t>("checkpoint_every", 1, 100'000));
  Set(config.history, section.Between<std::uint32_t>("history", 0, kMaxHistory));
  config.keep_every_tokens = section.Between<std::uint64_t>("keep_every_tokens", 1, 1e18);
  Set(config.stripes, section.Between<std::uint32_t>("stripes", 1, kMaxStripes));
  Set(config.lan_bits, section.Get<int>("lan_bits", "4, 5, 8 or 32", ValidLanBits));
  if (config.lan_bits == 32) config.model_bits = 32;
  Set(config.model_bits, section.Get<int>("model_bits", "2, 4, 5, 8 or 32", ValidModelBits));
  if (const auto seconds = section.Between("takeover_s", 1.0, 86'400.0)) {
    config.takeover = FromSeconds(*seconds);
  }
}

// What no two regions may share. Other addresses may repeat, since each is dialled only inside its
// region.
struct Taken {
  std::set<std::string> names;
  std::set<std::string> hub_addresses;
};

// `in_region` holds the addresses of the region's earlier machines.
MachineConfig ReadMachine(const Section& section, bool has_peers, std::set<std::string>& in_region,
                          std::set<std::string>& hub_addresses) {
  const auto read = [&](std::string_view key, bool required) {
    constexpr std::string_view kAddress = R"("host:port", with a port from 1 to 65535)";
    std::string address = required
                              ? section.Require<std::string>(key, kAddress, IsAddress)
                              : section.Get<std::string>(key, kAddress, IsAddress).value_or("");
    if (!address.empty() && !in_region.insert(address).second) {
      section.Refuse(key, "unlike the region's other addresses; give it another port");
    }
    return address;
  };
  const auto unshared = [&](std::string_view key) {
    return section.Get<std::string>(key, R"("host:port")", IsAddress);
  };
  MachineConfig machine{.hub_address = read("hub_address", true),
                        .site_address = read("site_address", true),
                        .peer_address = read("peer_address", has_peers),
                        // Nothing in the run dials these, so every machine may use the same ones.
                        .metrics_address = unshared("metrics_address").value_or(""),
                        .hub_listen = unshared("hub_listen"),
                        .site_listen = unshared("site_listen"),
                        .peer_listen = unshared("peer_listen")};
  if (!hub_addresses.insert(machine.hub_address).second) {
    section.Refuse("hub_address", "unlike every other region's");
  }
  return machine;
}

std::vector<MachineConfig> ReadMachines(const Section& region, std::uint32_t stripes,
                                        Mistake& mistake, std::set<std::string>& hub_addresses) {
  std::set<std::string> in_region;
  const toml::node* node = region.Find("machine");
  if (node == nullptr && stripes == 1)
    return {ReadMachine(region, false, in_region, hub_addresses)};

  const std::size_t count =
      node != nullptr && node->is_array_of_tables() ? node->as_array()->size() : 0;
  if (count < stripes || count > stripes + kMaxSpares) {
    region.Refuse("machine", fmt::format("{} to {} tables, each headed [[region.machine]]: one for "
                                         "each stripe, and then the spares",
                                         stripes, stripes + kMaxSpares));
    return {};
  }
  for (const std::string_view key :
       {"hub_address", "site_address", "metrics_address", "hub_listen", "site_listen"}) {
    if (region.Find(key) != nullptr) region.Refuse(key, "moved into a [[region.machine]] table");
  }
  std::vector<MachineConfig> machines;
  for (const toml::node& table : *node->as_array()) {
    const Section section(*table.as_table(), "[[region.machine]]", mistake,
                          {"hub_address", "site_address", "peer_address", "metrics_address",
                           "hub_listen", "site_listen", "peer_listen"});
    machines.push_back(ReadMachine(section, count > 1, in_region, hub_addresses));
  }
  return machines;
}

SiteCaps ReadCaps(const Section& region) {
  const toml::node* node = region.Find("caps");
  if (node == nullptr) return {};
  SiteCaps caps;
  const toml::table* table = node->as_table();
  if (table != nullptr) {
    for (const auto& [site, cap] : *table)
      caps[std::string(site.str())] = cap.is_number() ? cap.value_or(0.0) : 0;
  }
  if (table == nullptr || !table->is_inline() ||
      !std::ranges::all_of(caps, ValidCap, &SiteCaps::value_type::second)) {
    region.Refuse("caps",
                  fmt::format(R"(like {{ "oslo-1" = 50000 }}, with {} for each site)", kCapRule));
  }
  return caps;
}

RegionConfig ReadRegion(const toml::table& table, std::uint32_t stripes, Mistake& mistake,
                        Taken& taken) {
  const Section section(table, "[[region]]", mistake,
                        {"name", "hub_address", "site_address", "metrics_address", "hub_listen",
                         "site_listen", "machine", "replica", "removed", "budget_mbit_s", "caps"});
  const auto flag = [&](std::string_view key) {
    return section.Get<bool>(key, "true or false", [](bool) { return true; });
  };
  RegionConfig region{.name = section.Require<std::string>("name", NameRule(), IsName),
                      .replica = flag("replica").value_or(taken.names.size() < kMaxVoters),
                      .removed = flag("removed").value_or(false)};
  if (!taken.names.insert(region.name).second)
    section.Refuse("name", "unlike every other region's");
  // A removed region's addresses are free for others.
  std::set<std::string> unused;
  region.machines =
      ReadMachines(section, stripes, mistake, region.removed ? unused : taken.hub_addresses);
  region.budget_mbit_s = section.Require<double>(
      "budget_mbit_s", "the Mbit/s that the hub may use on its WAN link, from 0.001 to 1e7",
      [](double budget) { return budget >= 0.001 && budget <= 1e7; });
  region.caps = ReadCaps(section);
  return region;
}

void CheckBudgets(const toml::array& tables, const ClusterConfig& config, Mistake& mistake) {
  const auto others = std::ranges::count(config.regions, false, &RegionConfig::removed) - 1;
  const double least = LeastBudgetMbitS(static_cast<std::uint32_t>(others), config.stripes);
  for (RegionId id = 0; id < config.regions.size(); ++id) {
    const RegionConfig& region = config.regions[id];
    if (region.removed || region.budget_mbit_s >= least) continue;
    mistake.Note(
        tables[id].source(),
        fmt::format("the budget_mbit_s of '{}' must be at least {}: hubs' own messages "
                    "need {} kbit/s for each other region, and {} more for each further stripe",
                    region.name, least, kLeastKbitSOfHead, kLeastKbitSOfWorker));
  }
}

// Only the ledger knows who was demoted, but no demotion leaves so few.
void CheckRemovals(const toml::array& tables, const ClusterConfig& config, Mistake& mistake) {
  if (std::ranges::count(config.regions, false, &RegionConfig::removed) >= kFewestVoters) return;
  for (const RegionId id : config.replicas()) {
    if (!config.regions[id].removed) continue;
    mistake.Note(tables[id].source(),
                 fmt::format("'{}' can't be removed, as this region votes and fewer than {} would "
                             "remain",
                             config.regions[id].name, kFewestVoters));
  }
}

void ReadRegions(const Section& top, Mistake& mistake, ClusterConfig& config) {
  const toml::node* node = top.Find("region");
  if (node == nullptr || !node->is_array_of_tables() || node->as_array()->size() > kMaxRegions) {
    top.Refuse("region", fmt::format("1 to {} tables, each headed [[region]]", kMaxRegions));
    return;
  }
  Taken taken;
  for (const toml::node& table : *node->as_array()) {
    config.regions.push_back(ReadRegion(*table.as_table(), config.stripes, mistake, taken));
  }
  CheckRemovals(*node->as_array(), config, mistake);
  CheckBudgets(*node->as_array(), config, mistake);
  if (const std::size_t count = config.replicas().size(); count == 0 || count > kMaxVoters) {
    mistake.Note(node->source(),
                 fmt::format("{0} regions are replicas, and 1 to {1} must be; the first {1} are by "
                             "default, so set replica = {2} on some",
                             count, kMaxVoters, count == 0));
  }
}

// toml++ recurses once for each part of a dotted key, and limits only the nesting of values. A key
// ends before a '=' or a ']' on its line, so this counts every such dot and some others.
Status CheckDottedKeys(std::string_view text, const std::string& file) {
  std::size_t dots = 0;
  for (std::size_t number = 1; !text.empty(); ++number) {
    const std::string_view line = text.substr(0, text.find('\n'));
    text.remove_prefix(std::min(line.size() + 1, text.size()));
    const std::size_t end = line.find_last_of("=]");
    if (end != std::string_view::npos) dots += std::ranges::count(line.substr(0, end), '.');
    if (dots <= kMaxKeyDots) continue;
    return Error{ErrorCode::kInvalid,
                 fmt::format("{}:{}: the keys up to here have over {} dots, which no cluster file "
                             "needs",
                             file, number, kMaxKeyDots)};
  }
  return {};
}

}  // namespace

std::vector<MachineId> SearchOrder(std::uint32_t stripe, std::uint32_t stripes,
                                   std::size_t machines) {
  std::vector<MachineId> order{stripe};
  for (MachineId spare = stripes; spare < machines; ++spare) order.push_back(spare);
  for (MachineId other = 0; other < stripes; ++other) {
    if (other != stripe) order.push_back(other);
  }
  return order;
}

bool IsName(const std::string& text) {
  static const std::regex kName("[A-Za-z0-9][A-Za-z0-9._-]*");
  return text.size() <= kMaxNameBytes && std::regex_match(text, kName);
}

Result<ClusterConfig> ParseClusterConfig(std::string_view text, const std::string& file) {
  HW_TRY(CheckDottedKeys(text, file));
  Mistake mistake{.file = file};
  toml::table table;
  try {
    table = toml::parse(text);
  } catch (const toml::parse_error& error) {
    mistake.Note(error.source(),
                 fmt::format("this is not valid TOML in UTF-8: {}", error.description()));
  }
  ClusterConfig config;
  const Section top(
      table, "the top level", mistake,
      {"run", "id", "revoked", "first_weights", "backup", "promises", "hub", "region"});
  ReadIdentity(top, config);
  Set(config.first_weights,
      top.Get<std::string>("first_weights", "the 32 hex digits that `headwater init --from` wrote",
                           IsDigest));
  Set(config.backup,
      top.Get<std::string>("backup", "the 32 hex digits that `headwater init --from-backup` wrote",
                           IsDigest));
  ReadPromises(top.Table("promises"), mistake, config);
  ReadHub(top.Table("hub"), mistake, config);
  ReadRegions(top, mistake, config);
  if (mistake.error) return *mistake.error;
  config.text = text;
  return config;
}

Result<std::string> ReadClusterText(const std::filesystem::path& file) {
  std::error_code failure;
  const std::uintmax_t size = std::filesystem::file_size(file, failure);
  if (failure) {
    return Error{ErrorCode::kNotFound, fmt::format("can't read {}: {}; `headwater init` writes one",
                                                   file.string(), failure.message())};
  }
  if (size > kMaxClusterFileBytes) {
    return Error{ErrorCode::kInvalid, fmt::format("{} has {} bytes; a cluster file may have {}",
                                                  file.string(), size, kMaxClusterFileBytes)};
  }
  std::string text(size, '\0');
  if (!std::ifstream(file).read(text.data(), std::ssize(text))) {
    return Error{ErrorCode::kIo,
                 fmt::format("can't read {}; check its mode, and that nothing is writing it",
                             file.string())};
  }
  return text;
}

Result<ClusterConfig> LoadClusterConfig(const std::filesystem::path& file) {
  const Result<std::string> text = ReadClusterText(file);
  return text.ok() ? ParseClusterConfig(*text, file.string()) : text.error();
}

}  // namespace headwater
