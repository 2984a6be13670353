#include "region/stripe/round_steps.h"

#include <gtest/gtest.h>

#include <random>

#include "base/runs.h"
#include "numeric/codec.h"
#include "numeric/kernels.h"

namespace headwater::regional {
namespace {

class RoundStepsTest : public testing::Test {
 protected:
  Floats Noise() {
    std::normal_distribution<float> normal;
    Floats values(layout_.values());
    std::generate_n(values.begin(), layout_.tensor(2).end(), [&] { return normal(random_); });
    return values;
  }

  WeightedUpdate Coded(Floats values, float weight) const {
    WeightedUpdate update{.parts = {{}}, .weight = weight};
    for (const Range& run : RunsOf(layout_)) {
      Bytes body = Encode(kLossless, run.Of(values));
      update.parts[0].chunks.push_back({{{run, {0, body.size()}}}, std::move(body)});
    }
    return update;
  }

  // What a rank sends that holds these `columns` of the vector, taken as rows of `width` values.
  StagedPart Columns(const Floats& values, Range columns, std::uint64_t width, Codec codec) const {
    Share held;
    for (; columns.first < values.size(); columns.first += width) held.Append(columns);
    held = held.Within({0, values.size()});
    Floats own(values.size());
    held.ForEach([&](Range range) { std::ranges::copy(range.Of(values), range.Of(own).begin()); });
    StagedPart part;
    for (const auto& [range, gaps] : HeldRunsOf(held, values.size())) {
      Floats packed;
      for (std::size_t at = 0; at < range.count; ++at) {
        if (!gaps[at / kBlockValues]) packed.push_back(own[range.first + at]);
      }
      Bytes body = Encode(codec, packed);
      part.chunks.push_back({{{range, {0, body.size()}, gaps}}, std::move(body)});
    }
    return part;
  }

  Floats Step(const std::vector<WeightedUpdate>& updates, float gathered_weight = 0,
              const std::vector<float>& decay = {}) {
    Floats step(layout_.values());
    steps_.Make(updates, gathered_weight, decay, [&](const Range& range, const auto& make) {
      std::ranges::copy(make(range.Of(regional_)), range.Of(step).begin());
    });
    return step;
  }

  static double Distance(const Floats& found, Floats expected) {
    const double size = SumOfSquares(expected);
    AddScaled(found, -1, expected);
    return std::sqrt(SumOfSquares(expected) / size);
  }

