// What the leader writes into a manifest.
#pragma once

#include <cstdint>

#include "global/leader/open_cut.h"
#include "ledger/ledger.h"

namespace headwater {

// Makes the cut's version. `drift` is that of the version before.
proto::Manifest StepManifest(const OpenCut& cut, proto::PayloadRef step, const proto::Drift& drift);

// Why no version after `parent` may hold the delta, if there is a reason.
std::optional<proto::Judgement::Cause> CauseToRefuse(const proto::DeltaHeader& delta,
                                                     const Ledger& ledger, VersionNumber parent,
                                                     std::uint64_t max_staleness);

// Refuses the region's next deltas, for as long as there is a cause.
void AddRefusals(RegionId region, const proto::Report& report, const Ledger& ledger,
                 std::uint64_t max_staleness, proto::Manifest& manifest);

// Grants the reporting process its incarnation, if it asks for the next one.
void AddGrant(RegionId region, const proto::Report& report, const Ledger& ledger,
              proto::Manifest& manifest);

// Gives a run whose version 0 has no fingerprints those that the report offers. If the ledger has
// one of their names, it takes none: the site must first be compared with that one.
void AddConstants(const proto::Report& report, const Ledger& ledger, proto::Manifest& manifest);

// Gives version 0 of a run from a backup the quarantines of the regions that it still has.
void InheritQuarantines(const ClusterConfig& config, proto::Manifest& first);
// Gives those of a region that was added later to the manifest with its first grant.
void InheritLateQuarantines(const ClusterConfig& config, const Ledger& ledger,
                            proto::Manifest& manifest);

// Grants the next incarnation to no process, unless that was done. Every delta of the region then
// has a verdict.
void AddClosure(RegionId region, const Ledger& ledger, proto::Manifest& manifest);

void AddLinkUse(const HubRoster& roster, proto::Manifest& manifest);

}  // namespace headwater
