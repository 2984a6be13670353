#include "global/head/history_desk.h"

#include <fmt/format.h>

#include "base/convert.h"
#include "base/try.h"
#include "global/leader/history.h"
#include "ledger/orders.h"

namespace headwater {
namespace {

// A pin may still be granted after its command has gone, and a long read must outlast a hiccup.
constexpr Duration kErrandLasts = std::chrono::seconds(60);
// Reading a whole checkpoint is dear, and most get their digest sooner.
constexpr Duration kDoubtAfter = std::chrono::seconds(30);

template <typename... Parts>
Error Refusal(fmt::format_string<Parts...> text, Parts&&... parts) {
  return {ErrorCode::kRefused, fmt::format(text, std::forward<Parts>(parts)...)};
}

Error UntilRepaired(const Error& damage) { return {ErrorCode::kUnavailable, damage.message}; }

// Only a restore, and an order that pins, have an errand.
std::optional<std::pair<proto::Order::KindCase, VersionNumber>> ErrandOf(
    const proto::Order& order) {
  if (order.has_restore()) return std::pair(order.kind_case(), order.restore().version());
  if (order.pin().pinned()) return std::pair(order.kind_case(), order.pin().version());
  return std::nullopt;
}

}  // namespace

Result<proto::History> HistoryDesk::List() const {
  const Ledger& ledger = context_.ledger;
  proto::History history;
  for (const auto& [version, kept] : *ledger.tip().kept) {
    const Result<proto::Manifest> manifest = ledger.Read(ledger.IndexOf(version));
    if (!manifest.ok()) return UntilRepaired(manifest.error());
    const Result<Progress> progress = ledger.ProgressAt(version);
    if (!progress.ok()) return UntilRepaired(progress.error());
    proto::History::Entry& entry = *history.add_entries();
    entry.mutable_version()->set_number(version);
    if (const auto digest = ledger.Attested(version))
      *entry.mutable_version()->mutable_digest() = ToProto(*digest);
    *entry.mutable_progress() = ToProto(*progress);
    entry.set_time_s(manifest->time_s());
    entry.set_pinned(kept.pinned());
    entry.set_stored(IsStored(kept, context_.config.stripes));
    entry.set_here(!reports_.LackKept(version));
    entry.set_bytes(kept.payload().bytes());
  }
  history.set_first_recent(std::min(reports_.rebuilds_from(), ledger.version().value()));
  *history.mutable_progress() = ToProto(ledger.progress());
  history.set_undo(ledger.tip().undo);
  return history;
}

Status HistoryDesk::Prepare(const proto::Order& order) {
  const auto key = ErrandOf(order);
  if (!key) return {};
  const VersionNumber version = key->second;
  if (order.has_restore()) HW_TRY(CheckRestore(version));
  const Result<bool> prepared = Prepared(order);
  HW_TRY(prepared);
  if (order.has_pin()) HW_TRY(CheckPin(version, *prepared));
  const auto [entry, is_new] = pending_.try_emplace(*key);
  Pending& pending = entry->second;
  pending.order = order;
  pending.asked_at = context_.now();
  if (!is_new) return {};
  pending.errand = NewErrand(version);
  pending.errand.set_read(order.has_restore());
  return {};
}

bool HistoryDesk::IsPrepared(const proto::Order& order) const {
  const Result<bool> prepared = Prepared(order);
  return prepared.ok() && *prepared;
}

proto::Errand HistoryDesk::NewErrand(VersionNumber version) {
  proto::Errand errand;
  errand.set_serial(++errands_);
  errand.set_version(version);
  return errand;
}

bool HistoryDesk::ReadWrongWeights(const proto::Errand& errand) const {
  const std::optional<Attestation> read = reports_.Outcome(errand);
  const std::optional<Attestation> right = context_.ledger.AttestationAt(errand.version());
  return errand.read() && read && right && right->Contradicts(*read);
}

// A checkpoint gets its digest in the ledger once a majority's copies are alike, and that exposes
// the wrong ones. If a bare majority has a wrong one, each hub must judge its own by the ledger.
void HistoryDesk::SettleDoubts() {
  const KeptVersions& all = *context_.ledger.tip().kept;
  const auto is_open = [&](VersionNumber version) {
    return all.contains(version) && !IsStored(all.at(version), context_.config.stripes) &&
           !reports_.LackKept(version);
  };
  std::erase_if(doubts_, [&](const auto& each) {
    const std::optional<proto::Errand>& errand = each.second.errand;
    return errand && errand->set_aside() ? reports_.Outcome(*errand).has_value()
                                         : !is_open(each.first);
  });
  for (const auto& [version, kept] : all) {
    if (!is_open(version)) continue;
    auto& [since, errand] = doubts_.try_emplace(version, Doubt{context_.now()}).first->second;
    if (!errand && context_.now() - since >= kDoubtAfter) {
      errand = NewErrand(version);
      errand->set_read(true);
    } else if (errand && ReadWrongWeights(*errand)) {
      errand = NewErrand(version);
      errand->set_set_aside(true);
    }
  }
}

// Hubs may have copied a checkpoint from the only one that could make it, so only the version's own
// digest shows that it is right.
Result<bool> HistoryDesk::Prepared(const proto::Order& order) const {
  const auto key = ErrandOf(order);
  if (!key || !pending_.contains(*key)) return !key;
  const proto::Errand& errand = pending_.at(*key).errand;
  if (!ReadWrongWeights(errand)) return reports_.Outcome(errand).has_value();
  return Refusal(
      "the checkpoint of version {} has other weights or momentum than the hubs computed",
      errand.version());
}

Status HistoryDesk::CheckRestore(VersionNumber version) const {
  const KeptVersions& kept = *context_.ledger.tip().kept;
  if (!kept.contains(version)) {
    return Refusal(
        "version {} is not kept; `headwater history` lists those that are, and those that can "
        "still be pinned",
        version);
  }
  HW_TRY(CheckNotLost(version));
  // Versions stop until a majority holds it, so there must be a hub to fetch it from.
  if (IsStored(kept.at(version), context_.config.stripes) && !reports_.LackKept(version)) return {};
  return Error{ErrorCode::kUnavailable, fmt::format("version {} is still being stored", version)};
}

Status HistoryDesk::CheckPin(VersionNumber version, bool held) const {
  const Ledger& ledger = context_.ledger;
  if (version > ledger.version()) {
    return Refusal("there is no version {} yet; the newest is {}", version,
                   ledger.version().value());
  }
  if (version == 0)
    return Refusal("version 0 can't be kept; start a new run from the same weights instead");
  if (CountPins(*ledger.tip().kept) >= kMaxPins) {
    return Refusal("{} versions are pinned, which is the limit; unpin one first", kMaxPins);
  }
  if (ledger.tip().kept->contains(version)) return CheckNotLost(version);
  const Result<proto::Manifest> maker = ledger.Read(ledger.IndexOf(version));
  if (!maker.ok()) return UntilRepaired(maker.error());
  if (maker->has_restore()) {
    return Refusal("version {} only restores version {}; name that one", version,
                   maker->restore().from());
  }
  if (held) return {};
  if (reports_.rebuilds_from() == UINT64_MAX || !reports_.Reach(version))
    return Error{ErrorCode::kUnavailable, "this hub is behind; `--region` asks another"};
  if (version >= reports_.rebuilds_from()) return {};
  // A recent restore holds on to its source's checkpoint.
  for (VersionNumber recent = reports_.rebuilds_from(); recent <= ledger.tip().restored_at;
       ++recent) {
    const Result<proto::Manifest> later = ledger.Read(ledger.IndexOf(recent));
    if (!later.ok()) return UntilRepaired(later.error());
    if (later->has_restore() && later->restore().from() == version) return {};
  }
  return Refusal("version {} is gone; `headwater history` lists those that are left", version);
}

Status HistoryDesk::CheckNotLost(VersionNumber version) const {
  if (!reports_.LostKept(version)) return {};
  const std::string cause = fmt::format("version {} is damaged or missing on this hub", version);
  if (std::ranges::count(context_.config.regions, false, &RegionConfig::removed) == 1)
    return Refusal("{}, and the run has no other", cause);
  return Error{ErrorCode::kUnavailable, cause + "; `--region` asks another"};
}

std::string HistoryDesk::Lacking() const {
  const LedgerTip& tip = context_.ledger.tip();
  for (const auto& [version, kept] : *tip.kept) {
    if (!tip.Protects(kept) || !reports_.LostKept(version)) continue;
    return fmt::format("it has yet to fetch {}, so replace no other disk. If no hub has it, {}",
                       NameKept(kept), HowToRelease(kept));
  }
  return "";
}

proto::Holdings HistoryDesk::Holdings() const {
  proto::Holdings holdings;
  holdings.set_first_recent(reports_.rebuilds_from());
  for (const auto& [version, kept] : *context_.ledger.tip().kept) {
    holdings.add_kept(version);
    if (reports_.LackKept(version)) holdings.add_lacking(version);
  }
  return holdings;
}

// The stripes learn of a granted pin with the same orders that end its errand.
void HistoryDesk::Describe(proto::Course& course) {
  std::erase_if(pending_, [this](const auto& each) {
    const Pending& pending = each.second;
    return StageOf(pending.order, context_.ledger) == proto::OrderState::SETTLED ||
           context_.now() - pending.asked_at >= kErrandLasts;
  });
  for (const auto& [key, pending] : pending_) *course.add_errands() = pending.errand;
  SettleDoubts();
  for (const auto& [version, doubt] : doubts_) {
    if (doubt.errand) *course.add_errands() = *doubt.errand;
  }
}

void HistoryDesk::Describe(proto::Report& report) const {
  reports_.DescribeKept(report);
  report.set_history(context_.config.history);
}

}  // namespace headwater
