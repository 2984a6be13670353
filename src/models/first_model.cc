#include "models/first_model.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "base/digest.h"
#include "base/dtypes.h"
#include "base/limits.h"
#include "base/printable.h"
#include "base/try.h"
#include "models/frozen_tensors.h"
#include "models/naming.h"
#include "models/safetensors.h"
#include "numeric/fingerprint.h"

namespace headwater {
namespace {

using Entry = SavedModel::Entry;

Error Invalid(std::string message) { return {ErrorCode::kInvalid, std::move(message)}; }

Error CannotStart(const Path& path, const Error& cause) {
  return {cause.code, fmt::format("can't start a run from {}: {}", path.string(), cause.message)};
}

Status CheckFinite(const std::string& name, std::span<const float> values) {
  if (std::ranges::all_of(values, [](float value) { return std::isfinite(value); })) return {};
  return Invalid(fmt::format("tensor {:?} has values that aren't finite", name));
}

double SquaresOf(std::span<const float> values) {
  double squares = 0;
  for (const double value : values) squares += value * value;
  return squares;
}

Status CheckSize(double squares, std::uint64_t values) {
  if (squares <= kLargestWeight * kLargestWeight * static_cast<double>(values)) return {};
  return Invalid(
      fmt::format("its weights are huge: their root mean square is over {:g}", kLargestWeight));
}

Status CheckDigest(const SavedModel::Part& part, const char* key, const Digest& found) {
  const auto stated = part.metadata.find(key);
  if (stated == part.metadata.end() || stated->second == found.Hex()) return {};
  return Invalid(fmt::format(
      "the values of {} don't match its {}, so it was damaged or edited after the export. Export "
      "or copy it again. If you changed it on purpose, delete {} and {} from its metadata",
      part.path.filename().string(), key, kChecksum, kVersionDigest));
}

Status CheckChecksum(const SavedModel::Part& part) {
  const Result<Digest> found = DigestOfRange(*part.file, part.data);
  HW_TRY(found);
  return CheckDigest(part, kChecksum, *found);
}

Result<Layout> LayoutOfExport(const SavedModel& checkpoint, const std::string& list) try {
  std::vector<TensorSpec> tensors;
  for (const nlohmann::json& listed : nlohmann::json::parse(list)) {
    TensorSpec& tensor = tensors.emplace_back();
    listed.at("name").get_to(tensor.name);
    listed.at("buffer").get_to(tensor.buffer);
    listed.at("aliases").get_to(tensor.aliases);
    tensor.kind = listed.value("kind", TensorKind::kByShape);
    tensor.fingerprint = listed.value("fingerprint", std::vector<double>());
    if (!tensor.fingerprint.empty()) continue;
    const Entry* entry = checkpoint.Find(tensor.name);
    if (entry == nullptr) {
      return Invalid(fmt::format("it lacks tensor {:?}. If it is one of several, name their folder",
                                 tensor.name));
    }
    tensor.shape = entry->shape;
    // Layout refuses the index of a type that isn't found.
    tensor.dtype = entry->dtype.value_or(static_cast<DType>(kTypes.size()));
    if (tensor.dtype == DType::kInt64 && tensor.buffer) {
      tensor.dtype = listed.value("exact", false) ? DType::kExactInt64 : DType::kWideInt64;
    }
  }
  auto layout = Layout::Of(std::move(tensors));
  std::uint64_t bytes = 0;
  for (const SavedModel::Part& part : checkpoint.parts()) bytes += part.data.count;
  // Checked before the vector is allocated. No type is narrower than a byte.
  if (layout.ok() && layout->values() > bytes + 2 * kBlockValues) return Invalid("it is cut short");
  return layout;
} catch (const nlohmann::json::exception& error) {
  return Invalid(fmt::format("its header is malformed: {}", Printable(error.what())));
}

Status CheckOneExport(const SavedModel& checkpoint) {
  for (const char* key : {kRunName, kVersionDigest, kTensorList}) {
    const SavedModel::Part* first = nullptr;
    for (const SavedModel::Part& part : checkpoint.parts()) {
      if (!part.metadata.contains(key)) continue;
      if (first == nullptr) first = &part;
      if (part.metadata.at(key) == first->metadata.at(key)) continue;
      return Invalid(fmt::format("its shards {:?} and {:?} are of different exports; export again",
                                 first->path.filename().string(), part.path.filename().string()));
    }
  }
  return {};
}

Status CheckSource(const TensorSpec& tensor, const Entry* entry) {
  constexpr const char* kFile = "the model that the run starts from (`headwater init --from`)";
  if (entry == nullptr) {
    if (tensor.buffer) return {};
    return Error{ErrorCode::kRefused,
                 fmt::format("{} has no tensor {:?}. Build the same model here. To add tensors, "
                             "or if `from_pretrained` transposes them, save the model with "
                             "`save_pretrained(FOLDER, save_original_format=False)`, and start a "
                             "new run from that",
                             kFile, tensor.name)};
  }
  const std::string_view type = FactsOf(tensor.dtype).name;
  const bool converts = entry->holds_weights() && IsWeightType(tensor.dtype);
  if (entry->shape == tensor.shape && (converts || entry->type == type)) return {};
  return Error{ErrorCode::kRefused,
               fmt::format("{} has tensor {:?} as {} [{}], and this site has it as {} [{}]", kFile,
                           tensor.name, Printable(entry->type), fmt::join(entry->shape, ", "), type,
                           fmt::join(tensor.shape, ", "))};
}

// The run would keep only one of two tensors that a site ties. Their first values tell.
Status CheckTie(const SavedModel& saved, const Entry& source, const Entry* other,
                const std::string& name, const std::string& alias) {
  if (other == nullptr || !other->holds_weights() || !source.holds_weights()) return {};
  std::vector<float> values(
      std::min<std::uint64_t>({kBlockValues, source.values(), other->values()}));
  std::vector<float> others = values;
  HW_TRY(saved.Read(source, {}, 0, values));
  HW_TRY(saved.Read(*other, {}, 0, others));
  if (values == others) return {};
  return Error{ErrorCode::kRefused,
               fmt::format("this site ties {:?} to {:?}, but they differ in the model that the run "
                           "starts from (`headwater init --from`). Build the same model here",
                           alias, name)};
}

}  // namespace

Result<FirstModel> FirstModel::Open(const Path& path) {
  Result<SavedModel> checkpoint = SavedModel::Open(path);
  if (!checkpoint.ok()) return CannotStart(path, checkpoint.error());
  if (const Status one = CheckOneExport(*checkpoint); !one.ok()) {
    return CannotStart(path, one.error());
  }
  const Metadata& metadata = checkpoint->parts()[0].metadata;
  if (!metadata.contains(kTensorList)) return FirstModel(path, *std::move(checkpoint), nullptr);
  Result<Layout> layout = LayoutOfExport(*checkpoint, metadata.at(kTensorList));
  if (!layout.ok()) return CannotStart(path, layout.error());
  return FirstModel(path, *std::move(checkpoint), std::make_shared<Layout>(*std::move(layout)));
}

Status FirstModel::Check(std::uint32_t stripes) const {
  const Status status = is_export() ? CheckExport(stripes) : CheckValues();
  return status.ok() ? status : CannotStart(path_, status.error());
}

// Exports of the first releases have no checksum. Those in fp32 hold the version's very values.
Status FirstModel::CheckExport(std::uint32_t stripes) const {
  std::vector<Digest> shards;
  double squares = 0;
  for (StripeId stripe = 0; stripe < stripes; ++stripe) {
    const Result<FirstWeights> part = Read(stripe, stripes);
    HW_TRY(part);
    const Layout layout = layout_->Stripe(stripe, stripes);
    for (std::uint32_t shard = 0; shard < layout.shards(); ++shard) {
      const auto values = layout.shard(shard).Of(*part->weights);
      shards.push_back(DigestOf(std::as_bytes(values)));
      if (!layout.holds_buffers(shard)) squares += SquaresOf(values);
    }
  }
  const bool exact = std::ranges::all_of(
      layout_->tensors(), [](const TensorSpec& tensor) { return tensor.dtype == DType::kFloat32; });
  for (const SavedModel::Part& part : saved_.parts()) {
    if (part.metadata.contains(kChecksum)) {
      HW_TRY(CheckChecksum(part));
    } else if (exact) {
      HW_TRY(CheckDigest(part, kVersionDigest, DigestOfParts(shards)));
    }
  }
  return CheckSize(squares, layout_->parameter_values());
}

// Any tensor of floats may turn out to be a parameter. Scalars are left out of the size, since
// models save a mask's "minus infinity" as one.
Status FirstModel::CheckValues() const {
  bool is_a_version = true;
  for (const SavedModel::Part& part : saved_.parts()) {
    if (part.metadata.contains(kChecksum)) HW_TRY(CheckChecksum(part));
    is_a_version &= part.metadata.contains(kChecksum);
  }
  if (is_a_version) return {};  // Its buffers may be infinite.
  double squares = 0;
  std::uint64_t count = 0;
  std::vector<float> piece;
  for (const auto& [name, entry] : saved_.entries()) {
    if (!entry.holds_weights()) continue;
    for (std::uint64_t first = 0; first < entry.values(); first += piece.size()) {
      piece.resize(std::min(kPieceValues, entry.values() - first));
      HW_TRY(saved_.Read(entry, {}, first, piece));
      HW_TRY(CheckFinite(name, piece));
      if (!entry.shape.empty()) squares += SquaresOf(piece);
    }
    count += entry.values();
  }
  if (count == 0) return Invalid("it has no tensor of fp32, bf16 or fp16");
  return CheckSize(squares, count);
}

Result<Digest> FirstModel::SaveAs(const Path& path, const std::string& named) const {
  Metadata metadata = saved_.parts()[0].metadata;
  if (saved_.parts().size() > 1) {
    metadata.erase(kChecksum);
    metadata.erase(kVersionDigest);
  }
  Digest saved;
  HW_TRY(saved_.SaveAs(path, metadata, [&](const Digest& digest) -> Status {
    saved = digest;
    if (named.empty() || named == digest.Hex()) return {};
    return Error{ErrorCode::kRefused,
                 "--from comes too late, as this run starts from another model; start a new run in "
                 "another folder. If no hub has got the cluster file yet, you may instead delete "
                 "its first_weights"};
  }));
  return saved;
}

Status FirstModel::Is(const std::string& digest) const {
  const SavedModel::Part& part = saved_.parts()[0];
  const Result<Digest> found = DigestOfRange(*part.file, {0, part.data.end()});
  HW_TRY(found);
  if (found->Hex() == digest) return {};
  return Error{ErrorCode::kCorrupt,
               fmt::format("{} is not the file that the cluster file's first_weights names; copy "
                           "it again from where `headwater init` ran",
                           path_.string())};
}

Result<FirstModel::Sources> FirstModel::SourcesOf(const std::vector<TensorSpec>& tensors) const {
  const Naming naming = Naming::Of(saved_, tensors);
  Sources sources;
  for (const TensorSpec& tensor : tensors) {
    const Entry* entry = naming.Find(saved_, tensor);
    if (tensor.fingerprint.empty()) {
      HW_TRY(CheckSource(tensor, entry));
    } else if (entry != nullptr && !(entry->holds_weights() && IsOfFloats(tensor.fingerprint))) {
      entry = nullptr;  // Masks and packed weights are stored in other forms than sites hold.
    }
    sources.push_back(entry);
  }
  return sources;
}

Status FirstModel::Fits(const Layout& layout) const {
  const Result<Sources> sources = SourcesOf(layout.tensors());
  HW_TRY(sources);
  const Naming naming = Naming::Of(saved_, layout.tensors());
  for (std::size_t index = 0; index < sources->size(); ++index) {
    const TensorSpec& tensor = layout.tensors()[index];
    if ((*sources)[index] == nullptr) continue;
    for (const std::string& alias : tensor.aliases) {
      HW_TRY(CheckTie(saved_, *(*sources)[index], naming.Find(saved_, alias), tensor.name, alias));
    }
  }
  return {};
}

Result<FirstWeights> FirstModel::ReadInto(Floats weights, std::shared_ptr<const Layout> layout,
                                          Range stripe) const {
  const Result<Sources> sources = SourcesOf(layout->tensors());
  HW_TRY(sources);
  for (std::size_t index = 0; index < sources->size(); ++index) {
    const TensorSpec& tensor = layout->tensors()[index];
    const Range whole = layout->tensor(index);
    const std::uint64_t first = std::max(whole.first, stripe.first);
    const std::uint64_t end = std::min(whole.end(), stripe.end());
    if (first >= end || (*sources)[index] == nullptr) continue;
    const std::span<float> values = Range{first - stripe.first, end - first}.Of(weights);
    HW_TRY(saved_.Read(*(*sources)[index], tensor, first - whole.first, values));
    HW_TRY(CheckFinite(tensor.name, values));
  }
  return FirstWeights{std::move(layout), std::make_shared<const Floats>(std::move(weights))};
}

Result<FirstWeights> FirstModel::Read(StripeId stripe, std::uint32_t stripes) const {
  HW_TRY(layout_->FitsStripes(stripes));
  const Range own = layout_->StripeValues(stripe, stripes);
  auto layout = WithOwnFingerprints(layout_, stripe);
  HW_TRY(layout);
  return ReadInto(Floats(own.count, 0.0F), *std::move(layout), own);
}

Result<FirstWeights> FirstModel::Fill(const FirstWeights& site, StripeId stripe,
                                      std::uint32_t stripes) const {
  auto layout = WithOwnFingerprints(site.layout, stripe);
  HW_TRY(layout);
  return ReadInto(*site.weights, *std::move(layout), site.layout->StripeValues(stripe, stripes));
}

// Even those of an export may be of other values, as `--dtype` rounds them.
Result<std::shared_ptr<const Layout>> FirstModel::WithOwnFingerprints(
    std::shared_ptr<const Layout> layout, StripeId stripe) const {
  if (stripe != 0) return layout;  // A run takes its list of tensors from stripe 0.
  std::vector<TensorSpec> tensors = layout->tensors();
  const Result<Sources> sources = SourcesOf(tensors);
  HW_TRY(sources);
  for (std::size_t index = 0; index < tensors.size(); ++index) {
    const Entry* entry = (*sources)[index];
    if (tensors[index].fingerprint.empty() || entry == nullptr) continue;
    auto fingerprint = FingerprintOf(saved_, *entry, entry->dtype.value_or(DType::kFloat32));
    HW_TRY(fingerprint);
    tensors[index].fingerprint = *std::move(fingerprint);
  }
  Result<Layout> own = Layout::Of(std::move(tensors));
  HW_TRY(own);
  return std::make_shared<const Layout>(*std::move(own));
}

}  // namespace headwater
