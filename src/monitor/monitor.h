// What one process of a hub shows to operators: its metrics, its page and the cluster's picture.
#pragma once

#include <condition_variable>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <thread>

#include "config/config.h"
#include "monitor/http_server.h"
#include "monitor/survey.h"
#include "monitor/trends.h"
#include "monitor/trouble_log.h"

namespace headwater {

// Every method may be called from any thread.
class Monitor {
 public:
  // Without a metrics_address, it takes the first free port of these on loopback, or else any.
  static constexpr int kFirstPort = 7300;
  static constexpr int kPorts = 100;

  // Both are called from any thread, and must not wait for the hub's disk or network.
  struct Ports {
    std::function<HubStatus()> status;
    // To the head of another region. It may drop the message.
    std::function<void(RegionId to, std::string message)> send;
  };

  static Result<std::unique_ptr<Monitor>> Start(ClusterConfig config, const std::string& address,
                                                Ports ports);

  void Reconfigure(ClusterConfig config);
  // For a message that Survey::Owns. It returns at once.
  void OnMessage(RegionId from, const std::string& message);
  proto::Picture Look(const proto::Look& look);

  [[nodiscard]] HubStatus status() const { return ports_.status(); }
  [[nodiscard]] std::string address() const;
  [[nodiscard]] Rates rates() const;

 private:
  Monitor(ClusterConfig config, Ports ports);

  void Run(const std::stop_token& stop);
  void AskPeers(const HubStatus& status, bool every_site, std::unique_lock<std::mutex>& lock);
  [[nodiscard]] proto::HubSummary OwnSummary(const HubStatus& status) const;
  HttpAnswer Serve(std::string_view path);
  HttpAnswer ServeState(std::string_view path);
  [[nodiscard]] std::string HistoryJson() const;

  const Ports ports_;

  mutable std::mutex mutex_;
  std::condition_variable_any changed_;
  ClusterConfig config_;
  std::string address_;
  Trends trends_;
  TroubleLog trouble_log_;
  Survey survey_;
  std::map<RegionId, Instant> out_of_reach_since_;
  std::map<RegionId, proto::SurveyMessage::Body> questions_;  // The newest of each peer.

  // Last, so that their threads end first.
  std::jthread thread_;
  std::unique_ptr<HttpServer> server_;
};

}  // namespace headwater
