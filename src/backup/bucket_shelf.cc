#include <fmt/format.h>

#include <cstdlib>
#include <nlohmann/json.hpp>
#include <sstream>

#include "backup/rclone.h"
#include "backup/shelf.h"
#include "base/try.h"

namespace headwater {
namespace {

constexpr std::string_view kScheme = "s3://";
constexpr std::uint64_t kChunkBytes = std::uint64_t{16} << 20;
// An upload that is under way, or was killed, is listed as its file with this after the name.
constexpr std::string_view kUpload = ".upload";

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

  void Pace(double bytes_per_s) override { bytes_per_s_ = bytes_per_s; }
  Result<bool> Claim() override {
    writes_ = true;
    return false;
  }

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
    if (writes_) AddUploads(folders, sizes);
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
    // rclone saves up its rate while it waits, so it starts only once it has a chunk to send. From
    // then on, the next comes as fast as the last one leaves.
    Bytes first;
    std::optional<Rclone::Input> upload;
    const auto begin = [&]() -> Status {
      HW_TRY(upload.emplace(rclone_).Start(Upload(name, bytes)));
      return upload->Send(std::exchange(first, {}));
    };
    HW_TRY(fill([&](ByteView piece) {
      if (upload) return About("write", name, upload->Send(piece));
      first.insert(first.end(), piece.begin(), piece.end());
      return first.size() < kChunkBytes ? Status() : About("write", name, begin());
    }));
    if (!upload) HW_TRY(About("write", name, begin()));
    return About("write", name, upload.value().Finish());
  }

  Status Put(const std::string& name, ByteView bytes) override {
    return About("write", name, rclone_.Run(Upload(name, bytes.size()), bytes));
  }

  Status Remove(const std::string& name) override {
    if (!name.ends_with(kUpload))
      return About("delete", name, rclone_.Run({"deletefile", Remote(name)}));
    const Path folder = Path(name).parent_path();
    HW_TRY(About("abort", name,
                 rclone_.Run({"backend", "cleanup", "--option=max-age=0s", Remote(folder)})));
    Sizes left;
    AddUploads(folder.string(), left);
    if (!left.contains(name)) return {};
    return About("abort", name,
                 Error{ErrorCode::kIo,
                       "rclone has left it, as it does if the storage doesn't date its uploads. "
                       "Give the bucket a rule that aborts old uploads"});
  }

 private:
  [[nodiscard]] std::string Remote(const std::string& name) const {
    return ":s3:" + PathOf(name).substr(kScheme.size());
  }

  // Not every storage or key can list them, and a backup doesn't depend on it.
  void AddUploads(std::string_view folders, Sizes& sizes) const {
    std::string text;
    const Status listed =
        rclone_.Read({"backend", "list-multipart-uploads", "--low-level-retries=3", Remote("")},
                     [&](ByteView piece) {
                       text += TextOf(piece);
                       return Status();
                     });
    const auto buckets = nlohmann::json::parse(text, nullptr, /*allow_exceptions=*/false);
    if (!listed.ok() || !buckets.is_object()) return;
    const std::string own = PathOf(std::string(folders));
    for (const auto& [bucket, uploads] : buckets.items()) {
      for (const nlohmann::json& upload : uploads) {
        const auto key = upload.find("Key");
        if (key == upload.end() || !key->is_string()) continue;
        const std::string path = fmt::format("{}{}/{}", kScheme, bucket, key->get<std::string>());
        if (path.starts_with(own))
          sizes.emplace(path.substr(own.size() - folders.size()).append(kUpload), 0);
      }
    }
  }

  // Only an upload in chunks has a checksum for each, and sends one again if it fails.
  [[nodiscard]] Rclone::Words Upload(const std::string& name, std::uint64_t bytes) const {
    Rclone::Words words{"rcat", fmt::format("--size={}", bytes), "--s3-upload-cutoff=0",
                        fmt::format("--s3-chunk-size={}B", kChunkBytes), Remote(name)};
    if (bytes_per_s_ > 0) words.push_back(fmt::format("--bwlimit={:.0f}B:off", bytes_per_s_));
    return words;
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
  double bytes_per_s_ = 0;
  bool writes_ = false;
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
