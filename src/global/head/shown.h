// How much of the run a head may have shown to its sites and readers.
#pragma once

#include <algorithm>
#include <cstdint>

namespace headwater {

struct Shown {
  std::uint64_t entries = 0;  // Of the ledger.
  std::uint64_t version = 0;

  void Raise(const Shown& other) {
    entries = std::max(entries, other.entries);
    version = std::max(version, other.version);
  }

  friend bool operator==(const Shown&, const Shown&) = default;
};

}  // namespace headwater
