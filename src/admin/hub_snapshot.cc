#include "admin/hub_snapshot.h"

namespace headwater {

std::optional<Ledger> AskSnapshot(HubChannel& hub) {
  JournalContents contents;
  for (proto::Question question;;) {
    question.set_snapshot(contents.snapshot.bytes.size());
    const auto answer = hub.Ask(question, proto::Answer::kSnapshot);
    if (!answer.ok()) return std::nullopt;
    const proto::Answer::Snapshot& part = answer->snapshot();
    // A new connection may bring a later one.
    if (question.snapshot() > 0 && part.index() != contents.snapshot.index) return std::nullopt;
    contents.snapshot.index = part.index();
    if (part.bytes().empty()) break;
    contents.snapshot.bytes += part.bytes();
  }
  Ledger ledger;
  if (contents.snapshot.index == 0 || !ledger.Resume(contents).ok()) return std::nullopt;
  return ledger;
}

}  // namespace headwater
