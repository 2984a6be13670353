// How far a rank knows the fates of its updates.
#pragma once

#include <cstdint>

namespace headwater {

struct OpenFates {
  std::uint64_t oldest = UINT64_MAX;  // With no fate yet, or applied after the rank's model.
  // The sound updates that have turned out, since the rank last looked, to be in no version.
  std::uint64_t first_lost = UINT64_MAX;
  std::uint64_t last_lost = UINT64_MAX;
  bool has_applied = false;                 // Some have turned out to be in one.
  bool in_doubt = false;                    // That oldest one went to a hub that is gone.
  std::uint64_t last_doubted = UINT64_MAX;  // None after this one did.
  // An update from before a reset for age is open, so models may still show its writes.
  bool shows_old_work = false;

  [[nodiscard]] bool has_loss() const { return first_lost != UINT64_MAX; }
};

}  // namespace headwater
