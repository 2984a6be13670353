#include "client/reader/model_builder.h"

#include <algorithm>
#include <cstring>

#include "base/try.h"
#include "numeric/buffer_values.h"

namespace headwater {

ModelBuilder::Part::Part(ModelBuilder& builder, StripeId stripe, std::uint32_t stripes)
    : builder_(builder),
      left_(builder.layout_.StripeValues(stripe, stripes)),
      shard_(static_cast<std::uint32_t>(builder.layout_.StripeShards(stripe, stripes).first)) {}

Status ModelBuilder::Part::Add(ByteView values) {
  while (!values.empty()) {
    const std::uint64_t shard_end = builder_.layout_.shard(shard_).end();
    const Range range{left_.first,
                      std::min(values.size() / sizeof(float), shard_end - left_.first)};
    const ByteView taken = values.first(range.count * sizeof(float));
    digester_.Add(taken);
    HW_TRY(builder_.Store(range, taken));
    if (range.end() == shard_end) builder_.shard_digests_[shard_++] = digester_.Finish();
    left_ = {range.end(), left_.count - range.count};
    values = values.subspan(taken.size());
  }
  return {};
}

ModelBuilder::ModelBuilder(const Layout& layout, const std::vector<bool>& wanted, ValueSink sink)
    : layout_(layout),
      sink_(std::move(sink)),
      values_(layout.tensors().size()),
      sized_(layout.tensors().size()),
      shard_digests_(layout.shards()) {
  for (std::size_t index = 0; index < values_.size(); ++index) {
    if (wanted[index] && layout.tensor(index).count > 0) order_.push_back(index);
  }
  std::ranges::sort(order_, {}, [&](std::size_t index) { return layout.tensor(index).first; });
}

Model ModelBuilder::Finish(const Version& version) && {
  for (const std::size_t index : order_) {
    const TensorSpec& tensor = layout_.tensors()[index];
    if (tensor.buffer) RevealStandIns(tensor.dtype, values_[index]);
  }
  return {version, layout_.tensors(), std::move(values_)};
}

Status ModelBuilder::Store(Range range, ByteView values) {
  auto index = std::ranges::upper_bound(
      order_, range.first, {}, [&](std::size_t each) { return layout_.tensor(each).end(); });
  for (; index != order_.end() && layout_.tensor(*index).first < range.end(); ++index) {
    const Range tensor = layout_.tensor(*index);
    const std::uint64_t first = std::max(range.first, tensor.first);
    const std::span part(reinterpret_cast<const float*>(values.data()) + (first - range.first),
                         std::min(range.end(), tensor.end()) - first);
    if (sink_ && IsStreamed(layout_.tensors()[*index])) {
      HW_TRY(sink_(*index, first - tensor.first, part));
      continue;
    }
    std::vector<float>& stored = values_[*index];
    std::call_once(sized_[*index], [&] { stored.resize(tensor.count); });
    std::memcpy(&stored[first - tensor.first], part.data(), part.size_bytes());
  }
  return {};
}

}  // namespace headwater
