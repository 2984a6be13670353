// The global tier of a hub's head, on one thread. It has no socket, disk, clock or
// thread of its own, so the simulator runs the same code as a hub.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "agreement/agreement.h"
#include "global/head/attendance.h"
#include "global/head/contributor.h"
#include "global/head/departure.h"
#include "global/head/history_desk.h"
#include "global/head/known_revocations.h"
#include "global/head/leading.h"
#include "global/head/lockstep.h"
#include "global/head/needed_payloads.h"
#include "global/head/order_desk.h"
#include "global/head/report_pacer.h"
#include "global/head/restocking.h"
#include "global/head/serving.h"
#include "global/head/shown.h"
#include "global/head/site_claims.h"
#include "global/head/tenancy.h"
#include "global/head/turn_to_stop.h"
#include "mesh/wan.h"

namespace headwater {

// All must outlive the Head.
struct HeadPorts {
  Wan& wan;  // Stripe 0's.
  spdlog::logger& log;
  std::function<Instant()> now;
  Journal& journal;
  RegionalTier& region;
  // It must not call back before it returns.
  std::function<void(StripeId to, const proto::StripeOrders&)> to_stripe;
  // For the ledger. Nothing is decided by it.
  std::function<std::uint64_t()> unix_time_s = [] { return 0; };
  // False once the shift has lost a worker, which may happen while a write to the journal waits.
  std::function<bool()> shift_lasts = [] { return true; };
  // What the hub has lately put on its link, in the busier direction. Also only for the ledger.
  std::function<double()> used_mbit_s = [] { return 0; };
  std::function<proto::Machines()> machines = [] { return proto::Machines(); };
  std::function<bool()> await_witnesses = [] { return true; };  // These two as in AgreementHost.
  std::function<bool()> has_witnesses = [] { return true; };
};

struct HeadOptions {
  RegionId self = 0;
  std::uint64_t nonce = 0;  // Random, and not zero.
  JournalContents journal;
  std::optional<MachineId> machine;  // As in AgreementConfig.
};

class Head : private AgreementHost {
 public:
  static constexpr const char* kLacksRegion =
      "its cluster file lacks a region of the run; give it the newest file";

  // Every stripe must be a new Stripe, and be linked already.
  Head(const ClusterConfig& config, const HeadOptions& options, const HeadPorts& ports);

  // Goes on with another regional tier, under a new incarnation. The ledger and the lead stay. From
  // now on, orders must go only to new Stripes, and reports come only from those. Until every
  // stripe has reported, the hub neither votes nor shows a version. `nonce` is random.
  void BeginShift(RegionalTier& region, std::uint64_t nonce);
  [[nodiscard]] bool has_all_stripes() const { return reports_.complete(); }

  // The list of regions only grows, and its replicas stay.
  void SetRegions(const std::vector<RegionConfig>& regions);

  // It ignores those that are for a stripe.
  void OnMessage(RegionId from, const proto::HubMessage& message);
  void OnStripeReport(StripeId from, const proto::StripeReport& report);
  // Call about every 20 to 50 ms, and when the region's open base or hold changes.
  void OnTick() { awake_ = true; }
  // Acts on what has happened. After any other change, call it until it returns false.
  bool Settle();

