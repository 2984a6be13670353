// The commands of `headwater`. Each file declares its own, with their options. docs/reference.md
// describes them.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "cli/command_line.h"
#include "cli/reader_options.h"
#include "folder/cluster_folder.h"
#include "folder/region_text.h"

namespace headwater {

void AddInit(CommandLine& line);
void AddChanges(CommandLine& line);
void AddPlan(CommandLine& line);
void AddCredentials(CommandLine& line);
void AddServe(CommandLine& line);
void AddDrain(CommandLine& line);
void AddHistory(CommandLine& line);
void AddBegin(CommandLine& line);
void AddVouch(CommandLine& line);
void AddVoters(CommandLine& line);
void AddUp(CommandLine& line);
void AddStatus(CommandLine& line);
void AddLedger(CommandLine& line);
void AddTensorBoard(CommandLine& line);
void AddMembers(CommandLine& line);
void AddQuarantine(CommandLine& line);
void AddAcceptLoss(CommandLine& line);
void AddRecipe(CommandLine& line);
void AddData(CommandLine& line);
void AddExport(CommandLine& line);
void AddBackup(CommandLine& line);
void AddVerify(CommandLine& line);
void AddRestripe(CommandLine& line);

// Here and in each command's own arguments, empty means not given.

// `headwater up` runs the two commands below.
struct InitArguments {
  std::string dir;
  std::vector<std::string> regions;  // Each NAME, or NAME=HOST with one host or one a machine.
  std::string run;
  double budget_mbit_s = 1000;
  int base_port = kDefaultBasePort;
  std::uint32_t stripes = 1;
  std::uint32_t spares = 0;
  bool describes_cluster = false;  // Whether any of the six above was given.
  bool has_budget = false;
  bool again = false;
  std::string weights;
  std::string backup;
  bool has_backup = false;
  std::string credentials_from;

  void AddTo(const Command& command);
};
Status RunInit(const InitArguments& arguments);

// Writes each stripe's first disk in DIR/data, so that the run begins once its hubs are up.
Status BeginOffline(const ClusterFolder& cluster);

}  // namespace headwater
