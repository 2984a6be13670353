#include "global/stripe/errands.h"

#include <algorithm>

#include "base/convert.h"
#include "base/digest.h"
#include "base/try.h"

namespace headwater {
namespace {

constexpr Duration kReadAgain = std::chrono::seconds(1);

bool HasRead(std::span<const Digest> shard_digests, const Archive::Entry& entry) {
  return DigestOfParts(shard_digests) == entry.sealed.value().digest;
}

}  // namespace

void Errands::Advance(const proto::Course& course) {
  std::erase_if(states_, [&](const auto& each) {
    return std::ranges::count(course.errands(), each.first, &proto::Errand::serial) == 0;
  });
  for (const proto::Errand& errand : course.errands()) {
    const auto [state, is_new] = states_.try_emplace(errand.serial(), State{.errand = errand});
    if (errand.read()) Read(state->second);
    if (errand.set_aside() && is_new)
      archive_.SetAside(context_.book.at(errand.version()).checkpoint);
  }
}

const Archive::Entry* Errands::Checkpoint(const State& state) const {
  const Archive::Entry* entry = archive_.Find(context_.book.at(state.errand.version()).checkpoint);
  return entry != nullptr && entry->sealed ? entry : nullptr;
}

void Errands::Read(State& state) {
  const Archive::Entry* entry = Checkpoint(state);
  if (entry == nullptr || state.busy || context_.now() < state.read_at) return;
  // A bit that flips in what was read must not condemn the checkpoint.
  const bool misread =
      state.shard_digests.size() == entry->id.shards && !HasRead(state.shard_digests, *entry);
  if (state.generation != entry->generation || misread)
    state = {.errand = state.errand, .generation = entry->generation};
  const auto shard = static_cast<std::uint32_t>(state.shard_digests.size());
  if (shard == entry->id.shards) return;
  state.busy = true;
  PayloadStore& store = archive_.store();
  const std::uint64_t serial = state.errand.serial();
  if (!state.scrubbed) {
    return context_.jobs.Run(
        Queue::kCheckpoints,
        [&store, name = entry->id.name, from = state.from] { return store.Scrub(name, from); },
        [this, serial](const Result<Scrubbed>& scrubbed) {
          if (State* going = OnRead(serial, scrubbed.ok() ? Status() : scrubbed.error())) {
            going->from = scrubbed->next;
            going->scrubbed = scrubbed->next == 0;
          }
        });
  }
  context_.jobs.Run(
      Queue::kCheckpoints,
      [&store, name = entry->id.name, shard]() -> Result<std::pair<Digest, BothDigests>> {
        const Result<Bytes> both = store.Get(name, shard);
        HW_TRY(both);
        const BothDigests halves = DigestsOfHalves(*both);
        return std::pair(DigestOf(*both), halves);
      },
      [this, serial](const Result<std::pair<Digest, BothDigests>>& digests) {
        if (State* going = OnRead(serial, digests.ok() ? Status() : digests.error())) {
          going->shard_digests.push_back(digests->first);
          going->halves.push_back(digests->second);
        }
      });
}

Errands::State* Errands::OnRead(std::uint64_t serial, const Status& read) {
  if (!states_.contains(serial)) return nullptr;
  State& state = states_.at(serial);
  state.busy = false;
  context_.wake();
  if (read.ok()) return &state;
  state.read_at = context_.now() + kReadAgain;
  const Archive::Entry* entry = Checkpoint(state);
  if (read.error().code != ErrorCode::kUnavailable && entry != nullptr &&
      entry->generation == state.generation) {
    archive_.Recheck(Digest(entry->id.name));
  }
  return nullptr;
}

void Errands::ListInUse(std::vector<Digest>& names) const {
  for (const auto& [serial, state] : states_) chain_.ListSources(state.errand.version(), names);
}

void Errands::Describe(proto::StripeReport& report) const {
  for (const auto& [serial, state] : states_) {
    const Archive::Entry* entry = Checkpoint(state);
    const bool read = entry != nullptr && entry->generation == state.generation &&
                      HasRead(state.shard_digests, *entry);
    const bool kept = state.errand.read() ? read : chain_.Rebuilds(state.errand.version());
    if (!kept && !state.errand.set_aside()) continue;
    proto::ErrandDone& done = *report.add_errands_done();
    done.set_serial(serial);
    for (const BothDigests& halves : state.halves) {
      *done.add_shard_digests() = ToProto(halves.weights);
      *done.add_momentum_digests() = ToProto(halves.momentum);
    }
  }
}

}  // namespace headwater
