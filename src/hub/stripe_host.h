// One stripe at work under one head, through all its shifts: its disk, mesh, sites, clock and
// threads. The head's process and a worker's add only what they do beside that.
#pragma once

#include <atomic>
#include <deque>
#include <future>
#include <thread>

#include "base/ids.h"
#include "global/stripe/stripe.h"
#include "hub/admin/reader_service.h"
#include "hub/copies/lender.h"
#include "hub/job_ends.h"
#include "hub/life/ending.h"
#include "hub/machines/assignment.h"
#include "hub/reader_budget.h"
#include "hub/stop_limit.h"
#include "mesh/mesh.h"
#include "region/stripe_service.h"
#include "store/store.h"

namespace headwater {

// What a stripe starts with, and what a worker keeps for its next head.
struct Belongings {
  std::unique_ptr<Store> store;
  std::shared_ptr<KeptModel> model;
  std::shared_ptr<regional::KeptRounds> rounds;
};

class StripeHost : private Jobs, private StripeView {
 public:
  static constexpr Duration kTick = std::chrono::milliseconds(20);

  // Call about every 20 ms, from the thread that made it. Gives the cause once it is over.
  virtual std::optional<Ending> Poll() = 0;

  // These are for any thread, and wait for neither the disk nor the network.
  HubStatus status();
  [[nodiscard]] const Assignment& assignment() const { return assignment_; }
  [[nodiscard]] Mesh& mesh() { return *mesh_; }
  [[nodiscard]] Motion motion() const;
  // As in Head. Call it again and again: it returns whether the turn has come.
  virtual bool AskForTurn() { return true; }
  // Makes the hub finish its work, so that Poll then gives a cause.
  virtual void Leave() = 0;

  // Stops it. It can then only be destroyed.
  virtual Belongings Surrender();

  // As NewsSource. It waits for the control thread, unless that has stalled.
  std::optional<CopyNews> News(StripeId stripe, LedgerIndex first_entry);
  // Of the ledger. Zero at a worker, and while there is none.
  [[nodiscard]] std::uint64_t origin() const;

 protected:
  // `head` is null at a worker.
  // The regions are those of the newest file, and not of `config`.
  StripeHost(const Assignment& assignment, const ClusterConfig& config, Belongings belongings,
             HubView* head);

  // Call these three in order, and Stop in the destructor.
  Status Open();
  // Until now, events have only queued.
  void Run();
  // No event or job runs once it returns.
  void Stop();

  // Ends the shift: replaces global() and sites() with new ones, but keeps the model. That waits
  // for the control thread and for jobs, so it has a thread of its own. Use neither until it is
  // done.
  void Renew();
  [[nodiscard]] bool renewing() const { return renewal_.valid(); }
  // Gives the outcome once.
  std::optional<Status> TakeRenewal();
  // For a head, in a renewal: on the control thread, and later once sites() has stopped.
  virtual void OnShiftEnds() {}
  virtual void OnSitesStopped() {}
  // As in StripeView. For any thread.
  void SetAddresses(std::vector<std::string> addresses);

  // To the head. The region's reports come from any thread.
  virtual void Report(const proto::StripeReport& report) = 0;
  virtual void Report(const proto::RegionReport& report) = 0;
  // For a head beside the stripe, on the control thread. Settle returns whether it has acted.
  virtual void OnMessage(RegionId /*from*/, const proto::HubMessage& /*message*/) {}
  virtual void SetRegions(const std::vector<RegionConfig>& /*regions*/) {}
  virtual void OnTick() {}
  virtual bool Settle() { return false; }
  // The part of status() that the host doesn't know.
  virtual HubStatus OwnStatus() = 0;

  [[nodiscard]] regional::StripeService& sites() { return *sites_; }
  // For the control thread, once it runs.
  [[nodiscard]] const ClusterConfig& config() const { return *config_; }
  [[nodiscard]] Store& store() { return *store_; }
  // Null in a renewal.
  [[nodiscard]] Stripe* global() { return stripe_.get(); }
  void SettleAll();

  // The rest are for any thread.
  template <typename Event>
  void Control(Event event) {
    asio::post(control_, [this, event = std::move(event)] {
      event();
      SettleAll();
    });
  }
  // Makes it tick now.
  void Wake();
  // Hands a message from the hub's link to `take` on the control thread.
  template <typename Message, typename Take>
  Status Relay(Message message, Take take);

  // The question may be run after this has given up, so it must own what it reads.
  template <typename Question>
  std::invoke_result_t<Question> Ask(Question question);

  // Why the control thread doesn't run, if it doesn't.
  [[nodiscard]] std::optional<Error> Stall() const;

