#include "hub/machines/witnesses.h"

#include <algorithm>

namespace headwater {
namespace {

constexpr Duration kLookAtLinks = std::chrono::milliseconds(20);

// What a worker keeps beside the stamp.
struct Source {
  std::uint64_t machine = 0;
  std::uint64_t entries = 0;
};

std::optional<Source> HeldSource(const Path& runtime_dir) {
  const Bytes detail =
      ReadCounter(FileSystem::Real(), runtime_dir / kWitnessFile).value_or(Counter()).detail;
  if (const auto machine = ValueOf<std::uint64_t>(detail)) return Source{.machine = *machine};
  return ValueOf<Source>(detail);
}

}  // namespace

std::uint64_t WitnessedStamp(const Path& runtime_dir) {
  return ReadCounter(FileSystem::Real(), runtime_dir / kWitnessFile).value_or(Counter()).value;
}

std::uint64_t WitnessedEntries(const Path& runtime_dir, MachineId head) {
  const Source held = HeldSource(runtime_dir).value_or(Source());
  return held.machine == head.value() ? held.entries : 0;
}

// A head that doesn't trust its own disk says nothing about another machine's. Until it has taken
// the replica over, that other head is only like one that was paused.
Status Witness(const Path& runtime_dir, MachineId head, std::uint64_t stamp,
               std::uint64_t entries) {
  Source source{head.value(), entries};
  if (stamp == 0) {
    source = HeldSource(runtime_dir).value_or(Source{.machine = head.value()});
    if (source.machine != head.value()) return {};
  }
  return WriteCounter(FileSystem::Real(), runtime_dir / kWitnessFile, stamp, ViewOf(source));
}

// Each write reached all of the other machines but as many as there are spares. So among one more
// than that, one has the last write's stamp.
bool Witnesses::VouchFor(const DiskJournal& journal, std::size_t spares) const {
  const auto vouching = std::ranges::count_if(links_.workers(), [&](const auto& entry) {
    return journal.HasStamp(entry.second.witnessed);
  });
  return std::cmp_greater(vouching, spares);
}

bool Witnesses::KnowOfMore(const DiskJournal& journal) const {
  return std::ranges::any_of(links_.workers(), [&](const auto& entry) {
    return entry.second.witnessed_entries > journal.entries();
  });
}

void Witnesses::Tell(std::uint64_t stamp, std::uint64_t entries) {
  {
    const std::scoped_lock lock(mutex_);
    unanswered_ += links_.workers().size();
  }
  proto::PeerFrame frame;
  frame.set_stamp(stamp);
  frame.set_entries(entries);
  for (const auto& [stripe, worker] : links_.workers()) worker.link->Send(frame);
  const auto ended = [](const auto& entry) { return entry.second.link->ended().has_value(); };
  do {
    std::unique_lock lock(mutex_);
    if (answered_.wait_for(lock, kLookAtLinks, [this] { return unanswered_ == 0; })) return;
    if (stopped_) break;
  } while (std::ranges::none_of(links_.workers(), ended));
  throw WriteAbandoned();
}

void Witnesses::OnAnswer() {
  const std::scoped_lock lock(mutex_);
  if (unanswered_ > 0 && --unanswered_ == 0) answered_.notify_all();
}

void Witnesses::Stop() {
  const std::scoped_lock lock(mutex_);
  stopped_ = true;
}

}  // namespace headwater
