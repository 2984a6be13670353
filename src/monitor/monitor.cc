#include "monitor/monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>

#include "base/try.h"
#include "monitor/metrics.h"
#include "monitor/page_files.h"
#include "monitor/picture_json.h"
#include "monitor/summary.h"

namespace headwater {
namespace {

constexpr const char* kJsonType = "application/json";
constexpr std::size_t kPlottedPoints = 360;

Result<std::unique_ptr<HttpServer>> Listen(const std::string& address,
                                           const HttpServer::Handler& handler) {
  if (!address.empty()) return HttpServer::Start(address, handler);
  for (int port = Monitor::kFirstPort; port < Monitor::kFirstPort + Monitor::kPorts; ++port) {
    auto server = HttpServer::Start(fmt::format("127.0.0.1:{}", port), handler);
    if (server.ok()) return server;
  }
  return HttpServer::Start("127.0.0.1:0", handler);
}

HttpAnswer Probe(const std::string& trouble) {
  if (trouble.empty()) return {.body = "ok\n"};
  return {.status = 503, .body = trouble + "\n"};
}

std::string PageJson(const proto::Picture& picture) {
  const Diagnosis diagnosis = Diagnose(picture);
  Json hubs = Json::array();
  for (int region = 0; region < picture.regions_size(); ++region) {
    const proto::Picture::Region& entry = picture.regions(region);
    if (entry.has_hub() || !entry.error().empty())
      hubs.push_back(HubJson(picture, region, diagnosis));
  }
  return OneLine({{"run", picture.run()},
                  {"region", NameOf(picture, picture.self())},
                  {"cluster", ClusterJson(diagnosis)},
                  {"versions", VersionsJson(picture.health())},
                  {"evaluated_losses", EvaluatedLossesJson(picture.health())},
                  {"hubs", std::move(hubs)}});
}

bool Reachable(const MeshReport& mesh, RegionId region) {
  return std::ranges::count(mesh.unreachable, region) == 0 ||
         std::ranges::count(mesh.relayed, region) > 0;
}

}  // namespace

Monitor::Monitor(ClusterConfig config, Ports ports)
    : ports_(std::move(ports)), config_(std::move(config)) {}

Result<std::unique_ptr<Monitor>> Monitor::Start(ClusterConfig config, const std::string& address,
                                                Ports ports) {
  std::unique_ptr<Monitor> monitor(new Monitor(std::move(config), std::move(ports)));
  auto server = Listen(address, std::bind_front(&Monitor::Serve, monitor.get()));
  HW_TRY(server);
  spdlog::info("metrics and the live page are at http://{}/", (*server)->address());
  const std::scoped_lock lock(monitor->mutex_);
  monitor->address_ = (*server)->address();
  monitor->server_ = *std::move(server);
  monitor->thread_ =
      std::jthread([raw = monitor.get()](const std::stop_token& stop) { raw->Run(stop); });
  return monitor;
}

void Monitor::Reconfigure(ClusterConfig config) {
  const std::scoped_lock lock(mutex_);
  config_ = std::move(config);
}

std::string Monitor::address() const {
  const std::scoped_lock lock(mutex_);
  return address_;
}

Rates Monitor::rates() const {
  const std::scoped_lock lock(mutex_);
  return trends_.rates();
}

void Monitor::OnMessage(RegionId from, const std::string& message) {
  proto::SurveyMessage parsed;
  if (!parsed.ParseFromString(message)) return;
  const std::scoped_lock lock(mutex_);
  if (from >= config_.regions.size()) return;
  if (parsed.body().has_reply()) {
    survey_.OnReply(from, parsed.body(), Clock::now());
  } else {
    questions_[from] = parsed.body();
  }
  changed_.notify_all();
}

// The ports are called without the lock, since the hub may hold one of its own when it calls in.
void Monitor::Run(const std::stop_token& stop) {
  for (Instant sample_at; !stop.stop_requested();) {
    const HubStatus status = ports_.status();
    const Instant now = Clock::now();
    std::unique_lock lock(mutex_);
    std::optional<std::string> line;
    if (now >= sample_at) {
      trends_.Add(status, now);
      for (const RegionId id : status.mesh.unreachable) out_of_reach_since_.try_emplace(id, now);
      std::erase_if(out_of_reach_since_,
                    [&](const auto& each) { return Reachable(status.mesh, each.first); });
      line = trouble_log_.Take(status, trends_.rates().period_s, now);
      sample_at = now + Trends::kEvery;
    }
    survey_.SetBudget(status.mesh.budget_bytes_per_s, now);
    std::map<RegionId, std::string> replies;
    for (const auto& [from, question] : std::exchange(questions_, {})) {
      replies[from] = survey_.Reply(question, OwnSummary(status));
    }
    lock.unlock();
    if (line) spdlog::warn("{}", *line);
    for (auto& [to, reply] : replies) ports_.send(to, std::move(reply));
    lock.lock();
    changed_.wait_until(lock, stop, sample_at, [this] { return !questions_.empty(); });
  }
}

proto::HubSummary Monitor::OwnSummary(const HubStatus& status) const {
  proto::HubSummary own = Summarize(status, trends_.rates(), config_);
  own.set_metrics_address(address_);
  return own;
}

void Monitor::AskPeers(const HubStatus& status, bool every_site,
                       std::unique_lock<std::mutex>& lock) {
  std::vector<RegionId> peers;
  for (RegionId region = 0; region < config_.regions.size(); ++region) {
    if (region != status.self && !config_.regions[region].removed &&
        Reachable(status.mesh, region)) {
      peers.push_back(region);
    }
  }
  survey_.SetBudget(status.mesh.budget_bytes_per_s, Clock::now());
  survey_.SetRoutes(status.mesh);
  if (const std::optional<std::string> question = survey_.Begin(peers, every_site, Clock::now())) {
    lock.unlock();
    for (const RegionId peer : peers) ports_.send(peer, *question);
    lock.lock();
  }
  changed_.wait_for(lock, survey_.patience(), [this] { return survey_.settled(Clock::now()); });
}

proto::Picture Monitor::Look(const proto::Look& look) {
  const HubStatus status = ports_.status();
  const Instant began = Clock::now();
  std::unique_lock lock(mutex_);
  const bool surveyed = look.cluster() && status.head() && status.link_mbit_s > 0;
  if (surveyed) AskPeers(status, look.sites() == proto::Look::ALL_SITES, lock);

  proto::Picture picture;
  picture.set_run(config_.run);
  picture.set_stripes(config_.stripes);
  picture.set_self(status.self);
  picture.set_surveyed(surveyed);
  *picture.mutable_health() = status.health;
  picture.set_refusal(OwnRefusal(status));
  picture.set_stripe_refusal(StripeRefusal(status));
  *picture.mutable_holdings() = status.holdings;
  for (RegionId id = 0; id < config_.regions.size(); ++id) {
    proto::Picture::Region& region = *picture.add_regions();
    region.set_name(config_.regions[id].name);
    region.set_replica(config_.voters().has(id));
    if (const auto since = out_of_reach_since_.find(id); since != out_of_reach_since_.end())
      region.set_out_of_reach_s(static_cast<float>(ToSeconds(Clock::now() - since->second)));
    region.set_removed(config_.regions[id].removed);
    const Survey::Heard* heard = surveyed ? survey_.heard(id) : nullptr;
    if (id == status.self) {
      *region.mutable_hub() = OwnSummary(status);
      region.set_heard_s_ago(static_cast<float>(ToSeconds(Clock::now() - began)));
    } else if (heard != nullptr) {
      *region.mutable_hub() = heard->hub;
      region.set_heard_s_ago(static_cast<float>(ToSeconds(Clock::now() - heard->at)));
    } else if (surveyed && !region.removed()) {
      region.set_error(fmt::format("{} doesn't hear it; start its hub, or check the link",
                                   config_.regions[status.self].name));
    }
    const bool every_site = look.sites() == proto::Look::ALL_SITES ||
                            (look.sites() == proto::Look::OWN_SITES && id == status.self);
    if (region.has_hub() && !every_site) {
      KeepTroubledSites(*region.mutable_hub(), Survey::kTroubledSites);
    }
  }
  return picture;
}

HttpAnswer Monitor::Serve(std::string_view path) {
  if (path == "/") return {.type = "text/html; charset=utf-8", .body = kPageHtml};
  if (path == "/page.css") return {.type = "text/css", .body = kPageCss};
  if (path == "/page.js") return {.type = "text/javascript; charset=utf-8", .body = kPageJs};
  if (path == "/status.json") {
    proto::Look look;
    look.set_cluster(true);
    return {.type = kJsonType, .body = PageJson(Look(look))};
  }
  if (path == "/history.json") return {.type = kJsonType, .body = HistoryJson()};
  if (path == "/metrics" || path == "/healthz" || path == "/readyz") return ServeState(path);
  return {.status = 404, .body = "there are /, /metrics, /healthz, /readyz and /status.json\n"};
}

HttpAnswer Monitor::ServeState(std::string_view path) {
  const HubStatus status = ports_.status();
  const std::scoped_lock lock(mutex_);
  if (path == "/healthz") return Probe(status.stalled ? status.waiting_for : "");
  if (path == "/readyz") return Probe(WhyNotReady(status, config_));
  return {.type = "text/plain; version=0.0.4; charset=utf-8",
          .body = MetricsText(status, trends_.rates(), config_)};
}

std::string Monitor::HistoryJson() const {
  const std::scoped_lock lock(mutex_);
  const std::deque<Trends::Point>& points = trends_.points();
  const std::size_t stride = (points.size() + kPlottedPoints - 1) / kPlottedPoints;
  Json history = Json::array();
  for (std::size_t back = 0; back < points.size(); back += stride) {
    const Trends::Point& point = points[points.size() - 1 - back];
    history.push_back({{"s_ago", std::round(ToSeconds(points.back().at - point.at))},
                       {"version", point.version ? Json(*point.version) : Json()},
                       {"sites", point.sites},
                       {"goodput_tokens_s", std::round(point.rates.goodput_tokens_s)},
                       {"out_mbit_s", point.rates.mean_out_mbit_s * config_.stripes},
                       {"in_mbit_s", point.rates.mean_in_mbit_s * config_.stripes}});
  }
  return OneLine(history);
}

}  // namespace headwater
