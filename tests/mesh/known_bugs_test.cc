// The open bugs of the links between hubs. A test moves to its subject's file with its fix.
#include <gtest/gtest.h>

#include "global/head/bulk_message.h"
#include "main/known_bug.h"
#include "mesh/outbox.h"
#include "mesh/path_judge.h"

namespace headwater {
namespace {

using namespace std::chrono_literals;

TEST(ThinLinks, KnownBugOldEntriesGetATurnAmongFetchedShards) {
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
  KnownBug([&] { EXPECT_TRUE(sent); });
}

TEST(ThinLinks, KnownBugAPathThatTricklesWithoutLossIsGivenUp) {
  PathJudge judge;
  Instant now{1h};
  const WireUse use{.stream_bytes_out = 100, .acknowledged_bytes = 100, .unsent_bytes = 1'000'000};
  for (int poll = 0; poll < 600; ++poll) judge.Note(use, 100ms, now += 100ms);
  KnownBug([&] { EXPECT_TRUE(judge.lossy(now)); });
}

}  // namespace
}  // namespace headwater
