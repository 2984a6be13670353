// Makes sure of a version that an operator wants pinned or restored, before the ledger is asked.
//
// A recent version's steps could go while the wish travels, and a kept one may have rotted unseen.
// The head also has a checkpoint read, and perhaps set aside, if the replicas' copies may differ.
#pragma once

#include <map>
#include <vector>

#include "global/stripe/chain.h"

namespace headwater {

class Errands {
 public:
  Errands(const StripeContext& context, Archive& archive, const Chain& chain)
      : context_(context), archive_(archive), chain_(chain) {}

  void Advance(const proto::Course& course);
  // Adds the names of the payloads that must stay.
  void ListInUse(std::vector<Digest>& names) const;
  void Describe(proto::StripeReport& report) const;

 private:
  struct State {
    proto::Errand errand;
    std::uint64_t generation = 0;  // Of the archive's entry that is being read.
    std::uint64_t from = 0;
    bool scrubbed = false;
    // Of each shard, and of its halves. They are read once it is scrubbed.
    std::vector<Digest> shard_digests;
    std::vector<BothDigests> halves;
    bool busy = false;
    Instant read_at;
  };

  // Null unless the errand's checkpoint is sealed.
  [[nodiscard]] const Archive::Entry* Checkpoint(const State& state) const;
  void Read(State& state);
  // Null if the errand is over, or the read has failed.
  State* OnRead(std::uint64_t serial, const Status& read);

  const StripeContext& context_;
  Archive& archive_;
  const Chain& chain_;
  std::map<std::uint64_t, State> states_;  // By serial.
};

}  // namespace headwater