 private:
  void Post(Queue queue, std::function<void()> job, std::function<void()> done) override;
  [[nodiscard]] StripeId stripe() const override { return assignment_.stripe; }
  Result<Held> Hold(std::uint64_t version) override;
  [[nodiscard]] std::vector<std::string> addresses() const override;
  Status ReadValues(const proto::Question::Pull& pull, const Sink& take) override;
  Status SendOnBudget(ByteView values, const Sink& send) override {
    return reader_budget_.Send(*mesh_, values, send);
  }
  [[nodiscard]] std::size_t MostAtOnce() const override { return ReaderBudget::MostAtOnce(*mesh_); }
  void Charge(std::size_t bytes) override { reader_budget_.Charge(*mesh_, bytes); }

  // Fails if the control thread stalls first, or the shift ends.
  template <typename Answer>
  Answer Await(std::future<Answer> answer) const;
  Status OpenMesh();
  Status OpenSites();
  void MakeStripe(GivenStart first_weights);
  void StartBorrowing();
  void StopAskers();
  void StopJobs();
  // Waits for it, unless the hub stops first.
  Status RunOnControl(std::function<void()> event);
  Status DoRenew();
  [[nodiscard]] Result<GivenStart> ReadFirstWeights() const;
  void TickAll();
  void Tick();
  void FollowConfig();
  void TimeVersions();
  [[nodiscard]] Duration since_tick() const { return Clock::now() - ticked_at_.load(); }
  [[nodiscard]] bool stalled() const;

  const Assignment assignment_;
  std::shared_ptr<const ClusterConfig> config_ = assignment_.options.live->get();
  const ClusterConfig settings_;  // Of the stripe.
  HubView* const head_view_;
  std::unique_ptr<Store> store_;
  std::shared_ptr<KeptModel> kept_;  // Between two Stripes.
  const std::shared_ptr<regional::KeptRounds> kept_rounds_;
  std::atomic<bool> closing_ = false;
  std::uint64_t shift_ = 0;  // Only for the control thread.
  std::atomic<Instant> ticked_at_ = Clock::now();
  std::atomic<bool> woken_ = false;
  std::atomic<std::uint64_t> relayed_bytes_ = 0;  // That wait for the control thread.
  mutable std::mutex addresses_mutex_;
  std::vector<std::string> addresses_;
  std::atomic<std::uint64_t> version_ = 0;
  std::atomic<std::uint64_t> last_cut_ = 0;
  Instant version_at_ = Clock::now();
  std::atomic<Duration> version_gap_{};

  JobEnds job_ends_;
  asio::io_context control_{1};
  asio::steady_timer ticker_{control_};
  std::thread control_thread_;
  std::deque<asio::thread_pool> queues_;  // One thread each.
  std::unique_ptr<ReaderService> readers_;
  ReaderBudget reader_budget_;
  std::mutex held_mutex_;
  std::vector<std::uint64_t> held_on_disk_;
  std::unique_ptr<Mesh> mesh_;
  std::unique_ptr<regional::StripeService> sites_;
  std::unique_ptr<Stripe> stripe_;
  std::unique_ptr<Stripe> retired_;  // Until its jobs have ended.
  std::jthread borrower_;
  std::future<Status> renewal_;
};

template <typename Message, typename Take>
Status StripeHost::Relay(Message message, Take take) {
  const std::uint64_t size = sizeof(Message) + message.ByteSizeLong();
  if ((relayed_bytes_ += size) > PeerLink::kMaxQueuedBytes) {
    return Error{ErrorCode::kUnavailable, "this machine has stopped taking its messages"};
  }
  Control([this, size, take, message = std::move(message)] {
    relayed_bytes_ -= size;
    take(message);
  });
  return {};
}

template <typename Question>
std::invoke_result_t<Question> StripeHost::Ask(Question question) {
  if (const std::optional<Error> stall = Stall()) return *stall;
  // asio::use_future would start a thread pool of its own.
  std::packaged_task<std::invoke_result_t<Question>()> task(std::move(question));
  auto answer = task.get_future();
  asio::post(control_, [task = std::move(task)]() mutable { task(); });
  return Await(std::move(answer));
}

template <typename Answer>
Answer StripeHost::Await(std::future<Answer> answer) const {
  while (answer.wait_for(kTick) != std::future_status::ready) {
    if (closing_) return Error{ErrorCode::kUnavailable, "the hub has lost or gained a machine"};
    if (const std::optional<Error> stall = Stall()) return *stall;
  }
  return answer.get();
}

}  // namespace headwater
