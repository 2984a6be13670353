#include "client/site/fates.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/convert.h"
#include "headwater/reader.h"
#include "work/cutback.h"

namespace headwater {
namespace {

constexpr const char* kLostWithHub = "its hub restarted before any version held it";

std::string RefusalOf(const DeltaId& delta, Verdict verdict) {
  if (verdict == Verdict::kApplied) return {};
  if (verdict == Verdict::kRefusedClosed) return kLostWithHub;
  return fmt::format("its delta, {}, was {}", delta.Text(), VerdictName(verdict));
}

}  // namespace

void Fates::OnSealed(proto::Offer& offer) {
  offer.set_lost_tokens(offer.lost_tokens() + std::exchange(lost_tokens_, 0));
  newest_ = offer.update();
  newest_fate_.reset();
  unchecked_.reset();
  unanswered_[newest_] = {offer.tokens() + offer.lost_tokens()};
}

void Fates::OnCredit(const proto::Credit& credit) {
  const auto sent = unanswered_.find(credit.update());
  if (sent != unanswered_.end() && !credit.skip()) sent->second.credit = credit;
}

void Fates::OnReceipt(const proto::Receipt& receipt) {
  const auto begin = unanswered_.lower_bound(receipt.first_update());
  const auto end = unanswered_.upper_bound(receipt.last_update());
  if (begin == end) return;
  Carried updates{begin->first, std::prev(end)->first, FromProto(receipt.delta())};
  for (auto sent = begin; sent != end; ++sent) {
    updates.unbooked_tokens += sent->second.unbooked_tokens;
  }
  unanswered_.erase(begin, end);
  if (receipt.unchecked() && updates.last_update == newest_) unchecked_ = updates.delta;
  Receipt news{.first_update = updates.first_update,
               .last_update = updates.last_update,
               .refusal = receipt.refusal()};
  if (receipt.has_delta() && receipt.refusal().empty()) {
    news.delta = updates.delta;
    news.share = receipt.share();
    news.cutback = FromProto(receipt.cutback());
    news.round = receipt.round();
  }
  news_.emplace_back(std::move(news));
  incarnation_ = std::max(incarnation_, receipt.delta().incarnation());
  if (receipt.has_booked_in()) {
    refused_tokens_[FromProto(receipt.booked_in())] += updates.unbooked_tokens;
  }
  if (!receipt.has_delta()) {
    if (receipt.too_old()) NoteLoss(updates.first_update, updates.last_update);
    Tell({.first_update = updates.first_update,
          .last_update = updates.last_update,
          .verdict = Verdict::kRefusedUpdate,
          .refusal = receipt.refusal()});
  } else if (!receipt.refusal().empty()) {
    Tell({.first_update = updates.first_update,
          .last_update = updates.last_update,
          .verdict = Verdict::kRefusedStale,
          .refusal = receipt.refusal()});
  } else if (!carried_.empty() && carried_.back().delta == updates.delta &&
             carried_.back().last_update + 1 == updates.first_update) {
    carried_.back().last_update = updates.last_update;
    carried_.back().unbooked_tokens += updates.unbooked_tokens;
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
  const auto refused = refused_tokens_.extract(FromProto(judged.delta()));
  if (refused && static_cast<Verdict>(judged.verdict()) == Verdict::kRefusedClosed) {
    lost_tokens_ += refused.mapped();
  }
}

void Fates::OnChecked(const proto::DeltaId& delta) {
  if (unchecked_ == FromProto(delta)) unchecked_.reset();
}

void Fates::OnPast(const proto::Past& past) {
  incarnation_ = std::max(incarnation_, past.incarnation());
  has_past_ = true;
  for (const auto& [update, sent] : std::exchange(orphans_, {})) {
    const proto::Credit& credit = sent.credit.value();
    const auto found = std::ranges::find_if(past.updates(), [&](const auto& updates) {
      return updates.session() == credit.site_session() &&
             updates.first_update() <= credit.site_update() &&
             credit.site_update() <= updates.last_update();
    });
    if (found == past.updates().end()) {
      if (past.complete()) {
        Lose(update, sent, kLostWithHub);
      } else {
        orphans_[update] = sent;
      }
      continue;
    }
    const proto::Judged& judged = found->judged();
    Finish({update, update,
            judged.has_delta() ? std::optional(FromProto(judged.delta())) : std::nullopt},
           judged);
  }
}

void Fates::Abandon() {
  // The hub only expected that incarnation, and its successor may be granted it.
  std::erase_if(refused_tokens_, [this](const auto& booked) {
    const bool lost = booked.first.incarnation > incarnation_;
    if (lost) lost_tokens_ += booked.second;
    return lost;
  });
  for (auto& [update, sent] : std::exchange(unanswered_, {})) {
    if (sent.credit) {
      orphans_[update] = std::move(sent);
    } else if (update == newest_) {
      unanswered_[update] = std::move(sent);
    } else {
      Lose(update, sent, kLostWithHub);
    }
  }
  doubted_ = newest_ - unanswered_.size();
  has_past_ = false;
}

void Fates::DropNewest(const std::string& reason) {
  if (const auto sent = unanswered_.extract(newest_)) Lose(newest_, sent.mapped(), reason);
}

void Fates::Describe(proto::Hello& hello) const {
  hello.set_last_receipt(unanswered_.empty() ? newest_ : unanswered_.begin()->first - 1);
  for (const Carried& updates : carried_) *hello.add_awaits() = ToProto(updates.delta.value());
  for (const auto& [delta, tokens] : refused_tokens_) *hello.add_awaits() = ToProto(delta);
  hello.set_incarnation(incarnation_);
  proto::Unanswered& asked = *hello.mutable_unanswered();
  for (const auto* updates : {&orphans_, &unanswered_}) {
    for (const auto& [update, sent] : *updates) {
      if (!sent.credit) continue;
      const proto::Credit& credit = *sent.credit;
      // They ascend, so the first stays.
      asked.mutable_first_updates()->insert({credit.site_session(), credit.site_update()});
      asked.set_incarnation(std::max(asked.incarnation(), credit.incarnation()));
      asked.set_void_from(std::max(asked.void_from(), credit.void_from()));
    }
  }
}

OpenFates Fates::TakeOpen(bool give_up, std::uint64_t merged_version) {
  std::erase_if(stale_, [&](const Stale& updates) {
    const bool is_due =
        updates.held_by <= merged_version || updates.first_update <= doubted_ || is_leaving_;
    if (is_due) NoteLoss(updates.first_update, updates.last_update);
    return is_due;
  });
  if (give_up && in_doubt()) {
    NoteLoss(oldest_open(), doubted_);
    given_up_ = doubted_;
  }
  OpenFates fates = std::exchange(unseen_, {});
  std::erase_if(held_by_, [&](const auto& applied) { return applied.second <= merged_version; });
  fates.oldest = std::min(oldest_open(), held_by_.empty() ? UINT64_MAX : held_by_.begin()->first);
  for (const Stale& updates : stale_) fates.oldest = std::min(fates.oldest, updates.first_update);
  fates.in_doubt = fates.oldest <= doubted_;
  fates.last_doubted = doubted_;
  return fates;
}

void Fates::NoteLoss(std::uint64_t first, std::uint64_t last) {
  if (last <= given_up_) return;
  unseen_.last_lost = unseen_.has_loss() ? std::max(unseen_.last_lost, last) : last;
  unseen_.first_lost = std::min(unseen_.first_lost, first);
}

std::uint64_t Fates::oldest_open() const {
  std::uint64_t oldest = newest_ + 1;
  for (const auto* updates : {&orphans_, &unanswered_}) {
    const auto open = updates->upper_bound(given_up_);
    if (open != updates->end()) oldest = std::min(oldest, open->first);
  }
  for (const Carried& updates : carried_) {
    if (updates.last_update > given_up_) oldest = std::min(oldest, updates.first_update);
  }
  return oldest;
}

std::optional<Status> Fates::Outcome(bool durable) const {
  if (newest_fate_ && newest_fate_->verdict != Verdict::kApplied) {
    const bool lost = newest_fate_->verdict == Verdict::kRefusedClosed;
    return Error{lost ? ErrorCode::kUnavailable : ErrorCode::kRefused,
                 "the last update is in no version: " + newest_fate_->refusal};
  }
  if (newest_ == 0 || newest_fate_) return Status();
  if (durable || unanswered(newest_) || unchecked_) return std::nullopt;
  if (!orphans_.contains(newest_)) return Status();
  return Error{ErrorCode::kUnavailable, "the hub restarted before it confirmed the last update"};
}

void Fates::Lose(std::uint64_t update, const Sent& sent, const std::string& reason) {
  lost_tokens_ += sent.unbooked_tokens;
  news_.emplace_back(Receipt{.first_update = update, .last_update = update, .refusal = reason});
  Tell({.first_update = update,
        .last_update = update,
        .verdict = Verdict::kRefusedClosed,
        .refusal = reason});
}

void Fates::Finish(const Carried& updates, const proto::Judged& judged) {
  const auto verdict = static_cast<Verdict>(judged.verdict());
  if (verdict == Verdict::kApplied) held_by_[updates.first_update] = judged.held_by();
  // The ledger has the tally of any other delta.
  if (verdict == Verdict::kRefusedClosed) lost_tokens_ += updates.unbooked_tokens;
  Tell({.first_update = updates.first_update,
        .last_update = updates.last_update,
        .verdict = verdict,
        .delta = updates.delta,
        .refusal = RefusalOf(updates.delta.value_or(DeltaId()), verdict),
        .cutback = FromProto(judged.cutback())},
       judged.held_by());
}

void Fates::Tell(Fate fate, std::uint64_t held_by) {
  if (fate.verdict == Verdict::kRefusedClosed) NoteLoss(fate.first_update, fate.last_update);
  if (fate.verdict == Verdict::kRefusedStale) {
    stale_.push_back({fate.first_update, fate.last_update, held_by});
  }
  unseen_.has_applied = unseen_.has_applied || fate.verdict == Verdict::kApplied;
  if (fate.last_update == newest_) newest_fate_ = fate;
  news_.emplace_back(std::move(fate));
}

}  // namespace headwater
