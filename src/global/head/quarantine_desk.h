// Passes an operator's quarantines and releases on to the leader, with those of the hub's region.
#pragma once

#include <map>
#include <string>
#include <utility>

#include "global/head/head_context.h"
#include "proto/global.pb.h"

namespace headwater {

class QuarantineDesk {
 public:
  explicit QuarantineDesk(const HeadContext& context) : context_(context) {}

  // Returns what the ledger has. A wish lasts only a moment, so ask until the list shows it.
  Result<proto::QuarantineList> Ask(const proto::QuarantineList& wishes);
  // The report has the region's own wishes already.
  void Describe(proto::Report& report);

 private:
  struct Wish {
    proto::Quarantine entry;
    std::uint64_t changed_at = 0;
    Instant asked_at;
  };

  [[nodiscard]] Status Check(const proto::Quarantine& entry) const;

  const HeadContext& context_;
  std::map<std::pair<RegionId, std::string>, Wish> wishes_;
};

}  // namespace headwater
