#include "global/leader/hub_roster.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "agreement/quorum.h"
#include "base/convert.h"

namespace headwater {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSilence = 1800ms;
constexpr Duration kTimeToReport = 800ms;
constexpr Duration kOwnStall = 500ms;
constexpr Duration kGoneAfter = 5s;
constexpr double kUnknownStepS = 0.25;
constexpr std::size_t kDigestsKept = 8;

bool Sensible(float value) { return std::isfinite(value) && value >= 0; }

bool WellFormed(RegionId region, const proto::Report& report) {
  return Sensible(report.bytes_per_s()) && Sensible(report.uptime_s()) &&
         (!report.has_regions() || report.regions() > region) &&
         std::ranges::all_of(report.deltas(), [region](const proto::DeltaHeader& delta) {
           return delta.id().region() == region && Sensible(delta.seconds()) &&
                  Sensible(delta.steps()) && Sensible(delta.drift()) &&
                  std::isfinite(delta.alignment()) && Sensible(delta.length()) &&
                  delta.length() < 1e9;
         });
}

// Puts back what a ReportPacer has left out, as far as another report of that process has it.
void FillIn(const proto::Report& from, proto::Report& report) {
  if (from.offer().has_model() && report.has_offer() && !report.offer().has_model() &&
      FromProto(from.offer().payload().name()) == FromProto(report.offer().payload().name())) {
    *report.mutable_offer() = from.offer();
  }
  for (proto::DeltaHeader& delta : *report.mutable_deltas()) {
    for (const proto::DeltaHeader& known : from.deltas()) {
      if (!delta.lacks_tally() || known.lacks_tally() ||
          FromProto(known.id()) != FromProto(delta.id()))
        continue;
      *delta.mutable_tally() = known.tally();
      delta.clear_lacks_tally();
    }
  }
}

}  // namespace

HubRoster::HubRoster(const ClusterConfig& config, Instant now, Ballot former)
    : config_(config),
      replicas_(config.voters().list()),
      members_(config.regions.size()),
      started_at_(now),
      now_(now),
      clock_(now, kOwnStall) {
  if (former != 0) former_leader_ = replicas_[paxos::Quorum(replicas_).OwnerOf(former)];
}

bool HubRoster::Take(RegionId region, const proto::Report& report, Instant now) {
  SetTime(now);
  Member& member = members_[region];
  const bool same_process = report.nonce() == member.report.nonce();
  if (!WellFormed(region, report)) return false;
  if (same_process && report.serial() <= member.report.serial()) {
    FillIn(report, member.report);  // Small reports overtake large ones.
    return false;
  }
  const proto::Report last = std::exchange(member.report, report);
  if (same_process) FillIn(last, member.report);
  member.heard_at = clock_.now();
  member.really_heard_at = now;
  for (const proto::DeltaHeader& delta : report.deltas()) {
    if (delta.withdrawn() || FromProto(delta.id()) <= member.newest_delta) continue;
    member.newest_delta = FromProto(delta.id());
    if (ValidWanBits(delta.bits())) {
      member.bytes_per_bit = static_cast<double>(delta.bytes()) / delta.bits();
    }
    const double seconds = std::max(1e-6F, delta.seconds());
    member.step_s = {seconds / std::max(1.0F, delta.steps()),
                     member.step_s[0] > 0 ? member.step_s[0] : kUnknownStepS};
    member.tokens_per_s = {static_cast<double>(delta.tokens()) / seconds, member.tokens_per_s[0]};
  }
  if (report.has_applied() && report.voting()) {
    for (const proto::Version& earlier : report.computed())
      CompareDigests(region, AttestationOf(earlier));
    CompareDigests(region, AttestationOf(report.applied()));
  }
  return !same_process;
}

void HubRoster::SetTime(Instant now) {
  members_.resize(config_.regions.size());
  // Time for which the leader didn't run, or was itself cut off, says nothing about the others.
  const auto voices = std::ranges::count_if(replicas_, [this](RegionId region) {
    return region < size() && now_ - members_[region].really_heard_at < kTimeToReport;
  });
  if (static_cast<std::size_t>(voices) <= replicas_.size() / 2) clock_.Skip(now);
  clock_.Advance(now);
  now_ = now;
  const std::uint32_t least = RegionsToKnow();
  known_to_all_ = size();
  for (RegionId region = 0; region < size(); ++region) {
    if (heard(region) && known_to(region) >= least)
      known_to_all_ = std::min(known_to_all_, known_to(region));
  }
}

