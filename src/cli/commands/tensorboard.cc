// `headwater tensorboard`.
#include <fmt/format.h>

#include "admin/ledger_walk.h"
#include "base/try.h"
#include "cli/commands/commands.h"
#include "cli/curves/event_file.h"

namespace headwater {
namespace {

struct Arguments : ReaderArguments {
  std::string out;
  bool follow = false;
};

std::vector<std::string> NamesOf(const ClusterConfig& config) {
  std::vector<std::string> names;
  for (const RegionConfig& region : config.regions) names.push_back(region.name);
  return names;
}

// Keeps its place in the ledger from one hub to the next.
class Writer {
 public:
  Writer(const Arguments& arguments, const ClusterConfig& config)
      : arguments_(arguments), curves_(NamesOf(config), [this](const CurvePoint& point) {
          for (EventFile& file : files_) file.Add(point);
        }) {}

  Status WriteFrom(AnyHub& hubs) {
    const auto take = std::bind_front(&Writer::Take, this);
    if (!caught_up_) {
      proto::Question question;
      question.mutable_find();
      const auto answer =
          hubs.Ask(arguments_.follow ? AnyHub::Proof::kNone : AnyHub::Proof::kOrWarning, question,
                   proto::Answer::kFindings);
      HW_TRY(answer);
      HW_TRY(OpenFiles());
      HW_TRY(WalkLedger(hubs, next_, answer->findings().ledger_size(), take));
      HW_TRY(CatchUp());
    }
    return arguments_.follow ? WalkLedger(hubs, next_, UINT64_MAX, take) : Status();
  }

 private:
  Status OpenFiles() {
    constexpr std::array kAxes{std::pair("by-step", &CurvePlace::steps),
                               std::pair("by-token", &CurvePlace::tokens)};
    for (const auto& [folder, axis] : std::span(kAxes).subspan(files_.size())) {
      auto file = EventFile::Create(Path(arguments_.out) / folder, axis);
      HW_TRY(file);
      files_.push_back(*std::move(file));
    }
    return {};
  }

  Status Take(const proto::Answer::Entries& entries) {
    proto::Manifest manifest;
    for (const std::string& bytes : entries.manifests()) {
      if (!manifest.ParseFromString(bytes)) return MalformedManifest();
      curves_.Take(manifest);
    }
    return Flush();
  }

  Status Flush() {
    if (caught_up_) curves_.FlushFigures();
    for (EventFile& file : files_) HW_TRY(file.Flush());
    return {};
  }

  Status CatchUp() {
    caught_up_ = true;
    curves_.FlushMeans();
    HW_TRY(Flush());
    for (const EventFile& file : files_) HW_TRY(file.RemoveEarlier());
    fmt::print("wrote the curves of {} versions to {}{}\n", curves_.versions(), arguments_.out,
               arguments_.follow ? ", and more will follow" : "");
    return {};
  }

  const Arguments& arguments_;
  std::vector<EventFile> files_;
  Curves curves_;
  std::uint64_t next_ = 1;
  bool caught_up_ = false;
};

Status RunTensorBoard(const Arguments& arguments) {
  const auto cluster = ClusterFolder::Load(arguments.dir, arguments.credential);
  HW_TRY(cluster);
  Writer writer(arguments, cluster->config);
  AnyHub hubs(*cluster, arguments.region, FromSeconds(arguments.timeout_s));
  return ReadOrFollow(arguments.follow, [&] { return writer.WriteFrom(hubs); });
}

}  // namespace

void AddTensorBoard(CommandLine& line) {
  auto [command, arguments] = line.Add("tensorboard", RunTensorBoard,
                                       "Write the run's curves for TensorBoard", "my-run curves");
  AddReaderOptions(command, arguments);
  command.Add("OUT", &arguments.out, "A folder, which gets by-step and by-token").Required();
  command.Add("--follow", &arguments.follow, "Go on with new versions as they come");
}

}  // namespace headwater
