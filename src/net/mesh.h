// The paced connections from one hub to all others.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/config.h"
#include "net/tls.h"
#include "net/wan.h"

namespace headwater {

// Runs on threads of its own until it is destroyed. Every method may be called from any thread.
class Mesh : public Wan {
 public:
  // Called on the mesh's threads. They must return quickly.
  struct Receivers {
    std::function<void(RegionId from, std::string message)> on_message;
    std::function<void(RegionId from, std::string header, Blob body)> on_parcel;
  };

  // Listens on the hub_address of `self`, and keeps dialling the others.
  static Result<std::unique_ptr<Mesh>> Start(const ClusterConfig& config, RegionId self,
                                             TlsContext tls, Receivers receivers);
};

}  // namespace headwater
