#include "models/saved_model.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>

#include "base/digest.h"
#include "base/dtypes.h"
#include "base/printable.h"
#include "base/try.h"
#include "numeric/buffer_values.h"
#include "numeric/kernels.h"

namespace headwater {
namespace {

// The ordered kind would search every key of a large header for each new one.
using Header = nlohmann::json;

Error Invalid(std::string message) { return {ErrorCode::kInvalid, std::move(message)}; }

template <typename Take>
Status ForEachPiece(File& file, Range range, const Take& take) {
  constexpr std::uint64_t kPieceBytes = std::uint64_t{4} << 20U;
  Bytes piece;
  for (std::uint64_t offset = range.first; offset < range.end(); offset += piece.size()) {
    piece.resize(std::min(kPieceBytes, range.end() - offset));
    HW_TRY(file.Read(offset, piece));
    HW_TRY(take(piece));
  }
  return {};
}

bool FitsShape(const SavedModel::Entry& entry) {
  if (!entry.dtype) return true;
  std::uint64_t bytes = FactsOf(*entry.dtype).bytes;
  for (const std::uint64_t extent : entry.shape) {
    if (__builtin_mul_overflow(bytes, extent, &bytes)) return false;
  }
  return bytes == entry.bytes.count;
}

Result<SavedModel::Entry> EntryOf(const std::string& name, const Header& listed, Range data) {
  SavedModel::Entry entry;
  listed.at("dtype").get_to(entry.type);
  listed.at("shape").get_to(entry.shape);
  const auto* type = std::ranges::find(kTypes, entry.type, &TypeFacts::name);
  if (type != kTypes.end()) entry.dtype = static_cast<DType>(type - kTypes.begin());
  const auto [first, end] = listed.at("data_offsets").get<std::array<std::uint64_t, 2>>();
  entry.bytes = {data.first + first, end - first};
  if (first <= end && end <= data.count && FitsShape(entry)) return entry;
  return Invalid(fmt::format("tensor {:?} is cut short, or doesn't fit its shape", name));
}

template <typename Parse>
Status Parsing(const char* what, const Parse& parse) {
  try {
    return parse();
  } catch (const Header::exception& error) {
    return Invalid(fmt::format("its {} is malformed: {}", what, Printable(error.what())));
  }
}

}  // namespace

Result<std::string> FramedHeader(std::string header) {
  header.resize((header.size() + 7) / 8 * 8, ' ');
  const std::uint64_t bytes = header.size();
  if (bytes <= kMaxJsonBytes) return TextOf(std::as_bytes(std::span(&bytes, 1))) + header;
  return Invalid(fmt::format("the tensors' names need a header of {} bytes; safetensors allows {}",
                             bytes, kMaxJsonBytes));
}

std::uint64_t SavedModel::Entry::values() const {
  return bytes.count / FactsOf(dtype.value_or(DType::kUInt8)).bytes;
}

Result<SavedModel> SavedModel::Open(const Path& path) {
  Path file = path;
  if (std::error_code error; std::filesystem::is_directory(path, error)) {
    file /= std::filesystem::exists(path / kModelFile, error) ? kModelFile : kIndexFile;
    if (!std::filesystem::exists(file, error)) {
      return Invalid(fmt::format("it has neither {} nor {}; `save_pretrained` writes them",
                                 kModelFile, kIndexFile));
    }
  }
  SavedModel checkpoint;
  if (file.extension() == ".json") {
    HW_TRY(Parsing("index", [&] { return checkpoint.AddIndex(file); }));
  } else {
    HW_TRY(Parsing("header", [&] { return checkpoint.AddPart(file, {}); }));
  }
  if (checkpoint.entries_.empty()) return Invalid("it has no tensors");
  return checkpoint;
}

Status SavedModel::AddIndex(const Path& path) {
  if (std::error_code error; std::filesystem::file_size(path, error) > kMaxJsonBytes && !error) {
    return Invalid(fmt::format("its index has over {} bytes", kMaxJsonBytes));
  }
  const Result<Bytes> text = ReadFile(FileSystem::Real(), path);
  HW_TRY(text);
  std::map<std::string, std::vector<std::string>> names_in;
  for (const auto& [name, file] : Header::parse(TextOf(*text)).at("weight_map").get<Metadata>()) {
    names_in[file].push_back(name);
  }
  for (const auto& shard : names_in) {
    const Status added =
        Parsing("header", [&] { return AddPart(path.parent_path() / shard.first, shard.second); });
    if (added.ok()) continue;
    return Error{added.error().code,
                 fmt::format("its shard {:?}: {}", shard.first, Printable(added.error().message))};
  }
  return {};
}

Status SavedModel::AddPart(const Path& path, const std::vector<std::string>& names) {
  auto file = FileSystem::Real().Open(path, OpenMode::kRead);
  HW_TRY(file);
  const auto size = (*file)->Size();
  HW_TRY(size);
  std::uint64_t header_bytes = 0;
  if (!(*file)->Read(0, std::as_writable_bytes(std::span(&header_bytes, 1))).ok() ||
      header_bytes > std::min(kMaxJsonBytes, *size - sizeof(header_bytes))) {
    return Invalid("it isn't a safetensors file");
  }
  Bytes text(header_bytes);
  HW_TRY((*file)->Read(sizeof(header_bytes), text));
  const std::uint64_t data_offset = sizeof(header_bytes) + header_bytes;
  Part part{path, *std::move(file), DigestOf(text), {}, {data_offset, *size - data_offset}};

  Header header = Header::parse(TextOf(text));
  if (!header[kMetadataKey].is_null()) header[kMetadataKey].get_to(part.metadata);
  header.erase(kMetadataKey);
  for (const std::string& name : names) {
    if (!header.contains(name)) return Invalid(fmt::format("it lacks tensor {:?}", name));
  }
  for (const auto& [name, listed] : header.get_ref<const Header::object_t&>()) {
    if (!names.empty() && !std::ranges::binary_search(names, name)) continue;
    Result<Entry> entry = EntryOf(name, listed, part.data);
    HW_TRY(entry);
    entry->file = parts_.size();
    entries_.emplace(name, *std::move(entry));
  }
  parts_.push_back(std::move(part));
  return {};
}

const SavedModel::Entry* SavedModel::Find(const std::string& name) const {
  const auto found = entries_.find(name);
  return found == entries_.end() ? nullptr : &found->second;
}

// A stripe may begin or end among the terms of one value.
Status SavedModel::Read(const Entry& entry, const TensorSpec& tensor, std::uint64_t skipped,
                        std::span<float> values) const {
  const DType dtype = entry.holds_weights() ? entry.dtype.value_or(tensor.dtype) : tensor.dtype;
  const auto [name, width, terms] = FactsOf(dtype);
  Bytes stored;
  for (std::vector<float> piece; !values.empty();) {
    const std::size_t count = std::min(values.size(), kPieceValues);
    piece.resize((skipped % terms + count + terms - 1) / terms * terms);
    stored.resize(piece.size() / terms * width);
    HW_TRY(ReadBytes(entry, skipped / terms * width, stored));
    if (tensor.buffer) {
      ToTerms(dtype, stored.data(), piece);
    } else {
      Widen(dtype, stored.data(), piece);
    }
    std::copy_n(&piece[skipped % terms], count, values.begin());
    values = values.subspan(count);
    skipped += count;
  }
  return {};
}

Status SavedModel::ReadBytes(const Entry& entry, std::uint64_t skipped,
                             std::span<std::byte> bytes) const {
  return parts_[entry.file].file->Read(entry.bytes.first + skipped, bytes);
}

Status SavedModel::SaveAs(const Path& path, const Metadata& metadata,
                          const std::function<Status(const Digest&)>& accept) const {
  std::string start;
  std::vector<std::pair<File*, Range>> copies;
  if (parts_.size() == 1 && parts_[0].metadata == metadata) {
    copies.emplace_back(parts_[0].file.get(), Range{0, parts_[0].data.end()});
  } else {
    Header header = {{kMetadataKey, metadata}};
    std::uint64_t offset = 0;
    for (const auto& [name, entry] : entries_) {
      header[name] = {{"dtype", entry.type},
                      {"shape", entry.shape},
                      {"data_offsets", {offset, offset + entry.bytes.count}}};
      offset += entry.bytes.count;
      copies.emplace_back(parts_[entry.file].file.get(), entry.bytes);
    }
    Result<std::string> framed = FramedHeader(header.dump());
    HW_TRY(framed);
    start = *std::move(framed);
  }
  return PublishFile(path, Readers::kAsBefore, [&](File& out) -> Status {
    std::uint64_t end = 0;
    Digester digester;
    const auto append = [&](ByteView bytes) {
      digester.Add(bytes);
      return out.Write(std::exchange(end, end + bytes.size()), bytes);
    };
    HW_TRY(append(AsBytes(start)));
    for (const auto& [file, range] : copies) HW_TRY(ForEachPiece(*file, range, append));
    return accept(digester.Finish());
  });
}

Result<Digest> DigestOfRange(File& file, Range range) {
  Digester digester;
  HW_TRY(ForEachPiece(file, range, [&](ByteView piece) {
    digester.Add(piece);
    return Status();
  }));
  return digester.Finish();
}

}  // namespace headwater
