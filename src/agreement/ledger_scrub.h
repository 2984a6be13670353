// Finds damage in the journal of a running hub, and replaces each damaged entry from memory or from
// a peer. Agreement goes on meanwhile, as it needs no old entry.
#pragma once

#include <set>
#include <string>

#include "agreement/acceptor.h"
#include "agreement/backfill.h"

namespace headwater::paxos {

class LedgerScrub {
 public:
  // A call checks a chapter, so a pass over three weeks' ledger takes 20 minutes.
  static constexpr Duration kScrubEvery = std::chrono::seconds(2);

  // `found` is what the start saw.
  LedgerScrub(Acceptor& acceptor, Journal& journal, Backfill& backfill,
              const std::vector<std::string>& found, Instant now);

  void OnEntries(const Manifests& manifests);
  void Advance(Instant now);

  [[nodiscard]] proto::Damage damage() const;

 private:
  void Note(const std::string& damage);
  void Mend(const LedgerEntries& entries);
  void Reread();
  void Ask();

  Acceptor& acceptor_;
  Journal& journal_;
  Backfill& backfill_;
  std::set<std::uint64_t> damaged_;
  proto::Damage damage_;
  Instant scrub_at_;
  Instant ask_at_;
};

}  // namespace headwater::paxos
