#include "global/head/report_pacer.h"

namespace headwater {
namespace {

using namespace std::chrono_literals;

constexpr Duration kReportEvery = 400ms;
// The leader hears from every region, and only the voters tell it whether it is itself cut off.
constexpr Duration kFollowerReportEvery = 600ms;

// The part of a report that the leader must hear at once. The rest can wait for the next one.
std::string NewsIn(proto::Report report) {
  report.clear_bytes_per_s();
  report.clear_link_use();
  report.clear_no_route();
  report.clear_relayed();
  report.clear_uptime_s();
  report.clear_applied();
  report.clear_whole_at();
  report.clear_revision();
  if (report.has_demand()) {
    report.mutable_demand()->clear_index();
    for (proto::DataDemand::Set& set : *report.mutable_demand()->mutable_sets()) {
      set.clear_samples_s();
      set.clear_unused();
    }
  }
  proto::Report progress;
  progress.mutable_cuts()->Swap(report.mutable_cuts());
  for (const proto::CutProgress& cut : progress.cuts()) {
    if (cut.has_stored()) report.add_cuts()->set_serial(cut.serial());
  }
  return report.SerializeAsString();
}

}  // namespace

bool ReportPacer::Admit(proto::Report& report, bool votes, Instant now) {
  std::string news = NewsIn(report);
  if (news == reported_news_ && now < report_at_) return false;
  reported_news_ = std::move(news);
  report_at_ = now + (votes ? kReportEvery : kFollowerReportEvery);
  report.set_serial(++reports_sent_);
  return true;
}

}  // namespace headwater