  Layout layout_ = *Layout::Of({{"tall", {700, 210}}, {"bias", {77}}, {"experts", {3, 40, 500}}});
  std::mt19937 random_{1};
  Floats regional_ = Noise();
  RoundSteps steps_{layout_, {0, layout_.values()}, PanelRule()};
};

TEST_F(RoundStepsTest, AppliesTheRuleToEachPanel) {
  const Floats first = Noise();
  const Floats second = Noise();
  std::vector updates{Coded(first, 0.25F), Coded(second, 0.75F)};

  Floats expected(layout_.values());
  Floats squares(layout_.values());
  Floats magnitudes(layout_.values());
  AddToSums(first, 0.25F, {expected, squares, magnitudes});
  AddToSums(second, 0.75F, {expected, squares, magnitudes});
  for (const Panel& panel : PanelsOf(layout_, {0, layout_.values()})) {
    const Range& range = panel.values;
    MakeStep({}, panel, {range.Of(expected), range.Of(squares), range.Of(magnitudes), 1});
  }
  EXPECT_LT(Distance(Step(updates), expected), 1e-3);
}

TEST_F(RoundStepsTest, AddsEachTensorsDecayAfterWhiteningAndToValuesThatNoUpdateMoved) {
  const std::vector decay{0.01F, 0.0F, 0.02F};
  for (const bool plain : {false, true}) {
    Floats work = Noise();
    std::fill_n(work.begin(), 1000, 0.0F);
    std::vector updates{Coded(work, 1)};
    updates[0].plain = plain;
    Floats expected = Step(updates);
    for (std::size_t tensor = 0; tensor < decay.size(); ++tensor) {
      const Range range = layout_.tensor(tensor);
      Scale(1 - decay[tensor], range.Of(expected));
      AddScaled(range.Of(regional_), -decay[tensor], range.Of(expected));
    }
    EXPECT_EQ(Step(updates, 0, decay), expected);
  }
}

// Sites cut the vector among their ranks at different places, and panels begin inside blocks.
TEST_F(RoundStepsTest, CodesOfAnyWidthAndAnyRanksGiveTheStepOfWhatTheyDecodeTo) {
  constexpr std::array<std::uint64_t, 2> kQuiet{131'000, 131'100};
  for (const Codec codec : {LanCodec({4}, false), Codec{8}}) {
    std::vector<WeightedUpdate> coded;
    std::vector<WeightedUpdate> lossless;
    for (const std::uint64_t cut : {1'000U, 70'001U, 147'100U, 150'000U}) {
      Floats values = Noise();
      Scale(0.01F, Range{kQuiet[0], kQuiet[1] - kQuiet[0]}.Of(values));
      WeightedUpdate update = Coded(values, 0.25F);
      update.parts.clear();
      for (const Range& held : {Range{0, cut}, Range{cut, layout_.values() - cut}}) {
        Floats own(layout_.values());
        std::ranges::copy(held.Of(values), held.Of(own).begin());
        StagedPart& part = update.parts.emplace_back();
        for (const Range& run : RunsOf(layout_, held)) {
          Bytes body(MaxEncodedBytes(codec, run.count));
          Encode(codec, run.Of(own), body, {kQuiet, run.first});
          part.chunks.push_back({{{run, {0, body.size()}}}, std::move(body)});
        }
      }
      Floats decoded(layout_.values());
      Decode(update, {0, layout_.values()}, decoded);
      lossless.push_back(Coded(decoded, 0.25F));
      coded.push_back(std::move(update));
    }
    coded[2].plain = lossless[2].plain = true;
    EXPECT_LT(Distance(Step(coded), Step(lossless)), 2e-3) << codec.bits;
  }
}

// Each rank has some columns of every row, so it has gaps in a run, and shares blocks.
TEST_F(RoundStepsTest, RanksThatHoldColumnsGiveTheStepOfTheWhole) {
  for (const Codec codec : {kLossless, LanCodec({8}, false)}) {
    std::vector<WeightedUpdate> split;
    std::vector<WeightedUpdate> whole;
    for (const std::uint64_t columns : {1'000U, 256U, 300U, 17U}) {
      const Floats values = Noise();
      whole.push_back(Coded(values, 0.25F));
      split.push_back(whole.back());
      split.back().parts.clear();
      for (std::uint64_t rank = 0; rank < 4; ++rank) {
        split.back().parts.push_back(
            Columns(values, {rank * columns, columns}, 4 * columns, codec));
      }
      Floats decoded(layout_.values());
      Decode(split.back(), {0, layout_.values()}, decoded);
      ASSERT_LE(Distance(decoded, values), codec.bits == 32 ? 0 : 0.01) << columns;
      whole.back() = Coded(decoded, 0.25F);
    }
    split[2].plain = whole[2].plain = true;
    EXPECT_LT(Distance(Step(split), Step(whole)), 2e-3) << codec.bits;
  }
}

TEST_F(RoundStepsTest, AddsAPlainUpdateAfterWhiteningWithExactlyItsWeight) {
  const Floats late = Noise();
  std::vector updates{Coded(Noise(), 0.5F)};
  Floats expected = Step(updates);
  AddScaled(late, 0.01F, expected);
  updates.push_back(Coded(late, 0.01F));
  updates.back().plain = true;
  EXPECT_LT(Distance(Step(updates), expected), 1e-6);
}

TEST_F(RoundStepsTest, GatheringChangesNothingAndLastsOneRound) {
  std::vector updates{Coded(Noise(), 0.25F), Coded(Noise(), 0.125F), Coded(Noise(), 0.5F)};
  updates[1].plain = true;
  const Floats at_once = Step(updates);
  const Floats of_the_last = Step({updates[2]});
  for (const float gathered_weight : {0.125F, 0.0F, 0.125F}) {
    for (WeightedUpdate early : {updates[0], updates[1]}) {
      early.weight *= 8;
      steps_.Gather(std::span(&early, 1));
    }
    EXPECT_LT(
        Distance(Step({updates[2]}, gathered_weight), gathered_weight > 0 ? at_once : of_the_last),
        1e-3);
  }
  EXPECT_EQ(Step({updates[2]}, 1), of_the_last);
}

}  // namespace
}  // namespace headwater::regional
