#include "cli/curves/event_file.h"

#include <fmt/format.h>

#include <array>
#include <bit>

#include "base/try.h"
#include "net/identity.h"

namespace headwater {
namespace {

constexpr std::string_view kPrefix = "events.out.tfevents.";
constexpr std::string_view kSuffix = ".headwater";

// For CRC-32C. zlib has only another polynomial.
constexpr auto kCrcOfByte = [] {
  std::array<std::uint32_t, 256> table{};
  for (std::uint32_t byte = 0; std::uint32_t & crc : table) {
    crc = byte++;
    for (int bit = 0; bit < 8; ++bit) crc = (crc >> 1U) ^ ((crc & 1U) * 0x82F63B78U);
  }
  return table;
}();

template <typename Number>
std::string_view LittleEndian(const Number& number) {
  static_assert(std::endian::native == std::endian::little);
  return {reinterpret_cast<const char*>(&number), sizeof(number)};
}

// A record is its length and then its event, each with a checksum that is scrambled like this.
void AppendChecked(std::string_view bytes, std::string& out) {
  std::uint32_t crc = ~0U;
  for (const unsigned char byte : bytes) crc = (crc >> 8U) ^ kCrcOfByte.at((crc ^ byte) & 0xFFU);
  out.append(bytes).append(LittleEndian(std::rotr(~crc, 15) + 0xA282EAD8U));
}

}  // namespace

Result<EventFile> EventFile::Create(const Path& folder, Axis axis) {
  // Unlike the store's folders, these may be read by whoever runs TensorBoard.
  if (std::error_code error; !std::filesystem::create_directories(folder, error) && error) {
    return Error{ErrorCode::kIo,
                 fmt::format("can't make {}: {}", folder.string(), error.message())};
  }
  const Path path =
      folder / fmt::format("{}{:.6f}{}", kPrefix, ToSeconds(WallNow().time_since_epoch()), kSuffix);
  HW_TRY(PublishFile(path, Readers::kAnyone, ByteView()));
  auto file = FileSystem::Real().Open(path, OpenMode::kWrite);
  HW_TRY(file);
  EventFile made(path, *std::move(file), axis);
  proto::BoardEvent event;
  event.set_format("brain.Event:2");
  made.Add(event);
  event.mutable_session()->set_starts(true);
  made.Add(event);
  return made;
}

void EventFile::Add(const CurvePoint& point) {
  proto::BoardEvent event;
  event.set_time_s(static_cast<double>(point.place.time_s));
  event.set_step(static_cast<std::int64_t>(point.place.*axis_));
  for (const auto& [name, value] : point.values) {
    proto::BoardEvent::Scalar& scalar = *event.mutable_scalars()->add_each();
    scalar.set_tag(name);
    scalar.set_value(static_cast<float>(value));
  }
  Add(event);
}

void EventFile::Add(const proto::BoardEvent& event) {
  const std::string bytes = event.SerializeAsString();
  AppendChecked(LittleEndian(std::uint64_t{bytes.size()}), unwritten_);
  AppendChecked(bytes, unwritten_);
}

Status EventFile::Flush() {
  if (unwritten_.empty()) return {};
  HW_TRY(file_->Write(written_, AsBytes(unwritten_)));
  written_ += unwritten_.size();
  unwritten_.clear();
  return {};
}

Status EventFile::RemoveEarlier() const {
  const auto names = FileSystem::Real().List(path_.parent_path());
  HW_TRY(names);
  for (const std::string& name : *names) {
    if (name.starts_with(kPrefix) && name.ends_with(kSuffix) && name != path_.filename())
      HW_TRY(FileSystem::Real().Remove(path_.parent_path() / name));
  }
  return {};
}

}  // namespace headwater
