#include "region/stripe/stripe_model.h"

#include <algorithm>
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
  decay_.Reset(layout);
  if (std::exchange(prepared_for_, {}) == SpecOf(layout)) return;
  vectors_.emplace(layout, stripe_, stripes_, codec_, rule_);
}

StripeModel::Done StripeModel::Run(const Work& work, Floats kept) {
  using Pass = proto::RegionPass;
  const Pass& pass = work.pass;
  if (pass.kind() == Pass::NOTHING) return {};
  if (pass.kind() == Pass::FIRST_WEIGHTS) return {.first_weights = FirstWeightsOf(work)};
  if (work.layout) Reset(*work.layout);
  RegionalVectors& vectors = vectors_.value();
  vectors.shared().Follow(
      {pass.after_seal().sequence(), CodecOf(pass.after_seal(), pass.after_seal().dither())});
  decay_.Follow(pass.after_seal().sequence());
  if (pass.kind() == Pass::RESUME && work.updates.empty()) {
    vectors.ResumeFromPublished(std::move(kept));
  } else if (pass.kind() == Pass::RESUME) {
    vectors.Resume(work.updates.front());
  }

  Done done;
  if (pass.measure()) done.report.set_parameter_squares(vectors.ParameterSquares());
  if (pass.kind() == Pass::GATHER) {
    vectors.Gather(work.updates);
  } else if (pass.kind() == Pass::FOLD) {
    const std::vector<float> reported(pass.decay().begin(), pass.decay().end());
    done.model = std::make_shared<EncodedModel>(vectors.Fold(work.updates, pass.gathered_weight(),
                                                             decay_.Take(reported, gain_),
                                                             pass.thin(), pass.delta_only()));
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
  decay_.Follow(order.sequence);
  return vectors_.value().shared().Seal(order);
}

void StripeModel::CloseDecay(std::optional<float> gain) {
  const auto corrections =
      gain ? decay_.CorrectionsFor(*gain) : std::vector<DecayBook::Correction>();
  decay_.Clear();
  if (corrections.empty()) return;
  SharedVectors& shared = vectors_.value().shared();
  const std::uint64_t first = vectors_.value().range().first;
  shared.Edit(shared.tiles(),
              [&](const Tile& tile, std::span<float> progress, std::span<float> regional) {
                if (!shared.layout().holds_buffers(tile.shard))
                  Correct(corrections, first + tile.values.first, progress, regional);
              });
}

FirstWeights StripeModel::FirstWeightsOf(const Work& work) const {
  const Range range = work.layout->StripeValues(stripe_, stripes_);
  auto weights = std::make_shared<Floats>(range.count);
  Decode(work.updates.at(0), range, *weights);
  return {work.layout, std::move(weights)};
}

}  // namespace headwater::regional
