// Pulls payloads from all peers at once, shard by shard, so a transfer survives any peer's failure.
#pragma once

#include <map>
#include <set>
#include <utility>
#include <vector>

#include "global/stripe/archive.h"
#include "global/stripe/stripe_context.h"

namespace headwater {

class Fetcher {
 public:
  Fetcher(const StripeContext& context, Archive& archive);

  // Keeps requests open for the first missing shards of `wanted`, and forgets all others.
  void Pursue(const std::vector<WantedPayload>& wanted);
  // Call before anything reads the archive: the ledger has no digest to check a checkpoint by.
  void DropWrongPayloads();
  // Has that check a payload too that comes from elsewhere.
  void Verify(const proto::PayloadRef& payload);
  void OnShard(RegionId from, const PayloadId& id, std::uint32_t shard, Blob bytes);
  void OnLack(RegionId from, const proto::LackShards& lack);

  // Of the shards of the payloads that it pursues. Empty if there are none.
  [[nodiscard]] std::optional<double> share_done() const;

 private:
  using ShardName = std::pair<Digest, std::uint32_t>;

  struct Request {
    std::uint64_t bytes = 0;  // Likely.
    Instant at;
  };

  struct Peer {
    std::map<ShardName, Request> asked;
    std::map<Digest, Instant> lacks_until;  // Has each wanted payload that it ever lacked.
    Instant answer_by;
    Instant rests_until;
    Instant failed_at;        // When it last lacked a shard, sent a wrong one or did not answer.
    double window_bytes = 0;  // How much it may owe, beyond one shard.
    Duration quickest = Duration::max();  // Its quickest answer.
  };

  struct Unverified {
    proto::PayloadRef payload;
    std::set<RegionId> senders;
  };

  bool DropIfWrong(const proto::PayloadRef& payload);
  void WithdrawNeedless() const;
  void Expire(Peer& peer);
  void Resize(Peer& peer, const Request& answered) const;
  [[nodiscard]] bool Asked(const ShardName& shard) const;
  [[nodiscard]] double RepairsOwed() const;
  void Ask(RegionId region, const std::vector<WantedPayload>& wanted, double& repairs_owed);
  [[nodiscard]] Duration Patience(const Peer& peer) const;

  const StripeContext& context_;
  Archive& archive_;
  std::map<Digest, WantedPayload> wanted_;
  std::map<Digest, Unverified> unverified_;
  std::vector<Peer> peers_;
};

}  // namespace headwater
