// Work that a region takes before the ledger has granted its incarnation.
#include <gtest/gtest.h>

#include "base/convert.h"
#include "global/head/contributor.h"
#include "global/head/idle_region.h"

namespace headwater {
namespace {

// Its sites have been told that their updates belong to incarnation 1.
class PromisingRegion : public IdleRegion {
 public:
  [[nodiscard]] RegionView view() const override {
    RegionView view;
    view.held = true;
    view.promised = 1;
    if (has_work) view.open_base = 0;
    return view;
  }
  Move MoveOnto(const Layout& /*layout*/, const Version& /*version*/,
                std::uint64_t void_before) override {
    return void_before > 0 ? Move::kAnew : Move::kOn;
  }
  ClosedDelta Close(std::optional<Codec> /*codec*/) override {
    has_work = false;
    return {};
  }

  bool has_work = true;
};

// Once another process has had incarnation 1, its sites hear that those updates were lost.
TEST(EarlyWork, IsDroppedIfItsIncarnationWentToAnotherProcess) {
  constexpr std::uint64_t kNonce = 7;
  for (const std::vector<std::uint64_t>& nonces : {std::vector{kNonce}, {kNonce + 1, kNonce}}) {
    const ClusterConfig config{.regions = {{"a"}}};
    Ledger ledger;
    const auto append = [&](proto::Manifest& manifest) {
      manifest.set_index(ledger.size() + 1);
      *manifest.mutable_parent() = ToProto(ledger.head());
      ledger.Append(manifest);
    };
    proto::Manifest first;
    first.mutable_payload();
    *first.mutable_model() = ToProto(std::vector<TensorSpec>{{"w", {128}}});
    append(first);

    spdlog::logger log("unheard");
    const HeadContext context{config, 0, ledger, log, [] { return Instant(); }};
    PromisingRegion region;
    StripeOrders orders(context, {});
    StripeReports reports(1);
    Contributor contributor(context, kNonce, region, orders, reports);
    for (const std::uint64_t nonce : nonces) {
      proto::Manifest manifest;
      proto::Grant& grant = *manifest.add_grants();
      grant.set_incarnation(ledger.standing(0).incarnation + 1);
      grant.set_nonce(nonce);
      append(manifest);
      contributor.OnChosen(manifest);
    }
    contributor.Advance(/*has_leader=*/false, Version(), 0);
    EXPECT_EQ(region.has_work, nonces.size() == 1);
  }
}

}  // namespace
}  // namespace headwater
