// P9. Compares the samples that sites really trained, and stripes really folded, with the ledger.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "data/positions.h"
#include "ledger/ledger.h"
#include "sim/wire.h"

namespace headwater::sim {

// The simulator's sets differ in size, so that names them.
class DataChecker {
 public:
  explicit DataChecker(const Ledger& chosen) : chosen_(chosen) {}

  void OnClosed(const DeltaId& delta, const std::vector<TrueSample>& samples);
  // A site has heard this.
  void OnPassesDone(std::uint64_t set, std::uint64_t passes);
  void FollowLedger();

  // Whether the newest version holds all of the set's passes.
  [[nodiscard]] bool IsDone(std::uint64_t set) const;

 private:
  // What a version holds of one set.
  struct Held {
    std::uint64_t repeats = 0;
    std::vector<bool> done;  // By place.
    data::Ranges repeated;
  };
  using Model = std::map<std::uint64_t, Held>;
  struct Bars {
    data::Ranges places;
    data::Ranges samples;
  };

  void Apply(const proto::Manifest& manifest);
  void CheckPasses(const data::SetPositions& set);

  const Ledger& chosen_;
  data::Positions positions_;
  std::map<DeltaId, std::vector<TrueSample>> deltas_;
  std::map<std::uint64_t, Bars> bars_;
  Model model_;
  std::map<std::uint64_t, Model> versions_;
  std::map<std::uint64_t, std::uint64_t> most_passes_done_;
};

}  // namespace headwater::sim
