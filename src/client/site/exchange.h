// Everything that a site does off the training thread. The link's thread moves frames and asks the
// Session what they mean. A worker makes the passes over the weights, in the order of those frames.
#pragma once

#include <atomic>
#include <condition_variable>
#include <future>
#include <map>
#include <mutex>
#include <set>

#include "client/site/download.h"
#include "client/site/hub_link.h"
#include "client/site/session.h"
#include "client/site/weights.h"
#include "headwater/site.h"

namespace headwater {

// The public calls are for the training thread, and none waits for a socket.
class Exchange final : private HubLink::Handler {
 public:
  // What the training thread may know, as of one moment.
  struct View {
    const Session& session;
    const std::optional<Error>& refusal;  // For good.
    std::uint64_t applied_version;        // Of the newest model that Weights has taken.
    bool applied_any;
  };

  // Starts dialing. `weights` and `events` must outlive it.
  Exchange(TlsContext tls, AddressBook addresses, Session session, Weights& weights,
           const SiteEvents& events);
  ~Exchange() override { Stop(); }

  // No event comes after it, and the weights aren't read again.
  void Stop();

  template <typename Look>
  auto With(Look look) const {
    const std::scoped_lock lock(mutex_);
    return look(View{session_, refusal_, applied_version_, applied_any_});
  }
  // For any thread. `change` gets the Stock, and the run's steps.
  template <typename Change>
  auto WithStock(Change change) {
    const std::scoped_lock lock(mutex_);
    const ClaimIfDue afterwards{*this};
    return change(session_.stock(), session_.progress().steps);
  }
  // Only inside WithStock. Other threads, and so the heartbeats, go on meanwhile.
  void Unlocked(const std::function<void()>& work) {
    mutex_.unlock();
    const std::unique_ptr<std::mutex, void (*)(std::mutex*)> afterwards(
        &mutex_, [](std::mutex* mutex) { mutex->lock(); });
    work();
  }
  // For any thread.
  Status WithRecipe(const std::function<Status(RecipeCheck&)>& change);
  // Returns when the view may have changed, or after a tenth of a second.
  void WaitForNews();

  void OnPlan();
  // Reads the weights on the worker. They must not change until the result is ready.
  std::future<void> Seal(const Work& work, bool hurry);
  void SetPace(double step_s);
  void OnReset(std::uint64_t refused_update);
  void AnnounceLeaving();
  void OnLastWorkSealed();

 private:
  // Requires the lock.
  struct ClaimIfDue {
    ~ClaimIfDue();
    Exchange& exchange;
  };

  proto::Hello Hello() override;
  proto::Heartbeat Heartbeat() override;
  [[nodiscard]] const StripeParts& parts() const override { return weights_.parts(); }
  [[nodiscard]] bool TakesModel(std::size_t part) const override;
  Status OnFrame(std::size_t part, const proto::ToSite& frame, ByteView body) override;
  void OnConnected() override;
  void OnSent(std::uint64_t done_bytes, std::uint64_t total_bytes) override;
  void OnDisconnect(const Error& error, bool for_good) override;

  Status Dispatch(std::size_t part, const proto::ToSite& frame, ByteView body);
  Status OnWelcome(const proto::Welcome& welcome);
  Status OnAsk(std::size_t part, const proto::Ask& ask);
  Status GivePart(std::size_t part, std::uint64_t given_runs);
  Status OnModel(const proto::Model& model);
  Status OnChunk(std::size_t part, const proto::Chunk& chunk, ByteView body);
  void OnPatched();
  void OnChecked();
  void OnDownloaded(const Download& download);
  // Runs a pass over a model on the worker.
  void Queue(std::function<void()> pass);
  void Take(const proto::Model& model, std::shared_ptr<CodedVector> codes);
  Status OnCredit(const proto::Credit& credit);
  void PassOnNews();
  void PassOn(Receipt receipt);
  void PassOn(Fate fate);
  void WarnOf(const char* what, std::uint64_t update, const Cutback& cutback);
  void OnSealed(std::uint64_t update, std::shared_ptr<const CodedVector> codes);
  void OfferIfDue();
  void SendHeartbeat();
  void SayLeaving();
  void Log(bool warning, const std::string& line) const;

  // Changes the session, and wakes whoever waits for news.
  template <typename Change>
  auto Update(Change change) {
    const std::scoped_lock lock(mutex_);
    fresh_news_ = true;
    news_.notify_all();
    return change(session_);
  }

  Weights& weights_;
  const SiteEvents& events_;
  std::atomic<double> step_s_ = 0;
  std::atomic<int> models_queued_ = 0;

  mutable std::mutex mutex_;
  std::condition_variable news_;
  bool fresh_news_ = false;
  Session session_;
  std::optional<Error> refusal_;
  std::uint64_t applied_version_ = 0;
  bool applied_any_ = false;

  // The link's thread alone uses these.
  std::optional<Download> download_;
  std::optional<PartialModel> partial_;
  std::uint64_t unlike_stripes_ = 0;   // As in proto::Hello.
  std::set<std::size_t> asked_parts_;  // On this connection. Their gifts share one vector.
  std::weak_ptr<CodedVector> gift_;
  std::shared_ptr<const CodedVector> newest_update_;  // Until a model settles it.
  std::uint64_t newest_update_number_ = 0;
  bool connected_ = false;
  bool welcomed_ = false;
  bool giving_ = false;
  std::optional<Instant> uploading_since_;  // An update.
  Duration upload_took_{};                  // As in proto::Hello.
  bool leaving_ = false;
  Instant warn_of_pace_at_;
  Instant warn_of_loss_at_;
  Instant warn_of_refusal_at_;
  std::string last_refusal_;                       // Empty once an update has been taken since.
  std::vector<std::string> members_;               // As of the last Model.
  std::map<std::string, std::string> complaints_;  // The last one logged for each address.

  HubLink link_;
  asio::thread_pool worker_{1};
};

}  // namespace headwater
