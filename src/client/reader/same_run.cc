#include "client/reader/same_run.h"

#include <fmt/format.h>

#include "base/digest.h"
#include "base/try.h"

namespace headwater {

Status SameRun::Check(HubChannel& hub) {
  proto::Question question;
  question.mutable_entries()->set_first_index(1);
  question.mutable_entries()->set_most(1);
  const auto answer = hub.Ask(question, proto::Answer::kEntries);
  HW_TRY(answer);
  if (answer->entries().manifests().empty()) {
    if (!first_entry_) return {};
    return Error{ErrorCode::kUnavailable, "the hub's ledger is empty"};
  }
  const Digest found = DigestOf(AsBytes(answer->entries().manifests(0)));
  if (!first_entry_) first_entry_ = found;
  if (first_entry_ == found) return {};
  return Error{ErrorCode::kRefused,
               fmt::format("the hub at {} now has another run, as after `init --from-backup`. To "
                           "read that run, start this reader again",
                           hub.address())};
}

}  // namespace headwater
