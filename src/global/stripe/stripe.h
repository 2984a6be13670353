// One stripe's share of the global tier: its part of every delta, step and version. It does as its
// hub's head orders, and talks to the same stripe of the other hubs. Like the head, it has no
// socket, disk, clock or thread of its own.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "base/ids.h"
#include "global/stripe/backlog.h"
#include "global/stripe/borrowing.h"
#include "global/stripe/catch_up.h"
#include "global/stripe/errands.h"
#include "global/stripe/first_weights.h"
#include "global/stripe/region_work.h"
#include "global/stripe/scrubber.h"
#include "global/stripe/sketch_source.h"
#include "proto/stripe.pb.h"

namespace headwater {

// All must outlive the Stripe. No job may run once the Stripe is gone.
struct StripePorts {
  Wan& wan;
  PayloadStore& payloads;
  RegionalStripe& region;
  Jobs& jobs;
  spdlog::logger& log;
  std::function<Instant()> now;
};

struct StripeOptions {
  RegionId self = 0;
  StripeId stripe = 0;
  GivenStart first_weights;
  std::shared_ptr<KeptModel> kept;
  std::vector<std::uint64_t> held;  // As for VersionSource::Inherit.
};

class Stripe {
 public:
  using ToHead = std::function<void(const proto::StripeReport&)>;

  Stripe(const ClusterConfig& config, StripeOptions options, const StripePorts& ports,
         ToHead to_head);

  // The list of regions only grows.
  void SetRegions(const std::vector<RegionConfig>& regions) { config_.regions = regions; }

  void OnOrders(const proto::StripeOrders& orders);
  // It ignores those that are for the head.
  void OnMessage(RegionId from, const proto::HubMessage& message);
  void OnParcel(RegionId from, const std::string& header, Blob body);
  // Call about every 20 to 50 ms.
  void OnTick();
  // Acts on what has happened. Call after the receivers above, and after a job's `done`.
  void Settle();

  // Its shift is over, so it forgets the parcels that no version will need.
  void Retire();
  // As Applier::TakeModel.
  std::shared_ptr<KeptModel> TakeModel() { return applier_.TakeModel(); }

  // Whether it fetches anything, or would if it could.
  [[nodiscard]] bool lacks_payloads() const { return lacks_payloads_; }
  // As Borrowing::Begin, so no offers end a loan.
  std::optional<std::vector<Gap>> Borrow(const std::vector<OfferedPayload>& offers);
  [[nodiscard]] Borrowing& borrowing() { return borrowing_; }
  [[nodiscard]] std::optional<CopyList> ListForCopy();

  [[nodiscard]] const Fetcher& fetcher() const { return fetcher_; }
  [[nodiscard]] const Applier& applier() const { return applier_; }
  [[nodiscard]] const Sketch& sketch() const { return region_work_.sketch(); }
  [[nodiscard]] VersionSource& versions() { return applier_.versions(); }
  [[nodiscard]] const StepBook& book() const { return book_; }
  // The serial of the newest cut that it has heard of.
  [[nodiscard]] std::uint64_t last_cut() const { return last_cut_; }

 private:
  [[nodiscard]] bool KnowsItsVersions() const;
  void Advance();
  void Tidy(std::vector<Digest> needed);
  void Fetch();
  [[nodiscard]] bool lacks_first_weights() const;
  void Report();
  void Send(proto::StripeReport report);

  ClusterConfig config_;  // Jobs may read all of it but `regions`.
  ToHead to_head_;
  StepBook book_;
  StripeContext context_;
  Archive archive_;
  Chain chain_;
  Fetcher fetcher_;
  CatchUp catch_up_;
  Borrowing borrowing_{context_, archive_, chain_, fetcher_};
  Scrubber scrubber_{context_, archive_};
  Errands errands_{context_, archive_, chain_};
  Backlog backlog_{context_, archive_};
  Applier applier_;
  SketchSource sketch_source_{context_, applier_.model(), applier_.versions()};
  Combiner combiner_;
  RegionWork region_work_;
  LocalFirstWeights first_weights_;

  bool awake_ = false;
  Instant report_at_;  // Even with no news.
  bool lacks_payloads_ = false;
  proto::Course course_;
  std::uint64_t last_cut_ = 0;
  std::uint64_t share_serial_ = 0;
  std::optional<proto::Task> task_;  // It waits for the book.
  proto::StripeReport reported_;     // Without what is sent once.
  std::string reported_bytes_;
};

}  // namespace headwater
