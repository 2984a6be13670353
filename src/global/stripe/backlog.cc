#include "global/stripe/backlog.h"

#include <algorithm>

#include "base/convert.h"

namespace headwater {
namespace {

// Any hub may lack a step this recent.
constexpr std::uint64_t kRecentVersions = 3;
// Shares take a second to change, so they don't follow each short pause.
constexpr Duration kLinger = std::chrono::seconds(2);
// A loan from a machine of the region begins within this time.
constexpr Duration kTimeToBorrow = std::chrono::seconds(1);

}  // namespace

void Backlog::Admit(std::vector<WantedPayload>& wanted) {
  const auto is_deep = [this](const WantedPayload& each) { return IsDeep(each.id); };
  if (std::ranges::none_of(wanted, is_deep)) return deep_since_.reset();
  if (!deep_since_) deep_since_ = context_.now();
  const ClusterConfig& config = context_.config;
  const bool has_copies = config.regions[context_.self].machines.size() > config.stripes;
  if (has_copies && context_.now() < *deep_since_ + kTimeToBorrow) {
    for (WantedPayload& each : wanted) each.later = is_deep(each);
  } else {
    fetching_until_ = context_.now() + kLinger / 4;
  }
}

void Backlog::OnAsked(const proto::WantShards& want) {
  const Archive::Entry* entry = archive_.Find(FromProto(want.name()));
  if (want.live() || want.limping()) return;
  if (entry == nullptr || !entry->sealed || !IsDeep(entry->id)) return;
  // The next request comes only when a shard has arrived, and a large one takes seconds.
  const double shard_s = static_cast<double>(entry->sealed->bytes) / entry->id.shards /
                         context_.wan.link().bytes_per_s;
  serving_until_ = context_.now() + kLinger + FromSeconds(shard_s);
}

void Backlog::OnAgreement(const proto::AgreementMessage& message) {
  if (message.fetch().stored() && message.fetch().count() > 0)
    serving_until_ = std::max(serving_until_, context_.now() + kLinger);
  if (!message.entries().stored().empty()) fetching_until_ = context_.now() + kLinger / 4;
}

void Backlog::Describe(proto::StripeReport& report) const {
  if (context_.now() < serving_until_) report.set_backlog(proto::StripeReport::SERVING);
  if (context_.now() < fetching_until_) report.set_backlog(proto::StripeReport::FETCHING);
}

bool Backlog::IsDeep(const PayloadId& payload) const {
  return payload.kind == PayloadKind::kCheckpoint ||
         payload.version + kRecentVersions < context_.book.version();
}

}  // namespace headwater
