// Keeps a serving machine's credential, its revocations and the removed regions current.
#pragma once

#include <map>
#include <random>
#include <string>
#include <thread>
#include <vector>

#include "hub/live_config.h"
#include "net/channel.h"
#include "store/file_system.h"

namespace headwater {

// On a thread of its own it reads changed files, swaps revocations with the run's other machines,
// and warns of credentials that will expire.
class CredentialKeeper {
 public:
  // The revocations on disk are in force when this returns. It keeps its own copy in `data_dir`.
  CredentialKeeper(TlsContext tls, std::shared_ptr<const LiveConfig> live, const Path& data_dir);
  ~CredentialKeeper();

 private:
  asio::awaitable<void> Watch();
  asio::awaitable<void> Spread();
  void Look();
  // Logs each text at most once a day.
  void Warn(const std::string& text);

  TlsContext tls_;
  std::shared_ptr<const LiveConfig> live_;
  std::vector<std::string> others_;
  CredentialHealth last_;
  std::map<std::string, Instant> warned_;
  asio::io_context io_{1};
  std::jthread thread_;
};

}  // namespace headwater
