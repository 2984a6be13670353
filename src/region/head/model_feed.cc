#include "region/head/model_feed.h"

#include <algorithm>
#include <set>
#include <utility>

#include "base/convert.h"

namespace headwater::regional {
namespace {

proto::Model HeaderOf(proto::Model::Kind kind, const RegionalLabel& label) {
  proto::Model header;
  header.set_kind(kind);
  *header.mutable_label()->mutable_version() = ToProto(label.version);
  *header.mutable_label()->mutable_progress() = ToProto(label.progress);
  header.mutable_label()->set_hub_nonce(label.hub_nonce);
  header.mutable_label()->set_round(label.round);
  if (kind == proto::Model::DIFFERENCE) header.set_base_round(label.round - 1);
  return header;
}

}  // namespace

void ModelFeed::Publish(const Publication& publication, std::vector<std::string> members) {
  Members list = recent_.empty() ? nullptr : newest().members;
  if (!list || *list != members) {
    list = std::make_shared<const std::vector<std::string>>(std::move(members));
  }
  while (recent_.size() > (publication.difference ? kDifferences - 1 : 0)) DropOldest();
  recent_.push_back(
      {publication.label, std::move(list), publication.difference, publication.digest});
  // A copy must leave time to send it before the differences after it are gone.
  if (copy_ && (Find(*copy_) == nullptr || round() - *copy_ >= kDifferences / 2)) DropCopy();
}

void ModelFeed::Copied(std::uint64_t round) {
  copy_ = round;
  copying_ = false;
}

void ModelFeed::DropOldest() {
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
  if (hello.newest_seen) follower.least_version = hello.newest_seen->number;
  if (!hello.held) {
    follower.own_weights = hello.weights;
  } else if (hello.held->hub_nonce == newest().label.hub_nonce && hello.held->round <= round()) {
    follower.round = hello.held->round;
  }
}

void ModelFeed::Sent(ConnectionId connection) {
  const auto follower = followers_.find(connection);
  if (follower == followers_.end()) return;
  follower->second.round = std::exchange(follower->second.sending, std::nullopt);
  follower->second.sending_whole = false;
}

ModelFeed::Effects ModelFeed::Advance() {
  Effects effects;
  auto wholes = static_cast<std::size_t>(std::ranges::count_if(
      followers_, [](const auto& entry) { return entry.second.sending_whole; }));
  bool copy_needed = false;
  for (auto& [connection, follower] : followers_) {
    if (follower.sending || follower.round == round()) continue;
    const std::optional<Choice> choice = Next(follower, wholes < kWholeTransfers);
    if (!choice) {
      copy_needed = copy_needed || wholes < kWholeTransfers;
      continue;
    }
    effects.transfers.push_back({connection, Begin(follower, *choice)});
    if (follower.sending_whole) ++wholes;
  }
  if (copy_needed && CanCopy()) {
    DropCopy();
    effects.copy = copying_ = true;
  }
  effects.forget = std::exchange(dropped_, {});
  return effects;
}

proto::Model ModelFeed::Begin(Follower& follower, const Choice& choice) {
  const Published& model = *choice.model;
  follower.sending = model.label.round;
  follower.sending_whole = choice.kind == proto::Model::WHOLE;
  proto::Model header = HeaderOf(choice.kind, model.label);
  if (follower.members == model.members) {
    header.set_same_members(true);
  } else {
    header.mutable_members()->Assign(model.members->begin(), model.members->end());
  }
  follower.members = model.members;
  return header;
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

bool ModelFeed::CanCopy() const {
  std::set<std::optional<std::uint64_t>> in_use;
  for (const auto& [connection, follower] : followers_) {
    if (follower.sending_whole) in_use.insert(follower.sending);
  }
  return !copying_ && in_use.size() < kCopies;
}

std::optional<ModelFeed::Choice> ModelFeed::Next(const Follower& follower,
                                                 bool whole_allowed) const {
  const auto allowed = [&](const Published* model) {
    return model != nullptr && model->label.version.number >= follower.least_version &&
           (!follower.round || model->label.round > *follower.round);
  };
  if (follower.round) {
    const Published* next = Find(*follower.round + 1);
    if (allowed(next) && next->difference) return Choice{proto::Model::DIFFERENCE, next};
  } else if (const Published& oldest = recent_.front();
             allowed(&oldest) && oldest.digest && oldest.digest == follower.own_weights) {
    return Choice{proto::Model::OWN, &oldest};
  }
  const Published* copied = copy_ ? Find(*copy_) : nullptr;
  if (whole_allowed && allowed(copied)) return Choice{proto::Model::WHOLE, copied};
  return std::nullopt;
}

}  // namespace headwater::regional
