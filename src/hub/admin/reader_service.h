// The hub's side of the readers' protocol.
#pragma once

#include <atomic>
#include <list>
#include <memory>
#include <mutex>
#include <thread>

#include "config/config.h"
#include "hub/admin/hub_view.h"
#include "hub/admin/stripe_view.h"
#include "net/channel.h"

namespace headwater {

// Each reader gets a thread, since HubView's calls block and the channels' threads serve sites.
class ReaderService {
 public:
  // For 128 readers that each hold a version. Operators have as many again, so they always get in.
  static constexpr std::ptrdiff_t kMaxConnections = 256;
  // Transfers at once. They share the threads and the link that serve sites.
  static constexpr int kMaxModelReads = 4;

  // `hub` is null in a process that isn't the head, which sends readers there for all but its part.
  ReaderService(HubView* hub, StripeView& stripe, ClusterConfig config);
  ReaderService(const ReaderService&) = delete;
  ReaderService& operator=(const ReaderService&) = delete;
  ~ReaderService();

  // Call on the channel's executor, once its Hello has been read.
  void Serve(std::shared_ptr<Channel> channel);
  // Closes every reader and waits for its thread, so the HubView and the channels' executors must
  // still work. Later channels are closed at once.
  void Stop();

 private:
  struct Session {
    std::weak_ptr<Channel> channel;
    bool is_operators = false;
    bool is_served = false;  // If not, it is only told of the limit.
    std::atomic<bool> finished = false;
    std::jthread thread;
  };

  HubView* hub_;
  StripeView& stripe_;
  const ClusterConfig config_;
  std::atomic<int> model_reads_ = 0;

  std::mutex mutex_;
  std::list<Session> sessions_;
  bool stopped_ = false;
};

}  // namespace headwater
