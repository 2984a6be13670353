#include "monitor/metrics.h"

#include <fmt/format.h>
#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <algorithm>

#include "monitor/health_notes.h"
#include "monitor/picture_json.h"
#include "monitor/summary.h"

namespace headwater {
namespace {

constexpr std::uint64_t kReadyLag = 2;

class Families {
 public:
  using Label = prometheus::ClientMetric::Label;

  explicit Families(std::vector<Label> labels) : labels_(std::move(labels)) {}

  // A name that ends in "_total" is a counter's. Add one name's series one after another.
  template <typename Number>
  void Add(std::string_view suffix, const char* help, Number value,
           const std::optional<Label>& label = {}) {
    const std::string name = fmt::format("headwater_{}", suffix);
    if (families_.empty() || families_.back().name != name) {
      using prometheus::MetricType;
      families_.push_back(
          {name, help, name.ends_with("_total") ? MetricType::Counter : MetricType::Gauge});
    }
    prometheus::ClientMetric& metric = families_.back().metric.emplace_back();
    metric.label = labels_;
    if (label) metric.label.push_back(*label);
    metric.counter.value = metric.gauge.value = static_cast<double>(value);
  }

  [[nodiscard]] std::string Text() const {
    return prometheus::TextSerializer().Serialize(families_);
  }

