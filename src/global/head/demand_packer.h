// Picks the parts of a hub's demand that go with each report, within the hub's share of the link.
// The leader's Demands keeps what it has heard. A pure state machine.
#pragma once

#include <map>
#include <string>
#include <utility>

#include "base/time.h"
#include "proto/data.pb.h"

namespace headwater {

class DemandPacker {
 public:
  // Takes all parts out of `demand`, and forgets those that it no longer has.
  void Take(proto::DataDemand& demand, double bytes_per_s, Instant now);
  // Whether the leader should hear of some part at once, and there is room for that.
  [[nodiscard]] bool is_due() const { return has_news_ && credit_ >= most_credit_ / 4; }
  // `overhead` is the size of a report that goes only for their sake.
  void Pack(proto::DataDemand& demand, std::size_t overhead, Instant now);

 private:
  enum class Kind { kSet, kNewSet, kBar };
  struct Part {
    std::string bytes;
    std::string news;  // Those of them that can't wait.
    std::string sent_bytes;
    std::string sent_news;
    Instant sent_at;
    bool is_present = true;
  };

  std::map<std::pair<Kind, std::string>, Part> parts_;
  bool has_news_ = false;
  double credit_ = 0;  // Bytes.
  double most_credit_ = 0;
  Instant credited_at_;
};

}  // namespace headwater
