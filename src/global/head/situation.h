// What a region's sealing and adopting both go by. The Contributor keeps it up to date.
#pragma once

#include <cstdint>
#include <optional>

#include "base/ids.h"
#include "proto/global.pb.h"
#include "region/regional_tier.h"

namespace headwater {

struct Situation {
  proto::Agenda agenda;
  Instant seal_at;                // The agenda's earliest time for the next seal.
  std::uint64_t incarnation = 0;  // Zero until the ledger has granted it.
  // The open delta seems to end an outage, and the ledger has been confirmed since.
  bool outage_confirmed = false;
  Intake intake = Intake::kAll;
  // The open delta's base, as last read. The region may have folded an update since.
  std::optional<VersionNumber> open_base;
};

}  // namespace headwater
