#include "region/stripe/decay_book.h"

#include <gtest/gtest.h>

#include <random>

namespace headwater::regional {
namespace {

// Two tensors of one value. Both begin at 1 and get the same work, and only the second decays.
struct Delta {
  Delta() {
    book.Reset(*Layout::Of({{.name = "kept", .shape = {1}}, {.name = "w", .shape = {1}}}));
  }

  void Round(float work, float decay, float gain) {
    const std::vector<float> taken = book.Take(std::vector{0.0F, decay}, gain);
    for (std::size_t at = 0; at < taken.size(); ++at) {
      const float step = work - taken[at] * regional[at];
      progress[at] += step;
      regional[at] += step;
    }
  }

  DecayBook book;
  std::vector<float> progress{0, 0};
  std::vector<float> regional{1, 1};
};

TEST(DecayBook, ADeltaEndsAsIfItsRoundsHadKnownItsGain) {
  for (std::uint32_t seed = 0; seed < 200; ++seed) {
    std::mt19937 random(seed);
    const auto between = [&](float least, float most) {
      return std::uniform_real_distribution(least, most)(random);
    };
    const float usual = between(1.3F, 2.7F);
    const float gain = seed % 2 == 0 ? usual : 1;
    const float decay = std::pow(10.0F, between(-4, -2));
    const float work = between(-0.5F, 2) * decay;
    const float noticed_at = between(20, 60);
    Delta guessed;
    Delta known;
    for (int round = 0; round < 200; ++round) {
      guessed.Round(work, decay, static_cast<float>(round) < noticed_at ? usual : 1);
      known.Round(work, decay, gain);
    }
    Correct(guessed.book.CorrectionsFor(gain), 0, guessed.progress, guessed.regional);
    EXPECT_EQ(guessed.progress[0], known.progress[0]);
    // What is left is of the second order.
    EXPECT_NEAR(guessed.progress[1], known.progress[1], 0.25 * std::pow(200 * decay, 2) + 1e-5)
        << seed;
  }
}

TEST(DecayBook, ASealedDeltaTakesItsDecayAlongOnce) {
  Delta delta;
  delta.Round(0, 0.01F, 1);
  delta.book.Follow(1);
  EXPECT_TRUE(delta.book.CorrectionsFor(2).empty());
  delta.Round(0, 0.01F, 1);
  delta.book.Follow(1);
  EXPECT_EQ(delta.book.CorrectionsFor(2).size(), 1);
}

}  // namespace
}  // namespace headwater::regional
