// What a socket has received and OpenSSL has yet to read. Private to this folder.
#pragma once

#include <openssl/bio.h>

#include "base/bytes.h"

namespace headwater {

// OpenSSL's own read-ahead moves all that it holds to the front of its buffer for each record.
class SocketIntake {
 public:
  // A source for OpenSSL, which must not outlive this. The socket must not block.
  BIO* Open(int descriptor);
  // Until then, no more is taken from the socket than OpenSSL asks for.
  void ReadAhead(std::size_t bytes) { ahead_bytes_ = bytes; }
  // Whether it holds nothing, and the socket held no more when it was last read.
  [[nodiscard]] bool drained() const { return held_.empty() && read_all_; }

 private:
  // As `recv`.
  int Read(std::span<std::byte> into);

  int descriptor_ = -1;
  std::size_t ahead_bytes_ = 0;
  Bytes buffer_;  // An idle connection has none.
  ByteView held_;
  bool read_all_ = false;
  bool ended_ = false;
};

}  // namespace headwater
