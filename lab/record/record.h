// The record that a lab program leaves for the checker. lab/docs/programs.md lists its lines.
#pragma once

#include <cstdio>
#include <memory>
#include <nlohmann/json.hpp>
#include <string>
#include <string_view>

#include "base/time.h"
#include "headwater/result.h"
#include "headwater/types.h"

namespace headwater::lab {

using Json = nlohmann::ordered_json;
using File = std::unique_ptr<std::FILE, int (*)(std::FILE*)>;

// An unbuffered file, so that each fwrite is one system call. `mode` is fopen's.
Result<File> OpenFile(const std::string& path, const char* mode);

// Seconds on CLOCK_MONOTONIC, which all processes of a machine share.
inline double Stamp(Instant instant) { return ToSeconds(instant.time_since_epoch()); }

// `more`, with the version's number and digest.
Json WithVersion(const Version& version, Json more = Json::object());

class Record {
 public:
  static Result<Record> Open(const std::string& path);

  // Any thread may call it. A record with a gap would mislead the checker, so a failed write ends
  // the process.
  void Write(std::string_view event, const Json& fields = Json::object()) const;

 private:
  explicit Record(File file) : file_(std::move(file)) {}

  File file_;
};

}  // namespace headwater::lab
