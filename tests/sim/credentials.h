// The sites' credentials, and an operator who revokes them at whichever machines can be reached.
#pragma once

#include <map>
#include <string>

#include "ledger/ledger.h"
#include "net/revocations.h"
#include "sim/world.h"

namespace headwater::sim {

// A credential's date is how often its site had been issued another.
class Credentials {
 public:
  // A process starts with its site's newest.
  void OnStarted(const std::string& site, std::uint64_t session);
  [[nodiscard]] Identity Of(const std::string& region, std::uint64_t session) const;

  // Issues another, and voids the older ones. The processes that run get it if they are `renewed`,
  // and are otherwise thieves.
  void Revoke(World& world, const std::string& region, const std::string& site, bool renewed);
  // What that machine has been told. It only grows.
  const std::string& ListAt(HostId host) { return lists_[host]; }

  // Whether the ledger had revoked the process's credential before that entry.
  [[nodiscard]] bool WasRevoked(std::uint64_t session, const Ledger& chosen, LedgerIndex index);

 private:
  struct Held {
    std::string site;
    std::int64_t date = 0;
  };

  std::map<std::string, std::int64_t> newest_;
  std::map<std::uint64_t, Held> held_;  // By session.
  std::map<HostId, std::string> lists_;
  std::map<std::string, Held> voids_before_;  // By line.
  std::multimap<LedgerIndex, Held> recorded_;
  std::uint64_t read_ = 0;  // Entries.
};

}  // namespace headwater::sim
