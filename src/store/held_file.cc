#include "store/held_file.h"

#include <fmt/format.h>

#include <iterator>
#include <sstream>

namespace headwater {
namespace {

constexpr std::string_view kFile = "held";

}  // namespace

std::vector<std::uint64_t> ReadHeld(FileSystem& files, const Path& folder) {
  const Result<Bytes> found = ReadFile(files, folder / kFile);
  std::istringstream text(found.ok() ? TextOf(*found) : "");
  return {std::istream_iterator<std::uint64_t>(text), {}};
}

Status WriteHeld(FileSystem& files, const Path& folder,
                 const std::vector<std::uint64_t>& versions) {
  if (versions.empty()) return files.Remove(folder / kFile);
  return ReplaceFile(files, folder / kFile, AsBytes(fmt::to_string(fmt::join(versions, " "))));
}

}  // namespace headwater
