#include "client/site/stock.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "client/site/mixture.h"
#include "data/order.h"

namespace headwater {
namespace {

using Samples = std::set<std::pair<std::size_t, std::uint64_t>>;  // Each is a set and an index.

// The only site of a run. Its hub refuses each update that has a bad sample.
class LoneSite {
 public:
  LoneSite(const std::vector<std::uint64_t>& sizes, std::uint64_t seed, Samples bad = {})
      : bad_(std::move(bad)) {
    stock.OnConnected(true);
    for (const std::uint64_t size : sizes) {
      const DataSet set{.name = std::to_string(mixtures.size()), .size = size, .seed = seed};
      mixtures.push_back(*Mixture::Open({.sets = {set}, .batch = 4}, stock));
    }
    Deal();
  }

  // As a loop's iterator does, it waits for the set's end. A batch of kEnding means a stall.
  Batch Next(std::size_t set) {
    for (int polls = 0;; ++polls) {
      Batch batch = mixtures[set].Take(stock, 0);
      if (batch.supply == Supply::kReady || batch.supply == Supply::kDone || polls == 20)
        return batch;
      if (batch.supply == Supply::kEnding) Send();
    }
  }

  void Name(std::size_t set, std::uint64_t batch, std::span<const DataSample> samples) {
    stock.UsePlaces(batch, mixtures[set].PlacesOf(samples));
    for (const DataSample& each : samples) is_spoiled_ |= bad_.contains({set, each.index});
  }

  void Step() {
    stock.OnStep(/*has_tokens=*/true);
    has_work_ = true;
  }

  void Send() {
    if (std::exchange(has_work_, false)) {
      const auto trained = stock.OnSeal(++updates_);
      const bool is_applied = !std::exchange(is_spoiled_, false);
      if (!is_applied) {
        stock.OnSpoiled(updates_);
        stock.OnWorkDropped();
      }
      for (const proto::Trained& each : trained) {
        if (is_applied) books_[each.key()].done.Add(data::Ranges(each.places()));
      }
      stock.OnFate(updates_, updates_, is_applied);
    }
    Deal();
  }

  [[nodiscard]] Samples Failed() const {
    Samples failed;
    for (std::size_t set = 0; set < mixtures.size(); ++set) {
      const Books& books = books_.at(mixtures[set].Keys()[0]);
      for (const data::Span& span : data::Ranges(books.claim.failed())) {
        for (std::uint64_t place = span.first; place < span.end; ++place)
          failed.emplace(set, data::Order(books.set).SampleAt(place));
      }
    }
    return failed;
  }

  Stock stock{1};
  std::vector<Mixture> mixtures;

 private:
  struct Books {
    proto::DataSet set;
    proto::DataClaim::Set claim;
    data::Ranges done;
  };

  // Hands out all that is neither done nor claimed.
  void Deal() {
    const proto::DataClaim claim = stock.Claim().value_or(proto::DataClaim());
    for (const proto::DataClaim::Set& each : claim.sets()) {
      if (each.has_set()) books_[each.key()].set = each.set();
      books_[each.key()].claim = each;
    }
    for (const auto& [key, books] : books_) {
      data::Ranges open = data::Ranges(data::Span{0, books.set.size()}).Without(books.done);
      open.Remove(data::Ranges(books.claim.failed()));
      proto::DataAllotment allotment;
      allotment.set_key(key);
      *allotment.mutable_terms()->mutable_set() = books.set;
      allotment.mutable_terms()->set_ending(true);
      allotment.mutable_terms()->set_is_over(open.empty());
      open.Remove(data::Ranges(books.claim.unused()));
      *allotment.mutable_added() = data::Encode(open.Without(data::Ranges(books.claim.used())));
      stock.OnAllotment(allotment);
    }
  }

  Samples bad_;
  std::map<std::uint64_t, Books> books_;
  std::uint64_t updates_ = 0;
  bool has_work_ = false;
  bool is_spoiled_ = false;
};

// Each step has a batch of each set that isn't over. It ends with the first `ending` sets.
testing::AssertionResult TrainInStep(LoneSite& site, std::size_t ending, std::mt19937& random) {
  for (int step = 0; step < 2000; ++step) {
    bool goes_on = false;
    std::vector<Batch> batches;
    for (std::size_t set = 0; set < site.mixtures.size() && (set < ending || goes_on); ++set) {
      batches.push_back(site.Next(set));
      if (batches.back().supply == Supply::kEnding) return testing::AssertionFailure() << "stalls";
      goes_on |= batches.back().id != 0;
    }
    if (!goes_on) return testing::AssertionSuccess();
    for (std::size_t set = 0; set < batches.size(); ++set)
      site.Name(set, batches[set].id, batches[set].samples);
    site.Step();
    if (random() % 3 == 0) site.Send();
  }
  return testing::AssertionFailure() << "never ends";
}

TEST(Stock, TheSearchInZippedSetsEndsAndFailsOnlyBadSamples) {
  for (unsigned seed = 0; seed < 1000; ++seed) {
    std::mt19937 random(seed);
    std::vector<std::uint64_t> sizes(2 + seed % 2);
    for (std::uint64_t& size : sizes) size = 12 + random() % 40;
    const std::size_t ending = sizes.size() - (seed % 3 == 0 ? 1 : 0);
    if (ending < sizes.size()) sizes.back() = 100'000;
    Samples bad;
    for (std::uint64_t left = 1 + random() % 3; left > 0; --left) {
      const std::size_t set = random() % ending;
      bad.emplace(set, random() % sizes[set]);
    }
    LoneSite site(sizes, seed, bad);
    EXPECT_TRUE(TrainInStep(site, ending, random)) << seed;
    EXPECT_EQ(site.Failed(), bad) << seed;
  }
}

TEST(Stock, TheRestOfABatchThatAStepHasUsedInPartComesAgain) {
  LoneSite site({4}, 1);
  const Batch first = site.Next(0);
  site.Name(0, first.id, std::span(first.samples).first(3));
  site.Step();
  site.mixtures[0].GiveBack(site.stock, first.id);
  const Batch rest = site.Next(0);
  ASSERT_EQ(rest.samples.size(), 1U);
  EXPECT_EQ(rest.samples[0].index, first.samples[3].index);
}

TEST(Stock, SamplesThatAreNamedAfterTheirBatchWasGivenBackDoNotComeAgain) {
  LoneSite site({4}, 1);
  const Batch late = site.Next(0);
  site.mixtures[0].GiveBack(site.stock, late.id);
  site.Name(0, late.id, late.samples);
  site.Step();
  EXPECT_EQ(site.Next(0).supply, Supply::kDone);
}

}  // namespace
}  // namespace headwater