  // As in Contributor.
  void AskToClose() { contributor_->AskToClose(); }
  // While the ledger has it drained, it calls no site for updates. at_rest() tells when all have
  // their verdicts.
  [[nodiscard]] Intake intake() const { return contributor_->intake(); }
  [[nodiscard]] bool at_rest() const { return contributor_->at_rest(); }
  [[nodiscard]] bool idle() const { return contributor_->idle(); }
  [[nodiscard]] bool unclosed() const { return contributor_->unclosed(); }
  // Or may be, since the leader has yet to say.
  [[nodiscard]] bool closing_is_due() const { return agenda_.closing() || !HasLeadersAgenda(); }
  // Whether the ledger has a region that its cluster file lacks. It may then get no agendas.
  [[nodiscard]] bool lacks_region() const;
  // The machine's whole list, as in net/revocations.h.
  void OnRevocations(const std::string& list) {
    revocations_.Hear(list);
    awake_ = true;
  }
  // As Agreement::Vouch.
  Status Vouch();
  Result<bool> BeginRun() { return agreement_.BeginRun(); }
  // With spares: no other machine is the head now, and none has shown more than this. A hub that
  // finds no leader then serves from its own disk, if that is current and has as much.
  void OnShownElsewhere(const Shown& others);
  // By this process, and by earlier ones on this disk. No entries until it has recovered.
  [[nodiscard]] Shown shown() const;
  // Its machine will stop, and a spare take its place. It works on as usual until Leave.
  void AskForTurn(bool asks = true) { turn_.Ask(asks); }
  // Whether that spare could recover now, or waiting longer won't help.
  [[nodiscard]] bool has_turn() const {
    return turn_.has_come(context_.now()) || !(agreement_.may_vote() || agreement_.fit_to_vote());
  }
  // The same for a head that needn't go, and so never gives up waiting while it votes.
  [[nodiscard]] bool is_spared() const {
    return has_turn() && (turn_.given_to() == self_ || !agreement_.may_vote());
  }
  // Gets the last delta judged, and gives up its shards and the lead. It can't be undone.
  // `returns` is as in proto::Report.
  void Leave(bool returns = false);
  // Whether it has done so, or waiting longer won't help.
  [[nodiscard]] bool left() const { return departure_.done(context_.now(), !at_rest()); }
  [[nodiscard]] bool has_work() const { return contributor_->has_work(); }
  // Whether every disk of this shift has all that one before it may have had, pins included.
  [[nodiscard]] bool stocked() const { return restocking_.done() && history_.Lacking().empty(); }

  [[nodiscard]] HistoryDesk& history() { return history_; }
  // As in OrderDesk. Requires serving() if the order needs a version.
  Result<proto::OrderState> Submit(const proto::Order& order);
  [[nodiscard]] Voters voters() const { return config_.voters(); }
  // Requires on_disk(). Leaves a digest zero if it is no longer known.
  [[nodiscard]] Result<Attestation> VersionAt(std::uint64_t number) const;

  // As Agreement::Confirm.
  std::uint64_t ConfirmLedger() { return agreement_.Confirm(); }

  [[nodiscard]] const Agreement& agreement() const { return agreement_; }
  // The last version that all stripes held at once.
  [[nodiscard]] const std::optional<Version>& applied() const { return lockstep_.applied(); }
  // The version that the hub may show, by the rule in serving.h.
  [[nodiscard]] const std::optional<Version>& served() const { return serving_.served(); }
  [[nodiscard]] bool serving() const { return served().has_value(); }
  [[nodiscard]] std::optional<Version> on_disk() const { return serving_.on_disk(); }
  // The newest version, by the ledger or the leader. Empty until the hub has had its ledger
  // confirmed since it found its leader: what it heard before a cut may be far behind.
  [[nodiscard]] std::optional<VersionNumber> leaders_version() const;
  // Zero until the ledger has granted it.
  [[nodiscard]] std::uint64_t incarnation() const { return contributor_->incarnation(); }
  [[nodiscard]] bool superseded() const {
    return contributor_->superseded() || agreement_.displaced();
  }
  // As Agreement::unanswered, once the hub has begun to ask.
  [[nodiscard]] bool unanswered() const { return reports_.complete() && agreement_.unanswered(); }
  [[nodiscard]] Instant applied_at() const { return applied_at_; }
  [[nodiscard]] double link_bytes_per_s() const { return dealer_.bytes_per_s(context_.now()); }
  [[nodiscard]] proto::Damage damage() const;
  [[nodiscard]] bool disk_failing() const { return reports_.disk_failing(); }
  [[nodiscard]] const Divergence& divergence() const { return contributor_->divergence(); }
  // Names the hubs of another history, in a sentence. Empty if none is heard.
  [[nodiscard]] std::string Estrangement() const;
  // Whether the leader has found this hub's link too thin to follow the run.
  [[nodiscard]] bool left_behind() const { return agenda_.left_behind(); }
  [[nodiscard]] std::optional<Version> sketched() const { return contributor_->sketched(); }
  // Why the model isn't advancing here, in a sentence. Empty if nothing is known to be wrong.
  [[nodiscard]] std::string waiting_for() const;
  // Whether it is drained and at rest, and nothing else is known to be wrong.
  [[nodiscard]] bool rests_drained() const { return at_rest() && Obstacle().empty(); }

