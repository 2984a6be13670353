#include "global/stripe/residual_keeper.h"

#include <algorithm>
#include <cmath>
#include <set>
#include <utility>

namespace headwater {
namespace {

using Kind = ResidualLabel::Kind;

constexpr double kPrecision = 1.0 / 256;

bool IsDebt(const ResidualLabel& label) {
  return label.kind == Kind::kOfDelta || label.kind == Kind::kArrears;
}

auto DebtsThrough(std::uint32_t shard, std::uint64_t through) {
  return [=](const ResidualLabel& label) {
    return IsDebt(label) && label.shard == shard && CarrierOf(label) <= through;
  };
}

// Whether the shares reach back to its source.
bool IsCovered(const ResidualLabel& debt, const PastShares& shares) {
  return std::ranges::any_of(shares,
                             [&](const auto& each) { return each.first < CarrierOf(debt); });
}

bool IsOfOwner(const ResidualLabel& label) {
  return label.kind == Kind::kOfStep || label.kind == Kind::kInherited;
}

auto OfOwner(std::uint32_t shard) {
  return [shard](const ResidualLabel& label) { return IsOfOwner(label) && label.shard == shard; };
}

bool IsNote(const ResidualLabel& label) {
  return label.kind == Kind::kArrival || label.kind == Kind::kNotedAfter;
}

bool IsNotedAfter(const ResidualLabel& label) { return label.kind == Kind::kNotedAfter; }

ResidualLabel LabelOf(Kind kind, const Handover& handover) {
  return {.kind = kind,
          .shard = handover.shard,
          .version = handover.version,
          .source = {handover.id, 0}};
}

}  // namespace

double UnpaidOf(const ResidualLabel& debt, const PastShares& shares) {
  const auto share_of = [&](std::uint64_t sequence) -> double {
    return shares.contains(sequence) ? shares.at(sequence) : 0;
  };
  const double owed = debt.kind == Kind::kArrears ? 1 : share_of(debt.source.low);
  const double unpaid = owed - debt.weight * share_of(CarrierOf(debt));
  return std::abs(unpaid) > kPrecision * owed ? unpaid : 0;
}

ResidualKeeper::ResidualKeeper(ResidualStore& store, spdlog::logger& log)
    : store_(store), log_(log), found_(store.List()) {
  for (const ResidualLabel& label : found_) serial_ = std::max(serial_, label.serial);
  std::ranges::copy_if(found_, std::back_inserter(kept_), IsNote);
  std::erase_if(found_, IsNote);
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

void ResidualKeeper::KeepDebt(const ResidualLabel& debt, ByteView values) {
  const std::scoped_lock lock(mutex_);
  const std::uint64_t last_before = serial_;
  Put(debt, values);
  if (debt.kind != Kind::kArrears) return;
  RemoveIf([&, replaced = DebtsThrough(debt.shard, debt.version)](const ResidualLabel& label) {
    return label.serial <= last_before && replaced(label);
  });
}

void ResidualKeeper::ReleaseDebts(std::uint32_t shard, std::uint64_t through) {
  const std::scoped_lock lock(mutex_);
  RemoveIf(DebtsThrough(shard, through));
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
    if (!IsOfOwner(label) || own == serials.end()) return false;
    if (label.serial == own->second) return !chosen || label.weight == 0;
    return chosen && label.serial < own->second;
  });
}

void ResidualKeeper::Release(std::uint32_t shard) {
  const std::scoped_lock lock(mutex_);
  RemoveIf(OfOwner(shard));
}

void ResidualKeeper::KeepSent(const Handover& handover, RegionId heir, ByteView residual) {
  const std::scoped_lock lock(mutex_);
  ResidualLabel label = LabelOf(Kind::kSent, handover);
  label.source.low = heir;
  Put(label, residual);
  RemoveIf(OfOwner(handover.shard));
}

void ResidualKeeper::KeepArrived(const Handover& handover, ByteView residual) {
  const std::scoped_lock lock(mutex_);
  Put(LabelOf(Kind::kInherited, handover), residual);
  NoteArrival(handover);
}

