// The stripes' latest reports, read as one hub's.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "headwater/types.h"
#include "ledger/attestation.h"
#include "proto/stripe.pb.h"

namespace headwater {

class StripeReports {
 public:
  explicit StripeReports(std::uint32_t stripes) : reports_(stripes) {}

  void Take(std::uint32_t stripe, const proto::StripeReport& report);

  // Whether every stripe has reported.
  [[nodiscard]] bool complete() const;
  // Whether every stripe has fsynced its part, by a report that answers `course` or a later one.
  [[nodiscard]] bool Hold(const proto::PayloadRef& payload, std::uint64_t course) const;
  [[nodiscard]] bool Rebuild(VersionNumber version) const;
  // Whether every stripe has applied it or a later one, or could.
  [[nodiscard]] bool Reach(VersionNumber version) const;
  // Whether each disk rebuilds that version, or a later one.
  [[nodiscard]] bool Store(VersionNumber version) const;
  // The first of the recent versions that every stripe rebuilds.
  [[nodiscard]] VersionNumber rebuilds_from() const;
  [[nodiscard]] bool LackKept(VersionNumber version) const;
  // Whether one lacks it, and can get it only from another hub.
  [[nodiscard]] bool LostKept(VersionNumber version) const;
  // Once all have done it, the digests of what they read.
  [[nodiscard]] std::optional<Attestation> Outcome(const proto::Errand& errand) const;
  // Adds the kept versions that every stripe has stored, and that the ledger has no payload for.
  void DescribeKept(proto::Report& report) const;
  [[nodiscard]] bool disk_failing() const;
  // Adds what the stripes have found to `damage`.
  void AddDamage(proto::Damage& damage) const;
  void NoteLaterDamageElsewhere() { newest_damage_.reset(); }
  [[nodiscard]] bool want_first_weights() const;
  [[nodiscard]] std::optional<proto::FirstOffer> offer() const;

  // The version that all stripes' sketches have reached.
  [[nodiscard]] std::optional<std::uint64_t> sketched() const;
  [[nodiscard]] double backlog_s() const;
  // How long until all of that version's step will have arrived. Empty if unknown.
  [[nodiscard]] std::optional<double> RemainingS(VersionNumber version) const;

  // Adds the hub's progress on the cuts of `report`'s ballot.
  void Describe(proto::Report& report) const;

  // Once every stripe has finished the task, their results summed.
  std::optional<proto::TaskResult> TakeResult();

 private:
  template <typename Test>
  [[nodiscard]] bool All(const Test& test) const {
    return std::ranges::all_of(reports_, test);
  }
  [[nodiscard]] std::optional<proto::CutProgress> ProgressOf(std::uint64_t serial) const;

  std::vector<proto::StripeReport> reports_;
  std::vector<proto::TaskResult> results_;
  std::optional<std::uint32_t> newest_damage_;  // The stripe that last found some.
};

}  // namespace headwater
