#include "global/stripe/borrowing.h"

#include <algorithm>
#include <set>

#include "base/convert.h"

namespace headwater {
namespace {

// A LAN may be faster than the disk.
constexpr std::uint64_t kMostQueuedBytes = std::uint64_t{32} << 20U;

}  // namespace

Gap GapIn(const PayloadId& id, const std::vector<bool>& present) {
  Gap gap{id};
  for (std::uint32_t shard = 0; shard < id.shards; ++shard) {
    if (shard >= present.size() || !present[shard]) gap.shards.push_back(shard);
  }
  return gap;
}

std::optional<CopyList> ListForCopy(const StepBook& book, const Archive& archive,
                                    const Chain& chain, std::uint64_t sound,
                                    std::vector<std::uint64_t> held) {
  std::vector<Digest> sources;
  chain.ListSources(sound, sources);
  if (sources.empty()) return std::nullopt;
  std::set<Digest> kept;
  for (const proto::Kept& each : book.kept()) {
    if (book.Has(each.version())) kept.insert(book.Checkpoint(each.version()).name);
  }
  std::vector<Digest> for_readers;
  for (const std::uint64_t version : held) {
    if (version <= book.version()) chain.ListSources(version, for_readers);
  }
  kept.insert(for_readers.begin(), for_readers.end());
  CopyList list{.checkpoint_bytes = book.checkpoint_bytes(), .held = std::move(held)};
  for (const auto& [name, entry] : archive.entries()) {
    if (!entry.sealed) continue;
    const bool later_step = entry.id.kind == PayloadKind::kStep && entry.id.version > sound;
    if (later_step || std::ranges::count(sources, name) > 0) {
      list.chain.push_back({entry.id, *entry.sealed});
    } else if (kept.contains(name)) {
      list.history.push_back({entry.id, *entry.sealed});
    }
  }
  for (const WantedPayload& lost : chain.LostHistory()) {
    if (lost.payload.has_digest())
      list.history.push_back({{.name = lost.id.name}, {FromProto(lost.payload.digest())}});
  }
  return list;
}

Borrowing::Borrowing(const StripeContext& context, Archive& archive, const Chain& chain,
                     Fetcher& fetcher)
    : context_(context), archive_(archive), chain_(chain), fetcher_(fetcher) {}

std::optional<std::vector<Gap>> Borrowing::Begin(const std::vector<OfferedPayload>& offers,
                                                 std::uint64_t next_step,
                                                 const std::vector<WantedPayload>& others) {
  coming_.clear();
  next_step_ = 0;
  const StepBook& book = context_.book;
  if (offers.empty() || !book.version()) return std::vector<Gap>();
  Offers by_name;
  bool known = true;
  for (const OfferedPayload& offer : offers) {
    by_name.emplace(offer.id.name, offer);
    known &= offer.id.version > book.version() || book.Need(offer.id.version);
  }
  if (!known) return std::nullopt;
  std::vector<Gap> gaps;
  const auto borrow = [&](const WantedPayload& wanted) {
    const auto offer = by_name.find(wanted.id.name);
    if (offer == by_name.end() ||
        (wanted.payload.has_name() &&
         FromProto(wanted.payload.digest()) != offer->second.sealed.digest)) {
      return false;
    }
    const Archive::Entry* entry = archive_.Find(wanted.id.name);
    Gap gap = GapIn(wanted.id, entry != nullptr ? entry->present : std::vector<bool>());
    if (!gap.shards.empty() &&
        coming_.emplace(wanted.id.name, OfferedPayload{wanted.id, offer->second.sealed}).second) {
      gaps.push_back(std::move(gap));
    }
    return true;
  };

  next_step_ = chain_.FirstLacking(next_step);
  if (const OfferedPayload* checkpoint = BestCheckpoint(by_name, next_step_)) {
    borrow(book.CheckpointByName(checkpoint->id.version));
    next_step_ = checkpoint->id.version + 1;
  }
  std::set<std::uint64_t> steps;
  if (book.Has(next_step_)) steps.insert(next_step_);  // It may be a restore.
  for (const OfferedPayload& offer : offers) {
    if (offer.id.version > next_step_ && offer.id.version <= book.version())
      steps.insert(offer.id.version);
  }
  for (const std::uint64_t step : steps) {
    if ((chain_.HoldsStep(step) || borrow(book.Step(step))) && step == next_step_) ++next_step_;
  }
  for (const WantedPayload& each : others) borrow(each);
  return gaps;
}

const OfferedPayload* Borrowing::BestCheckpoint(const Offers& offers, std::uint64_t first) const {
  const StepBook& book = context_.book;
  const OfferedPayload* best = nullptr;
  for (const auto& [name, offer] : offers) {
    const std::uint64_t version = offer.id.version;
    if (offer.id.kind == PayloadKind::kCheckpoint && version >= first &&
        version <= book.version() && name == book.Checkpoint(version).name &&
        (best == nullptr || version > best->id.version)) {
      best = &offer;
    }
  }
  std::uint64_t bytes = 0;
  for (std::uint64_t step = first; best != nullptr && step <= best->id.version; ++step) {
    if (chain_.HoldsStep(step)) continue;
    const auto offer = book.Has(step) ? offers.find(book.Step(step).id.name) : offers.end();
    if (offer == offers.end()) return best;
    bytes += offer->second.sealed.bytes;
    if (bytes >= best->sealed.bytes) return best;
  }
  return nullptr;
}

Borrowing::Taken Borrowing::Take(const Digest& name, std::uint32_t shard, Blob bytes) {
  if (archive_.queued_bytes() > kMostQueuedBytes) return Taken::kLater;
  if (!Brings(name) || archive_.failing()) return Taken::kNever;
  const OfferedPayload& offer = coming_.at(name);
  archive_.Add(offer.id, shard, std::move(bytes), Archive::Source::kVouched);
  proto::PayloadRef payload;
  *payload.mutable_name() = ToProto(name);
  *payload.mutable_digest() = ToProto(offer.sealed.digest);
  fetcher_.Verify(payload);
  return Taken::kYes;
}

}  // namespace headwater
