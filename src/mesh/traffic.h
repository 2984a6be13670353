// Every decision about a hub's WAN traffic, with no sockets and no clock.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "base/awake_clock.h"
#include "config/config.h"
#include "headwater/result.h"
#include "mesh/budget.h"
#include "mesh/credit.h"
#include "mesh/handshake_budget.h"
#include "mesh/inbound_session.h"
#include "mesh/link_estimator.h"
#include "mesh/mesh_report.h"
#include "mesh/outbound_session.h"
#include "mesh/outbox.h"
#include "mesh/path_judge.h"
#include "mesh/routes.h"
#include "mesh/tcp_socket.h"
#include "mesh/wan.h"

namespace headwater {

// Which of a peer's connections a frame goes on.
enum class Path {
  kControl,
  kBulk,   // Any bulk connection that has room.
  kReply,  // The connection of the peer's own session that it last used.
};

// What Traffic asks of the sockets. None of these may call it back.
class Carrier {
 public:
  virtual ~Carrier() = default;

  [[nodiscard]] virtual bool HasRoom(RegionId peer, Path path) const = 0;
  // Requires room. `owner` keeps `body` alive.
  virtual void Carry(RegionId peer, Path path, wire::Frame frame, Blob owner, ByteView body) = 0;
  virtual void Deliver(Item item) = 0;
};

// An outbound session carries this hub's data to a peer, and an inbound one the peer's to this hub.
// Call Advance before the other methods, and Pump after them.
class Traffic {
 public:
  Traffic(const ClusterConfig& config, RegionId self, Carrier& carrier, Instant now);

  // The list of regions only grows.
  void Reconfigure(const ClusterConfig& config);
  // As in Wan.
  void SetShare(double share);
  // As in Mesh. Peers hear of a new one at once.
  void SetRank(std::uint64_t rank);
  void Charge(double bytes) { egress_.Spend(bytes); }
  // Finds out whether the peer still answers, and its rank.
  void CheckOn(RegionId peer);

  void Advance(Instant now);
  // A timer fired this late. So much of any delay or silence is this process's own doing.
  void NoteLag(Duration lag);
  // Sends what may go now.
  void Pump();

  // Returns false if the item was dropped for lack of space.
  bool Add(Item item) { return outbox_.Add(std::move(item), now_); }
  void Cancel(std::uint64_t group) { outbox_.Cancel(group); }
  void Reorder(std::uint64_t group, std::uint64_t order) { outbox_.Reorder(group, order, now_); }

  void OpenOutbound(RegionId peer, std::uint32_t session, Duration round_trip);
  void CloseOutbound(RegionId peer);
  void OpenInbound(RegionId peer, std::uint32_t session);
  void CloseInbound(RegionId peer);

  // A frame on the inbound session. After an error, close that session.
  Status OnFrame(RegionId peer, const wire::Frame& frame, Bytes body);
  // A frame on the outbound session.
  void OnReply(RegionId peer, const wire::Frame& frame, Path path);

  // Takes the kernel's counters for each peer's two sessions, every kPollGap. Returns the peers
  // whose two sessions are to be closed.
  struct PeerUse {
    WireUse outbound;
    WireUse inbound;
    WireUse control;  // The part of both that is their control connections'.
  };
  struct Ending {
    RegionId peer;
    const char* cause;
  };
  std::vector<Ending> Poll(std::span<const PeerUse> uses);

  // Bytes that no frame accounts for.
  void Charge(double out_bytes, double in_bytes);
  HandshakeBudget& handshakes() { return handshakes_; }
  // Whether a handshake may begin. If not, ask again soon.
  bool AdmitHandshake();

  // Whether Pump has work that only time holds back.
  [[nodiscard]] bool waiting() const;
  // How soon Pump is then due again.
  [[nodiscard]] Duration nap() const { return egress_.nap(); }
  [[nodiscard]] LinkState link() const;
  // An equal share.
  [[nodiscard]] double budget_bytes_per_s() const { return peers_[self_].budget_bytes_per_s; }
  // All but the refusals.
  [[nodiscard]] MeshReport report() const;
  [[nodiscard]] std::uint64_t chunk_bytes(RegionId peer) const;
  // How many bulk connections the outbound session should have.
  [[nodiscard]] std::size_t bulk_connections(RegionId peer) const;

  static constexpr Duration kPollGap = std::chrono::milliseconds(40);

 private:
  struct Peer {
    double budget_bytes_per_s = 0;
    std::optional<OutboundSession> out;
    std::optional<InboundSession> in;
    PathJudge path;
    // A small message that is packed, and waits for room for all of its bytes. Nothing passes it.
    std::optional<Outgoing> held;
  };

  void Meter(std::span<const PeerUse> uses, Duration elapsed);

  void ShunLossyPaths(std::vector<Ending>& endings);

  void SendChunks();
  void SendHeld(RegionId peer);
  void Send(Outgoing next);
  [[nodiscard]] bool AllowsMessage(RegionId peer, std::uint64_t bytes) const;
  [[nodiscard]] std::uint64_t held_bytes(RegionId peer) const;
  [[nodiscard]] std::uint64_t backlog_bytes(RegionId peer) const;
  // A frame's own bytes, and those of one packet's header, which the next poll would count late.
  void SpendOnFrame(std::uint64_t bytes);
  [[nodiscard]] std::uint64_t Room(RegionId peer, bool small_message) const;
  void UpdateAsks();
  void SendAsks();
  void SendPing(RegionId peer, Path path);
  void Probe();
  void AdvertiseCuts();
  void Emit(RegionId peer, Path path, wire::Frame frame, Blob owner = nullptr, ByteView body = {});
  void OnFeedback(RegionId peer, const wire::Feedback& feedback, bool probe);

  void OnReach(RegionId peer, const wire::Reach& reach);
  Status OnChunk(RegionId peer, const wire::Chunk& chunk, Bytes body);
  // Returns how much later than usual the frame came, if that can be told.
  std::optional<Duration> NoteDelay(RegionId peer, const wire::Frame& frame, bool probe);
  void SendFeedback();
  [[nodiscard]] bool MayReply(RegionId peer) const;
  void Reply(RegionId peer, wire::Frame frame);
  void Annotate(RegionId peer, wire::Frame& frame);

  RegionId self_;
  std::uint32_t stripes_;
  double lent_ = 1;  // Its share of the budget, in equal shares.
  std::uint64_t rank_ = 0;
  Carrier& carrier_;
  Instant start_;
  Instant now_;
  AwakeClock awake_{now_};
  std::vector<Peer> peers_;  // By region, so one is unused.
  std::uint64_t max_queue_bytes_;
  Budget egress_;
  Budget ingress_;
  HandshakeBudget handshakes_;
  LinkEstimator estimator_;
  Granter granter_;
  Routes routes_;
  PeerOutbox outbox_;
  MeshReport report_;               // Only its counters.
  std::uint64_t unsent_bytes_ = 0;  // In the kernel, at the last poll.
  std::uint64_t all_held_bytes_ = 0;
  std::uint64_t prepaid_header_bytes_ = 0;
  Duration lag_{};  // A moving average.
  Instant polled_at_;
  Instant probed_at_;
  RegionId probed_ = 0;
  Instant advertise_at_;
  bool cuts_changed_ = false;  // Those of some peer, since the last poll.
};

}  // namespace headwater
