// Decides what a stripe takes from another machine of its region, and so need not fetch.
#pragma once

#include <map>
#include <vector>

#include "global/stripe/chain.h"
#include "global/stripe/fetcher.h"

namespace headwater {

// A whole payload on another machine's disk.
struct OfferedPayload {
  PayloadId id;
  SealedPayload sealed;
};

// The shards that a disk lacks of a payload.
struct Gap {
  PayloadId id;
  std::vector<std::uint32_t> shards;
};
// `present` may be empty.
Gap GapIn(const PayloadId& id, const std::vector<bool>& present);

// What a copy of a stripe should hold.
struct CopyList {
  std::vector<OfferedPayload> chain;  // The newest checkpoint, and the steps after it.
  // What held versions need beside it, and the other kept versions. One that the holder lacks has
  // no shards: a copy can't get it, but keeps it for the holder to borrow.
  std::vector<OfferedPayload> history;
  std::uint64_t checkpoint_bytes = 0;
  std::vector<std::uint64_t> held;  // By readers.
};
// Empty unless the disk rebuilds `sound`, a version at which the model is known to have been right.
std::optional<CopyList> ListForCopy(const StepBook& book, const Archive& archive,
                                    const Chain& chain, std::uint64_t sound,
                                    std::vector<std::uint64_t> held);

class Borrowing {
 public:
  enum class Taken : std::uint8_t { kYes, kLater, kNever };

  Borrowing(const StripeContext& context, Archive& archive, const Chain& chain, Fetcher& fetcher);

  // Begins a loan, which ends the one before, and says what to take, most urgent first. `next_step`
  // is the first that the model lacks, and `others` are wanted besides the way to the newest
  // version. Empty until the head has told it of the versions on offer.
  std::optional<std::vector<Gap>> Begin(const std::vector<OfferedPayload>& offers,
                                        std::uint64_t next_step,
                                        const std::vector<WantedPayload>& others);
  // kLater while the disk has enough to write.
  Taken Take(const Digest& name, std::uint32_t shard, Blob bytes);

  [[nodiscard]] bool Brings(const Digest& name) const { return coming_.contains(name); }
  // The first step after those that the loan leads to.
  [[nodiscard]] std::uint64_t next_step() const { return next_step_; }

 private:
  using Offers = std::map<Digest, OfferedPayload>;

  // The newest checkpoint on offer, unless steps lead there for fewer bytes.
  [[nodiscard]] const OfferedPayload* BestCheckpoint(const Offers& offers,
                                                     std::uint64_t first) const;

  const StripeContext& context_;
  Archive& archive_;
  const Chain& chain_;
  Fetcher& fetcher_;
  Offers coming_;
  std::uint64_t next_step_ = 0;
};

}  // namespace headwater
