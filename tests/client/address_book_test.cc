#include "client/dial/address_book.h"

#include <gmock/gmock.h>

#include <map>

namespace headwater {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

constexpr Instant kStart = Instant() + 1h;

TEST(AddressBook, TakesAListAndNamesABadPart) {
  EXPECT_EQ(AddressBook::Parse("a:1, [::1]:2 ,a:1")->size(), 2);
  EXPECT_THAT(AddressBook::Parse("a:1,b").error().message, HasSubstr("'b' is not an address"));
  EXPECT_FALSE(AddressBook::Parse("a:1,").ok());
  EXPECT_FALSE(AddressBook::Parse("").ok());
  EXPECT_THAT(AddressBook::Parse(std::string(1 << 20, ',')).error().message, HasSubstr("at most"));
}

TEST(AddressBook, ASilentAddressHoldsUpTheNextOnlyBriefly) {
  AddressBook book = *AddressBook::Parse("a:1,b:1,c:1");
  EXPECT_EQ(book.Begin(kStart), "a:1");
  EXPECT_EQ(book.Begin(kStart + 249ms), std::nullopt);
  EXPECT_EQ(book.Begin(kStart + 250ms), "b:1");
  book.End("b:1", kStart + 251ms);
  EXPECT_EQ(book.Begin(kStart + 251ms), "c:1");
  book.End("c:1", kStart + 252ms);
  EXPECT_EQ(book.due(), kStart + 451ms);
  EXPECT_EQ(book.Begin(kStart + 451ms), "b:1");
}

TEST(AddressBook, AGivenAddressStandsForTheMachineThatAnswersThere) {
  AddressBook book = *AddressBook::Parse("gate:1,gate:2,c:1");
  book.Learn("b:1");
  EXPECT_EQ(book.WayTo("b:1"), std::nullopt);
  EXPECT_EQ(book.WayTo("c:1"), "c:1");

  book.Identify("gate:2", "b:1");
  book.Learn("b:1");
  EXPECT_EQ(book.size(), 3);
  EXPECT_THAT(book.Unidentified(), testing::ElementsAre("gate:1", "c:1"));
  book.FavourMachine("b:1");
  EXPECT_EQ(book.Begin(kStart), "gate:2");

  book.Identify("gate:2", "a:1");
  book.Identify("c:1", "d:1");
  EXPECT_EQ(book.WayTo("a:1"), "gate:2");
  EXPECT_EQ(book.WayTo("b:1"), std::nullopt);
  EXPECT_EQ(book.WayTo("c:1"), std::nullopt);
}

// How often it dials each address in that time, if all refuse at once.
std::map<std::string, int> DialsIn(AddressBook& book, Instant from, Instant to) {
  std::map<std::string, int> dials;
  for (Instant now = std::max(from, book.due()); now < to; now = std::max(now, book.due())) {
    const std::string address = book.Begin(now).value();
    ++dials[address];
    book.End(address, now);
  }
  return dials;
}

TEST(AddressBook, MoreAddressesMeanNoMoreDials) {
  AddressBook book = *AddressBook::Parse("head:1");
  for (int port = 1; port <= 20; ++port) book.Learn("other:" + std::to_string(port));
  const std::map<std::string, int> dials = DialsIn(book, kStart, kStart + 10s);
  EXPECT_EQ(dials.size(), 21);
  for (const auto& [address, count] : dials) EXPECT_EQ(count, address == "head:1" ? 35 : 3);
}

TEST(AddressBook, BacksOffToADialASecondUntilTheHubIsFound) {
  AddressBook book = *AddressBook::Parse("head:1");
  DialsIn(book, kStart, kStart + 1min);
  EXPECT_EQ(DialsIn(book, kStart + 1min, kStart + 2min).at("head:1"), 60);
  book.Stagger(1);
  EXPECT_EQ(DialsIn(book, kStart + 2min, kStart + 3min).at("head:1"), 120);
  book.Restart();
  EXPECT_EQ(DialsIn(book, kStart + 3min, kStart + 3min + 1s).at("head:1"), 10);
}

TEST(AddressBook, AHubCanNeitherFloodItNorPassForTheUser) {
  AddressBook book = *AddressBook::Parse("a:1");
  book.Favour("nonsense");
  book.Favour("b:1");
  for (int port = 1; port < 2000; ++port) book.Learn("c:" + std::to_string(port));
  EXPECT_EQ(book.size(), AddressBook::kMaxAddresses);
  EXPECT_EQ(book.Begin(kStart), "b:1");
  EXPECT_TRUE(book.given("a:1"));
  EXPECT_FALSE(book.given("b:1"));
}

}  // namespace
}  // namespace headwater
