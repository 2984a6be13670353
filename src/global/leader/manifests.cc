#include "global/leader/manifests.h"

#include <algorithm>
#include <functional>
#include <set>

#include "base/convert.h"
#include "base/median.h"
#include "global/leader/appraisal.h"
#include "global/leader/beat.h"
#include "global/leader/update_rule.h"
#include "ledger/drains.h"
#include "work/allowance.h"
#include "work/cutback.h"

namespace headwater {
namespace {

proto::Judgement& AddJudgement(const proto::DeltaHeader& delta, proto::Manifest& manifest) {
  proto::Judgement& judgement = *manifest.add_judgements();
  *judgement.mutable_delta() = delta.id();
  judgement.set_base(delta.base());
  judgement.set_tokens(delta.tokens());
  *judgement.mutable_tally() = delta.tally();
  return judgement;
}

TypicalDelta TypicalOf(std::span<const proto::DeltaHeader> deltas) {
  const auto median = [deltas](auto field) {
    std::vector<double> values;
    for (const proto::DeltaHeader& delta : deltas) values.push_back(std::invoke(field, delta));
    return LowerMedian(std::move(values));
  };
  return {.drift = median(&proto::DeltaHeader::drift),
          .steps = median(&proto::DeltaHeader::steps),
          .alignment = median(&proto::DeltaHeader::alignment),
          .step_size = median([](const proto::DeltaHeader& delta) { return delta.tally().size(); }),
          .step_s = median(&proto::DeltaHeader::step_seconds)};
}

}  // namespace

proto::Manifest StepManifest(const OpenCut& cut, proto::PayloadRef step,
                             const proto::Drift& drift) {
  proto::Manifest manifest;
  *manifest.mutable_payload() = std::move(step);
  manifest.set_version(cut.cut().version());
  for (const proto::DeltaHeader& delta : cut.deltas()) {
    const float share = cut.cut().shares(manifest.judgements_size());
    proto::Judgement& judgement = AddJudgement(delta, manifest);
    judgement.set_applied(true);
    judgement.set_share(share);
    judgement.set_size(delta.drift());
    judgement.set_steps(delta.steps());
    if (IsCutBack(delta.cutback())) *judgement.mutable_cutback() = delta.cutback();
    if (delta.cutback().has_discount()) {
      judgement.set_trained_from(delta.base());
      judgement.set_base(manifest.version() - 1);
    }
  }
  manifest.set_steps(NewStepsIn(cut.deltas(), {cut.cut().shares().data(), cut.deltas().size()}));
  *manifest.mutable_rule() = cut.cut().rule();
  // An outage says nothing of the usual version.
  *manifest.mutable_drift() =
      manifest.rule().outage() > 0 ? drift : FollowDrift(drift, TypicalOf(cut.deltas()));
  return manifest;
}

std::optional<proto::Judgement::Cause> CauseToRefuse(const proto::DeltaHeader& delta,
                                                     const Ledger& ledger, VersionNumber parent,
                                                     std::uint64_t max_staleness) {
  if (delta.base() < ledger.tip().restored_at) return proto::Judgement::RESTORED;
  if (delta.withdrawn()) return delta.cause();
  if (IsFrozen(ledger.drains(), delta.id().region())) return proto::Judgement::FROZEN;
  if (delta.has_allowed() && !FromProto(delta.extent()).Fits(FromProto(delta.allowed())))
    return proto::Judgement::DIVERGED;
  if (ledger.quarantines().At(delta.id().region()) == proto::Quarantine::ORDERED) {
    return proto::Judgement::QUARANTINED;
  }
  // A leader's ledger has every version that any hub has shown, so a later one is another
  // history's.
  if (delta.base() >= ledger.tip().versions || HasTooOldWork(delta, parent, max_staleness)) {
    return proto::Judgement::STALE;
  }
  return std::nullopt;
}

void AddRefusals(RegionId region, const proto::Report& report, const Ledger& ledger,
                 std::uint64_t max_staleness, proto::Manifest& manifest) {
  const RegionStanding standing = ledger.standing(region);
  DeltaId next{region, standing.incarnation, standing.judged + 1};
  for (const proto::DeltaHeader& delta : report.deltas()) {
    const auto cause = CauseToRefuse(delta, ledger, ledger.version().value_or(0), max_staleness);
    if (FromProto(delta.id()) != next || !cause || delta.lacks_tally()) continue;
    AddJudgement(delta, manifest).set_cause(*cause);
    ++next.sequence;
  }
}

void AddGrant(RegionId region, const proto::Report& report, const Ledger& ledger,
              proto::Manifest& manifest) {
  const RegionStanding standing = ledger.standing(region);
  // Naming the incarnation makes a dead process's delayed request fail.
  if (report.nonce() != standing.nonce && report.wants_incarnation() == standing.incarnation + 1) {
    proto::Grant& grant = *manifest.add_grants();
    grant.set_region(region);
    grant.set_incarnation(report.wants_incarnation());
    grant.set_nonce(report.nonce());
  }
}

void AddConstants(const proto::Report& report, const Ledger& ledger, proto::Manifest& manifest) {
  const std::vector<TensorSpec> offered = ConstantsOf(FromProto(report.constants()));
  if (offered.empty() || !ledger.TakesConstants()) return;
  std::set<std::string_view> names;
  for (const TensorSpec& tensor : offered) names.insert(tensor.name);
  const auto is_offered = [&](const TensorSpec& tensor) { return names.contains(tensor.name); };
  if (std::ranges::any_of(ledger.constants(), is_offered)) return;
  *manifest.mutable_constants() = ToProto(offered);
}

void AddLinkUse(const HubRoster& roster, proto::Manifest& manifest) {
  for (const RegionId region : roster.live_regions()) {
    const std::uint32_t use = roster.report(region).link_use();
    if (use == 0) continue;
    manifest.mutable_link_use()->Resize(static_cast<int>(roster.size()), 0);
    manifest.set_link_use(static_cast<int>(region), use);
  }
}

void InheritQuarantines(const ClusterConfig& config, proto::Manifest& first) {
  for (const proto::Legacy::Member& member : first.legacy().quarantines()) {
    for (RegionId region = 0; region < config.regions.size(); ++region) {
      if (config.regions[region].name == member.region())
        *first.add_quarantines() = MakeQuarantine(region, member.site(), member.state());
    }
  }
}

void InheritLateQuarantines(const ClusterConfig& config, const Ledger& ledger,
                            proto::Manifest& manifest) {
  for (const proto::Grant& grant : manifest.grants()) {
    if (grant.incarnation() != 1 || !ledger.version()) continue;
    const proto::Manifest first = ledger.at(ledger.IndexOf(0));
    if (std::ranges::count(first.quarantines(), grant.region(), &proto::Quarantine::region) > 0)
      continue;
    for (const proto::Legacy::Member& member : first.legacy().quarantines()) {
      if (member.region() == config.regions[grant.region()].name &&
          ledger.quarantines().At(grant.region(), member.site()) == proto::Quarantine::NONE) {
        *manifest.add_quarantines() = MakeQuarantine(grant.region(), member.site(), member.state());
      }
    }
  }
}

void AddClosure(RegionId region, const Ledger& ledger, proto::Manifest& manifest) {
  const RegionStanding standing = ledger.standing(region);
  if (standing.nonce == 0) return;
  proto::Grant& grant = *manifest.add_grants();
  grant.set_region(region);
  grant.set_incarnation(standing.incarnation + 1);
}

}  // namespace headwater
