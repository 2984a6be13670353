#include "hub/live_config.h"

#include <spdlog/spdlog.h>

#include "config/config_change.h"

namespace headwater {
namespace {

constexpr Duration kLookEvery = std::chrono::milliseconds(400);

}  // namespace

LiveConfig::LiveConfig(const ClusterConfig& config, RegionId self, std::filesystem::path file)
    : self_(self),
      file_(std::move(file)),
      config_(std::make_shared<const ClusterConfig>(config)),
      thread_([this](const std::stop_token& stop) { Watch(stop); }) {}

std::shared_ptr<const ClusterConfig> LiveConfig::get() const {
  const std::scoped_lock lock(mutex_);
  return config_;
}

std::string LiveConfig::refused() const {
  const std::scoped_lock lock(mutex_);
  return refused_;
}

void LiveConfig::Hear(const Voters& voters) {
  const std::scoped_lock lock(mutex_);
  if (voters.changes <= config_->later_voters.changes) return;
  auto next = std::make_shared<ClusterConfig>(*config_);
  next->later_voters = voters;
  config_ = std::move(next);
}

// A text counts once it has been read twice in a row, since a copy may be caught half way.
void LiveConfig::Watch(const std::stop_token& stop) {
  std::mutex unshared;
  std::unique_lock lock(unshared);
  std::condition_variable_any never;
  std::string last;
  // A removal that was refused may be allowed among other voters.
  std::optional<std::pair<std::string, Voters>> taken;
  while (!never.wait_for(lock, stop, kLookEvery, [&] { return stop.stop_requested(); })) {
    const Result<std::string> text = ReadClusterText(file_);
    const std::string& seen = text.ok() ? *text : text.error().message;
    const std::pair offer(seen, get()->later_voters);
    if (std::exchange(last, seen) == seen && std::exchange(taken, offer) != offer) Take(text);
  }
}

void LiveConfig::Take(const Result<std::string>& text) {
  const Result<ClusterConfig> wanted =
      text.ok() ? ParseClusterConfig(*text, file_.string()) : text.error();
  ConfigChange change = wanted.ok() ? ChangeConfig(*get(), *wanted, self_)
                                    : ConfigChange{.refused = wanted.error().message};
  if (!change.taken.empty()) spdlog::info("the cluster file changed: {}", change.taken);
  if (!change.refused.empty()) {
    spdlog::error("running on without a change to the cluster file: {}", change.refused);
  } else if (!refused().empty()) {
    spdlog::info("all of the cluster file is in force again");
  }
  const std::scoped_lock lock(mutex_);
  refused_ = std::move(change.refused);
  if (change.taken.empty()) return;
  change.config.later_voters = config_->later_voters;
  config_ = std::make_shared<const ClusterConfig>(std::move(change.config));
}

}  // namespace headwater
