// What a lab site remembers across restarts, as a real one would in its checkpoint.
#pragma once

#include <cstdint>
#include <mutex>
#include <optional>
#include <string>

#include "headwater/result.h"
#include "headwater/types.h"
#include "record/record.h"

namespace headwater::lab {

// Each change is one small write in place, so it survives SIGKILL whole. Any thread may call it.
class StateFile {
 public:
  // An empty path remembers nothing.
  Status Open(const std::string& path);

  [[nodiscard]] std::optional<Version> newest_seen() const;
  [[nodiscard]] std::uint64_t steps() const;

  void See(const Version& version);
  // Returns how many steps came before this one, which are at least `least`.
  std::uint64_t CountStep(std::uint64_t least);

 private:
  struct State {
    std::uint64_t steps = 0;
    std::uint64_t has_version = 0;
    Version version;
  };

  void Save() const;

  mutable std::mutex mutex_;
  File file_{nullptr, std::fclose};
  State state_;
};

}  // namespace headwater::lab
