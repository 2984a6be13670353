// What moves between the parts of the regional tier: sites' updates, and regional models.
#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/layout.h"
#include "base/runs.h"
#include "headwater/types.h"
#include "proto/common.pb.h"
#include "proto/data.pb.h"
#include "work/allowance.h"
#include "work/health.h"

namespace headwater::regional {

// Neither is ever used twice by a hub process: a site that dials again gets new ones.
using ConnectionId = Numbered<struct ConnectionKind>;
using SiteId = Numbered<struct SiteKind>;
// Names a site's update or gift at every stripe.
using UpdateId = Numbered<struct UpdateKind>;

struct RegionalLabel {
  Version version;
  std::uint64_t hub_nonce = 0;
  std::uint64_t round = 0;
  Progress progress;
  std::uint64_t earlier_rounds = 0;
};

// A hub keeps the differences of so many rounds, for ranks that are behind.
inline constexpr std::size_t kKeptDifferences = 6;

// One frame's encoded runs, which lie one after another in `body`.
struct EncodedChunk {
  struct Run {
    Range range;
    Range bytes;
    Blocks gaps;  // As in HeldRun. A model has none.
  };
  std::vector<Run> runs;
  Bytes body;
};

// All that the head learns of the values of a vector, or of a part of one.
struct Squares {
  bool finite = true;
  double parameters = 0;
  proto::Patches patches{};
  double block = 0;  // Of the largest run of parameters.

  Squares& operator+=(const Squares& other) {
    finite = finite && other.finite;
    parameters += other.parameters;
    block = std::max(block, other.block);
    patches.MergeFrom(other.patches);
    return *this;
  }
};

// What one rank uploaded to one stripe, still as codes.
struct StagedPart {
  std::vector<EncodedChunk> chunks;  // None is empty. They may be decoded only if they are finite.
  Squares squares;
};

// What all of a site's ranks uploaded to one stripe.
struct WeightedUpdate {
  std::vector<StagedPart> parts;  // Finite, and within the stripe.
  float weight = 0;
  bool plain = false;  // As in proto::RegionPass::Weighted.
};

// An update as its sender numbers it.
struct UpdateSource {
  std::uint64_t session = 0;
  std::uint64_t update = 0;
};

// A site's update, of which every stripe has the parts of all ranks.
struct SiteUpdate {
  UpdateId id = 0;
  std::string site;
  std::vector<UpdateSource> sources;  // The lowest rank's comes first.
  std::shared_ptr<const Layout> layout;
  std::uint64_t tokens = 0;
  std::uint64_t steps = 0;
  std::uint64_t base_version = 0;
  std::uint64_t last_reset = 0;  // As in proto::Offer.
  double step_s = 1;
  double seconds = 0;   // As in proto::Offer.
  Throughput claimed;   // The Meter may have lowered the other figures.
  bool capped = false;  // By an operator's cap.
  double noise = 0;     // As in proto::Offer.
  Squares squares;
  std::vector<float> decay;  // These are as in proto::Offer.
  Unit unit = Unit::kUnknown;
  Allowance allowance;
  bool follows_refused = false;
  double step_size = 0;            // The largest of the ranks'.
  std::uint32_t fp32_tensors = 0;  // As in Applicant.
  std::optional<double> loss;      // The mean of the ranks'.
  std::vector<std::uint32_t> batches;
  std::uint64_t incarnation = 0;        // As in proto::Credit.
  std::vector<proto::Trained> trained;  // Of all ranks.
};

// Past these, a site's figures are a mistake that would take all the say, and overflow the books.
inline constexpr std::uint64_t kMostTokensAStep = std::uint64_t{1} << 32;
inline constexpr std::uint64_t kMostSteps = std::uint64_t{1} << 24;

inline bool Countable(const SiteUpdate& update) {
  return update.steps <= kMostSteps && update.tokens <= kMostTokensAStep * update.steps;
}

// What became of an update.
struct UpdateOutcome {
  std::string site;
  std::vector<UpdateSource> sources;
  std::uint64_t tokens = 0;
  std::string refusal;         // Empty if it was folded.
  std::uint64_t sequence = 0;  // Of the delta that holds it.
  float share = 0;
  proto::Cutback cutback;
  Vitals vitals;
  std::vector<std::uint32_t> batches;
  std::vector<proto::Trained> trained;  // If it was folded.
};

// One stripe of a regional model, whole or as the difference from the one before it.
using EncodedModel = std::vector<EncodedChunk>;

}  // namespace headwater::regional
