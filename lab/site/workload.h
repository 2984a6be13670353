// What a lab site does in a step.
#pragma once

#include <cmath>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "headwater/result.h"
#include "record/record.h"
#include "site/control.h"
#include "site/settings.h"

namespace headwater::lab {

struct StepContext {
  double run_step = 0;          // How far the run's schedule has come.
  std::uint64_t site_step = 0;  // This site's earlier steps, across restarts.
  bool poisoned = false;
  Break broken = Break::kNone;
};

class Workload {
 public:
  virtual ~Workload() = default;

  [[nodiscard]] virtual std::vector<TensorSpec> tensors() const = 0;
  // The tensors' values, in order, from `first_value` on. Other ranks hold the rest.
  virtual std::span<float> weights() = 0;
  [[nodiscard]] virtual std::uint64_t first_value() const { return 0; }
  [[nodiscard]] virtual std::uint64_t marks() const { return 0; }

  // As in SiteOptions.
  [[nodiscard]] virtual double largest_step() const { return INFINITY; }

  // The part of a step that only reads the weights.
  virtual void Prepare(Break /*broken*/) {}
  // The part that writes them. Returns fields for the step's line of the record.
  virtual Json Update(const StepContext& context) = 0;
  // The share of every weight that the last Update's weight decay took.
  [[nodiscard]] virtual float decay() const { return 0; }
};

// `earlier_steps` keeps a restarted site from drawing the same batches or noise again.
Result<std::unique_ptr<Workload>> MakeLanguageModel(const SiteSettings& settings,
                                                    std::uint64_t earlier_steps);
Result<std::unique_ptr<Workload>> MakeSynthetic(const SiteSettings& settings,
                                                std::uint64_t earlier_steps);

// Stream 0 of the seed makes the first weights.
inline Random SiteRandom(const SiteSettings& settings, std::uint64_t earlier_steps) {
  return Random(settings.seed + (std::uint64_t{settings.rank} << 32),
                settings.index + 1 + earlier_steps * settings.sites);
}

}  // namespace headwater::lab
