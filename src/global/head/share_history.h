// The shares that a region's last deltas got, from which its stripes work out what the model is
// still owed of them. global/stripe/arrears.h does that.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "ledger/ledger.h"
#include "proto/stripe.pb.h"

namespace headwater {

// The same for the process that had the region last, from the ledger.
proto::Succession SuccessionOf(RegionId region, const Ledger& ledger, std::uint64_t max_staleness);

class ShareHistory {
 public:
  // In order of sequence.
  void OnJudged(const proto::DeltaHeader& delta, const proto::Judgement& judgement);
  // `closing` is for a delta that holds no update.
  void Describe(bool closing, proto::Task::Seal& seal) const;

  // As in DeltaHeader, for a delta whose age will earn it this discount.
  [[nodiscard]] std::optional<float> ClosingShare(double discount) const;

  // Whether a delta with work has been applied.
  [[nodiscard]] bool has_work() const { return last_.has_value(); }
  // Whether a change of share has lately left more owing than a delta of kResidualBits leaves.
  [[nodiscard]] bool in_arrears() const;

 private:
  struct Entry {
    std::uint64_t sequence = 0;
    float share = 0;
    bool left_much = false;  // In A, and no closing delta has followed.
  };

  // What the closing delta's values are to count for. Requires has_work().
  [[nodiscard]] float worth() const;

  std::deque<Entry> entries_;
  std::optional<float> last_;  // Of its last delta with work.
  double last_discount_ = 1;
  float largest_ = 0;  // Of those that left a rest, since the last closing delta.
};

}  // namespace headwater
