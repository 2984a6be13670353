// The part of Region that orders passes over the vectors, one at a time, and hears the stripes.
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/try.h"
#include "region/head/region.h"

namespace headwater::regional {
namespace {

using Pass = proto::RegionPass;

}  // namespace

Status Region::OnReport(StripeId stripe, const proto::RegionReport& report, Instant now) {
  if (report.has_closed()) {
    OnDataClosed(stripe, report.closed());
    return {};
  }
  const Result<StripeGroup::Answer> answer = stripes_.OnReport(stripe, report);
  HW_TRY(answer);
  const auto& [attached, sent, uploaded, squares, passed] = *answer;
  if (attached) OnAttached(*attached);
  if (sent) feed_.Sent(*sent);
  if (uploaded) OnUploaded(*uploaded, squares, now);
  if (passed) EndPass(*passed, now);
  return {};
}

void Region::Release() {
  holding_ = false;
  BeginPass();
}

ClosedDelta Region::Close(std::optional<double> seal_bits) {
  HW_CHECK(held());
  ClosedDelta closed = model_.Close();
  if (seal_bits) sealing_ = {closed.sequence, *seal_bits};
  return closed;
}

void Region::OnAdopted(const std::shared_ptr<const Layout>& layout, const Version& version,
                       const Progress& progress) {
  HW_CHECK(held() || model_.MoveOnto(*layout, version) == RegionalTier::Move::kOn);
  sealing_.reset();  // The stripes do one of these at a time.
  if (!model_.adopted()) admission_.ForgetResumed();
  model_.Adopted(layout, version, progress);
  if (model_.must_start()) return;
  Recovered();
  rounds_.WantModel();
  if (model_.versions_unpublished() > 1) rounds_.CutShort();
}

void Region::Recovered() {
  admission_.Recovered();
  review_due_ = true;
}

void Region::Gather(std::vector<SiteUpdate> updates, Instant now) {
  Queue({[this, updates = std::move(updates), now] { return model_.Gather(updates, now); },
         [this](const Pass& /*pass*/, Instant /*now*/) { rounds_.Gathered(); }});
}

void Region::Fold(std::vector<SiteUpdate> updates, double seconds, Instant closed_at) {
  Queue({[this, updates = std::move(updates), seconds, closed_at] {
           return model_.Fold(updates, seconds, closed_at);
         },
         [this, seconds](const Pass& pass, Instant now) {
           spdlog::debug("round {} took {:.3f} s", pass.round(), seconds);
           rounds_.Folded(now);
         }});
}

void Region::CopyModel() {
  Queue({[this] {
           Pass pass = model_.Copy();
           pass.set_portion(feed_.portion());
           pass.set_portions(feed_.portions());
           return pass;
         },
         [this](const Pass& pass, Instant /*now*/) { feed_.Copied(pass.round()); }});
}

void Region::Seed(SiteUpdate weights, const std::optional<RegionalLabel>& label) {
  seeding_ = true;
  const std::string site = weights.site;
  Queue({[this, weights = std::move(weights), label] {
           return label ? model_.Resume(weights, *label) : model_.KeepFirstWeights(weights);
         },
         [this, site](const Pass& pass, Instant /*now*/) {
           if (pass.kind() == Pass::RESUME) {
             spdlog::info("resumed rounds from the model of site \"{}\"", site);
           } else if (pass.kind() == Pass::FIRST_WEIGHTS) {
             has_first_weights_ = true;
             admission_.WantFirstWeights(false);
           }
           seeding_ = false;
           review_due_ = true;
         }});
}

void Region::Queue(Job job) {
  jobs_.push_back(std::move(job));
  BeginPass();
}

void Region::BeginPass() {
  if (holding_ || pass_) return;
  if (model_.must_start()) {
    pass_ = {model_.Start(), [this](const Pass& /*pass*/, Instant /*now*/) { Recovered(); }};
  } else if (!jobs_.empty()) {
    pass_ = {jobs_.front().plan(), std::move(jobs_.front().then)};
    jobs_.pop_front();
  }
  if (!pass_) return;
  if (sealing_) {
    pass_->order.mutable_after_seal()->set_sequence(sealing_->sequence);
    pass_->order.mutable_after_seal()->set_bits(sealing_->bits);
  }
  stripes_.Pass(pass_->order);
}

void Region::EndPass(const PassResult& result, Instant now) {
  const RunningPass pass = std::exchange(pass_, std::nullopt).value();
  if (const auto publication = model_.Finish(pass.order, result)) OnPublished(*publication);
  pass.then(pass.order, now);
  BeginPass();
}

void Region::OnPublished(const Publication& publication) {
  for (const UpdateOutcome& outcome : publication.outcomes) {
    book_.Settle(outcome, publication.label.round);
    log_.Settled(outcome);
  }
  SendAllReceipts();

  const bool replaced = admission_.layout() && !publication.difference;
  admission_.Published(publication.layout, publication.label.version);
  const std::uint64_t values = publication.layout->values();
  rounds_.SetCredit(CreditFor(
      values / stripes_.size(),
      static_cast<double>(MaxEncodedBytes(codec_, values)) / static_cast<double>(values)));
  review_due_ = true;

  std::vector<SiteId> redial;
  std::vector<std::string> members;
  for (const auto& [id, site] : roster_.sites()) {
    // They were let in to a model that is no more, so they are judged afresh.
    if (replaced && site.admitted) {
      redial.push_back(id);
    } else if (rounds_.seated(id)) {
      members.push_back(site.name);
    }
  }
  for (const SiteId id : redial) Remove(id, "removed", "the region's model was replaced");
  feed_.Publish(publication, std::move(members));
}

}  // namespace headwater::regional
