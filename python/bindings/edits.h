// client/site/edits.h for Python, which takes the samples since they may be on a device.
#pragma once

#include <nanobind/nanobind.h>
#include <nanobind/ndarray.h>
#include <nanobind/stl/pair.h>
#include <nanobind/stl/string.h>
#include <nanobind/stl/vector.h>

#include "client/site/edits.h"

namespace headwater {

inline void BindEdits(nanobind::module_& module, void (*raise)(const Error&)) {
  namespace nb = nanobind;
  using Values = nb::ndarray<const double, nb::ndim<1>, nb::c_contig, nb::device::cpu>;
  const auto checked = [raise](const Edits& edits, const Values& values) {
    if (values.size() != edits.places()) {
      raise({ErrorCode::kInvalid, "a parameter was resized after joining"});
    }
    return Sample(values.data(), values.data() + values.size());
  };
  const auto taking = [checked](void (Edits::*method)(Sample)) {
    return [=](Edits& self, const Values& now) { (self.*method)(checked(self, now)); };
  };

  module.def("sample_stride", SampleStride);
  nb::class_<Edits>(module, "Edits")
      .def("__init__",
           [](Edits* self, const std::vector<std::pair<std::string, std::vector<double>>>& firsts) {
             std::vector<Edits::Parameter> parameters;
             Sample sample;
             for (const auto& [name, values] : firsts) {
               parameters.push_back({name, values.size()});
               sample.insert(sample.end(), values.begin(), values.end());
             }
             new (self) Edits(std::move(parameters), std::move(sample));
           })
      .def("before_load", taking(&Edits::BeforeLoad))
      .def("after_load", &Edits::AfterLoad)
      .def("look", taking(&Edits::Look))
      .def("after_writing", taking(&Edits::AfterWriting))
      .def("after_step",
           [checked](Edits& self, const Values& now, const std::vector<std::size_t>& trained) {
             self.AfterStep(checked(self, now), trained);
           })
      .def("end_step",
           [raise](Edits& self, std::uint8_t change, std::uint8_t echo, bool run_is_new) {
             const auto verdict = self.EndStep(Change{change}, Echo{echo}, run_is_new);
             if (!verdict.ok()) raise(verdict.error());
             return std::pair(verdict->counts, verdict->warning);
           })
      .def("check_steps_were_seen",
           [raise](const Edits& self, std::uint64_t loads) {
             if (const Status status = self.CheckStepsWereSeen(loads); !status.ok()) {
               raise(status.error());
             }
           })
      .def("usual", &Edits::usual)
      .def_prop_ro("change", [](const Edits& self) { return static_cast<int>(self.change()); })
      .def_prop_ro("echo", [](const Edits& self) { return static_cast<int>(self.echo()); })
      .def_prop_ro("may_drop_step", &Edits::may_drop_step);
}

}  // namespace headwater
