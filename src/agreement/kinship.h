// Keeps hubs of different histories apart. One cluster file and one set of credentials can have had
// several: a run may be started over, or all its disks put back from a backup.
#pragma once

#include <set>
#include <string>

#include "agreement/acceptor.h"

namespace headwater::paxos {

class Kinship {
 public:
  explicit Kinship(Acceptor& acceptor) : acceptor_(acceptor) {}

  // Whether the sender's ledger may be of this one's history. If not, the sender is told.
  bool Admit(RegionId from, const Message& message);

  // The hubs that were of another history when they were last heard.
  [[nodiscard]] const std::set<RegionId>& strangers() const { return strangers_; }
  // Whether a majority of the replicas is, so that this hub's history can never go on.
  [[nodiscard]] bool outvoted() const;

 private:
  // Whether the ledger had that head at that size. Empty if this hub can't tell.
  [[nodiscard]] std::optional<bool> Had(std::uint64_t size, std::uint64_t head) const;

  Acceptor& acceptor_;
  std::set<RegionId> strangers_;
};

}  // namespace headwater::paxos
