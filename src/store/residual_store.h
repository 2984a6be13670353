// Room for what the codecs hold back, which outlasts a hub's process but not a reboot.
#pragma once

#include <cstdint>
#include <vector>

#include "base/bytes.h"
#include "headwater/result.h"
#include "headwater/types.h"

namespace headwater {

// Says what one shard of coded values is the rest of. global/stripe/residual_keeper.h has the
// rules.
struct ResidualLabel {
  enum class Kind : std::uint32_t {
    kOfDelta,    // `source` is the delta's incarnation and sequence.
    kOfStep,     // It is the step's name.
    kInherited,  // The id that it arrived with, and the serial of the copy that it replaces.
    kArrears,    // As for kOfDelta.
    kSent,       // The id that it left with, and its heir.
    // These are notes, and have no values.
    kArrival,     // The id of a residual that has arrived.
    kNotedAfter,  // Until that incarnation ends, each arrival of a later `version` has a note.
  };

  std::uint64_t serial = 0;  // Its name. A later one has a higher.
  Kind kind = Kind::kOfDelta;
  std::uint32_t shard = 0;
  std::uint64_t version = 0;
  Digest source;
  double weight = 1;
};

// For one thread at a time.
class ResidualStore {
 public:
  virtual ~ResidualStore() = default;

  virtual std::vector<ResidualLabel> List() = 0;
  // After a failure, nothing has that serial.
  virtual Status Put(const ResidualLabel& label, ByteView bytes) = 0;
  virtual Result<Bytes> Get(std::uint64_t serial) = 0;
  virtual void Remove(std::uint64_t serial) = 0;
};

}  // namespace headwater
