// The versions of one stripe, from a stopped store and the hub's ledger.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "global/stripe/global_model.h"
#include "ledger/ledger.h"
#include "store/store.h"

namespace headwater {

// Both must outlive it.
class StripeReplay {
 public:
  StripeReplay(const StoppedDisk& disk, const Ledger& ledger);

  // The versions that Run makes. There are none if the store has no checkpoint or version 0.
  [[nodiscard]] const Range& versions() const { return versions_; }
  // Whether the store rebuilds that one, which may be older.
  [[nodiscard]] bool Rebuilds(std::uint64_t version) const;
  // A replay that ends with that version. Requires Rebuilds.
  [[nodiscard]] StripeReplay Until(std::uint64_t version) const;
  // Payloads that differ from their manifests.
  [[nodiscard]] const std::vector<std::string>& problems() const { return problems_; }

  // Shows the stripe's model at each version in turn. Fails at a payload that doesn't fit.
  Status Run(const std::function<void(const GlobalModel&)>& show) const;

 private:
  void Index(const PayloadId& id, const SealedPayload& sealed);
  [[nodiscard]] proto::Manifest MakerOf(std::uint64_t version) const;
  [[nodiscard]] Result<Shards> Read(const PayloadId& id) const;
  Status Load(GlobalModel& model) const;
  Status Apply(std::uint64_t version, GlobalModel& model) const;
  Status CompareWithCheckpoint(std::uint64_t version, const GlobalModel& model) const;

  const StoppedDisk* disk_;
  const Ledger* ledger_;
  // By version. A base is a checkpoint or version 0's weights.
  std::map<std::uint64_t, PayloadId> bases_;
  std::map<std::uint64_t, PayloadId> steps_;
  std::map<Digest, Digest> sealed_;  // Their digests, by name.
  Range versions_;
  std::vector<std::string> problems_;
};

}  // namespace headwater
