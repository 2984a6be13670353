// Which sites are here, on which connections, and which have fallen silent. A pure state machine.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "region/applicant.h"

namespace headwater::regional {

struct RankEntry {
  ConnectionId connection = 0;
  Applicant hello;  // Without its `holds`.
  std::uint64_t holds_checksum = 0;
  Instant heard_at;
  bool connected = true;
  bool attached = true;  // To every stripe that it touches.
  bool leaving = false;
  bool finished = false;  // It has answered its last call, so the site no longer needs it.
};

struct SiteEntry {
  SiteId id = 0;
  std::string name;
  std::map<std::uint32_t, RankEntry> ranks;  // Never empty.
  bool admitted = false;
  bool quarantined = false;
  bool called = false;      // At least once.
  std::string waiting_for;  // Until it is admitted.
  // For a site that came without a model, once only the region's version can keep it waiting.
  struct Joining {
    std::optional<std::uint64_t> due;  // As JoiningPoint::version.
    std::uint64_t shown = 0;           // The region's version, and since when the site has seen it.
    Instant since;
  };
  std::optional<Joining> joining;

  [[nodiscard]] const Applicant& first() const { return ranks.begin()->second.hello; }
  [[nodiscard]] bool complete() const { return ranks.size() == first().ranks; }
  [[nodiscard]] bool attached() const;
  [[nodiscard]] bool leaving() const;
  [[nodiscard]] std::vector<ConnectionId> connections() const;
  // Changes when any rank is another process.
  [[nodiscard]] std::uint64_t crew() const;
  // The newest model that a rank holds, if they all hold one: the site kept running.
  [[nodiscard]] std::optional<RegionalLabel> held() const;
  [[nodiscard]] std::optional<Version> newest_seen() const;
  // How long its last update took to send, before it came.
  [[nodiscard]] double upload_s() const;
};

class Roster {
 public:
  struct Place {
    SiteEntry* site = nullptr;
    RankEntry* rank = nullptr;
  };
  enum class Clash {
    kNone,
    kReplaces,  // The site of that name is this one's past. Remove it first.
    kNameInUse,
  };

  explicit Roster(Duration silence) : silence_(silence) {}

  [[nodiscard]] Clash ClashOf(const Applicant& applicant) const;
  // Requires that there is no clash.
  SiteEntry& Add(ConnectionId connection, Applicant applicant, Instant now);
  void Remove(SiteId site);
  // Lets a finished rank go while the others stay.
  void Disconnect(ConnectionId connection);

  // The sites with a rank that has been silent for 0.8 T. Call it every tick(): a gap of over
  // 0.2 T means that this hub didn't run, and it then waits for unread messages before it judges.
  // Nor is a rank silent while `has_unread` says that the hub is behind with its connection.
  std::vector<SiteId> Silent(Instant now, const std::function<bool(ConnectionId)>& has_unread);
  [[nodiscard]] Duration tick() const { return silence_ / 50; }

  [[nodiscard]] std::optional<Place> Find(ConnectionId connection);
  [[nodiscard]] std::optional<SiteId> Named(const std::string& name) const;
  [[nodiscard]] const std::map<ConnectionId, Place>& places() const { return places_; }
  [[nodiscard]] std::map<SiteId, SiteEntry>& sites() { return sites_; }
  [[nodiscard]] const std::map<SiteId, SiteEntry>& sites() const { return sites_; }

 private:
  Duration silence_;
  SiteId last_id_ = 0;
  std::map<SiteId, SiteEntry> sites_;
  std::map<std::string, SiteId> names_;
  std::map<ConnectionId, Place> places_;
  Instant none_silent_before_ = Instant::min();  // Spares Silent a pass over all ranks.
  std::optional<Instant> called_at_;             // The last call of Silent.
};

}  // namespace headwater::regional
