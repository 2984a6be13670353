#include "global/stripe/residual_keeper.h"

#include <algorithm>
#include <set>
#include <utility>

#include "base/convert.h"

namespace headwater {
namespace {

using Kind = ResidualLabel::Kind;

Digest SourceOf(const DeltaId& delta) { return {delta.incarnation, delta.sequence}; }

auto OfOwner(std::uint32_t shard) {
  return [shard](const ResidualLabel& label) {
    return label.kind != Kind::kOfDelta && label.shard == shard;
  };
}

}  // namespace

ResidualKeeper::ResidualKeeper(ResidualStore& store, spdlog::logger& log)
    : store_(store), log_(log), found_(store.List()) {
  for (const ResidualLabel& label : found_) serial_ = std::max(serial_, label.serial);
}

bool ResidualKeeper::Put(ResidualLabel label, ByteView bytes) {
  label.serial = ++serial_;
  const Status status = store_.Put(label, bytes);
  if (status.ok()) {
    kept_.push_back(label);
  } else if (!std::exchange(has_warned_, true)) {
    log_.warn("a crash would drop what the codecs hold back, so give --runtime more room: {}",
              status.error().message);
  }
  return status.ok();
}

template <typename Picks>
void ResidualKeeper::RemoveIf(const Picks& picks) {
  std::erase_if(kept_, [&](const ResidualLabel& label) {
    if (!picks(label)) return false;
    store_.Remove(label.serial);
    return true;
  });
}

void ResidualKeeper::KeepRests(const DeltaId& delta, const Shards& rests) {
  for (std::uint32_t shard = 0; shard < rests.size(); ++shard) {
    const std::scoped_lock lock(mutex_);
    if (rests[shard]) Put({.shard = shard, .source = SourceOf(delta)}, *rests[shard]);
  }
}

void ResidualKeeper::OnJudged(const DeltaId& delta) {
  const std::scoped_lock lock(mutex_);
  RemoveIf([judged = SourceOf(delta)](const ResidualLabel& label) {
    return label.kind == Kind::kOfDelta && label.source < judged;
  });
}

// The step takes in what was kept before it, so that must never count without a word of the step.
void ResidualKeeper::KeepMixed(const Digest& step, std::uint64_t version, std::uint32_t shard,
                               const Blob& residual) {
  const std::scoped_lock lock(mutex_);
  if (!residual && std::ranges::none_of(kept_, OfOwner(shard))) return;
  const ResidualLabel label{.kind = Kind::kOfStep,
                            .shard = shard,
                            .version = version,
                            .source = step,
                            .weight = residual ? 1.0 : 0.0};
  if (!Put(label, residual ? ByteView(*residual) : ByteView())) RemoveIf(OfOwner(shard));
}

void ResidualKeeper::Settle(const Digest& step, bool chosen) {
  const std::scoped_lock lock(mutex_);
  std::map<std::uint32_t, std::uint64_t> serials;  // Of the step's, by shard.
  for (const ResidualLabel& label : kept_) {
    if (label.kind == Kind::kOfStep && label.source == step) serials[label.shard] = label.serial;
  }
  RemoveIf([&](const ResidualLabel& label) {
    const auto own = serials.find(label.shard);
    if (label.kind == Kind::kOfDelta || own == serials.end()) return false;
    if (label.serial == own->second) return !chosen || label.weight == 0;
    return chosen && label.serial < own->second;
  });
}

void ResidualKeeper::KeepInherited(std::uint64_t version, std::uint32_t shard, double weight,
                                   ByteView residual) {
  const std::scoped_lock lock(mutex_);
  Put({.kind = Kind::kInherited, .shard = shard, .version = version, .weight = weight}, residual);
}

void ResidualKeeper::Release(std::uint32_t shard) {
  const std::scoped_lock lock(mutex_);
  RemoveIf(OfOwner(shard));
}

std::vector<ResidualLabel> ResidualKeeper::FindOwed(const StepBook& book,
                                                    const proto::Succession& succession) {
  const std::scoped_lock lock(mutex_);
  std::ranges::sort(found_, std::greater(), &ResidualLabel::serial);
  std::vector<ResidualLabel> owed;
  std::set<std::uint32_t> stepped;  // The shards whose last chosen step has been met.
  for (ResidualLabel label : std::exchange(found_, {})) {
    bool counts = label.version <= book.version() && !stepped.contains(label.shard);
    if (label.kind == Kind::kOfDelta) {
      counts = label.source == SourceOf(FromProto(succession.last_applied()));
      label.version = succession.version();
      label.weight = succession.share();
    } else if (label.kind == Kind::kOfStep) {
      counts = counts && book.at(label.version).name == label.source;
      if (counts) stepped.insert(label.shard);
    }
    if (counts) {
      owed.push_back(label);
    } else {
      store_.Remove(label.serial);
    }
  }
  return owed;
}

Blob ResidualKeeper::Take(const ResidualLabel& label) {
  const std::scoped_lock lock(mutex_);
  Result<Bytes> bytes = store_.Get(label.serial);
  store_.Remove(label.serial);
  if (!bytes.ok()) log_.warn("what was held back is lost: {}", bytes.error().message);
  return bytes.ok() && !bytes->empty() ? MakeBlob(*std::move(bytes)) : nullptr;
}

}  // namespace headwater
