// Where each data set stands by the ledger. P9 rests on this alone: a place is free, leased to one
// region, skipped, failed or done. Only an applied delta of the region that has it makes it done.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "data/ranges.h"
#include "data/readings.h"
#include "proto/manifest.pb.h"

namespace headwater::data {

inline constexpr std::size_t kMostSets = 4096;
// Of all bars together. With more, the state might not fit in a frame.
inline constexpr std::size_t kMostBarredRanges = 500'000;
// Once a run has a set, one of any so many manifests in a row has the whole state or a slice of it.
inline constexpr std::uint64_t kWholeEvery = 128;

struct SetPositions {
  proto::DataSet spec;
  Ranges free;
  std::map<std::uint32_t, Ranges> leases;  // By region. None is empty.
  Ranges skipped;
  Ranges barred_places;  // Also those that were done before, in case a restore undoes that.
  Ranges barred_samples;
  std::uint64_t repeats = 0;
  Ranges failed;
  Readings readings;

  // Of the last pass.
  [[nodiscard]] std::uint64_t end() const { return spec.passes() * spec.size(); }
  [[nodiscard]] const Ranges& LeaseOf(std::uint32_t region) const;
  [[nodiscard]] Ranges Done() const;
  // From the first, up to one that still has a free or leased place.
  [[nodiscard]] std::uint64_t PassesOver() const;
  // The same, or up to one that has a failed place.
  [[nodiscard]] std::uint64_t PassesDone() const;

  // Removes and returns those that the region has.
  Ranges EndLease(std::uint32_t region, const Ranges& places);

  friend HW_FIELDS(SetPositions, a, b, c, d, e, f, g, h, i);
};

// No entry can make it fail. Whatever doesn't fit, such as a lease of places that aren't free, has
// no effect.
class Positions {
 public:
  using OnDone =
      std::function<void(const proto::Judgement&, const proto::DataDone&, const Ranges& places)>;
  using Restored = google::protobuf::RepeatedPtrField<proto::DataState::Set>;

  Positions() = default;
  explicit Positions(const proto::DataState& state) { Replace(state); }

  // In the ledger's order, from its first manifest or one with the whole state.
  void Follow(const proto::Manifest& manifest, const OnDone& on_done = {});

  // The parts of that, for a leader that drafts the next manifest on a copy.
  // Replaces what the tally says was trained by what the ledger stores.
  void Judge(proto::Judgement& judgement);
  // These return whether anything changed.
  bool Declare(const proto::DataSet& spec);
  bool Bar(const proto::DataBar& bar);
  bool Retry(std::uint32_t set);
  bool Fail(const proto::DataLease& lease);
  bool Return(const proto::DataLease& lease);
  void Lease(const proto::DataLease& lease);
  // Exactly those places are done that were done `then`, and none has failed. Bars stay, and so do
  // the other leases. Returns the changes, as in proto::DataEntry.
  Restored Restore(const Positions& then);

  [[nodiscard]] proto::DataState State() const;
  [[nodiscard]] const std::vector<SetPositions>& sets() const { return sets_; }
  [[nodiscard]] std::optional<std::uint32_t> NumberOf(std::uint64_t key) const;
  // Null if no set has the same data as this one, but for rounding.
  [[nodiscard]] const proto::DataSet* Alike(const proto::DataSet& spec) const;
  // Null unless this one may be another copy of a set, as in IsRival.
  [[nodiscard]] const proto::DataSet* Rival(const proto::DataSet& spec) const;
  // Of the last manifest that it has followed, and the last with the whole state or a slice.
  [[nodiscard]] std::uint64_t index() const { return index_; }
  [[nodiscard]] std::uint64_t whole_at() const { return whole_at_; }

 private:
  void Replace(const proto::DataState& state);
  void TakeRestored(const proto::DataState::Set& stored);
  Ranges Finish(std::uint32_t region, const proto::DataDone& done);

  std::vector<SetPositions> sets_;
  std::map<std::uint64_t, std::uint32_t> numbers_;  // By key.
  std::uint64_t index_ = 0;
  std::uint64_t whole_at_ = 0;

  friend HW_FIELDS(Positions, a, b, c, d);
};

}  // namespace headwater::data
