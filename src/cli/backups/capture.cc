#include "cli/backups/capture.h"

#include <fmt/format.h>

#include <atomic>
#include <future>

#include "base/convert.h"
#include "base/try.h"
#include "cli/models/companion_files.h"
#include "client/reader/striped_read.h"
#include "data/positions.h"

namespace headwater {
namespace {

using proto::Answer;
using proto::Question;

Result<std::string> AskEntry(HubChannel& hub, std::uint64_t index) {
  Question question;
  question.mutable_entries()->set_first_index(index);
  question.mutable_entries()->set_most(1);
  const auto answer = hub.Ask(question, Answer::kEntries);
  HW_TRY(answer);
  if (answer->entries().manifests_size() == 1) return answer->entries().manifests(0);
  return Error{ErrorCode::kUnavailable, fmt::format("the hub's ledger has no entry {} yet", index)};
}

Result<std::uint64_t> AskIndexOf(HubChannel& hub, std::uint64_t version) {
  Question question;
  question.mutable_find()->set_version(version);
  const auto answer = hub.Ask(question, Answer::kFindings);
  HW_TRY(answer);
  if (answer->findings().findings().empty()) return hub.Broken("no entry for a version");
  return answer->findings().findings(0).index();
}

// As after a restore: what the version holds is done, and later bars stay. No lease lasts, since
// the new run has other regions.
Result<proto::DataState> AskPositions(HubChannel& hub, std::uint64_t version) {
  Question question;
  question.mutable_data()->set_last_version(version);
  const auto then = hub.Ask(question, Answer::kData);
  HW_TRY(then);
  question.mutable_data()->clear_last_version();
  const auto now = hub.Ask(question, Answer::kData);
  HW_TRY(now);
  proto::DataState state = now->data().state();
  for (proto::DataState::Set& set : *state.mutable_sets()) set.clear_leases();
  data::Positions positions(state);
  positions.Restore(data::Positions(then->data().state()));
  return positions.State();
}

// Passes one stripe's values on to its part.
class PartWriter final : public ValueTaker {
 public:
  PartWriter(const Layout& layout, StripeId stripe, std::uint32_t stripes,
             const std::atomic<bool>& failed)
      : left_(2 * layout.StripeValues(stripe, stripes).count),
        digester_(layout, layout.StripeShards(stripe, stripes).first),
        failed_(failed) {}

  Status Write(StripedRead& read, const Question::Pull& pull, Shelf& shelf,
               const std::string& name) {
    return shelf.Stream(name, left_ * sizeof(float), [&](const ByteSink& write) {
      write_ = write;
      return read.PullStripe(pull, *this);
    });
  }

  [[nodiscard]] std::uint64_t values_left() const override { return left_; }
  Status Add(ByteView values) override {
    if (failed_) return Error{ErrorCode::kCancelled, "another part has failed"};
    // With any other code, the hub would be asked again.
    if (const Status written = write_(values); !written.ok())
      return Error{ErrorCode::kIo, written.error().message};
    digester_.Add(values);
    left_ -= values.size() / sizeof(float);
    return {};
  }
  [[nodiscard]] std::vector<proto::Backup::Shard> shards() const { return digester_.shards(); }

