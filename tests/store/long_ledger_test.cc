// What a long run's ledger costs.
#include "main/known_bug.h"
#include "store/fixture.h"

namespace headwater {
namespace {

TEST_F(StoreTest, KnownBugAStartReadsOnlyPartOfALongLedger) {
  Populate();
  store_->journal().AppendManifests(Manifests(50'000));
  std::uint64_t read = 0;
  disk_.read_fails = [&](const Path& /*path*/, std::uint64_t /*offset*/, std::uint64_t bytes) {
    read += bytes;
    return false;
  };
  Restart();
  KnownBug([&] { EXPECT_LT(read, disk_.bytes(kData / kLedgerFile).size() / 2); });
}

}  // namespace
}  // namespace headwater
