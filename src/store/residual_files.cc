#include "store/residual_files.h"

#include <fmt/format.h>

#include <array>
#include <bit>

#include "base/try.h"

namespace headwater {
namespace {

constexpr std::uint64_t kLabelTag = TagFromTop(1);
constexpr std::uint64_t kValuesTag = TagFromTop(2);

using LabelBytes = std::array<std::byte, sizeof(ResidualLabel)>;

}  // namespace

ResidualFiles::ResidualFiles(FileSystem& files, Path folder, const DiskOwner& owner)
    : files_(files),
      folder_(std::move(folder)),
      kind_{"HWRESIDU", fmt::format("{} {} {}/{}", owner.Mark().Hex(), owner.region, owner.stripe,
                                    owner.stripes)} {}

Path ResidualFiles::PathOf(std::uint64_t serial) const {
  return folder_ / fmt::format("{}.hw", serial);
}

std::vector<ResidualLabel> ResidualFiles::List() {
  std::vector<ResidualLabel> labels;
  const Result<std::vector<std::string>> names = files_.List(folder_);
  if (!names.ok()) return labels;
  for (const std::string& name : *names) {
    auto reader = RecordReader::Open(files_, folder_ / name, kind_);
    const std::optional<Record> first = reader.ok() ? reader->Next() : std::nullopt;
    const auto label =
        first && first->header.tag == kLabelTag ? ValueOf<LabelBytes>(first->body) : std::nullopt;
    if (label) {
      labels.push_back(std::bit_cast<ResidualLabel>(*label));
    } else {
      std::ignore = files_.Remove(folder_ / name);
    }
  }
  return labels;
}

Status ResidualFiles::Put(const ResidualLabel& label, ByteView bytes) {
  Status status = Write(label, bytes);
  total_bytes_ += sizes_[label.serial] = bytes.size();
  if (!status.ok()) Remove(label.serial);
  return status;
}

Status ResidualFiles::Write(const ResidualLabel& label, ByteView bytes) {
  HW_TRY(files_.MakeFolder(folder_));
  const auto file = files_.Open(PathOf(label.serial), OpenMode::kCreate);
  HW_TRY(file);
  HW_TRY((*file)->CheckRoom(total_bytes_ + 2 * bytes.size()));
  Bytes start = Preamble(kind_);
  AppendRecord(kind_, kLabelTag, std::bit_cast<LabelBytes>(label), start);
  const RecordHeader header = RecordHeader::For(kind_, kValuesTag, bytes);
  HW_TRY((*file)->Write(0, start));
  HW_TRY((*file)->Write(start.size(), ViewOf(header)));
  return (*file)->Write(start.size() + sizeof header, bytes);
}

Result<Bytes> ResidualFiles::Get(std::uint64_t serial) {
  auto reader = RecordReader::Open(files_, PathOf(serial), kind_);
  HW_TRY(reader);
  if (auto values = reader->Rest().extract(kValuesTag)) return std::move(values.mapped());
  return Error{ErrorCode::kCorrupt, PathOf(serial).string() + " is damaged"};
}

void ResidualFiles::Remove(std::uint64_t serial) {
  std::ignore = files_.Remove(PathOf(serial));
  if (const auto size = sizes_.extract(serial)) total_bytes_ -= size.mapped();
}

}  // namespace headwater
