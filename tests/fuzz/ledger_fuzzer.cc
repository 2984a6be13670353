// Whatever manifests a peer or a disk gives, those that the ledger admits read back unchanged.
#include "base/check.h"
#include "base/convert.h"
#include "ledger/ledger.h"
#include "proto/agreement.pb.h"

namespace headwater {
namespace {

void Offer(proto::Manifest& manifest, Ledger& ledger) {
  // No fuzzer can guess a digest.
  manifest.set_index(ledger.size() + 1);
  *manifest.mutable_parent() = ToProto(ledger.head());
  if (!ledger.Admits(manifest).ok()) return;
  ledger.Append(manifest);
  HW_CHECK(DigestOf(ledger.at(ledger.size())) == ledger.head());
  for (const proto::Judgement& judgement : manifest.judgements()) {
    HW_CHECK(ledger.Lookup(FromProto(judgement.delta())) ==
             (judgement.applied() ? Verdict::kApplied : Verdict::kRefusedStale));
  }
}

}  // namespace
}  // namespace headwater

extern "C" int LLVMFuzzerTestOneInput(const std::byte* data, std::size_t size) {
  const google::protobuf::LogSilencer quiet;
  headwater::proto::AgreementMessage::Entries entries;
  if (!entries.ParseFromArray(data, static_cast<int>(size))) return 0;
  headwater::Ledger ledger;
  for (auto& manifest : *entries.mutable_manifests()) headwater::Offer(manifest, ledger);
  return 0;
}
