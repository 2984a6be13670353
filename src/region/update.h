// What moves between the parts of the regional tier: sites' updates, and regional models.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/layout.h"
#include "headwater/types.h"

namespace headwater::regional {

// Neither is ever used twice by a hub process: a site that dials again gets new ones.
using ConnectionId = std::uint64_t;
using SiteId = std::uint64_t;

struct RegionalLabel {
  Version version;
  std::uint64_t hub_nonce = 0;
  std::uint64_t round = 0;
  Progress progress;
};

// One frame's encoded runs, which lie one after another in `body`.
struct EncodedChunk {
  struct Run {
    Range range;
    Range bytes;
  };
  std::vector<Run> runs;
  Bytes body;
};

// What one rank uploaded, still as codes.
struct StagedPart {
  std::vector<EncodedChunk> chunks;  // None is empty.
  bool finite = true;                // If not, the chunks must not be decoded.
  double parameter_squares = 0;
  double buffer_squares = 0;
};

// An update as its sender numbers it.
struct UpdateSource {
  std::uint64_t session = 0;
  std::uint64_t update = 0;
};

// A site's update, with the parts of all its ranks.
struct SiteUpdate {
  std::string site;
  std::vector<UpdateSource> sources;
  std::shared_ptr<const Layout> layout;
  std::uint64_t tokens = 0;
  std::uint64_t steps = 0;
  std::uint64_t base_version = 0;
  std::uint64_t rounds_covered = 1;
  std::vector<StagedPart> parts;
};

// What became of an update.
struct UpdateOutcome {
  std::string site;
  std::vector<UpdateSource> sources;
  std::uint64_t tokens = 0;
  std::string refusal;  // Empty if it was folded.
  std::uint64_t sequence = 0;
  float share = 0;
};

// A regional model, whole or as the difference from the one before it. Never changed once shared.
struct EncodedModel {
  RegionalLabel label;
  bool whole = false;
  std::vector<EncodedChunk> chunks;
};

}  // namespace headwater::regional
