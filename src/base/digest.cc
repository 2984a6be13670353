#include "base/digest.h"

#include <fmt/format.h>

#include <bit>
#include <random>

#define XXH_STATIC_LINKING_ONLY
#include <xxhash.h>
#if defined(__x86_64__) && __has_include(<xxh_x86dispatch.h>)
#include <xxh_x86dispatch.h>  // The same digests, with the processor's widest vectors.
#endif

namespace headwater {

static_assert(std::endian::native == std::endian::little,
              "stored and sent values are little-endian");

std::string Digest::Hex() const { return fmt::format("{:016x}{:016x}", high, low); }

std::string DeltaId::Text() const { return fmt::format("{}/{}/{}", region, incarnation, sequence); }

Digest DigestOf(ByteView bytes) {
  const XXH128_hash_t hash = XXH3_128bits(bytes.data(), bytes.size());
  return {.high = hash.high64, .low = hash.low64};
}

struct Digester::State : XXH3_state_t {};

Digester::Digester() : state_(std::make_unique<State>()) { XXH3_128bits_reset(state_.get()); }

Digester::~Digester() = default;

void Digester::Add(ByteView bytes) {
  XXH3_128bits_update(state_.get(), bytes.data(), bytes.size());
}

Digest Digester::Finish() {
  const XXH128_hash_t hash = XXH3_128bits_digest(state_.get());
  XXH3_128bits_reset(state_.get());
  return {.high = hash.high64, .low = hash.low64};
}

Digest DigestOfParts(std::span<const Digest> parts) { return DigestOf(std::as_bytes(parts)); }

std::uint64_t RandomNonce() {
  std::random_device entropy;
  return std::uniform_int_distribution<std::uint64_t>(1)(entropy);
}

}  // namespace headwater
