// A hub's workers vouch for the head's disk after its machine has rebooted.
//
// Each write to the head's journal has a random stamp, which every worker keeps in its runtime
// folder. A promise or a vote counts only once they all have it. A disk whose stamp enough workers
// hold then lacks none of those. Nor does it lack a version that the hub has shown, since a worker
// gets an entry's stamp before the order to apply it.
// spec/vouch.pml is the model.
#pragma once

#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>
#include <optional>

#include "base/ids.h"
#include "proto/peer.pb.h"
#include "store/disk_journal.h"

namespace headwater {

// At a worker. Zero is no stamp.
std::uint64_t WitnessedStamp(const Path& runtime_dir);
// The length of that machine's ledger at its last stamp.
std::uint64_t WitnessedEntries(const Path& runtime_dir, MachineId head);
Status Witness(const Path& runtime_dir, MachineId head, std::uint64_t stamp, std::uint64_t entries);

// At the head. Every method is for any thread.
class Witnesses {
 public:
  using Send = std::function<void(const proto::PeerFrame&)>;

  explicit Witnesses(std::uint32_t stripes);

  // The stripe has a worker, which is told the newest stamp. It does nothing if it had one.
  void Seat(StripeId stripe, const proto::PeerFrame::Ready& said, Send send);
  void Unseat(StripeId stripe);

  // Whether the workers, by what they said when they were linked, prove the journal current.
  [[nodiscard]] bool VouchFor(const DiskJournal& journal, std::size_t spares) const;
  // Whether one of them proves it an old copy.
  [[nodiscard]] bool KnowOfMore(const DiskJournal& journal) const;

  void Tell(std::uint64_t stamp, std::uint64_t entries);
  // Returns once every stripe has a worker with the newest stamp. Throws WriteAbandoned after Stop.
  void Await();
  // The same for a vote, but it returns false in time for a leader's next heartbeat.
  bool AwaitBriefly();
  // Whether every stripe has a worker, and all have answered since the last wait in vain.
  [[nodiscard]] bool present() const;
  void OnAnswer(StripeId stripe);
  void Stop();

 private:
  struct Worker {
    Send send;  // Empty while the stripe has none.
    proto::PeerFrame::Ready said;
    std::size_t unanswered = 0;
  };

  void TellOne(Worker& worker) const;
  [[nodiscard]] bool AllHaveIt() const;

  mutable std::mutex mutex_;
  std::condition_variable answered_;
  std::map<StripeId, Worker> workers_;
  std::optional<proto::PeerFrame> newest_;
  bool overdue_ = false;
  bool stopped_ = false;
};

}  // namespace headwater
