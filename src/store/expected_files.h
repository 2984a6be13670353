// A sound data folder may lack a claim, a list of revocations or a record of regions. So each that
// it has leaves an empty file of its name in `expected/`, which shows if it is deleted.
#pragma once

#include <string>

#include "store/file_system.h"

namespace headwater {

// From now on, `file` is expected if it exists now. A failure only leaves the old mark, or none.
void NoteExpected(FileSystem& files, const Path& file);
// A sentence if `file` is expected and gone, or else nothing.
std::string LossOf(FileSystem& files, const Path& file);

}  // namespace headwater
