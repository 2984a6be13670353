// An operator who formats disks of a run that has begun, or puts former voters' disks back.
#include <algorithm>

#include "sim/nemesis.h"

namespace headwater::sim {
namespace {

constexpr Duration kSilence = std::chrono::seconds(15);

}  // namespace

Disk Nemesis::NewDisk(HostId host) {
  const bool formatted = world_.machine(host).head == 0 && random_.Chance(0.5);
  return {.journal = {.trust = formatted ? DiskTrust::kFormatted : DiskTrust::kNone}};
}

void Nemesis::SwapDisk(HostId host, const Disk& disk) {
  world_.Kill(host);
  Machine& machine = world_.machine(host);
  machine.disk = disk;
  machine.kept = {};
  for (StripeId stripe = 0; stripe < world_.stripes(); ++stripe) machine.disk.LosePower(stripe);
  machine.bad_disk = machine.rotten = true;
}

void Nemesis::ReturnFormerVoters() {
  if (world_.spares()) return;  // Their disks move between hosts.
  const Voters former{.regions = world_.voter_sets().front().regions &
                                 ~(world_.voter_sets().back().regions | world_.choosers().regions)};
  Split(former.regions, kSilence);
  for (const RegionId region : former.list()) {
    world_.Trace(region, "== gets its disk of the first voters' time");
    SwapDisk(region, first_disks_.at(region));
  }
  // What is still on its way would tell them.
  world_.RunUntil(std::chrono::seconds(1), [] { return false; });
  for (const RegionId region : former.list()) Boot(region);
  world_.RunUntil(kSilence, [] { return false; });
}

void Nemesis::BeginAgainByMistake() {
  std::vector<HostId> holders;
  for (HostId host = 0; host < world_.hosts(); ++host) {
    world_.Kill(host);
    if (!world_.machine(host).disk.journal.manifests.empty()) holders.push_back(host);
  }
  world_.RunUntil(kSilence, [] { return false; });
  world_.RiskDisks();
  const HostId survivor = holders[random_.Below(holders.size())];
  world_.Trace(survivor, "== has the last copy");
  for (HostId host = 0; host < world_.hosts(); ++host) {
    if (host == survivor) continue;
    SwapDisk(host, NewDisk(host));
    Boot(host);
  }
  const auto keep_beginning = [this] {
    for (HostId host = 0; host < world_.hosts(); ++host)
      world_.AfterOn(host, {}, &Process::BeginRun);
    return false;
  };
  world_.RunUntil(kSilence, keep_beginning);
  Boot(survivor);
  world_.RunUntil(kSilence / 3, keep_beginning);
}

}  // namespace headwater::sim
