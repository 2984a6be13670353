// One life of a head, and the stripes of its present shift, with the links between them.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <set>

#include "base/ids.h"
#include "global/head/head.h"
#include "global/head/idle_region.h"
#include "global/stripe/stripe.h"
#include "sim/ports.h"
#include "sim/sim_region.h"

namespace headwater::sim {

class WholeHub : public WanProcess {
 public:
  WholeHub(World& world, ModelChecker& checker, const ClusterConfig& config, HostId host,
           SimRegion::Maker make_region);

  void OnTick() override;
  void OnMessage(StripeId stripe, RegionId from, const std::string& message) override;
  void OnParcel(StripeId stripe, RegionId from, const Parcel& parcel) override;
  void Settle(StripeId stripe) override;
  bool AskForTurn() override {
    head_->AskForTurn();
    return head_->has_turn();
  }
  bool Leave() override;
  [[nodiscard]] bool finished() const override { return region_->all_judged(); }
  [[nodiscard]] bool superseded() const override { return head().superseded(); }
  void Wish(Random& random) override;
  void WishVoters(const proto::Order& wish) override {
    if (head_->serving()) std::ignore = head_->Submit(wish);
  }
  void BeginRun() override { std::ignore = head_->BeginRun(); }
  void Vouch() override { std::ignore = head_->Vouch(); }
  void LoseWorker(StripeId stripe) override;
  void GainWorker(StripeId stripe) override;
  void Bequeath() override;

  [[nodiscard]] const Agreement& agreement() const override { return head().agreement(); }
  [[nodiscard]] std::string waiting_for() const override { return head().waiting_for(); }
  [[nodiscard]] bool informed() const override;
  // Otherwise its region has no sites, and its head doesn't use it.
  [[nodiscard]] bool whole() const { return missing_.empty(); }
  // The head reads it whenever it has grown.
  void FollowRevocations(const std::string& list) { revocations_ = &list; }
  SimRegion& region() { return *region_; }
  Stripe& stripe(StripeId stripe) { return *members_[stripe].stripe; }
  [[nodiscard]] const SimRegion& region() const { return *region_; }
  Head& head() { return *head_; }
  [[nodiscard]] const Head& head() const { return *head_; }

 private:
  struct Member {
    explicit Member(const Place& place) : place(place), wan(place), store(place), jobs(place) {}

    Place place;
    SimWan wan;
    SimStore store;
    SimJobs jobs;
    std::unique_ptr<Stripe> stripe;  // Null while it is missing.
    std::deque<proto::StripeOrders> orders;
    std::deque<proto::StripeReport> reports;
  };

  void MakeStripes();
  void WishDrains();
  void ChangeShift();
  void SendOrders(StripeId to, const proto::StripeOrders& orders);
  void SendReport(StripeId from, const proto::StripeReport& report);
  [[nodiscard]] Floats Weights() const;
  [[nodiscard]] Floats SketchInUse() const;

  World& world_;
  ModelChecker& checker_;
  ClusterConfig config_;
  HostId host_;
  SimRegion::Maker make_region_;
  std::set<StripeId> missing_;
  IdleRegion idle_;
  SimJournal journal_;
  std::unique_ptr<SimRegion> region_;
  spdlog::logger log_;
  std::deque<Member> members_;
  std::unique_ptr<Head> head_;
  bool unproven_ = false;  // Its disk, at the start.
  bool in_doubt_ = false;  // As in SimRegion::Context.
  proto::Order wish_;      // It is repeated for a while, as the command does.
  Instant wish_until_;
  const std::string* revocations_ = nullptr;
  std::size_t revocations_read_ = 0;
};

}  // namespace headwater::sim
