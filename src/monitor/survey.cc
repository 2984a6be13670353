#include "monitor/survey.h"

#include <algorithm>

#include "monitor/summary.h"

namespace headwater {
namespace {

constexpr Duration kShortestGap = std::chrono::milliseconds(200);
// For this long, one survey's outcome says what to expect of the next.
constexpr Duration kMemory = std::chrono::seconds(10);
constexpr std::size_t kMostHops = 7;
constexpr char kBodyTag = proto::SurveyMessage::kBodyFieldNumber << 3 | 2;

}  // namespace

bool Survey::Owns(std::string_view message) { return message.starts_with(kBodyTag); }

void Survey::SetBudget(double bytes_per_s, Instant now) {
  const double earned = kBudgetShare * bytes_per_s * ToSeconds(now - refilled_at_.value_or(now));
  refilled_at_ = now;
  asking_bytes_ = std::min(asking_bytes_ + earned, kBurstBytes);
  replying_bytes_ = std::min(replying_bytes_ + earned, kBurstBytes);
}

// The longest route passes every far peer.
void Survey::SetRoutes(const MeshReport& mesh) {
  const std::size_t hops = mesh.relayed.empty() ? 1 : 2 + mesh.far.size();
  patience_ = kPatience * static_cast<int>(std::min(hops, kMostHops));
}

std::optional<std::string> Survey::Begin(const std::vector<RegionId>& peers, bool every_site,
                                         Instant now) {
  const bool fresh = serial_ > 0 && (now - asked_at_ < kShortestGap || !settled(now));
  if ((fresh && (every_site_ || !every_site)) || asking_bytes_ <= 0) return std::nullopt;

  std::map<RegionId, Peer> asked;
  for (const RegionId region : peers) {
    const auto before = peers_.find(region);
    Peer& peer = asked[region];
    if (before != peers_.end() && now - asked_at_ < kMemory) peer = std::move(before->second);
    const bool missed =
        before != peers_.end() && now - asked_at_ < kMemory && !fresh && !peer.heard;
    peer.awaited = !missed && !peer.late;
    // A late peer is shown by its previous reply.
    if (!std::exchange(peer.late, false)) peer.heard.reset();
  }
  peers_ = std::move(asked);
  asked_at_ = now;
  every_site_ = every_site;
  asking_bytes_ -= kOverheadBytes * static_cast<double>(peers.size());

  proto::SurveyMessage message;
  message.mutable_body()->set_serial(++serial_);
  message.mutable_body()->set_every_site(every_site);
  return message.SerializeAsString();
}

void Survey::OnReply(RegionId from, const proto::SurveyMessage::Body& reply, Instant now) {
  const auto peer = peers_.find(from);
  if (peer == peers_.end() || !IsValid(reply.reply())) return;
  asking_bytes_ -= static_cast<double>(reply.ByteSizeLong()) + kOverheadBytes;
  peer->second.heard = {reply.reply(), now};
  peer->second.late = reply.serial() != serial_ || now - asked_at_ >= patience_;
  peer->second.awaited = peer->second.awaited && reply.serial() != serial_;
}

std::string Survey::Reply(const proto::SurveyMessage::Body& question, proto::HubSummary own) {
  const auto affordable = [&] {
    return static_cast<double>(own.ByteSizeLong()) <= replying_bytes_;
  };
  if (!question.every_site() || !affordable()) KeepTroubledSites(own, kTroubledSites);
  if (!affordable()) own.clear_batches();
  if (!affordable()) own.clear_sites();
  for (const proto::SiteBatches& site : own.batches()) {
    replying_bytes_ -= static_cast<double>(site.ByteSizeLong()) + 3;
  }
  for (const proto::SiteSummary& site : own.sites()) {
    replying_bytes_ -= static_cast<double>(site.ByteSizeLong()) + 3;  // With its tag and length.
  }
  proto::SurveyMessage message;
  message.mutable_body()->set_serial(question.serial());
  *message.mutable_body()->mutable_reply() = std::move(own);
  return message.SerializeAsString();
}

bool Survey::settled(Instant now) const {
  return now - asked_at_ >= patience_ ||
         std::ranges::none_of(peers_, [](const auto& peer) { return peer.second.awaited; });
}

const Survey::Heard* Survey::heard(RegionId region) const {
  const auto peer = peers_.find(region);
  if (peer == peers_.end()) return nullptr;
  const std::optional<Heard>& heard = peer->second.heard;
  return heard ? &*heard : nullptr;
}

}  // namespace headwater
