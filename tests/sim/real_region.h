// A hub's real Region, with simulated sockets and stripes. A stripe keeps only the progress that no
// delta holds, to which each step of an update adds its weight at a random place.
#pragma once

#include <deque>
#include <map>
#include <memory>

#include "base/ids.h"
#include "region/head/region.h"
#include "region/stripe/shared_vectors.h"
#include "sim/sim_region.h"
#include "sim/site_checker.h"
#include "sim/wire.h"

namespace headwater::sim {

class RealRegion final : public SimRegion, private regional::RegionDriver {
 public:
  // `first` is what the region's sites give as first weights.
  RealRegion(Context context, const ClusterConfig& config, SiteChecker& sites, FirstWeights first);
  ~RealRegion() override;

  std::shared_ptr<Wire> Accept();

  void Train() override;
  RegionalStripe& stripe(StripeId stripe) override { return stripes_.at(stripe); }

  void SetRun(const RunView& run) override {
    revocations_ = run.revocations;
    region_.SetRun(run, world().now());
  }
  [[nodiscard]] RegionView view() const override { return region_.view(world().now()); }
  void WantFirstWeights() override { region_.WantFirstWeights(); }
  void Grant(std::uint64_t incarnation) override;
  void Judged(const proto::Judgement& judgement, std::uint64_t parent) override;
  void Vouch(const Version& version, bool ours) override;
  void Hold() override { region_.Hold(); }
  void Release() override { region_.Release(); }
  ClosedDelta Close(std::optional<Codec> codec) override;
  Move MoveOnto(const Layout& layout, const Version& version, std::uint64_t void_before) override {
    return region_.MoveOnto(layout, version, void_before);
  }
  void Adopted(const std::shared_ptr<const Layout>& layout, const Version& version,
               const Progress& progress) override;

 private:
  using ConnectionId = regional::ConnectionId;

  struct Connection {
    std::shared_ptr<Wire> wire;
    Instant heard_at;
    Identity credential{};
  };
  struct Attached {
    Range holds;
    std::size_t uploads = 0;  // Taken so far.
    std::optional<regional::UpdateId> expected;
  };
  struct SimStripe : RegionalStripe {
    std::optional<FirstWeights> TakeFirstWeights() override { return first_weights; }
    void Reset(const std::shared_ptr<const Layout>& layout) override;
    SealedDelta Seal(const SealOrder& order) override { return shared.value().Seal(order); }
    std::vector<Blob> TakeRest(const SealOrder& order) override {
      return shared.value().TakeRest(order);
    }
    void Edit(std::span<const Tile> tiles, const Change& change) override {
      shared.value().Edit(tiles, change);
    }
    void Settle(std::uint64_t sequence, double kept) override {
      shared.value().Settle(sequence, kept);
    }
    void SetGain(float /*gain*/) override {}
    void CloseDecay(std::optional<float> /*gain*/) override {}

    StripeId id = 0;
    std::uint32_t stripes = 1;
    Range values;
    std::optional<regional::SharedVectors> shared;
    std::optional<FirstWeights> first_weights;
    std::deque<proto::RegionOrder> orders;
    std::map<ConnectionId, Attached> ranks;
    std::map<regional::UpdateId, std::vector<std::pair<Part, Range>>> staged;
  };

  void Send(ConnectionId connection, proto::ToSite message) override;
  void Disconnect(ConnectionId connection) override;
  [[nodiscard]] bool HasUnread(ConnectionId connection) const override;
  void Order(StripeId stripe, const proto::RegionOrder& order) override;

  void Read(ConnectionId id, Connection& connection);
  void Work(SimStripe& stripe);
  void Obey(SimStripe& stripe, const proto::RegionOrder& order);
  void MakePass(SimStripe& stripe, const proto::RegionPass& pass);
  void Report(const SimStripe& stripe, const proto::RegionReport& report);

  const ClusterConfig& config_;
  SiteChecker& sites_;
  FirstWeights first_;
  regional::Region region_;
  std::deque<SimStripe> stripes_;
  std::map<ConnectionId, Connection> connections_;
  std::shared_ptr<const Revocations> revocations_;
  ConnectionId last_connection_ = 0;
  Instant ticked_at_;
  Instant awake_since_;
  std::map<regional::UpdateId, std::size_t> parts_due_;
  std::map<regional::UpdateId, SiteChecker::Folded> folded_;  // Into the open delta.
  Floats marks_;                                              // What it should hold.
};

}  // namespace headwater::sim
