// The payloads that a stripe holds, whole or in part. It keeps their books, and jobs do the
// writing.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "global/stripe/global_model.h"
#include "global/stripe/stripe_context.h"
#include "store/storage.h"

namespace headwater {

proto::PayloadId ToProto(const PayloadId& id);
PayloadId FromProto(const proto::PayloadId& id);

// The parcel that carries one shard of a payload.
Parcel ShardParcel(RegionId to, const PayloadId& id, std::uint32_t shard, Blob body, bool fetched);

// Of a checkpoint's shard, whose second half is momentum.
Digest DigestOfWeights(ByteView shard);

// Reads a whole payload. For a job.
Result<Shards> ReadPayload(PayloadStore& store, const PayloadId& id);

class Archive {
 public:
  struct Entry {
    PayloadId id;
    std::vector<bool> present;  // Written, or queued to be.
    std::uint32_t missing = 0;
    std::optional<SealedPayload> sealed;  // Set once all of it is fsynced.
    std::uint64_t generation = 0;         // Tells it from an earlier entry of the same name.
    std::optional<Instant> pushed_at;     // When an owner's slice last came.
    // It was sealed, and has failed a check. Its good shards are kept until it is sealed again.
    bool damaged = false;
    bool busy = false;  // It is being read again, or sealed.
    // Set if reads of it failed, until a repair brings a shard.
    std::optional<Instant> reread_at;
  };

  enum class Source {
    kOwner,    // A slice that no digest vouches for yet. It must decode.
    kMixed,    // This hub's own slice.
    kVouched,  // Anything else made here, or fetched against a digest.
  };

  // `on_slice` is given each owner's slice, once it is known to decode.
  using OnSlice = std::function<void(const Digest& step, std::uint32_t shard, Blob bytes)>;

  Archive(const StripeContext& context, PayloadStore& store, OnSlice on_slice);

  // Writes the shard, and seals the payload once it is whole. If the disk fails, what is not
  // durable is dropped, to be fetched again. So is an owner's slice while the disk is far behind.
  // A job asks `still_right` after the write, so that no checksum comes to cover a flipped bit.
  void Add(const PayloadId& id, std::uint32_t shard, Blob bytes, Source source,
           std::function<bool(ByteView)> still_right = nullptr);
  void AddAll(const PayloadId& id, const Shards& payload);
  void Drop(const Digest& name);
  // The same, unless it is damaged or has become whole: its good shards may be the last ones
  // anywhere.
  void Abandon(const Digest& name);
  // Call when a read of it has failed. Only the shards that fail again are given up.
  void Recheck(const Digest& name);
  // Drops a payload that seems to be wrong. Its bytes stay on the disk until ClearAside, which is
  // for when the stripe is known not to need them.
  void SetAside(const Digest& name);
  void ClearAside();
  // Seals the damaged payloads that have all their shards again, and tries those that couldn't be
  // read.
  void Advance();

  void Serve(RegionId to, const proto::WantShards& want);

  [[nodiscard]] const Entry* Find(const Digest& name) const;
  [[nodiscard]] bool Holds(const Digest& name, const Digest& digest) const;
  [[nodiscard]] bool Holds(const proto::PayloadRef& payload) const;
  // The payload, if it is sealed.
  [[nodiscard]] std::optional<proto::PayloadRef> Sealed(const Digest& name) const;
  [[nodiscard]] const std::map<Digest, Entry>& entries() const { return entries_; }
  // Whether a write failed so lately, or so many wait, that fetching or checkpointing would be a
  // waste.
  [[nodiscard]] bool failing() const;
  [[nodiscard]] std::uint64_t queued_bytes() const { return queued_bytes_; }
  [[nodiscard]] proto::Damage damage() const;
  [[nodiscard]] PayloadStore& store() const { return store_; }

 private:
  [[nodiscard]] bool backlogged() const;
  void Enter(StoredPayload found);
  void Note(const std::string& damage);
  void RecheckAll();
  void Reload(Entry& entry);
  void Seal(Entry& entry);
  Entry* Current(const Digest& name, std::uint64_t generation);
  void Fail(const Digest& name, std::uint64_t generation, const Error& error);

  const StripeContext& context_;
  PayloadStore& store_;
  OnSlice on_slice_;
  std::map<Digest, Entry> entries_;
  std::uint64_t generations_ = 0;
  std::uint64_t queued_bytes_ = 0;
  std::optional<Instant> failed_at_;
  std::optional<Instant> logged_at_;  // A full disk fails each shard.
  proto::Damage damage_;
  bool may_have_aside_ = true;
};

}  // namespace headwater
