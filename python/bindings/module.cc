// headwater._native: the site library for Python. _native.pyi gives its types.
#include <nanobind/nanobind.h>
#include <nanobind/ndarray.h>
#include <nanobind/stl/map.h>
#include <nanobind/stl/optional.h>
#include <nanobind/stl/string.h>
#include <nanobind/stl/tuple.h>
#include <nanobind/stl/variant.h>
#include <nanobind/stl/vector.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <cstdlib>

#include "base/dtypes.h"
#include "client/site/difference.h"
#include "client/site/peers.h"
#include "client/site/sample.h"
#include "event_queue.h"
#include "gil.h"
#include "headwater/site.h"
#include "net/tls.h"
#include "numeric/codec.h"
#include "numeric/fingerprint.h"
#include "python_device.h"
#include "raise.h"
#include "reading.h"
#include "recipe.h"
#include "sampler.h"
#include "termination.h"

namespace headwater {
namespace {

namespace nb = nanobind;
using Array = nb::ndarray<nb::c_contig, nb::device::cpu>;
using PlanTuple = std::tuple<bool, bool, std::uint64_t>;
using PieceTuples = std::vector<std::vector<std::tuple<std::uint64_t, std::uint64_t>>>;
// As settings.Seen.
using SeenTuple = std::tuple<std::uint64_t, std::uint64_t, std::uint64_t, std::uint64_t>;

// A name in a safetensors file, or "I64 exact". Layout refuses the index of one that isn't found.
DType TypeNamed(const std::string& name) {
  if (name == "I64 exact") return DType::kExactInt64;
  return static_cast<DType>(std::ranges::find(kTypes, name, &TypeFacts::name) - kTypes.begin());
}

TensorKind KindNamed(const std::string& name) {
  constexpr std::array<std::string_view, 4> kKinds{"by shape", "plain", "matrix", "stack"};
  return static_cast<TensorKind>(std::ranges::find(kKinds, name) - kKinds.begin());
}

std::tuple<int, std::uint64_t> CompareBytes(const Array& live, const Array& kept,
                                            const std::string& type, float margin,
                                            bool may_shrink) {
  if (live.nbytes() != kept.nbytes()) {
    Raise({ErrorCode::kInvalid, "a parameter was resized after joining"});
  }
  const auto bytes = [](const Array& array) {
    return std::span(static_cast<const std::byte*>(array.data()), array.nbytes());
  };
  const GilRelease release;
  const Difference found = Compare(TypeNamed(type), bytes(live), bytes(kept), {margin, may_shrink});
  return {static_cast<int>(found.most), found.moved};
}

class PythonSite {
 public:
  void Add(const std::string& name, std::vector<std::uint64_t> shape, bool buffer,
           std::vector<std::string> aliases, const std::variant<std::uint64_t, Array>& values,
           std::uint64_t first, const std::string& type, const std::string& kind,
           const PieceTuples& piece) {
    const DType dtype = TypeNamed(type);
    const Array* array = std::get_if<Array>(&values);  // Or the count of those on the device.
    tensors_.push_back(
        {{name, std::move(shape), dtype, buffer, std::move(aliases), KindNamed(kind)},
         array == nullptr ? nullptr : array->data(),
         first,
         array == nullptr ? std::get<0>(values) : array->nbytes() / FactsOf(dtype).bytes});
    for (const auto& ranges : piece) {
      std::vector<Indexes>& axis = tensors_.back().piece.emplace_back();
      for (const auto& [index, count] : ranges) axis.push_back({index, count});
    }
    if (array != nullptr) arrays_.push_back(*array);
  }

  // After the last Add.
  void SetDevice(nb::object weights) { device_.emplace(std::move(weights), tensors_.size()); }

  void AddConstant(const std::string& name, std::vector<double> fingerprint,
                   std::vector<std::string> aliases, bool saved) {
    constants_[name] = std::move(fingerprint);
    constant_facts_[name] = {std::move(aliases), saved};
  }

