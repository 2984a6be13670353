// What is simulated: the hubs' processes, and the checks that go with them.
#pragma once

#include <cstdint>
#include <memory>

#include "sim/world.h"

namespace headwater::sim {

inline constexpr Duration kFaultTime = std::chrono::seconds(30);

class Cluster {
 public:
  virtual ~Cluster() = default;

  // A process for the host, from what its disk holds.
  virtual std::unique_ptr<Process> Boot(HostId host) = 0;
  // Throws a Violation if the step that the host just took broke a promise.
  virtual void Check(HostId host) = 0;
  // Whether no disk holds more than it needs for itself. A lease may keep more for a while.
  virtual bool Tidy() { return true; }
  // Starts counting progress afresh.
  virtual void Mark() = 0;
  // Whether every running hub has since taken part in new versions.
  virtual bool Progressed() = 0;
};

// Agreement alone. Its payloads are bare names.
std::unique_ptr<Cluster> MakeAgreementCluster(World& world);
// The whole global tier of each hub, on a model of a few thousand values.
std::unique_ptr<Cluster> MakeHubCluster(World& world);
// The same with the regional tier, and with sites that have faults of their own.
std::unique_ptr<Cluster> MakeSiteCluster(World& world);
// The same, and an operator revokes sites' credentials.
std::unique_ptr<Cluster> MakeTheftCluster(World& world);
// The same, and the run hands out the sites' samples.
std::unique_ptr<Cluster> MakeDataCluster(World& world);

}  // namespace headwater::sim
