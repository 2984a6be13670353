#include <gtest/gtest.h>

#include <bitset>
#include <random>

#include "data/fronts.h"
#include "data/joint_fronts.h"
#include "data/order.h"
#include "data/trained.h"

namespace headwater::data {
namespace {

using Bits = std::bitset<200>;

Bits BitsOf(const Ranges& ranges) {
  Bits bits;
  for (std::size_t at = 0; at < bits.size(); ++at) bits[at] = ranges.Has(at);
  EXPECT_EQ(bits.count(), ranges.count());
  EXPECT_EQ((bits & ~(bits << 1)).count(), ranges.size());
  return bits;
}

Spans SomeSpans(std::mt19937_64& random) {
  Spans spans(random() % 12);
  for (Span& span : spans) {
    span.first = random() % 170;
    span.end = span.first + 1 + random() % 25;
  }
  return spans;
}

Order OrderOf(std::uint64_t size, std::uint64_t seed, std::uint64_t block = 1) {
  proto::DataSet set;
  set.set_size(size);
  set.set_seed(seed);
  set.set_block(block);
  return Order(set);
}

TEST(Ranges, AgreeWithSetsOfBits) {
  for (std::uint64_t seed = 0; seed < 2000; ++seed) {
    std::mt19937_64 random(seed);
    const Ranges one(SomeSpans(random));
    Ranges other(SomeSpans(random));
    const Bits either = BitsOf(one) | BitsOf(other);
    ASSERT_EQ(BitsOf(one.Within(other)), BitsOf(one) & BitsOf(other));
    ASSERT_EQ(BitsOf(one.Without(other)), BitsOf(one) & ~BitsOf(other));
    ASSERT_EQ(ReadDone(one, CodeDone(one, one.Within(other))), one.Within(other));
    other.Add(one);
    ASSERT_EQ(BitsOf(other), either);
    const std::uint64_t count = random() % 100;
    const Ranges highest = other.TakeHighest(count);
    ASSERT_EQ(highest.count(), std::min(count, either.count()));
    ASSERT_EQ(BitsOf(highest) ^ BitsOf(other), either);
    ASSERT_TRUE(highest.empty() || other.Within(Span{highest.begin()->first, kNoEnd}).empty());
  }
}

TEST(Ranges, TrainedPlacesKeepTheirRepeats) {
  for (std::uint64_t seed = 0; seed < 500; ++seed) {
    std::mt19937_64 random(seed);
    const Spans spans = SomeSpans(random);
    Trained trained;
    Add({{7, spans}}, trained.places);
    const Spans read = Decode(Encode(trained).at(0).places());
    ASSERT_EQ(CountOf(read), CountOf(spans));
    ASSERT_EQ(Ranges(read), Ranges(spans));
  }
}

TEST(Ranges, AMalformedListEndsEarly) {
  for (const auto& rest :
       std::vector<std::vector<std::int64_t>>{{3}, {3, 0}, {-99, 1}, {1, INT64_MAX}}) {
    Coded coded = Encode(Spans{{1, 2}});
    coded.Add(rest.begin(), rest.end());
    EXPECT_EQ(Decode(coded), (Spans{{1, 2}}));
  }
}

TEST(Fronts, OneOddSiteDoesNotCostTheOthersTheirFewBits) {
  Ranges lease;
  Ranges done;
  for (std::uint64_t site = 0; site < 100; ++site) {
    const std::uint64_t first = 9'000'000'000 + site * 1'000'003;
    lease.Add(Span{first, first + 500'000});
    done.Add(Span{first, first + 512 * (5 + site % 3) + (site == 40 ? 1 : 0)});
  }
  EXPECT_LT(CodeDone(lease, done).ByteSizeLong(), 60U);
  EXPECT_EQ(ReadDone(lease, CodeDone(lease, done)), done);
}

// Twelve sites have made some steps. Each set has a rate of its own, and a few ranges stand still.
struct MixedDelta {
  explicit MixedDelta(std::mt19937_64& random) {
    std::vector<std::uint64_t> steps(12);
    for (std::uint64_t& each : steps) each = 1 + random() % 7;
    for (std::uint32_t set = 30; set > 3; set -= 1 + random() % 3) {
      const std::uint64_t tenths = random() % (std::uint64_t{1} << random() % 16);
      std::uint64_t first = 0;
      for (const std::uint64_t each : steps) {
        first += 1'000'000;
        leases[set].Add(Span{first, first + 500'000});
        const std::uint64_t from = first + (random() % 50 == 0 ? 9 : 0);
        done[set].Add(Span{from, from + (each * tenths + random() % 10) / 10});
      }
      proto::DataDone& coded = *samples.Add() = CodeDone(leases[set], done[set]);
      coded.set_set(set);
      if (set % 7 == 0) *coded.mutable_repeats() = Encode(Spans{{0, set}});
    }
  }

  std::map<std::uint32_t, Ranges> leases;
  std::map<std::uint32_t, Ranges> done;
  Samples samples;
};

TEST(Fronts, ThoseOfAMixtureAreJoinedAndReadBackExactly) {
  for (std::uint64_t seed = 0; seed < 500; ++seed) {
    std::mt19937_64 random(seed);
    const MixedDelta delta(random);
    const Samples joint = JoinFronts(delta.samples);
    ASSERT_TRUE(std::ranges::all_of(joint, [](const auto& each) { return each.width() == 0; }));
    std::map<std::uint32_t, Ranges> read;
    for (const proto::DataDone& done : SplitFronts(joint)) {
      ASSERT_TRUE(read.emplace(done.set(), ReadDone(delta.leases.at(done.set()), done)).second);
      ASSERT_EQ(CountOf(Decode(done.repeats())), done.set() % 7 == 0 ? done.set() : 0);
    }
    ASSERT_EQ(read, delta.done);
  }
}

TEST(Fronts, AnyJointBytesGiveOnlyPlacesOfTheLease) {
  const Ranges lease(Spans{{10, 20}, {50, 90}});
  for (std::uint64_t seed = 0; seed < 2000; ++seed) {
    std::mt19937_64 random(seed);
    Samples joint;
    std::string& bytes = *joint.Add()->mutable_fronts();
    bytes.resize(1 + random() % 40);
    for (char& byte : bytes) byte = static_cast<char>(random() % 3 == 0 ? 0 : random());
    for (const proto::DataDone& done : SplitFronts(joint)) {
      ASSERT_TRUE(ReadDone(lease, done).Without(lease).empty());
    }
  }
}

TEST(Order, EachPassHasEachSampleOnceAndKeepsBlocksWhole) {
  for (const std::uint64_t size : {1, 2, 3, 63, 64, 65, 1000, 4097}) {
    for (const std::uint64_t block : {1, 7, 5000}) {
      const Order order = OrderOf(size, size, block);
      for (std::uint64_t place = 0; place < 3 * size; ++place) {
        const std::uint64_t sample = order.SampleAt(place);
        ASSERT_LT(sample, size);
        ASSERT_EQ(order.PlaceOf(place / size, sample), place);
        ASSERT_EQ(sample % block, place % size % block);
      }
    }
  }
}

TEST(Order, NeighboursAreSpreadEvenlyOverAHugeSet) {
  constexpr std::uint64_t kSize = 10'000'000'000;
  const Order order = OrderOf(kSize, 0);
  std::vector<double> pairs(100);
  for (std::uint64_t place = 0; place < 200'000; place += 2) {
    ++pairs[order.SampleAt(place) * 10 / kSize * 10 + order.SampleAt(place + 1) * 10 / kSize];
  }
  double chi_square = 0;
  for (const double count : pairs) chi_square += (count - 1000) * (count - 1000) / 1000;
  EXPECT_LT(chi_square, 149);  // A true shuffle passes 999 times in 1,000.
}

// Stored ledgers name their samples by it.
TEST(Order, NeverChanges) {
  EXPECT_EQ(OrderOf(10'000'000'000, 1).SampleAt(0), 5851095603U);
  EXPECT_EQ(OrderOf(10'000'000'000, 1).SampleAt(10'000'000'000), 9481173378U);
  EXPECT_EQ(OrderOf(50, 2, 3).SampleAt(7), 13U);
}

}  // namespace
}  // namespace headwater::data
