// Fetches the chapters that the ledger lacks, from all peers at once and as fast as the links
// deliver them.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "agreement/acceptor.h"
#include "agreement/timing.h"

namespace headwater::paxos {

class Backfill {
 public:
  explicit Backfill(Acceptor& acceptor) : acceptor_(acceptor) {}

  // Somebody waits for this chapter. The others wait until the region is back at work.
  void Hurry(std::uint64_t chapter);
  void OnEntries(RegionId from, const Message::Entries& entries, Instant now);
  void Advance(bool leaderless, Instant now);

 private:
  // One peer at a time is asked for what it lacks.
  struct Draft {
    std::vector<std::string> entries;
    std::optional<RegionId> source;
    std::size_t asked_up_to = 0;
    std::map<RegionId, Instant> lacked_until;  // The peers that had no more of it.
  };
  struct Request {
    std::uint64_t count = 0;
    Instant sent_at;
  };
  // A peer that answers.
  struct Source {
    std::map<std::uint64_t, Request> requests;  // By their first index.
    std::uint64_t window = 0;                   // The entries that may be on their way.
    Duration quickest = Duration::max();
    Instant answered_at{};  // Its other answers may wait behind that one.

    [[nodiscard]] std::uint64_t room() const;
    void Pace(const Request& answered, Instant now);
  };

  bool MayTakeLink(bool leaderless, Instant now);
  void Probe(Instant now);
  void ReleaseDrafts(Instant now);
  void Pursue(RegionId peer, std::uint64_t chapter, Instant now);
  void Ask(RegionId peer, std::uint64_t first_index, std::uint64_t count);
  void Finish(std::uint64_t chapter, Instant now);

  Acceptor& acceptor_;
  std::set<std::uint64_t> urgent_;
  bool has_link_ = false;                  // The region's return no longer needs it.
  std::map<std::uint64_t, Draft> drafts_;  // By chapter.
  std::map<RegionId, Source> sources_;
  std::optional<Instant> holds_since_;  // The newest version.
  Instant probe_at_;
  Instant store_at_;  // After a failure.
};

}  // namespace headwater::paxos
