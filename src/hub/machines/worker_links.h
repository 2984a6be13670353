// A head's links to the workers of its hub.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/ids.h"
#include "hub/life/crew.h"
#include "hub/machines/assignment.h"

namespace headwater {

// Drives a Crew, and ends the links when it is destroyed.
class WorkerLinks {
 public:
  struct Worker {
    MachineId machine = 0;
    std::shared_ptr<PeerLink> link;
    std::uint64_t witnessed = 0;
    std::uint64_t witnessed_entries = 0;
  };

  WorkerLinks(const Assignment& assignment, bool before_first_version);
  WorkerLinks(const WorkerLinks&) = delete;
  WorkerLinks& operator=(const WorkerLinks&) = delete;
  ~WorkerLinks();

  // Call again and again until it gives an empty text, and then no more. It dials the stripes'
  // holders, and says in a sentence what is still lacking.
  std::string Gather();

  [[nodiscard]] const std::map<StripeId, Worker>& workers() const { return workers_; }

 private:
  void Hear(StripeId stripe, Worker& worker);

  const Assignment assignment_;
  Crew crew_;
  std::map<StripeId, Worker> workers_;
};

}  // namespace headwater
