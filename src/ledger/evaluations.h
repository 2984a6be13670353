// The figures that evaluators have reported, and what their losses say about versions. Every hub
// reads the same from the same ledger. journal/evaluation.md has the reasons.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/fields.h"
#include "proto/evaluation.pb.h"
#include "proto/status.pb.h"

namespace headwater {

inline constexpr std::size_t kShownFigures = 64;

class Evaluations {
 public:
  using VersionTest = std::function<bool(std::uint64_t version)>;

  // What the losses say about the versions that the newest descends from.
  struct Findings {
    // In this order, the last that any reporter gives a version counts.
    enum class Grade {
      kUnknown,  // It has nothing before it to be compared with.
      kSteady,   // Near the lowest before it, which may have been ruined too.
      kWorse,
    };
    struct Mark {
      Grade grade = Grade::kUnknown;
      double loss = 0;
      // Its reporter's last version up to this one that the sites' losses speak for.
      std::optional<std::uint64_t> anchor;
    };

    // Of these ascending versions. `by_sites` says which ones the sites' losses speak for, and
    // `sites_doubt` that they put the run's newest in doubt.
    [[nodiscard]] std::optional<std::uint64_t> LastGood(const std::vector<std::uint64_t>& versions,
                                                        const VersionTest& by_sites,
                                                        bool sites_doubt) const;

    std::map<std::uint64_t, Mark> marks;
    std::optional<proto::RunHealth::Worsening> worsening;
  };

  // In the ledger's order.
  void Take(const proto::Evaluation& evaluation, const VersionTest& is_ancestor);
  // Forgets old losses, but for those that judge the `kept` versions.
  void Thin(const std::vector<std::uint64_t>& kept, const VersionTest& is_ancestor);

  // Whether it is one of the last few hundred.
  [[nodiscard]] bool Has(const proto::Evaluation& evaluation) const;
  [[nodiscard]] Findings Judge(const VersionTest& is_ancestor, const VersionTest& by_sites) const;
  // Adds the newest figure of each name.
  void Describe(const VersionTest& is_ancestor, proto::RunHealth& health) const;

 private:
  struct Newest {
    std::uint64_t version = 0;
    double value = 0;
    std::uint64_t taken_at = 0;  // As `taken_` was.

    friend HW_FIELDS(Newest, a, b, c);
  };

  std::uint64_t taken_ = 0;
  std::deque<std::uint64_t> ids_;
  std::map<std::string, Newest> newest_;
  std::map<std::pair<std::uint64_t, std::string>, double> losses_;  // By version and reporter.

  friend HW_FIELDS(Evaluations, a, b, c, d);
};

}  // namespace headwater
