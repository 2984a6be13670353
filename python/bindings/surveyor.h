// A data::Surveyor for Python.
#pragma once

#include <nanobind/nanobind.h>
#include <nanobind/ndarray.h>

#include "data/survey.h"

namespace headwater {

template <typename Number>
void BindSurveyedNumbers(nanobind::class_<data::Surveyor>& surveyor) {
  namespace nb = nanobind;
  using Field = nb::ndarray<const Number, nb::c_contig, nb::device::cpu>;
  using Rows = nb::ndarray<const Number, nb::ndim<2>, nb::c_contig, nb::device::cpu>;
  surveyor.def(
      "add",
      [](data::Surveyor& self, const Field& field) {
        self.Add(std::span(field.data(), field.size()));
      },
      nb::arg().noconvert());
  surveyor.def(
      "add_rows",
      [](data::Surveyor& self, const Rows& rows, std::uint64_t most) {
        const std::span all(rows.data(), rows.size());
        std::size_t row = 0;
        for (; row < rows.shape(0) && self.amount() < most; ++row) {
          self.Add(all.subspan(row * rows.shape(1), rows.shape(1)));
          self.EndRow();
        }
        return row;
      },
      nb::arg().noconvert(), nb::arg());
}

inline void BindSurveyor(nanobind::module_& module) {
  namespace nb = nanobind;
  nb::class_<data::Surveyor> surveyor(module, "Surveyor");
  surveyor.def(nb::init<double>());
  BindSurveyedNumbers<std::int64_t>(surveyor);
  BindSurveyedNumbers<double>(surveyor);
  surveyor.def("add_bytes", [](data::Surveyor& self, const nb::bytes& bytes) {
    self.Add(std::as_bytes(std::span(bytes.c_str(), bytes.size())));
  });
  surveyor.def("end_row", &data::Surveyor::EndRow);
  surveyor.def("amount", &data::Surveyor::amount);
  surveyor.def("finish", [](const data::Surveyor& self, bool is_whole) {
    const std::string survey = self.Finish(is_whole).SerializeAsString();
    return nb::bytes(survey.data(), survey.size());
  });
}

}  // namespace headwater
