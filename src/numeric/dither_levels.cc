#include "numeric/dither_levels.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "base/layout.h"
#include "numeric/dither_codes.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "numeric/dither_levels.cc"
#include <hwy/foreach_target.h>  // Must come before highway.h.
#include <hwy/highway.h>

#include "numeric/columns-inl.h"

HWY_BEFORE_NAMESPACE();
namespace headwater::HWY_NAMESPACE {
namespace {

using dither::Code;
using dither::kCodeStreams;

constexpr hn::RebindToUnsigned<decltype(kFloat)> kUnsigned;
using Words = hn::Vec<decltype(kUnsigned)>;

// Form 0 has four digits of 2 bits in a symbol. Form 1 + n has two of 4 bits, and sends the n bits
// below each digit as they are.
constexpr int kFormMax = 9;
constexpr std::uint64_t kEscapeMax = 1 << 21;
constexpr std::size_t kCodesAtOnce = 4;
constexpr int kModelChangeBits = 6;

constexpr int PlanesOf(int form) { return std::max(0, form - 1); }

// What one chunk hands on to the next.
struct Choice {
  int form = 0;
  std::size_t model = 0;
};

// A level's rank counts the levels that are nearer to zero.
struct Chunk {
  alignas(64) std::array<std::int32_t, kBlockValues> ranks;
  alignas(64) std::array<float, kBlockValues> dithers;
  alignas(64) std::array<std::uint8_t, kBlockValues / 2> symbols;
};

// The values whose digit is the largest, and so is followed by a number.
using Escapes = BlockFlags;

HWY_INLINE Words Hash(std::uint32_t first) {
  Words words = hn::Add(hn::Set(kUnsigned, first), hn::Iota(kUnsigned, 0));
  words = hn::Mul(hn::Xor(words, hn::ShiftRight<16>(words)), hn::Set(kUnsigned, 0x85EBCA6BU));
  words = hn::Mul(hn::Xor(words, hn::ShiftRight<13>(words)), hn::Set(kUnsigned, 0xC2B2AE35U));
  return hn::Xor(words, hn::ShiftRight<16>(words));
}

// A dither is uniform from -0.5 to 0.5, and its magnitude says how likely each rank is. The values
// of one symbol take the classes of magnitude in turn, from a random one on, and each digit goes in
// the field of its class. So one code fits every symbol.
template <int kFields>
struct Symbols {
  static constexpr std::size_t kCount = kBlockValues / kFields;
  static constexpr int kDigitBits = 8 / kFields;
  static constexpr int kEscape = (1 << kDigitBits) - 1;

  static HWY_INLINE Words ClassOf(Words hash, int row) {
    return hn::And(hn::Add(hash, hn::Set(kUnsigned, row)), hn::Set(kUnsigned, kFields - 1));
  }

  static HWY_INLINE Words ShiftOf(Words hash, int row) {
    return hn::ShiftLeft<kDigitBits / 2>(ClassOf(hash, row));
  }

  static HWY_INLINE Reals DitherOf(Words hash, int row) {
    constexpr std::array<std::uint32_t, 4> kFactors{1, 0x9E3779B1, 0x2C1B3C6D, 0x297A2D39};
    const Words own = row == 0 ? hash : hn::Mul(hash, hn::Set(kUnsigned, kFactors[row]));
    const Words fine = hn::Or(hn::ShiftRight<15>(hn::ShiftLeft<1>(own)), hn::Set(kUnsigned, 1));
    const Ints odd = hn::BitCast(kInt, hn::Or(hn::ShiftLeft<17>(ClassOf(hash, row)), fine));
    const Reals size = hn::Mul(hn::ConvertTo(kFloat, odd), hn::Set(kFloat, 0x1p-18F / kFields));
    return hn::CopySignToAbs(size, hn::BitCast(kFloat, own));
  }

