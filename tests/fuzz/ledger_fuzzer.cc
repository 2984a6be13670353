// Whatever manifests a peer or a disk gives, those that the ledger admits read back unchanged.
#include "base/check.h"
#include "base/convert.h"
#include "ledger/ledger.h"
#include "proto/agreement.pb.h"

namespace headwater {
namespace {

void Offer(std::string bytes, Ledger& ledger) {
  // No fuzzer can guess a digest. Fields that are appended take the place of earlier ones.
  proto::Manifest place;
  place.set_index(ledger.size() + 1);
  *place.mutable_parent() = ToProto(ledger.head());
  bytes += place.SerializeAsString();
  const proto::Manifest manifest = ManifestOf(bytes);
  if (!ledger.Admits(manifest).ok()) return;
  ledger.Append(manifest, bytes);
  HW_CHECK(*ledger.ReadBytes(ledger.size()) == bytes);
  HW_CHECK(ledger.at(ledger.size()).SerializeAsString() == manifest.SerializeAsString());
  HW_CHECK(ledger.DigestAt(ledger.size()) == ledger.head());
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
  for (const auto& manifest : entries.manifests()) headwater::Offer(manifest, ledger);
  return 0;
}
