// Which model each connection is sent next. A pure state machine: the stripes have the bytes.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "proto/site.pb.h"
#include "region/applicant.h"
#include "region/head/regional_model.h"

namespace headwater::regional {

// Keeps a few differences. A rank further behind gets a copy of P, which all such ranks share, and
// then the differences since. Memory is bounded however many join at once.
class ModelFeed {
 public:
  static constexpr std::size_t kDifferences = 6;
  static constexpr std::size_t kCopies = 2;
  // The rest wait, so that the first can train soon and those already training keep their share.
  static constexpr std::size_t kWholeTransfers = 16;

  struct Transfer {
    ConnectionId connection = 0;
    proto::Model header;  // All but settled_update.
  };
  struct Effects {
    std::vector<Transfer> transfers;  // Answer each with Sent.
    // No later transfer needs these. Forget them before the copy is made.
    std::vector<proto::RegionOrder::Kept> forget;
    bool copy = false;  // Answer with Copied.
  };

  void Publish(const Publication& publication, std::vector<std::string> members);
  void Copied(std::uint64_t round);

  // Requires a model that is no older than the rank has seen.
  void Subscribe(ConnectionId connection, const Applicant& hello);
  void Unsubscribe(ConnectionId connection) { followers_.erase(connection); }
  void Sent(ConnectionId connection);

  Effects Advance();

  // Whether the rank has a model of this hub to train from.
  [[nodiscard]] bool has_model(ConnectionId connection) const;
  [[nodiscard]] std::uint64_t round() const { return recent_.empty() ? 0 : newest().label.round; }

 private:
  using Members = std::shared_ptr<const std::vector<std::string>>;
  struct Published {
    RegionalLabel label;
    Members members;  // The same list for as long as nobody comes or goes.
    bool difference = false;
    std::optional<Digest> digest;
  };
  struct Follower {
    std::optional<std::uint64_t> round;    // That it holds.
    std::optional<std::uint64_t> sending;  // The round on its way.
    bool sending_whole = false;
    std::uint64_t least_version = 0;
    std::optional<Digest> own_weights;
    Members members;  // That it was last told.
  };
  struct Choice {
    proto::Model::Kind kind;
    const Published* model;
  };

  [[nodiscard]] const Published& newest() const { return recent_.back(); }
  [[nodiscard]] const Published* Find(std::uint64_t round) const;
  [[nodiscard]] bool CanCopy() const;
  // Empty if it needs a copy that isn't there, or must wait its turn for one.
  [[nodiscard]] std::optional<Choice> Next(const Follower& follower, bool whole_allowed) const;
  static proto::Model Begin(Follower& follower, const Choice& choice);
  void DropOldest();
  void DropCopy();

  std::deque<Published> recent_;
  std::map<ConnectionId, Follower> followers_;
  std::optional<std::uint64_t> copy_;  // Its round.
  std::vector<proto::RegionOrder::Kept> dropped_;
  bool copying_ = false;
};

}  // namespace headwater::regional