 private:
  std::vector<Label> labels_;
  std::vector<prometheus::MetricFamily> families_;
};

void AddAgreement(const HubStatus& status, const ClusterConfig& config, Families& out) {
  out.Add("replicas", "Regions that have a vote.", config.voters().size());
  out.Add("recovered", "Whether the hub may answer from its disk.", status.recovered);
  out.Add("voting", "Whether the hub is a recovered replica.", status.voting);
  out.Add("has_leader", "Whether the hub has heard a leader lately.", status.leader.has_value());
  out.Add("is_leader", "Whether the hub leads.", status.leader == status.self);
  out.Add("ledger_entries", "Entries in the hub's ledger.", status.ledger_size);
  out.Add("disk_damage_total", "Times that the hub found damage on its disks.",
          status.damage.found);
  out.Add("disk_damaged", "Whether a damaged record waits for a good copy.",
          !status.damage.unrepaired.empty());
}

// What a process finds on its disk, or fetches as it recovers, may be far older than the process.
double VersionAge(const HubStatus& status, const Rates& rates) {
  if (rates.saw_a_version || status.version_time_s == 0) return status.version_age_s;
  const double now_s = std::chrono::duration<double>(WallNow().time_since_epoch()).count();
  return std::max(status.version_age_s, now_s - static_cast<double>(status.version_time_s));
}

void AddVersions(const HubStatus& status, const Rates& rates, Families& out) {
  if (!status.chosen_version) return;
  out.Add("chosen_version", "The newest version in the hub's ledger.", *status.chosen_version);
  // A part of the ledger would look like a counter that has started again.
  if (status.recovered) {
    out.Add("acknowledged_tokens_total", "The whole run's tokens in acknowledged versions.",
            status.progress.tokens);
  }
  out.Add("applied_version", "The version that the hub's model has reached.",
          status.rebuilt_version.value_or(0));
  out.Add("version_age_seconds", "Time since the hub got a new version.",
          VersionAge(status, rates));
  out.Add("version_period_seconds", "Recent time between versions, or 0 if unknown.",
          rates.period_s);
}

// One byte that isn't UTF-8 would fail the whole scrape.
Families::Label SiteLabel(const std::string& site) {
  return {"site", Json::parse(OneLine(Json(site))).get<std::string>()};
}

void AddEvaluations(const proto::RunHealth& health, Families& out) {
  out.Add("evaluated_loss_spike", "Whether an evaluator finds a loss far above its lowest, or NaN.",
          health.has_worsening());
  for (const proto::RunHealth::Figure& figure : health.figures()) {
    out.Add("evaluated_figure", "The newest figure of this name that an evaluator has reported.",
            figure.value(), Families::Label{"figure", figure.name()});
  }
  for (const proto::RunHealth::Figure& figure : health.figures()) {
    out.Add("evaluated_version", "The version that the figure is of.", figure.version(),
            Families::Label{"figure", figure.name()});
  }
}

void AddHealth(const HubStatus& status, Families& out) {
  const proto::RunHealth& health = status.health;
  if (health.recent().empty()) return;
  const proto::RunHealth::Point& run = *health.recent().rbegin();
  if (run.has_loss()) {
    out.Add("run_loss",
            "The loss that sites report on their own weights, without outliers. No version's.",
            run.loss());
  }
  out.Add("run_update_size", "The median region's change of a parameter in a step.", run.size());
  out.Add("loss_spike", "Whether the sites' loss is far above its recent past.",
          health.has_spike());
  const bool in_doubt =
      health.has_spike() || health.has_worsening() || health.has_leap() ||
      std::ranges::any_of(health.regions(), &proto::RunHealth::Region::has_far_loss);
  out.Add("versions_in_doubt", "Whether a loss or the size of a version suggests ruin.", in_doubt);
  AddEvaluations(health, out);
  if (health.has_spike() || health.has_worsening()) {
    out.Add("last_good_kept_version",
            "The newest kept version that the reported losses speak for, or -1.",
            health.has_good_version() ? static_cast<double>(health.good_version()) : -1);
  }
  const proto::RunHealth::Region* region = HealthOf(health, status.self);
  if (region == nullptr) return;
  if (region->has_loss()) out.Add("region_loss", "The loss that its sites report.", region->loss());
  out.Add("region_update_size", "Its median site's change of a parameter in a step.",
          region->size());
  for (const proto::Outlier& site : region->outliers()) {
    if (!site.has_loss()) continue;
    out.Add("outlier_loss", "The loss of a site that stands out.", site.loss(),
            SiteLabel(site.name()));
  }
  for (const proto::Outlier& site : region->outliers()) {
    out.Add("outlier_update_size", "The size of its updates.", site.size(), SiteLabel(site.name()));
  }
}

void AddRegion(const HubStatus& status, Families& out) {
  const SiteCounts counts = CountSites(status.region);
  for (std::size_t state = 0; state < counts.size(); ++state) {
    out.Add("sites", "The region's sites, with the last 256 that have gone.", counts.at(state),
            Families::Label{"state", std::string(kSiteStates.at(state))});
  }
  for (const SiteStatus& site : status.region.sites) {
    if (!site.doubted_tokens_s) continue;
    out.Add("doubted_tokens_per_second",
            "What a site claims that may be miscounting, and has no cap.", *site.doubted_tokens_s,
            SiteLabel(site.name));
  }
  out.Add("drained", "Whether `headwater drain` has stopped its rounds.", status.drained);
  out.Add("rounds_total", "Regional rounds.", status.region.round);
  out.Add("trained_tokens_total", "Tokens in the updates that the region took.",
          status.region.tokens);
  out.Add("refused_updates_total", "Updates that the region refused.",
          status.region.refused_updates);
  out.Add("diverged_deltas_total", "The region's deltas that were refused as too large.",
          status.divergence.deltas);
}

void AddMachines(const HubStatus& status, const ClusterConfig& config, Families& out) {
  const auto count = [&](bool with_stripe) {
    return std::ranges::count_if(status.machines, [&](const MachineStatus& machine) {
      return machine.up && machine.stripe.has_value() == with_stripe;
    });
  };
  out.Add("stripes", "Stripes that the hub needs.", config.stripes);
  out.Add("stripes_up", "Stripes whose machines the head hears.", count(true));
  out.Add("spares", "Machines beyond the stripes.", status.machines.size() - config.stripes);
  out.Add("spares_up", "Spares that the head hears.", count(false));
}

void AddLink(const HubStatus& status, Families& out) {
  const MeshReport& mesh = status.mesh;
  out.Add("link_budget_bytes_per_second",
          "This stripe's share of the budget, each way, with what it has borrowed or lent.",
          mesh.lent * mesh.budget_bytes_per_s);
  for (const auto& [direction, bytes] :
       {std::pair("out", mesh.wire_bytes_out), std::pair("in", mesh.wire_bytes_in)}) {
    out.Add("link_bytes_total", "This stripe's wire bytes between regions.", bytes,
            Families::Label{"direction", direction});
  }
  for (const auto& [direction, bytes] :
       {std::pair("out", mesh.control_bytes_out), std::pair("in", mesh.control_bytes_in)}) {
    out.Add("link_control_bytes_total", "The control traffic among those.", bytes,
            Families::Label{"direction", direction});
  }
  out.Add("peers_without_direct_path", "Regions that this stripe has no connection to.",
          mesh.unreachable.size());
  out.Add("peer_refusals_total", "Peers refused for their credential, protocol or cluster file.",
          mesh.refusals + (status.credentials ? status.credentials->refused_as_expired : 0));
}

}  // namespace

std::string MetricsText(const HubStatus& status, const Rates& rates, const ClusterConfig& config) {
  Families out({{"run", config.run},
                {"region", config.regions.at(status.self).name},
                {"machine", std::to_string(status.machine)}});
  const std::optional<std::uint32_t> stripe = status.machines.at(status.machine).stripe;
  out.Add("stripe", "The stripe that this process holds, or -1 for a spare.",
          stripe ? std::int64_t{*stripe} : -1);
  out.Add("stalled", "Whether its disk or its machine holds this process up.", status.stalled);
  out.Add("ready", "Whether /readyz answers 200.", WhyNotReady(status, config).empty());
  if (const auto& health = status.credentials) {
    const WallTime end =
        std::min(health->own.expires_at, health->soonest_peer.value_or(health->own).expires_at);
    out.Add("credential_expiry_timestamp_seconds",
            "When its own credential, or that of a peer that it hears, first ends.",
            std::chrono::duration<double>(end.time_since_epoch()).count());
  }
  if (stripe) AddLink(status, out);
  if (status.head()) {
    out.Add("link_pace_bytes_per_second", "Payload that the hub finds its whole link to carry.",
            status.link_mbit_s * 1e6 / 8);
    AddAgreement(status, config, out);
    AddVersions(status, rates, out);
    AddHealth(status, out);
    AddRegion(status, out);
    AddMachines(status, config, out);
  }
  return out.Text();
}

std::string WhyNotReady(const HubStatus& status, const ClusterConfig& config) {
  if (std::string refusal = OwnRefusal(status); !refusal.empty()) return refusal;
  const char* restocking = status.restocking ? "its hub has yet to store the newest version and "
                                               "all pinned ones, so replace no other disk"
                                             : "";
  if (!status.head()) {
    const bool hears_head = std::ranges::any_of(status.machines, [](const MachineStatus& machine) {
      return machine.up && machine.stripe == 0;
    });
    if (!status.waiting_for.empty()) return status.waiting_for;
    return hears_head ? restocking : "it doesn't hear a head";
  }
  const bool current =
      status.leaders_version &&
      status.applied.value_or(Version()).number + kReadyLag >= status.leaders_version;
  const bool ready = !status.stalled && !status.stopping && status.recovered && status.leader &&
                     current && (status.voting || !config.voters().has(status.self));
  if (!ready) return status.waiting_for.empty() ? "it is recovering" : status.waiting_for;
  if (!status.lacking.empty()) return status.lacking;
  return status.restocking ? restocking : StripeRefusal(status);
}

}  // namespace headwater
