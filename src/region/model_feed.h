// Which model each connection is sent next. A pure state machine: it only hands on the vectors.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "proto/site.pb.h"
#include "region/applicant.h"
#include "region/regional_model.h"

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
    proto::Model header;                        // All but settled_update.
    std::shared_ptr<const EncodedModel> model;  // Null if the rank has the bytes.
  };
  struct Effects {
    std::vector<Transfer> transfers;  // Answer each with Sent.
    bool copy = false;                // Answer with Copied.
  };

  void Publish(const Publication& publication, std::vector<std::string> members);
  void Copied(std::shared_ptr<const EncodedModel> whole);

  // Requires a model that is no older than the rank has seen.
  void Subscribe(ConnectionId connection, const Applicant& hello);
  void Unsubscribe(ConnectionId connection) { followers_.erase(connection); }
  void Sent(ConnectionId connection);

  Effects Advance();

  // Whether the rank has a model of this hub to train from.
  [[nodiscard]] bool has_model(ConnectionId connection) const;
  [[nodiscard]] std::uint64_t round() const { return recent_.empty() ? 0 : newest().label.round; }

 private:
  struct Published {
    RegionalLabel label;
    std::vector<std::string> members;
    std::shared_ptr<const EncodedModel> difference;
    std::optional<Digest> digest;
  };
  struct Follower {
    std::optional<std::uint64_t> round;    // That it holds.
    std::optional<std::uint64_t> sending;  // The round on its way.
    bool sending_whole = false;
    std::uint64_t least_version = 0;
    std::optional<Digest> own_weights;
  };

  [[nodiscard]] const Published& newest() const { return recent_.back(); }
  [[nodiscard]] const Published* Find(std::uint64_t round) const;
  [[nodiscard]] bool CanCopy() const;
  // Empty if it needs a copy that isn't there, or must wait its turn for one.
  [[nodiscard]] std::optional<Transfer> Next(const Follower& follower, bool whole_allowed) const;

  std::deque<Published> recent_;
  std::map<ConnectionId, Follower> followers_;
  std::shared_ptr<const EncodedModel> copy_;
  bool copying_ = false;
};

}  // namespace headwater::regional
