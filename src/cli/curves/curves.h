// Turns a ledger's entries into the points of a run's curves.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "headwater/types.h"
#include "proto/manifest.pb.h"

namespace headwater {

// Where a version lies on each axis.
struct CurvePlace {
  std::uint64_t time_s = 0;
  std::uint64_t steps = 0;
  std::uint64_t tokens = 0;
};

struct CurvePoint {
  CurvePlace place;
  std::vector<std::pair<std::string, double>> values;  // By the curve's name.
};

// Each curve's points come in the order of their versions, since TensorBoard takes a point that
// goes back for a restart, and drops those after it.
class Curves {
 public:
  using Sink = std::function<void(const CurvePoint&)>;

  Curves(std::vector<std::string> regions, Sink sink)
      : regions_(std::move(regions)), sink_(std::move(sink)) {}

  // All of the ledger's entries, in order.
  void Take(const proto::Manifest& manifest);
  // Gives the figures so far. Those that come later for an earlier version are left out.
  void FlushFigures();
  // Gives the means since the last ones.
  void FlushMeans();

  [[nodiscard]] std::size_t versions() const { return places_.size(); }

 private:
  struct Mean {
    double sum = 0;
    double weight = 0;

    void Add(double value, double more) {
      sum += more * value;
      weight += more;
    }
  };
  // Of some versions. The ledger's clock has whole seconds, and a long run has many regions' worth
  // of points in each version.
  struct Window {
    std::uint64_t began_s = 0;
    Mean applied;                        // Of the tokens that were judged.
    std::map<std::size_t, Mean> losses;  // These two are by region.
    std::map<std::size_t, Mean> link_use;
  };
  struct Figure {
    std::uint64_t next_version = 0;
    std::map<std::uint64_t, double> waiting;  // By version.
  };

  void TakeVersion(const proto::Manifest& manifest);
  [[nodiscard]] std::string NameOf(std::size_t region) const;

  std::vector<std::string> regions_;
  Sink sink_;
  Progress progress_;
  std::vector<CurvePlace> places_;  // By version.
  std::uint64_t first_s_ = 0;       // The first time that the ledger has.
  Window window_;
  std::map<std::string, Figure> figures_;
};

}  // namespace headwater
