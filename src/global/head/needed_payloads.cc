#include "global/head/needed_payloads.h"

#include "base/convert.h"
#include "ledger/parts.h"

namespace headwater {
namespace {

constexpr Duration kAskLasts = std::chrono::seconds(1);

}  // namespace

bool NeededPayloads::Hold(const proto::Manifest& manifest) {
  if (const auto layout = context_.ledger.layout()) {
    return Hold(manifest.payload(), manifest.version(), layout->shards(),
                manifest.restore().from());
  }
  const Result<Layout> proposed = Layout::Of(FromProto(manifest.model()));
  return proposed.ok() && Hold(manifest.payload(), manifest.version(), proposed->shards());
}

bool NeededPayloads::Hold(const proto::PayloadRef& payload, VersionNumber version,
                          std::uint32_t shards, std::uint64_t restores) {
  const std::uint32_t stripes = context_.config.stripes;
  if (shards < stripes || !HasParts(payload, stripes)) return false;
  const auto [found, added] = needs_.try_emplace(FromProto(payload.name()));
  Need& need = found->second;
  if (added) {
    *need.whole.mutable_part() = payload;
    need.whole.set_version(version);
    need.whole.set_shards(shards);
    need.whole.set_restores(restores);
    need.since_course = orders_.next_serial();
  }
  need.asked_at = context_.now();
  return reports_.Hold(payload, need.since_course);
}

void NeededPayloads::Describe(proto::Course& course) {
  std::erase_if(needs_, [this](const auto& named) {
    return context_.now() - named.second.asked_at > kAskLasts ||
           named.second.whole.version() <= context_.ledger.version();
  });
  for (const auto& [name, need] : needs_) *course.add_needed() = need.whole;
}

}  // namespace headwater
