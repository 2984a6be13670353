// One stripe at work, from one start of its hub to the next: its disk, mesh, sites, clock and
// threads. The head's process and a worker's add only what they do beside that.
#pragma once

#include <atomic>
#include <deque>
#include <future>
#include <thread>

#include "base/ids.h"
#include "global/stripe/stripe.h"
#include "hub/admin/reader_service.h"
#include "hub/life/ending.h"
#include "hub/machines/assignment.h"
#include "hub/stop_limit.h"
#include "mesh/mesh.h"
#include "region/stripe_service.h"
#include "store/store.h"

namespace headwater {

class StripeHost : private Jobs, private StripeView {
 public:
  static constexpr Duration kTick = std::chrono::milliseconds(20);

  // Call about every 20 ms, from the thread that made it. Gives the cause once it is over.
  virtual std::optional<Ending> Poll() = 0;

  // These are for any thread, and wait for neither the disk nor the network.
  HubStatus status();
  [[nodiscard]] Mesh& mesh() { return *mesh_; }
  [[nodiscard]] Motion motion() const;
  // Makes the hub finish its work, so that Poll then gives a cause.
  virtual void Leave() = 0;

 protected:
  // `head` is null at a worker.
  // The regions are those of the newest file, and not of `config`.
  StripeHost(const Assignment& assignment, const ClusterConfig& config,
             std::unique_ptr<Store> store, HubView* head);

  // Call these three in order, and Stop in the destructor. `addresses` are as in StripeView.
  Status Open(std::vector<std::string> addresses);
  // Until now, events have only queued.
  void Run();
  // No event or job runs once it returns.
  void Stop();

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

  [[nodiscard]] const Assignment& assignment() const { return assignment_; }
  [[nodiscard]] regional::StripeService& sites() { return sites_; }
  // For the control thread, once it runs.
  [[nodiscard]] const ClusterConfig& config() const { return *config_; }
  [[nodiscard]] Store& store() { return *store_; }
  [[nodiscard]] Stripe& global() { return *stripe_; }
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
  [[nodiscard]] std::vector<std::string> addresses() const override { return addresses_; }
  Status ReadWeights(std::uint64_t version, std::uint64_t skip, const Sink& take) override;

  // Fails if the control thread stalls first.
  template <typename Answer>
  Answer Await(std::future<Answer> answer) const;
  Status OpenMesh();
  [[nodiscard]] Result<GivenStart> ReadFirstWeights() const;
  void BorrowHistory(const std::stop_token& stop);
  void TickAll();
  void Tick();
  void FollowConfig();
  void TimeVersions();
  [[nodiscard]] Duration since_tick() const { return Clock::now() - ticked_at_.load(); }
  [[nodiscard]] bool stalled() const;

  const Assignment assignment_;
  std::shared_ptr<const ClusterConfig> config_ = assignment_.options.live->get();
  ClusterConfig settings_;  // Of the stripe.
  std::unique_ptr<Store> store_;
  std::atomic<Instant> ticked_at_ = Clock::now();
  std::atomic<bool> woken_ = false;
  std::atomic<std::uint64_t> relayed_bytes_ = 0;  // That wait for the control thread.
  std::vector<std::string> addresses_;
  std::atomic<std::uint64_t> version_ = 0;
  std::atomic<std::uint64_t> last_cut_ = 0;
  Instant version_at_ = Clock::now();
  std::atomic<Duration> version_gap_{};

  asio::io_context control_{1};
  asio::steady_timer ticker_{control_};
  std::thread control_thread_;
  std::deque<asio::thread_pool> queues_;  // One thread each.
  ReaderService readers_;
  std::unique_ptr<Mesh> mesh_;
  regional::StripeService sites_;
  std::optional<Stripe> stripe_;
  std::jthread borrower_;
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
    if (const std::optional<Error> stall = Stall()) return *stall;
  }
  return answer.get();
}

}  // namespace headwater
