#include "region/head/model_feed.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace headwater::regional {
namespace {

using testing::ElementsAre;

constexpr std::uint64_t kNonce = 5;

TEST(ModelFeed, MembersAreRepeatedOnlyAfterAChange) {
  ModelFeed feed;
  feed.Publish({.label = {.hub_nonce = kNonce, .round = 1}}, {});
  feed.Subscribe(1, {.held = RegionalLabel{.hub_nonce = kNonce, .round = 1}});
  std::vector<int> names;  // For each model.
  for (const std::vector<std::string>& members :
       {std::vector<std::string>{"a", "b"}, {"a", "b"}, {"a"}}) {
    feed.Publish({.label = {.hub_nonce = kNonce, .round = feed.round() + 1}, .difference = true},
                 members);
    for (const ModelFeed::Transfer& transfer : feed.Advance().transfers) {
      names.push_back(transfer.header.members_size());
      EXPECT_EQ(transfer.header.same_members(), transfer.header.members().empty());
      feed.Sent(transfer.connection);
    }
  }
  EXPECT_THAT(names, ElementsAre(2, 0, 1));
}

}  // namespace
}  // namespace headwater::regional
