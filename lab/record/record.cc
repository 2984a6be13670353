#include "record/record.h"

#include <cerrno>
#include <cstdlib>
#include <system_error>

namespace headwater::lab {

Result<File> OpenFile(const std::string& path, const char* mode) {
  File file(std::fopen(path.c_str(), mode), std::fclose);
  if (!file) {
    return Error{ErrorCode::kIo,
                 "cannot open " + path + ": " + std::generic_category().message(errno)};
  }
  std::setvbuf(file.get(), nullptr, _IONBF, 0);
  return file;
}

Json WithVersion(const Version& version, Json more) {
  more["version"] = version.number;
  more["digest"] = version.digest.Hex();
  return more;
}

Result<Record> Record::Open(const std::string& path) {
  auto file = OpenFile(path, "ae");
  if (!file.ok()) return file.error();
  return Record(std::move(*file));
}

void Record::Write(std::string_view event, const Json& fields) const {
  Json object{{"event", event}, {"t", Stamp(Clock::now())}};
  object.update(fields);
  const std::string line = object.dump(-1, ' ', false, Json::error_handler_t::replace) + '\n';
  if (std::fwrite(line.data(), line.size(), 1, file_.get()) != 1) {
    std::perror("cannot write the record");
    std::_Exit(1);
  }
}

}  // namespace headwater::lab