 private:
  std::uint64_t left_;
  ShardDigester digester_;
  const std::atomic<bool>& failed_;
  ByteSink write_;
};

// Adds `parts` and `shards` to the record.
Status WriteParts(const HeldVersion& version, bool on_budget, Shelf& shelf, const Path& folder,
                  proto::Backup& record) {
  const Result<Layout> layout = Layout::Of(version.tensors());
  HW_TRY(layout);
  StripedRead read = StripesOf(version);
  std::atomic<bool> failed = false;
  Status first_failure;
  const auto write = [&](StripeId stripe) {
    Question::Pull pull;
    pull.set_stripe(stripe);
    pull.set_version(version.version().number);
    pull.set_momentum(true);
    pull.set_on_budget(on_budget);
    PartWriter part(*layout, stripe, read.stripes(), failed);
    Status written = part.Write(read, pull, shelf, folder / PartFile(stripe));
    if (!written.ok() && !failed.exchange(true)) first_failure = std::move(written);
    return part.shards();
  };
  std::vector<std::future<std::vector<proto::Backup::Shard>>> parts;
  for (StripeId stripe = 0; stripe < read.stripes(); ++stripe)
    parts.push_back(std::async(std::launch::async, write, stripe));
  for (auto& part : parts) {
    for (const proto::Backup::Shard& shard : part.get()) *record.add_shards() = shard;
  }
  record.set_parts(read.stripes());
  return first_failure;
}

Status AddFiles(const ClusterFolder& cluster, proto::Backup& record) {
  // Without first weights, they are an earlier run's.
  if (cluster.config.first_weights.empty()) return {};
  const Result<CompanionFiles> files = ReadCompanionFiles(cluster.dir / kModelFilesFolder);
  HW_TRY(files);
  for (const auto& [name, content] : *files) {
    proto::Backup::File& file = *record.add_model_files();
    file.set_name(name);
    file.set_content(TextOf(content));
  }
  return {};
}

}  // namespace

Result<Digest> AskHistory(HubChannel& hub) {
  const Result<std::string> first = AskEntry(hub, 1);
  HW_TRY(first);
  return DigestOf(AsBytes(*first));
}

Result<proto::Manifest> AskStart(HubChannel& hub, const ClusterConfig& config,
                                 const HeldVersion& version, Statement& books) {
  const Result<std::uint64_t> index = AskIndexOf(hub, version.version().number);
  HW_TRY(index);
  const Result<std::string> entry = AskEntry(hub, *index);
  HW_TRY(entry);
  proto::Manifest maker;
  if (!maker.ParseFromString(*entry)) return hub.Broken("a malformed manifest");
  proto::Manifest start;
  *start.mutable_drift() = maker.drift();
  proto::OuterRule& rule = *start.mutable_rule() = maker.rule();
  rule.clear_carry();
  rule.clear_closing();
  rule.clear_outage();

  const Result<proto::DataState> positions = AskPositions(hub, version.version().number);
  HW_TRY(positions);
  if (!positions->sets().empty()) *start.mutable_data()->mutable_whole() = *positions;

  Question question;
  question.mutable_find()->set_late_constants(true);
  const auto late = hub.Ask(question, Answer::kFindings);
  HW_TRY(late);
  if (!late->findings().late_constants().tensors().empty())
    *start.mutable_constants() = late->findings().late_constants();

  if (books.entries() > *index) books = Statement();
  HW_TRY(books.ReadOn(hub, *index));
  if (books.entries() != *index)
    return Error{ErrorCode::kUnavailable, "the hub's ledger is behind"};
  const Result<Digest> history = AskHistory(hub);
  HW_TRY(history);
  proto::Legacy& legacy = *start.mutable_legacy();
  books.Bequeath(config, legacy);
  // An operator shuts a member out after the last good version, which is the one to go on from.
  Statement today = books;
  HW_TRY(today.ReadOn(hub));
  today.BequeathQuarantines(config, legacy);
  legacy.set_run(config.run);
  question.set_model_of(version.version().number);
  const auto model = hub.Ask(question, Answer::kModel);
  HW_TRY(model);
  *legacy.mutable_version() = model->model().version();
  *legacy.mutable_history() = ToProto(*history);
  Progress progress = version.progress();
  progress.restore = {.undone_steps = progress.restore.undone_steps};
  ++progress.rewinds;
  *legacy.mutable_progress() = ToProto(progress);
  return start;
}

Result<proto::Backup> DraftRecord(const HeldVersion& version, proto::Manifest start,
                                  const ClusterFolder& cluster) {
  proto::Backup record;
  *record.mutable_start() = std::move(start);
  record.mutable_start()->mutable_legacy()->mutable_version()->set_number(version.version().number);
  *record.mutable_model() = ToProto(version.tensors());
  HW_TRY(AddFiles(cluster, record));
  return record;
}

Result<Backup> WriteBackup(const HeldVersion& version, bool on_budget, proto::Backup record,
                           Shelf& shelf, const Path& folder) {
  HW_TRY(WriteParts(version, on_budget, shelf, folder, record));
  const Version written{version.version().number, VersionDigestOf(record)};
  if (written != version.version()) {
    return Error{ErrorCode::kCorrupt,
                 fmt::format("the hub sent version {} with the wrong digest", written.number)};
  }
  std::vector<Digest> momentum;
  for (const proto::Backup::Shard& shard : record.shards())
    momentum.push_back(FromProto(shard.momentum()));
  if (const proto::Version& right = record.start().legacy().version();
      right.has_momentum() && FromProto(right.momentum()) != DigestOfParts(momentum)) {
    return Error{ErrorCode::kCorrupt,
                 fmt::format("the hub sent version {} with the wrong momentum", written.number)};
  }
  *record.mutable_start()->mutable_legacy()->mutable_version() = ToProto(written);
  const Bytes file = Backup::Encode(record);
  Result<Backup> backup = Backup::Decode(file);
  if (!backup.ok()) return Error{ErrorCode::kCorrupt, "the backup " + backup.error().message};
  HW_TRY(shelf.Put(folder / kBackupRecordFile, file));
  return backup;
}

}  // namespace headwater
