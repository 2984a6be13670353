#include "region/head/admission.h"

#include <fmt/format.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/try.h"
#include "numeric/fingerprint.h"

namespace headwater::regional {
namespace {

constexpr std::size_t kRecentDigests = 4096;

bool HasConstants(const Layout& layout) { return !layout.tensors().back().fingerprint.empty(); }

}  // namespace

void Admission::Published(std::shared_ptr<const Layout> layout, const Version& version) {
  layout_ = std::move(layout);
  version_ = version.number;
  recent_digests_[version.number] = version.digest;
  if (recent_digests_.size() > kRecentDigests) recent_digests_.erase(recent_digests_.begin());
}

void Admission::ForgetResumed(std::shared_ptr<const Layout> run_layout) {
  run_layout_ = std::move(run_layout);
  recent_digests_.clear();
}

bool Admission::Fits(const Applicant& rank) const {
  return layout_ && (layout_ == rank.layout || layout_->Matches(rank.layout->tensors()).ok());
}

bool Admission::KeepsLayout(const Applicant& rank) const {
  return !rank.held && HasConstants(*rank.layout) && run_layout_ && !HasConstants(*run_layout_);
}

// Constants that came after version 0 are some sites', and don't say which the model must have.
std::vector<TensorSpec> Admission::ConstantsFor(const Applicant& rank) const {
  const Layout& run = run_layout_ ? *run_layout_ : *layout_;
  if (HasConstants(run) || !constants_) return ConstantsOf(run.tensors());
  std::vector<TensorSpec> constants = ConstantsOf(rank.layout->tensors());
  for (TensorSpec& own : constants) {
    if (const auto late = constants_->find(own.name); late != constants_->end()) own = late->second;
  }
  return constants;
}

std::vector<TensorSpec> Admission::Unrecorded(const Applicant& rank) const {
  if (!constants_ || !KeepsLayout(rank)) return {};
  std::vector<TensorSpec> constants = ConstantsOf(rank.layout->tensors());
  std::erase_if(constants,
                [this](const TensorSpec& own) { return constants_->contains(own.name); });
  return constants;
}

// The run would otherwise get a mixture of two models' fingerprints, which no site has.
Admission::Decision Admission::DecideOffer(const Applicant& rank) const {
  const std::map<std::string, TensorSpec>& known = constants_.value();
  for (const TensorSpec& own : ConstantsOf(rank.layout->tensors())) {
    const auto runs = known.find(own.name);
    // An unsaved buffer may follow the job's settings or the machine.
    if (own.buffer || runs == known.end() || Agree(own.fingerprint, runs->second.fingerprint))
      continue;
    return {Decision::Kind::kRefuse,
            fmt::format("the frozen tensor {0:?} differs from the run's; load the run's weights "
                        "before joining, or pass local=[{0:?}]",
                        own.name)};
  }
  return {Decision::Kind::kOffer, "the ledger to record the run's frozen weights"};
}

void Admission::SetConstants(const std::vector<TensorSpec>& constants) {
  constants_.emplace();
  for (const TensorSpec& tensor : constants) constants_->emplace(tensor.name, tensor);
}

bool Admission::Contradicts(const Version& seen) const {
  const auto known = recent_digests_.find(seen.number);
  return known != recent_digests_.end() && known->second != seen.digest;
}

void Admission::NoteClaim(const SiteEntry& site) {
  const std::optional<Version> seen = site.newest_seen();
  if (!seen || vouched_.contains({seen->number, seen->digest})) return;
  if (recovered_ && recent_digests_.contains(seen->number)) return;
  if (unvouched_.size() == kRecentDigests) return;
  std::set<Launch>& claimants = unvouched_[{seen->number, seen->digest}];
  if (claimants.size() < kRecentDigests) claimants.insert({site.name, site.first().session});
}

std::vector<Version> Admission::unvouched() const {
  std::vector<Version> versions;
  for (const auto& [claim, sites] : unvouched_) versions.push_back({claim.first, claim.second});
  return versions;
}

std::set<Launch> Admission::Vouch(const Version& version, bool ours) {
  const auto claim = unvouched_.extract({version.number, version.digest});
  if (vouched_.size() == kRecentDigests) vouched_.erase(vouched_.begin());
  vouched_[{version.number, version.digest}] = ours;
  return claim && !ours ? claim.mapped() : std::set<Launch>();
}

Status Admission::CheckRun(const SiteEntry& site) const {
  if (run_layout_ && !(recovered_ && Fits(site.first()))) {
    HW_TRY(run_layout_->Matches(site.first().layout->tensors()));
  }
  const std::optional<Version> seen = site.newest_seen();
  if (!seen) return {};
  const auto vouched = vouched_.find({seen->number, seen->digest});
  if (vouched != vouched_.end() && !vouched->second) {
    return Error{
        ErrorCode::kRefused,
        fmt::format("this site is from another run: it has seen version {} as {}, and this "
                    "run's ledger has no such version. If the run was started over, or its "
                    "disks put back from a backup, start the site again without its old checkpoint",
                    seen->number, seen->digest.Hex())};
  }
  if (!recovered_ || !Contradicts(*seen)) return {};
  return Error{
      ErrorCode::kRefused,
      fmt::format("this site is from another run: it has seen version {} as {}, and here "
                  "that version is {}; start it without its old checkpoint",
                  seen->number, seen->digest.Hex(), recent_digests_.at(seen->number).Hex())};
}

Admission::Decision Admission::Decide(const SiteEntry& site) const {
  using enum Decision::Kind;
  if (!site.complete()) return {kWait, "its other ranks"};
  if (Status status = CheckRun(site); !status.ok()) return {kRefuse, status.error().message};
  if (!site.attached()) return {kWait, "its connections to the hub's other stripes"};
  if (!layout_) return {kWait, "the hub's first model"};
  const std::optional<Version> seen = site.newest_seen();
  if (!recovered_ && (!site.held() || !Fits(site.first()) || (seen && Contradicts(*seen)))) {
    return {kWait, "the hub's recovery"};
  }
  if (seen && (seen->number > version_ || (recovered_ && !recent_digests_.contains(seen->number) &&
                                           !vouched_.contains({seen->number, seen->digest})))) {
    return {kWait, fmt::format("version {}, which it has seen before", seen->number)};
  }
  return Unrecorded(site.first()).empty() ? Decision() : DecideOffer(site.first());
}

std::optional<Admission::Request> Admission::ChooseDonor(const Roster& roster, Instant now) {
  if (recovered_) return std::nullopt;
  // Of equally new models, the quickest site's. It is the same one after a fault in its gift.
  const auto merit = [&](const Request& request) {
    const RegionalLabel& label = request.label.value();
    const SiteEntry& site = roster.sites().at(request.site);
    return std::tuple(label.version.number, label.earlier_rounds + label.round, -site.upload_s(),
                      std::string_view(site.name));
  };
  std::optional<Request> newest;
  std::optional<Request> fresh;
  for (const auto& [id, site] : roster.sites()) {
    if (site.admitted || !site.complete() || !site.attached()) continue;
    if (!site.newest_seen() && !fresh) fresh = Request{id, std::nullopt};
    if (layout_ && !Fits(site.first())) continue;
    const std::optional<RegionalLabel> held = site.held();
    if (held && (!newest || merit({id, held}) > merit(*newest))) newest = Request{id, held};
  }
  if (!newest) return first_weights_wanted_ ? fresh : std::nullopt;
  // A site that comes back late with a newer version couldn't train until the hub had recovered.
  if (layout_) return newest->label->version.number > version_ ? newest : std::nullopt;
  if (!first_return_) first_return_ = now;
  return now - *first_return_ >= resume_window_ ? newest : std::nullopt;
}

Status CheckRanks(const SiteEntry& site) {
  const Layout& layout = *site.first().layout;
  std::uint64_t held = 0;
  for (const auto& [index, rank] : site.ranks) {
    held += rank.holds_checksum;
    if (rank.hello.layout.get() == &layout) continue;
    if (Status status = layout.Matches(rank.hello.layout->tensors()); !status.ok()) {
      return Error{ErrorCode::kRefused,
                   fmt::format("rank {} differs from rank 0: {}", index, status.error().message)};
    }
  }
  std::uint64_t tensors = 0;
  for (std::size_t index = 0; index < layout.tensors().size(); ++index) {
    tensors += Share{layout.tensor(index)}.checksum();
  }
  if (held == tensors) return {};
  return Error{ErrorCode::kRefused,
               "the site's ranks must together hold every value of every tensor exactly once"};
}

}  // namespace headwater::regional
