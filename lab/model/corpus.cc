#include "model/corpus.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <filesystem>
#include <string>
#include <utility>

namespace headwater::lab {
namespace {

// The text is cut into groups of pages, and the last page of each group is held out.
constexpr std::size_t kPageBytes = 4096;
constexpr std::size_t kGroupPages = 64;
constexpr std::size_t kHeldOutPage = kGroupPages - 1;
constexpr std::size_t kGroupBytes = kGroupPages * kPageBytes;
constexpr std::size_t kValidationBatches = 512;

}  // namespace

Result<Corpus> Corpus::Open() {
  const auto build = std::filesystem::read_symlink("/proc/self/exe").parent_path().parent_path();
  const auto file = build / "share/corpus.txt";
  std::error_code error;
  const std::size_t bytes = std::filesystem::file_size(file, error);
  if (error || bytes < kGroupBytes) {
    return Error{ErrorCode::kNotFound,
                 file.string() + " is missing or cut short: run `make build`"};
  }
  const int descriptor = ::open(file.c_str(), O_RDONLY | O_CLOEXEC);
  void* text = ::mmap(nullptr, bytes, PROT_READ, MAP_SHARED, descriptor, 0);
  ::close(descriptor);
  if (text == MAP_FAILED) return Error{ErrorCode::kIo, "cannot read " + file.string()};
  return Corpus({static_cast<char*>(text), [bytes](char* at) { ::munmap(at, bytes); }}, bytes);
}

Corpus::Corpus(std::shared_ptr<const char> text, std::size_t bytes)
    : text_(std::move(text)), groups_(bytes / kGroupBytes) {}

Batch Corpus::TrainingBatch(const DataShare& share, Random& random) const {
  Batch batch;
  for (auto& example : batch) {
    std::size_t group = random.Below(groups_);
    if (random.Uniform() < share.skew) group = (share.part * groups_ + group) / share.parts;
    example = Example(group, random.Below(kHeldOutPage), random);
  }
  return batch;
}

std::vector<Batch> Corpus::ValidationBatches() const {
  Random random(0);
  std::vector<Batch> batches(kValidationBatches);
  for (auto& batch : batches) {
    for (auto& example : batch) example = Example(random.Below(groups_), kHeldOutPage, random);
  }
  return batches;
}

std::string_view Corpus::Example(std::size_t group, std::size_t page, Random& random) const {
  const std::size_t offset = random.Below(kPageBytes - kContextBytes);
  return {text_.get() + group * kGroupBytes + page * kPageBytes + offset, kContextBytes + 1};
}

}  // namespace headwater::lab
