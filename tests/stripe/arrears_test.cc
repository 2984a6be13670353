// A region's deltas get changing shares, and each verdict comes after the next seal.
#include "global/stripe/arrears.h"

#include <gtest/gtest.h>

#include <cmath>
#include <map>

#include "base/convert.h"
#include "global/head/share_history.h"
#include "numeric/kernels.h"
#include "numeric/residual.h"
#include "numeric/samples.h"
#include "region/stripe/shared_vectors.h"

namespace headwater {
namespace {

constexpr std::uint64_t kValues = 1 << 14;

class ArrearsTest : public testing::Test, RegionalStripe, ResidualStore {
 protected:
  // Seals a unit of work. The delta before it is judged meanwhile.
  void Work(float share, double bits = 1.2) {
    const std::vector<float> work = Gaussian(kValues, ++seed_);
    AddScaled(work, 1, vectors_.progress());
    Unjudged next = SealNext(bits, /*closing=*/false);
    next.work = work;
    next.share = share;
    Judge();
    unjudged_ = std::move(next);
  }

  // A share of zero refuses the delta.
  void Judge() {
    if (!unjudged_) return;
    const auto [header, pieces, work, share] = *std::exchange(unjudged_, std::nullopt);
    AddScaled(work, share, lacking_);
    for (std::uint32_t shard = 0; shard < layout_.shards(); ++shard) {
      AddDecoded(*pieces[shard], -share, layout_.shard(shard).Of(lacking_));
    }
    proto::Judgement judgement;
    judgement.set_applied(share > 0);
    judgement.set_share(share);
    history_.OnJudged(header, judgement);
    if (share == 0) return;
    if (ledger_.has_last_applied()) {
      (*ledger_.mutable_earlier_shares())[ledger_.last_applied().sequence()] = ledger_.share();
    }
    *ledger_.mutable_last_applied() = header.id();
    ledger_.set_share(share);
  }

  void Close() {
    Judge();
    unjudged_ = SealNext(kClosingBits, /*closing=*/true);
    Judge();
  }

  // Its next process hands in what it finds.
  void Crash() {
    ResidualKeeper next(*this, log_);
    for (const ResidualLabel& label : next.FindOwed(StepBook(0, 1), ledger_)) {
      AddDecoded(*next.Take(label), -static_cast<float>(label.weight),
                 layout_.shard(label.shard).Of(lacking_));
      next.Release(label.shard);
    }
  }

  // In units of work.
  [[nodiscard]] double lacking() const { return std::sqrt(SumOfSquares(lacking_) / kValues); }

  ShareHistory history_;
  double largest_delta_ = 0;
  std::optional<double> discount_of_rest_;  // For the next seal.
  std::map<std::uint64_t, std::pair<ResidualLabel, Bytes>> files_;

 private:
  struct Unjudged {
    proto::DeltaHeader header;
    Shards pieces;
    std::vector<float> work = std::vector<float>(kValues);
    float share = 0;
  };

  Unjudged SealNext(double bits, bool closing) {
    proto::Task::Seal seal;
    *seal.mutable_delta() = ToProto(DeltaId{0, 1, ++sequence_});
    seal.set_bits(bits);
    seal.set_least_error(bits < 1);
    if (const auto discount = std::exchange(discount_of_rest_, std::nullopt)) {
      seal.set_discount_of_rest(static_cast<float>(*discount));
    }
    history_.Describe(closing, seal);
    const SealedDelta delta = arrears_.Seal(layout_, seal);
    largest_delta_ = std::max(largest_delta_, std::sqrt(delta.squares / kValues));
    Unjudged sealed{.pieces = delta.pieces, .share = seal.closing().share()};
    *sealed.header.mutable_id() = seal.delta();
    sealed.header.set_bits(bits);
    if (closing) sealed.header.set_closing_share(sealed.share);
    return sealed;
  }

  std::optional<FirstWeights> TakeFirstWeights() override { return std::nullopt; }
  void Reset(const std::shared_ptr<const Layout>& /*layout*/) override {}
  SealedDelta Seal(const SealOrder& order) override { return vectors_.Seal(order); }
  void Edit(std::span<const Tile> tiles, const Change& change) override {
    vectors_.Edit(tiles, change);
  }
  void SetGain(float /*gain*/) override {}

