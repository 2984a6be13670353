#include "region/head/model_feed.h"

#include <algorithm>
#include <set>
#include <utility>

#include "base/convert.h"

namespace headwater::regional {
namespace {

// Of each stripe. Smaller portions would only cost more messages.
constexpr std::uint64_t kLeastPortionValues = 1 << 15;

proto::Model HeaderOf(proto::Model::Kind kind, const RegionalLabel& label) {
  proto::Model header;
  header.set_kind(kind);
  *header.mutable_label()->mutable_version() = ToProto(label.version);
  *header.mutable_label()->mutable_progress() = ToProto(label.progress);
  header.mutable_label()->set_hub_nonce(label.hub_nonce);
  header.mutable_label()->set_round(label.round);
  header.mutable_label()->set_earlier_rounds(label.earlier_rounds);
  if (kind == proto::Model::DIFFERENCE) header.set_base_round(label.round - 1);
  return header;
}

}  // namespace

void ModelFeed::Publish(const Publication& publication, std::vector<std::string> members) {
  if (publication.layout) {
    portions_ = static_cast<std::uint32_t>(std::clamp<std::uint64_t>(
        publication.layout->values() / stripes_ / kLeastPortionValues, 1, kMostPortions));
  }
  all_served_ = false;
  Members list = recent_.empty() ? nullptr : newest().members;
  if (!list || *list != members) {
    list = std::make_shared<const std::vector<std::string>>(std::move(members));
  }
  const std::size_t kept = publication.difference ? DifferencesToKeep() - 1 : 0;
  while (recent_.size() > kept) DropOldest();
  recent_.push_back({publication.label, std::move(list), publication.difference, publication.thin,
                     publication.digest});
  // A copy must leave time to send it before the differences after it are gone.
  if (copy_ && (Find(*copy_) == nullptr || round() - *copy_ >= kDifferences / 2)) DropCopy();
}

// With the one that is about to be published.
std::size_t ModelFeed::DifferencesToKeep() const {
  std::size_t kept = kDifferences;
  for (const auto& [connection, follower] : followers_) {
    const std::optional<std::uint64_t> at = follower.sending ? follower.sending : follower.round;
    if (follower.of_portions == portions_ || !at || !DifferenceAfter(*at)) continue;
    if (const std::size_t needed = round() + 1 - *at; needed <= most_differences_) {
      kept = std::max(kept, needed);
    }
  }
  return kept;
}

void ModelFeed::Copied(std::uint64_t round) {
  copy_ = round;
  copying_ = false;
}

void ModelFeed::DropOldest() {
  resumed_from_.clear();
  if (recent_.front().difference) dropped_.emplace_back().set_round(recent_.front().label.round);
  recent_.pop_front();
}

void ModelFeed::DropCopy() {
  if (!copy_) return;
  dropped_.emplace_back().set_round(*copy_);
  dropped_.back().set_whole(true);
  copy_.reset();
}

void ModelFeed::Subscribe(ConnectionId connection, const Applicant& hello) {
  Follower& follower = followers_[connection];
  all_served_ = false;
  follower.site = hello.name;
  follower.of_portions = portions_;
  if (hello.newest_seen) follower.least_version = hello.newest_seen->number;
  if (!hello.held) {
    follower.own_weights = hello.weights;
    follower.least_version = std::max(follower.least_version, OldestVersionToBeginAt());
  } else if (hello.held->hub_nonce == newest().label.hub_nonce && hello.held->round <= round()) {
    follower.round = hello.held->round;
  } else {
    follower.returns = !resumed_from_.empty();
    follower.like_donor = std::ranges::any_of(resumed_from_, [&](const RegionalLabel& given) {
      return given.hub_nonce == hello.held->hub_nonce && given.round == hello.held->round;
    });
  }
  follower.as_greeted = hello.held.has_value();
  const std::optional<RegionalLabel>& cut = hello.portions_of;
  if (cut && cut->hub_nonce == newest().label.hub_nonce && cut->round <= round() &&
      (hello.held_portions >> portions_).none() && hello.held_portions.count() < portions_) {
    follower.portions = hello.held_portions;
    follower.portions_round = cut->round;
  }
}

// A new site learns from its first model whether the run has begun, and which unit it has.
std::uint64_t ModelFeed::OldestVersionToBeginAt() const {
  const auto stage = [](const Published& model) {
    return std::pair(model.label.version.number > 0, model.label.progress.unit);
  };
  return std::ranges::find(recent_, stage(newest()), stage)->label.version.number;
}

void ModelFeed::Sent(ConnectionId connection) {
  const auto found = followers_.find(connection);
  if (found == followers_.end()) return;
  Follower& follower = found->second;
  const std::uint64_t round = std::exchange(follower.sending, std::nullopt).value();
  if (follower.fetches_whole()) {
    if (const auto portion = std::exchange(follower.sending_portion, std::nullopt)) {
      follower.portions.set(*portion);
    }
    follower.portions_round = round;
    if (follower.portions.count() < follower.of_portions) return;
    follower.portions.reset();
  } else if (round == this->round()) {
    follower.of_portions = portions_;
  }
  follower.round = round;
  follower.as_greeted = follower.returns = follower.like_donor = false;
}

ModelFeed::Effects ModelFeed::Advance() {
  Effects effects;
  if (all_served_) return effects;
  std::set<std::string_view> joining;
  for (const auto& [connection, follower] : followers_) {
    if (follower.fetches_whole()) joining.insert(follower.site);
  }
  // By how many a model has, and whether the ranks are like the donor.
  std::map<std::pair<std::uint32_t, bool>, Portions> awaited;
  for (auto& [connection, follower] : followers_) {
    if (follower.sending || follower.round == round()) continue;
    // Portions that fell too far behind are of no use.
    if (follower.portions_round != round() && DifferenceAfter(follower.portions_round) == nullptr) {
      if (follower.portions.any()) follower.of_portions = 1;
      follower.portions.reset();
    }
    const bool has_place =
        follower.returns || joining.contains(follower.site) || joining.size() < kWholeTransfers;
    if (const std::optional<Choice> choice = Next(follower, has_place)) {
      effects.transfers.push_back({connection, Begin(follower, *choice), follower.as_greeted});
      if (follower.fetches_whole()) joining.insert(follower.site);
    } else if (has_place) {
      awaited[{follower.of_portions, follower.like_donor}] |= ~follower.portions;
    }
  }
  for (const auto& [kind, which] : awaited) {
    const auto [portions, like_donor] = kind;
    if (!CanCopy(portions, like_donor)) continue;
    BeginCopy(portions, which);
    effects.copy = true;
  }
  all_served_ = std::ranges::all_of(followers_, [this](const auto& entry) {
    const Follower& follower = entry.second;
    return !follower.fetches_whole() && (follower.round == round() || follower.sending == round());
  });
  effects.forget = std::exchange(dropped_, {});
  return effects;
}

void ModelFeed::BeginCopy(std::uint32_t portions, Portions awaited) {
  DropCopy();
  copying_ = true;
  copy_portions_ = portions;
  // Portions take turns, so that ranks which began at different times share them.
  do {
    ++turn_;
  } while (!awaited[portion()]);
}

proto::Model ModelFeed::Begin(Follower& follower, const Choice& choice) const {
  const Published& model = *choice.model;
  follower.sending = model.label.round;
  proto::Model header = HeaderOf(choice.kind, model.label);
  header.set_thin(model.thin);
  header.set_held_portions(static_cast<std::uint32_t>(follower.portions.to_ulong()));
  if (choice.kind == proto::Model::WHOLE) {
    follower.sending_portion = portion();
    header.set_portion(portion());
    header.set_portions(portions());
  }
  if (follower.members == model.members) {
    header.set_same_members(true);
  } else {
    header.mutable_members()->Assign(model.members->begin(), model.members->end());
  }
  follower.members = model.members;
  return header;
}

bool ModelFeed::busy() const {
  return copying_ || std::ranges::any_of(followers_, [](const auto& entry) {
           return entry.second.sending || entry.second.fetches_whole();
         });
}

bool ModelFeed::backed_up() const {
  return std::ranges::any_of(followers_, [this](const auto& entry) {
    return entry.second.fetches_whole() || entry.second.sending.value_or(round()) < round();
  });
}

bool ModelFeed::has_model(ConnectionId connection) const {
  const auto follower = followers_.find(connection);
  return follower != followers_.end() && follower->second.round.has_value();
}

const ModelFeed::Published* ModelFeed::Find(std::uint64_t round) const {
  const auto found =
      std::ranges::find(recent_, round, [](const Published& entry) { return entry.label.round; });
  return found == recent_.end() ? nullptr : &*found;
}

const ModelFeed::Published* ModelFeed::DifferenceAfter(std::uint64_t round) const {
  const Published* next = Find(round + 1);
  return next != nullptr && next->difference ? next : nullptr;
}

// Only one copy is larger than usual.
bool ModelFeed::CanCopy(std::uint32_t portions, bool like_donor) const {
  std::set<std::pair<std::optional<std::uint64_t>, std::uint32_t>> in_use;
  for (const auto& [connection, follower] : followers_) {
    if (!follower.sending_portion) continue;
    if (std::max(portions, follower.of_portions) < portions_) return false;
    if (follower.like_donor == like_donor)
      in_use.emplace(follower.sending, *follower.sending_portion);
  }
  return !copying_ && in_use.size() < kCopies;
}

std::optional<ModelFeed::Choice> ModelFeed::Next(const Follower& follower,
                                                 bool whole_allowed) const {
  const Published* copied = copy_ && portions() == follower.of_portions ? Find(*copy_) : nullptr;
  if (follower.portions.any()) {
    if (copied != nullptr && copy_ == follower.portions_round && !follower.portions[portion()]) {
      return Choice{proto::Model::WHOLE, copied};
    }
    const Published* next = DifferenceAfter(follower.portions_round);
    return next != nullptr ? std::optional(Choice{proto::Model::DIFFERENCE, next}) : std::nullopt;
  }
  const auto allowed = [&](const Published* model) {
    return model != nullptr && model->label.version.number >= follower.least_version &&
           (!follower.round || model->label.round > *follower.round);
  };
  if (follower.round) {
    const Published* next = DifferenceAfter(*follower.round);
    if (allowed(next)) return Choice{proto::Model::DIFFERENCE, next};
  } else if (const Published& oldest = recent_.front();
             allowed(&oldest) && oldest.digest && oldest.digest == follower.own_weights) {
    return Choice{proto::Model::OWN, &oldest};
  }
  if (whole_allowed && allowed(copied)) return Choice{proto::Model::WHOLE, copied};
  return std::nullopt;
}

}  // namespace headwater::regional
