#include "hub/machine_status.h"

#include <fmt/format.h>

namespace headwater {
namespace {

// A disk that refuses only payloads holds up no thread, but its hub can vote for no version.
void NoteFailingDisk(const std::string& failure, HubStatus& status) {
  if (failure.empty() || status.stalled) return;
  status.stalled = true;
  status.voting = false;
  status.waiting_for = "the hub waits for its disk: " + failure;
}

void NoteFailingStripes(HubStatus& status) {
  for (MachineId id = 0; status.head() && !status.stalled && id < status.machines.size(); ++id) {
    const MachineStatus& machine = status.machines[id];
    if (!machine.stripe || machine.files.disk_failure().empty()) continue;
    status.voting = false;
    status.waiting_for = fmt::format("machine {}, with stripe {}, waits for its disk: {}", id,
                                     *machine.stripe, machine.files.disk_failure());
  }
}

// A hub can't store a step, and so can't vote for it, without every stripe. If all are cut off, the
// region is, and agreement says so.
void NoteCutOffStripes(HubStatus& status) {
  std::vector<std::string> cut_off;
  bool any_linked = false;
  for (MachineId id = 0; id < status.machines.size(); ++id) {
    const MachineStatus& machine = status.machines[id];
    if (!machine.stripe) continue;
    if (machine.cut_off)
      cut_off.push_back(fmt::format("machine {}, with stripe {},", id, *machine.stripe));
    any_linked = any_linked || !machine.cut_off;
  }
  if (cut_off.empty() || !any_linked || status.stalled) return;
  status.voting = false;
  status.waiting_for = fmt::format(
      "{} has no link to any other region, though the hub's other machines have; check routes and "
      "firewalls for that stripe's hub_address, here and there",
      fmt::join(cut_off, " like "));
}

}  // namespace

void NoteMachineTroubles(const std::string& disk_failure, HubStatus& status) {
  NoteFailingDisk(disk_failure, status);
  NoteFailingStripes(status);
  NoteCutOffStripes(status);
}

}  // namespace headwater
