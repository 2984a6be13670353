// Shares a region's leases out among its sites. A pure state machine.
//
// It remembers nothing that a restart needs: each rank says all that it holds, and the rest of the
// lease is the pool. If it is wrong about that, two sites train a sample, and the ledger records a
// repeat.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/awake_clock.h"
#include "data/dealing.h"
#include "data/trained.h"
#include "region/head/roster.h"
#include "region/regional_tier.h"
#include "region/update.h"

namespace headwater::regional {

class Subleases {
 public:
  using Send = std::function<void(ConnectionId, proto::DataAllotment)>;
  // Whether the hub has an update of this site that is neither folded nor refused yet.
  using IsUnsettled = std::function<bool(const std::string& site)>;

  Subleases(RegionId self, Duration silence, const Roster& roster, const RunView& run,
            IsUnsettled is_unsettled, Send send);

  void OnClaim(const RankEntry& rank, const proto::DataClaim& claim, double step_s);
  void OnSettled(const UpdateOutcome& outcome);
  void OnJudged(std::uint64_t sequence, bool applied);
  // `granted` is whether the hub has its incarnation.
  void Advance(bool granted, Instant time);

  [[nodiscard]] const std::shared_ptr<const proto::DataDemand>& demand() const { return demand_; }
  // Whether the site's loops all ask for batches, and one of them can't have any.
  [[nodiscard]] bool Waits(const SiteEntry& site) const;

 private:
  // Work that has been refused several times in a row.
  struct Failures {
    int count = 0;
    Duration last_at{};

    void Note(bool failed, Duration now) { *this = {failed ? count + 1 : 0, now}; }
  };
  // One rank's part in one set. Times are those of `clock_`.
  struct Holding {
    proto::DataClaim::Set claim;
    std::deque<std::pair<std::uint64_t, data::Ranges>> added;  // Since, by the allotment's number.
    Duration asked_at{};
    std::optional<Duration> hungry_since;
    std::string told_terms;
    bool told_cut_off = false;
  };
  struct Holder {
    std::string site;
    std::uint32_t rank = 0;
    ConnectionId connection = 0;
    std::uint64_t sent = 0;  // Allotments on that connection,
    std::uint64_t read = 0;  // and those that its last claim had seen.
    double step_s = 0;
    bool has_ended = false;  // Another process has taken its place.
    std::optional<Duration> absent_since;
    Failures failures;
    std::map<std::uint64_t, Holding> holdings;  // By key.
    std::set<std::uint64_t> met;  // The sets whose failed places need no new try for its sake.

    [[nodiscard]] double StepSeconds() const;
  };
  // A holding during one review.
  struct Party {
    Holder* holder = nullptr;
    Holding* holding = nullptr;
    data::Ranges unused;
    data::Ranges revoked;
    data::Ranges added;
  };
  // The region's part in one set.
  struct Store {
    data::Ranges
        inherited;  // An earlier process may have given these to sites that are yet to come.
    data::Ranges returning;
  };

  [[nodiscard]] Duration now() const { return clock_ ? clock_->now() : Duration(); }
  void NoteAbsences();
  void ReviewSet(std::uint32_t number, std::vector<Party>& parties, proto::DataDemand& demand);
  // Takes from `pool` all that is spoken for, and leaves only the parties that are here.
  void Account(const data::SetPositions& set, std::vector<Party>& parties, data::Ranges& pool);
  // `failed` are places that sites have given up on, and no other site holds.
  void PassOn(data::Ranges failed, std::vector<Party>& parties,
              const std::vector<data::Taker>& takers, proto::DataDemand::Set& asked) const;
  // Whether its loop has paused, or it is in quarantine.
  [[nodiscard]] bool Rests(const Party& party) const;
  [[nodiscard]] proto::DataTerms TermsOf(std::uint32_t number, bool retries) const;
  [[nodiscard]] bool Forfeits(const Party& party, bool is_needed) const;
  [[nodiscard]] data::Taker TakerOf(const Party& party, const data::SetPositions& set) const;
  void Tell(std::uint64_t key, const proto::DataTerms& terms, std::vector<Party>& parties);

  RegionId self_;
  Duration silence_;
  const Roster& roster_;
  const RunView& run_;
  IsUnsettled is_unsettled_;
  Send send_;

  std::optional<AwakeClock> clock_;
  Duration review_at_{};
  Duration in_touch_at_{};
  bool granted_ = false;
  Failures failures_;                             // Of deltas.
  std::map<std::uint64_t, Holder> holders_;       // By session.
  std::map<std::uint64_t, data::Places> folded_;  // By the sequence of each unjudged delta.
  std::map<std::uint32_t, Store> stores_;         // By set.
  std::shared_ptr<const proto::DataDemand> demand_;
};

}  // namespace headwater::regional
