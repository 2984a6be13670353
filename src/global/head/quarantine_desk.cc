#include "global/head/quarantine_desk.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/try.h"

namespace headwater {
namespace {

using proto::Quarantine;

constexpr Duration kWishLasts = std::chrono::seconds(2);

Error Refusal(std::string text) { return {ErrorCode::kRefused, std::move(text)}; }

// Whether the run began from a backup that has an account of the site.
bool IsInBackup(const HeadContext& context, const Quarantine& entry) {
  if (!context.ledger.version()) return false;
  const Result<proto::Manifest> first = context.ledger.Read(context.ledger.IndexOf(0));
  return first.ok() && std::ranges::any_of(first->legacy().accounts(), [&](const auto& account) {
           return account.region() == context.config.regions[entry.region()].name &&
                  account.site() == entry.site();
         });
}

}  // namespace

Result<proto::QuarantineList> QuarantineDesk::Ask(const proto::QuarantineList& wishes) {
  const Quarantines& known = context_.ledger.quarantines();
  // A command names the ledger's size that it has seen. One that is still there asks again.
  if (wishes.changed_at() != 0 && wishes.changed_at() < known.changed_at()) return known.List();
  for (const Quarantine& entry : wishes.entries()) {
    if (known.Has(entry)) continue;
    HW_TRY(Check(entry));
    wishes_[{entry.region(), entry.site()}] = {entry, known.changed_at(), context_.now()};
  }
  return known.List();
}

Status QuarantineDesk::Check(const Quarantine& entry) const {
  const Quarantines& known = context_.ledger.quarantines();
  if (!Quarantine::State_IsValid(entry.state()) || entry.state() == Quarantine::BROKEN)
    return Refusal("an operator can't ask for that state");
  if (entry.region() >= context_.regions())
    return Refusal("this hub's cluster file doesn't have that region");
  if (!known.Fits(entry)) {
    return Refusal(
        fmt::format("{} members are quarantined or trusted, which is the limit; release one first",
                    kMostQuarantines));
  }
  if (entry.site().empty() || known.At(entry.region(), entry.site()) != Quarantine::NONE) return {};
  // A mistyped name would otherwise leave the real site at work.
  const Books books = context_.ledger.books(entry.region());
  if (std::ranges::count(books.names(), entry.site()) > 0 || IsInBackup(context_, entry)) return {};
  return Refusal(fmt::format(
      "the ledger has no work of a site {:?} in {}; `headwater members` lists the sites",
      entry.site(), context_.config.regions[entry.region()].name));
}

void QuarantineDesk::Describe(proto::Report& report) {
  const std::uint64_t changed_at = context_.ledger.quarantines().changed_at();
  std::erase_if(wishes_, [&](const auto& each) {
    return each.second.changed_at != changed_at ||
           context_.now() - each.second.asked_at >= kWishLasts;
  });
  if (wishes_.empty()) return;
  // The region asks again afterwards, if it still has a reason to.
  proto::QuarantineList& list = *report.mutable_quarantines();
  list.clear_entries();
  list.set_changed_at(changed_at);
  for (const auto& [member, wish] : wishes_) *list.add_entries() = wish.entry;
}

}  // namespace headwater
