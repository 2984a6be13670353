#include "client/site/fates.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/convert.h"
#include "headwater/reader.h"
#include "work/cutback.h"

namespace headwater {
namespace {

std::string RefusalOf(const DeltaId& delta, Verdict verdict) {
  if (verdict == Verdict::kApplied) return {};
  if (verdict == Verdict::kRefusedClosed) return Fates::kLostWithHub;
  return fmt::format("its delta, {}, was {}", delta.Text(), VerdictName(verdict));
}

}  // namespace

void Fates::OnSealed(std::uint64_t update) {
  newest_ = update;
  newest_fate_.reset();
  unanswered_[update];
}

void Fates::OnCredit(const proto::Credit& credit) {
  const auto sent = unanswered_.find(credit.update());
  if (sent != unanswered_.end() && !credit.skip()) sent->second = credit;
}

void Fates::OnReceipt(const proto::Receipt& receipt) {
  // Another rank may have heard of a refusal from a hub that is gone.
  if (!receipt.has_delta() && orphans_.erase(receipt.last_update()) > 0) {
    unanswered_[receipt.last_update()];
  }
  const auto begin = unanswered_.lower_bound(receipt.first_update());
  const auto end = unanswered_.upper_bound(receipt.last_update());
  if (begin == end) return;
  const Carried updates{begin->first, std::prev(end)->first, FromProto(receipt.delta())};
  unanswered_.erase(begin, end);
  Receipt news{.first_update = updates.first_update,
               .last_update = updates.last_update,
               .refusal = receipt.refusal()};
  if (receipt.has_delta()) {
    news.delta = updates.delta;
    news.share = receipt.share();
    news.cutback = FromProto(receipt.cutback());
    news.round = receipt.round();
  }
  news_.emplace_back(std::move(news));
  incarnation_ = std::max(incarnation_, receipt.delta().incarnation());
  if (!receipt.has_delta()) {
    Tell({.first_update = updates.first_update,
          .last_update = updates.last_update,
          .verdict = Verdict::kRefusedUpdate,
          .refusal = receipt.refusal()});
  } else if (!carried_.empty() && carried_.back().delta == updates.delta &&
             carried_.back().last_update + 1 == updates.first_update) {
    carried_.back().last_update = updates.last_update;
  } else {
    carried_.push_back(updates);
  }
}

void Fates::OnJudged(const proto::Judged& judged) {
  const auto in_it = [delta = FromProto(judged.delta())](const Carried& updates) {
    return updates.delta == delta;
  };
  for (const Carried& updates : carried_) {
    if (in_it(updates)) Finish(updates, judged);
  }
  std::erase_if(carried_, in_it);
}

void Fates::OnPast(const proto::Past& past) {
  incarnation_ = std::max(incarnation_, past.incarnation());
  for (const auto& orphan : std::exchange(orphans_, {})) {
    const std::uint64_t update = orphan.first;
    const proto::Credit& credit = orphan.second;
    const auto found = std::ranges::find_if(past.updates(), [&](const auto& updates) {
      return updates.session() == credit.site_session() &&
             updates.first_update() <= credit.site_update() &&
             credit.site_update() <= updates.last_update();
    });
    if (found == past.updates().end()) {
      if (past.complete()) {
        Lose(update, kLostWithHub);
      } else {
        orphans_.insert(orphan);
      }
      continue;
    }
    const proto::Judged& judged = found->judged();
    Finish({update, update,
            judged.has_delta() ? std::optional(FromProto(judged.delta())) : std::nullopt},
           judged);
  }
}

void Fates::OnPeersRefused(const std::string& reason) {
  Tell({.first_update = newest_ + 1,
        .last_update = newest_,
        .verdict = Verdict::kRefusedUpdate,
        .refusal = reason});
}

void Fates::Abandon() {
  for (auto& [update, credit] : std::exchange(unanswered_, {})) {
    if (credit) {
      orphans_[update] = *std::move(credit);
    } else if (update == newest_) {
      unanswered_[update];
    } else {
      Lose(update, kLostWithHub);
    }
  }
}

void Fates::DropNewest(const std::string& reason) {
  if (unanswered_.erase(newest_) > 0) Lose(newest_, reason);
}

void Fates::Describe(proto::Hello& hello) const {
  // A hub that seemed gone may be met again, and have refused an orphan meanwhile.
  std::uint64_t first_unheard = unanswered_.empty() ? newest_ + 1 : unanswered_.begin()->first;
  if (!orphans_.empty()) first_unheard = std::min(first_unheard, orphans_.begin()->first);
  hello.set_last_receipt(first_unheard - 1);
  for (const Carried& updates : carried_) *hello.add_awaits() = ToProto(updates.delta.value());
  hello.set_incarnation(incarnation_);
  proto::Unanswered& asked = *hello.mutable_unanswered();
  const auto ask = [&asked](const proto::Credit& credit) {
    // They ascend, so the first stays.
    asked.mutable_first_updates()->insert({credit.site_session(), credit.site_update()});
    asked.set_incarnation(std::max(asked.incarnation(), credit.incarnation()));
    asked.set_void_from(std::max(asked.void_from(), credit.void_from()));
  };
  for (const auto& [update, credit] : orphans_) ask(credit);
  for (const auto& [update, credit] : unanswered_) {
    if (credit) ask(*credit);
  }
}

std::optional<Status> Fates::Outcome() const {
  if (!newest_fate_) return newest_ == 0 ? std::optional(Status()) : std::nullopt;
  if (newest_fate_->verdict == Verdict::kApplied) return Status();
  const bool lost = newest_fate_->verdict == Verdict::kRefusedClosed;
  return Error{lost ? ErrorCode::kUnavailable : ErrorCode::kRefused,
               "the last update is in no version: " + newest_fate_->refusal};
}

void Fates::Lose(std::uint64_t update, const std::string& reason) {
  news_.emplace_back(Receipt{.first_update = update, .last_update = update, .refusal = reason});
  Tell({.first_update = update,
        .last_update = update,
        .verdict = Verdict::kRefusedClosed,
        .refusal = reason});
}

void Fates::Finish(const Carried& updates, const proto::Judged& judged) {
  const auto verdict = static_cast<Verdict>(judged.verdict());
  Tell({.first_update = updates.first_update,
        .last_update = updates.last_update,
        .verdict = verdict,
        .delta = updates.delta,
        .refusal = RefusalOf(updates.delta.value_or(DeltaId()), verdict),
        .cutback = FromProto(judged.cutback())});
}

void Fates::Tell(Fate fate) {
  // A refusal of the other ranks' later steps outweighs the fate of this rank's.
  const bool is_empty = fate.first_update > fate.last_update;
  if (fate.last_update == newest_ && (!newest_fate_ || is_empty)) newest_fate_ = fate;
  news_.emplace_back(std::move(fate));
}

}  // namespace headwater
