#include "global/stripe/catch_up.h"

#include <algorithm>
#include <limits>

#include "base/convert.h"
#include "base/median.h"

namespace headwater {
namespace {

using namespace std::chrono_literals;

constexpr Duration kQuietOwners = 1s;
constexpr Duration kRenewLease = 3s;
constexpr Duration kStockLasts = 10s;
constexpr Duration kReconsider = 500ms;
constexpr std::size_t kMostWanted = 16;
constexpr int kMostCheckpointsOffered = 64;

}  // namespace

CatchUp::CatchUp(const StripeContext& context, Archive& archive, const Chain& chain)
    : context_(context), archive_(archive), chain_(chain) {}

void CatchUp::OnInventory(RegionId from, const proto::Inventory& inventory) {
  if (inventory.checkpoints_size() > kMostCheckpointsOffered) return;
  stocks_[from] = {inventory, context_.now()};
  for (const proto::CheckpointRef& offer : inventory.checkpoints())
    context_.book.Need(offer.version());
  // If the lease came too late, these offers too may be gone by the next regular choice.
  if (checkpoint_ && std::ranges::count(inventory.checkpoints(), checkpoint_->id.version,
                                        &proto::CheckpointRef::version) == 0) {
    reconsider_at_ = {};
  }
}

bool CatchUp::StillArriving(std::uint64_t version) const {
  return std::ranges::any_of(archive_.entries(), [&](const auto& named) {
    const Archive::Entry& entry = named.second;
    return entry.missing > 0 && entry.id.version <= version && entry.pushed_at &&
           context_.now() - *entry.pushed_at < kQuietOwners;
  });
}

std::vector<WantedPayload> CatchUp::Wanted(std::uint64_t next_step) {
  const std::uint64_t newest = context_.book.version().value_or(0);
  next_step = chain_.FirstLacking(next_step);
  if (checkpoint_ && checkpoint_->id.version < next_step) checkpoint_.reset();
  if (next_step > newest || StillArriving(next_step)) {
    behind_since_.reset();
    return {};
  }

  const Instant now = context_.now();
  if (!behind_since_) behind_since_ = now;
  if (now >= reconsider_at_) {
    reconsider_at_ = now + kReconsider;
    Reconsider(next_step);
  }
  const bool far_behind = newest > next_step + 1 || now - *behind_since_ > kRenewLease;
  if (far_behind && now >= lease_at_) {
    lease_at_ = now + kRenewLease;
    proto::HubMessage lease;
    lease.mutable_lease()->set_from_version(checkpoint_ ? checkpoint_->id.version : next_step);
    for (RegionId peer = 0; peer < context_.regions(); ++peer) {
      if (peer != context_.self) context_.Send(peer, lease);
    }
  }

  std::vector<WantedPayload> wanted;
  if (checkpoint_) {
    wanted.push_back(*checkpoint_);
    next_step = checkpoint_->id.version + 1;
  }
  for (std::size_t sought = wanted.size(); next_step <= newest && sought < kMostWanted;
       ++next_step) {
    if (chain_.HoldsStep(next_step)) continue;
    if (StillArriving(next_step)) break;
    ++sought;
    if (context_.book.Need(next_step)) wanted.push_back(context_.book.Step(next_step));
  }
  return wanted;
}

void CatchUp::Reconsider(std::uint64_t first_missing) {
  std::erase_if(stocks_, [this](const auto& entry) {
    return context_.now() - entry.second.at > kStockLasts;
  });
  if (stocks_.empty()) return;
  const auto on_offer = [this](std::uint64_t step) {
    return step > context_.book.version() || chain_.HoldsStep(step) ||
           std::ranges::any_of(stocks_, [step](const auto& entry) {
             const proto::Inventory& inventory = entry.second.inventory;
             return inventory.first_step() <= step && step < inventory.end_step();
           });
  };

  // A newer checkpoint may always look a little cheaper, and chasing them would never end. The
  // first shard may be slow to come, since it queues behind those that were asked for before.
  // Steps that have come meanwhile, as from a machine of its own region, may make it needless.
  const bool same_gap = std::exchange(first_missing_, first_missing) == first_missing;
  const bool committed = checkpoint_ && same_gap &&
                         (archive_.Find(checkpoint_->id.name) != nullptr ||
                          context_.now() - kRenewLease > behind_since_);
  double least = on_offer(first_missing) ? MissingStepBytes(first_missing)
                                         : std::numeric_limits<double>::infinity();
  std::optional<WantedPayload> best;
  for (const auto& [peer, stock] : stocks_) {
    for (const proto::CheckpointRef& offer : stock.inventory.checkpoints()) {
      if (offer.version() < first_missing || !context_.book.Need(offer.version())) continue;
      const WantedPayload checkpoint{context_.book.Checkpoint(offer.version()), offer.payload()};
      if (FromProto(offer.payload().name()) != checkpoint.id.name) continue;
      if (committed && checkpoint_->id.name == checkpoint.id.name) {
        checkpoint_ = checkpoint;
        return;
      }
      const double bytes = MissingBytes(checkpoint) + MissingStepBytes(offer.version() + 1);
      if (bytes < least) {
        least = bytes;
        best = checkpoint;
      }
    }
  }
  if (best && (!checkpoint_ || best->id.name != checkpoint_->id.name)) {
    context_.log.info("catching up from the checkpoint of version {}: {:.1f} MB to fetch",
                      best->id.version, least / 1e6);
    lease_at_ = {};
    AbandonBefore(best->id.version);
  }
  checkpoint_ = best;
}

// A hub whose link is too thin gives up one checkpoint after another, and never applies any.
void CatchUp::AbandonBefore(std::uint64_t version) {
  std::vector<Digest> names;
  for (const auto& [name, entry] : archive_.entries()) {
    const bool kept =
        entry.id.kind == PayloadKind::kCheckpoint &&
        std::ranges::count(context_.book.kept(), entry.id.version, &proto::Kept::version) > 0;
    if (entry.id.version < version && !kept) names.push_back(name);
  }
  for (const Digest& name : names) archive_.Abandon(name);
}

double CatchUp::MissingBytes(const WantedPayload& wanted) const {
  const Archive::Entry* entry = archive_.Find(wanted.id.name);
  const double share =
      entry == nullptr ? 1 : entry->missing / static_cast<double>(entry->id.shards);
  return share * static_cast<double>(wanted.payload.bytes());
}

// Steps before those in the book are taken to be as large as the usual one in it.
double CatchUp::MissingStepBytes(std::uint64_t first) const {
  const StepBook& book = context_.book;
  double bytes = 0;
  std::vector<double> sizes;
  std::uint64_t end = book.version().value() + 1;
  for (; end > first && book.Has(end - 1); --end) {
    bytes += MissingBytes(book.Step(end - 1));
    sizes.push_back(static_cast<double>(book.at(end - 1).sealed.bytes));
  }
  return end > first ? bytes + static_cast<double>(end - first) * LowerMedian(sizes) : bytes;
}

}  // namespace headwater
