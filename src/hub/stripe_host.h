// Gives a Head, or a worker's Stripe, its disk, mesh, clock and threads.
#pragma once

#include <atomic>
#include <deque>
#include <future>
#include <thread>

#include "hub/duty.h"
#include "mesh/mesh.h"
#include "reader/service/reader_service.h"
#include "store/store.h"
#include "stripe/stripe.h"

namespace headwater {

class StripeHost final : private Jobs, private StripeView {
 public:
  static constexpr Duration kTick = std::chrono::milliseconds(20);

  // What runs on the control thread.
  class Core {
   public:
    virtual ~Core() = default;

    virtual void OnMessage(RegionId from, const std::string& bytes) = 0;
    virtual void OnParcel(RegionId from, const std::string& header, Blob body) = 0;
    virtual void SetRegions(const std::vector<RegionConfig>& regions) = 0;
    virtual void OnTick() = 0;
    // After each event.
    virtual void Settle() = 0;
  };

  // `head` is null at a worker.
  StripeHost(const Station& station, std::unique_ptr<Store> store, Core& core, HubView* head);

  // Call these three in order, and Stop before anything that the core uses is destroyed.
  Status OpenMesh();
  // Until now, events have only queued. `stripe` is the core's.
  void Run(Stripe& stripe);
  // No event or job runs once it returns.
  void Stop();

  [[nodiscard]] StripePorts ports(RegionalStripe& region);
  [[nodiscard]] Result<GivenStart> ReadFirstWeights() const;
  [[nodiscard]] ReaderHandler reader_handler();
  // As StripeView::addresses. Call it before any reader can come.
  void SetAddresses(std::vector<std::string> addresses) { addresses_ = std::move(addresses); }
  // For the control thread, once it runs.
  [[nodiscard]] const ClusterConfig& config() const { return *config_; }
  [[nodiscard]] Store& store() { return *store_; }
  [[nodiscard]] Mesh& mesh() { return *mesh_; }

  // The rest are for any thread.

  template <typename Event>
  void Control(Event event) {
    asio::post(control_, [this, event = std::move(event)] {
      event();
      core_.Settle();
    });
  }
  // Makes the core tick now.
  void Wake();
  // Parses a message from the hub's link and hands it to `take` on the control thread.
  template <typename Message, typename Take>
  Status Relay(const std::string& bytes, Take take);

  // The question may be run after this has given up, so it must own what it reads.
  template <typename Question>
  std::invoke_result_t<Question> Ask(Question question);

  // Why the control thread doesn't run, if it doesn't.
  [[nodiscard]] std::optional<Error> Stall() const;
  [[nodiscard]] Duration since_tick() const { return Clock::now() - ticked_at_.load(); }

 private:
  void Post(Queue queue, std::function<void()> job, std::function<void()> done) override;
  [[nodiscard]] StripeId stripe() const override { return station_.stripe; }
  [[nodiscard]] std::vector<std::string> addresses() const override { return addresses_; }
  Status ReadWeights(std::uint64_t version, std::uint64_t skip, const Sink& take) override;

  // Fails if the control thread stalls first.
  template <typename Answer>
  Answer Await(std::future<Answer> answer) const;
  void Tick();
  void FollowConfig();
  [[nodiscard]] bool stalled() const;

  const Station station_;
  std::shared_ptr<const ClusterConfig> config_ = station_.options.live->get();
  Core& core_;
  std::unique_ptr<Store> store_;
  std::atomic<Instant> ticked_at_ = Clock::now();
  std::atomic<bool> woken_ = false;
  std::atomic<std::uint64_t> relayed_bytes_ = 0;  // That wait for the control thread.
  Stripe* stripe_ = nullptr;                      // For the control thread.
  std::vector<std::string> addresses_;

  asio::io_context control_{1};
  asio::steady_timer ticker_{control_};
  std::thread control_thread_;
  std::deque<asio::thread_pool> queues_;  // One thread each.
  ReaderService readers_;
  std::unique_ptr<Mesh> mesh_;
};

template <typename Message, typename Take>
Status StripeHost::Relay(const std::string& bytes, Take take) {
  Message message;
  if (!message.ParseFromString(bytes)) return Error{ErrorCode::kInvalid, "a message is malformed"};
  const std::uint64_t size = sizeof(Message) + bytes.size();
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
