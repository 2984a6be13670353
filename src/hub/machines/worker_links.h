// A head's links to the workers of its hub.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/ids.h"
#include "hub/machines/assignment.h"

namespace headwater {

// Ends the links when it is destroyed.
class WorkerLinks {
 public:
  struct Worker {
    MachineId machine = 0;
    std::shared_ptr<PeerLink> link;
    bool ready = false;
    std::string first_weights;
    std::uint64_t witnessed = 0;
    std::uint64_t witnessed_entries = 0;
    std::string refusal;  // The last one, until a link works.
    Instant dial_at;
  };

  explicit WorkerLinks(const Assignment& assignment);
  WorkerLinks(const WorkerLinks&) = delete;
  WorkerLinks& operator=(const WorkerLinks&) = delete;
  ~WorkerLinks();

  // Call again and again until it gives an empty text, and then no more. It dials the stripes'
  // holders, and says in a sentence what is still lacking. Before version 0, all machines must have
  // been given the same first weights, or it would be made of two models.
  std::string Gather(bool before_first_version);

  [[nodiscard]] const std::map<StripeId, Worker>& workers() const { return workers_; }

 private:
  void Dial(StripeId stripe, Worker& worker);

  const Assignment assignment_;
  std::map<StripeId, Worker> workers_;
};

// Names the stripes that no machine is heard to hold. Empty if there is none.
std::string MissingStripes(const Assignment& assignment);

}  // namespace headwater
