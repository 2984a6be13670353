#include "global/head/history_desk.h"

#include <fmt/format.h>

#include "base/convert.h"
#include "base/try.h"
#include "global/leader/history.h"

namespace headwater {
namespace {

constexpr Duration kWishLasts = std::chrono::seconds(2);

template <typename... Parts>
Error Refusal(fmt::format_string<Parts...> text, Parts&&... parts) {
  return {ErrorCode::kRefused, fmt::format(text, std::forward<Parts>(parts)...)};
}

}  // namespace

Result<proto::History> HistoryDesk::List() const {
  const Ledger& ledger = context_.ledger;
  proto::History history;
  for (const auto& [version, kept] : *ledger.tip().kept) {
    const Result<proto::Manifest> manifest = ledger.Read(ledger.IndexOf(version));
    HW_TRY(manifest);
    proto::History::Entry& entry = *history.add_entries();
    entry.mutable_version()->set_number(version);
    if (const auto digest = ledger.Attested(version))
      *entry.mutable_version()->mutable_digest() = ToProto(*digest);
    *entry.mutable_progress() = ToProto(ledger.ProgressAt(version));
    entry.set_time_s(manifest->time_s());
    entry.set_pinned(kept.pinned());
    entry.set_stored(IsStored(kept, context_.config.stripes));
    entry.set_here(!reports_.LackKept(version));
    entry.set_bytes(kept.payload().bytes());
  }
  history.set_first_recent(std::min(reports_.rebuilds_from(), ledger.version().value()));
  *history.mutable_progress() = ToProto(ledger.ProgressAt(ledger.version().value()));
  return history;
}

Status HistoryDesk::Ask(const proto::Wish& wish) {
  if (Granted(wish, context_.ledger.tip())) return {};
  HW_TRY(Check(wish));
  wish_ = wish;
  wished_until_ = context_.now() + kWishLasts;
  return {};
}

Status HistoryDesk::Check(const proto::Wish& wish) const {
  const VersionNumber version = wish.version();
  if (wish.kind() == proto::Wish::PIN) return CheckPin(version);
  if (wish.kind() == proto::Wish::UNPIN) return {};
  const KeptVersions& kept = *context_.ledger.tip().kept;
  if (!kept.contains(version)) {
    return Refusal(
        "version {} is not kept; `headwater history` lists those that are, and those that can "
        "still be pinned",
        version);
  }
  // Versions stop until a majority holds it, so there must be a hub to fetch it from.
  if (IsStored(kept.at(version), context_.config.stripes) && !reports_.LackKept(version)) return {};
  return Error{ErrorCode::kUnavailable, fmt::format("version {} is still being stored", version)};
}

Status HistoryDesk::CheckPin(VersionNumber version) const {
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
  if (ledger.tip().kept->contains(version)) return {};
  if (const Restore restore = ledger.ProgressAt(version).restore; restore.version == version) {
    return Refusal("version {} only restores version {}; name that one", version, restore.from);
  }
  if (reports_.rebuilds_from() == UINT64_MAX)
    return Error{ErrorCode::kUnavailable, "the hub is fetching the newest version"};
  if (version >= reports_.rebuilds_from()) return {};
  return Refusal("version {} is gone; `headwater history` lists those that are left", version);
}

void HistoryDesk::Describe(proto::Report& report) const {
  reports_.DescribeKept(report);
  if (context_.now() < wished_until_ && !Granted(wish_, context_.ledger.tip()))
    *report.mutable_wish() = wish_;
}

}  // namespace headwater