  void SetLargestStep(double step) { largest_step_ = step; }

  // Before Join, or when the loop has changed.
  void StateRecipe(const std::vector<PeakTuple>& peaks, const std::vector<SettingTuple>& settings) {
    if (!site_) {
      loop_ = RecipeOf(peaks, settings);
    } else {
      Follow([&](RecipeCheck& recipe) { return recipe.State(RecipeOf(peaks, settings)); });
    }
  }

  void Follow(const std::function<Status(RecipeCheck&)>& change) const {
    if (const Status status = WithRecipe(*site(), change); !status.ok()) Raise(status.error());
  }

  void SetLaunch(std::uint64_t launch) { launch_ = launch; }

  void Join(const std::string& hub, const std::string& credentials, const std::string& name,
            std::uint32_t rank, std::uint32_t ranks, const std::optional<SeenTuple>& seen,
            bool overlap) {
    SiteOptions options{.hub = {hub, credentials},
                        .name = name,
                        .tensors = tensors_,
                        .constants = constants_,
                        .constant_facts = constant_facts_,
                        .rank = rank,
                        .ranks = ranks,
                        .launch = launch_,
                        .overlap = overlap,
                        .memory = TensorMemory::kWeights,
                        .events = events_.Callbacks(),
                        .largest_step = largest_step_};
    if (seen) {
      options.newest_seen = {std::get<0>(*seen), {std::get<1>(*seen), std::get<2>(*seen)}};
      options.lineage = std::get<3>(*seen);
    }
    options.events.interrupted = [this] {
      return GilRelease::Suspended([this] { return PyErr_CheckSignals() != 0 || closed_; });
    };
    const proto::Recipe* loop = loop_ ? &*loop_ : nullptr;
    site_ = *WithDevice([&] {
      if (device_) return JoinOnDevice(options, *device_, loop);
      // The wrapper that overlaps has a copy of its own.
      return overlap ? JoinInPlace(std::move(options), loop) : Site::Join(std::move(options));
    });
  }

  // WithoutGil, for a call that may use the device. What that has raised goes first.
  template <typename Call>
  std::invoke_result_t<Call> WithDevice(Call call) {
    auto result = [&] {
      const GilRelease release;
      return call();
    }();
    if (device_) device_->RaiseFailure();
    // A signal's handler may have raised when all that mattered was done.
    if (PyErr_Occurred() != nullptr) throw nb::python_error();
    if (!result.ok()) Raise(result.error());
    return result;
  }

  // A call holds on to it, since a signal's handler or another thread may close it meanwhile.
  [[nodiscard]] std::shared_ptr<Site> site() const {
    if (!site_) Raise({ErrorCode::kInvalid, "this site has left; join again to train on"});
    return site_;
  }

  PythonSampler OpenData(const std::vector<DataTuple>& sets, std::uint64_t batch,
                         std::uint64_t least, const std::vector<LikenessTuple>& likenesses,
                         bool only_if_known) {
    const DataOptions options{.sets = SetsOf(sets, likenesses),
                              .batch = batch,
                              .least = least,
                              .only_if_known = only_if_known};
    Sampler* sampler = *WithDevice([site = site(), &options] { return site->OpenData(options); });
    return {[this] { return site(); }, *sampler, options.sets};
  }

  EventQueue& events() { return events_; }

  // Stops the library's threads, with no word to the hub.
  void Close() {
    closed_ = true;
    if (device_) device_->GiveUp();
    std::shared_ptr<Site> site = std::move(site_);
    const GilRelease release;
    site.reset();
    events_.Close();
  }