 private:
  void Send(RegionId to, const proto::AgreementMessage& message) override;
  void SendBulk(RegionId to, const proto::AgreementMessage& message) override;
  bool Holds(const proto::Manifest* next) override;
  void OnChosen(const proto::Manifest& manifest) override;
  // From its grant on, the region must hear each verdict.
  [[nodiscard]] bool MaySkip() const override { return incarnation() == 0; }
  // Until every stripe has answered, agreement would take a vote's payload for lost.
  [[nodiscard]] bool Informed() const override;
  bool AwaitWitnesses() override { return await_witnesses_(); }
  [[nodiscard]] bool HasWitnesses() const override { return has_witnesses_(); }
  [[nodiscard]] proto::Machines Machines() const override { return machines_(); }
  [[nodiscard]] bool Removed(RegionId id) const override { return config_.regions[id].removed; }
  [[nodiscard]] std::string RegionName(RegionId id) const override {
    return config_.regions[id].name;
  }

  void Send(RegionId to, const proto::HubMessage& message) const;
  void SendAgenda(RegionId to, proto::Agenda agenda);
  void OnAgenda(const proto::Agenda& agenda);
  void TakeRegion();
  void FollowDrain();
  void OnApplied();
  [[nodiscard]] bool InTouch() const;
  void Advance();
  void SeekFirstWeights();
  void MoveModel();
  [[nodiscard]] std::optional<Attestation> Agreed(VersionNumber version) const;
  // As in proto::Course.
  [[nodiscard]] std::uint64_t UnprovenFrom() const;
  // As waiting_for(), but for a drain.
  [[nodiscard]] std::string Obstacle() const;
  void LogDamage();
  void SendOrders();
  [[nodiscard]] bool HasLeadersAgenda() const;
  void ConfirmAfterGap();
  void ConfirmOutage();
  [[nodiscard]] bool IsCurrent() const;
  [[nodiscard]] bool MayAskForGrant() const;
  [[nodiscard]] LedgerIndex WholeAt() const;
  void Restock();
  proto::Report MakeReport();
  void Report();

  ClusterConfig config_;
  Tenancy tenancy_;
  std::uint64_t nonce_;
  bool has_spares_;
  RegionId self_;
  Agreement agreement_;
  HeadContext context_;
  Wan& wan_;
  std::function<bool()> shift_lasts_;
  std::function<double()> used_mbit_s_;
  std::function<proto::Machines()> machines_;
  std::function<bool()> await_witnesses_;
  std::function<bool()> has_witnesses_;
  RegionalTier* region_;
  StripeOrders orders_;
  StripeReports reports_;
  Attendance attendance_{config_.stripes, config_.checkpoint_every, context_.now()};
  BudgetDealer dealer_{config_.stripes};
  NeededPayloads needed_;
  HistoryDesk history_{context_, reports_};
  OrderDesk desk_{context_, history_};
  Lockstep lockstep_;
  KnownRevocations revocations_{context_.ledger};
  std::unique_ptr<Contributor> contributor_;
  std::unique_ptr<SiteClaims> claims_;
  Serving serving_;
  proto::Agenda agenda_;
  Leading leading_;
  TurnToStop turn_{context_.now()};
  Departure departure_;
  Restocking restocking_;

  bool returns_ = true;
  bool awake_ = true;
  bool ledger_lags_ = true;  // As in proto::Course.
  Instant seek_at_;

  bool current_ = false;
  Instant applied_at_;
  Instant log_version_at_;
  std::uint64_t logged_damage_ = 0;

  std::optional<RegionId> leader_;
  std::optional<std::uint64_t> confirmation_;  // The ticket, since it last had no leader.
  std::optional<std::uint64_t> outage_ticket_;
  ReportPacer pacer_;
};

}  // namespace headwater