void ResidualKeeper::NoteArrival(const Handover& handover) {
  if (Put(LabelOf(Kind::kArrival, handover), {})) return;
  lacks_notes_ = true;
  RemoveIf(IsNotedAfter);
}

void ResidualKeeper::ReleaseHandover(std::uint64_t id) {
  const std::scoped_lock lock(mutex_);
  RemoveIf([id](const ResidualLabel& label) {
    return (label.kind == Kind::kSent || label.kind == Kind::kArrival) && label.source.high == id;
  });
}

std::vector<Handover> ResidualKeeper::FindArrivals() {
  const std::scoped_lock lock(mutex_);
  std::vector<Handover> arrivals;
  for (const ResidualLabel& label : kept_) {
    if (label.kind == Kind::kArrival) arrivals.push_back(HandoverOf(label));
  }
  // A crash may have come between a copy and its note.
  for (const ResidualLabel& label : found_) {
    const Handover handover = HandoverOf(label);
    if (label.kind == Kind::kInherited && handover.id != 0 &&
        std::ranges::count(arrivals, handover.id, &Handover::id) == 0) {
      NoteArrival(arrivals.emplace_back(handover));
    }
  }
  return arrivals;
}

// If an incarnation lies between, another machine may have had the stripe.
std::uint64_t ResidualKeeper::NoteSuccession(std::uint64_t incarnation, std::uint64_t version) {
  const std::scoped_lock lock(mutex_);
  for (const ResidualLabel& label : kept_) {
    if (IsNotedAfter(label) && label.source.high + 1 == incarnation) version = label.version;
  }
  RemoveIf(IsNotedAfter);
  if (!lacks_notes_) {
    Put({.kind = Kind::kNotedAfter, .version = version, .source = {incarnation, 0}}, {});
  }
  return version;
}

std::vector<ResidualLabel> ResidualKeeper::FindOwed(const StepBook& book,
                                                    const proto::Succession& succession) {
  const std::scoped_lock lock(mutex_);
  std::ranges::sort(found_, std::greater(), &ResidualLabel::serial);
  PastShares shares = succession.earlier_shares();
  shares[succession.last_applied().sequence()] = succession.share();
  std::vector<ResidualLabel> owed;
  std::set<std::uint32_t> stepped;  // The shards whose last chosen step or handover has been met.
  std::set<std::uint64_t> taken;    // The serials of copies that a later one replaces.
  std::map<std::uint32_t, std::uint64_t> replaced;  // By shard, the last carrier of such debts.
  for (ResidualLabel label : std::exchange(found_, {})) {
    bool counts = label.version <= book.version() && !stepped.contains(label.shard);
    if (IsDebt(label)) {
      std::uint64_t& through = replaced[label.shard];
      counts = label.source.high == succession.last_applied().incarnation() &&
               CarrierOf(label) > through && IsCovered(label, shares);
      if (counts && label.kind == Kind::kArrears) through = std::max(through, label.version);
      label.version = succession.version();
      label.weight = UnpaidOf(label, shares);
      counts = counts && label.weight != 0;
    } else if (label.kind == Kind::kOfStep) {
      counts = counts && book.at(label.version).name == label.source;
      if (counts) stepped.insert(label.shard);
    } else if (label.kind == Kind::kSent) {
      counts = true;
      stepped.insert(label.shard);
    } else {
      taken.insert(label.source.low);
    }
    if (counts && !taken.contains(label.serial)) {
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
  if (!bytes.ok()) log_.warn("what was held back is lost: {}", bytes.error().message);
  Blob values = bytes.ok() && !bytes->empty() ? MakeBlob(*std::move(bytes)) : nullptr;
  if (values && label.kind == Kind::kSent) {
    kept_.push_back(label);
    return values;
  }
  ResidualLabel inherited = label;
  inherited.kind = Kind::kInherited;
  inherited.source = {0, label.serial};
  if (values) Put(inherited, *values);
  store_.Remove(label.serial);
  return values;
}

void ResidualKeeper::Discard(const ResidualLabel& label) {
  const std::scoped_lock lock(mutex_);
  store_.Remove(label.serial);
}

}  // namespace headwater
