// One stripe of the regional tier. It obeys the head's orders: it stages the parts of updates,
// makes passes on a thread of its own, and streams the models that they make.
#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <unordered_map>

#include "base/ids.h"
#include "region/stripe/kept_rounds.h"
#include "region/stripe/sent_reporter.h"
#include "region/stripe/site_port.h"
#include "region/stripe/stripe_model.h"

namespace headwater::regional {

// Its methods may be called from any thread. None waits for a pass.
class OrderRunner final : public RegionalStripe {
 public:
  using Reporter = std::function<void(const proto::RegionReport&)>;

  // Neither callback is called from within a method, or under a lock.
  OrderRunner(const ClusterConfig& config, StripeId stripe, SitePort& port, Reporter report,
              std::function<void()> on_first_weights, std::shared_ptr<KeptRounds> kept);

  // Waits for the pass that is under way, and makes no other. It leaves P to the next runner.
  void Stop();
  [[nodiscard]] bool had_sites() const { return had_sites_; }

  // The rank's connection to this stripe. Orders about a rank that has none are ignored.
  Status Attach(const proto::RegionOrder::Open& rank, std::shared_ptr<SiteConnection> connection);
  // Any order but Open. Fails if it is malformed or out of turn.
  Status Obey(const proto::RegionOrder& order);

  std::optional<FirstWeights> TakeFirstWeights() override;
  void Reset(const std::shared_ptr<const Layout>& layout) override;
  SealedDelta Seal(const SealOrder& order) override { return model_.Seal(order); }
  std::vector<Blob> TakeRest(const SealOrder& order) override { return model_.TakeRest(order); }
  void Edit(std::span<const Tile> tiles, const Change& change) override {
    model_.Edit(tiles, change);
  }
  void Settle(std::uint64_t sequence, double kept) override { model_.Settle(sequence, kept); }
  void SetGain(float gain) override { model_.SetGain(gain); }
  void CloseDecay(std::optional<float> gain) override { model_.CloseDecay(gain); }

 private:
  struct Rank {
    std::shared_ptr<SiteConnection> connection;
    std::shared_ptr<const Share> holds;
    std::uint64_t parameter_values = 0;
    HeldModel greeted_with;
    bool unlike = false;   // Its values aren't those that this name stands for.
    bool patched = false;  // The whole model that it fetches.
    std::shared_ptr<const std::vector<HeldRun>> runs;

    // Made at their first use, when the head has accepted the rank's model.
    const std::shared_ptr<const std::vector<HeldRun>>& Runs();
  };
  struct Staged {
    std::size_t ranks = 0;  // Whose parts are expected.
    std::vector<StagedPart> parts;
  };
  // A site's P, which rounds are to go on from.
  struct Resumption {
    UpdateId update = 0;
    bool needs_gift = false;  // Otherwise the stripe's own P follows from it.
    std::size_t giving = 0;   // The ranks that aren't through.
    Instant report_at;
  };

  // These run under mutex_.
  Status Expect(const proto::RegionOrder::Expect& order);
  void ExpectResumption(const proto::RegionOrder::Expect& order, const Range& values);
  Delivery DeliveryOf(const proto::RegionOrder::Stream& order,
                      std::shared_ptr<const EncodedModel> model, Rank& rank) const;
  // Forgets what is kept, which is of these values from now on.
  void KeepAnew(const Range& values);
  // Adds the gift to the work of a RESUME, or else returns the kept P.
  Floats TakeKept(StripeModel::Work& work, bool is_given);
  Status Stream(const proto::RegionOrder::Stream& order);
  void Drop(UpdateId update);
  Status BeginPass(const proto::RegionPass& pass);
  Result<WeightedUpdate> Unstage(const proto::RegionPass::Weighted& update, const Range& within);

  template <typename Memory>
  void FreeLater(Memory memory);

  void OnUploaded(UpdateId update, StagedPart part);
  void OnGiven(UpdateId update, const HeldModel& giver, bool last, StagedPart more);
  void ReportUploaded(UpdateId update, Squares squares);
  void Run(StripeModel::Work work, bool is_given);

  StripeId stripe_;
  std::uint32_t stripes_;
  Codec codec_;
  int model_bits_;
  BufferPool& pool_;
  Reporter report_;
  SentReporter sent_;
  std::function<void()> on_first_weights_;

  StripeModel model_;

  std::mutex mutex_;
  std::shared_ptr<KeptRounds> rounds_;
  const bool had_sites_ = rounds_->had_sites;  // Before this shift.
  bool met_sites_ = false;
  std::uint64_t hub_nonce_ = 0;
  std::optional<Resumption> resumption_;
  bool resuming_ = false;  // Its pass has yet to begin.
  std::unordered_map<ConnectionId, Rank> ranks_;
  std::unordered_map<UpdateId, Staged> staged_;
  // By round, and whether it is whole.
  std::map<std::pair<std::uint64_t, bool>, std::shared_ptr<const EncodedModel>> kept_;
  std::optional<Range> range_;  // Of the vectors, once there are any.
  bool passing_ = false;
  std::optional<FirstWeights> first_weights_;

  asio::thread_pool worker_{1};
};

}  // namespace headwater::regional
