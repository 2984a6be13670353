#include "global/leader/demands.h"

namespace headwater {

void Demands::Take(RegionId region, const proto::Report& report) {
  Hub& hub = hubs_[region];
  if (hub.nonce != report.nonce()) hub = {report.nonce()};
  const proto::DataDemand& demand = report.demand();
  for (const proto::DataDemand::Set& set : demand.sets()) {
    if (set.set() >= data::kMostSets) continue;
    Row& row = hub.rows[set.set()];
    if (report.serial() > row.serial) row = {report.serial(), demand.index(), set};
  }
  for (const proto::DataSet& set : demand.new_sets()) new_sets_.insert(set.SerializeAsString());
  for (const proto::DataBar& bar : demand.bars()) bars_.insert(bar.SerializeAsString());
}

const std::map<std::uint32_t, Demands::Row>& Demands::RowsOf(RegionId region,
                                                             std::uint64_t nonce) const {
  static const std::map<std::uint32_t, Row> kNone;
  const auto hub = hubs_.find(region);
  return hub != hubs_.end() && hub->second.nonce == nonce ? hub->second.rows : kNone;
}

void Demands::Enter(std::size_t room, data::Positions& positions, proto::DataEntry& entry) {
  std::size_t bytes = 0;
  const auto enter = [&]<typename Part>(std::set<std::string>& waiting,
                                        bool (data::Positions::*take)(const Part&),
                                        google::protobuf::RepeatedPtrField<Part>& entered) {
    for (Part part; !waiting.empty() && bytes < room; waiting.erase(waiting.begin())) {
      if (!part.ParseFromString(*waiting.begin()) || !(positions.*take)(part)) continue;
      *entered.Add() = part;
      bytes += waiting.begin()->size();
    }
  };
  enter(new_sets_, &data::Positions::Declare, *entry.mutable_sets());
  enter(bars_, &data::Positions::Bar, *entry.mutable_bars());
}

}  // namespace headwater
