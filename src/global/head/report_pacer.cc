#include "global/head/report_pacer.h"

#include <algorithm>
#include <utility>

#include "base/convert.h"

namespace headwater {
namespace {

using namespace std::chrono_literals;

constexpr Duration kReportEvery = 400ms;
// The leader hears from every region, and only the voters tell it whether it is itself cut off.
constexpr Duration kFollowerReportEvery = 600ms;
constexpr double kOffersApart = 4;  // Times what the link needs for one.

// The part of a report that the leader must hear at once. The rest can wait for the next one.
std::string NewsIn(proto::Report report) {
  report.clear_bytes_per_s();
  report.clear_link_use();
  report.clear_no_route();
  report.clear_relayed();
  report.clear_uptime_s();
  report.clear_applied();
  report.clear_computed();
  report.clear_whole_at();
  report.clear_revision();
  report.clear_demand();
  proto::Report progress;
  progress.mutable_cuts()->Swap(report.mutable_cuts());
  for (const proto::CutProgress& cut : progress.cuts()) {
    if (cut.has_stored()) report.add_cuts()->set_serial(cut.serial());
  }
  return report.SerializeAsString();
}

}  // namespace

void ReportPacer::Hurry() {
  report_at_ = {};
  packer_ = {};
  newest_tally_ = {};
  offer_at_ = {};
}

bool ReportPacer::Admit(proto::Report& report, bool votes, double bytes_per_s, Instant now) {
  if (std::exchange(ballot_, report.ballot()) != report.ballot()) Hurry();
  packer_.Take(*report.mutable_demand(), bytes_per_s, now);
  std::string news = NewsIn(report);
  const bool is_due = news != reported_news_ || now >= report_at_;
  if (!is_due && !packer_.is_due()) return false;
  reported_news_ = std::move(news);
  report_at_ = now + (votes ? kReportEvery : kFollowerReportEvery);
  report.set_serial(++reports_sent_);
  ThinOutTallies(report, bytes_per_s, now);
  ThinOutOffer(report, now);
  packer_.Pack(*report.mutable_demand(), is_due ? 0 : report.ByteSizeLong(), now);
  if (report.demand().ByteSizeLong() == 0) report.clear_demand();
  return true;
}

// A tally goes at once, and then again for as long as that takes little of the link.
void ReportPacer::ThinOutTallies(proto::Report& report, double bytes_per_s, Instant now) {
  std::vector<proto::DeltaHeader*> repeated;
  std::size_t bytes = 0;
  for (proto::DeltaHeader& delta : *report.mutable_deltas()) {
    if (FromProto(delta.id()) > newest_tally_) continue;
    repeated.push_back(&delta);
    bytes += delta.tally().ByteSizeLong();
  }
  newest_tally_ = report.deltas().empty() ? DeltaId() : FromProto(report.deltas().rbegin()->id());
  if (static_cast<double>(bytes) <= bytes_per_s * ToSeconds(now - tallies_sent_at_)) {
    tallies_sent_at_ = now;
    return;
  }
  for (proto::DeltaHeader* delta : repeated) {
    delta->clear_tally();
    delta->set_lacks_tally(true);
  }
}

// An offer lists every tensor. The leader keeps that list, so it is repeated only against a loss.
void ReportPacer::ThinOutOffer(proto::Report& report, Instant now) {
  if (!report.offer().has_model()) return;
  if (now >= offer_at_) {
    const auto bytes = static_cast<double>(report.offer().ByteSizeLong());
    offer_at_ = now + FromSeconds(kOffersApart * bytes / std::max(1.0F, report.bytes_per_s()));
    return;
  }
  report.mutable_offer()->clear_model();
  report.mutable_offer()->clear_start();
}

}  // namespace headwater
