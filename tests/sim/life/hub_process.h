// One process of a hub. It drives the product's Placement, LifeCycle, Crew and HeadLife, as the
// classes of src/hub do with real threads, and checks each effect that they ask for.
#pragma once

#include "hub/life/crew.h"
#include "sim/life/region.h"

namespace headwater::sim::life {

class HubProcess {
 public:
  HubProcess(Region& region, MachineId self);

  // Call each kTick for which it runs.
  void Tick();
  // As on SIGTERM.
  void AskToStop() { asked_to_stop_ = true; }
  void LosePower();

  // Whether the process has ended by itself.
  [[nodiscard]] bool exited() const { return exited_; }
  [[nodiscard]] bool exited_well() const { return exited_ && !failed_ && life_.outcome().ok(); }
  [[nodiscard]] bool ready() const { return announced_.stocked; }
  [[nodiscard]] const Stance& stance() const { return announced_; }
  [[nodiscard]] bool serves() const { return head_ || worker_; }
  [[nodiscard]] bool listens() const { return listens_; }
  // The incarnation of its head, if it has one with a grant. Otherwise zero.
  [[nodiscard]] std::uint64_t grant() const { return head_ ? head_->progress.incarnation : 0; }
  [[nodiscard]] bool stands_aside() const { return head_ && head_->aside; }
  [[nodiscard]] std::string waiting_for() const { return life_.waiting_for(); }

 private:
  struct Head {
    HeadLife life;
    HeadLife::Progress progress;
    std::uint64_t rank = 0;
    bool aside = false;
    bool leaving = false;
    Duration waited{};           // For the ledger, to grant or to judge.
    Duration fetch_left{};       // Until the shift's disks store their stripes.
    std::vector<MachineId> hub;  // By stripe. Empty unless its shift has them all.
  };
  struct Worker {
    bool whole = false;  // Its shift.
    bool leaving = false;
    bool has_work = false;
  };
  // A head's link to this machine, whose first frame is on its way.
  struct Call {
    StripeId stripe = 0;
    std::unique_ptr<HubLink> link;
  };

  // Its threads.
  void TickPeers();
  void TickLinks();
  void TickControl(Head& head);
  void TickLife();
  void TickKeeper();

  void Hear(MachineId from);
  [[nodiscard]] std::optional<Instant> TroubleSince() const;
  void OnFrame(StripeId from, const Frame& frame);
  void Take(const Crew::Turn& turn, Head& head);
  void Renew();
  // Whether a renewal has just ended.
  [[nodiscard]] bool TakeRenewal();
  [[nodiscard]] std::optional<Ending> WatchWorker(const Worker& worker);
  [[nodiscard]] std::string Gather();
  std::unique_ptr<HubLink> Dial(MachineId to, StripeId stripe);
  [[nodiscard]] std::optional<Ending> WatchHead(Head& head);
  [[nodiscard]] std::vector<MachineId> Hub() const;
  [[nodiscard]] bool HubWorks() const;
  [[nodiscard]] std::uint64_t BestRivalRank() const;
  [[nodiscard]] bool HeadReachesOut() const;
  void Restock(Head& head);
  void Raise(const HeadLife::Title& title);
  void CheckClaim(const std::optional<Claim>& claim) const;

  // Effects go before those that wait, as a driver's calls nest.
  void Queue(const LifeCycle::Effects& effects);
  void DoAtOnce(const LifeCycle::Effects& effects);
  // Returns whether all is done, and nothing hangs.
  bool Work();
  [[nodiscard]] bool Hangs(const LifeCycle::Effect& effect) const;
  void Fail(const Error& error);
  void Do(const LifeCycle::Open& open);
  void Do(LifeCycle::Start start);
  void Do(LifeCycle::Finish finish);
  void Do(LifeCycle::Regather regather);
  void Do(LifeCycle::Close close);
  void Do(const LifeCycle::Record& record);
  void Do(LifeCycle::Listen listen);
  void Do(LifeCycle::StopListening stop);
  void Do(LifeCycle::Withdraw withdraw);
  void Do(LifeCycle::Supersede supersede);
  void Do(LifeCycle::Vacate vacate);
  void Do(LifeCycle::GiveUp give_up);
  void Do(const LifeCycle::Exit& exit);
  void Do(const LifeCycle::Log& log);

  Region& region_;
  World& world_;
  const MachineId self_;
  Host& host_;
  Placement placement_;
  LifeCycle life_;

  Stance announced_;
  std::deque<Call> calls_;
  std::unique_ptr<HubLink> offer_;

  std::deque<LifeCycle::Effect> effects_;
  Instant busy_until_;  // With the last effect.
  std::optional<LifeCycle::Open> open_;
  std::optional<Crew> crew_;
  std::map<StripeId, std::unique_ptr<HubLink>> links_;  // A worker's is at stripe 0.
  std::optional<Head> head_;
  std::optional<Worker> worker_;
  std::optional<Instant> renewed_at_;  // While it renews its stripe.
  bool listens_ = false;
  StripeSet warm_;

  std::uint64_t titled_ = 0;        // The grant of its present shift.
  std::uint64_t served_under_ = 0;  // The same, when it was asked to stop.
  bool asked_to_stop_ = false;
  Duration stopping_for_{};
  bool failed_ = false;
  std::optional<Instant> over_at_;
  bool exited_ = false;
};

}  // namespace headwater::sim::life
