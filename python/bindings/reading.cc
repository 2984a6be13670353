#include "reading.h"

#include <nanobind/ndarray.h>
#include <nanobind/stl/map.h>
#include <nanobind/stl/optional.h>
#include <nanobind/stl/string.h>
#include <nanobind/stl/tuple.h>
#include <nanobind/stl/vector.h>

#include "base/time.h"
#include "raise.h"
#include "shard_stream.h"

namespace headwater {
namespace {

namespace nb = nanobind;

bool IsInterrupted() {
  return GilRelease::Suspended([] { return PyErr_CheckSignals() != 0; });
}

// Python has no error of its own for a version that is gone.
template <typename Value>
Result<Value> GoneAs(ErrorCode code, Result<Value> result) {
  if (result.ok() || result.error().code != ErrorCode::kNotFound) return result;
  return Error{code, result.error().message};
}

// A call holds on to the object, since a signal's handler or another thread may close it meanwhile.
template <typename Object>
class Closable {
 public:
  Closable(std::shared_ptr<Object> object, const char* once_closed)
      : object_(std::move(object)), once_closed_(once_closed) {}

  [[nodiscard]] std::shared_ptr<Object> get() const {
    if (!object_) Raise({ErrorCode::kInvalid, once_closed_});
    return object_;
  }

  void Close() {
    std::shared_ptr<Object> object = std::move(object_);
    const GilRelease release;
    object.reset();
  }

 private:
  std::shared_ptr<Object> object_;
  const char* once_closed_;
};

struct LockedReader {
  std::unique_ptr<Reader> reader;
  std::recursive_mutex mutex;  // A signal's handler may run inside a report.
};

using PythonReader = Closable<LockedReader>;
using PythonVersion = Closable<const HeldVersion>;
using PythonShards = Closable<ShardStream>;

template <typename Call>
auto Ask(const PythonReader& self, Call call) {
  return WithoutGil([locked = self.get(), &call] {
    const std::scoped_lock lock(locked->mutex);
    return call(*locked->reader);
  });
}

std::optional<PythonVersion> Wrapped(std::unique_ptr<HeldVersion> held) {
  if (!held) return std::nullopt;
  return PythonVersion(std::move(held),
                       "this version is no longer held; read it inside its loop or `with`");
}

void BindReader(nb::module_& module) {
  module.def("open_reader",
             [](const std::string& hub, const std::string& credentials, std::int64_t timeout_ms) {
               auto locked = std::make_shared<LockedReader>();
               locked->reader = *WithoutGil([&] {
                 return Reader::Open({hub, credentials}, std::chrono::milliseconds(timeout_ms));
               });
               return PythonReader(std::move(locked), "this reader is closed");
             });
  nb::class_<PythonReader> type(module, "Reader");
  type.def("close", &PythonReader::Close);
  type.def(
      "hold",
      [](const PythonReader& self, std::optional<std::uint64_t> number) {
        return Wrapped(*Ask(self, [&](Reader& reader) {
          return GoneAs(ErrorCode::kRefused, reader.Hold(number));
        }));
      },
      nb::arg("number").none());
  type.def("hold_next", [](const PythonReader& self, std::uint64_t last) {
    return Wrapped(*Ask(self, [&](Reader& reader) { return reader.HoldNext(last); }));
  });
  type.def("report", [](const PythonReader& self, std::uint64_t version, const Figures& figures,
                        double within_s) {
    const auto give_up = [began = Clock::now(), within_s] {
      return IsInterrupted() || ToSeconds(Clock::now() - began) >= within_s;
    };
    static_cast<void>(
        Ask(self, [&](Reader& reader) { return reader.Report(version, figures, give_up); }));
  });
}

void BindVersion(nb::module_& module) {
  nb::class_<PythonVersion> type(module, "HeldVersion");
  type.def("close", &PythonVersion::Close);
  type.def("version", [](const PythonVersion& self) { return TupleOf(self.get()->version()); });
  type.def("progress", [](const PythonVersion& self) { return TupleOf(self.get()->progress()); });
  type.def("tensors", [](const PythonVersion& self) {
    const auto held = self.get();
    nb::list tensors;
    for (const TensorSpec& each : held->tensors()) {
      tensors.append(nb::make_tuple(each.name, each.shape,
                                    std::string(FactsOf(GivenType(each.dtype)).name), each.buffer,
                                    each.aliases, each.fingerprint));
    }
    return tensors;
  });
  type.def("trained_types", [](const PythonVersion& self) {
    const auto held = self.get();
    nb::set types;
    for (const TensorSpec& each : held->tensors()) {
      if (!each.buffer && each.fingerprint.empty())
        types.add(std::string(FactsOf(each.dtype).name));
    }
    return types;
  });
  type.def("shards", [](const PythonVersion& self) {
    return PythonShards(std::make_shared<ShardStream>(self.get()), "this read has ended");
  });
}

nb::object NextShard(const PythonShards& self) {
  std::optional<ShardStream::Shard> shard = *WithoutGil([stream = self.get()] {
    return GoneAs(ErrorCode::kUnavailable, stream->Next(IsInterrupted));
  });
  if (!shard) return nb::none();
  auto owned = std::make_unique<Bytes>(std::move(shard->values));
  Bytes& bytes = *owned;
  const nb::capsule owner(owned.release(), [](void* held) noexcept {
    std::default_delete<Bytes>()(static_cast<Bytes*>(held));
  });
  return nb::make_tuple(shard->tensor, shard->first,
                        nb::ndarray<nb::numpy, std::uint8_t>(bytes.data(), {bytes.size()}, owner));
}

}  // namespace

nb::tuple TupleOf(const Version& version) {
  return nb::make_tuple(version.number, version.digest.Hex());
}

nb::tuple TupleOf(const Progress& progress) {
  return nb::make_tuple(progress.steps, progress.tokens, std::string(NameOf(progress.unit)),
                        progress.restore.version, progress.restore.from,
                        progress.restore.undone_steps, progress.rewinds, progress.lineage);
}

void BindReading(nb::module_& module) {
  BindReader(module);
  BindVersion(module);
  nb::class_<PythonShards>(module, "Shards")
      .def("next", NextShard)
      .def("close", &PythonShards::Close);
}

}  // namespace headwater
