#include "hub/background_log.h"

#include <spdlog/async.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>

#include <thread>

#include "base/printable.h"
#include "base/time.h"

namespace headwater {
namespace {

using namespace std::chrono_literals;
using Pool = std::shared_ptr<spdlog::details::thread_pool>;

// Enough for all of a large region's sites to come and go at once.
constexpr std::size_t kQueuedLines = 4096;
constexpr Duration kFlushPatience = 2s;

// Keeps each event to one line, whatever text of a peer it quotes.
class OneLineSink final : public spdlog::sinks::sink {
 public:
  void log(const spdlog::details::log_msg& message) override {
    const std::string text = Printable({message.payload.data(), message.payload.size()}, "\"\\");
    spdlog::details::log_msg escaped = message;
    escaped.payload = text;
    stderr_.log(escaped);
  }
  void flush() override { stderr_.flush(); }
  void set_pattern(const std::string& pattern) override { stderr_.set_pattern(pattern); }
  void set_formatter(std::unique_ptr<spdlog::formatter> formatter) override {
    stderr_.set_formatter(std::move(formatter));
  }

 private:
  // The pattern is set while the writer may be at an earlier line.
  spdlog::sinks::stderr_color_sink_mt stderr_;
};

// Never destroyed, as that would wait for a thread that may hang in its write.
const Pool& Writer() {
  static const Pool* const pool =
      new Pool(std::make_shared<spdlog::details::thread_pool>(kQueuedLines, 1));
  return *pool;
}

}  // namespace

void BackgroundLog::Start() {
  spdlog::set_default_logger(
      std::make_shared<spdlog::async_logger>("hub", std::make_shared<OneLineSink>(), Writer(),
                                             spdlog::async_overflow_policy::overrun_oldest));
}

bool BackgroundLog::Flush() {
  // Once this request has left the queue, every line before it has been written.
  spdlog::default_logger_raw()->flush();
  for (const Instant deadline = Clock::now() + kFlushPatience; Writer()->queue_size() > 0;
       std::this_thread::sleep_for(1ms)) {
    if (Clock::now() >= deadline) return false;
  }
  return true;
}

std::string BackgroundLog::Trouble() {
  const std::size_t dropped = Writer()->overrun_counter();
  if (dropped == 0) return "";
  return fmt::format("its log has lost {} lines, as its stderr wasn't read in time", dropped);
}

}  // namespace headwater
