// Prints where the run's data sets stand, and what went into a version.
#pragma once

#include <optional>

#include "data/positions.h"

namespace headwater {

class DataReport {
 public:
  // It leaves out the other sets if `only` names one.
  DataReport(const data::Positions& positions, std::optional<std::uint32_t> only, bool json)
      : positions_(positions), only_(only), json_(json) {}

  // `version` is the last one that the positions cover.
  void PrintSets(std::uint64_t version) const;
  void PrintRow(const proto::DataAnswer::Row& row, bool lists_samples) const;

 private:
  [[nodiscard]] bool Shows(std::uint32_t set) const {
    return set < positions_.sets().size() && set == only_.value_or(set);
  }

  const data::Positions& positions_;
  std::optional<std::uint32_t> only_;
  bool json_;
};

}  // namespace headwater
