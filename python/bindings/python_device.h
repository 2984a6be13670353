// A Device whose work is done by a Python object: DeviceWeights of headwater/pytorch/device.py.
#pragma once

#include <nanobind/nanobind.h>
#include <nanobind/ndarray.h>
#include <nanobind/stl/tuple.h>
#include <nanobind/stl/vector.h>

#include <exception>
#include <utility>

#include "client/site/device.h"
#include "gil.h"

namespace headwater {

// Its calls come from inside a GilRelease. The rest need the GIL.
class PythonDevice final : public Device {
 public:
  PythonDevice(nanobind::object weights, std::size_t tensors)
      : weights_(std::move(weights)), tensors_(tensors) {}

  // Raises what the object raised, once.
  void RaiseFailure() {
    if (failure_) std::rethrow_exception(std::exchange(failure_, nullptr));
  }

  void Open(const Packing& packing, const std::vector<Range>& near_seams,
            std::span<float> weights) override {
    std::vector<std::vector<Numbers>> places(tensors_);
    for (std::size_t tensor = 0; tensor < tensors_; ++tensor) {
      for (const StridedRange& part : packing.place(tensor).parts()) {
        places[tensor].push_back({part.first, part.count, part.stride, part.times});
      }
    }
    std::vector<Numbers> ranges;
    ranges.reserve(near_seams.size());
    for (const Range& range : near_seams) ranges.push_back({range.first, range.count});
    Call([&] { weights_.attr("open")(places, ranges, View(weights)); });
  }

  void Prepare(int update_bits, int model_bits) override {
    Call([&] { weights_.attr("prepare")(update_bits, model_bits); });
  }

  std::optional<Staging> Allocate(int bits) override {
    std::optional<Staging> staging;
    Call([&] {
      const auto [id, steps, planes, near_seams, done] =
          nanobind::cast<std::tuple<std::size_t, Array, Array, Array, Array>>(
              weights_.attr("allocate")(bits));
      staging = {id,
                 bits,
                 SpanOf<std::uint16_t>(steps),
                 SpanOf<std::byte>(planes),
                 SpanOf<float>(near_seams),
                 SpanOf<std::int32_t>(done).data()};
    });
    return staging;
  }

  void Seal(const Staging& update, std::span<const float> growth) override {
    Call([&] { weights_.attr("seal")(update.id, View(growth)); });
  }

  void Merge(const std::vector<std::size_t>& staged, std::span<const float> lossless,
             std::size_t settled, std::span<const float> growth) override {
    Call([&] { weights_.attr("merge")(staged, View(lossless), settled, View(growth)); });
  }

  void Reset(std::span<const float> model) override {
    Call([&] { weights_.attr("reset")(View(model)); });
  }

 private:
  using Array = nanobind::ndarray<nanobind::c_contig, nanobind::device::cpu>;
  using Numbers = std::vector<std::uint64_t>;

  template <typename T>
  static std::span<T> SpanOf(const Array& array) {
    return {static_cast<T*>(array.data()), array.nbytes() / sizeof(T)};
  }

  // Torch takes no array that is read-only. The object may use it only during the call.
  static nanobind::object View(std::span<const float> values) {
    static float none = 0;
    float* data = values.empty() ? &none : const_cast<float*>(values.data());
    return nanobind::ndarray<nanobind::numpy, float>(data, {values.size()})
        .cast(nanobind::rv_policy::reference);
  }

  template <typename Work>
  void Call(const Work& work) {
    if (given_up()) return;
    GilRelease::Suspended([&] {
      try {
        work();
      } catch (const std::exception&) {
        failure_ = std::current_exception();
        GiveUp();
      }
      return true;
    });
  }

  nanobind::object weights_;
  std::size_t tensors_;
  std::exception_ptr failure_;
};

}  // namespace headwater
