// One machine's dealings with the others of its region: it tells them its stance, follows theirs,
// and makes the links between a head and its workers.
#pragma once

#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <thread>

#include "base/ids.h"
#include "hub/machines/peer_link.h"
#include "hub/machines/placement.h"
#include "hub/machines/scout.h"
#include "monitor/hub_status.h"
#include "proto/agreement.pb.h"

namespace headwater {

// Runs on a thread of its own until it is destroyed, and must outlive the links that it gives out.
// Every method may be called from any thread, and none waits.
class Peers {
 public:
  // Listens on the machine's peer_address, if its region has other machines.
  static Result<std::unique_ptr<Peers>> Start(const ClusterConfig& config,
                                              const std::shared_ptr<LiveConfig>& live,
                                              RegionId region, MachineId self,
                                              const TlsContext& tls, std::optional<Claim> claim,
                                              bool stands_back);
  ~Peers();

  // Empty while the machine listens for a better claim than the one on its disk.
  [[nodiscard]] std::optional<Stint> stint() const;
  // These four do nothing once that stint is over.
  void RaiseIncarnation(std::uint64_t serial, std::uint64_t incarnation, bool stocked);
  void Supersede(std::uint64_t serial);
  void Withdraw(std::uint64_t serial);
  bool Vacate(std::uint64_t serial);
  // As in Placement.
  void NoteShown(std::uint64_t serial, const Shown& shown, bool serves);
  [[nodiscard]] std::optional<Shown> ShownElsewhere() const;
  [[nodiscard]] bool MayHaveReplacedDisk() const;
  void OnDiskFailed();
  // Whether it holds a stripe, and its hub isn't stocked with it.
  [[nodiscard]] bool restocking() const;
  // Takes the state of its disk, as Placement::OnDisk, OnSyncs and OnDiskRate do.
  [[nodiscard]] bool ShouldGiveUp(std::optional<Instant> trouble_since, Duration quickest_sync,
                                  double bytes_per_s);
  [[nodiscard]] bool HearsWillingSpare() const;
  [[nodiscard]] bool PrefersSpare() const;
  void OnTurn(bool has_come);
  // As in Placement.
  void OnWan(bool isolated);
  void OnWork(bool at_work);
  void OnOtherReplicas(const OtherReplicas& replicas);
  void OnCopies(const CopyReport& report);
  [[nodiscard]] CopyOrders copy_orders() const;
  [[nodiscard]] std::optional<MachineId> ToCopyFrom(StripeId stripe) const;

  // Passes it on to the others, for the head's status.
  void Show(proto::MachineFiles files);
  // By what each machine has shown, this one too.
  [[nodiscard]] proto::Machines Roll() const;
  // Whether every other machine is heard, and can't prove a disk of stripe 0 current.
  [[nodiscard]] bool OthersGaveUpHead() const;
  // Names the history of the head's ledger. Zero while none is heard of.
  [[nodiscard]] std::uint64_t heads_origin() const;

  [[nodiscard]] std::optional<MachineId> HolderOf(StripeId stripe) const;
  [[nodiscard]] Holders holders() const;
  [[nodiscard]] Claimed claimed() const;
  // Names the process that was last heard on another machine.
  [[nodiscard]] std::uint64_t ProcessOf(MachineId machine) const;
  [[nodiscard]] std::vector<MachineStatus> machines() const;
  // A sentence, if this machine's cluster file conflicts with that of another. Otherwise empty.
  [[nodiscard]] std::string conflict() const;

  // At the head.
  std::shared_ptr<PeerLink> LinkTo(MachineId worker, StripeId stripe);
  // At a worker: the newest link from the head that is not taken yet, if there is one.
  [[nodiscard]] bool has_offer() const;
  struct Offer {
    MachineId head = 0;
    std::shared_ptr<PeerLink> link;
    ClusterConfig config;  // As this process started, but for what the head decides.
  };
  std::optional<Offer> TakeOffer();

  // As in hub/copies/loan.h.
  struct LoanRequest {
    MachineId from = 0;
    StripeId stripe = 0;
    std::shared_ptr<PeerLink> link;
  };
  // The machines that are heard, this one included.
  [[nodiscard]] std::vector<MachineId> lenders() const;
  std::shared_ptr<PeerLink> AskForLoan(MachineId lender, StripeId stripe);
  std::optional<LoanRequest> TakeLoan();
  [[nodiscard]] Lending lending() const;

 private:
  struct Followed {
    std::shared_ptr<PeerLink> link;
    Instant dial_at;
    std::string complaint;  // The last one that was logged.
    proto::MachineFiles files;
    std::uint64_t process = 0;
  };
  struct Conflict {
    std::string cause;
    Instant until;
  };

  Peers(ClusterConfig config, std::shared_ptr<LiveConfig> live, RegionId region, MachineId self,
        TlsContext tls, std::optional<Claim> claim, bool stands_back);

  // Reads without `mutex_`. A stranger may become a worker's link, whose receiver calls this class
  // under the link's own lock.
  void HearStrangers();

  // These require `mutex_`.
  void Tick();
  void Follow(MachineId machine, Followed& followed);
  void Hear(MachineId machine, const proto::PeerFrame::Stance& stance);
  void Greet(const std::shared_ptr<PeerLink>& link, const proto::PeerFrame::Hello& hello);
  void Announce();
  void Refuse(PeerLink& link, const std::string& cause);
  void NoteConflict(const std::string& cause);
  void DropOffer();
  [[nodiscard]] const proto::MachineFiles& FilesOf(MachineId machine) const {
    return machine == self_ ? files_ : followed_.at(machine).files;
  }
  [[nodiscard]] std::string Mismatch(const proto::PeerFrame::Hello& hello) const;
  std::shared_ptr<PeerLink> Dial(MachineId machine, proto::PeerFrame::Hello hello = {});

  [[nodiscard]] const std::vector<MachineConfig>& listed() const {
    return config_.regions[region_].machines;
  }

  const ClusterConfig config_;
  const RegionId region_;
  const MachineId self_;
  const TlsContext tls_;
  const Duration silence_;

  asio::io_context io_{1};
  asio::steady_timer ticker_{io_};
  const std::shared_ptr<LiveConfig> live_;
  Scout scout_;
  std::unique_ptr<Listener> listener_;
  std::list<std::shared_ptr<PeerLink>> strangers_;  // Their hello has not come. Only for `thread_`.
  std::thread thread_;

  mutable std::mutex mutex_;
  Placement placement_;
  std::map<MachineId, Followed> followed_;
  std::map<MachineId, std::shared_ptr<PeerLink>> followers_;
  std::optional<Offer> offer_;
  std::list<LoanRequest> asked_;  // The loans that wait.
  std::list<LoanRequest> lent_;
  Stance announced_;
  proto::MachineFiles files_;
  Instant announce_at_;
  Conflict conflict_;
};

}  // namespace headwater
