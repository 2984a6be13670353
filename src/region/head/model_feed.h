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

// Keeps a few differences. A rank further behind gets P itself, a portion at a time, with the
// differences that keep its earlier portions up to date. So a join needs no copy of all of P, and
// may take any number of rounds. All ranks that lack a portion share one copy of it.
//
// If the differences outrun a rank's portions, its portion becomes all of P until it has caught up.
// The differences after that copy are kept for it, up to the size of P. Any link that can carry the
// differences brings P before they are so many. journal/bugs/full-link-never-catches-up.md.
class ModelFeed {
 public:
  static constexpr std::size_t kDifferences = kKeptDifferences;
  static constexpr std::size_t kCopies = 2;
  // Of sites, since one trains only when all its ranks have the model. The rest wait, so that the
  // first can train soon and those already training keep their share.
  static constexpr std::size_t kWholeTransfers = 16;

  struct Transfer {
    ConnectionId connection = 0;
    proto::Model header;      // All but settled_update.
    bool as_greeted = false;  // The rank's P is still that of its hello.
  };
  struct Effects {
    std::vector<Transfer> transfers;  // Answer each with Sent.
    // No later transfer needs these. Forget them before the copy is made.
    std::vector<proto::RegionOrder::Kept> forget;
    bool copy = false;  // Of portion() of P. Answer with Copied.
  };

  explicit ModelFeed(std::uint32_t stripes = 1, int model_bits = 4)
      : stripes_(stripes), most_differences_(kDifferences + 32 / model_bits) {}

  void Publish(const Publication& publication, std::vector<std::string> members);
  // The model just published was resumed from ranks that hold these. While its differences are
  // kept, no site of an earlier hub waits for a place, or it would need more than patches. One that
  // is like the donor doesn't wait for other sites to be through with their copies either.
  void ResumedFrom(std::vector<RegionalLabel> held) { resumed_from_ = std::move(held); }
  void Copied(std::uint64_t round);

  // Requires a model that is no older than the rank has seen.
  void Subscribe(ConnectionId connection, const Applicant& hello);
  void Unsubscribe(ConnectionId connection) { followers_.erase(connection); }
  void Sent(ConnectionId connection);

  Effects Advance();

  // Whether a rank is being sent a model, waits for a copy, or has only portions of one.
  [[nodiscard]] bool busy() const;
  // Whether the rank has a model of this hub to train from.
  [[nodiscard]] bool has_model(ConnectionId connection) const;
  [[nodiscard]] std::uint64_t round() const { return recent_.empty() ? 0 : newest().label.round; }
  // Whether a rank is still being sent something older than the newest difference.
  [[nodiscard]] bool backed_up() const;
  // That is being copied, or was last.
  [[nodiscard]] std::uint32_t portion() const { return turn_ % copy_portions_; }
  [[nodiscard]] std::uint32_t portions() const { return copy_portions_; }

 private:
  using Members = std::shared_ptr<const std::vector<std::string>>;
  struct Published {
    RegionalLabel label;
    Members members;  // The same list for as long as nobody comes or goes.
    bool difference = false;
    bool thin = false;
    std::optional<Digest> digest;
  };
  struct Follower {
    [[nodiscard]] bool fetches_whole() const { return sending_portion || portions.any(); }

    std::string site;
    std::optional<std::uint64_t> round;  // That it holds.
    Portions portions;                   // That it has of a newer model.
    std::uint64_t portions_round = 0;
    std::optional<std::uint64_t> sending;  // The round on its way.
    std::optional<std::uint32_t> sending_portion;
    std::uint32_t of_portions = 1;  // In how many it gets a model.
    std::uint64_t least_version = 0;
    std::optional<Digest> own_weights;
    bool as_greeted = false;  // As in Transfer.
    Members members;          // That it was last told.
    bool returns = false;     // Its model is still one from before this hub resumed.
    bool like_donor = false;  // That too, with a model that the donor had.
  };
  struct Choice {
    proto::Model::Kind kind;
    const Published* model;
  };

  [[nodiscard]] const Published& newest() const { return recent_.back(); }
  [[nodiscard]] const Published* Find(std::uint64_t round) const;
  [[nodiscard]] std::uint64_t OldestVersionToBeginAt() const;
  [[nodiscard]] bool CanCopy(std::uint32_t portions, bool like_donor) const;
  void BeginCopy(std::uint32_t portions, Portions awaited);
  [[nodiscard]] std::size_t DifferencesToKeep() const;
  // Empty if it needs a copy that isn't there, or must wait its turn for one.
  [[nodiscard]] std::optional<Choice> Next(const Follower& follower, bool whole_allowed) const;
  [[nodiscard]] const Published* DifferenceAfter(std::uint64_t round) const;
  proto::Model Begin(Follower& follower, const Choice& choice) const;
  void DropOldest();
  void DropCopy();

  std::uint32_t stripes_;
  std::size_t most_differences_;
  std::uint32_t portions_ = 1;  // For a rank that keeps up.
  std::uint32_t copy_portions_ = 1;
  std::uint32_t turn_ = 0;
  std::deque<Published> recent_;
  std::vector<RegionalLabel> resumed_from_;
  std::map<ConnectionId, Follower> followers_;
  std::optional<std::uint64_t> copy_;  // Its round.
  std::vector<proto::RegionOrder::Kept> dropped_;
  bool copying_ = false;
  bool all_served_ = false;  // Each has the newest model, or is being sent its difference.
};

}  // namespace headwater::regional