 private:
  std::vector<Array> arrays_;  // Keeps the tensors' memory alive.
  std::vector<Tensor> tensors_;
  Fingerprints constants_;
  std::map<std::string, ConstantFacts> constant_facts_;
  std::uint64_t launch_ = 0;
  double largest_step_ = 0;
  std::optional<proto::Recipe> loop_;
  EventQueue events_;
  std::optional<PythonDevice> device_;
  std::shared_ptr<Site> site_;
  bool closed_ = false;
};

// The blocks of some values, which then become what those stand for. codec.py is held to these.
nb::bytes CodeBlocks(int bits, const nb::ndarray<float, nb::c_contig, nb::device::cpu>& array) {
  const Codec codec{.bits = static_cast<double>(bits), .keeps_zero = true, .at_random = bits > 2};
  const std::span values(array.data(), array.size());
  const Bytes run = Encode(codec, values);
  std::ranges::fill(values, 0.0F);
  AddDecoded(run, 1, values);
  const ByteView blocks = BlocksIn(codec, run, values.size()).value();
  return nb::bytes(blocks.data(), blocks.size());
}

// Python ignores what its own exit handlers raise. This one runs when the interpreter has ended.
void FailAtExit() {
  ::on_exit(
      [](int status, void* /*unused*/) {
        if (status != 0) return;
        static_cast<void>(std::fflush(nullptr));
        ::_exit(1);
      },
      nullptr);
}

void BindTraining(nb::class_<PythonSite>& site) {
  site.def("plan", [](PythonSite& self) {
    const StepPlan plan = self.site()->Plan();
    return PlanTuple(plan.merge, plan.seal, plan.refused_update);
  });
  site.def("step", [](PythonSite& self, std::uint64_t tokens, const PlanTuple& plan) {
    const auto& [merge, seal, refused_update] = plan;
    static_cast<void>(
        self.WithDevice([site = self.site(), tokens, plan = StepPlan{merge, seal, refused_update}] {
          return site->Step(tokens, plan);
        }));
  });
  // One call, so that no signal's handler can end the program between the decay and its step.
  site.def("plan_and_step",
           [](PythonSite& self, std::uint64_t tokens, const std::vector<float>& decay) {
             static_cast<void>(self.WithDevice([site = self.site(), tokens, &decay] {
               const Status reported = site->ReportDecay(decay);
               return reported.ok() ? site->Step(tokens) : reported;
             }));
           });
  site.def("report_decay", [](PythonSite& self, const std::vector<float>& shares, bool unbiased) {
    const Rounding rounding = unbiased ? Rounding::kUnbiased : Rounding::kNearest;
    if (const Status status = self.site()->ReportDecay(shares, rounding); !status.ok())
      Raise(status.error());
  });
  site.def("report_noise", [](PythonSite& self, float share) {
    if (const Status status = self.site()->ReportNoise(share); !status.ok()) Raise(status.error());
  });
  site.def("report_step_squares",
           [](PythonSite& self, double squares) { ReportStepSquares(*self.site(), squares); });
  site.def("report_loss", [](PythonSite& self, double loss) { self.site()->ReportLoss(loss); });
  site.def("report_batch",
           [](PythonSite& self, std::uint64_t digest) { self.site()->ReportBatch(digest); });
  site.def("set_unit", [](PythonSite& self, const std::string& name) {
    self.site()->SetUnit(UnitNumbered(std::ranges::find(kUnitNames, name) - kUnitNames.begin()));
  });
  site.def("before_update", [](PythonSite& self) {
    const std::shared_ptr<Site> site = self.site();
    const GilRelease release;
    site->BeforeUpdate();
  });
  site.def("begin_again", [](PythonSite& self) {
    static_cast<void>(self.WithDevice([site = self.site()] { return site->BeginAgain(); }));
  });
  site.def("is_awaited", [](PythonSite& self) { return IsAwaited(*self.site()); });
  site.def("seal_if_awaited", [](PythonSite& self) {
    static_cast<void>(self.WithDevice([site = self.site()] {
      SealIfAwaited(*site);
      return Status();
    }));
  });
  site.def("leave", [](PythonSite& self, std::int64_t within_ms) {
    static_cast<void>(self.WithDevice([site = self.site(), within_ms] {
      return site->Leave(std::chrono::milliseconds(within_ms));
    }));
  });
}

void BindRecipe(nb::class_<PythonSite>& site) {
  site.def("set_largest_step", &PythonSite::SetLargestStep);
  site.def("state_recipe", &PythonSite::StateRecipe);
  site.def("check_rate", [](PythonSite& self, const std::string& optimizer, double rate) {
    self.Follow([&](RecipeCheck& recipe) { return recipe.BeforeStep(optimizer, rate); });
  });
  site.def("allow_edit", [](PythonSite& self, double length) { AllowEdit(*self.site(), length); });
  site.def("run_settings", [](PythonSite& self) {
    std::map<std::string, std::string> settings;
    self.Follow([&](const RecipeCheck& recipe) {
      settings = SettingsOf(recipe.run());
      return Status();
    });
    return settings;
  });
}

void BindState(nb::class_<PythonSite>& site) {
  site.def("version", [](PythonSite& self) { return TupleOf(self.site()->version()); });
  site.def("constants", [](PythonSite& self) { return self.site()->constants(); });
  site.def("run_is_new", [](PythonSite& self) { return self.site()->run_is_new(); });
  site.def("progress", [](PythonSite& self) { return TupleOf(self.site()->progress()); });
  site.def("newest_progress",
           [](PythonSite& self) { return TupleOf(self.site()->newest_progress()); });
  site.def(
      "next_event", [](PythonSite& self) { return self.events().Next(); },
      nb::call_guard<GilRelease>());
}

}  // namespace

NB_MODULE(_native, module) {
  // A site that the program never closed is still referenced when the interpreter ends.
  nb::set_leak_warnings(false);
  nb::class_<PythonSite> site(module, "Site");
  site.def(nb::init<>());
  site.def("add", &PythonSite::Add, nb::arg("name"), nb::arg("shape"), nb::arg("buffer"),
           nb::arg("aliases"), nb::arg("values").noconvert(), nb::arg("first"),
           nb::arg("type") = "F32", nb::arg("kind") = "by shape", nb::arg("piece") = PieceTuples());
  site.def("add_constant", &PythonSite::AddConstant);
  site.def("set_device", &PythonSite::SetDevice);
  site.def("set_launch", &PythonSite::SetLaunch);
  site.def("join", &PythonSite::Join, nb::arg("hub"), nb::arg("credentials"), nb::arg("name"),
           nb::arg("rank"), nb::arg("ranks"), nb::arg("newest_seen").none(), nb::arg("overlap"));
  site.def("close", &PythonSite::Close);
  site.def("open_data", &PythonSite::OpenData, nb::arg("sets"), nb::arg("batch"), nb::arg("least"),
           nb::arg("likenesses") = nb::list(), nb::arg("only_if_known") = false,
           nb::keep_alive<0, 1>());
  PythonSampler::Bind(module, Raise);
  BindTraining(site);
  BindRecipe(site);
  BindState(site);
  BindReading(module);
  nb::class_<Fingerprinter>(module, "Fingerprinter")
      .def(nb::init<std::uint64_t, double>())
      .def("add",
           [](Fingerprinter& self,
              const nb::ndarray<const float, nb::c_contig, nb::device::cpu>& rows) {
             self.Add({rows.data(), rows.size()});
           })
      .def("fingerprint", &Fingerprinter::fingerprint);
  module.def("fail_at_exit", FailAtExit);
  module.def("obey_sigterm_only_from", ObeySigtermOnlyFrom);
  module.def("sample_stride", SampleStride);
  module.def("compare", CompareBytes);
  module.def("code_blocks", CodeBlocks);
  module.def("holder_of", [](const std::string& credentials) {
    const Identity holder = WithoutGil([&] { return TlsContext::Load(credentials); })->identity();
    return std::tuple(holder.region, holder.name);
  });
}

}  // namespace headwater
