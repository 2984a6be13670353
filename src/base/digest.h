// Digests: XXH3 with 128 bits.
#pragma once

#include <initializer_list>
#include <memory>
#include <span>

#include "base/bytes.h"
#include "headwater/types.h"

namespace headwater {

Digest DigestOf(ByteView bytes);

// A seed for random numbers, which has nothing in common with that of any other `names`.
inline std::uint64_t SeedOf(std::initializer_list<std::uint64_t> names) {
  return DigestOf(std::as_bytes(std::span(names))).low;
}

// DigestOf, for bytes that come in pieces.
class Digester {
 public:
  Digester();
  ~Digester();

  void Add(ByteView bytes);
  // Starts afresh.
  Digest Finish();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

// The digest of a payload or a model: that of its shards' digests, in order.
Digest DigestOfParts(std::span<const Digest> parts);

// From the system's entropy. State machines take such numbers as arguments instead.
std::uint64_t RandomNonce();

}  // namespace headwater
