#include "global/stripe/archive.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/convert.h"
#include "base/digest.h"
#include "base/try.h"

namespace headwater {
namespace {

constexpr Duration kRestAfterFailure = std::chrono::seconds(2);
constexpr Duration kLogFailureEvery = std::chrono::seconds(10);
constexpr Duration kRereadAfter = std::chrono::seconds(10);
constexpr std::uint32_t kMostShards = 1024;
// What may wait in memory for the disk: this much, and three checkpoints.
constexpr std::uint64_t kMostQueuedBytes = std::uint64_t{64} << 20U;
constexpr std::uint64_t kMostQueuedBytesPerValue = 24;

Queue QueueOf(const PayloadId& id) {
  return id.kind == PayloadKind::kCheckpoint ? Queue::kCheckpoints : Queue::kSteps;
}

std::string NameOf(const PayloadId& id) {
  return fmt::format("the {} of version {}", id.kind == PayloadKind::kStep ? "step" : "checkpoint",
                     id.version);
}

bool SamePayload(const PayloadId& left, const PayloadId& right) {
  return left.kind == right.kind && left.version == right.version && left.shards == right.shards;
}

}  // namespace

proto::PayloadId ToProto(const PayloadId& id) {
  proto::PayloadId out;
  *out.mutable_name() = ToProto(id.name);
  out.set_checkpoint(id.kind == PayloadKind::kCheckpoint);
  out.set_version(id.version);
  out.set_shards(id.shards);
  return out;
}

PayloadId FromProto(const proto::PayloadId& id) {
  return {FromProto(id.name()), id.checkpoint() ? PayloadKind::kCheckpoint : PayloadKind::kStep,
          id.version(), id.shards()};
}

Parcel ShardParcel(RegionId to, const PayloadId& id, std::uint32_t shard, Blob body, bool fetched) {
  proto::ParcelHeader header;
  *header.mutable_payload() = ToProto(id);
  header.set_shard(shard);
  header.set_fetched(fetched);
  return {.header = header.SerializeAsString(),
          .body = std::move(body),
          .lane = fetched ? Lane::kCatchUp : Lane::kLive,
          .order = SliceOrder(id.version, shard),
          .group = fetched ? FetchGroup(id.name, to) : SliceGroup(id.name, to)};
}

Digest DigestOfWeights(ByteView shard) { return DigestOf(shard.first(shard.size() / 2)); }

Result<Shards> ReadPayload(PayloadStore& store, const PayloadId& id) {
  Shards payload;
  for (std::uint32_t shard = 0; shard < id.shards; ++shard) {
    Result<Bytes> bytes = store.Get(id.name, shard);
    if (!bytes.ok()) return bytes.error();
    payload.push_back(MakeBlob(*std::move(bytes)));
  }
  return payload;
}

Archive::Archive(const StripeContext& context, PayloadStore& store, OnSlice on_slice)
    : context_(context), store_(store), on_slice_(std::move(on_slice)) {
  for (StoredPayload& found : store.List()) {
    if (found.damaged) Note(NameOf(found.id) + " is damaged");
    Enter(std::move(found));
  }
}

void Archive::Enter(StoredPayload found) {
  const auto missing = static_cast<std::uint32_t>(std::ranges::count(found.present, false));
  Entry& entry = entries_[found.id.name] = {.id = found.id,
                                            .present = std::move(found.present),
                                            .missing = missing,
                                            .sealed = found.sealed,
                                            .generation = ++generations_,
                                            .damaged = found.damaged};
  if (found.unread && missing > 0) entry.reread_at = context_.now() + kRereadAfter;
  if (missing == 0 && !entry.sealed && !entry.damaged) Seal(entry);
}

void Archive::Note(const std::string& damage) {
  context_.log.error("on this disk, {}; it will be repaired from the other hubs", damage);
  damage_.set_found(damage_.found() + 1);
  damage_.set_newest(damage);
}

void Archive::Advance() {
  if (failing()) return;
  for (auto& [name, entry] : entries_) {
    if (entry.damaged && entry.missing == 0 && !entry.busy) Seal(entry);
    if (entry.reread_at && context_.now() >= *entry.reread_at) Reload(entry);
  }
}

void Archive::Add(const PayloadId& id, std::uint32_t shard, Blob bytes, Source source,
                  std::function<bool(ByteView)> still_right) {
  if (shard >= id.shards || id.shards > kMostShards) return;
  std::uint64_t values = 0;
  if (source == Source::kOwner) {
    const std::shared_ptr<const Layout> layout = context_.book.layout();
    if (!layout || id.shards != layout->shards() || backlogged()) return;
    values = layout->shard(shard).count;
  }
  if (!entries_.contains(id.name)) {
    entries_[id.name] = {id, std::vector<bool>(id.shards), id.shards, {}, ++generations_};
  }
  Entry& entry = entries_[id.name];
  if (!SamePayload(entry.id, id) || entry.present[shard]) return;
  entry.present[shard] = true;
  entry.reread_at.reset();
  if (source == Source::kOwner) entry.pushed_at = context_.now();
  queued_bytes_ += bytes->size();

  context_.jobs.Run(
      QueueOf(id),
      [&store = store_, id, shard, bytes, values,
       still_right = std::move(still_right)]() -> Status {
        if (values > 0) {
          if (const auto checked = Inspect(*bytes, values); !checked.ok()) return checked.error();
        }
        HW_TRY(store.Put(id, shard, *bytes));
        if (!still_right || still_right(*bytes)) return {};
        store.Remove(id.name);  // Its seal may be the next job.
        return Error{ErrorCode::kCorrupt, "it changed in this machine's memory"};
      },
      [this, name = id.name, generation = entry.generation, shard, bytes,
       source](const Status& status) {
        queued_bytes_ -= bytes->size();
        if (!status.ok()) {
          Fail(name, generation, status.error());
          if (status.error().code == ErrorCode::kNotFound) RecheckAll();
        } else if (source != Source::kVouched) {
          on_slice_(name, shard, bytes);
        }
      });
  if (--entry.missing == 0) Seal(entry);
}

void Archive::AddAll(const PayloadId& id, const Shards& payload) {
  for (std::uint32_t shard = 0; shard < payload.size(); ++shard) {
    Add(id, shard, payload[shard], Source::kVouched);
  }
}

void Archive::Seal(Entry& entry) {
  entry.busy = true;
  context_.jobs.Run(
      QueueOf(entry.id), [&store = store_, name = entry.id.name] { return store.Seal(name); },
      [this, name = entry.id.name, generation = entry.generation](Result<SealedPayload> sealed) {
        if (!sealed.ok()) {
          Fail(name, generation, sealed.error());
        } else if (Entry* current = Current(name, generation)) {
          if (current->damaged) context_.log.info("repaired {}", NameOf(current->id));
          current->sealed = *sealed;
          current->damaged = current->busy = false;
          context_.wake();
        }
      });
}

void Archive::Drop(const Digest& name) {
  const auto found = entries_.find(name);
  if (found == entries_.end()) return;
  context_.jobs.Run(QueueOf(found->second.id), [&store = store_, name] { store.Remove(name); });
  entries_.erase(found);
  context_.wake();
}

void Archive::Abandon(const Digest& name) {
  const Entry* entry = Find(name);
  if (entry != nullptr && !entry->damaged && entry->missing > 0) Drop(name);
}

void Archive::SetAside(const Digest& name) {
  const auto found = entries_.find(name);
  if (found == entries_.end()) return;
  Note(NameOf(found->second.id) + " doesn't match the ledger");
  may_have_aside_ = true;
  context_.jobs.Run(QueueOf(found->second.id), [&store = store_, name] { store.SetAside(name); });
  entries_.erase(found);
  context_.wake();
}

void Archive::ClearAside() {
  if (!std::exchange(may_have_aside_, false)) return;
  context_.jobs.Run(Queue::kCheckpoints, [&store = store_] { store.ClearAside(); });
}

void Archive::Recheck(const Digest& name) {
  const auto found = entries_.find(name);
  if (found == entries_.end()) return;
  Entry& entry = found->second;
  if (!entry.sealed && !entry.damaged) return Drop(name);
  if (entry.busy) return;
  Note(NameOf(entry.id) + " is damaged");
  Reload(entry);
}

void Archive::RecheckAll() {
  std::vector<Digest> names;
  for (const auto& [name, entry] : entries_) names.push_back(name);
  for (const Digest& name : names) Recheck(name);
}

// Meanwhile it counts as having every shard, so that none is fetched or added.
void Archive::Reload(Entry& entry) {
  entry = {.id = entry.id,
           .present = std::vector<bool>(entry.id.shards, true),
           .generation = ++generations_,
           .damaged = true,
           .busy = true};
  context_.jobs.Run(
      QueueOf(entry.id), [&store = store_, name = entry.id.name] { return store.Recheck(name); },
      [this, name = entry.id.name,
       generation = entry.generation](std::optional<StoredPayload> found) {
        if (Current(name, generation) == nullptr) return;
        entries_.erase(name);
        if (found) Enter(*std::move(found));
        context_.wake();
      });
  context_.wake();
}

Archive::Entry* Archive::Current(const Digest& name, std::uint64_t generation) {
  const auto found = entries_.find(name);
  return found != entries_.end() && found->second.generation == generation ? &found->second
                                                                           : nullptr;
}

void Archive::Fail(const Digest& name, std::uint64_t generation, const Error& error) {
  Entry* entry = Current(name, generation);
  if (entry == nullptr) return;
  failed_at_ = context_.now();
  if (!logged_at_ || context_.now() - *logged_at_ >= kLogFailureEvery) {
    logged_at_ = failed_at_;
    context_.log.error("can't store {}, and will get it again: {}", NameOf(entry->id),
                       error.message);
  }
  entry->damaged ? Reload(*entry) : Drop(name);
}

void Archive::Serve(RegionId to, const proto::WantShards& want) {
  if (std::cmp_greater(want.shards_size(), kMostShards)) return;
  // A request for no shards withdraws the earlier ones.
  if (want.shards().empty()) return context_.wan.Cancel(FetchGroup(FromProto(want.name()), to));
  const Entry* entry = Find(FromProto(want.name()));
  proto::HubMessage reply;
  for (const std::uint32_t shard : want.shards()) {
    if (entry == nullptr || shard >= entry->id.shards || !entry->present[shard]) {
      reply.mutable_lack_shards()->add_shards(shard);
      continue;
    }
    context_.jobs.Run(
        QueueOf(entry->id),
        [&store = store_, name = entry->id.name, shard] { return store.Get(name, shard); },
        [this, to, shard, id = entry->id, generation = entry->generation,
         live = want.live()](Result<Bytes> bytes) {
          if (bytes.ok()) {
            context_.wan.Send(to, ShardParcel(to, id, shard, MakeBlob(*std::move(bytes)), !live));
          } else if (bytes.error().code != ErrorCode::kUnavailable &&
                     Current(id.name, generation) != nullptr) {
            Recheck(id.name);
          }
        });
  }
  if (reply.has_lack_shards() && !want.live()) {
    *reply.mutable_lack_shards()->mutable_name() = want.name();
    context_.Send(to, reply);
  }
}

const Archive::Entry* Archive::Find(const Digest& name) const {
  const auto found = entries_.find(name);
  return found == entries_.end() ? nullptr : &found->second;
}

bool Archive::Holds(const Digest& name, const Digest& digest) const {
  const Entry* entry = Find(name);
  return entry != nullptr && entry->sealed && entry->sealed->digest == digest;
}

bool Archive::Holds(const proto::PayloadRef& payload) const {
  return Holds(FromProto(payload.name()), FromProto(payload.digest()));
}

std::optional<proto::PayloadRef> Archive::Sealed(const Digest& name) const {
  const Entry* entry = Find(name);
  if (entry == nullptr || !entry->sealed) return std::nullopt;
  proto::PayloadRef payload;
  *payload.mutable_name() = ToProto(name);
  *payload.mutable_digest() = ToProto(entry->sealed->digest);
  payload.set_bytes(entry->sealed->bytes);
  return payload;
}

bool Archive::failing() const {
  return backlogged() || (failed_at_ && context_.now() - *failed_at_ < kRestAfterFailure);
}

proto::Damage Archive::damage() const {
  proto::Damage damage = damage_;
  for (const auto& [name, entry] : entries_) {
    if (entry.damaged) damage.set_unrepaired(NameOf(entry.id));
  }
  return damage;
}

bool Archive::backlogged() const {
  const std::shared_ptr<const Layout> layout = context_.book.layout();
  const std::uint64_t values = layout ? layout->values() : 0;
  return queued_bytes_ > kMostQueuedBytes + kMostQueuedBytesPerValue * values;
}

}  // namespace headwater
