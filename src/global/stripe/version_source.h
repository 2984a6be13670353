// Gives out this stripe of a version a few shards at a time, while the model moves on.
//
// A shard is copied from the model if that is still at the version. Otherwise it is made again from
// the disk: from a checkpoint and the steps after it. So nobody needs a copy of the whole stripe.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "global/stripe/chain.h"
#include "global/stripe/global_model.h"

namespace headwater {

class VersionSource {
 public:
  // Each may keep a checkpoint that the disk would otherwise be rid of.
  static constexpr std::size_t kMaxHeld = 4;
  // As long as a hub waits for a reader that is silent.
  static constexpr Duration kInheritedFor = std::chrono::seconds(30);

  // The payloads that it names stay on the disk for as long as it lives.
  struct Recipe {
    struct Step {
      Digest name;
      proto::OuterRule rule;
    };
    std::uint64_t version = 0;
    std::shared_ptr<const Layout> layout;
    std::optional<PayloadId> base;  // Empty if the disk can't rebuild the version.
    std::vector<Step> steps;
  };
  using Done = std::function<void(Result<Shards>)>;

  // `model` is read only by jobs on Queue::kModel.
  VersionSource(const StripeContext& context, Archive& archive, const Chain& chain,
                const GlobalModel& model);

  // As Open, for a reader that may take long. Fails with kNotFound unless the disk rebuilds the
  // version, and with kUnavailable while readers hold kMaxHeld others.
  Result<std::shared_ptr<const Recipe>> Hold(std::uint64_t version);
  // Fails for a version that is not in the book.
  Result<std::shared_ptr<const Recipe>> Open(std::uint64_t version);
  // Gives one or more shards, from `first` on. Fails with kNotFound if the version is gone.
  void Read(const std::shared_ptr<const Recipe>& recipe, std::uint32_t first, Vectors vectors,
            Done done);
  // Makes these shards from the disk. Requires a base.
  void Replay(const std::shared_ptr<const Recipe>& recipe, const std::vector<std::uint32_t>& shards,
              Vectors vectors, Done done);
  // Adds the names of the payloads that the open recipes need. Call it before any is dropped.
  void ListInUse(std::vector<Digest>& names);

  // Keeps what the stripe's last process held for a while, so that its readers can hold it again.
  void Inherit(std::vector<std::uint64_t> versions);
  // With those. At most twice kMaxHeld.
  [[nodiscard]] std::vector<std::uint64_t> Held() const;

 private:
  [[nodiscard]] std::shared_ptr<const Recipe> FindHeld(std::uint64_t version) const;

  const StripeContext& context_;
  Archive& archive_;
  const Chain& chain_;
  const GlobalModel& model_;
  std::vector<std::weak_ptr<const Recipe>> open_;
  std::map<std::uint64_t, std::weak_ptr<const Recipe>> held_;
  std::vector<std::uint64_t> inherited_;
  std::optional<Instant> inherited_until_;  // Once the stripe knows what its disk holds.
};

}  // namespace headwater
