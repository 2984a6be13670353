// What each of a region's ranks says that it holds, and whether its work can be counted on. A pure
// state machine, whose times are those of an AwakeClock.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "data/dealing.h"
#include "region/head/roster.h"
#include "region/update.h"

namespace headwater::regional {

// One rank's part in one set.
struct Holding {
  proto::DataClaim::Set claim;
  ConnectionId connection = 0;                               // That the claim came by.
  std::deque<std::pair<std::uint64_t, data::Ranges>> added;  // Since, by the allotment's number.
  Duration asked_at{};
  Duration held_at{};
  Duration fruitless{};  // For which it has held places and asked for batches, and handed in none.
  data::Record record;
  std::optional<Duration> hungry_since;
  std::string told_terms;
  bool told_cut_off = false;
  std::uint64_t told_over = 0;

  // These are as of the last Advance.
  bool rests = false;          // Its loop asks for no batches.
  bool yields = false;         // Sound takers come first.
  bool is_silent = false;      // They may even have the places that it has used,
  bool has_forfeited = false;  // and they do, for as long as it stays silent.
};

struct Holder {
  std::string site;
  std::uint32_t rank = 0;
  ConnectionId connection = 0;
  std::uint64_t sent = 0;  // Allotments on that connection,
  std::uint64_t read = 0;  // and those that its last claim had seen.
  double step_s = 0;
  bool is_connected = true;
  bool is_quarantined = false;
  bool has_ended = false;  // Another process has taken its place.
  // Since when some rank of its site has lacked some stripe.
  std::optional<Duration> away_since;
  int refusals = 0;                           // In a row.
  std::map<std::uint64_t, Holding> holdings;  // By key.
  std::set<std::uint64_t> met;  // The sets whose failed places need no new try for its sake.

  [[nodiscard]] bool Hears(const Holding& holding) const {
    return is_connected && holding.connection == connection;
  }
  [[nodiscard]] double StepSeconds() const;
};

class Holders {
 public:
  // Whether the hub has an update of this site that is neither folded nor refused yet.
  using IsUnsettled = std::function<bool(const std::string& site)>;

  Holders(Duration silence, const Roster& roster, IsUnsettled is_unsettled)
      : silence_(silence), roster_(roster), is_unsettled_(std::move(is_unsettled)) {}

  void OnClaim(const RankEntry& rank, const proto::DataClaim& claim, double step_s, Duration now);
  void OnSettled(const UpdateOutcome& outcome, Duration now);
  // `round` is the time from one call of a site to the next. It is empty while none is called.
  void Advance(std::optional<Duration> round, Duration now);

  [[nodiscard]] std::map<std::uint64_t, Holder>& by_session() { return holders_; }
  // As in proto::DataDemand.
  [[nodiscard]] Duration patience() const { return patience_; }
  // Whether the site's loops all ask for batches, and one of them can't have any.
  [[nodiscard]] bool Waits(const SiteEntry& site, Duration now) const;

 private:
  void Locate(std::uint64_t session, Holder& holder, Duration now) const;

  Duration silence_;
  const Roster& roster_;
  IsUnsettled is_unsettled_;

  Duration advanced_at_{};
  Duration patience_{};
  std::map<std::uint64_t, Holder> holders_;
};

}  // namespace headwater::regional
