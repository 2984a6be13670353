#include "region/head/ward.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <set>
#include <utility>

namespace headwater::regional {
namespace {

using judging::Fault;
using judging::Jury;
using proto::Quarantine;

constexpr int kMostWishes = 16;

std::set<std::string> BrokenIn(const Quarantines& ledger, RegionId region) {
  std::set<std::string> sites;
  const proto::QuarantineList list = ledger.List();
  for (const Quarantine& entry : list.entries()) {
    if (entry.region() == region && entry.state() == Quarantine::BROKEN) sites.insert(entry.site());
  }
  return sites;
}

const char* Explain(Fault fault) {
  if (fault == Fault::kOpposite)
    return "its steps raise its own loss, the opposite of training; check the sign of its loss and "
           "gradients";
  if (fault == Fault::kNoise) return "its updates are only noise; check its GPUs and gradients";
  return "its updates have not agreed with its peers' since it was found broken";
}

}  // namespace

void Ward::SetLedger(std::shared_ptr<const Quarantines> ledger) {
  const std::shared_ptr<const Quarantines> before = std::exchange(ledger_, std::move(ledger));
  for (const std::string& site : BrokenIn(*ledger_, self_)) {
    if (before->At(self_, site) != Quarantine::BROKEN) broken_.try_emplace(site);
  }
  std::erase_if(broken_, [&](const auto& each) {
    const std::string& site = each.first;
    const bool is_released =
        before->At(self_, site) != Quarantine::NONE && ledger_->At(self_, site) == Quarantine::NONE;
    return is_released || ledger_->At(self_, site) == Quarantine::ORDERED ||
           ledger_->InForce(self_, site) == Quarantine::TRUSTED;
  });
  ListWishes();
}

void Ward::Hear(std::span<const SiteUpdate> updates) {
  for (const SiteUpdate& update : updates) {
    if (!update.squares.finite) continue;
    if (layout_ != update.layout) {
      layout_ = update.layout;
      jury_.SetSeams(SwatchPlan(layout_->parameter_values()).Across(layout_->seams()));
    }
    heard_trial_ |= jury_.Hear(
        update.site, JoinPatches(update.squares.patches), static_cast<double>(update.steps),
        static_cast<double>(update.tokens), 1 / update.step_s, update.loss, update.base_version);
  }
}

std::vector<Jury::Trial> Ward::Review() {
  heard_trial_ = false;
  const auto [findings, trials] = jury_.Review(std::bind_front(&Ward::StandingOf, this));
  for (const auto& [site, fault] : findings) {
    if (fault == Fault::kNone) {
      broken_.erase(site);
      spdlog::info("site \"{}\" is no longer broken, so its work counts again", site);
    } else {
      broken_[site] = fault;
      spdlog::warn("site \"{}\" is quarantined: {}", site, Explain(fault));
    }
  }
  if (!findings.empty()) ListWishes();
  return trials;
}

std::string Ward::Reason(const std::string& site) const {
  if (ledger_->At(self_) == Quarantine::ORDERED) return "an operator has quarantined the region";
  if (ledger_->At(self_, site) == Quarantine::ORDERED)
    return "an operator has quarantined the site";
  const auto found = broken_.find(site);
  if (found == broken_.end()) return {};
  return fmt::format("the hub has quarantined the site, as {}", Explain(found->second));
}

void Ward::Describe(std::vector<SiteStatus>& sites) const {
  for (SiteStatus& site : sites) {
    if (site.state == "removed" || site.state == "refused") continue;
    const judging::Evidence* evidence = jury_.EvidenceOn(site.name);
    const auto lately = evidence != nullptr ? evidence->agreement() : std::nullopt;
    if (lately) site.agreement = static_cast<float>(lately->own);
    if (Holds(site.name)) {
      site.state = "quarantined";
      site.reason = Reason(site.name);
    } else if (lately && evidence->is_low() && StandingOf(site.name) == Jury::Standing::kCounts) {
      site.reason += fmt::format(
          "{}its updates have an agreement of {:.2f} with its peers', who have {:.2f} among "
          "themselves. Unless it has other data, check its data and its GPUs",
          site.reason.empty() ? "" : "; ", lately->own, lately->peers);
    }
  }
}

Jury::Standing Ward::StandingOf(const std::string& site) const {
  if (broken_.contains(site)) return Jury::Standing::kBroken;
  const Quarantine::State state = ledger_->InForce(self_, site);
  if (state == Quarantine::TRUSTED) return Jury::Standing::kTrusted;
  return state == Quarantine::ORDERED ? Jury::Standing::kAside : Jury::Standing::kCounts;
}

void Ward::ListWishes() {
  proto::QuarantineList list;
  list.set_changed_at(ledger_->changed_at());
  const auto wish = [&](const std::string& site, Quarantine::State state) {
    if (list.entries_size() < kMostWishes) *list.add_entries() = MakeQuarantine(self_, site, state);
  };
  for (const std::string& site : BrokenIn(*ledger_, self_)) {
    if (!broken_.contains(site)) wish(site, Quarantine::NONE);
  }
  for (const auto& [site, fault] : broken_) {
    if (ledger_->At(self_, site) == Quarantine::NONE) wish(site, Quarantine::BROKEN);
  }
  wishes_ =
      list.entries().empty() ? nullptr : std::make_shared<proto::QuarantineList>(std::move(list));
}

}  // namespace headwater::regional
