// The product's codec with C linkage, for the stand-in that central.py loads it into.
#include "numeric/codec.h"

extern "C" std::size_t EncodeRun(double bits, float* values, std::size_t count, std::byte* out,
                                 std::size_t room_bytes) {
  return headwater::Encode({bits}, {values, count}, {out, room_bytes});
}

extern "C" void AddRun(const std::byte* run, std::size_t bytes, float* sum, std::size_t count) {
  headwater::AddDecoded({run, bytes}, 1, {sum, count});
}
