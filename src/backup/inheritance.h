// What the cluster file of a run from a backup takes over from the earlier run's.
#pragma once

#include <string>
#include <vector>

#include "config/config.h"

namespace headwater {

// Each of these edits `text`, which is a new cluster file as `headwater init` writes it.

// The update rule, and the frozen tensors' file.
std::string WithKeysOf(const ClusterConfig& earlier, std::string text);
// For the regions that keep their names.
Result<std::string> WithBudgetsOf(const ClusterConfig& earlier, std::string text);
// Every hub gets the cluster file, so none can start without these two.
Result<std::string> WithRemovedRegionsOf(const ClusterConfig& earlier, std::string text);
Result<std::string> WithRevocations(const std::string& revocations, std::string text);

// The settings that differ, in words.
std::vector<std::string> OtherSettings(const ClusterConfig& earlier, const ClusterConfig& config);

// A cluster file names the voters that its run began with. A backup's names those that it came to.
std::string TextWithVoters(const ClusterConfig& config, const Voters& voters);
ClusterConfig WithVotesOf(const ClusterConfig& backups, ClusterConfig config);

}  // namespace headwater
