// Makes the batches of one Sampler from a rank's Stock, with each set's part by its weight.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "client/site/stock.h"
#include "headwater/data.h"

namespace headwater {

// `steps` is always the run's steps, as in Progress.
class Mixture {
 public:
  static Result<Mixture> Open(const DataOptions& options, Stock& stock);

  // Whether Take would not wait for the network. Fails if the run refuses one of the sets.
  Result<bool> IsReady(Stock& stock, double steps);
  // As in Sampler.
  Batch Take(Stock& stock, double steps, const Stock::Aside& aside = {});
  void GiveBack(Stock& stock, std::uint64_t batch);
  void Close(Stock& stock);
  [[nodiscard]] std::vector<std::uint64_t> PassesDone(const Stock& stock) const;
  [[nodiscard]] std::vector<std::uint64_t> Keys() const;
  // It leaves out any that Take can't have given.
  [[nodiscard]] data::Places PlacesOf(std::span<const DataSample> samples) const;

 private:
  struct Part {
    std::uint64_t key = 0;
    std::uint64_t passes = 0;
    std::vector<DataWeight> weights;
    double owed = 0;  // Samples, from the rounding of earlier batches.
  };
  struct Quota {
    bool gives = false;
    std::uint64_t samples = 0;
    double owed = 0;
  };

  // Takes up the run's set in place of each that is only alike.
  void Adopt(Stock& stock);
  // For the next batch. It also tells the stock what is wanted.
  std::vector<Quota> Plan(Stock& stock, double steps) const;
  [[nodiscard]] bool Covers(const Stock& stock, const std::vector<Quota>& quotas) const;

  std::uint64_t batch_ = 0;
  std::uint64_t least_ = 0;
  std::vector<Part> parts_;
  std::vector<proto::DataSet> asked_;  // One for each part, which may have taken up another since.
  // The batches that may still be unused, with what each added to every part's `owed`.
  std::map<std::uint64_t, std::vector<double>> taken_;
  bool closed_ = false;
};

}  // namespace headwater
