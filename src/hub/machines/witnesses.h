// A hub's workers vouch for the head's disk after its machine has rebooted.
//
// Each write to the head's journal has a random stamp, and returns only once every worker has that
// stamp in its runtime folder. A disk whose stamp enough workers hold is then no old copy.
// spec/vouch.pml is the model.
#pragma once

#include <condition_variable>
#include <mutex>

#include "hub/machines/worker_links.h"
#include "store/disk_journal.h"

namespace headwater {

// At a worker. Zero is no stamp.
std::uint64_t WitnessedStamp(const Path& runtime_dir);
// The length of that machine's ledger at its last stamp.
std::uint64_t WitnessedEntries(const Path& runtime_dir, MachineId head);
Status Witness(const Path& runtime_dir, MachineId head, std::uint64_t stamp, std::uint64_t entries);

// At the head.
class Witnesses {
 public:
  explicit Witnesses(const WorkerLinks& links) : links_(links) {}

  // Whether the workers, by what they said when they were linked, prove the journal current.
  [[nodiscard]] bool VouchFor(const DiskJournal& journal, std::size_t spares) const;
  // Whether one of them proves it an old copy.
  [[nodiscard]] bool KnowOfMore(const DiskJournal& journal) const;

  // Returns once every worker has the stamp. Throws WriteAbandoned if that can no longer happen.
  void Tell(std::uint64_t stamp, std::uint64_t entries);
  // These two are for any thread.
  void OnAnswer();
  void Stop();

 private:
  const WorkerLinks& links_;
  std::mutex mutex_;
  std::condition_variable answered_;
  std::size_t unanswered_ = 0;
  bool stopped_ = false;
};

}  // namespace headwater
