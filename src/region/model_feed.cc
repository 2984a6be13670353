#include "region/model_feed.h"

#include <algorithm>
#include <set>
#include <utility>

#include "base/convert.h"

namespace headwater::regional {
namespace {

proto::Model HeaderOf(proto::Model::Kind kind, const RegionalLabel& label,
                      const std::vector<std::string>& members) {
  proto::Model header;
  header.set_kind(kind);
  *header.mutable_label()->mutable_version() = ToProto(label.version);
  *header.mutable_label()->mutable_progress() = ToProto(label.progress);
  header.mutable_label()->set_hub_nonce(label.hub_nonce);
  header.mutable_label()->set_round(label.round);
  if (kind == proto::Model::DIFFERENCE) header.set_base_round(label.round - 1);
  header.mutable_members()->Assign(members.begin(), members.end());
  return header;
}

}  // namespace

void ModelFeed::Publish(const Publication& publication, std::vector<std::string> members) {
  if (!publication.difference) recent_.clear();
  recent_.push_back(
      {publication.label, std::move(members), publication.difference, publication.digest});
  if (recent_.size() > kDifferences) recent_.pop_front();
  // A copy must leave time to send it before the differences after it are gone.
  if (copy_ &&
      (Find(copy_->label.round) == nullptr || round() - copy_->label.round >= kDifferences / 2)) {
    copy_.reset();
  }
}

void ModelFeed::Copied(std::shared_ptr<const EncodedModel> whole) {
  copy_ = std::move(whole);
  copying_ = false;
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
    std::optional<Transfer> transfer = Next(follower, wholes < kWholeTransfers);
    if (!transfer) {
      copy_needed = copy_needed || wholes < kWholeTransfers;
      continue;
    }
    transfer->connection = connection;
    follower.sending = transfer->header.label().round();
    follower.sending_whole = transfer->header.kind() == proto::Model::WHOLE;
    if (follower.sending_whole) ++wholes;
    effects.transfers.push_back(*std::move(transfer));
  }
  if (copy_needed && CanCopy()) {
    copy_.reset();
    effects.copy = copying_ = true;
  }
  return effects;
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

std::optional<ModelFeed::Transfer> ModelFeed::Next(const Follower& follower,
                                                   bool whole_allowed) const {
  const auto allowed = [&](const Published* model) {
    return model != nullptr && model->label.version.number >= follower.least_version &&
           (!follower.round || model->label.round > *follower.round);
  };
  const auto transfer = [](proto::Model::Kind kind, const Published& model,
                           std::shared_ptr<const EncodedModel> bytes) {
    return Transfer{0, HeaderOf(kind, model.label, model.members), std::move(bytes)};
  };
  if (follower.round) {
    const Published* next = Find(*follower.round + 1);
    if (allowed(next) && next->difference) {
      return transfer(proto::Model::DIFFERENCE, *next, next->difference);
    }
  } else if (const Published& oldest = recent_.front();
             allowed(&oldest) && oldest.digest && oldest.digest == follower.own_weights) {
    return transfer(proto::Model::OWN, oldest, nullptr);
  }
  const Published* copied = copy_ ? Find(copy_->label.round) : nullptr;
  if (whole_allowed && allowed(copied)) return transfer(proto::Model::WHOLE, *copied, copy_);
  return std::nullopt;
}

}  // namespace headwater::regional