  std::vector<ResidualLabel> List() override {
    std::vector<ResidualLabel> labels;
    for (const auto& [serial, file] : files_) labels.push_back(file.first);
    return labels;
  }
  Status Put(const ResidualLabel& label, ByteView bytes) override {
    files_[label.serial] = {label, {bytes.begin(), bytes.end()}};
    return {};
  }
  Result<Bytes> Get(std::uint64_t serial) override { return files_.at(serial).second; }
  void Remove(std::uint64_t serial) override { files_.erase(serial); }

  const Layout layout_ = *Layout::Of({{.name = "w", .shape = {kValues}}});
  regional::SharedVectors vectors_{layout_};
  spdlog::logger log_{"silent"};
  ResidualKeeper keeper_{*this, log_};
  Arrears arrears_{*this, keeper_};
  std::optional<Unjudged> unjudged_;
  proto::Succession ledger_;
  std::vector<float> lacking_ = std::vector<float>(kValues);
  std::uint64_t sequence_ = 0;
  std::uint32_t seed_ = 0;
};

TEST_F(ArrearsTest, AClosedRunHoldsEachDeltaWithItsOwnShare) {
  for (const float share : {0.33F, 0.33F, 0.5F, 0.5F, 0.33F, 0.1F, 0.33F, 1.0F}) Work(share);
  Close();
  EXPECT_LT(lacking(), 0.02);
}

TEST_F(ArrearsTest, AChangeOfShareIsMadeUpForWhileTheRunGoesOn) {
  for (int delta = 0; delta < 4; ++delta) Work(1);
  for (int delta = 0; delta < 30; ++delta) Work(0.25);
  EXPECT_FALSE(history_.in_arrears());
  Work(0.25, kClosingBits);
  Judge();
  EXPECT_LT(lacking(), 0.02);
}

TEST_F(ArrearsTest, TheRestOfADiscountedDeltaIsDiscountedOnce) {
  Work(0.5);
  discount_of_rest_ = 0.25;
  Work(0.125);
  Work(0.25);
  Close();
  EXPECT_LT(lacking(), 0.01);
}

TEST_F(ArrearsTest, NothingOfARefusedDeltaStaysAndNothingThatItCarriedIsLost) {
  for (const float share : {1.0F, 0.0F, 1.0F}) Work(share);
  Close();
  EXPECT_LT(lacking(), 0.02);
}

TEST_F(ArrearsTest, ALastDeltaWithATinyShareLosesNothingAndMakesNoHugeClosingDelta) {
  for (const float share : {1.0F, 1e-6F, 1e-6F}) Work(share);
  Close();
  EXPECT_LT(lacking(), 0.02);
  EXPECT_LT(largest_delta_, 8);
}

TEST_F(ArrearsTest, ALastDeltaOfAnotherShareLeavesARestToHandIn) {
  Work(0.5);
  Work(1, kResidualBits);
  Judge();
  EXPECT_TRUE(history_.in_arrears());
  Close();
  EXPECT_FALSE(history_.in_arrears());
}

TEST(ShareHistory, AClosingDeltaIsDiscountedOnlyForTheAgeThatItHasGained) {
  proto::Judgement judgement;
  judgement.set_applied(true);
  judgement.set_share(0.125);
  judgement.mutable_cutback()->set_discount(0.25);
  ShareHistory history;
  history.OnJudged({}, judgement);
  for (const double discount : {1.0, 0.5, 0.25}) {
    EXPECT_EQ(discount * history.ClosingShare(discount).value(), 0.125);
  }
  EXPECT_EQ(0.125 * history.ClosingShare(0.125).value(), 0.0625);
}

TEST_F(ArrearsTest, ACrashLosesNoArrears) {
  for (const float share : {1.0F, 0.2F, 1.0F, 0.2F, 0.2F, 0.5F}) Work(share);
  const double held_back = lacking();
  Crash();
  EXPECT_LT(lacking(), 0.2 * held_back);
  EXPECT_TRUE(files_.empty());
}

TEST_F(ArrearsTest, WildSharesAtFewBitsEnlargeNoDeltaAndPileNothingUp) {
  constexpr double kFewBits = 0.25;
  for (int delta = 0; delta < 60; ++delta) Work(0.5, kFewBits);
  const double usual = largest_delta_;
  const std::size_t files = files_.size();
  for (const float chance : Gaussian(300, 0)) Work(chance > 0.5 ? 1 : 0.01F, kFewBits);
  EXPECT_LT(largest_delta_, 1.5 * usual);
  EXPECT_LE(files_.size(), 2 * files);
  Close();
  EXPECT_LT(lacking(), 0.25 * usual);  // The sum of 300 roundings at kDebtBits.
}

}  // namespace
}  // namespace headwater
