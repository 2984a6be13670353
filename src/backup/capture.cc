#include "backup/capture.h"

#include <fmt/format.h>

#include <atomic>
#include <future>

#include "admin/hub_snapshot.h"
#include "backup/inheritance.h"
#include "backup/model_files.h"
#include "base/convert.h"
#include "base/try.h"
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
Status WriteParts(const HeldVersion& version, Shelf& shelf, const Path& folder,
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

// What a new run takes over from that version, but for the quarantines.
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

  question.mutable_find()->set_recipe(true);
  const auto recipe = hub.Ask(question, Answer::kFindings);
  HW_TRY(recipe);
  if (recipe->findings().has_recipe()) *start.mutable_recipe() = recipe->findings().recipe();

  if (books.entries() > *index) books = Statement();
  HW_TRY(books.ReadOrSkipTo(hub, *index));
  if (books.entries() != *index)
    return Error{ErrorCode::kUnavailable, "the hub's ledger is behind"};
  const Result<Digest> history = AskHistory(hub);
  HW_TRY(history);
  proto::Legacy& legacy = *start.mutable_legacy();
  books.Bequeath(config, legacy);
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

}  // namespace

Result<Digest> AskHistory(HubChannel& hub) {
  const Result<std::string> first = AskEntry(hub, 1);
  if (first.ok()) return DigestOf(AsBytes(*first));
  const std::optional<Ledger> ledger = AskSnapshot(hub);
  if (!ledger) return first.error();
  return ledger->origin();
}

Result<proto::Backup> DraftRecord(HubChannel& hub, const ClusterFolder& cluster,
                                  const HeldVersion& version, Statement& books) {
  // The folder's own cluster file may be from before a change.
  Question question;
  question.mutable_access();
  const auto access = hub.Ask(question, Answer::kAccess);
  HW_TRY(access);
  const auto config = ParseClusterConfig(access->access().cluster_file(), "the hub's cluster file");
  HW_TRY(config);
  Result<proto::Manifest> start = AskStart(hub, *config, version, books);
  HW_TRY(start);
  proto::Backup record;
  *record.mutable_start() = *std::move(start);
  proto::Legacy& legacy = *record.mutable_start()->mutable_legacy();
  legacy.mutable_version()->set_number(version.version().number);
  // An operator shuts a member out after the last good version, which is the one to go on from.
  question.mutable_find();
  const auto found = hub.Ask(question, Answer::kFindings);
  HW_TRY(found);
  Statement today = books;
  // On a thin link, the ledger may grow faster than it is read.
  HW_TRY(today.ReadOrSkipTo(hub, found->findings().ledger_size()));
  today.BequeathQuarantines(*config, legacy);
  record.set_ledger_size(today.entries());
  record.set_cluster_file(TextWithVoters(*config, today.voters()));
  record.set_revocations(access->access().revocations());
  *record.mutable_model() = ToProto(version.tensors());
  HW_TRY(AddModelFiles(cluster, hub, record));
  return record;
}

Result<Backup> WriteBackup(const HeldVersion& version, proto::Backup record, Shelf& shelf,
                           const Path& folder) {
  HW_TRY(WriteParts(version, shelf, folder, record));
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