std::uint32_t HubRoster::known_to(RegionId region) const {
  return report(region).has_regions() && !removed(region) ? report(region).regions() : size();
}

// Up to the last one that is heard and takes part, unless the majority needs a voter that lacks it.
std::uint32_t HubRoster::RegionsToKnow() const {
  for (std::uint32_t count = size(); count > 0; --count) {
    const RegionId last = count - 1;
    if (!heard(last) || removed(last) || (count > granted_ && !config_.voters().has(last)))
      continue;
    const auto voters = std::ranges::count_if(replicas_, [&](RegionId region) {
      return region < count && heard(region) && known_to(region) >= count &&
             report(region).voting() && !report(region).disk_failing();
    });
    if (std::cmp_greater(voters, replicas_.size() / 2)) return count;
  }
  return 0;
}

bool HubRoster::settled() const {
  // A leader is usually new because the last one is gone. If that is heard, as after an outage, the
  // last hub to report is only a little further away.
  const bool one_is_gone = !former_leader_ || !live(*former_leader_);
  const auto hubs = std::ranges::count(config_.regions, false, &RegionConfig::removed);
  const auto expected = static_cast<std::size_t>(hubs - (hubs > 2 && one_is_gone ? 1 : 0));
  return now_ - started_at_ >= kTimeToReport || live_regions().size() >= expected;
}

bool HubRoster::live(RegionId region) const {
  if (region >= known_to_all_ || known_to(region) < known_to_all_) return false;
  // A run's only replica goes on by itself when it loses the others.
  const bool cut_off = report(region).stripe_cut_off() && replicas_ != std::vector{region};
  return heard(region) && !cut_off;
}

bool HubRoster::speaks(RegionId region, Instant now) const {
  return now - members_[region].really_heard_at < kSilence;
}

Duration HubRoster::silence(RegionId region, Instant now) const {
  return now - std::max(members_[region].really_heard_at, started_at_);
}

bool HubRoster::gone(RegionId region) const {
  return removed(region) &&
         clock_.now() - members_[region].heard_at.value_or(Duration()) > kGoneAfter;
}

bool HubRoster::heard(RegionId region) const {
  const Member& member = members_[region];
  return member.heard_at && clock_.now() - *member.heard_at < kSilence;
}

std::vector<RegionId> HubRoster::live_regions() const {
  std::vector<RegionId> regions;
  for (RegionId region = 0; region < size(); ++region) {
    if (live(region)) regions.push_back(region);
  }
  return regions;
}

std::vector<RegionId> HubRoster::heard_regions() const {
  std::vector<RegionId> regions;
  for (RegionId region = 0; region < size(); ++region) {
    if (heard(region)) regions.push_back(region);
  }
  return regions;
}

HubFacts HubRoster::facts(RegionId region) const {
  const Member& member = members_[region];
  const proto::Report& said = member.report;
  return {.live = live(region),
          .process = said.nonce(),
          .uptime_s = said.uptime_s(),
          .votes = said.voting(),
          .leaving = said.leaving() || removed(region),
          .current = said.current(),
          .applied_version = said.applied().number(),
          .bytes_per_s = std::max(1.0F, said.bytes_per_s()),
          .no_route = said.no_route(),
          .bytes_per_bit = member.bytes_per_bit,
          .step_s = std::ranges::min(member.step_s),
          .tokens_per_s = std::ranges::max(member.tokens_per_s),
          .working = said.working(),
          .has_work = said.has_open_base()};
}

void HubRoster::CompareDigests(RegionId region, const Attestation& applied) {
  if (agreed_ && applied.version.number <= agreed_->version.number) return;
  auto& by_region = digests_[applied.version.number];
  by_region[region] = applied;
  std::size_t in_weights = 0;
  std::size_t in_both = 0;
  for (const auto& [voter, computed] : by_region) {
    if (computed.version != applied.version) continue;
    ++in_weights;
    if (computed.momentum == applied.momentum) ++in_both;
  }
  const std::size_t half = replicas_.size() / 2;
  if (in_weights > half)
    agreed_ = agreed_lately_.emplace_back(in_both > half ? applied : Attestation{applied.version});
  if (agreed_lately_.size() > kDigestsKept) agreed_lately_.pop_front();
  if (digests_.size() > kDigestsKept) digests_.erase(digests_.begin());
}

}  // namespace headwater
