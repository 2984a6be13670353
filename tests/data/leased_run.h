// A run that has nothing but its data: the real stocks, subleases, lessor and ledger, in virtual
// time. Messages take one tick. It is quick enough for hours of training, or a thousand sites.
#pragma once

#include <deque>
#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <vector>

#include "client/site/mixture.h"
#include "global/head/report_pacer.h"
#include "global/leader/lessor.h"
#include "region/head/subleases.h"
#include "work/tally.h"

namespace headwater {

class LeasedRun {
 public:
  struct Shape {
    std::uint32_t regions = 3;
    double tick_s = 0.1;
    double period_s = 1;      // Of versions.
    bool keeps_marks = true;  // And the old manifests.
    double budget_mbit_s = 0;
  };
  // One row of a sample. Only a stream's files have several.
  struct Row : DataSample {
    std::uint64_t number = 0;
  };
  struct File {
    std::uint64_t batch = 0;
    Row next;
  };
  enum class Trouble { kNone, kSkips, kSpoils };
  struct Site {
    std::string name;
    std::uint64_t session = 0;
    std::uint32_t region = 0;
    double step_s = 0;
    Stock stock{session};
    Mixture mixture;
    bool pauses = false;      // Its loop does, while its heartbeats go on.
    bool is_seated = true;    // Otherwise it reaches only its hub's head.
    bool delivers = true;     // Otherwise its uploads never end.
    bool drops_work = false;  // Before each seal.
    // With these, each sample is a file, and a step trains a row of each open one.
    std::function<std::uint64_t(std::uint64_t file)> rows_of;
    std::size_t at_once = 1;
    std::function<Trouble(const DataSample&)> trouble = [](const auto&) { return Trouble::kNone; };

    double owed_s = 0;
    std::uint64_t steps = 0;  // These two are not sealed yet.
    std::vector<Row> work;
    std::vector<File> files;
    bool is_spoiled = false;
    std::uint64_t updates = 0;
    regional::ConnectionId connection = 0;

    std::uint64_t trained = 0;  // Samples.
    std::uint64_t outside = 0;  // Those in no pass.
    double waited_s = 0;        // Since its first batch.
    Supply supply = Supply::kWait;
  };

  explicit LeasedRun(const Shape& shape);

  Site& AddSite(std::uint32_t region, double step_s, const DataOptions& options,
                const std::string& name = "");
  void Crash(Site& site);
  void Redial(Site& site);
  void ChangeLeader();
  void RestartHub(std::uint32_t region);
  void CutOff(std::uint32_t region, bool is_cut) { hubs_[region].is_cut = is_cut; }
  void RefuseDeltasOf(std::uint32_t region, bool are_refused = true) {
    hubs_[region].is_refused = are_refused;
  }
  // For their age, its hub discounts all updates, and the leader its deltas.
  void Discount(std::uint32_t region, float by_hub, float by_leader) {
    hubs_[region].by_hub = by_hub;
    hubs_[region].by_leader = by_leader;
  }
  void Drain(std::uint32_t region, bool is_drained) { hubs_[region].is_drained = is_drained; }
  void Restore(std::uint64_t version);
  void Bar(const proto::DataBar& bar) { bars_.push_back(bar); }

  void RunFor(double seconds);
  // Until all sites have heard that their data is done. Returns whether they have.
  bool Finish(double within_s);

  [[nodiscard]] double now_s() const { return ToSeconds(now_.time_since_epoch()); }
  [[nodiscard]] std::list<Site>& sites() { return sites_; }
  [[nodiscard]] const Ledger& ledger() const { return ledger_; }
  [[nodiscard]] const data::Positions& positions() const { return *positions_; }
  // How often the newest version holds each sample of the set at this position in the options.
  [[nodiscard]] std::vector<int> Marks(std::uint32_t set, std::uint64_t size) const;
  // By version. A restore empties those that it undoes.
  [[nodiscard]] const std::vector<std::vector<Row>>& added() const { return added_; }
  // Of all manifests, and of what they would be without data.
  [[nodiscard]] std::uint64_t ledger_bytes() const { return ledger_bytes_; }
  [[nodiscard]] std::uint64_t plain_bytes() const { return plain_bytes_; }

  // They see each message. A report is lost unless it is let through.
  std::function<bool(const proto::Report&)> lets_through = [](const auto&) { return true; };
  std::function<void(const google::protobuf::MessageLite&)> on_message = [](const auto&) {};

 private:
  struct Delta {
    proto::Judgement judgement;
    std::vector<Row> samples;
  };
  struct Hub {
    std::uint64_t nonce = 0;
    bool is_cut = false;
    bool is_refused = false;
    bool is_drained = false;
    bool granted = false;
    float by_hub = 1;
    float by_leader = 1;
    ReportPacer pacer;
    RunView run;
    std::unique_ptr<regional::Roster> roster;
    std::unique_ptr<regional::Subleases> subleases;
    TallyWriter tally;
    std::optional<Delta> sealed;
  };

  void Connect(Site& site);
  void Tick();
  void Train(Site& site) const;
  // Each returns the rows of the site's next step.
  std::vector<Row> TakeBatch(Site& site) const;
  std::vector<Row> TakeRows(Site& site) const;
  void Seal(std::uint32_t region);
  proto::Manifest NextVersion() const;
  void Choose(std::optional<proto::Manifest> manifest);

  Shape shape_;
  ClusterConfig config_;
  Instant now_;
  Instant version_at_;
  Ledger ledger_;
  std::shared_ptr<const data::Positions> positions_ = std::make_shared<data::Positions>();
  HubRoster roster_{config_, now_};
  std::uint64_t ballot_ = 0;
  Arrears arrears_;
  std::unique_ptr<Lessor> lessor_;
  std::deque<Hub> hubs_;
  std::list<Site> sites_;
  std::map<regional::ConnectionId, Site*> connections_;
  std::uint64_t last_id_ = 0;
  std::vector<proto::DataBar> bars_;
  std::vector<std::vector<Row>> added_;
  std::uint64_t ledger_bytes_ = 0;
  std::uint64_t plain_bytes_ = 0;
};

}  // namespace headwater
