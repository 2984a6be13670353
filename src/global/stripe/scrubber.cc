#include "global/stripe/scrubber.h"

#include <algorithm>

namespace headwater {

// The start has just read everything.
Scrubber::Scrubber(const StripeContext& context, Archive& archive)
    : context_(context), archive_(archive), read_at_(context.now() + kRestBetweenPasses) {}

void Scrubber::Advance() {
  if (busy_ || context_.now() < read_at_) return;
  if (left_.empty()) {
    for (const auto& [name, entry] : archive_.entries()) left_.push_back(name);
  }
  for (; !left_.empty(); left_.pop_back(), from_ = 0) {
    const Archive::Entry* entry = archive_.Find(left_.back());
    if (entry == nullptr || !entry->sealed) continue;
    if (std::exchange(generation_, entry->generation) != entry->generation) from_ = 0;
    busy_ = true;
    context_.jobs.Run(
        Queue::kCheckpoints,
        [&store = archive_.store(), name = left_.back(), from = from_] {
          return store.Scrub(name, from);
        },
        [this, began = context_.now()](const Result<Scrubbed>& scrubbed) {
          OnScrubbed(scrubbed, began);
        });
    return;
  }
  read_at_ = context_.now() + kRestBetweenPasses;
}

void Scrubber::OnScrubbed(const Result<Scrubbed>& scrubbed, Instant began) {
  busy_ = false;
  const Archive::Entry* entry = archive_.Find(left_.back());
  if (!scrubbed.ok() && scrubbed.error().code != ErrorCode::kUnavailable && entry != nullptr &&
      entry->generation == generation_) {
    archive_.Recheck(left_.back());
  }
  from_ = scrubbed.ok() ? scrubbed->next : 0;
  if (from_ == 0) left_.pop_back();
  const auto bytes = static_cast<double>(scrubbed.ok() ? scrubbed->bytes : 0);
  read_at_ = began + FromSeconds(bytes / bytes_per_s());
  if (left_.empty()) read_at_ += kRestBetweenPasses;
}

double Scrubber::bytes_per_s() const {
  double bytes = 0;
  for (const auto& [name, entry] : archive_.entries()) {
    if (entry.sealed) bytes += static_cast<double>(entry.sealed->bytes);
  }
  return std::max(kLeastBytesPerS, bytes / ToSeconds(kLongestPass));
}

}  // namespace headwater
