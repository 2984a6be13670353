// A message or a parcel, as the mesh carries it.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/bytes.h"
#include "base/ids.h"
#include "headwater/types.h"
#include "proto/mesh.pb.h"

namespace headwater {

namespace wire = proto::mesh;

// Up to this size a message goes whole, on the control connection.
inline constexpr std::size_t kSmallMessageBytes = std::size_t{4} << 10;
inline constexpr std::size_t kMaxParcelHeaderBytes = std::size_t{1} << 20;
// In the queue to one peer, and half received from one.
inline constexpr std::size_t kMaxItems = std::size_t{1} << 17;

struct Item {
  RegionId origin = 0;
  RegionId target = 0;
  wire::Priority priority = wire::LIVE;
  std::uint64_t order = 0;
  std::optional<std::uint64_t> group;
  std::string header;
  Blob body;                 // Never null.
  std::uint32_t onward = 0;  // How many more relays it may pass, once it has left its origin.

  [[nodiscard]] bool is_message() const {
    return priority == wire::SMALL_MESSAGE || priority == wire::LARGE_MESSAGE;
  }
};

}  // namespace headwater
