// Files of any records, with valid checksums and then any tail, open the same way twice.
#include <spdlog/spdlog.h>

#include <array>

#include "base/check.h"
#include "store/fake_disk.h"
#include "store/records.h"
#include "store/store.h"

namespace headwater {
namespace {

// Each record of the input is a byte for its file, a signed tag, a length and a body.
std::map<Path, Bytes> FilesOf(ByteView input) {
  const Path payload = Path("/data/payloads") / (Digest().Hex() + ".sealed");
  const std::array<std::pair<Path, FileKind>, 3> kinds{
      {{Path("/data") / kLedgerFile, kLedgerKind},
       {Path("/data") / kAcceptorFile, kAcceptorKind},
       {payload, PayloadFileKind(payload)}}};
  std::map<Path, Bytes> files{{kinds[0].first, FileStart(kLedgerKind, {"run", "north"})}};
  while (input.size() >= 3) {
    const auto& [path, kind] = kinds.at(static_cast<std::size_t>(input[0]) % kinds.size());
    Bytes& file = files.try_emplace(path, Preamble(kind)).first->second;
    const auto size = static_cast<std::size_t>(input[2]);
    if (3 + size > input.size()) {
      file.insert(file.end(), input.begin(), input.end());
      break;
    }
    AppendRecord(kind, static_cast<std::int8_t>(input[1]), input.subspan(3, size), file);
    input = input.subspan(3 + size);
  }
  return files;
}

void OpenTwice(ByteView input) {
  FakeDisk disk;
  disk.Restore("/data", FilesOf(input));
  const auto first = Store::Open("/data", "/runtime", {"run", "north", "north"}, disk);
  if (!first.ok()) return;
  const JournalContents before = (*first)->TakeContents();
  disk.LosePower();
  const auto second = *Store::Open("/data", "/runtime", {"run", "north", "north"}, disk);
  const JournalContents after = second->TakeContents();
  HW_CHECK(after.trust == before.trust && after.manifests == before.manifests);
  for (const StoredPayload& stored : second->payloads().List()) {
    for (std::uint32_t shard = 0; shard < stored.id.shards; ++shard) {
      HW_CHECK(!stored.present[shard] || second->payloads().Get(stored.id.name, shard).ok());
    }
  }
}

}  // namespace
}  // namespace headwater

extern "C" int LLVMFuzzerTestOneInput(const std::byte* data, std::size_t size) {
  spdlog::set_level(spdlog::level::off);
  headwater::OpenTwice({data, size});
  return 0;
}
