// headwater-observer: watches one hub of a lab run.
#include <fstream>
#include <future>
#include <thread>

#include "base/try.h"
#include "observer/observer.h"
#include "record/program.h"
#include "record/stop_signal.h"

namespace headwater::lab {
namespace {

constexpr std::chrono::seconds kHubTimeout{3};
// The stripes of a large model share the observer's link, and one may get little of it.
constexpr std::chrono::seconds kTimeoutForTheOnlySnapshot{30};
constexpr int kTriesForTheOnlySnapshot = 10;

struct Options {
  HubAddress hub;
  std::string record_file;
  int poll_ms = 100;
  SnapshotSettings snapshots;
  std::string lookup_file;
};

void Declare(CLI::App& app, Options& options) {
  app.description("Records a hub's versions, ledger and leader, and saves snapshots.");
  app.add_option("--hub", options.hub.address, "host:port")->required();
  app.add_option("--credentials", options.hub.credentials, "A PEM file")->required();
  app.add_option("--record", options.record_file, "JSON lines, appended to")->required();
  app.add_option("--poll-ms", options.poll_ms)->check(CLI::Range(1, 60'000));
  app.add_option("--snapshots", options.snapshots.folder, "A folder for NUMBER.f32 files");
  app.add_option("--snapshot-every-s", options.snapshots.every_s, "Negative: only the last");
  app.add_option("--snapshot-tensor", options.snapshots.tensor,
                 "Save only tensors whose names begin so");
  app.add_option("--lookup", options.lookup_file, "Look up these delta ids, and exit")
      ->check(CLI::ExistingFile);
}

// The hub may start later than its observer.
Result<std::unique_ptr<Reader>> AwaitHub(const Options& options, std::chrono::seconds timeout) {
  while (true) {
    auto reader = Reader::Open(options.hub, timeout);
    if (reader.ok() || reader.error().code != ErrorCode::kUnavailable || StopSignalled()) {
      return reader;
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(options.poll_ms));
  }
}

// On its own connection, so that a slow transfer doesn't delay the polls.
Status SaveSnapshots(const Options& options, const Record& record) {
  const auto reader =
      AwaitHub(options, options.snapshots.every_s < 0 ? kTimeoutForTheOnlySnapshot : kHubTimeout);
  HW_TRY(reader);
  Snapshots snapshots(options.snapshots, record);
  while (!StopSignalled()) {
    HW_TRY(snapshots.SaveIfDue(**reader, Clock::now()));
    std::this_thread::sleep_for(std::chrono::milliseconds(options.poll_ms));
  }
  for (int tried = 1;; ++tried) {
    HW_TRY(snapshots.SaveIfNew(**reader, Clock::now()));
    if (!snapshots.lacks_the_only_one() || tried == kTriesForTheOnlySnapshot) return {};
    std::this_thread::sleep_for(std::chrono::seconds(1));
  }
}

Status Run(const Options& options) {
  CatchStopSignals();
  const auto record = Record::Open(options.record_file);
  HW_TRY(record);
  if (!options.lookup_file.empty()) {
    const auto reader = Reader::Open(options.hub, kHubTimeout);
    HW_TRY(reader);
    std::ifstream ids(options.lookup_file);
    return LookUp(ids, **reader, *record);
  }

  const auto reader = AwaitHub(options, kHubTimeout);
  if (StopSignalled()) return {};
  HW_TRY(reader);
  auto saving = std::async(std::launch::async, [&] {
    if (options.snapshots.folder.empty()) return Status();
    Status status = SaveSnapshots(options, *record);
    if (!status.ok()) record->Write("error", {{"message", status.error().message}});
    return status;
  });
  Observer observer(*record);
  while (!StopSignalled()) {
    observer.Poll(**reader);
    std::this_thread::sleep_for(std::chrono::milliseconds(options.poll_ms));
  }
  Status saved = saving.get();
  observer.Poll(**reader);  // The ledger then reaches at least as far as the last snapshot.
  return saved;
}

}  // namespace

Program ThisProgram() { return {Declare, Run}; }

}  // namespace headwater::lab
