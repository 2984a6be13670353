// `headwater backup`.
#include <fmt/format.h>
#include <google/protobuf/util/message_differencer.h>

#include <charconv>
#include <cmath>
#include <csignal>

#include "admin/hub_finder.h"
#include "admin/source_finder.h"
#include "backup/capture.h"
#include "backup/series.h"
#include "base/convert.h"
#include "base/try.h"
#include "cli/commands/commands.h"
#include "hub/reader_budget.h"

namespace headwater {
namespace {

constexpr Duration kAgainAfterFailure = std::chrono::seconds(30);
constexpr int kMostVersionsTried = 3;
// A bucket has no locks, so a backup that is younger than this may be another process's at work.
constexpr std::chrono::hours kLongestBackup{24};

struct Arguments : SourceArguments {
  std::string target;
  std::string every;
  bool repeats = false;
  std::optional<std::uint32_t> keep;
};

Result<Duration> PeriodOf(std::string_view text) {
  const std::map<std::string_view, std::uint64_t> units{
      {"s", 1}, {"m", 60}, {"h", 3600}, {"d", 86'400}};
  std::uint32_t count = 0;
  const char* end = std::from_chars(text.data(), text.data() + text.size(), count).ptr;
  const auto unit = units.find(text.substr(end - text.data()));
  if (unit != units.end() && count > 0 && count * unit->second <= 365 * units.at("d"))
    return Duration(std::chrono::seconds(count * unit->second));
  return Error{ErrorCode::kInvalid,
               fmt::format("--every {:?} must be a whole number and a unit, from 1s to 365d, as in "
                           "30m or 1h",
                           text)};
}

// Makes one backup after another.
class Archivist {
 public:
  explicit Archivist(const Arguments& arguments)
      : arguments_(arguments), timeout_(FromSeconds(arguments.timeout_s)) {}

  // A spare that takes over may lack the version. If the caller named none, a newer one will do.
  Status BackUp() {
    for (int tried = 1;; ++tried) {
      Status status = BackUpOnce();
      if (status.ok() || status.error().code != ErrorCode::kNotFound || arguments_.version ||
          tried == kMostVersionsTried) {
        return status;
      }
    }
  }

  [[nodiscard]] bool has_made_one() const { return newest_.has_value(); }

 private:
  struct Taken {
    std::unique_ptr<HeldVersion> version;
    proto::Backup draft;
    double upload_bytes_per_s = 0;  // What the budget leaves for each part.
  };

  Status BackUpOnce() {
    // The cluster file and the credential may have been replaced since the last one.
    const auto cluster = ClusterFolder::Load(arguments_.dir, arguments_.credential);
    HW_TRY(cluster);
    const auto shelf = Shelf::Open(arguments_.target);
    HW_TRY(shelf);
    auto source = FindSource(*cluster, arguments_);
    HW_TRY(source);
    source->manner.on_budget = !arguments_.local;
    auto taken = Persist(timeout_, [&] { return Take(*cluster, *source); });
    HW_TRY(taken);
    // Bars and settings can change without a new version.
    if (newest_) newest_->set_ledger_size(taken->draft.ledger_size());
    if (newest_ && google::protobuf::util::MessageDifferencer::Equals(taken->draft, *newest_))
      return {};
    if (!arguments_.local) (*shelf)->Pace(taken->upload_bytes_per_s);
    return Write(*std::move(taken), **shelf);
  }

  Result<Taken> Take(const ClusterFolder& cluster, const Source& source) {
    const auto reader = cluster.Connect(source.region, arguments_.timeout_s, source.manner);
    HW_TRY(reader);
    auto version = (*reader)->Hold(arguments_.version);
    if (!version.ok()) return arguments_.Explain(version.error());
    HW_TRY(source.Admits((*version)->version()));
    const auto hub = source.Dial(cluster, timeout_);
    HW_TRY(hub);
    // Only the values go on to the target.
    if (source.is_near) (*hub)->set_manner({.allow_old = arguments_.allow_old});
    const Result<Digest> history = AskHistory(**hub);
    HW_TRY(history);
    if (std::exchange(history_, *history) != *history) books_ = Statement();
    // Any hub has the same version, but one that is cut off may lack later bars and quarantines.
    if (!arguments_.allow_old) {
      if (const auto current = AskAcknowledged(**hub, timeout_); !current.ok()) {
        return Error{
            current.error().code,
            fmt::format("{}. It may lack the newest bars and quarantines; check `headwater "
                        "status`, or pass --allow-old",
                        current.error().message)};
      }
    }
    auto draft = DraftRecord(**hub, cluster, **version, books_);
    HW_TRY(draft);
    const auto config = ParseClusterConfig(draft->cluster_file(), "the hub's cluster file");
    HW_TRY(config);
    const RegionConfig& region =
        config->regions[std::min<std::size_t>(source.region, config->regions.size() - 1)];
    return Taken{*std::move(version), *std::move(draft),
                 ReaderBudget::RateOn(region.budget_mbit_s * 1e6 / 8 / config->stripes)};
  }

  Status Write(Taken taken, Shelf& shelf) {
    const Instant began = Clock::now();
    const Result<bool> alone = shelf.Claim();
    HW_TRY(alone);
    const Result<Series> before = Series::List(shelf);
    HW_TRY(before);
    HW_TRY(before->CheckIsOf(history_));
    if (arguments_.allow_old) HW_TRY(before->CheckHasNoLater(taken.draft));
    // They go first, since the new backup may need their room.
    for (const std::string& left :
         before->Abandoned(*alone ? WallNow() : WallNow() - kLongestBackup))
      Tidy(*before, left);

    const std::string folder = BackupFolderName(taken.version->version().number, WallNow());
    const Result<Backup> backup = WriteBackup(*taken.version, taken.draft, shelf, folder);
    taken.version.reset();
    const Result<Series> after = Series::List(shelf);
    if (!backup.ok() && after.ok()) Tidy(*after, folder);
    HW_TRY(backup);
    HW_TRY(after);
    if (Status whole = after->CheckIsWhole(folder); !whole.ok()) {
      Tidy(*after, folder);
      return whole;
    }
    if (taken.draft.lacks_model_files() && !newest_) {
      fmt::print(
          stderr,
          "warning: the backup lacks the model's configuration and tokenizer. If the run has "
          "any, copy its folder {} to {} or to the hub's machines\n",
          kModelFilesFolder, arguments_.dir);
    }
    newest_ = std::move(taken.draft);
    const Version version = FromProto(backup->legacy().version());
    fmt::print("wrote version {} ({}) to {}: step {}, {:.1f} MB in {:.1f} s\n", version.number,
               version.digest.Hex(), shelf.PathOf(folder),
               std::llround(backup->legacy().progress().steps()),
               static_cast<double>(BackupBytes(backup->layout.values())) / 1e6,
               ToSeconds(Clock::now() - began));
    if (!arguments_.keep) return {};
    for (const std::string& old : after->Surplus(history_, *arguments_.keep, folder)) {
      if (Tidy(*after, old)) fmt::print("deleted {}\n", shelf.PathOf(old));
    }
    return {};
  }

  // Says whether the folder is gone. A key that may not delete still makes backups.
  static bool Tidy(const Series& series, const std::string& folder) {
    const Status removed = series.Remove(folder);
    if (!removed.ok()) fmt::print(stderr, "warning: {}\n", removed.error().message);
    return removed.ok();
  }

  const Arguments& arguments_;
  Duration timeout_;
  Digest history_;
  Statement books_;  // Kept, so that only the first backup reads the whole ledger.
  std::optional<proto::Backup> newest_;  // The last backup's draft.
};

Status RunBackup(const Arguments& arguments) {
  std::signal(SIGXFSZ, SIG_IGN);
  Archivist archivist(arguments);
  if (!arguments.repeats) return archivist.BackUp();
  const Result<Duration> period = PeriodOf(arguments.every);
  HW_TRY(period);
  if (arguments.version)
    return Error{ErrorCode::kInvalid, "--every takes the newest version, so leave out --version"};
  // A failed try may have sent a whole backup, so failures in a row slow down to the period.
  for (Duration pause{};;) {
    const Instant began = Clock::now();
    Status status = archivist.BackUp();
    if (status.ok()) {
      pause = {};
      std::this_thread::sleep_until(began + *period);
      continue;
    }
    // A mistake shows at once. A run that is down or has yet to begin is no mistake.
    const ErrorCode code = status.error().code;
    if (!archivist.has_made_one() && code != ErrorCode::kUnavailable &&
        (code != ErrorCode::kNotFound || !Exists(Path(arguments.dir) / kClusterFile))) {
      return status;
    }
    pause = std::min(*period, std::max(2 * pause, kAgainAfterFailure));
    fmt::print(stderr, "warning: the backup failed, and is tried again in {:.0f} s: {}\n",
               ToSeconds(pause), status.error().message);
    std::this_thread::sleep_for(pause);
  }
}

}  // namespace

void AddBackup(CommandLine& line) {
  auto [command, arguments] =
      line.Add("backup", RunBackup, "Save all that a new run needs to go on from a version",
               "my-run backups");
  AddSourceOptions(command, arguments);
  command.Add("TARGET", &arguments.target, "A folder, or s3://BUCKET/PATH").Required();
  command.Add("--every", &arguments.every, "Go on making backups this far apart, as in 30m or 1h")
      .ShowAs("TIME")
      .Notes(arguments.repeats);
  command.Add("--keep", &arguments.keep, "Delete all but the newest N. The default deletes none")
      .Between(1, 1e6)
      .ShowAs("N");
  command.Add("--local", &arguments.local,
              "This machine and TARGET are in the hub's region, so no WAN budget applies");
}

}  // namespace headwater
