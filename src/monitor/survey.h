// Asks the other hubs for their state, only when somebody looks. A pure state machine.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "headwater/types.h"
#include "mesh/mesh_report.h"
#include "proto/status.pb.h"

namespace headwater {

class Survey {
 public:
  // Of the budget, for its own surveys, and as much again for sites' lines in its replies.
  static constexpr double kBudgetShare = 0.0025;
  static constexpr double kBurstBytes = 64e3;
  // What a small message costs on the wire beyond its bytes: frame, TLS, TCP, IP and an ACK.
  static constexpr double kOverheadBytes = 150;
  static constexpr Duration kPatience = std::chrono::milliseconds(600);  // For each hop.
  static constexpr int kTroubledSites = 6;

  struct Heard {
    proto::HubSummary hub;
    Instant at;
  };

  // Whether a message of the mesh is a survey's. It costs no parse.
  static bool Owns(std::string_view message);

  void SetBudget(double bytes_per_s, Instant now);
  void SetRoutes(const MeshReport& mesh);
  [[nodiscard]] Duration patience() const { return patience_; }

  // The question to send to each of `peers`. Empty if the last survey must do: it has only just
  // been made, or surveys have had their share of the link.
  std::optional<std::string> Begin(const std::vector<RegionId>& peers, bool every_site,
                                   Instant now);
  void OnReply(RegionId from, const proto::SurveyMessage::Body& reply, Instant now);
  // `own` lists every site.
  std::string Reply(const proto::SurveyMessage::Body& question, proto::HubSummary own);

  // Whether no reply is worth waiting for. A peer that missed the last survey isn't.
  [[nodiscard]] bool settled(Instant now) const;
  // Null for a peer that is silent.
  [[nodiscard]] const Heard* heard(RegionId region) const;

 private:
  struct Peer {
    std::optional<Heard> heard;
    bool awaited = false;
    bool late = false;  // It answers, but only after the survey has settled.
  };

  std::map<RegionId, Peer> peers_;
  std::uint64_t serial_ = 0;
  bool every_site_ = false;
  Instant asked_at_;
  Duration patience_ = kPatience;
  std::optional<Instant> refilled_at_;
  double asking_bytes_ = kBurstBytes;
  double replying_bytes_ = kBurstBytes;
};

}  // namespace headwater
