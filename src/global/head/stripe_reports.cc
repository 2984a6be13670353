#include "global/head/stripe_reports.h"

#include "base/convert.h"
#include "base/digest.h"
#include "ledger/parts.h"

namespace headwater {
namespace {

using Report = proto::StripeReport;

template <typename Counts>
void AddCounts(const Counts& counts, Counts& sums) {
  sums.Resize(std::max(sums.size(), counts.size()), 0);
  for (int index = 0; index < counts.size(); ++index) sums[index] += counts[index];
}

}  // namespace

void StripeReports::Take(std::uint32_t stripe, const proto::StripeReport& report) {
  if (report.damage().found() > reports_.at(stripe).damage().found()) newest_damage_ = stripe;
  reports_.at(stripe) = report;
  if (report.has_done()) results_.push_back(report.done());
}

bool StripeReports::complete() const {
  return All([](const Report& report) { return report.course() != 0; });
}

bool StripeReports::Hold(const proto::PayloadRef& payload, std::uint64_t course) const {
  for (StripeId stripe = 0; stripe < reports_.size(); ++stripe) {
    const proto::PayloadRef part = PartOf(payload, stripe);
    const auto same = [&](const proto::PayloadRef& held) {
      return FromProto(held.name()) == FromProto(part.name()) &&
             FromProto(held.digest()) == FromProto(part.digest());
    };
    const Report& report = reports_[stripe];
    if (report.course() < course || std::ranges::none_of(report.holds(), same)) return false;
  }
  return true;
}

bool StripeReports::Rebuild(VersionNumber version) const {
  return All([version](const Report& report) {
    return report.has_rebuilds_version() && report.rebuilds_version() == version;
  });
}

bool StripeReports::Reach(VersionNumber version) const {
  return All([version](const Report& report) {
    return std::max(report.rebuilds_version(), report.applied()) >= version;
  });
}

// A stripe says where it rebuilds from only if it rebuilds its newest version or its applied one.
bool StripeReports::Store(VersionNumber version) const {
  return All([version](const Report& report) {
    return report.has_rebuilds_from() &&
           (report.has_rebuilds_version() ? report.rebuilds_version() : report.applied()) >=
               version;
  });
}

VersionNumber StripeReports::rebuilds_from() const {
  if (!All(&Report::has_rebuilds_from)) return UINT64_MAX;
  return std::ranges::max_element(reports_, {}, &Report::rebuilds_from)->rebuilds_from();
}

bool StripeReports::LackKept(VersionNumber version) const {
  return !All([version](const Report& report) {
    return std::ranges::count(report.lacks_kept(), version) == 0;
  });
}

bool StripeReports::LostKept(VersionNumber version) const {
  return !All([version](const Report& report) {
    return std::ranges::count(report.lost_kept(), version) == 0;
  });
}

std::optional<Attestation> StripeReports::Outcome(const proto::Errand& errand) const {
  std::vector<Digest> momentum;
  std::vector<Digest> digests;
  for (const Report& report : reports_) {
    const auto done =
        std::ranges::find(report.errands_done(), errand.serial(), &proto::ErrandDone::serial);
    if (done == report.errands_done().end()) return std::nullopt;
    for (const proto::Digest& digest : done->shard_digests()) digests.push_back(FromProto(digest));
    for (const proto::Digest& digest : done->momentum_digests())
      momentum.push_back(FromProto(digest));
  }
  return Attestation{{errand.version(), DigestOfParts(digests)}, DigestOfParts(momentum)};
}

void StripeReports::DescribeKept(proto::Report& report) const {
  for (const proto::Kept& kept : reports_.front().stored_kept()) {
    std::vector<proto::PayloadRef> parts;
    for (const Report& each : reports_) {
      const auto part =
          std::ranges::find(each.stored_kept(), kept.version(), &proto::Kept::version);
      if (part != each.stored_kept().end()) parts.push_back(part->payload());
    }
    if (parts.size() < reports_.size()) continue;
    proto::Kept& whole = *report.add_stored_kept() = kept;
    *whole.mutable_payload() = JoinParts(parts);
  }
}

bool StripeReports::disk_failing() const {
  return std::ranges::any_of(reports_, &Report::disk_failing);
}

void StripeReports::AddDamage(proto::Damage& damage) const {
  for (StripeId stripe = 0; stripe < reports_.size(); ++stripe) {
    const proto::Damage& own = reports_[stripe].damage();
    const std::string where = reports_.size() == 1 ? "" : " on stripe " + std::to_string(stripe);
    damage.set_found(damage.found() + own.found());
    if (own.found() > 0 && newest_damage_ == stripe) damage.set_newest(own.newest() + where);
    if (!own.unrepaired().empty()) damage.set_unrepaired(own.unrepaired() + where);
  }
}

bool StripeReports::want_first_weights() const {
  return std::ranges::any_of(reports_, &Report::wants_first_weights);
}

std::optional<proto::FirstOffer> StripeReports::offer() const {
  if (!All(&Report::has_offer)) return std::nullopt;
  std::vector<proto::PayloadRef> parts;
  for (const Report& report : reports_) parts.push_back(report.offer().payload());
  proto::FirstOffer offer = reports_.front().offer();
  *offer.mutable_payload() = JoinParts(parts);
  return offer;
}

std::optional<std::uint64_t> StripeReports::sketched() const {
  if (!All(&Report::has_sketched)) return std::nullopt;
  return std::ranges::min_element(reports_, {}, &Report::sketched)->sketched();
}

double StripeReports::backlog_s() const {
  return std::ranges::max_element(reports_, {}, &Report::backlog_s)->backlog_s();
}

std::optional<double> StripeReports::RemainingS(VersionNumber version) const {
  if (!All([version](const Report& report) { return report.arriving_version() == version; })) {
    return std::nullopt;
  }
  return std::ranges::max_element(reports_, {}, &Report::remaining_s)->remaining_s();
}

void StripeReports::Describe(proto::Report& report) const {
  // If all have lost their links, nobody else hears this.
  report.set_stripe_cut_off(std::ranges::any_of(reports_, &Report::cut_off) &&
                            !All(&Report::cut_off));
  for (const Report& each : reports_) report.set_no_route(report.no_route() | each.no_route());
  report.set_relayed(std::ranges::any_of(reports_, &Report::relayed));
  report.set_regions(std::ranges::min_element(reports_, {}, &Report::regions)->regions());
  if (!All([&](const Report& each) { return each.ballot() == report.ballot(); })) return;
  for (const proto::CutProgress& cut : reports_.front().cuts()) {
    if (auto progress = ProgressOf(cut.serial())) *report.add_cuts() = *std::move(progress);
  }
  for (const proto::DeltaId& delta : reports_.front().holds_late()) {
    const auto same = [&](const auto& held) { return FromProto(held) == FromProto(delta); };
    if (All([&](const Report& each) { return std::ranges::any_of(each.holds_late(), same); })) {
      *report.add_holds_late() = delta;
    }
  }
}

std::optional<proto::CutProgress> StripeReports::ProgressOf(std::uint64_t serial) const {
  proto::CutProgress sum;
  sum.set_serial(serial);
  std::vector<proto::PayloadRef> parts;
  for (const Report& report : reports_) {
    const auto cut = std::ranges::find(report.cuts(), serial, &proto::CutProgress::serial);
    if (cut == report.cuts().end()) return std::nullopt;
    AddCounts(cut->missing_pieces(), *sum.mutable_missing_pieces());
    AddCounts(cut->missing_slices(), *sum.mutable_missing_slices());
    if (cut->has_stored()) parts.push_back(cut->stored());
  }
  if (parts.size() == reports_.size()) *sum.mutable_stored() = JoinParts(parts);
  return sum;
}

std::optional<proto::TaskResult> StripeReports::TakeResult() {
  if (results_.size() < reports_.size()) return std::nullopt;
  proto::TaskResult sum;
  for (const proto::TaskResult& result : std::exchange(results_, {})) {
    sum.set_bytes(sum.bytes() + result.bytes());
    sum.set_diverged(sum.diverged() || result.diverged());
    sum.set_squares(sum.squares() + result.squares());
    sum.set_block_squares(std::max(sum.block_squares(), result.block_squares()));
    sum.mutable_patches()->MergeFrom(result.patches());
    sum.set_alignment(sum.alignment() + result.alignment() / static_cast<double>(reports_.size()));
  }
  return sum;
}

}  // namespace headwater
