#include "global/stripe/errands.h"

#include <algorithm>

namespace headwater {
namespace {

constexpr Duration kReadAgain = std::chrono::seconds(1);

}  // namespace

void Errands::Advance(const proto::Course& course) {
  std::erase_if(states_, [&](const auto& each) {
    return std::ranges::count(course.errands(), each.first, &proto::Errand::serial) == 0;
  });
  for (const proto::Errand& errand : course.errands()) {
    State& state = states_.try_emplace(errand.serial(), State{.errand = errand}).first->second;
    if (errand.read()) Read(state);
  }
}

const Archive::Entry* Errands::Checkpoint(const State& state) const {
  const Archive::Entry* entry = archive_.Find(context_.book.at(state.errand.version()).checkpoint);
  return entry != nullptr && entry->sealed ? entry : nullptr;
}

void Errands::Read(State& state) {
  const Archive::Entry* entry = Checkpoint(state);
  if (entry == nullptr || state.busy || context_.now() < state.read_at) return;
  if (state.generation != entry->generation)
    state = {.errand = state.errand, .generation = entry->generation};
  if (state.all_read) return;
  state.busy = true;
  context_.jobs.Run(
      Queue::kCheckpoints,
      [&store = archive_.store(), name = entry->id.name, from = state.from] {
        return store.Scrub(name, from);
      },
      [this, serial = state.errand.serial()](const Result<Scrubbed>& scrubbed) {
        if (states_.contains(serial)) OnRead(states_.at(serial), scrubbed);
      });
}

void Errands::OnRead(State& state, const Result<Scrubbed>& scrubbed) {
  state.busy = false;
  context_.wake();
  if (scrubbed.ok()) {
    state.from = scrubbed->next;
    state.all_read = scrubbed->next == 0;
    return;
  }
  state.read_at = context_.now() + kReadAgain;
  const Archive::Entry* entry = Checkpoint(state);
  if (scrubbed.error().code != ErrorCode::kUnavailable && entry != nullptr &&
      entry->generation == state.generation) {
    archive_.Recheck(Digest(entry->id.name));
  }
}

void Errands::ListInUse(std::vector<Digest>& names) const {
  for (const auto& [serial, state] : states_) chain_.ListSources(state.errand.version(), names);
}

void Errands::Describe(proto::StripeReport& report) const {
  for (const auto& [serial, state] : states_) {
    const Archive::Entry* entry = Checkpoint(state);
    const bool read = state.all_read && entry != nullptr && entry->generation == state.generation;
    if (state.errand.read() ? read : chain_.Rebuilds(state.errand.version()))
      report.add_errands_done(serial);
  }
}

}  // namespace headwater
