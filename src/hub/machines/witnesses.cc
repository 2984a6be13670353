#include "hub/machines/witnesses.h"

#include <algorithm>

#include "agreement/timing.h"

namespace headwater {
namespace {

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

Witnesses::Witnesses(std::uint32_t stripes) {
  for (StripeId stripe = 1; stripe < stripes; ++stripe) workers_[stripe];
}

void Witnesses::Seat(StripeId stripe, const proto::PeerFrame::Ready& said, Send send) {
  const std::scoped_lock lock(mutex_);
  Worker& worker = workers_.at(stripe);
  if (worker.send) return;
  worker = {std::move(send), said};
  TellOne(worker);
  if (AllHaveIt()) overdue_ = false;
}

void Witnesses::Unseat(StripeId stripe) {
  const std::scoped_lock lock(mutex_);
  workers_.at(stripe) = {};
}

// Each promise and vote reached all of the other machines but as many as there are spares. So among
// one more than that, one has its stamp or a later one.
bool Witnesses::VouchFor(const DiskJournal& journal, std::size_t spares) const {
  const std::scoped_lock lock(mutex_);
  const auto vouching = std::ranges::count_if(
      workers_, [&](const auto& entry) { return journal.HasStamp(entry.second.said.witnessed()); });
  return std::cmp_greater(vouching, spares);
}

bool Witnesses::KnowOfMore(const DiskJournal& journal) const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::any_of(workers_, [&](const auto& entry) {
    return entry.second.said.witnessed_entries() > journal.entries();
  });
}

void Witnesses::TellOne(Worker& worker) const {
  if (!worker.send || !newest_) return;
  ++worker.unanswered;
  worker.send(*newest_);
}

void Witnesses::Tell(std::uint64_t stamp, std::uint64_t entries) {
  const std::scoped_lock lock(mutex_);
  proto::PeerFrame& frame = newest_.emplace();
  frame.set_stamp(stamp);
  frame.set_entries(entries);
  for (auto& [stripe, worker] : workers_) TellOne(worker);
}

bool Witnesses::AllHaveIt() const {
  return std::ranges::all_of(workers_, [](const auto& entry) {
    return entry.second.send && entry.second.unanswered == 0;
  });
}

void Witnesses::Await() {
  std::unique_lock lock(mutex_);
  answered_.wait(lock, [this] { return stopped_ || AllHaveIt(); });
  if (!AllHaveIt()) throw WriteAbandoned();
}

bool Witnesses::AwaitBriefly() {
  std::unique_lock lock(mutex_);
  overdue_ = !answered_.wait_for(lock, paxos::kHeartbeat, [this] { return AllHaveIt(); });
  return !overdue_;
}

bool Witnesses::present() const {
  const std::scoped_lock lock(mutex_);
  return !overdue_ && std::ranges::all_of(
                          workers_, [](const auto& entry) { return entry.second.send != nullptr; });
}

void Witnesses::OnAnswer(StripeId stripe) {
  const std::scoped_lock lock(mutex_);
  std::size_t& unanswered = workers_.at(stripe).unanswered;
  if (unanswered == 0 || --unanswered > 0 || !AllHaveIt()) return;
  overdue_ = false;
  answered_.notify_all();
}

void Witnesses::Stop() {
  const std::scoped_lock lock(mutex_);
  stopped_ = true;
  answered_.notify_all();
}

}  // namespace headwater
