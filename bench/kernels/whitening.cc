// Times the whitening of one panel on one core, for the shapes of the stand-in and of a 13B model.
#include "numeric/whitening.h"

#include <benchmark/benchmark.h>

#include <cmath>

#include "numeric/kernels.h"
#include "numeric/samples.h"

namespace headwater {
namespace {

void WhitenPanel(benchmark::State& state) {
  const auto rows = static_cast<std::size_t>(state.range(0));
  const auto columns = static_cast<std::size_t>(state.range(1));
  const Precision precision = state.range(2) == 0 ? Precision::kFloat32 : FastestPrecision();
  std::vector<float> sample = UnevenRows(rows * columns, 1);
  Scale(static_cast<float>(1 / std::sqrt(SumOfSquares(sample))), sample);
  Strips x;
  x.Reshape(rows, columns);
  while (state.KeepRunning()) {
    std::ranges::copy(sample, x.values().begin());
    Whiten(x, precision);
  }
  using benchmark::Counter;
  state.counters["a_value"] = Counter(static_cast<double>(sample.size()),
                                      Counter::kIsIterationInvariantRate | Counter::kInvert);
  state.SetLabel(precision == Precision::kFloat32 ? "fp32" : "fixed");
}

BENCHMARK(WhitenPanel)
    ->ArgNames({"rows", "columns", "fastest"})
    ->ArgsProduct({{128, 256, 512}, {544, 2176, 5120, 13'824}, {0, 1}})
    ->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace headwater

BENCHMARK_MAIN();
