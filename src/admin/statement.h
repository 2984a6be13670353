// Each site's tokens, as a command adds them up from a hub's ledger.
#pragma once

#include <map>
#include <set>

#include "base/printable.h"
#include "client/reader/hub_channel.h"
#include "config/config.h"
#include "data/ranges.h"
#include "ledger/seating.h"
#include "monitor/picture_json.h"
#include "work/books.h"
#include "work/quarantine.h"

namespace headwater {

// An account, with what the model lacks of its applied tokens.
struct Credit {
  Account account;
  std::uint64_t undone_tokens = 0;
  double discounted_tokens = 0;  // Of those that aren't undone.
};

// The accounts of one period. A tally builds on those before it, so it must see every manifest.
class Statement {
 public:
  // In Unix time. A period from 0 includes the runs that this one goes on from.
  explicit Statement(std::int64_t since = 0, std::int64_t until = INT64_MAX)
      : since_(since), until_(until) {}

  // Takes the entries that it hasn't had, up to the index `last` or the ledger's end. If it
  // meets a restore, it reads all of them again, now that it knows which versions are undone.
  Status ReadOn(HubChannel& hub, std::uint64_t last = UINT64_MAX);
  // The same, but goes by the hub's snapshot for older entries that it can't read. That has only
  // applied and refused totals, and counts no restarts, so it is for a backup.
  Status ReadOrSkipTo(HubChannel& hub, std::uint64_t last);
  [[nodiscard]] std::uint64_t entries() const { return entries_; }

  // Fails if the period ends within a run that this one goes on from.
  [[nodiscard]] Status CheckPeriod() const;
  // As they are now, whatever the period.
  [[nodiscard]] std::string QuarantineLines(const ClusterConfig& config) const;
  // What no ledger can know.
  [[nodiscard]] std::string Caveats(const ClusterConfig& config) const;
  [[nodiscard]] std::vector<Json> Lines(const ClusterConfig& config) const;
  // Writes its accounts down for a run that goes on from this one.
  void Bequeath(const ClusterConfig& config, proto::Legacy& legacy) const;
  // With those that this run has taken over for regions that never joined it.
  void BequeathQuarantines(const ClusterConfig& config, proto::Legacy& legacy) const;
  [[nodiscard]] Voters voters() const { return seating_.voters(); }

 private:
  // Stands for all sites in the entries of releases that recorded only regions.
  static constexpr std::size_t kUnnamed = SIZE_MAX;
  struct OfRegion {
    Books books;
    std::map<std::size_t, Credit> sites;
    std::uint64_t hub_restarts = 0;
  };

  // Goes back to `start` if the restores undo other versions than it had assumed.
  Status ReadFrom(const Statement& start, HubChannel& hub, std::uint64_t last);
  Status Read(HubChannel& hub, std::uint64_t last);
  void Take(const proto::Manifest& manifest);
  void Count(const proto::Judgement& judgement, bool is_undone, bool is_in_period);

  std::int64_t since_;
  std::int64_t until_;
  std::map<RegionId, OfRegion> regions_;
  Quarantines quarantines_;
  std::set<RegionId>
      heirs_;  // The regions that have got any quarantines that the backup had for them.
  Seating seating_;
  std::map<std::uint64_t, std::uint64_t> restores_;  // The version that each has restored.
  data::Ranges undone_;                              // Versions.
  proto::Legacy legacy_;
  std::uint64_t legacy_ends_s_ = 0;
  std::uint64_t entries_ = 0;
  std::uint64_t time_s_ = 0;  // The latest of theirs.
};

}  // namespace headwater
