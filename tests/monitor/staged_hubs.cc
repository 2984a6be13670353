// Serves the page of a made-up cluster, whose names are all the text in argv[1]. Real hubs would
// refuse such names. It makes a version for each line of its input, and prints its address.
#include <spdlog/spdlog.h>

#include <atomic>
#include <iostream>

#include "monitor/monitor.h"
#include "monitor/samples.h"

namespace headwater {
namespace {

HubStatus StatusOf(RegionId self, std::uint64_t version, const std::string& text) {
  HubStatus status = SampleStatus(self, version);
  status.region.sites.push_back({"slow" + text, "slow", "", 0});
  status.region.sites.push_back({"refused" + text, "refused", "reason" + text, 0});
  status.region.sites.front().doubted_tokens_s = 1e9;
  status.mesh.unreachable = {2};
  status.mesh.refused = {{"peer" + text, "cause" + text}};
  if (self == 1) status.waiting_for = "waiting" + text;
  for (const float loss : {2.5F, 7.25F}) {
    proto::RunHealth::Point& point = *status.health.add_recent();
    point.set_version(version - 2 + status.health.recent_size());
    point.set_loss(loss);
    point.set_size(loss / 1000);
  }
  for (const double loss : {2.125, 37.5}) {
    proto::RunHealth::Figure& point = *status.health.add_losses();
    point.set_version(28 + 4 * status.health.losses_size());
    point.set_value(loss);
  }
  *status.health.mutable_worsening()->mutable_lowest() = status.health.losses(0);
  *status.health.mutable_worsening()->mutable_newest() = status.health.losses(1);
  status.health.set_good_loss(2.125);
  for (const std::string& name : {"figure" + text, std::string("loss")})
    (*status.health.add_figures() = status.health.losses(1)).set_name(name);
  status.health.mutable_figures(0)->set_value(NAN);
  status.health.mutable_spike();
  status.health.set_good_version(32);
  proto::RunHealth::Region& region = *status.health.add_regions();
  region.set_loss(7);
  proto::Outlier& outlier = *region.add_outliers();
  outlier.set_name("outlier" + text + "\xff");
  outlier.set_loss(99);
  return status;
}

void Serve(const std::string& text) {
  ClusterConfig config = SampleConfig(3);
  config.run += text;
  for (RegionConfig& region : config.regions) region.name += text;
  std::atomic<std::uint64_t> version = 40;
  std::array<std::unique_ptr<Monitor>, 2> monitors;
  for (RegionId self = 0; self < monitors.size(); ++self) {
    monitors.at(self) = *Monitor::Start(config, "127.0.0.1:0",
                                        {[&, self] { return StatusOf(self, version, text); },
                                         [&, self](RegionId to, const std::string& message) {
                                           monitors.at(to)->OnMessage(self, message);
                                         }});
  }
  std::cout << monitors[0]->address() << std::endl;
  for (std::string line; std::getline(std::cin, line);) ++version;
  std::_Exit(0);  // Each monitor may still call the other.
}

}  // namespace
}  // namespace headwater

int main(int count, char** words) {
  if (count != 2) return 2;
  spdlog::set_level(spdlog::level::off);
  headwater::Serve(words[1]);
}
