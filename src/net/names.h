// Looks up hosts' names, so that a name server which is slow or silent holds up nothing else.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "net/channel.h"

namespace headwater {

// Asio's resolver takes all names in turn on one thread, and its io_context can't end before that
// thread does. Here each name has a thread of its own while it is looked up, which nobody waits
// for. A name's last answer serves while the next is sought. Any thread may use it.
class Names {
 public:
  using Addresses = std::vector<asio::ip::address>;
  // It may block. kNotFound means that the name doesn't exist, and any other failure says nothing.
  using LookUp = std::function<Result<Addresses>(const std::string& host)>;

  // An answer is sought again when it is used after this long.
  static constexpr Duration kFresh = std::chrono::milliseconds(500);
  // How often to call Find while it has nothing.
  static constexpr Duration kPoll = std::chrono::milliseconds(2);

  // The one that asks the operating system.
  static Names& System();

  explicit Names(LookUp look_up);

  // Never waits. Nothing while the name has no addresses and is being looked up.
  std::optional<Result<Addresses>> Find(const std::string& host);
  // The address that connected was of no use, so Find begins with the next from now on.
  void Rotate(const std::string& host);

 private:
  struct Entry {
    std::optional<Result<Addresses>> answer;
    Instant fresh_until;
    bool seeking = false;
    std::size_t first = 0;
  };
  // Shared with the threads, which may outlive their Names.
  struct State {
    LookUp look_up;
    std::mutex mutex;
    std::map<std::string, Entry> entries;
  };

  static void Seek(const std::shared_ptr<State>& state, const std::string& host);

  std::shared_ptr<State> state_;
};

}  // namespace headwater
