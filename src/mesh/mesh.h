// The paced connections from one stripe of a hub to the same stripe of all other hubs.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "config/config.h"
#include "mesh/mesh_report.h"
#include "mesh/wan.h"
#include "net/tls.h"

namespace headwater {

// Which part of its hub a mesh serves, and where.
struct MeshPlace {
  std::uint32_t stripe = 0;
  MachineId machine = 0;
};

// Runs on threads of its own until it is destroyed. Every method may be called from any thread.
// It has a share of its region's budget, and `link` speaks of that share alone.
class Mesh : public Wan {
 public:
  // Called on the mesh's threads. They must return quickly.
  struct Receivers {
    std::function<void(RegionId from, std::string message)> on_message;
    std::function<void(RegionId from, std::string header, Blob body)> on_parcel;
  };

  // Listens on the hub_address of its machine, and keeps dialling the others. Once a mesh is
  // destroyed, no receiver runs and the address is free for the next.
  static Result<std::unique_ptr<Mesh>> Start(const ClusterConfig& config, RegionId self,
                                             TlsContext tls, Receivers receivers,
                                             MeshPlace place = {});

  // Takes new budgets, addresses, and added and removed regions. The list of regions must begin
  // with the present one. What is sent to a region that the mesh doesn't know yet is lost.
  virtual void Reconfigure(const ClusterConfig& config) = 0;

  // That of the hub's Standing. The mesh stands aside while another machine of its region, with a
  // higher one, has this stripe's session at any peer.
  virtual void SetRank(std::uint64_t rank) = 0;

  // Takes bytes that leave the region by another way out of what the mesh may send.
  virtual void Charge(double bytes) = 0;

  // At most a tenth of a second old. It never waits for the network.
  [[nodiscard]] virtual MeshReport report() const = 0;
};

}  // namespace headwater
