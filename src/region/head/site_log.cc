#include "region/head/site_log.h"

#include <spdlog/spdlog.h>

#include "base/convert.h"
#include "work/cutback.h"

namespace headwater::regional {
namespace {

constexpr std::size_t kGoneSites = 256;
constexpr std::size_t kReceiptsPerSite = 64;
constexpr int kUpdatesOfANote = 100;

// Returns whether it begins a receipt.
bool AddTo(std::vector<SiteReceipt>& receipts, const UpdateOutcome& outcome) {
  const std::uint64_t update = outcome.sources.at(0).update;
  const std::uint64_t sequence = outcome.refusal.empty() ? outcome.sequence : 0;
  const bool begins = receipts.empty() || receipts.back().sequence != sequence ||
                      receipts.back().last_update + 1 != update;
  if (begins) {
    if (receipts.size() == kReceiptsPerSite) receipts.erase(receipts.begin());
    receipts.push_back({.first_update = update, .sequence = sequence});
  }
  receipts.back().last_update = update;
  receipts.back().tokens += outcome.tokens;
  receipts.back().refusal = outcome.refusal;
  return begins;
}

void DescribePresent(const SiteEntry& site, const Rounds& rounds, const Subleases& subleases,
                     SiteStatus& status) {
  if (rounds.hung(site.id) && subleases.Waits(site)) {
    status.state = "waiting";
    status.reason = "its training loop asks for samples, and the hub has none for it";
  } else if (rounds.hung(site.id)) {
    status.state = "hung";
    status.reason = "its process answers, but its training loop has stopped making steps";
  } else if (rounds.seated(site.id)) {
    status.state = rounds.slow(site.id) ? "slow" : "training";
  } else if (site.ranks.begin()->second.finished) {
    status.state = "removed";
    status.reason = "it left";
  } else {
    status.state = "joining";
    status.reason = site.admitted ? "it is fetching the model" : "it waits for " + site.waiting_for;
  }
}

}  // namespace

void SiteLog::Arrived(const std::string& name) {
  std::erase(gone_, name);
  sites_[name].status = {.name = name};
}

void SiteLog::Gone(const std::string& name, const std::string& state, const std::string& reason) {
  SiteStatus& status = sites_[name].status;
  if (status.state != state || status.reason != reason) {
    spdlog::info("site \"{}\" {}: {}", name, state, reason);
  }
  std::erase(gone_, name);
  status.name = name;
  status.state = state;
  status.reason = reason;
  gone_.push_back(name);
  if (gone_.size() <= kGoneSites) return;
  sites_.erase(gone_.front());
  gone_.pop_front();
}

void SiteLog::Settled(const UpdateOutcome& outcome) {
  const bool refused = !outcome.refusal.empty();
  ++(refused ? totals_.refused_updates : totals_.updates);
  if (!refused) totals_.tokens += outcome.tokens;
  const auto site = sites_.find(outcome.site);
  if (site == sites_.end()) return;
  SiteStatus& status = site->second.status;
  status.loss = outcome.vitals.loss;
  status.size = static_cast<float>(outcome.vitals.size);
  status.batches = outcome.batches;
  // A site that has diverged is refused in every round, and one line covers them.
  if (AddTo(site->second.receipts, outcome) && refused) {
    spdlog::warn("refused an update of site \"{}\": {}", outcome.site, outcome.refusal);
  }
  site->second.note_lasts = std::max(0, site->second.note_lasts - 1);
  if (IsCutBack(outcome.cutback)) {
    Note(site->second,
         fmt::format("update {} was {}", outcome.sources.at(0).update, Explain(outcome.cutback)));
  }
  if (status.state.empty()) {
    status.reason = refused ? "its last update was refused: " + outcome.refusal : "";
  }
}

void SiteLog::Judged(const std::string& name, const proto::Judgement& judgement) {
  const auto site = sites_.find(name);
  if (site == sites_.end() || (judgement.applied() && !judgement.has_cutback())) return;
  Note(site->second, fmt::format("its work in delta {} was {}", FromProto(judgement.delta()).Text(),
                                 judgement.applied() ? Explain(judgement.cutback()) : "refused"));
}

void SiteLog::Note(Site& site, std::string note) {
  site.note = std::move(note);
  site.note_lasts = kUpdatesOfANote;
}

std::vector<SiteReceipt> SiteLog::Receipts(const std::string& name) const {
  const auto site = sites_.find(name);
  return site == sites_.end() ? std::vector<SiteReceipt>() : site->second.receipts;
}

RegionStatus SiteLog::Report(const Roster& roster, const Rounds& rounds, const Subleases& subleases,
                             const Books& books) const {
  RegionStatus report = totals_;
  for (const auto& [name, known] : sites_) {
    SiteStatus& status = report.sites.emplace_back(known.status);
    if (const std::optional<SiteId> id = roster.Named(name)) {
      DescribePresent(roster.sites().at(*id), rounds, subleases, status);
    }
    if (known.note_lasts > 0) status.reason += (status.reason.empty() ? "" : "; ") + known.note;
    const Account account = books.AccountOf(name);
    status.tokens = account.applied_tokens;
    status.refused_tokens = account.refused_tokens;
  }
  return report;
}

}  // namespace headwater::regional
