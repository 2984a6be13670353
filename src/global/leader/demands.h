// What the hubs ask of the leader, put together from the parts that their reports bring. A pure
// state machine.
#pragma once

#include <map>
#include <set>
#include <string>

#include "base/ids.h"
#include "data/positions.h"
#include "proto/global.pb.h"

namespace headwater {

class Demands {
 public:
  struct Row {
    std::uint64_t serial = 0;  // Of its report.
    std::uint64_t index = 0;   // As in proto::DataDemand.
    proto::DataDemand::Set set;
  };

  // Reports may come in any order.
  void Take(RegionId region, const proto::Report& report);
  // By set, the newest of this process. One without `unused` asks for nothing.
  [[nodiscard]] const std::map<std::uint32_t, Row>& RowsOf(RegionId region,
                                                           std::uint64_t nonce) const;
  // Moves new sets and bars into `entry` and `positions`, until they fill `room` bytes.
  void Enter(std::size_t room, data::Positions& positions, proto::DataEntry& entry);

 private:
  struct Hub {
    std::uint64_t nonce = 0;
    std::map<std::uint32_t, Row> rows;
  };

  std::map<RegionId, Hub> hubs_;
  std::set<std::string> new_sets_;  // These two are serialized.
  std::set<std::string> bars_;
};

}  // namespace headwater
