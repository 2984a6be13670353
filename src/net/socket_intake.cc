#include "net/socket_intake.h"

#include <sys/socket.h>

#include <algorithm>
#include <cerrno>
#include <cstring>

#include "base/check.h"

namespace headwater {

BIO* SocketIntake::Open(int descriptor) {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* made = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "intake");
    BIO_meth_set_read(made, [](BIO* bio, char* data, int size) {
      auto& intake = *static_cast<SocketIntake*>(BIO_get_data(bio));
      const int got = intake.Read(std::as_writable_bytes(std::span(data, size)));
      BIO_clear_retry_flags(bio);
      if (got < 0 && (errno == EAGAIN || errno == EINTR)) BIO_set_retry_read(bio);
      return got;
    });
    BIO_meth_set_ctrl(made, [](BIO* bio, int command, long /*number*/, void* /*pointer*/) {
      const auto* intake = static_cast<SocketIntake*>(BIO_get_data(bio));
      return command == BIO_CTRL_EOF && intake->ended_ ? 1L : 0L;
    });
    return made;
  }();
  descriptor_ = descriptor;
  BIO* source = BIO_new(method);
  HW_CHECK(source != nullptr);
  BIO_set_data(source, this);
  BIO_set_init(source, 1);
  return source;
}

int SocketIntake::Read(std::span<std::byte> into) {
  if (held_.empty()) {
    Bytes room(std::max(into.size(), ahead_bytes_));
    const ssize_t got = ::recv(descriptor_, room.data(), room.size(), 0);
    ended_ = got == 0;
    read_all_ = got < std::ssize(room);
    if (got <= 0) return static_cast<int>(got);
    buffer_ = std::move(room);
    held_ = ByteView(buffer_).first(got);
  }
  const std::size_t size = std::min(into.size(), held_.size());
  std::memcpy(into.data(), held_.data(), size);
  held_ = held_.subspan(size);
  if (held_.empty()) buffer_ = Bytes();
  return static_cast<int>(size);
}

}  // namespace headwater
