// The global tier of a hub's head, with stripe 0, on one thread. It has no socket, disk, clock or
// thread of its own, so the simulator runs the same code as a hub.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "global/agreement.h"
#include "global/coordinator.h"
#include "head/contributor.h"
#include "head/departure.h"
#include "head/history_desk.h"
#include "head/lockstep.h"
#include "head/needed_payloads.h"
#include "head/report_pacer.h"
#include "head/site_claims.h"
#include "stripe/stripe.h"

namespace headwater {

// All must outlive the Head.
struct HeadPorts {
  StripePorts stripe;  // Agreement uses stripe 0's links too.
  Journal& journal;
  RegionalTier& region;
  // To stripes from 1 on. It must not call back before it returns.
  std::function<void(StripeId to, const proto::StripeOrders&)> to_stripe;
  // For the ledger. Nothing is decided by it.
  std::function<std::uint64_t()> unix_time_s = [] { return 0; };
};

struct HeadOptions {
  RegionId self = 0;
  std::uint64_t nonce = 0;  // Random, and not zero.
  JournalContents journal;
  GivenStart first_weights;          // Stripe 0's.
  std::optional<MachineId> machine;  // As in AgreementConfig.
};

class Head : private AgreementHost {
 public:
  // Every other stripe must be a new Stripe, and be linked already.
  Head(const ClusterConfig& config, HeadOptions options, const HeadPorts& ports);

  // The list of regions only grows, and its replicas stay.
  void SetRegions(const std::vector<RegionConfig>& regions);

  void OnMessage(RegionId from, const std::string& bytes);
  void OnParcel(RegionId from, const std::string& header, Blob body);
  void OnStripeReport(StripeId from, const proto::StripeReport& report);
  // Call about every 20 to 50 ms, and when the region's OpenBase or held() changes.
  void OnTick();
  // Acts on what has happened. Call after the receivers above, and after a job's `done`.
  void Settle();

  // Stops calling sites for updates, or begins again. at_rest() tells when all have their verdicts.
  void Drain(bool drained);
  [[nodiscard]] Intake intake() const { return contributor_.intake(); }
  [[nodiscard]] bool at_rest() const { return contributor_.at_rest(); }
  [[nodiscard]] bool unclosed() const { return contributor_.unclosed(); }
  [[nodiscard]] bool closing_is_due() const { return agenda_.closing() != proto::Agenda::NOT_DUE; }
  // As Agreement::Vouch.
  Status Vouch();
  // Gets the last delta judged, and gives up its shards and the lead. It can't be undone.
  void Leave();
  // Whether it has done so, or waiting longer won't help.
  [[nodiscard]] bool left() const { return departure_.done(context_.now()); }

  // Both require serving(). `VersionAt` leaves the digest zero if it is no longer known.
  [[nodiscard]] HistoryDesk& history() { return history_; }
  [[nodiscard]] Result<Version> VersionAt(std::uint64_t number) const;

  // As Agreement::Confirm.
  std::uint64_t ConfirmLedger() { return agreement_.Confirm(); }

  [[nodiscard]] const Agreement& agreement() const { return agreement_; }
  [[nodiscard]] const Stripe& stripe() const { return stripe_; }
  [[nodiscard]] Stripe& stripe() { return stripe_; }
  // The last version that all stripes held at once.
  [[nodiscard]] const std::optional<Version>& applied() const { return lockstep_.applied(); }
  // Whether the applied version is known to be right, and is at least as new as any that this hub
  // showed before it started.
  [[nodiscard]] bool serving() const { return serving_ && lockstep_.sound(); }
  // Zero until the ledger has granted it.
  [[nodiscard]] std::uint64_t incarnation() const { return contributor_.incarnation(); }
  [[nodiscard]] bool superseded() const {
    return contributor_.superseded() || agreement_.displaced();
  }
  [[nodiscard]] Instant applied_at() const { return applied_at_; }
  // Of all stripes together, at the pace of the slowest.
  [[nodiscard]] double link_bytes_per_s() const { return reports_.bytes_per_s(); }
  [[nodiscard]] proto::Damage damage() const;
  [[nodiscard]] const Divergence& divergence() const { return contributor_.divergence(); }
  // Names the hubs of another history, in a sentence. Empty if none is heard.
  [[nodiscard]] std::string Estrangement() const;
  // Whether the leader has found this hub's link too thin to follow the run.
  [[nodiscard]] bool left_behind() const { return agenda_.left_behind(); }
  // Why the model isn't advancing here, in a sentence. Empty if nothing is known to be wrong.
  [[nodiscard]] std::string waiting_for() const;

 private:
  void Send(RegionId to, const proto::AgreementMessage& message) override;
  bool Holds(const proto::Manifest* next) override;
  void OnChosen(const proto::Manifest& manifest) override;

  void Send(RegionId to, const proto::HubMessage& message) const;
  void OnAgenda(const proto::Agenda& agenda);
  void OnApplied();
  void ServeIfCaughtUp();
  void Advance();
  void SeekFirstWeights();
  void MoveModel();
  [[nodiscard]] std::optional<Digest> AgreedDigest(std::uint64_t version) const;
  void Attest(std::optional<proto::Manifest>& proposal);
  void LogDamage();
  void SendOrders();
  void Lead();
  [[nodiscard]] bool IsCurrent() const;
  proto::Report MakeReport();
  void Report();

  ClusterConfig config_;
  std::uint64_t nonce_;
  bool replaceable_replica_;
  Agreement agreement_;
  HeadContext context_;
  Wan& wan_;
  RegionalTier& region_;
  std::function<std::uint64_t()> unix_time_s_;
  Stripe stripe_;
  StripeOrders orders_;
  StripeReports reports_;
  BudgetDealer dealer_{config_.stripes};
  NeededPayloads needed_;
  HistoryDesk history_{context_, reports_};
  Lockstep lockstep_;
  Contributor contributor_;
  SiteClaims claims_{agreement_, lockstep_, region_};
  std::optional<Coordinator> coordinator_;

  Departure departure_;

  bool awake_ = true;
  proto::Agenda agenda_;
  Instant seek_at_;

  std::optional<std::uint64_t> must_reach_;  // The ledger's version when the hub recovered.
  bool serving_ = false;
  bool current_ = false;
  Instant applied_at_;
  Instant log_version_at_;
  Instant attest_since_;
  std::uint64_t logged_damage_ = 0;

  std::optional<RegionId> leader_;
  ReportPacer pacer_;
};

}  // namespace headwater
