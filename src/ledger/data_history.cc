#include "ledger/data_history.h"

#include <fmt/format.h>

#include <deque>

#include "base/try.h"

namespace headwater {
namespace {

// These keep an answer within a frame, and the hub's thread free for its other work.
constexpr std::size_t kMostAnswerBytes = std::size_t{512} << 10;
constexpr std::uint64_t kMostAnswerEntries = 512;

Result<proto::DataAnswer> RowsOf(const Ledger& ledger, VersionNumber first, VersionNumber last) {
  const std::uint64_t first_index = ledger.IndexOf(first);
  Result<data::Positions> positions = PositionsAt(ledger, first_index - 1);
  HW_TRY(positions);
  proto::DataAnswer answer;
  std::size_t bytes = 0;
  for (std::uint64_t index = first_index; index <= ledger.IndexOf(last); ++index) {
    const Result<proto::Manifest> manifest = ledger.Read(index);
    HW_TRY(manifest);
    positions->Follow(*manifest, [&](const proto::Judgement& judgement, const proto::DataDone& done,
                                     const data::Ranges& places) {
      proto::DataAnswer::Row& row = *answer.add_rows();
      row.set_version(manifest->version());
      *row.mutable_delta() = judgement.delta();
      if (judgement.has_cutback()) *row.mutable_cutback() = judgement.cutback();
      row.set_set(done.set());
      *row.mutable_places() = data::Encode(places);
      *row.mutable_repeats() = done.repeats();
      *row.mutable_parts() = done.parts();
      *row.mutable_doubted() = done.doubted();
      *row.mutable_earlier() = done.earlier();
      bytes += row.ByteSizeLong();
    });
    if (manifest->has_restore()) {
      proto::DataAnswer::Row& row = *answer.add_rows();
      row.set_version(manifest->version());
      row.set_restored_from(manifest->restore().from());
    }
    if (!manifest->has_payload()) continue;
    answer.set_last_version(manifest->version());
    if (bytes > kMostAnswerBytes || index - first_index >= kMostAnswerEntries) break;
  }
  *answer.mutable_state() = positions->State();
  return answer;
}

}  // namespace

Result<data::Positions> PositionsAt(const Ledger& ledger, LedgerIndex index) {
  std::deque<proto::Manifest> manifests;
  data::Positions positions;
  std::deque<std::string_view> slices;
  for (std::uint64_t at = index, plain = 0; at > 0 && plain < data::kWholeEvery; --at) {
    Result<proto::Manifest> manifest = ledger.Read(at);
    HW_TRY(manifest);
    const proto::DataEntry& entry = manifests.emplace_front(*std::move(manifest)).data();
    if (entry.has_whole()) break;
    plain = entry.slice().empty() ? plain + 1 : 0;
    if (slices.empty() && !entry.ends_slices()) continue;
    slices.emplace_front(entry.slice());
    if (!entry.begins_slices()) continue;
    proto::DataState state;
    if (!state.ParseFromString(fmt::to_string(fmt::join(slices, ""))))
      return Error{ErrorCode::kCorrupt,
                   fmt::format("the data's state from entry {} is malformed", at)};
    positions = data::Positions(state);
    break;
  }
  for (const proto::Manifest& manifest : manifests) positions.Follow(manifest);
  return positions;
}

Result<proto::DataAnswer> AnswerOf(const Ledger& ledger, const proto::DataQuery& query) {
  const std::uint64_t newest = ledger.version().value();
  const std::uint64_t last = query.has_last_version() ? query.last_version() : newest;
  if (const std::uint64_t highest = std::max(last, query.first_version()); highest > newest) {
    return Error{ErrorCode::kRefused,
                 fmt::format("this hub has no version {} yet; its newest is {}", highest, newest)};
  }
  if (query.first_version() > last) {
    return Error{ErrorCode::kInvalid,
                 fmt::format("version {} comes after version {}", query.first_version(), last)};
  }
  if (query.has_first_version()) return RowsOf(ledger, query.first_version(), last);
  const Result<data::Positions> positions =
      query.has_last_version() ? PositionsAt(ledger, ledger.IndexOf(last)) : ledger.positions();
  HW_TRY(positions);
  proto::DataAnswer answer;
  *answer.mutable_state() = positions->State();
  answer.set_last_version(last);
  return answer;
}

}  // namespace headwater
