#include "global/leader/catch_up_room.h"

namespace headwater {

void CatchUpRoom::Follow(VersionNumber next_version, VersionNumber applied) {
  if (next_version < began_at_ + kStint) return;
  if (granted_) stood_still_ = applied <= applied_then_;
  granted_ = false;
  const bool gained = applied + began_at_ > applied_then_ + next_version;
  const bool mended = stood_still_ && applied > applied_then_;
  if (gained || mended || next_version >= began_at_ + kStint + kRest)
    *this = {next_version, applied};
}

}  // namespace headwater
