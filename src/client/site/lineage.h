// The sizes of a rank's earlier updates. An update holds what the codes of those left out, even if
// they were lost. So its offer names their sizes, and a new hub judges it as the old one would
// have.
#pragma once

#include <cstdint>
#include <deque>
#include <map>

#include "proto/site.pb.h"

namespace headwater {

class Lineage {
 public:
  // The newest update was trained on top of all that came after `reset_after`.
  void OnSeal(std::uint64_t reset_after) { reset_after_ = reset_after; }
  // Comes before the next update is offered. `squares` are as in proto::Offer.
  void OnMeasured(std::uint64_t update, double squares);
  void OnReceipt(const proto::Receipt& receipt);
  // Other weights may take steps of any size.
  void OnRestore() { usual_.clear(); }

  // For the newest update.
  void Describe(proto::Offer& offer) const;

 private:
  void Settle();

  std::uint64_t reset_after_ = 0;
  std::uint64_t last_taken_ = 0;
  std::uint64_t last_refused_ = 0;
  std::map<std::uint64_t, double> unjudged_;
  std::deque<double> usual_;
};

}  // namespace headwater
