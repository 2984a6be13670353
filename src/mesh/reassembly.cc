#include "mesh/reassembly.h"

#include <algorithm>
#include <cstring>

#include "base/try.h"
#include "config/config.h"

namespace headwater {
namespace {

constexpr std::uint64_t kBookkeepingBytes = 64;                  // So that tiny chunks count too.
constexpr std::uint64_t kMaxItemBytes = std::uint64_t{1} << 36;  // Past any checkpoint's shard.
constexpr std::uint64_t kGrowth = 16;

void Append(ByteView bytes, Bytes& to) {
  to.resize(to.size() + bytes.size());
  if (!bytes.empty()) std::memcpy(&to[to.size() - bytes.size()], bytes.data(), bytes.size());
}

Error Malformed(const std::string& cause) {
  return {ErrorCode::kInvalid, "malformed chunk: " + cause};
}

}  // namespace

Result<std::optional<Item>> Reassembly::Add(const wire::Chunk& chunk, Bytes body) {
  const auto [found, fresh] = partials_.try_emplace(chunk.item());
  Partial& partial = found->second;
  if (fresh) partial.item_bytes = partial.missing_bytes = chunk.item_bytes();
  const std::uint64_t covered =
      chunk.abandoned() ? chunk.item_bytes() - chunk.offset() : body.size();
  if (chunk.item_bytes() != partial.item_bytes || covered > partial.missing_bytes ||
      (covered == 0 && (partial.item_bytes != 0 || chunk.offset() != 0)) ||
      partial.parts.contains(chunk.offset())) {
    return Malformed("it doesn't fit its item");
  }
  const std::uint64_t bytes = body.size() + chunk.header().size() + kBookkeepingBytes;
  partial.held_bytes += bytes;
  held_bytes_ += bytes;
  if (chunk.item_bytes() <= kMaxItemBytes)
    largest_bytes_ = std::max(largest_bytes_, chunk.item_bytes());
  // Each of the two lanes may have one item that outweighs its queue's bound.
  if (held_bytes_ > max_bytes_ + 2 * largest_bytes_ || partials_.size() > kMaxItems) {
    return Malformed("too much is unfinished");
  }
  if (chunk.offset() == 0) {
    auto item = Describe(chunk);
    if (!item.ok()) return item.error();
    partial.item = *std::move(item);
  }
  partial.missing_bytes -= covered;
  partial.parts.emplace(chunk.offset(), std::move(body));
  HW_TRY(Join(partial));
  if (partial.missing_bytes > 0) return std::optional<Item>();
  if (!partial.parts.empty()) return Malformed("it leaves a gap");
  held_bytes_ -= partial.held_bytes;
  if (partial.joined.size() < partial.item_bytes) {
    partials_.erase(found);
    return std::optional<Item>();
  }
  partial.item.body = MakeBlob(std::move(partial.joined));
  return std::optional(std::move(partials_.extract(found).mapped().item));
}

Result<Item> Reassembly::Describe(const wire::Chunk& first) const {
  const auto third_party = [&](RegionId region) {
    return region < kMaxRegions && region != self_ && region != peer_;
  };
  if (!wire::Priority_IsValid(first.priority())) return Malformed("unknown priority");
  if (first.header().size() > kMaxParcelHeaderBytes) return Malformed("oversized header");
  if ((first.has_origin() && !third_party(first.origin())) ||
      (first.has_target() && !third_party(first.target())) || first.onward() >= kMaxRegions ||
      (first.has_origin() && first.has_target() && first.origin() == first.target())) {
    return Malformed("impossible route");
  }
  if (first.priority() == wire::SMALL_MESSAGE && first.item_bytes() > kSmallMessageBytes) {
    return Malformed("oversized small message");
  }
  return Item{.origin = first.has_origin() ? RegionId(first.origin()) : peer_,
              .target = first.has_target() ? RegionId(first.target()) : self_,
              .priority = first.priority(),
              .order = first.order(),
              .header = first.header(),
              .onward = first.onward()};
}

// Joining a large item only at its end would hold this thread up until the peers gave up on it.
Status Reassembly::Join(Partial& partial) {
  Bytes& joined = partial.joined;
  while (!partial.parts.empty() && partial.parts.begin()->first <= joined.size()) {
    const auto part = partial.parts.extract(partial.parts.begin());
    if (part.key() != joined.size()) return Malformed("it overlaps another");
    const std::uint64_t size = joined.size() + part.mapped().size();
    if (size > joined.capacity()) {
      // Room follows what has arrived, and the last move is of a small part.
      std::uint64_t room = partial.item_bytes;
      while (room / kGrowth >= size) room /= kGrowth;
      Bytes larger;
      larger.reserve(room);
      Append(joined, larger);
      joined = std::move(larger);
    }
    Append(part.mapped(), joined);
  }
  return {};
}

}  // namespace headwater
