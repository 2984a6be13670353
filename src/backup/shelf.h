// Where backups lie: a folder, or a path in a bucket of S3-compatible storage.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "base/bytes.h"
#include "base/layout.h"
#include "store/file_system.h"

namespace headwater {

using ByteSink = std::function<Status(ByteView)>;

// A file's name is NAME or FOLDER/NAME. Several threads may call it, each for other files.
class Shelf {
 public:
  // What can't be examined is listed with its error, so that it never passes for absent. A folder
  // that can't be listed has the name FOLDER/.
  using Sizes = std::map<std::string, Result<std::uint64_t>>;

  // `place` is a folder, or s3://BUCKET/PATH.
  static Result<std::unique_ptr<Shelf>> Open(const std::string& place);
  static std::unique_ptr<Shelf> OfFolder(const Path& folder);

  virtual ~Shelf() = default;

  // For a shelf that sends on in bursts of its own: each file is to leave at this rate.
  virtual void Pace(double /*bytes_per_s*/) {}
  // Comes before any write. Returns whether no other process can write until the shelf is closed.
  virtual Result<bool> Claim() = 0;
  // The files at the top, and those in the folders whose names begin with `folders`.
  virtual Result<Sizes> List(std::string_view folders) = 0;
  // Passes on exactly that range, in pieces of any size.
  virtual Status Get(const std::string& name, Range bytes, const ByteSink& take) = 0;
  // Both are durable on success. A stream that is cut off may leave a part of the file, and a Put
  // leaves all of it or none.
  virtual Status Stream(const std::string& name, std::uint64_t bytes,
                        const std::function<Status(const ByteSink&)>& fill) = 0;
  virtual Status Put(const std::string& name, ByteView bytes) = 0;
  virtual Status Remove(const std::string& name) = 0;

  // As a user would write it.
  [[nodiscard]] std::string PathOf(const std::string& name) const {
    return name.empty() || place_.ends_with('/') ? place_ + name : place_ + "/" + name;
  }

 protected:
  explicit Shelf(std::string place) : place_(std::move(place)) {}

 private:
  static Result<std::unique_ptr<Shelf>> OfBucket(const std::string& place);

  std::string place_;
};

}  // namespace headwater
