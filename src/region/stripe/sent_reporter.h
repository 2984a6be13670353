// Tells the head which ranks have been sent their model, many in one report.
#pragma once

#include <functional>
#include <mutex>
#include <utility>

#include "net/channel.h"
#include "proto/region_link.pb.h"
#include "region/update.h"

namespace headwater::regional {

// Any thread may use it. The executor must not run after it is gone.
class SentReporter {
 public:
  SentReporter(const asio::any_io_executor& executor,
               std::function<void(const proto::RegionReport&)> report)
      : report_(std::move(report)), timer_(executor) {}

  // `last` is whether the rest of its order has been sent, so that nothing is worth waiting for.
  void OnSent(ConnectionId connection, bool last);

 private:
  void Flush();

  std::function<void(const proto::RegionReport&)> report_;
  std::mutex mutex_;
  proto::RegionReport gathered_;
  asio::steady_timer timer_;
};

}  // namespace headwater::regional
