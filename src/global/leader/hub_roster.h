// What the leader knows of each hub, from its reports.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "base/awake_clock.h"
#include "config/config.h"
#include "global/leader/hub_facts.h"
#include "ledger/attestation.h"
#include "proto/global.pb.h"

namespace headwater {

class HubRoster {
 public:
  // `config` must outlive it, and may gain regions. `former` is the last leader's ballot, if known.
  HubRoster(const ClusterConfig& config, Instant now, Ballot former = 0);

  // Ignores a report that is malformed or overtaken. Returns whether it shows a new process.
  bool Take(RegionId region, const proto::Report& report, Instant now);
  // The first so many regions may have had work in the run.
  void SetGranted(std::uint32_t regions) { granted_ = regions; }
  // Call before any of the questions below.
  void SetTime(Instant now);

  [[nodiscard]] std::uint32_t size() const { return static_cast<std::uint32_t>(members_.size()); }
  // How many regions that hub's cluster file has.
  [[nodiscard]] std::uint32_t known_to(RegionId region) const;
  // Whether the leader's own file lacks one that votes or may have had work.
  [[nodiscard]] bool lacks_region() const {
    return granted_ > size() || std::ranges::max(replicas_) >= size();
  }
  // Whether every hub that runs has had the time to report to this leader.
  [[nodiscard]] bool settled() const;
  // Heard lately. All live hubs know of each other. So a new region waits until every other hub
  // knows it, and from its grant or vote on, a hub that doesn't is the one to be left out.
  [[nodiscard]] bool live(RegionId region) const;
  // Heard lately by the real clock. Unlike `live`, it also ends while the leader hears no majority.
  [[nodiscard]] bool speaks(RegionId region, Instant now) const;
  // By the real clock, and for no longer than this leader has led.
  [[nodiscard]] Duration silence(RegionId region, Instant now) const;
  // Removed, and silent for so long that no more work will come from it.
  [[nodiscard]] bool gone(RegionId region) const;
  [[nodiscard]] const proto::Report& report(RegionId region) const {
    return members_[region].report;
  }
  [[nodiscard]] std::vector<RegionId> live_regions() const;
  // With those that can't do their part. An operator may ask any of these to pass a wish on.
  [[nodiscard]] std::vector<RegionId> heard_regions() const;
  // Whether `test` holds for the reports of enough live voters to choose a manifest.
  template <typename Test>
  [[nodiscard]] bool MajorityHas(const Test& test) const {
    std::size_t count = 0;
    for (const RegionId region : replicas_) {
      if (live(region) && report(region).voting() && test(report(region))) ++count;
    }
    return count > replicas_.size() / 2;
  }

  // What the hub says of itself. The leader adds what depends on the ledger.
  [[nodiscard]] HubFacts facts(RegionId region) const;
  // The newest version whose digest a majority of replicas computed alike. It has the momentum's
  // too, if a majority agrees on that as well.
  [[nodiscard]] const std::optional<Attestation>& agreed() const { return agreed_; }
  // That one and a few before it, in order. One report may bring several.
  [[nodiscard]] const std::deque<Attestation>& agreed_lately() const { return agreed_lately_; }

 private:
  struct Member {
    proto::Report report;
    std::optional<Duration> heard_at;  // By clock_.
    Instant really_heard_at;
    DeltaId newest_delta;
    double bytes_per_bit = 0;
    // By its last two deltas, so that one pause doesn't pass for the pace.
    std::array<double, 2> step_s{};
    std::array<double, 2> tokens_per_s{};
  };

  [[nodiscard]] bool heard(RegionId region) const;
  [[nodiscard]] bool removed(RegionId region) const { return config_.regions[region].removed; }
  [[nodiscard]] std::uint32_t RegionsToKnow() const;
  void CompareDigests(RegionId region, const Attestation& applied);

  const ClusterConfig& config_;
  std::vector<RegionId> replicas_;
  std::vector<Member> members_;
  std::uint32_t known_to_all_ = 0;  // How many regions.
  std::uint32_t granted_ = 0;
  std::optional<RegionId> former_leader_;
  Instant started_at_;
  Instant now_;
  AwakeClock clock_;
  std::map<std::uint64_t, std::map<RegionId, Attestation>> digests_;  // By version.
  std::optional<Attestation> agreed_;
  std::deque<Attestation> agreed_lately_;
};

}  // namespace headwater
