#include "global/head/step_feed.h"

#include "base/convert.h"
#include "base/digest.h"
#include "ledger/parts.h"

namespace headwater {
namespace {

proto::ChosenStep StepOf(const proto::Manifest& manifest, const proto::Digest& digest,
                         StripeId stripe, std::uint32_t stripes) {
  proto::ChosenStep step;
  step.set_version(manifest.version());
  *step.mutable_part() = PartOf(manifest.payload(), stripe);
  *step.mutable_rule() = manifest.rule();
  *step.mutable_checkpoint() = manifest.has_restore() ? step.part().name() : digest;
  step.set_restores(manifest.restore().from());
  // After `headwater restripe`, the ledger's digests are of other parts than the stripes have.
  if (manifest.has_restore() && !HasParts(manifest.payload(), stripes))
    step.mutable_part()->clear_digest();
  return step;
}

}  // namespace

StepFeed::StepFeed(const HeadContext& context) : context_(context), told_(context.config.stripes) {}

void StepFeed::OnReport(StripeId from, const proto::StripeReport& report) {
  for (const std::uint64_t version : report.wants_steps()) {
    if (version < context_.ledger.tip().versions) owed_[version].insert(from);
  }
}

void StepFeed::AddTo(std::span<proto::StripeOrders> batch) {
  const Ledger& ledger = context_.ledger;
  const std::uint64_t versions = ledger.tip().versions;
  const std::uint64_t first =
      versions - std::min(versions, RecentVersions(context_.config.checkpoint_every));
  for (StripeId stripe = 0; stripe < batch.size(); ++stripe) {
    const std::uint64_t told = std::exchange(told_[stripe], versions);
    if (told == 0 && versions > 0)
      *batch[stripe].mutable_model() = ToProto(ledger.layout()->tensors());
    for (std::uint64_t version = std::max(told, first); version < versions; ++version)
      owed_[version].insert(stripe);
  }
  std::erase_if(owed_, [&](const auto& owed) {
    const Result<std::string> bytes = ledger.ReadBytes(ledger.IndexOf(owed.first));
    if (!bytes.ok()) return false;
    const proto::Manifest manifest = ManifestOf(*bytes);
    const proto::Digest digest = ToProto(DigestOf(AsBytes(*bytes)));
    for (const StripeId stripe : owed.second)
      *batch[stripe].add_steps() = StepOf(manifest, digest, stripe, context_.config.stripes);
    return true;
  });
  lacks_entry_ = !owed_.empty();
}

}  // namespace headwater
