// The commands of `headwater`. Each file declares its own, with their options. docs/reference.md
// describes them.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "cli/command_line.h"

namespace headwater {

void AddInit(CommandLine& line);
void AddFormat(CommandLine& line);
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
void AddData(CommandLine& line);
void AddExport(CommandLine& line);
void AddBackup(CommandLine& line);
void AddVerify(CommandLine& line);
void AddRestripe(CommandLine& line);

// Here and in each command's own arguments, empty means not given.

// What every command has that talks to running hubs.
struct ReaderArguments {
  std::string dir;
  std::string region;
  std::string credential;
  double timeout_s = 10;

  // Returns --region.
  Option AddTo(const Command& command) {
    command.AddFolder(dir);
    const Option only = command.Add("--region", &region, "Ask only this region's hub");
    AddAccessTo(command);
    return only;
  }
  void AddAccessTo(const Command& command) {
    command.Add("--credentials", &credential, "The default is the strongest in DIR/credentials")
        .ShowAs("FILE");
    command.AddTimeout(timeout_s);
  }
};

inline constexpr int kDefaultBasePort = 7400;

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

// Of `format` and `serve`.
struct MachineArguments {
  std::string dir;
  std::string region;
  std::optional<std::uint32_t> stripe;
  std::string data;
  bool again = false;
  std::optional<std::uint32_t> spare;
  std::string runtime;
  double stop_s = 0;
  bool has_stop_s = false;
};
Status RunFormat(const MachineArguments& arguments);

}  // namespace headwater
