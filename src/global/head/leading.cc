#include "global/head/leading.h"

#include <algorithm>

#include "base/convert.h"

namespace headwater {
namespace {

using namespace std::chrono_literals;

constexpr Duration kAttestWhenIdle = 1s;
constexpr Duration kAttestAtLast = 10s;
// More versions than a leader falls behind before it is found to be far behind, with the defaults.
constexpr std::size_t kAgreedKept = 64;

}  // namespace

bool Leading::Advance(const Own& own) {
  if (!agreement_.leading()) {
    coordinator_.reset();
    return false;
  }
  const bool begins = !coordinator_ || coordinator_->ballot() != agreement_.ballot();
  if (begins) {
    coordinator_.emplace(context_.config, context_.ledger, agreement_.ballot(),
                         SlicePlan(agenda_.owners().begin(), agenda_.owners().end()),
                         context_.now(), agenda_.ballot());
    coordinator_->Inherit(agenda_);
  }
  Coordinator& coordinator = coordinator_.value();
  if (own.leaving) coordinator.WindDown(context_.self);
  coordinator.MindRoutes(context_.self, context_.now());
  CarryOut(coordinator.Advance(agreement_.can_propose(), context_.now()), own);
  return begins;
}

void Leading::CarryOut(Coordinator::Effects effects, const Own& own) {
  for (const std::string& event : effects.events) context_.log.warn("{}", event);
  for (auto& [to, agenda] : effects.agendas) send_(to, std::move(agenda));
  if (effects.successor) {
    context_.log.info("handing over to {}", context_.config.regions[*effects.successor].name);
    agreement_.HandOver(*effects.successor);
  }
  if (effects.voters)
    effects.proposal = agreement_.ChangeTo(effects.voters->voters, effects.voters->heads);
  if (!effects.successor && agreement_.can_propose()) {
    Attest(own, effects.proposal);
    coordinator_.value().AddData(effects.proposal, arrears_, context_.now());
  }
  if (!effects.proposal) return;
  effects.proposal->set_time_s(unix_time_s_());
  agreement_.Propose(*std::move(effects.proposal), context_.now());
}

void Leading::OnReport(RegionId from, const proto::Report& report) {
  if (!coordinator_) return;
  coordinator_->OnReport(from, report, context_.now());
  for (const Attestation& agreed : coordinator_->agreed_lately()) {
    if (agreed_.empty() || agreed.version.number > agreed_.back().version.number)
      agreed_.push_back(agreed);
  }
  while (agreed_.size() > kAgreedKept) agreed_.pop_front();
}

bool Leading::OnOwnReport(const proto::Report& report) {
  if (coordinator_) coordinator_->OnReport(context_.self, report, context_.now());
  return coordinator_.has_value();
}

// Reports pass over some versions, so a leader that keeps up goes by those that it has applied.
std::vector<Attestation> Leading::Attestable(const Own& own) const {
  const std::uint64_t first = context_.ledger.tip().attested;
  if (const std::optional<Attestation> newest = coordinator_.value().DigestOfTheFew(context_.now());
      newest && newest->version.number >= first) {
    return {*newest};
  }
  std::vector<Attestation> versions = lockstep_.Matched(first);
  const bool far_behind =
      !own.has_all_stripes || std::ranges::count(agenda_.far_behind(), context_.self) > 0;
  // A restore must not wait for a leader that is behind to compute it too.
  if (!far_behind && (own.current || !coordinator_.value().awaits_digest())) return versions;
  for (const Attestation& agreed : agreed_) {
    if (agreed.version.number >= (versions.empty() ? first : versions.back().version.number + 1) &&
        agreed.version.number <= context_.ledger.version()) {
      versions.push_back(agreed);
    }
  }
  return versions;
}

// Digests ride on the next manifest. They get one of their own if none is in sight, since a hub
// that has loaded a checkpoint may be waiting for them.
void Leading::Attest(const Own& own, std::optional<proto::Manifest>& proposal) {
  const std::vector<Attestation> versions = Attestable(own);
  if (versions.empty()) {
    attest_since_ = context_.now();
    return;
  }
  const Duration patience = agenda_.cuts().empty() ? kAttestWhenIdle : kAttestAtLast;
  const bool due =
      coordinator_.value().awaits_digest() || context_.now() - attest_since_ >= patience;
  if (!proposal && !due) return;
  if (!proposal) proposal.emplace();
  for (const Attestation& version : versions) *proposal->add_attested() = ToProto(version);
  attest_since_ = context_.now();
}

}  // namespace headwater
