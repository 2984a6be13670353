// The places that some work has trained, as it adds up from batches to an update and to a delta.
#pragma once

#include <cstdint>
#include <map>

#include "data/ranges.h"
#include "proto/data.pb.h"

namespace headwater::data {

// By the set's key. A place may be there several times.
using Places = std::map<std::uint64_t, Spans>;

// As in proto::Trained.
struct Trained {
  struct Part {
    Ranges places;
    bool is_in_work = false;
    bool is_whole = false;
  };

  Places places;
  Places doubted;
  std::map<std::uint64_t, std::map<std::uint64_t, Part>> parts;  // By key, and then by reading.
  std::map<std::uint64_t, std::map<float, Ranges>> discounted;   // By key, and then by discount.

  [[nodiscard]] bool empty() const { return places.empty() && doubted.empty() && parts.empty(); }
  void clear() { *this = {}; }
};

void Add(const Places& more, Places& places);
void Add(const proto::Trained& more, Trained& trained);
// The work that `added` came with has this discount for its age.
void NoteDiscount(const proto::Trained& added, float discount, Trained& trained);
// Those of which the work holds all or a part.
[[nodiscard]] Ranges Touched(const proto::Trained& trained);
// Those that the work makes done, if it is applied.
[[nodiscard]] Places Finished(const Trained& trained);
[[nodiscard]] google::protobuf::RepeatedPtrField<proto::Trained> Encode(const Trained& trained);

}  // namespace headwater::data
