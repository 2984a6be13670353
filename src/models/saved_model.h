// Reads tensors that were saved as safetensors, by whichever program.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/layout.h"
#include "store/file_system.h"

namespace headwater {

// What a folder calls its weights, if they are one file or several.
inline constexpr const char* kModelFile = "model.safetensors";
inline constexpr const char* kIndexFile = "model.safetensors.index.json";
inline constexpr const char* kMetadataKey = "__metadata__";
inline constexpr std::uint64_t kMaxJsonBytes = 100'000'000;  // The format's own limit.
// A tensor is converted this much at a time, so a huge one needs no second copy.
inline constexpr std::size_t kPieceValues = std::size_t{6} << 18;  // Whole values of any type.

using Metadata = std::map<std::string, std::string>;

// Whether it is fp32, bf16 or fp16, which convert into each other.
inline bool IsWeightType(DType dtype) { return dtype <= DType::kFloat16; }

// The bytes before a file's data. `header` is JSON.
Result<std::string> FramedHeader(std::string header);

class SavedModel {
 public:
  struct Entry {
    std::string type;            // As the file names it.
    std::optional<DType> dtype;  // Empty for a type that no run can hold.
    std::vector<std::uint64_t> shape;
    std::size_t file = 0;
    Range bytes;  // They fit the shape, if `dtype` is set.

    [[nodiscard]] bool holds_weights() const { return dtype && IsWeightType(*dtype); }
    [[nodiscard]] std::uint64_t values() const;  // Requires `dtype`.
  };
  struct Part {
    Path path;
    std::unique_ptr<File> file;
    Digest header;
    Metadata metadata;
    Range data;
  };

  // `path` is a file, the index of several files, or a folder with kModelFile or kIndexFile.
  static Result<SavedModel> Open(const Path& path);

  [[nodiscard]] const std::vector<Part>& parts() const { return parts_; }  // At least one.
  [[nodiscard]] const std::map<std::string, Entry>& entries() const { return entries_; }
  [[nodiscard]] const Entry* Find(const std::string& name) const;

  // Fills `values` from number `skipped` on, of those that `tensor` takes in a run's vector. The
  // entry must have the tensor's type, or both must be weight types.
  Status Read(const Entry& entry, const TensorSpec& tensor, std::uint64_t skipped,
              std::span<float> values) const;
  Status ReadBytes(const Entry& entry, std::uint64_t skipped, std::span<std::byte> bytes) const;
  // Writes it all as one file with this metadata. One that is so already is copied byte for byte.
  // `path` is replaced only if `accept` passes the new file's digest.
  Status SaveAs(const Path& path, const Metadata& metadata,
                const std::function<Status(const Digest&)>& accept) const;

 private:
  SavedModel() = default;
  // Takes the tensors of `names`, or all if there are none.
  Status AddPart(const Path& path, const std::vector<std::string>& names);
  Status AddIndex(const Path& path);

  std::vector<Part> parts_;
  std::map<std::string, Entry> entries_;
};

Result<Digest> DigestOfRange(File& file, Range range);

}  // namespace headwater
