#include "wan/emulator.h"

#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>

#include "wan/control.h"

namespace headwater::wan {
namespace {

constexpr Duration kReportPeriod = std::chrono::milliseconds(100);
constexpr std::size_t kBufferBytesMax = std::size_t{1} << 20;

}  // namespace

Status Emulator::Run() {
  while (true) {
    const Instant now = Clock::now();
    Forward(now);
    if (now >= report_at_) Report(now);

    wake_at_ = network_.idle() ? report_at_ : now + network_.tick();
    const timespec timeout{.tv_nsec = std::max(wake_at_ - Clock::now(), Duration{}) /
                                      std::chrono::nanoseconds(1)};
    std::array<pollfd, 3> watched{{{STDIN_FILENO, POLLIN},
                                   {output_.empty() ? -1 : STDOUT_FILENO, POLLOUT},
                                   {network_.idle() ? ports_.descriptor() : -1, POLLIN}}};
    ::ppoll(watched.data(), watched.size(), &timeout, nullptr);
    if (watched[1].revents != 0) WriteReports();
    if (watched[0].revents != 0) {
      if (std::optional<Status> end = ReadCommands()) return *std::move(end);
    }
  }
}

void Emulator::Forward(Instant now) {
  latest_wake_ = std::max(latest_wake_, now - wake_at_);
  ports_.Collect(network_, now);
  ports_.Deliver(network_.Advance(now));
}

void Emulator::Report(Instant now) {
  while (report_at_ <= now) report_at_ += kReportPeriod;
  if (output_.size() > kBufferBytesMax) return;  // The next report covers this interval too.
  std::uint64_t overflowed = ports_.Overflowed();
  for (const Lan& lan : lans_) overflowed += lan.overflowed();
  const nlohmann::json report = {{"t", ToSeconds(now.time_since_epoch())},
                                 {"regions", CountersJson(network_.TakeCounters())},
                                 {"late_ms", ToSeconds(std::exchange(latest_wake_, {})) * 1000},
                                 {"overflowed", overflowed}};
  output_ += report.dump() + '\n';
}

std::optional<Status> Emulator::ReadCommands() {
  std::array<char, 1 << 16> chunk;
  const ssize_t size = ::read(STDIN_FILENO, chunk.data(), chunk.size());
  if (size <= 0) return Status();
  input_.append(chunk.data(), size);
  for (std::size_t end = input_.find('\n'); end != std::string::npos; end = input_.find('\n')) {
    if (Status status = ApplyCommand({input_.data(), end}, network_); !status.ok()) return status;
    input_.erase(0, end + 1);
  }
  if (input_.size() > kBufferBytesMax) return Error{ErrorCode::kInvalid, "a command is over 1 MiB"};
  return std::nullopt;
}

// A pipe that polls as writable takes PIPE_BUF bytes without blocking.
void Emulator::WriteReports() {
  const ssize_t size =
      ::write(STDOUT_FILENO, output_.data(), std::min<std::size_t>(output_.size(), PIPE_BUF));
  output_.erase(0, size < 0 ? output_.size() : size);
}

}  // namespace headwater::wan
