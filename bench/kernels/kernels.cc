// Times each kernel on 10M values, a shard at a time. `x_memcpy` is its time over that of a memcpy
// that reads and writes as many bytes in all.
#include "numeric/kernels.h"

#include <benchmark/benchmark.h>

#include <algorithm>
#include <cstring>
#include <functional>
#include <sstream>

#include "base/floats.h"
#include "base/time.h"
#include "numeric/codec.h"
#include "numeric/samples.h"

namespace headwater {
namespace {

constexpr std::size_t kShards = 256;
constexpr std::size_t kShardValues = std::size_t{305} * 128;
constexpr std::size_t kValues = kShards * kShardValues;

// The same shard of three vectors, and room for its encoding.
struct Shard {
  std::span<float> a, b, c;
  std::span<std::byte> room;
  ByteView encoded;
};
using Work = std::function<void(Shard&)>;

class Fixture {
 public:
  Fixture()
      : sample_(UnevenRows(kValues, 1)), room_(kShards * MaxEncodedBytes(kLossless, kShardValues)) {
    const std::size_t room_bytes = room_.size() / kShards;
    for (std::size_t index = 0; index < kShards; ++index) {
      const auto part = [&](Floats& all) {
        return std::span(all).subspan(index * kShardValues, kShardValues);
      };
      shards_.push_back(
          {part(a_), part(b_), part(c_), std::span(room_).subspan(index * room_bytes, room_bytes)});
    }
  }

  // The kernel and the memcpy alternate, so that both meet the same load.
  void Measure(benchmark::State& state, double bytes_a_value, const Work& prepare,
               const Work& work) {
    double kernel_s = 0;
    double copy_s = 0;
    while (state.KeepRunning()) {
      std::ranges::copy(sample_, a_.begin());
      TimeShards(prepare);
      const double seconds = TimeShards(work);
      state.SetIterationTime(seconds);
      kernel_s += seconds;
      copy_s += TimeShards([](Shard& s) { std::memcpy(s.b.data(), s.a.data(), s.a.size_bytes()); });
    }
    state.counters["x_memcpy"] = kernel_s / (copy_s * bytes_a_value / (2 * sizeof(float)));
  }

 private:
  double TimeShards(const Work& work) {
    const Instant start = Clock::now();
    for (Shard& shard : shards_) work(shard);
    return ToSeconds(Clock::now() - start);
  }

  std::vector<float> sample_;
  Floats a_ = Floats(kValues), b_ = Floats(kValues), c_ = Floats(kValues);
  Bytes room_;
  std::vector<Shard> shards_;
};

void Register(
    const std::string& name, double bytes_a_value, const Work& work,
    const Work& prepare = [](Shard&) {}) {
  static Fixture fixture;
  const auto run = [=](benchmark::State& state) {
    fixture.Measure(state, bytes_a_value, prepare, work);
  };
  benchmark::RegisterBenchmark(name.c_str(), run)
      ->UseManualTime()
      ->Iterations(20)
      ->Unit(benchmark::kMillisecond);
}

void RegisterCodec(Codec codec) {
  const double bits = codec.bits;
  std::ostringstream suffix;
  suffix << (codec.dither ? "/dithered/" : "/") << bits;
  const Work encode = [=](Shard& s) { s.encoded = s.room.first(Encode(codec, s.a, s.room)); };
  Register("Encode" + suffix.str(), 8 + bits / 8, encode);
  Register(
      "Inspect" + suffix.str(), bits / 8,
      [](Shard& s) { benchmark::DoNotOptimize(Inspect(s.encoded, kShardValues)); }, encode);
  Register(
      "AddDecoded" + suffix.str(), 8 + bits / 8, [](Shard& s) { AddDecoded(s.encoded, 0.5F, s.b); },
      encode);
}

void RegisterAll() {
  Register("AddScaled", 12, [](Shard& s) { AddScaled(s.a, 0.5F, s.b); });
  Register("Subtract", 12, [](Shard& s) { Subtract(s.a, s.b, s.c); });
  Register("Scale", 8, [](Shard& s) { Scale(0.5F, s.a); });
  Register("SumOfSquares", 4, [](Shard& s) { benchmark::DoNotOptimize(SumOfSquares(s.a)); });
  Register("OuterStep", 20, [](Shard& s) { OuterStep(s.a, 0.5F, 0.9F, s.b, s.c); });
  for (const DType dtype : {DType::kBFloat16, DType::kFloat16}) {
    const std::string suffix = dtype == DType::kFloat16 ? "/fp16" : "/bf16";
    const Work narrow = [=](Shard& s) { Narrow(s.a, dtype, s.c.data()); };
    Register("Narrow" + suffix, 6, narrow);
    Register(
        "Widen" + suffix, 6, [=](Shard& s) { Widen(dtype, s.c.data(), s.b); }, narrow);
  }
  for (const double bits : {0.25, 1.2, 2.0, 4.0, 8.0, 32.0}) RegisterCodec({bits});
  for (const double bits : {1.0, 1.2, 2.0, 4.0, 8.0}) RegisterCodec({.bits = bits, .dither = 1});
}

}  // namespace
}  // namespace headwater

int main(int argc, char** argv) {
  benchmark::Initialize(&argc, argv);
  headwater::RegisterAll();
  benchmark::RunSpecifiedBenchmarks();
}
