// The `headwater` command.
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>

#include "cli/commands/commands.h"
#include "monitor/builds.h"

namespace headwater {

const char* Commit();  // cmake/Commit.cmake writes it.

namespace {

int Main(int count, char** words) {
  NameOwnBuild(HEADWATER_VERSION, Commit());
  CommandLine line("Headwater trains one model across many data centers.", BuildText(OwnBuild()),
                   "Example, a cluster on this machine:\n  headwater up my-run");
  // In the order of the help.
  AddInit(line);
  AddChanges(line);
  AddPlan(line);
  AddCredentials(line);
  AddServe(line);
  AddBegin(line);
  AddDrain(line);
  AddHistory(line);
  AddVouch(line);
  AddVoters(line);
  AddUp(line);
  AddStatus(line);
  AddLedger(line);
  AddTensorBoard(line);
  AddMembers(line);
  AddRecipe(line);
  AddQuarantine(line);
  AddAcceptLoss(line);
  AddData(line);
  AddExport(line);
  AddBackup(line);
  AddVerify(line);
  AddRestripe(line);
  return line.Main(count, words);
}

}  // namespace
}  // namespace headwater

int main(int count, char** words) {
  try {
    std::setvbuf(stdout, nullptr, _IOLBF, 0);
    spdlog::set_default_logger(spdlog::stderr_color_mt("headwater"));
    return headwater::Main(count, words);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "headwater: %s\n", error.what());
    return 1;
  }
}
