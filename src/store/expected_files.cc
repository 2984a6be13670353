#include "store/expected_files.h"

#include <tuple>

namespace headwater {
namespace {

Path MarkOf(const Path& file) { return file.parent_path() / "expected" / file.filename(); }

bool IsGone(FileSystem& files, const Path& path) {
  const auto file = files.Open(path, OpenMode::kRead);
  return !file.ok() && file.error().code == ErrorCode::kNotFound;
}

}  // namespace

void NoteExpected(FileSystem& files, const Path& file) {
  const Path mark = MarkOf(file);
  const bool gone = IsGone(files, file);
  if (gone == IsGone(files, mark)) return;
  if (gone) {
    std::ignore = files.Remove(mark);
  } else if (MakeFolders(files, mark.parent_path()).ok()) {
    std::ignore = files.Open(mark, OpenMode::kCreate);
  }
  std::ignore = files.SyncFolder(mark.parent_path());
}

std::string LossOf(FileSystem& files, const Path& file) {
  const bool lost = IsGone(files, file) && files.Open(MarkOf(file), OpenMode::kRead).ok();
  return lost ? file.string() + " is missing" : "";
}

}  // namespace headwater
