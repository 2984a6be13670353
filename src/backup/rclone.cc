#include "backup/rclone.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>

#include "base/printable.h"
#include "base/try.h"

namespace headwater {
namespace {

constexpr std::size_t kPieceBytes = 1 << 20;
constexpr int kExitOfMissingFolder = 3;

Error Failure(int number = errno) {
  return {ErrorCode::kIo, "can't run rclone: " + std::generic_category().message(number)};
}

class Descriptor {
 public:
  explicit Descriptor(int number = -1) : number_(number) {}
  Descriptor(const Descriptor&) = delete;
  Descriptor& operator=(const Descriptor&) = delete;
  ~Descriptor() { Reset(); }

  void Reset(int number = -1) {
    if (const int old = std::exchange(number_, number); old >= 0) ::close(old);
  }
  [[nodiscard]] int get() const { return number_; }

 private:
  int number_;
};

Status ReadToEnd(const Descriptor& from, const ByteSink& take) {
  for (Bytes piece(kPieceBytes);;) {
    const ssize_t count = ::read(from.get(), piece.data(), piece.size());
    if (count == 0) return {};
    if (count < 0 && errno != EINTR) return Failure();
    if (count > 0) HW_TRY(take(ByteView(piece).first(count)));
  }
}

std::vector<char*> PointersTo(Rclone::Words& words) {
  std::vector<char*> pointers(words.size() + 1, nullptr);
  std::ranges::transform(words, pointers.begin(), [](std::string& word) { return word.data(); });
  return pointers;
}

// rclone ends by saying what it "Failed to" do.
std::string LastMessage(const std::string& log) {
  if (log.empty()) return "rclone ended without saying why";
  const std::size_t at = log.rfind("Failed to ");
  std::string last = log.substr(at == std::string::npos ? 0 : at);
  if (last.ends_with('\n')) last.pop_back();
  std::erase(last, '\t');
  std::ranges::replace(last, '\n', ' ');
  return Printable(last);
}

}  // namespace

// It is killed unless Finish is called.
class Rclone::Process {
 public:
  explicit Process(Words environment) : environment_(std::move(environment)) {}
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;
  ~Process() {
    if (pid_ == 0) return;
    ::kill(pid_, SIGTERM);  // It then cancels its upload.
    std::ignore = Finish();
  }

  // The process gets `given` as its descriptor `as`.
  Status Start(Words words, const Descriptor& given, int as) {
    if (log_.get() < 0) return Failure();
    words.insert(words.begin(), {"rclone", "--config=/dev/null", "--quiet"});
    posix_spawn_file_actions_t actions;
    ::posix_spawn_file_actions_init(&actions);
    ::posix_spawn_file_actions_adddup2(&actions, given.get(), as);
    ::posix_spawn_file_actions_adddup2(&actions, log_.get(), STDERR_FILENO);
    pid_t pid = 0;
    const int failure = ::posix_spawnp(&pid, "rclone", &actions, nullptr, PointersTo(words).data(),
                                       PointersTo(environment_).data());
    ::posix_spawn_file_actions_destroy(&actions);
    if (failure == ENOENT) {
      return Error{ErrorCode::kInvalid,
                   "S3 needs the program rclone on PATH; on Debian, run `apt install rclone`"};
    }
    if (failure != 0) return Failure(failure);
    pid_ = pid;
    return {};
  }

  // A socket, since a write to a pipe raises SIGPIPE once the process has failed.
  Status StartWithSocket(const Words& words, int as) {
    std::array<int, 2> ends{};
    if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0) return Failure();
    socket_.Reset(ends[0]);
    return Start(words, Descriptor(ends[1]), as);
  }

  Status Send(ByteView bytes) {
    while (!bytes.empty()) {
      const ssize_t count = ::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
      if (count < 0 && errno != EINTR) {
        const Error failure = Failure();
        HW_TRY(Finish());
        return failure;
      }
      if (count > 0) bytes = bytes.subspan(count);
    }
    return {};
  }

  Status Receive(const ByteSink& take) { return ReadToEnd(socket_, take); }

  Status Finish() {
    socket_.Reset();
    if (pid_ == 0) return Failure(ESRCH);
    int status = 0;
    const pid_t pid = std::exchange(pid_, 0);
    while (::waitpid(pid, &status, 0) < 0) {
      if (errno != EINTR) return Failure();
    }
    if (status == 0) return {};
    std::string log;
    ::lseek(log_.get(), 0, SEEK_SET);
    HW_TRY(ReadToEnd(log_, [&](ByteView piece) {
      log += TextOf(piece);
      return Status();
    }));
    return Error{
        WEXITSTATUS(status) == kExitOfMissingFolder ? ErrorCode::kNotFound : ErrorCode::kIo,
        LastMessage(log)};
  }

 private:
  Words environment_;
  Descriptor log_{::memfd_create("log", MFD_CLOEXEC)};
  Descriptor socket_;
  pid_t pid_ = 0;
};

Rclone::Rclone(Words settings) : environment_(std::move(settings)) {
  for (char** each = environ; *each != nullptr; ++each) {
    const std::string_view variable = *each;
    if (!variable.starts_with("AWS_") && !variable.starts_with("RCLONE_"))
      environment_.emplace_back(variable);
  }
}

Status Rclone::Read(const Words& words, const ByteSink& take) const {
  Process process(environment_);
  HW_TRY(process.StartWithSocket(words, STDOUT_FILENO));
  HW_TRY(process.Receive(take));
  return process.Finish();
}

Rclone::Input::Input(const Rclone& rclone)
    : process_(std::make_unique<Process>(rclone.environment_)) {}

Rclone::Input::~Input() = default;

Status Rclone::Input::Start(const Words& words) {
  return process_->StartWithSocket(words, STDIN_FILENO);
}

Status Rclone::Input::Send(ByteView bytes) { return process_->Send(bytes); }

Status Rclone::Input::Finish() { return process_->Finish(); }

Status Rclone::Run(const Words& words, ByteView input) const {
  const Descriptor file(::memfd_create("input", MFD_CLOEXEC));
  if (::pwrite(file.get(), input.data(), input.size(), 0) != std::ssize(input)) return Failure();
  Process process(environment_);
  HW_TRY(process.Start(words, file, STDIN_FILENO));
  return process.Finish();
}

}  // namespace headwater
