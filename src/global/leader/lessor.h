// The leader's part in handing out data: it writes into each manifest which samples are done, and
// which are leased to regions or come back.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "data/dealing.h"
#include "global/leader/arrears.h"
#include "global/leader/demands.h"
#include "global/leader/hub_roster.h"
#include "ledger/ledger.h"

namespace headwater {

// A pure state machine that lives for one ballot.
class Lessor {
 public:
  Lessor(const ClusterConfig& config, const Ledger& ledger, const HubRoster& roster)
      : config_(config), ledger_(ledger), roster_(roster) {}

  void OnReport(RegionId from, const proto::Report& report) { demands_.Take(from, report); }
  // Whether the ledger can be read as far back as this restore needs.
  [[nodiscard]] bool CanRestore(VersionNumber version);
  // Call it whenever a manifest may be proposed, with the one that will be. It may make one, and
  // takes care not to hold up a version if `cut_is_open`.
  void Amend(std::optional<proto::Manifest>& proposal, Arrears& arrears, double period_s,
             bool cut_is_open, Instant now);

  void AddRecalls(RegionId region, proto::Agenda& agenda) const;
  // Whether they have changed since this was last asked.
  bool TakeNews() { return std::exchange(has_news_, false); }

 private:
  struct Recall {
    std::uint32_t region = 0;
    std::uint32_t set = 0;
    std::uint64_t passes_over = 0;
    std::uint32_t tier = 0;
    std::uint64_t keep = 0;

    bool operator==(const Recall&) const = default;
  };
  // The last change to a region's lease of a set.
  struct Change {
    std::uint64_t index = 0;
    data::ByTier unused{};
  };
  using Changes = std::map<std::pair<std::uint32_t, std::uint32_t>, Change>;  // By set and region.
  struct Draft {
    data::Positions positions;
    Arrears& arrears;
    Duration least{};  // Of a lease.
    proto::DataEntry entry;
    Changes changes;
    std::vector<Recall> recalls;
    bool is_urgent = false;  // Some sites wait for it.

    bool Return(std::uint32_t set, std::uint32_t region, const data::Coded& places);
  };
  struct Ask {
    RegionId region;
    std::uint64_t index = 0;
    const proto::DataDemand::Set* set = nullptr;
  };

  // Whether the process that has the region is heard.
  [[nodiscard]] bool Answers(RegionId region) const;
  // The bytes that each growing part of an entry or an agenda may have.
  [[nodiscard]] std::size_t Room() const;
  void AddState(proto::DataEntry& entry);
  // Returns what is asked of each set.
  std::map<std::uint32_t, std::vector<Ask>> Listen(Draft& draft);
  // Whether the region's demand is from before the last change to its lease.
  [[nodiscard]] bool IsOld(std::uint32_t set, const Ask& ask) const;
  void TakeFailures(Draft& draft, std::uint32_t set, const std::vector<Ask>& asks);
  // Returns as data::Deal does.
  bool Deal(Draft& draft, std::uint32_t set, const std::vector<Ask>& asks) const;
  [[nodiscard]] Duration PatienceWith(RegionId region) const;
  [[nodiscard]] bool IsSilent(const Draft& draft, RegionId region) const;
  void Reclaim(Draft& draft, std::uint32_t set, bool others_wait) const;

  const ClusterConfig& config_;
  const Ledger& ledger_;
  const HubRoster& roster_;
  Demands demands_;
  std::optional<Instant> reviewed_at_;
  std::optional<std::uint64_t> first_index_;  // Earlier leaders may have made changes up to it.
  Changes changes_;
  // By set and region: the places that have gone from there to another region, for a second try.
  std::map<std::uint32_t, std::map<std::uint32_t, data::Ranges>> passed_on_;
  std::vector<Recall> recalls_;
  std::size_t recalls_turn_ = 0;  // Among those that don't all fit in an agenda.
  std::string unwritten_state_;
  bool has_news_ = false;
  std::optional<std::pair<VersionNumber, data::Positions>> restorable_;
};

}  // namespace headwater
