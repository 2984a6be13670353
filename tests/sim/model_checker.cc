#include "sim/model_checker.h"

#include <algorithm>
#include <cmath>

#include "base/convert.h"
#include "base/digest.h"
#include "sim/world.h"
#include "work/cutback.h"

namespace headwater::sim {
namespace {

constexpr double kLosslessBits = 32;
// Far above fp32's rounding, and far below a mark's effect at the smallest share.
constexpr double kTolerance = 1e-4;
constexpr double kFaded = 1e-4;  // Of a step, in M.
constexpr double kMostWeight = 1.6;
constexpr double kOutageSteps = 45;

// The rule of docs/guarantees.md, written apart from the product's.
void CheckAge(const proto::Judgement& judgement, const ClosedDelta& work, std::uint64_t version,
              std::uint64_t max_staleness, double missed_outage) {
  const auto most = static_cast<double>(max_staleness + 1);
  double discount = std::min(1.0, most / static_cast<double>(version - work.base));
  World::Require(discount >= 0.125, "a delta that is too old was applied");
  for (const auto& [base, age] : work.rebased) {
    discount =
        std::min(discount, static_cast<double>(age + 1) / static_cast<double>(version - base));
  }
  // Long work that missed the end of an outage is older by its length.
  const double if_long = most / (static_cast<double>(version - work.base) + missed_outage);
  if (missed_outage > 0 && work.steps > kOutageSteps && if_long < discount &&
      std::abs(judgement.cutback().discount() - if_long) < kTolerance) {
    discount = if_long;
  }
  if (discount == 1)
    return World::Require(!judgement.cutback().has_discount(), "a fresh delta was discounted");
  World::Require(std::abs(judgement.cutback().discount() - discount) < kTolerance &&
                     judgement.share() <= kMostWeight * discount + kTolerance,
                 "a stale delta was applied without its discount");
}

// But for its cutbacks, each token of a step has the same share. So no discount is only claimed.
void CheckShare(const proto::Judgement& judgement, const ClosedDelta& work,
                std::optional<double>& usual) {
  if (work.tokens == 0) return;
  const Cutback cutback = FromProto(judgement.cutback());
  const double in_full = judgement.share() / (cutback.discount * cutback.cap);
  const double for_token = in_full * work.steps / static_cast<double>(work.tokens);
  World::Require(std::abs(for_token / usual.value_or(for_token) - 1) < kTolerance,
                 "a delta's share is not that of its tokens and its cutbacks");
  usual = for_token;
}

// Only the end of a run or of an outage may pay out the momentum, as far as regions looked ahead.
// Any other carry only makes up for a change of the look-ahead.
void CheckCarry(const proto::OuterRule& rule, const proto::OuterRule& last) {
  if (rule.carry() == 0 && rule.outage() == 0 && rule.hold() == 0) return;
  if (!rule.closing() && rule.outage() == 0) {
    return World::Require(rule.carry() == last.look_ahead() - rule.look_ahead(),
                          "a change of the rule's constants moves the prediction");
  }
  // After a user's momentum, only by rounding.
  const bool stops_short = rule.closing() && last.momentum() != 0 &&
                           rule.carry() < last.look_ahead() &&
                           (last.hold() != 0 || rule.carry() > last.look_ahead() - kTolerance);
  World::Require((rule.carry() == last.look_ahead() || stops_short) && rule.momentum() == 0 &&
                     rule.rate() <= 1,
                 "the end of a run or an outage adds more than regions had trained from");
}

// A closing after the default rule carries the `least` that holds every step once. Of the rest of
// the look-ahead, it keeps as much as the work went along M, or as the sites' steps have shrunk.
double DueCarry(const proto::OuterRule& last, double least, const proto::Drift& drift) {
  const double shrunk = drift.recent() < drift.lasting() ? 1 - drift.recent() / drift.lasting() : 0;
  const double kept = std::min(1.0, std::max<double>(drift.alignment(), shrunk));
  return last.look_ahead() - (1 - kept) * std::max(0.0, last.look_ahead() - least);
}

// The end of an outage has a gain of 1, so it undoes no discount. Before their cutbacks its shares
// sum to 1, unless it holds the rest of only some of the `last` outage's work.
void CheckMean(const proto::Manifest& manifest, const Outage& last) {
  World::Require(manifest.rule().rate() == 1 && manifest.rule().momentum() == 0,
                 "the end of an outage has a gain");
  double total = 0;
  bool goes_on = false;
  std::set<RegionId> absent = last.regions;
  for (const proto::Judgement& judgement : manifest.judgements()) {
    if (!judgement.applied()) continue;
    const Cutback cutback = FromProto(judgement.cutback());
    total += judgement.share() / cutback.discount;
    const std::uint64_t base =
        judgement.has_trained_from() ? judgement.trained_from() : judgement.base();
    goes_on = goes_on || base < last.version;
    absent.erase(judgement.delta().region());
  }
  World::Require((goes_on && !absent.empty()) || std::abs(total - 1) < kTolerance,
                 "the end of an outage is not the mean of the regions' work");
}

}  // namespace

ModelChecker::ModelChecker(World& world, const ClusterConfig& config, const Ledger& chosen)
    : config_(config),
      chosen_(chosen),
      steps_(world),
      adopted_(config.regions.size()),
      contributed_(config.regions.size()) {}

void ModelChecker::OnOffered(const FirstWeights& first) {
  std::vector<Digest> parts;
  for (StripeId stripe = 0; stripe < config_.stripes; ++stripe) {
    const Range values = first.layout->StripeValues(stripe, config_.stripes);
    parts.push_back(
        first.layout->Stripe(stripe, config_.stripes).DigestOfModel(values.Of(*first.weights)));
  }
  offers_[parts.size() == 1 ? parts.front() : DigestOfParts(parts)].assign(first.weights->begin(),
                                                                           first.weights->end());
}

void ModelChecker::OnClosed(const DeltaId& id, const ClosedDelta& work,
                            std::span<const float> values) {
  World::Require(unjudged_.try_emplace(id, Delta{work, {values.begin(), values.end()}}).second,
                 "two deltas have one id");
}

void ModelChecker::OnJudged(const DeltaId& id, Verdict verdict) const {
  World::Require(verdict != Verdict::kPending && chosen_.Lookup(id) == verdict,
                 "a region was told a verdict that is not the ledger's");
}

void ModelChecker::OnComputed(const Version& version) {
  World::Require(version.number < weights_.size(), "a hub holds a version that is not chosen");
  World::Require(
      digests_.try_emplace(version.number, version.digest).first->second == version.digest,
      "one version has two digests");
}

void ModelChecker::OnAdopted(RegionId region, const Version& version,
                             std::span<const float> weights) {
  OnComputed(version);
  adopted_[region] = std::max(adopted_[region], version.number);
  World::Require(chosen_.layout()->DigestOfModel(weights) == version.digest,
                 "a version's digest is not that of its weights");
  const std::vector<double>& expected = weights_[version.number];
  // No codec rounds a buffer.
  const bool lossy = config_.wan_bits != kLosslessBits;
  for (std::size_t index = lossy ? chosen_.layout()->parameter_values() : 0; index < weights.size();
       ++index) {
    World::Require(
        std::abs(weights[index] - expected[index]) <= kTolerance * (1 + std::abs(expected[index])),
        "the weights don't hold each applied delta exactly once");
  }
}

// Each shard may be of any version from this one on.
void ModelChecker::OnSketched(RegionId region, const Version& version,
                              std::span<const float> sketch) {
  OnComputed(version);
  adopted_[region] = std::max(adopted_[region], version.number);
  if (config_.wan_bits != kLosslessBits) return;
  const auto most = static_cast<double>(config_.max_staleness + 1);
  double excess = 0;
  for (std::uint32_t shard = 0; shard < chosen_.layout()->shards(); ++shard) {
    const Range range = chosen_.layout()->shard(shard);
    double least = INFINITY;
    for (std::uint64_t number = version.number; number < weights_.size(); ++number) {
      const proto::OuterRule rule = chosen_.at(chosen_.IndexOf(number)).rule();
      const double pace =
          rule.rate() + rule.look_ahead() * std::sqrt(1 - std::pow(rule.momentum(), 2));
      // Once the momentum has ended, only a version's own move tells the pace.
      const bool is_plain = number > 0 && !chosen_.layout()->holds_buffers(shard) &&
                            !chosen_.at(chosen_.IndexOf(number)).has_restore() &&
                            rule.momentum() == 0 &&
                            chosen_.at(chosen_.IndexOf(number - 1)).rule().momentum() == 0;
      double own = 0;
      for (std::uint64_t at = range.first; at < range.end(); ++at) {
        const double weight = weights_[number][at];
        const double momentum = momenta_[number][at];
        const double moved = is_plain ? weight - weights_[number - 1][at] : pace * momentum;
        own += std::pow(sketch[at] - weight - rule.look_ahead() * momentum, 2) -
               std::pow(1.01 * most * moved, 2) - std::pow(kTolerance * weight, 2);
      }
      least = std::min(least, own);
    }
    excess += chosen_.layout()->holds_buffers(shard) ? std::max(least, 0.0) : least;
  }
  World::Require(excess <= 0, "a sketch is further from its version than S + 1 versions move");
}

void ModelChecker::FollowLedger() {
  while (followed_ < chosen_.size()) {
    const proto::Manifest manifest = chosen_.at(++followed_);
    const std::vector<double> step = TakeStep(manifest);
    FollowDrains(manifest);
    if (manifest.has_model()) {
      const auto offer = offers_.find(FromProto(manifest.payload().digest()));
      World::Require(offer != offers_.end(), "version 0 is not any site's weights");
      weights_.push_back(offer->second);
      momentum_.resize(offer->second.size());
    } else if (manifest.has_restore()) {
      weights_.push_back(weights_.at(manifest.restore().from()));
      momentum_ = momenta_.at(manifest.restore().from());
      unpaid_ = unpaid_at_.at(manifest.restore().from());
      restored_at_ = manifest.version();
      if (digests_.contains(manifest.restore().from()))
        digests_[restored_at_] = digests_[manifest.restore().from()];
    } else if (manifest.has_payload()) {
      Apply(step, manifest.rule());
    }
    if (manifest.has_payload()) last_rule_ = manifest.rule();
    unpaid_at_.resize(weights_.size(), unpaid_);
    momenta_.resize(weights_.size(), momentum_);
  }
}

// Only `resume` ends a freeze, and a restore freezes all that is drained.
void ModelChecker::FollowDrains(const proto::Manifest& manifest) {
  if (manifest.has_drained()) drained_ = manifest.drained();
  frozen_ = drained_ & (frozen_ | manifest.frozen() | (manifest.has_restore() ? drained_ : 0));
}

std::vector<double> ModelChecker::TakeStep(const proto::Manifest& manifest) {
  std::vector<double> step(momentum_.size());
  std::vector<double> writers(step.size());
  std::optional<double> usual_share;
  std::set<RegionId> regions;
  std::vector<StepChecker::Judged> deltas;
  for (const proto::Judgement& judgement : manifest.judgements()) {
    const auto judged = unjudged_.extract(FromProto(judgement.delta()));
    World::Require(!judged.empty(), "the ledger judges a delta that no region closed");
    const Delta& delta = judged.mapped();
    deltas.push_back({judged.key().region, judgement.share(), delta.values});
    if (!judgement.applied()) continue;
    World::Require(delta.work.base >= restored_at_, "work from before a restore was applied");
    World::Require((frozen_ >> judged.key().region) % 2 == 0, "a frozen region's work was applied");
    const bool missed =
        delta.work.base < outage_.version && !outage_.regions.contains(judged.key().region);
    CheckAge(judgement, delta.work, manifest.version(), config_.max_staleness,
             missed ? std::floor(outage_.length) : 0);
    CheckShare(judgement, delta.work, usual_share);
    World::Require(
        manifest.rule().outage() == 0 || delta.work.tokens == 0 || delta.work.steps > kOutageSteps,
        "the end of an outage holds short work");
    regions.insert(judged.key().region);
    World::Require(judgement.share() > 0 && judgement.tokens() == delta.work.tokens,
                   "an applied delta counts for nothing, or for the wrong tokens");
    contributed_[judged.key().region] = manifest.version();
    for (std::size_t index = 0; index < step.size(); ++index) {
      step[index] += double{judgement.share()} * delta.values[index];
      if (delta.values[index] != 0) writers[index] += judgement.share();
    }
  }
  for (std::size_t index = 0; index < step.size(); ++index) {
    if (index >= chosen_.layout()->parameter_values()) step[index] /= writers[index];
  }
  if (!step.empty()) steps_.Check(*chosen_.layout(), manifest, step, std::move(deltas));
  if (manifest.rule().outage() > 0 && !manifest.has_restore()) {
    CheckMean(manifest, outage_);
    outage_ = {manifest.version(), manifest.rule().outage(), regions};
  }
  return step;
}

void ModelChecker::FollowSteps(const proto::OuterRule& rule) {
  for (auto& [in_weights, in_momentum, is_default] : unpaid_) {
    in_weights += (rule.carry() + rule.rate() * std::pow(rule.momentum(), 2)) * in_momentum;
    in_momentum *= rule.momentum();
    World::Require(!rule.closing() || in_weights > 1 - kTolerance,
                   "a closing version holds less than all of an earlier step");
  }
  unpaid_.push_back({rule.rate() * (1.0 + rule.momentum()), 1, rule.hold() != 0});
  if (rule.momentum() == 0) unpaid_.clear();
}

void ModelChecker::CheckKeptLead(const proto::OuterRule& closing) const {
  double least = 1 - last_rule_.rate() * (1.0 + last_rule_.momentum());
  // A leader reads only so many rules, and only default ones. For other steps it may carry more.
  std::size_t read = 0;
  bool knows_all = true;
  for (const auto& [in_weights, in_momentum, is_default] : unpaid_) {
    if (in_momentum < kFaded) continue;
    least = std::max(least, (1 - in_weights) / in_momentum);
    knows_all = knows_all && is_default && ++read < Ledger::kRecentEntries / 2 - 1;
  }
  const proto::Manifest last = chosen_.at(chosen_.IndexOf(weights_.size() - 1));
  const double due = DueCarry(last_rule_, least, last.drift());
  World::Require(closing.carry() > due - kTolerance,
                 "a closing version takes back more of the lead than the drift allows");
  World::Require(!knows_all || closing.carry() < due + kTolerance,
                 "a closing version keeps more of the lead than the drift allows");
}

void ModelChecker::Apply(const std::vector<double>& step, const proto::OuterRule& rule) {
  CheckCarry(rule, last_rule_);
  if (rule.closing() && last_rule_.hold() != 0 && last_rule_.momentum() != 0) CheckKeptLead(rule);
  FollowSteps(rule);
  std::vector<double> weights = weights_.back();
  for (std::size_t index = 0; index < step.size(); ++index) {
    if (index >= chosen_.layout()->parameter_values()) {
      if (!std::isnan(step[index])) weights[index] = step[index];
      continue;
    }
    weights[index] += rule.carry() * momentum_[index];
    momentum_[index] = rule.momentum() == 0 ? 0 : rule.momentum() * momentum_[index] + step[index];
    weights[index] += rule.rate() * (step[index] + rule.momentum() * momentum_[index]);
  }
  weights_.push_back(std::move(weights));
}

}  // namespace headwater::sim