  static HWY_INLINE Escapes Round(const float* numbers, float factor, std::uint32_t seed,
                                  int planes, Chunk& chunk, float* levels) {
    Escapes escapes;
    for (std::size_t first = 0; first < kCount; first += kLanes) {
      const Words hash = Hash(seed + first);
      Words symbols = hn::Zero(kUnsigned);
      HWY_UNROLL(4)
      for (int row = 0; row < kFields; ++row) {
        const std::size_t at = row * kCount + first;
        const Reals dither = DitherOf(hash, row);
        const Reals number = hn::Mul(hn::LoadU(kFloat, numbers + at), hn::Set(kFloat, factor));
        const Ints whole = hn::NearestInt(hn::Add(number, dither));
        hn::StoreU(hn::Sub(hn::ConvertTo(kFloat, whole), dither), kFloat, levels + at);
        // Counted away from the side to which the dither leans.
        const Ints leans = hn::BroadcastSignBit(hn::BitCast(kInt, dither));
        const Ints away = hn::Sub(leans, hn::Xor(whole, leans));
        const Ints rank = hn::Xor(hn::Add(away, away), hn::BroadcastSignBit(away));
        hn::Store(rank, kInt, &chunk.ranks[at]);
        const Ints digit = hn::Min(hn::ShiftRightSame(rank, planes), hn::Set(kInt, kEscape));
        escapes.Mark(at, hn::Eq(digit, hn::Set(kInt, kEscape)));
        symbols = hn::Or(symbols, hn::Shl(hn::BitCast(kUnsigned, digit), ShiftOf(hash, row)));
      }
      hn::StoreU(hn::DemoteTo(kByte, hn::BitCast(kInt, symbols)), kByte, &chunk.symbols[first]);
    }
    return escapes;
  }

  static HWY_INLINE Escapes Unpack(std::uint32_t seed, Chunk& chunk) {
    Escapes escapes;
    for (std::size_t first = 0; first < kCount; first += kLanes) {
      const Words hash = Hash(seed + first);
      const Words symbols = hn::PromoteTo(kUnsigned, hn::LoadU(kByte, &chunk.symbols[first]));
      HWY_UNROLL(4)
      for (int row = 0; row < kFields; ++row) {
        const std::size_t at = row * kCount + first;
        const Ints digit = hn::And(hn::BitCast(kInt, hn::Shr(symbols, ShiftOf(hash, row))),
                                   hn::Set(kInt, kEscape));
        escapes.Mark(at, hn::Eq(digit, hn::Set(kInt, kEscape)));
        hn::Store(digit, kInt, &chunk.ranks[at]);
        hn::Store(DitherOf(hash, row), kFloat, &chunk.dithers[at]);
      }
    }
    return escapes;
  }

  // The one with the shortest code, if that is worth a change from `usual`.
  static HWY_INLINE std::size_t BestModel(const Chunk& chunk, const dither::Codes& codes,
                                          std::size_t usual) {
    const hn::CappedTag<std::int16_t, dither::kModels> d;
    alignas(64) std::array<std::int16_t, dither::kModels> bits;
    int best = INT16_MAX;
    for (std::size_t first = 0; first < bits.size(); first += hn::Lanes(d)) {
      auto even = hn::Zero(d);
      auto odd = hn::Zero(d);
      HWY_UNROLL(8)
      for (std::size_t at = 0; at < kCount; at += 2) {
        even = hn::Add(even, hn::Load(d, &codes.lengths[chunk.symbols[at]][first]));
        odd = hn::Add(odd, hn::Load(d, &codes.lengths[chunk.symbols[at + 1]][first]));
      }
      const auto sum = hn::Add(even, odd);
      hn::Store(sum, d, &bits[first]);
      const auto named = hn::Or(hn::ShiftLeft<dither::kModelBits>(sum), hn::Iota(d, first));
      best = std::min<int>(best, hn::GetLane(hn::MinOfLanes(d, named)));
    }
    const bool pays = (best >> dither::kModelBits) + kModelChangeBits < bits[usual];
    return pays ? best % dither::kModels : usual;
  }

  static HWY_INLINE void Put(const Chunk& chunk, const Code& code, dither::Writers& out) {
    for (std::size_t stream = 0; stream < kCodeStreams; ++stream) {
      entropy::BitWriter writer = out.codes[stream];
      HWY_UNROLL(4)
      for (std::size_t first = 0; first < kCount; first += kCodeStreams * kCodesAtOnce) {
        std::uint64_t bits = 0;
        unsigned length = 0;
        HWY_UNROLL(4)
        for (std::size_t at = 0; at < kCodesAtOnce; ++at) {
          const Code::Word& word = code.words[chunk.symbols[first + stream * kCodesAtOnce + at]];
          bits |= std::uint64_t{word.bits} << length;
          length += word.length;
        }
        writer.Put(bits, length);
      }
      out.codes[stream] = writer;
    }
  }

