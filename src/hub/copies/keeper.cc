#include "hub/copies/keeper.h"

#include <spdlog/spdlog.h>

#include "base/digest.h"
#include "base/try.h"
#include "hub/copies/loan.h"
#include "hub/copies/stripe_copy.h"

namespace headwater {
namespace {

constexpr Duration kPoll = std::chrono::milliseconds(100);
constexpr Duration kScrubLedgerEvery = std::chrono::seconds(2);
// In a copy's folder. Only the copy of stripe 0 has a ledger to tell its history by.
constexpr std::string_view kHistoryPrefix = "history-";

std::string MarkOf(std::uint64_t origin) {
  return fmt::format("{}{:016x}", kHistoryPrefix, origin);
}

std::uint64_t FreeBytes(const Path& folder) {
  std::error_code failed;
  const std::filesystem::space_info space = std::filesystem::space(folder, failed);
  if (failed) return 0;
  // A tmpfs without a limit has no size.
  if (space.capacity == 0) return UINT64_MAX;
  return space.available - std::min(space.available, 2 * JournalReserve(space.capacity));
}

}  // namespace

// One copy, and the thread that follows its stripe from one holder to the next.
class Keeper::Follower {
 public:
  Follower(Keeper& keeper, StripeId stripe)
      : keeper_(keeper),
        stripe_(stripe),
        origin_(keeper.origin_),
        thread_([this](const std::stop_token& stop) {
          const Status kept = Keep(stop);
          if (kept.ok()) return;
          spdlog::warn("this machine keeps no copy of stripe {} for now, as {}", stripe_,
                       kept.error().message);
          failed_ = true;
        }) {}

  [[nodiscard]] bool warm() const { return warm_ && !failed_; }
  [[nodiscard]] bool failed() const { return failed_; }

  // Null unless it is warm.
  std::unique_ptr<StripeCopy> Stop() {
    thread_ = {};
    return warm() ? std::move(copy_) : nullptr;
  }

 private:
  Status Keep(const std::stop_token& stop) {
    do {
      if (copy_) HW_TRY(copy_->LeaveRoom());
      if (const std::optional<MachineId> holder = keeper_.peers_.ToCopyFrom(stripe_))
        HW_TRY(Follow(stop, *holder));
    } while (Rest(stop, kPoll));
    return {};
  }

  // Fails only if the copy does.
  Status Follow(const std::stop_token& stop, MachineId holder) {
    Loan loan(stop, keeper_.peers_.AskForLoan(holder, stripe_));
    // The first entry shows whether the run was started over.
    for (bool first = true; keeper_.peers_.ToCopyFrom(stripe_) == holder;) {
      proto::Loan question;
      question.set_want_news(first || stripe_ != 0 ? 1 : copy_->ledger()->size() + 1);
      loan.Send(std::move(question));
      const std::optional<proto::Loan> answer = loan.Await();
      if (!answer || keeper_.peers_.heads_origin() != origin_) break;
      const proto::Loan::News& news = answer->news();
      Result<bool> busy = !news.chain().empty();
      if (*busy && std::exchange(first, false)) {
        HW_TRY(Open(news));
      } else if (*busy) {
        busy = Take(loan, news);
        HW_TRY(busy);
      }
      if (copy_) HW_TRY(copy_->LeaveRoom());
      if (*busy) continue;
      if (copy_ && !news.chain().empty()) HW_TRY(Scrub());
      Rest(stop, kPoll);
    }
    return {};
  }

  // Only while the holder can replace what is dropped.
  Status Scrub() {
    const Instant now = Clock::now();
    if (now >= scrub_at_) scrub_at_ = now + copy_->Scrub();
    if (copy_->ledger() == nullptr || now < scrub_ledger_at_) return {};
    scrub_ledger_at_ = now + kScrubLedgerEvery;
    return copy_->ledger()->Scrub();
  }

  Status Open(const proto::Loan::News& news) {
    const Path folder = keeper_.disk_.CopyFolder(stripe_);
    const auto open = [&]() -> Status {
      auto copy = StripeCopy::Open(keeper_.files_, folder, keeper_.disk_.OwnerOf(stripe_),
                                   std::bind_front(FreeBytes, folder.parent_path()));
      HW_TRY(copy);
      copy_ = *std::move(copy);
      return ReplaceFile(keeper_.files_, folder / MarkOf(origin_), {});
    };
    const bool opens = copy_ || open().ok();
    if (opens && (stripe_ != 0 || news.manifests().empty() ||
                  copy_->ledger()->MayBeginWith(news.manifests(0)))) {
      return {};
    }
    warm_ = false;
    copy_.reset();
    // An earlier release left no mark.
    if (opens) HW_TRY(keeper_.SetAside(stripe_));
    std::error_code ignored;
    std::filesystem::remove_all(folder, ignored);
    return open();
  }

