// Fetches the chapters that the ledger lacks, as fast as the link delivers them.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "agreement/acceptor.h"

namespace headwater::paxos {

class Backfill {
 public:
  explicit Backfill(Acceptor& acceptor);

  // Somebody waits for this chapter. The others wait until the hub has the newest version.
  void Hurry(std::uint64_t chapter);
  void OnEntries(RegionId from, const Message::Entries& entries, Instant now);
  void Advance(Instant now);

 private:
  struct Draft {
    std::vector<std::string> entries;
    std::size_t asked_up_to = 0;
  };
  struct Request {
    std::uint64_t count = 0;
    Instant sent_at;
  };

  // Returns whether the window has room for more.
  bool Pursue(std::uint64_t chapter, Instant now);
  void Finish(std::uint64_t chapter, Instant now);
  void Pace(const Request& answered, Instant now);
  void TurnToNextPeer();

  Acceptor& acceptor_;
  std::set<std::uint64_t> urgent_;
  bool has_link_ = false;                      // The newest version no longer needs it.
  std::map<std::uint64_t, Draft> drafts_;      // By chapter.
  std::map<std::uint64_t, Request> requests_;  // By their first index.
  RegionId peer_;
  std::uint64_t window_;  // The entries that may be on their way.
  Duration quickest_ = Duration::max();
  Duration patience_;
  Instant ask_at_;
};

}  // namespace headwater::paxos
