#include "region/stripe/stripe_model.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/convert.h"

namespace headwater::regional {
namespace {

std::string SpecOf(const Layout& layout) { return ToProto(layout.tensors()).SerializeAsString(); }

}  // namespace

StripeModel::StripeModel(const ClusterConfig& config, StripeId stripe)
    : stripe_(stripe), stripes_(config.stripes), codec_{static_cast<double>(config.model_bits)} {
  if (config.whitens()) rule_.emplace();
}

void StripeModel::Prepare(const Layout& layout) {
  const std::scoped_lock lock(making_);
  if (vectors_) return;
  vectors_.emplace(layout, stripe_, stripes_, codec_, rule_);
  prepared_for_ = SpecOf(layout);
}

void StripeModel::Reset(const Layout& layout) {
  const std::scoped_lock lock(making_);
  if (std::exchange(prepared_for_, {}) == SpecOf(layout)) return;
  vectors_.emplace(layout, stripe_, stripes_, codec_, rule_);
}

StripeModel::Done StripeModel::Run(const Work& work) {
  using Pass = proto::RegionPass;
  const Pass& pass = work.pass;
  if (pass.kind() == Pass::NOTHING) return {};
  if (pass.kind() == Pass::FIRST_WEIGHTS) return {.first_weights = FirstWeightsOf(work)};
  if (work.layout) Reset(*work.layout);
  RegionalVectors& vectors = vectors_.value();
  vectors.shared().Follow(
      {pass.after_seal().sequence(), CodecOf(pass.after_seal(), pass.after_seal().dither())});
  if (pass.kind() == Pass::RESUME) vectors.Resume(work.updates.at(0));

  Done done;
  if (pass.measure()) done.report.set_parameter_squares(vectors.ParameterSquares());
  if (pass.kind() == Pass::GATHER) {
    vectors.Gather(work.updates);
  } else if (pass.kind() == Pass::FOLD) {
    done.model = std::make_shared<EncodedModel>(
        vectors.Fold(work.updates, pass.gathered_weight(), DecayOf(pass), pass.thin()));
  } else if (pass.kind() == Pass::COPY) {
    done.model = std::make_shared<EncodedModel>(
        vectors.EncodePublished(pass.portion(), std::max(1U, pass.portions())));
  } else {
    vectors.PublishExactly();
  }
  if (pass.digest()) {
    for (const Digest& shard : vectors.ShardDigests()) *done.report.add_shards() = ToProto(shard);
  }
  return done;
}

SealedDelta StripeModel::Seal(const SealOrder& order) {
  sealed_ = order.sequence;
  return vectors_.value().shared().Seal(order);
}

// The global tier will multiply the delta by the gain in the end. An outage, whose gain is 1, shows
// only once the delta is long, so the next round then takes what the earlier ones left to the gain.
std::vector<float> StripeModel::DecayOf(const proto::RegionPass& pass) {
  const std::uint64_t sealed = std::max(sealed_.load(), pass.after_seal().sequence());
  if (std::exchange(left_after_, sealed) != sealed) left_to_gain_.clear();
  std::vector<float> decay(pass.decay().begin(), pass.decay().end());
  decay.resize(std::max(decay.size(), left_to_gain_.size()));
  left_to_gain_.resize(decay.size());
  const float gain = gain_;
  for (std::size_t tensor = 0; tensor < decay.size(); ++tensor) {
    float& share = decay[tensor];
    left_to_gain_[tensor] += share - share / gain;
    share /= gain;
    if (gain == 1) share -= (1 - share) * std::expm1(-std::exchange(left_to_gain_[tensor], 0));
  }
  return decay;
}

FirstWeights StripeModel::FirstWeightsOf(const Work& work) const {
  const Range range = work.layout->StripeValues(stripe_, stripes_);
  auto weights = std::make_shared<Floats>(range.count);
  Decode(work.updates.at(0), range, *weights);
  return {work.layout, std::move(weights)};
}

}  // namespace headwater::regional
