#include "sim/bad_memory.h"

#include "base/digest.h"

namespace headwater::sim {
namespace {

struct Striker {
  std::function<void(ByteView)> strike;
  bool exposed = false;
};

Striker& OwnStriker() {
  thread_local Striker striker;
  return striker;
}

void Show(ByteView bytes) {
  if (OwnStriker().exposed && !bytes.empty()) OwnStriker().strike(bytes);
}

}  // namespace

BadMemory::BadMemory(std::function<void(ByteView)> strike) { OwnStriker() = {std::move(strike)}; }

BadMemory::~BadMemory() { OwnStriker() = {}; }

void BadMemory::Expose(ByteView bytes) {
  OwnStriker().exposed = OwnStriker().strike != nullptr;
  Show(bytes);
}

void FlipBit(ByteView bytes, std::uint64_t bit) {
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast)
  const_cast<std::byte&>(bytes[bit / 8 % bytes.size()]) ^= std::byte{1} << (bit % 8);
}

// The linker sends the product's calls of DigestOf and OuterStep here, so the product needs no
// hook.
Digest RealDigestOf(ByteView bytes) asm("__real_" DIGEST_OF);
Digest StruckDigestOf(ByteView bytes) asm("__wrap_" DIGEST_OF);
void RealOuterStep(std::span<const float> step, float rate, float momentum,
                   std::span<float> velocity, std::span<float> weights,
                   float dither) asm("__real_" OUTER_STEP);
void StruckOuterStep(std::span<const float> step, float rate, float momentum,
                     std::span<float> velocity, std::span<float> weights,
                     float dither) asm("__wrap_" OUTER_STEP);

Digest StruckDigestOf(ByteView bytes) {
  Show(bytes);
  return RealDigestOf(bytes);
}

void StruckOuterStep(std::span<const float> step, float rate, float momentum,
                     std::span<float> velocity, std::span<float> weights, float dither) {
  Show(std::as_bytes(step));
  Show(std::as_bytes(velocity));
  Show(std::as_bytes(weights));
  RealOuterStep(step, rate, momentum, velocity, weights, dither);
  Show(std::as_bytes(velocity));
  Show(std::as_bytes(weights));
}

}  // namespace headwater::sim
