#include "region/stripe/stripe_model.h"

#include <algorithm>
#include <utility>

#include "base/convert.h"
#include "numeric/kernels.h"

namespace headwater::regional {

StripeModel::StripeModel(const ClusterConfig& config, StripeId stripe, VectorMemory memory)
    : stripe_(stripe),
      stripes_(config.stripes),
      codec_{static_cast<double>(config.model_bits)},
      memory_(std::move(memory)) {
  if (config.whitens()) rule_.emplace();
}

void StripeModel::Reset(const Layout& layout) {
  vectors_.emplace(layout, stripe_, stripes_, codec_, rule_, std::exchange(memory_, {}));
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
    // The global tier will multiply the step by the gain in the end.
    std::vector<float> decay(pass.decay().begin(), pass.decay().end());
    Scale(1 / gain_, decay);
    done.model = std::make_shared<EncodedModel>(
        vectors.Fold(work.updates, pass.gathered_weight(), decay, pass.thin()));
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

FirstWeights StripeModel::FirstWeightsOf(const Work& work) const {
  const Range range = work.layout->StripeValues(stripe_, stripes_);
  auto weights = std::make_shared<Floats>(range.count);
  Decode(work.updates.at(0), range, *weights);
  return {work.layout, std::move(weights)};
}

}  // namespace headwater::regional
