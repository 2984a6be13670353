#include "hub/copies/stripe_copy.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/try.h"
#include "global/stripe/scrubber.h"
#include "store/held_file.h"
#include "store/store.h"

namespace headwater {
namespace {

bool IsStep(const PayloadId& id) { return id.kind == PayloadKind::kStep && id.version > 0; }

}  // namespace

StripeCopy::StripeCopy(FileSystem& files, const Path& folder, const DiskOwner& owner,
                       FreeBytes free)
    : files_(files),
      folder_(folder),
      owner_(owner),
      free_(std::move(free)),
      payloads_(files, folder / kPayloadFolder, owner.Mark(), DiskPayloads::Access::kReadWrite) {}

Result<std::unique_ptr<StripeCopy>> StripeCopy::Open(FileSystem& files, const Path& folder,
                                                     const DiskOwner& owner, FreeBytes free) {
  std::unique_ptr<StripeCopy> copy(new StripeCopy(files, folder, owner, std::move(free)));
  HW_TRY(MakeFolders(files, folder / kPayloadFolder));
  HW_TRY(copy->payloads_.Load(/*only_marked=*/true));
  copy->payloads_.ClearAside();
  for (StoredPayload& found : copy->payloads_.List()) {
    if (found.sealed) {
      copy->stored_[found.id.name] = std::move(found);
    } else {
      copy->payloads_.Remove(found.id.name);
    }
  }
  if (owner.stripe != 0) return copy;
  auto ledger = LedgerCopy::Open(files, folder, owner);
  HW_TRY(ledger);
  copy->ledger_ = *std::move(ledger);
  return copy;
}

std::vector<Gap> StripeCopy::Plan(const CopyList& list) {
  list_ = list;
  digests_.clear();
  for (const auto* part : {&list.chain, &list.history}) {
    for (const OfferedPayload& each : *part) digests_[each.id.name] = each.sealed.digest;
  }
  const bool whole = std::ranges::all_of(list.chain, std::bind_front(&StripeCopy::Holds, this));
  if (whole) whole_chain_.clear();
  for (const OfferedPayload& each : list.chain) {
    if (whole || (has_chain() && IsStep(each.id))) whole_chain_.insert(each.id.name);
  }
  Prune(/*with_history=*/false);

  // Steps first, since they also lead on from the checkpoint that it has.
  std::vector<OfferedPayload> wanted = list.chain;
  std::ranges::sort(wanted, {}, [](const OfferedPayload& each) {
    return std::pair(!IsStep(each.id), each.id.version);
  });
  if (has_chain() && HasRoomFor(kFreeToTakeHistory))
    wanted.insert(wanted.end(), list.history.begin(), list.history.end());
  std::vector<Gap> gaps;
  std::uint64_t bytes = 0;
  for (const OfferedPayload& each : wanted) {
    if (Holds(each) || each.id.shards == 0 || bytes >= kBytesAtOnce) continue;
    const auto stored = stored_.find(each.id.name);
    Gap gap =
        GapIn(each.id, stored != stored_.end() ? stored->second.present : std::vector<bool>());
    const std::uint64_t shard_bytes = each.sealed.bytes / each.id.shards + 1;
    gap.shards.resize(std::min(gap.shards.size(), (kBytesAtOnce - bytes) / shard_bytes + 1));
    bytes += gap.shards.size() * shard_bytes;
    gaps.push_back(std::move(gap));
  }
  return gaps;
}

Status StripeCopy::Put(const PayloadId& id, std::uint32_t shard, ByteView bytes) {
  HW_TRY(LeaveRoom());
  HW_TRY(payloads_.Put(id, shard, bytes));
  StoredPayload& stored =
      stored_.try_emplace(id.name, StoredPayload{id, std::vector<bool>(id.shards)}).first->second;
  stored.present.at(shard) = true;
  if (std::ranges::count(stored.present, false) > 0) return {};
  const Result<SealedPayload> sealed = payloads_.Seal(id.name);
  HW_TRY(sealed);
  stored.sealed = *sealed;
  if (sealed->digest == digests_[id.name]) return {};
  return Error{ErrorCode::kCorrupt,
               fmt::format("version {} came with another digest than its holder's", id.version)};
}

Status StripeCopy::LeaveRoom() {
  if (HasRoomFor(kFreeBesideHistory)) return {};
  Prune(/*with_history=*/true);
  if (HasRoomFor(kFreeBesideChain)) return {};
  return Error{ErrorCode::kIo, fmt::format("its disk must keep {} bytes free",
                                           kFreeBesideChain * list_.checkpoint_bytes)};
}

Duration StripeCopy::Scrub() {
  if (scrub_from_ == 0) {
    const auto next = stored_.upper_bound(scrubbed_);
    scrubbed_ = next == stored_.end() ? Digest() : next->first;
    if (next == stored_.end()) return Scrubber::kRestBetweenPasses;
  }
  const Result<Scrubbed> checked = payloads_.Scrub(scrubbed_, scrub_from_);
  scrub_from_ = checked.ok() ? checked->next : 0;
  if (checked.ok())
    return FromSeconds(static_cast<double>(checked->bytes) / Scrubber::kLeastBytesPerS);
  if (checked.error().code != ErrorCode::kUnavailable) {
    spdlog::error("in its copy of stripe {}, {}; check that disk", owner_.stripe,
                  checked.error().message);
    payloads_.Remove(scrubbed_);
    stored_.erase(scrubbed_);
  }
  return {};
}

void StripeCopy::Prune(bool with_history) {
  std::set<Digest> needed = whole_chain_;
  for (const OfferedPayload& each : list_.chain) needed.insert(each.id.name);
  std::erase_if(stored_, [&](const auto& named) {
    const auto& [name, stored] = named;
    const auto listed = digests_.find(name);
    // A holder may find that its checkpoint was wrong, and make it again under the same name.
    const bool outdated =
        listed != digests_.end() && stored.sealed && stored.sealed->digest != listed->second;
    const bool drop =
        outdated || (!needed.contains(name) && (with_history || listed == digests_.end()));
    if (drop && name == scrubbed_) scrub_from_ = 0;
    if (drop) payloads_.Remove(name);
    return drop;
  });
}

Status StripeCopy::MoveInto(const Path& store) {
  HW_TRY(MakeFolders(files_, store / kPayloadFolder));
  const auto lock = files_.Lock(store, /*shared=*/false);
  HW_TRY(lock);
  const auto owner = ReadOwner(files_, store);
  HW_TRY(owner);
  HW_TRY(CheckPlace(store, owner->value_or(owner_), owner_));
  HW_TRY(payloads_.MoveSealed(store / kPayloadFolder));
  std::ignore = WriteHeld(files_, store, list_.held);  // A takeover matters more than a hold.
  return ledger_ ? ledger_->MoveInto(store) : Status();
}

bool StripeCopy::Holds(const OfferedPayload& payload) const {
  const auto found = stored_.find(payload.id.name);
  return found != stored_.end() &&
         found->second.sealed.value_or(SealedPayload()).digest == payload.sealed.digest;
}

bool StripeCopy::HasRoomFor(std::uint64_t checkpoints) const {
  return free_() >= checkpoints * list_.checkpoint_bytes;
}

}  // namespace headwater
