// A head's links to the workers of its hub.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "base/ids.h"
#include "hub/life/crew.h"
#include "hub/machines/assignment.h"
#include "hub/machines/witnesses.h"

namespace headwater {

// Drives a Crew, and ends the links when it is destroyed. For one thread.
class WorkerLinks {
 public:
  struct Worker {
    MachineId machine = 0;
    std::uint64_t process = 0;
    std::shared_ptr<PeerLink> link;
    bool had_sites = false;  // As it said when it was last ready.
  };

  WorkerLinks(const Assignment& assignment, bool before_first_version);
  WorkerLinks(const WorkerLinks&) = delete;
  WorkerLinks& operator=(const WorkerLinks&) = delete;
  ~WorkerLinks() { Dismiss(); }

  // Call again and again. It dials the stripes' holders, and says in a sentence what is lacking.
  std::string Gather();
  // For the crew's turns. `receiver` gets the worker's reports and its wish to leave, until Recall.
  void Employ(StripeId stripe, PeerLink::Receiver receiver);
  void Recall(StripeId stripe);
  void SendToAll(const proto::PeerFrame& frame) const;
  // Ends all links, and any wait for the witnesses. No receiver runs once it returns.
  void Dismiss();

  [[nodiscard]] const Worker& worker(StripeId stripe) const { return workers_.at(stripe); }
  [[nodiscard]] Crew& crew() { return crew_; }
  [[nodiscard]] Witnesses& witnesses() { return witnesses_; }

 private:
  void Hear(StripeId stripe, Worker& worker);
  void Drop(StripeId stripe, const std::string& cause);
  Status OnFrame(StripeId stripe, const PeerLink::Receiver& receiver, proto::PeerFrame frame);

  const Assignment assignment_;
  Crew crew_;
  Witnesses witnesses_;
  std::map<StripeId, Worker> workers_;
  std::mutex mutex_;
  std::map<StripeId, proto::PeerFrame::Ready> ready_;  // That the crew has yet to hear of.
};

}  // namespace headwater