  // Says whether there may be more to take at once.
  Result<bool> Take(Loan& loan, const proto::Loan::News& news) {
    const CopyList list{FromProto(news.chain()),
                        FromProto(news.history()),
                        news.checkpoint_bytes(),
                        {news.held().begin(), news.held().end()}};
    Status stored;
    bool took = false;
    loan.Pull(copy_->Plan(list), [&](const PayloadId& id, std::uint32_t shard, const Bytes& bytes) {
      stored = copy_->Put(id, shard, bytes);
      return took = stored.ok();
    });
    HW_TRY(stored);
    const bool more_shards = took && !copy_->Plan(list).empty();
    if (stripe_ == 0) {
      HW_TRY(copy_->ledger()->Append(
          std::vector<std::string>(news.manifests().begin(), news.manifests().end())));
    }
    const bool more_entries = std::cmp_equal(news.manifests_size(), Loan::kEntriesAtOnce);
    if (copy_->has_chain() && !more_entries && !warm_.exchange(true))
      spdlog::info("its copy of stripe {} is warm", stripe_);
    return more_shards || more_entries;
  }

  Keeper& keeper_;
  const StripeId stripe_;
  const std::uint64_t origin_;
  std::unique_ptr<StripeCopy> copy_;  // From the first news on.
  Instant scrub_at_;
  Instant scrub_ledger_at_;
  std::atomic<bool> warm_ = false;
  std::atomic<bool> failed_ = false;
  std::jthread thread_;
};

Keeper::Keeper(const MachineDisk& disk, Peers& peers, std::shared_ptr<DiskMeter> meter)
    : disk_(disk),
      peers_(peers),
      files_(FileSystem::Real(), std::move(meter)),
      thread_(std::bind_front(&Keeper::Run, this)) {}

Keeper::~Keeper() = default;

void Keeper::Run(const std::stop_token& stop) {
  while (Rest(stop, kPoll)) {
    const std::scoped_lock lock(mutex_);
    if (!FollowHistory()) continue;
    const CopyOrders orders = peers_.copy_orders();
    CopyReport report;
    for (StripeId stripe = 0; stripe < kMaxStripes; ++stripe) {
      const auto found = followers_.find(stripe);
      const Follower* follower = found != followers_.end() ? found->second.get() : nullptr;
      report.failed[stripe] = follower != nullptr && follower->failed();
      if (report.failed[stripe] || orders.drop[stripe]) {
        Delete(stripe);
      } else if (follower != nullptr) {
        report.warm[stripe] = follower->warm();
      } else if (orders.keep[stripe]) {
        followers_[stripe] = std::make_unique<Follower>(*this, stripe);
        on_disk_.set(stripe);
      }
    }
    peers_.OnCopies(report);
  }
}

bool Keeper::FollowHistory() {
  const std::uint64_t heard = peers_.heads_origin();
  if (heard == 0 || heard == origin_) return origin_ != 0;
  followers_.clear();
  peers_.OnCopies({});
  origin_ = 0;
  const auto marks_another = [own = MarkOf(heard)](const std::string& name) {
    return name.starts_with(kHistoryPrefix) && !name.starts_with(own);
  };
  for (StripeId stripe = 0; stripe < kMaxStripes; ++stripe) {
    const auto names = FileSystem::Real().List(disk_.CopyFolder(stripe));
    if (!names.ok() && names.error().code == ErrorCode::kNotFound) continue;
    if (!names.ok() || (std::ranges::any_of(*names, marks_another) && !SetAside(stripe).ok()))
      return false;
  }
  origin_ = heard;
  return true;
}

// It may be that run's last copy.
Status Keeper::SetAside(StripeId stripe) {
  const Path copy = disk_.CopyFolder(stripe);
  const Path aside = OtherRunIn(copy.parent_path(), stripe);
  HW_TRY(files_.Rename(copy, aside));
  spdlog::error(
      "its copy of stripe {} is of another history than the head's, and is kept as {}. `headwater "
      "verify --export` can save that model. Delete the folder if you don't need it",
      stripe, aside.string());
  return files_.SyncFolder(copy.parent_path());
}

void Keeper::Delete(StripeId stripe) {
  followers_.erase(stripe);
  if (!on_disk_[stripe]) return;
  on_disk_.reset(stripe);
  std::error_code ignored;
  std::filesystem::remove_all(disk_.CopyFolder(stripe), ignored);
}

// A copy that isn't warm may be from before the run was started over. The stripe borrows from it
// what the ledger names.
void Keeper::HandOver(StripeId stripe) {
  const std::scoped_lock lock(mutex_);
  const auto follower = followers_.extract(stripe);
  const std::unique_ptr<StripeCopy> copy = follower ? follower.mapped()->Stop() : nullptr;
  if (!copy) return;
  if (const Status moved = copy->MoveInto(disk_.StoreFolder(stripe)); !moved.ok())
    return spdlog::warn("can't use the copy of stripe {}: {}", stripe, moved.error().message);
  spdlog::info("it starts from its copy of stripe {}", stripe);
  Delete(stripe);
}

}  // namespace headwater
