// Lets a drain outlast a crash of the head's process. It lies in the runtime folder.
#pragma once

#include <cstdint>
#include <mutex>

#include "store/file_system.h"

namespace headwater {

// For one head, from its start. Any thread may use it.
class DrainMark {
 public:
  explicit DrainMark(Path runtime_dir);

  // For a machine that is asked to stop, or is not the head.
  static void Remove(const Path& runtime_dir);

  [[nodiscard]] bool drained() const;
  Status Set(bool drained);
  // Removes it, and keeps it from being set again.
  void Retire();
  // Takes this head's incarnation. Returns true if that ends the drain, as another machine has been
  // the head since: the operator's last word went to that one.
  bool EndsWith(std::uint64_t incarnation);

 private:
  Status Write() const;

  const Path runtime_dir_;
  mutable std::mutex mutex_;
  bool drained_ = false;
  bool retired_ = false;
  bool granted_ = false;
  // The highest incarnation that this head can have, if only this machine's heads have had any
  // since the drain. Zero if it isn't known.
  std::uint64_t latest_ = 0;
};

}  // namespace headwater