  static HWY_INLINE void Get(const Code& code, dither::Readers& in, Chunk& chunk) {
    for (std::size_t first = 0; first < kCount; first += kCodeStreams * kCodesAtOnce) {
      std::array<std::uint64_t, kCodeStreams> bits;
      std::array<std::size_t, kCodeStreams> used{};
      HWY_UNROLL(4)
      for (std::size_t stream = 0; stream < kCodeStreams; ++stream) {
        bits[stream] = in.codes[stream].Peek();
      }
      HWY_UNROLL(16)
      for (std::size_t turn = 0; turn < kCodeStreams * kCodesAtOnce; ++turn) {
        const std::size_t stream = turn % kCodeStreams;
        const Code::Entry* entry = &code.first[bits[stream] % code.first.size()];
        if (HWY_UNLIKELY(entry->length == 0)) {
          const auto& row = code.second[entry->symbol];
          entry = &row[(bits[stream] >> dither::kFirstLookBits) % row.size()];
        }
        bits[stream] >>= entry->length;
        used[stream] += entry->length;
        chunk.symbols[first + stream * kCodesAtOnce + turn / kCodeStreams] = entry->symbol;
      }
      HWY_UNROLL(4)
      for (std::size_t stream = 0; stream < kCodeStreams; ++stream) {
        in.codes[stream].Skip(used[stream]);
      }
    }
  }
};

// Only the numbers choose it. A choice that followed the dither would bias their errors.
HWY_INLINE int FormFor(float mean, int usual) {
  const auto form_of = [](float size) {
    if (size < 0.55F) return 0;
    return std::min(kFormMax,
                    1 + static_cast<int>(std::bit_width(static_cast<unsigned>(size / 2))));
  };
  return std::clamp(usual, form_of(mean * 0.9F), form_of(mean * 1.1F));
}

// Plane p has a byte for each column, whose bit r is bit p of the rank in row r.
HWY_INLINE void PutPlanes(const Chunk& chunk, int planes, std::byte* out) {
  for (std::size_t column = 0; column < kColumns; column += kLanes) {
    for (int plane = 0; plane < planes; ++plane) {
      Ints bits = hn::Zero(kInt);
      const Ints mask = hn::Set(kInt, 1 << plane);
      HWY_UNROLL(8)
      for (int row = kRows - 1; row >= 0; --row) {
        const Ints ranks = hn::Load(kInt, &chunk.ranks[row * kColumns + column]);
        bits = hn::Or(hn::Add(bits, bits), hn::And(ranks, mask));
      }
      hn::StoreU(hn::DemoteTo(kByte, hn::ShiftRightSame(bits, plane)), kByte,
                 reinterpret_cast<std::uint8_t*>(out) + plane * kColumns + column);
    }
  }
}

HWY_INLINE void GetPlanes(const std::byte* in, int planes, Chunk& chunk) {
  for (std::size_t column = 0; column < kColumns; column += kLanes) {
    for (int plane = planes - 1; plane >= 0; --plane) {
      const auto* bytes = reinterpret_cast<const std::uint8_t*>(in) + plane * kColumns + column;
      Ints bits = hn::PromoteTo(kInt, hn::LoadU(kByte, bytes));
      HWY_UNROLL(8)
      for (int row = 0; row < kRows; ++row) {
        std::int32_t* at = &chunk.ranks[row * kColumns + column];
        const Ints ranks = hn::Load(kInt, at);
        hn::Store(hn::Or(hn::Add(ranks, ranks), hn::And(bits, hn::Set(kInt, 1))), kInt, at);
        bits = hn::ShiftRight<1>(bits);
      }
    }
  }
}

HWY_INLINE void ToLevels(const Chunk& chunk, float* levels) {
  HWY_UNROLL(8)
  for (std::size_t at = 0; at < kBlockValues; at += kLanes) {
    const Ints rank = hn::Load(kInt, &chunk.ranks[at]);
    const Reals dither = hn::Load(kFloat, &chunk.dithers[at]);
    const Ints away =
        hn::Xor(hn::ShiftRight<1>(rank), hn::BroadcastSignBit(hn::ShiftLeft<31>(rank)));
    const Ints leans = hn::BroadcastSignBit(hn::BitCast(kInt, dither));
    const Ints whole = hn::Sub(leans, hn::Xor(away, leans));
    hn::StoreU(hn::Sub(hn::ConvertTo(kFloat, whole), dither), kFloat, levels + at);
  }
}

template <int kFields>
HWY_INLINE void WriteChunk(const float* numbers, float factor, std::uint32_t seed, int form,
                           const dither::Codes& codes, Choice& last, dither::Writers& out,
                           float* levels) {
  using Coded = Symbols<kFields>;
  const int planes = PlanesOf(form);
  Chunk chunk;
  const Escapes escapes = Coded::Round(numbers, factor, seed, planes, chunk, levels);
  const std::size_t model = Coded::BestModel(chunk, codes, last.model);
  if (form == last.form && model == last.model) {
    out.plain.Put(0, 1);
  } else {
    out.plain.Put(2 * model + 1, 1 + dither::kModelBits);
    out.plain.PutSigned(form - last.form);
    last = {form, model};
  }
  Coded::Put(chunk, codes.of_model[model], out);
  escapes.ForEach([&](std::size_t at) {
    out.plain.PutGolomb((chunk.ranks[at] >> planes) - Coded::kEscape, 0);
  });
  PutPlanes(chunk, planes, out.planes);
  out.planes += planes * kColumns;
}

template <int kFields>
HWY_INLINE bool ReadChunk(std::uint32_t seed, int planes, const Code& code, dither::Readers& in,
                          float* levels) {
  Chunk chunk;
  Symbols<kFields>::Get(code, in, chunk);
  bool valid = true;
  Symbols<kFields>::Unpack(seed, chunk).ForEach([&](std::size_t at) {
    const std::uint64_t more = in.plain.GetGolomb(0);
    valid &= more < kEscapeMax;
    chunk.ranks[at] += static_cast<std::int32_t>(more);
  });
  if (!valid) return false;
  GetPlanes(in.planes, planes, chunk);
  in.planes += planes * kColumns;
  ToLevels(chunk, levels);
  return true;
}

void WriteKernel(std::span<const float> numbers, float factor, std::size_t stride,
                 std::uint32_t seed, dither::Writers& out, std::span<float> levels) {
  const dither::Codes& pairs = dither::CodesOf(2);
  const dither::Codes& fours = dither::CodesOf(4);
  Choice last;
  for (std::size_t at = 0; at < numbers.size(); at += stride * kBlockValues) {
    const int form = FormFor(MeanMagnitude(&numbers[at]) * factor, last.form);
    if (form == 0) {
      WriteChunk<4>(&numbers[at], factor, seed + at, form, fours, last, out, &levels[at]);
    } else {
      WriteChunk<2>(&numbers[at], factor, seed + at, form, pairs, last, out, &levels[at]);
    }
  }
}

bool ReadKernel(dither::Readers& in, const std::byte* end, std::uint32_t seed,
                std::span<float> levels) {
  const dither::Codes& pairs = dither::CodesOf(2);
  const dither::Codes& fours = dither::CodesOf(4);
  const auto is_past = [end](const entropy::BitReader& reader) { return reader.end() > end; };
  Choice last;
  for (std::size_t at = 0; at < levels.size(); at += kBlockValues) {
    if (in.plain.GetBit() == 1) {
      last.model = in.plain.Get(dither::kModelBits);
      last.form += in.plain.GetSigned();
      if (last.form < 0 || last.form > kFormMax) return false;
    }
    const bool valid =
        last.form == 0
            ? ReadChunk<4>(seed + at, 0, fours.of_model[last.model], in, &levels[at])
            : ReadChunk<2>(seed + at, last.form - 1, pairs.of_model[last.model], in, &levels[at]);
    if (!valid || is_past(in.plain) || in.planes > end || std::ranges::any_of(in.codes, is_past)) {
      return false;
    }
  }
  return true;
}

}  // namespace
}  // namespace headwater::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace headwater {

HWY_EXPORT(WriteKernel);
HWY_EXPORT(ReadKernel);

void dither::WriteLevels(std::span<const float> numbers, float factor, std::size_t stride,
                         std::uint32_t seed, Writers& out, std::span<float> levels) {
  HWY_DYNAMIC_DISPATCH(WriteKernel)(numbers, factor, stride, seed, out, levels);
}

bool dither::ReadLevels(Readers& in, const std::byte* end, std::uint32_t seed,
                        std::span<float> levels) {
  return HWY_DYNAMIC_DISPATCH(ReadKernel)(in, end, seed, levels);
}

}  // namespace headwater
#endif
