#include "mesh/turns.h"

#include <gtest/gtest.h>

#include <random>

#include "global/head/bulk_message.h"
#include "mesh/outbox.h"

namespace headwater {
namespace {

using namespace std::chrono_literals;

TEST(Turns, OldEntriesGetATurnAmongFetchedShards) {
  Routes routes(0, 2);
  routes.SetDirect(1, 100ms);
  PeerOutbox outbox(0, routes, 2, 10'000'000);
  const auto add = [&](const Parcel& parcel) {
    outbox.Add({.target = 1,
                .priority = wire::CATCH_UP,
                .order = parcel.order,
                .header = parcel.header,
                .body = parcel.body},
               {});
  };
  proto::HubMessage old_entries;
  old_entries.mutable_agreement()->mutable_entries()->set_stored_from(1);
  add(BulkParcel(old_entries));
  bool sent = false;
  for (std::uint64_t version = 1; version < 1000; ++version) {
    proto::ParcelHeader header;
    header.mutable_payload()->set_version(version);
    add({.header = header.SerializeAsString(),
         .body = MakeBlob(Bytes(10, std::byte{})),
         .order = version});
    const auto next = outbox.Next([](RegionId, bool) { return std::uint64_t{1000}; }, {});
    sent |= IsBulkMessage(next.value().chunk.header());
  }
  EXPECT_TRUE(sent);
}

TEST(Turns, WaitingCargoesGetEqualBytesWhateverTheirSizesAndTargets) {
  constexpr std::uint64_t kChunk = 1000;
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    std::mt19937_64 random(seed);
    Routes routes(0, 3);
    for (const RegionId peer : {1, 2}) routes.SetDirect(peer, 100ms);
    PeerOutbox outbox(0, routes, 3, 10'000'000);
    std::uint64_t parcels = 0;
    for (const Cargo cargo : kCargoes) {
      const std::uint64_t size = 500 + random() % 30'000;
      for (std::uint64_t added = 0; added < 50 * kChunk; added += size) {
        ASSERT_TRUE(outbox.Add({.target = static_cast<std::uint32_t>(1 + random() % 2),
                                .priority = wire::CATCH_UP,
                                .order = FirstOrderOf(cargo) + random() % 100,
                                .header = std::to_string(++parcels),
                                .body = MakeBlob(Bytes(size, static_cast<std::byte>(cargo)))},
                               {}));
      }
    }
    std::array<std::uint64_t, kCargoes.size()> sent{};
    while (std::ranges::max(sent) < 40 * kChunk) {
      const Outgoing next = outbox.Next([](RegionId, bool) { return kChunk; }, {}).value();
      sent.at(static_cast<std::size_t>(next.body[0])) += next.body.size();
      ASSERT_LT(std::ranges::max(sent) - std::ranges::min(sent), 2 * kChunk) << seed;
    }
  }
}

}  // namespace
}  // namespace headwater
