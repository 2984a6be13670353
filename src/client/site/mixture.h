// Makes the batches of one Sampler from a rank's Stock, with each set's part by its weight.
#pragma once

#include <cstdint>
#include <set>
#include <vector>

#include "client/site/stock.h"
#include "headwater/data.h"

namespace headwater {

// `steps` is always how many of the run's steps the model holds.
class Mixture {
 public:
  static Result<Mixture> Open(const DataOptions& options, Stock& stock);

  // Whether Take would not wait for the network. Fails if the run refuses one of the sets.
  Result<bool> IsReady(Stock& stock, double steps) const;
  // As in Sampler.
  Batch Take(Stock& stock, double steps);
  void Close(Stock& stock);
  [[nodiscard]] std::vector<std::uint64_t> PassesDone(const Stock& stock) const;

 private:
  struct Part {
    std::uint64_t key = 0;
    std::vector<DataWeight> weights;
    double owed = 0;  // Samples, from the rounding of earlier batches.
  };
  struct Quota {
    bool gives = false;
    std::uint64_t samples = 0;
    double owed = 0;
  };

  // For the next batch. It also tells the stock what is wanted.
  std::vector<Quota> Plan(Stock& stock, double steps) const;
  [[nodiscard]] bool Covers(const Stock& stock, const std::vector<Quota>& quotas) const;

  std::uint64_t batch_ = 0;
  std::uint64_t least_ = 0;
  std::vector<Part> parts_;
  std::set<std::uint64_t> taken_;  // The batches that may still be unused.
  bool closed_ = false;
};

}  // namespace headwater
