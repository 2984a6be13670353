// What can be rebuilt from a stopped hub's disks alone.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/layout.h"
#include "headwater/reader.h"
#include "store/machine_disk.h"

namespace headwater {

// The copies of stripes that count as stores.
enum class TakenCopies { kNone, kNamed, kNamedAndOfSpares };

// The stores on one hub's machines; at least one. With several folders, one that holds nothing is a
// spare's or a wiped one.
Result<std::vector<FoundStore>> InspectHub(const std::vector<std::string>& folders,
                                           TakenCopies taken = TakenCopies::kNone);

struct Rebuilt {
  std::vector<StripeId> missing;  // Without all stripes there are no versions.
  std::uint64_t ledger_size = 0;
  std::optional<std::uint64_t> chosen_version;
  // In order. The last is past `chosen_version` if the hub voted for it and saw no decision.
  std::vector<Version> versions;
  std::optional<Model> model;              // If asked for: the last of `versions` that is chosen.
  std::vector<TensorSpec> late_constants;  // As in proto::LedgerFindings.
  // For recent versions, the digest that the ledger gives each stripe's part of the step.
  std::map<std::uint64_t, std::vector<Digest>> parts;
  // Kept versions that they don't give, as when a hub has yet to fetch them. It is a problem if an
  // operator has asked for one.
  std::vector<std::uint64_t> lacks_kept;
  std::size_t lacked_chapters = 0;  // Of the ledger.
  std::vector<std::string> problems;
};

// The stores are one hub's, and there is at least one. Of several of a stripe, it takes the one
// that goes furthest. It holds one stripe's vectors at a time, besides the model if that is asked
// for.
Rebuilt Rebuild(const std::vector<const StoppedDisk*>& disks, bool with_model);

}  // namespace headwater
