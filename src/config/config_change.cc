#include "config/config_change.h"

#include <fmt/format.h>

#include <vector>

#include "base/digest.h"
#include "config/config_edit.h"

namespace headwater {
namespace {

using Words = std::vector<std::string>;

// Empty unless the file removes a voter.
std::string AgainstRemoval(const ClusterConfig& running, const ClusterConfig& wanted, RegionId id) {
  if (running.regions[id].removed || !wanted.regions[id].removed || !running.voters().has(id))
    return {};
  return fmt::format("'{}' can't be removed while it votes: run `headwater demote` first",
                     running.regions[id].name);
}

std::string ForbiddenChange(const ClusterConfig& running, const ClusterConfig& wanted) {
  if (wanted.run != running.run) return "run can't change";
  if (wanted.backup != running.backup) return "backup can't change, so this is another run's file";
  if (wanted.id != running.id) return "id can't change, so this is another run's file";
  if (wanted.stripes != running.stripes) return "stripes can't change";
  for (RegionId id = 0; id < running.regions.size(); ++id) {
    const RegionConfig& before = running.regions[id];
    if (id >= wanted.regions.size() || wanted.regions[id].name != before.name) {
      return fmt::format(
          "[[region]] number {} must stay '{}': new regions go last, and one that "
          "leaves keeps its place with removed = true",
          id + 1, before.name);
    }
    if (wanted.regions[id].replica != before.replica) {
      return fmt::format(
          "replica of '{}' can't change: it says who voted when the run began, and "
          "`headwater promote` and `demote` change the voters",
          before.name);
    }
    // Perhaps only an added region can tell this hub that the voters have changed.
    if (std::string cause = AgainstRemoval(running, wanted, id);
        !cause.empty() && wanted.regions.size() == running.regions.size()) {
      return cause;
    }
    if (before.removed && !wanted.regions[id].removed) {
      return fmt::format("'{}' must stay removed: it can come back under a new name", before.name);
    }
  }
  for (std::size_t id = running.regions.size(); id < wanted.regions.size(); ++id) {
    if (!wanted.regions[id].replica) continue;
    return fmt::format("the new region '{}' needs replica = false", wanted.regions[id].name);
  }
  return {};
}

void ForEachStartKey(const auto& visit) {
  visit("max_staleness", &ClusterConfig::max_staleness);
  visit("silence_s", &ClusterConfig::silence);
  visit("wan_bits", &ClusterConfig::wan_bits);
  visit("lan_bits", &ClusterConfig::lan_bits);
  visit("model_bits", &ClusterConfig::model_bits);
  visit("beat", &ClusterConfig::beat, &ClusterConfig::beat_period);
  visit("round_steps", &ClusterConfig::round_steps, &ClusterConfig::quick_rounds);
  visit("outer_rate", &ClusterConfig::outer_rate);
  visit("outer_momentum", &ClusterConfig::outer_momentum);
  visit("own_share", &ClusterConfig::own_share);
  visit("checkpoint_every", &ClusterConfig::checkpoint_every);
  visit("history", &ClusterConfig::history);
  visit("first_weights", &ClusterConfig::first_weights);
  visit("takeover_s", &ClusterConfig::takeover);
  visit("keep_every_tokens", &ClusterConfig::keep_every_tokens);
}

template <typename Value>
std::string TextOfSetting(const Value& value) {
  if constexpr (std::is_enum_v<Value>) {
    return fmt::to_string(static_cast<int>(value));
  } else if constexpr (requires { value.count(); }) {
    return fmt::to_string(value.count());
  } else if constexpr (requires { value.has_value(); }) {
    return value ? TextOfSetting(*value) : "unset";
  } else {
    return fmt::to_string(value);
  }
}

Words KeysReadOnlyAtStart(const ClusterConfig& running, const ClusterConfig& wanted,
                          RegionId self) {
  Words keys;
  ForEachStartKey([&](const char* key, auto... fields) {
    if (((running.*fields != wanted.*fields) || ...)) keys.emplace_back(key);
  });
  if (running.regions[self].machines != wanted.regions[self].machines) {
    keys.emplace_back("its own region's machines");
  }
  return keys;
}

void Describe(const RegionConfig& before, const RegionConfig& after, Words& words) {
  if (after.removed != before.removed) words.push_back(fmt::format("'{}' is removed", after.name));
  if (after.budget_mbit_s != before.budget_mbit_s) {
    words.push_back(fmt::format("'{}' has a budget of {} Mbit/s", after.name, after.budget_mbit_s));
  }
  if (after.caps != before.caps) {
    words.push_back(fmt::format("'{}' has the caps {}", after.name, CapsText(after.caps)));
  }
  if (after.machines != before.machines) {
    words.push_back(fmt::format("'{}' has other machines", after.name));
  }
}

}  // namespace

std::vector<StartKey> StartKeys(const ClusterConfig& config) {
  std::vector<StartKey> keys;
  ForEachStartKey([&](const char* key, auto... fields) {
    const std::string text = ((TextOfSetting(config.*fields) + ' ') + ...);
    keys.push_back({key, static_cast<std::uint32_t>(DigestOf(AsBytes(text)).low)});
  });
  return keys;
}

std::uint32_t DigestOfCaps(const RegionConfig& region) {
  if (region.caps.empty()) return 0;
  return static_cast<std::uint32_t>(DigestOf(AsBytes(CapsText(region.caps))).low);
}

ConfigChange ChangeConfig(const ClusterConfig& running, const ClusterConfig& wanted,
                          RegionId self) {
  ConfigChange change{.config = running};
  if (const std::string forbidden = ForbiddenChange(running, wanted); !forbidden.empty()) {
    change.refused = forbidden + "; none of the file is taken until that is put right";
    return change;
  }
  change.config.text = wanted.text;
  change.config.regions = wanted.regions;
  change.config.regions[self].machines = running.regions[self].machines;
  Words taken;
  for (RegionId id = 0; id < wanted.regions.size(); ++id) {
    RegionConfig& region = change.config.regions[id];
    if (id < running.regions.size()) {
      if (std::string cause = AgainstRemoval(running, wanted, id); !cause.empty()) {
        region.removed = false;
        change.refused = std::move(cause);
      }
      Describe(running.regions[id], region, taken);
    } else {
      taken.push_back(fmt::format("'{}' is added", region.name));
    }
  }
  change.taken = fmt::to_string(fmt::join(taken, ", "));
  if (const Words keys = KeysReadOnlyAtStart(running, wanted, self); !keys.empty()) {
    change.config.text = WithRegionsOf(running.text, wanted.text);
    change.refused = fmt::format("a change of {} takes effect only when this process is restarted",
                                 fmt::join(keys, ", "));
  }
  return change;
}

}  // namespace headwater
