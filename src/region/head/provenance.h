// Which credentials the work in a region's unjudged deltas came with. A pure state machine.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "net/revocations.h"
#include "region/head/roster.h"
#include "region/regional_tier.h"

namespace headwater::regional {

// A rank's process goes by the newest credential that it has shown. So a site that has been renewed
// clears its earlier work when it dials again, and a thief of the old credential can't.
class Provenance {
 public:
  // A process whose credential is revoked has `patience` to show another.
  explicit Provenance(Duration patience) : patience_(patience) {}

  void SetRevocations(std::shared_ptr<const Revocations> revocations, Instant now);
  void OnShown(std::uint64_t session, const Identity& credential, Instant now);
  void OnFolded(const UpdateOutcome& outcome);
  // The deltas up to this one have their verdicts.
  void OnJudged(std::uint64_t sequence, const Roster& roster);

  [[nodiscard]] RevokedWork Find(Instant now) const;

 private:
  using Key = std::pair<std::string, std::uint64_t>;  // A site's name, and a rank's session.
  struct Process {
    Identity credential;
    std::set<std::uint64_t> deltas;
    std::uint32_t verdicts_away = 0;  // Since it was last here.
  };

  void Check(const Key& key, Instant now);

  Duration patience_;
  std::shared_ptr<const Revocations> revocations_;
  std::map<Key, Process> processes_;
  std::map<Key, Instant> void_since_;
};

}  // namespace headwater::regional
