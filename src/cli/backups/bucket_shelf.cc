#include <fmt/format.h>

#include <cstdlib>
#include <sstream>

#include "base/try.h"
#include "cli/backups/rclone.h"
#include "cli/backups/shelf.h"

namespace headwater {
namespace {

constexpr std::string_view kScheme = "s3://";

// Empty if it isn't set.
std::string Variable(const char* name) {
  const char* value = std::getenv(name);  // NOLINT(concurrency-mt-unsafe): nothing sets any.
  return value == nullptr ? "" : value;
}

// Each of rclone's settings, and the usual variable that gives it.
struct Setting {
  const char* name;
  const char* variable;
  bool needed;
};
constexpr std::array kSettings{Setting{"S3_ENDPOINT", "AWS_ENDPOINT_URL", true},
                               Setting{"S3_ACCESS_KEY_ID", "AWS_ACCESS_KEY_ID", true},
                               Setting{"S3_SECRET_ACCESS_KEY", "AWS_SECRET_ACCESS_KEY", true},
                               Setting{"S3_SESSION_TOKEN", "AWS_SESSION_TOKEN", false},
                               Setting{"S3_REGION", "AWS_REGION", false},
                               Setting{"CA_CERT", "AWS_CA_BUNDLE", false}};

class BucketShelf final : public Shelf {
 public:
  BucketShelf(const std::string& place, Rclone rclone) : Shelf(place), rclone_(std::move(rclone)) {}

  Result<bool> Claim() override { return false; }

  // It comes first and tries only a few times, so that a wrong address or key shows soon.
  Result<Sizes> List(std::string_view folders) override {
    std::string text;
    const Status listed =
        rclone_.Read({"lsf", "--format=sp", "--files-only", "--recursive", "--max-depth=2",
                      "--disable=ListR", "--include=/*", fmt::format("--include=/{}*/*", folders),
                      "--low-level-retries=3", Remote("")},
                     [&](ByteView piece) {
                       text += TextOf(piece);
                       return Status();
                     });
    HW_TRY(About("list", "", listed));
    Sizes sizes;
    std::istringstream lines(text);
    std::string name;
    for (std::uint64_t size = 0; std::getline((lines >> size).ignore(), name);)
      sizes.emplace(name, size);
    return sizes;
  }

  Status Get(const std::string& name, Range bytes, const ByteSink& take) override {
    std::uint64_t got = 0;
    Status taken;
    const Status read = rclone_.Read({"cat", fmt::format("--offset={}", bytes.first),
                                      fmt::format("--count={}", bytes.count), Remote(name)},
                                     [&](ByteView piece) {
                                       got += piece.size();
                                       return got > bytes.count ? Status() : taken = take(piece);
                                     });
    HW_TRY(taken);
    HW_TRY(About("read", name, read));
    if (got == bytes.count) return {};
    return About("read", name, Error{ErrorCode::kIo, "it was changed or deleted meanwhile"});
  }

  Status Stream(const std::string& name, std::uint64_t bytes,
                const std::function<Status(const ByteSink&)>& fill) override {
    Status filled;
    const Status streamed = rclone_.Stream(Upload(name, bytes), [&](const ByteSink& send) {
      return filled = fill([&](ByteView piece) { return About("write", name, send(piece)); });
    });
    HW_TRY(filled);
    return About("write", name, streamed);
  }

  Status Put(const std::string& name, ByteView bytes) override {
    return About("write", name, rclone_.Run(Upload(name, bytes.size()), bytes));
  }

  Status Remove(const std::string& name) override {
    return About("delete", name, rclone_.Run({"deletefile", Remote(name)}));
  }

 private:
  [[nodiscard]] std::string Remote(const std::string& name) const {
    return ":s3:" + PathOf(name).substr(kScheme.size());
  }

  // Only an upload in chunks has a checksum for each, and sends one again if it fails.
  [[nodiscard]] Rclone::Words Upload(const std::string& name, std::uint64_t bytes) const {
    return {"rcat", fmt::format("--size={}", bytes), "--s3-upload-cutoff=0", "--s3-chunk-size=16M",
            Remote(name)};
  }

  Status About(std::string_view verb, const std::string& name, const Status& status) const {
    if (status.ok()) return {};
    const Error& error = status.error();
    return Error{ErrorCode::kIo, fmt::format("can't {} {}: {}", verb, PathOf(name),
                                             error.code == ErrorCode::kNotFound && name.empty()
                                                 ? "there is no such bucket"
                                                 : error.message)};
  }

  Rclone rclone_;
};

}  // namespace

Result<std::unique_ptr<Shelf>> Shelf::OfBucket(const std::string& place) {
  if (!place.starts_with(kScheme) || place == kScheme || place[kScheme.size()] == '/') {
    return Error{ErrorCode::kInvalid,
                 fmt::format("{:?} is neither a folder nor s3://BUCKET/PATH", place)};
  }
  const Path path = place.substr(kScheme.size());
  if (std::find(path.begin(), path.end(), "..") != path.end())
    return Error{ErrorCode::kInvalid, fmt::format("write {:?} without its \"..\"", place)};
  // A command that rclone ran again would repeat its output, and find its input gone.
  Rclone::Words settings{"RCLONE_RETRIES=1", "RCLONE_CONTIMEOUT=10s", "RCLONE_TIMEOUT=1m",
                         "RCLONE_S3_PROVIDER=Other", "RCLONE_S3_NO_CHECK_BUCKET=true"};
  for (const auto& [name, variable, needed] : kSettings) {
    if (const std::string value = Variable(variable); !value.empty()) {
      settings.push_back(fmt::format("RCLONE_{}={}", name, value));
    } else if (needed) {
      return Error{ErrorCode::kInvalid,
                   fmt::format("{} is not set; a bucket needs AWS_ENDPOINT_URL, AWS_ACCESS_KEY_ID "
                               "and AWS_SECRET_ACCESS_KEY",
                               variable)};
    }
  }
  // An upload drops a doubled slash, and a listing doesn't.
  const std::string clean = std::string(kScheme) + path.lexically_normal().string();
  return std::unique_ptr<Shelf>(std::make_unique<BucketShelf>(clean, Rclone(std::move(settings))));
}

}  // namespace headwater
