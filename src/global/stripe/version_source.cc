#include "global/stripe/version_source.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "base/try.h"

namespace headwater {
namespace {

// One read is at most this part of a stripe and this many values, or else one shard.
constexpr std::uint32_t kLeastReads = 16;
constexpr std::uint64_t kMostValuesInRead = 8 << 20;

Range ShardsOfRead(const Layout& layout, std::uint32_t first) {
  const std::uint64_t most = std::min<std::uint64_t>(layout.shards() / kLeastReads,
                                                     kMostValuesInRead / layout.shard(0).count);
  return {first, std::clamp<std::uint64_t>(most, 1, layout.shards() - first)};
}

Error Lacking(const Chain& chain, std::uint64_t version) {
  const auto may_be_its = [version](const WantedPayload& each) {
    return each.id.version <= version;
  };
  if (std::ranges::any_of(chain.Repairs(), may_be_its)) {
    return {ErrorCode::kUnavailable,
            fmt::format("this hub lacks version {} until it has repaired its disk", version)};
  }
  return {ErrorCode::kNotFound, fmt::format("this hub doesn't hold version {}", version)};
}

// `reading` is left at the payload that was read last.
Result<Blob> ReplayShard(PayloadStore& store, const VersionSource::Recipe& recipe,
                         std::uint32_t shard, Vectors vectors, Digest& reading) {
  const PayloadId& base = recipe.base.value();
  Result<Bytes> bytes = store.Get(reading = base.name, shard);
  HW_TRY(bytes);
  const std::uint64_t values = recipe.layout->shard(shard).count;
  HW_TRY(CheckShardSize(*bytes, values, base.version));
  bytes->resize(ShardBytes(values, Vectors::kBoth), std::byte{0});

  const std::span both(reinterpret_cast<float*>(bytes->data()), 2 * values);
  const std::vector<Tile> tiles = TilesOf(*recipe.layout, shard);
  for (const VersionSource::Recipe::Step& step : recipe.steps) {
    Result<Bytes> slice = store.Get(reading = step.name, shard);
    HW_TRY(slice);
    const TiledRun run(MakeBlob(*std::move(slice)), values);
    ForEachTile(tiles, [&](const Tile& tile) {
      const Range own{tile.values.first - tiles.front().values.first, tile.values.count};
      ApplySlice(run, tile.index, step.rule, recipe.layout->holds_buffers(shard),
                 own.Of(both.last(values)), own.Of(both));
    });
  }
  bytes->resize(ShardBytes(values, vectors));
  return MakeBlob(*std::move(bytes));
}

}  // namespace

VersionSource::VersionSource(const StripeContext& context, Archive& archive, const Chain& chain,
                             const GlobalModel& model)
    : context_(context), archive_(archive), chain_(chain), model_(model) {}

Result<std::shared_ptr<const VersionSource::Recipe>> VersionSource::Hold(std::uint64_t version) {
  if (auto held = FindHeld(version)) return held;
  auto recipe = Open(version);
  HW_TRY(recipe);
  if (!(*recipe)->base) return Lacking(chain_, version);
  std::erase_if(held_, [](const auto& each) { return each.second.expired(); });
  if (held_.size() >= kMaxHeld) {
    return Error{
        ErrorCode::kUnavailable,
        fmt::format("readers hold {} other versions at this hub, which is the limit", kMaxHeld)};
  }
  held_[version] = *recipe;
  return recipe;
}

std::shared_ptr<const VersionSource::Recipe> VersionSource::FindHeld(std::uint64_t version) const {
  return held_.contains(version) ? held_.at(version).lock() : nullptr;
}

Result<std::shared_ptr<const VersionSource::Recipe>> VersionSource::Open(std::uint64_t version) {
  const StepBook& book = context_.book;
  // A stripe that has just started has yet to hear of any version.
  if (book.version() < version) {
    return Error{ErrorCode::kUnavailable,
                 fmt::format("this hub hasn't reached version {} yet", version)};
  }
  Recipe recipe{version, book.layout()};
  if (chain_.Rebuilds(version)) {
    for (const std::uint64_t checkpoint : chain_.Checkpoints()) {
      if (checkpoint <= version) recipe.base = book.Checkpoint(checkpoint);
    }
    if (!recipe.base) recipe.base = book.Step(0).id;
    for (std::uint64_t step = recipe.base->version + 1; step <= version; ++step) {
      recipe.steps.push_back({book.at(step).name, book.Rule(step)});
    }
  } else if (auto held = FindHeld(version)) {
    return held;  // The book forgets old steps, also those that the disk still has.
  } else if (!inherited_until_ && std::ranges::count(inherited_, version) > 0) {
    return Error{ErrorCode::kUnavailable, "this hub is starting"};
  }
  auto shared = std::make_shared<const Recipe>(std::move(recipe));
  open_.push_back(shared);
  return shared;
}

void VersionSource::Read(const std::shared_ptr<const Recipe>& recipe, std::uint32_t first,
                         Vectors vectors, Done done) {
  const Range shards = ShardsOfRead(*recipe->layout, first);
  context_.jobs.Run(
      Queue::kModel,
      [this, version = recipe->version, shards, vectors] {
        Shards copies;
        if (!model_.version() || model_.version()->number != version) return copies;
        for (auto shard = static_cast<std::uint32_t>(shards.first); shard < shards.end(); ++shard) {
          copies.push_back(model_.CopyShard(shard, vectors));
          if (!model_.Intact(shard, *copies.back())) return Shards();
        }
        return copies;
      },
      [this, recipe, shards, vectors, done = std::move(done)](Shards copies) {
        if (!copies.empty()) return done(std::move(copies));
        if (!recipe->base) return done(Lacking(chain_, recipe->version));
        std::vector<std::uint32_t> each(shards.count);
        std::iota(each.begin(), each.end(), static_cast<std::uint32_t>(shards.first));
        Replay(recipe, each, vectors, done);
      });
}

void VersionSource::Replay(const std::shared_ptr<const Recipe>& recipe,
                           const std::vector<std::uint32_t>& shards, Vectors vectors, Done done) {
  const auto reading = std::make_shared<Digest>();
  context_.jobs.Run(
      Queue::kReplay,
      [&store = archive_.store(), recipe, shards, vectors, reading]() -> Result<Shards> {
        Shards made;
        for (const std::uint32_t shard : shards) {
          Result<Blob> bytes = ReplayShard(store, *recipe, shard, vectors, *reading);
          HW_TRY(bytes);
          made.push_back(*std::move(bytes));
        }
        return made;
      },
      [this, reading, done = std::move(done)](Result<Shards> made) {
        if (!made.ok() && made.error().code == ErrorCode::kCorrupt) {
          archive_.Recheck(*reading);
        }
        // A recipe's payloads are kept, so the shard was dropped as damaged.
        if (!made.ok() && made.error().code == ErrorCode::kNotFound &&
            archive_.Find(*reading) != nullptr) {
          made = Error{ErrorCode::kUnavailable, made.error().message};
        }
        done(std::move(made));
      });
}

void VersionSource::Inherit(std::vector<std::uint64_t> versions) {
  inherited_ = std::move(versions);
  inherited_until_.reset();
  inherited_.resize(std::min(inherited_.size(), 2 * kMaxHeld));
}

std::vector<std::uint64_t> VersionSource::Held() const {
  std::vector<std::uint64_t> versions;
  for (const auto& [version, recipe] : held_) {
    if (!recipe.expired()) versions.push_back(version);
  }
  for (const std::uint64_t version : inherited_) {
    if (versions.size() < 2 * kMaxHeld && std::ranges::count(versions, version) == 0)
      versions.push_back(version);
  }
  return versions;
}

void VersionSource::ListInUse(std::vector<Digest>& names) {
  if (!inherited_until_) inherited_until_ = context_.now() + kInheritedFor;
  if (context_.now() >= *inherited_until_) inherited_.clear();
  for (const std::uint64_t version : inherited_) {
    if (version <= context_.book.version()) chain_.ListSources(version, names);
  }
  std::erase_if(open_, [&](const std::weak_ptr<const Recipe>& open) {
    const std::shared_ptr<const Recipe> recipe = open.lock();
    if (!recipe) return true;
    if (recipe->base) names.push_back(recipe->base->name);
    for (const Recipe::Step& step : recipe->steps) names.push_back(step.name);
    return false;
  });
}

}  // namespace headwater
