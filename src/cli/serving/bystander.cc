#include "cli/serving/bystander.h"

#include <algorithm>

#include "hub/machines/peers.h"
#include "monitor/files_in_force.h"

namespace headwater {

void AnswerRollCall(const HubOptions& options, const Signals& stop) {
  // It stands back for longer than this, and would then be willing.
  const Instant end = Clock::now() + (Placement::kDiskPatience - 2) * options.config.takeover;
  const auto peers = Peers::Start(options.config, options.live, options.self, options.machine,
                                  options.tls, std::nullopt, /*stands_back=*/true);
  if (!peers.ok()) return;
  proto::MachineFiles files = FilesOf(options.config, "", options.tls.health());
  files.set_holds_run(false);
  (*peers)->Show(std::move(files));
  const auto holds_run = [](const MachineStatus& machine) { return machine.files.holds_run(); };
  while (Clock::now() < end && std::ranges::none_of((*peers)->machines(), holds_run) &&
         stop.Wait(std::chrono::milliseconds(100)) == 0) {
  }
}

}  // namespace headwater
