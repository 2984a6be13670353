// The places of one set that aren't done, but of which the model may hold a part. Any further go at
// such a place is a repeat. It also knows those whose work was faint: discounted to under a half.
#pragma once

#include <cstdint>
#include <map>

#include "data/ranges.h"
#include "proto/data.pb.h"

namespace headwater::data {

class Readings {
 public:
  using Stored = google::protobuf::RepeatedPtrField<proto::DataReading>;

  // Writes into `done` what an applied delta holds in part, and returns the repeats that come of
  // parts. `spent` is all that was done before or is in no pass. The delta makes `finished` done.
  Spans Judge(const proto::Trained& trained, const Ranges& spent, const Ranges& finished,
              proto::DataDone& done) const;
  // Those of `finishing` that are dealt once more, as their work is faint. `discount` is the
  // delta's own. It writes its notes into `done`, so that none is held back twice.
  Ranges HoldBack(const proto::Trained& trained, float discount, const Ranges& finishing,
                  const Ranges& lease, proto::DataDone& done) const;
  void Follow(const Stored& changes, const Ranges& finished);

  [[nodiscard]] Stored State() const;

 private:
  [[nodiscard]] Ranges Of(std::uint64_t reading) const;

  std::map<std::uint64_t, Ranges> places_;  // By reading. None is empty.

  friend HW_FIELDS(Readings, a);
};

}  // namespace headwater::data
