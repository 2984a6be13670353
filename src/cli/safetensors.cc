#include "cli/safetensors.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "base/digest.h"
#include "base/dtypes.h"
#include "base/limits.h"
#include "base/try.h"
#include "cli/output.h"
#include "numeric/buffer_values.h"
#include "numeric/kernels.h"
#include "store/records.h"

namespace headwater {
namespace {

// The ordered kind would search every key of a large header for each new one.
using Header = nlohmann::json;

constexpr std::uint64_t kMaxHeaderBytes = 100'000'000;  // The format's own limit.
// A tensor is converted this much at a time, so a huge one needs no second copy.
constexpr std::size_t kPieceValues = std::size_t{6} << 18;  // Whole values of any type.
constexpr const char* kMetadata = "__metadata__";
constexpr const char* kTensorList = "headwater.tensors";
constexpr const char* kVersionDigest = "headwater.digest";
constexpr const char* kChecksum = "headwater.checksum";

const TypeFacts& TypeOf(const TensorSpec& tensor) { return FactsOf(tensor.dtype); }

// What a tensor takes in the file, for this many of the vector's values.
std::uint64_t BytesOf(const TensorSpec& tensor, std::uint64_t values) {
  return values / TypeOf(tensor).terms * TypeOf(tensor).bytes;
}

Header MetadataOf(const Model& model, const std::string& run) {
  Header tensors = Header::array();
  for (const TensorSpec& tensor : model.tensors) {
    tensors.push_back(
        {{"name", tensor.name}, {"buffer", tensor.buffer}, {"aliases", tensor.aliases}});
    if (tensor.kind != TensorKind::kByShape) tensors.back()["kind"] = tensor.kind;
    if (tensor.dtype == DType::kExactInt64) tensors.back()["exact"] = true;
    if (!tensor.fingerprint.empty()) tensors.back()["fingerprint"] = tensor.fingerprint;
  }
  return {{"format", "pt"},
          {"headwater.run", run},
          {"headwater.version", std::to_string(model.version.number)},
          {kVersionDigest, model.version.digest.Hex()},
          {kChecksum, Digest().Hex()},
          {kTensorList, tensors.dump()}};
}

// One name's place in the file's data.
struct Slot {
  std::string name;
  std::size_t tensor = 0;
  std::uint64_t offset = 0;
  std::uint64_t bytes = 0;
};

// Wider types come first, which keeps every tensor aligned with no gaps.
std::vector<Slot> SlotsOf(const Model& model) {
  std::vector<Slot> slots;
  for (std::size_t index = 0; index < model.tensors.size(); ++index) {
    if (!model.tensors[index].fingerprint.empty()) continue;
    slots.push_back({model.tensors[index].name, index});
    for (const std::string& alias : model.tensors[index].aliases) slots.push_back({alias, index});
  }
  const auto width = [&](const Slot& slot) { return TypeOf(model.tensors[slot.tensor]).bytes; };
  std::ranges::stable_sort(slots, std::greater(), width);
  std::uint64_t offset = 0;
  for (Slot& slot : slots) {
    slot.bytes = BytesOf(model.tensors[slot.tensor], model.values[slot.tensor].size());
    slot.offset = std::exchange(offset, offset + slot.bytes);
  }
  return slots;
}

Error Invalid(std::string message) { return {ErrorCode::kInvalid, std::move(message)}; }

Status WriteValues(const TensorSpec& tensor, std::span<const float> values, File& file,
                   std::uint64_t offset, Digester& checksum) {
  for (Bytes stored; !values.empty(); offset += stored.size()) {
    const std::span<const float> piece = values.first(std::min(values.size(), kPieceValues));
    stored.resize(BytesOf(tensor, piece.size()));
    if (tensor.buffer) {
      std::vector<float> terms(piece.begin(), piece.end());
      MendVariances(tensor, terms);
      FromTerms(terms, tensor.dtype, stored.data());
    } else {
      Narrow(piece, tensor.dtype, stored.data());
    }
    HW_TRY(file.Write(offset, stored));
    checksum.Add(stored);
    values = values.subspan(piece.size());
  }
  return {};
}

// Fills `values` from the tensor's value number `skipped` on. A stripe may begin or end among the
// terms of one value.
Status ReadValues(const TensorSpec& tensor, File& file, std::uint64_t offset, std::uint64_t skipped,
                  std::span<float> values) {
  const std::uint64_t terms = TypeOf(tensor).terms;
  Bytes stored;
  for (std::vector<float> piece; !values.empty();) {
    const std::size_t count = std::min(values.size(), kPieceValues);
    piece.resize((skipped % terms + count + terms - 1) / terms * terms);
    stored.resize(BytesOf(tensor, piece.size()));
    HW_TRY(file.Read(offset + BytesOf(tensor, skipped), stored));
    if (tensor.buffer) {
      ToTerms(tensor.dtype, stored.data(), piece);
    } else {
      Widen(tensor.dtype, stored.data(), piece);
    }
    std::copy_n(&piece[skipped % terms], count, values.begin());
    values = values.subspan(count);
    skipped += count;
  }
  return {};
}

Result<Layout> LayoutOf(const Header& header) {
  const Header::json_pointer list = Header::json_pointer() / kMetadata / kTensorList;
  if (!header.contains(list)) {
    return Invalid(
        "it wasn't written by `headwater export`, so it doesn't say how the sites order their "
        "tensors, or which are buffers or tied. Load it in your training script instead: the first "
        "site's weights become version 0");
  }
  std::vector<TensorSpec> tensors;
  for (const Header& listed : Header::parse(header.at(list).get<std::string>())) {
    TensorSpec& tensor = tensors.emplace_back();
    listed.at("name").get_to(tensor.name);
    listed.at("buffer").get_to(tensor.buffer);
    listed.at("aliases").get_to(tensor.aliases);
    tensor.kind = listed.value("kind", TensorKind::kByShape);
    tensor.fingerprint = listed.value("fingerprint", std::vector<double>());
    if (!tensor.fingerprint.empty()) continue;
    header.at(tensor.name).at("shape").get_to(tensor.shape);
    const auto type = header.at(tensor.name).at("dtype").get<std::string>();
    // Layout refuses the index of a type that isn't found.
    tensor.dtype =
        static_cast<DType>(std::ranges::find(kTypes, type, &TypeFacts::name) - kTypes.begin());
    if (tensor.dtype == DType::kInt64 && listed.value("exact", false)) {
      tensor.dtype = DType::kExactInt64;
    }
  }
  return Layout::Of(std::move(tensors));
}

struct OpenedFile {
  std::unique_ptr<File> file;
  std::string header;
  Range data;
};

Result<OpenedFile> OpenFile(const Path& path) {
  auto file = FileSystem::Real().Open(path, OpenMode::kRead);
  HW_TRY(file);
  const auto size = (*file)->Size();
  HW_TRY(size);
  std::uint64_t header_bytes = 0;
  if (!(*file)->Read(0, std::as_writable_bytes(std::span(&header_bytes, 1))).ok() ||
      header_bytes > std::min(kMaxHeaderBytes, *size - sizeof(header_bytes))) {
    return Invalid("it isn't a safetensors file");
  }
  Bytes text(header_bytes);
  HW_TRY((*file)->Read(sizeof(header_bytes), text));
  const std::uint64_t data_offset = sizeof(header_bytes) + header_bytes;
  return OpenedFile{*std::move(file), TextOf(text), {data_offset, *size - data_offset}};
}

// Fills `values` from the tensor's value number `skipped` on. It has `count` in all.
Status ReadTensor(const OpenedFile& opened, const Header& entry, const TensorSpec& tensor,
                  std::uint64_t count, std::uint64_t skipped, std::span<float> values) {
  const auto [first, end] = entry.at("data_offsets").get<std::array<std::uint64_t, 2>>();
  if (first > end || end > opened.data.count || end - first != BytesOf(tensor, count)) {
    return Invalid(fmt::format("tensor {:?} is cut short, or doesn't fit its shape", tensor.name));
  }
  HW_TRY(ReadValues(tensor, *opened.file, opened.data.first + first, skipped, values));
  if (std::ranges::all_of(values, [](float value) { return std::isfinite(value); })) return {};
  return Invalid(fmt::format("tensor {:?} has values that aren't finite", tensor.name));
}

Result<FirstWeights> ReadStripe(const OpenedFile& opened, StripeId stripe, std::uint32_t stripes) {
  const Header header = Header::parse(opened.header);
  auto found = LayoutOf(header);
  HW_TRY(found);
  const auto layout = std::make_shared<const Layout>(*std::move(found));
  // Checked before the vector is allocated. No type is narrower than a byte.
  if (layout->values() > opened.data.count + 2 * kBlockValues) return Invalid("it is cut short");
  HW_TRY(layout->FitsStripes(stripes));
  const Range own = layout->StripeValues(stripe, stripes);
  const auto weights = std::make_shared<Floats>(own.count, 0.0F);
  for (std::size_t index = 0; index < layout->tensors().size(); ++index) {
    const TensorSpec& tensor = layout->tensors()[index];
    const Range whole = layout->tensor(index);
    const std::uint64_t first = std::max(whole.first, own.first);
    const std::uint64_t end = std::min(whole.end(), own.end());
    if (first >= end) continue;
    HW_TRY(ReadTensor(opened, header.at(tensor.name), tensor, whole.count, first - whole.first,
                      Range{first - own.first, end - first}.Of(*weights)));
  }
  return FirstWeights{layout, weights};
}

Result<Digest> DigestOfRange(File& file, Range range) {
  constexpr std::uint64_t kPieceBytes = std::uint64_t{4} << 20U;
  Digester digester;
  Bytes piece;
  for (std::uint64_t offset = range.first; offset < range.end(); offset += piece.size()) {
    piece.resize(std::min(kPieceBytes, range.end() - offset));
    HW_TRY(file.Read(offset, piece));
    digester.Add(piece);
  }
  return digester.Finish();
}

// Exports of the first releases have no checksum. Those in fp32 hold the version's very values.
Status CheckWhole(const OpenedFile& opened, std::uint32_t stripes) {
  std::vector<Digest> shards;
  bool exact = true;
  double squares = 0;
  std::uint64_t parameters = 0;
  for (StripeId stripe = 0; stripe < stripes; ++stripe) {
    const Result<FirstWeights> part = ReadStripe(opened, stripe, stripes);
    HW_TRY(part);
    exact = std::ranges::all_of(part->layout->tensors(), [](const TensorSpec& tensor) {
      return tensor.dtype == DType::kFloat32;
    });
    parameters = part->layout->parameter_values();
    const Layout layout = part->layout->Stripe(stripe, stripes);
    for (std::uint32_t shard = 0; shard < layout.shards(); ++shard) {
      const auto values = layout.shard(shard).Of(*part->weights);
      shards.push_back(DigestOf(std::as_bytes(values)));
      if (layout.holds_buffers(shard)) continue;
      for (const double value : values) squares += value * value;
    }
  }
  const Header metadata = Header::parse(opened.header).at(kMetadata);
  const bool has_checksum = metadata.contains(kChecksum);
  const Result<Digest> found =
      has_checksum ? DigestOfRange(*opened.file, opened.data) : DigestOfParts(shards);
  HW_TRY(found);
  const char* key = has_checksum ? kChecksum : kVersionDigest;
  if ((has_checksum || exact) && metadata.value(key, found->Hex()) != found->Hex()) {
    return Invalid(fmt::format(
        "its values don't match its {}, so it was damaged or edited after the export. Export or "
        "copy it again. If you changed it on purpose, delete {} and {} from its metadata",
        key, kChecksum, kVersionDigest));
  }
  if (squares <= kLargestWeight * kLargestWeight * static_cast<double>(parameters)) return {};
  return Invalid(
      fmt::format("its weights are huge: their root mean square is over {:g}", kLargestWeight));
}

Error CannotStart(const Path& path, const Error& cause) {
  return {cause.code, fmt::format("can't start a run from {}: {}", path.string(), cause.message)};
}

// Gives `read` the opened file, and puts the file's name into any error.
template <typename Read>
std::invoke_result_t<Read, const OpenedFile&> WithFile(const Path& path, const Read& read) {
  const auto opened = OpenFile(path);
  if (!opened.ok()) return CannotStart(path, opened.error());
  try {
    auto result = read(*opened);
    if (result.ok()) return result;
    return CannotStart(path, result.error());
  } catch (const Header::exception& error) {
    return CannotStart(
        path, Invalid(fmt::format("its header is malformed: {}", Printable(error.what()))));
  }
}

}  // namespace

Status WriteSafetensors(const Model& model, const std::string& run, const Path& path) {
  const std::vector<Slot> slots = SlotsOf(model);
  Header header = {{kMetadata, MetadataOf(model, run)}};
  for (const Slot& slot : slots) {
    if (header.contains(slot.name)) {
      return Invalid(fmt::format("the name {:?} would be in the file twice", slot.name));
    }
    const TensorSpec& tensor = model.tensors[slot.tensor];
    header[slot.name] = {{"dtype", TypeOf(tensor).name},
                         {"shape", tensor.shape},
                         {"data_offsets", {slot.offset, slot.offset + slot.bytes}}};
  }
  std::string text = header.dump();
  text.resize((text.size() + 7) / 8 * 8, ' ');
  if (text.size() > kMaxHeaderBytes) {
    return Invalid(
        fmt::format("the tensors' names need a header of {} bytes; safetensors allows {}",
                    text.size(), kMaxHeaderBytes));
  }

  return PublishFile(path, Readers::kAsBefore, [&](File& file) -> Status {
    const std::uint64_t header_bytes = text.size();
    HW_TRY(file.Write(0, ViewOf(header_bytes)));
    Digester checksum;
    for (const Slot& slot : slots) {
      HW_TRY(WriteValues(model.tensors[slot.tensor], model.values[slot.tensor], file,
                         sizeof(header_bytes) + header_bytes + slot.offset, checksum));
    }
    header[kMetadata][kChecksum] = checksum.Finish().Hex();
    text = header.dump();
    text.resize(header_bytes, ' ');
    return file.Write(sizeof(header_bytes), AsBytes(text));
  });
}

Result<FirstWeights> ReadSafetensors(const Path& path, StripeId stripe, std::uint32_t stripes) {
  return WithFile(path,
                  [&](const OpenedFile& opened) { return ReadStripe(opened, stripe, stripes); });
}

Status CheckSafetensors(const Path& path, std::uint32_t stripes) {
  return WithFile(path, [&](const OpenedFile& opened) { return CheckWhole(opened, stripes); });
}

Result<Digest> DigestOfSafetensors(const Path& path) {
  return WithFile(path, [](const OpenedFile& opened) {
    return DigestOfRange(*opened.file, {0, opened.data.end()});
  });
}

Result<std::string> NameOfSafetensors(const Path& path) {
  const auto opened = OpenFile(path);
  if (!opened.ok()) return CannotStart(path, opened.error());
  return DigestOf(AsBytes(opened->header)).Hex();
}

}  // namespace headwater
