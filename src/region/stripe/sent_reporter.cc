#include "region/stripe/sent_reporter.h"

namespace headwater::regional {
namespace {

// A rank that is slow, or gone, holds up the others' next model for no longer.
constexpr Duration kLongestWait = std::chrono::milliseconds(5);

}  // namespace

void SentReporter::OnSent(ConnectionId connection, bool last) {
  {
    const std::scoped_lock lock(mutex_);
    if (!last && !gathered_.has_sent()) {
      timer_.expires_after(kLongestWait);
      timer_.async_wait([this](std::error_code cancelled) {
        if (!cancelled) Flush();
      });
    }
    gathered_.mutable_sent()->add_connections(connection);
  }
  if (last) Flush();
}

void SentReporter::Flush() {
  proto::RegionReport report;
  {
    const std::scoped_lock lock(mutex_);
    report.Swap(&gathered_);
    timer_.cancel();
  }
  if (report.has_sent()) report_(report);
}

}  // namespace headwater::regional
