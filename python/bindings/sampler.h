// A Sampler for Python, whose indices count through all the sets of a mixture.
#pragma once

#include <nanobind/nanobind.h>
#include <nanobind/stl/string.h>
#include <nanobind/stl/tuple.h>
#include <nanobind/stl/vector.h>

#include <functional>
#include <memory>

#include "client/site/peers.h"
#include "gil.h"
#include "headwater/site.h"

namespace headwater {

// The fields of a DataSet, in their order, and those of its Likeness.
using DataTuple = std::tuple<nanobind::bytes, nanobind::bytes, std::uint64_t, std::uint64_t,
                             std::uint64_t, std::uint64_t, std::vector<std::tuple<double, double>>>;
using LikenessTuple = std::tuple<nanobind::bytes, std::vector<double>>;

inline std::vector<DataSet> SetsOf(const std::vector<DataTuple>& tuples,
                                   const std::vector<LikenessTuple>& likenesses) {
  std::vector<DataSet> sets;
  for (const auto& [name, content, size, seed, block, passes, weights] : tuples) {
    sets.push_back({.name = {name.c_str(), name.size()},
                    .content = {content.c_str(), content.size()},
                    .size = size,
                    .seed = seed,
                    .block = block,
                    .passes = passes});
    for (const auto& [step, weight] : weights) sets.back().weights.push_back({step, weight});
    if (likenesses.size() < sets.size()) continue;
    const auto& [outline, sketch] = likenesses[sets.size() - 1];
    sets.back().likeness = {{outline.c_str(), outline.size()}, sketch};
  }
  return sets;
}

class PythonSampler {
 public:
  // `site` gives the sampler's owner, or raises once that is closed.
  PythonSampler(std::function<std::shared_ptr<Site>()> site, Sampler& sampler,
                const std::vector<DataSet>& sets)
      : site_(std::move(site)), sampler_(&sampler) {
    for (const DataSet& set : sets) firsts_.push_back(firsts_.back() + set.size);
  }

  static void Bind(nanobind::module_& module, void (*raise)(const Error&)) {
    nanobind::class_<PythonSampler> sampler(module, "Sampler");
    sampler.def("take", &PythonSampler::Take);
    sampler.def("use", [raise](PythonSampler& self, std::uint64_t batch) {
      if (const Status status = self.Alive()->Use(batch); !status.ok()) raise(status.error());
    });
    sampler.def("begin",
                [](PythonSampler& self, std::uint64_t batch) { self.Alive()->Begin(batch); });
    sampler.def("pass_over",
                [](PythonSampler& self, std::uint64_t batch) { self.Alive()->PassOver(batch); });
    sampler.def("give_back",
                [](PythonSampler& self, std::uint64_t batch) { self.Alive()->GiveBack(batch); });
    sampler.def("doubt",
                [](PythonSampler& self, std::uint64_t batch) { self.Alive()->Doubt(batch); });
    sampler.def("take_warnings", [](PythonSampler& self) { return self.Alive()->TakeWarnings(); });
    sampler.def("has_likeness", [](PythonSampler& self, std::uint32_t set) {
      return self.Alive()->has_likeness(set);
    });
    sampler.def("is_barred", [](PythonSampler& self, std::uint64_t batch) {
      return self.Alive()->is_barred(batch);
    });
    sampler.def("close", [](PythonSampler& self) { self.Alive()->Close(); });
    sampler.def("passes_done", [](PythonSampler& self) { return self.Alive()->passes_done(); });
  }

 private:
  [[nodiscard]] std::shared_ptr<Sampler> Alive() const { return {site_(), sampler_}; }

  [[nodiscard]] std::tuple<int, std::uint64_t, nanobind::bytes> Take() const {
    const std::shared_ptr<Sampler> sampler = Alive();
    const Batch batch = [&] {
      const GilRelease release;
      return sampler->Take();
    }();
    if (batch.supply == Supply::kEnding) {
      if (const std::optional<Error> refusal = RefusalOf(*sampler)) Raise(*refusal);
    }
    std::vector<std::uint64_t> indices;
    indices.reserve(batch.samples.size());
    for (const DataSample& each : batch.samples) indices.push_back(firsts_[each.set] + each.index);
    return {static_cast<int>(batch.supply), batch.id,
            nanobind::bytes(indices.data(), std::span(indices).size_bytes())};
  }

  std::function<std::shared_ptr<Site>()> site_;
  Sampler* sampler_;
  std::vector<std::uint64_t> firsts_{0};  // Each set's first index.
};

}  // namespace headwater
