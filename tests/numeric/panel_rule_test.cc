#include "numeric/panel_rule.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <Eigen/Dense>
#include <random>

#include "numeric/whitening.h"

namespace headwater {
namespace {

using Matrix = Eigen::Matrix<float, Eigen::Dynamic, Eigen::Dynamic, Eigen::RowMajor>;

Matrix Noise(int rows, int columns, unsigned seed) {
  std::mt19937 random(seed);
  std::normal_distribution<float> normal;
  return Matrix::NullaryExpr(rows, columns, [&] { return normal(random); });
}

// Noise with three directions that are far stronger than the rest.
Matrix Lopsided(int rows, int columns) {
  return Noise(rows, 3, 1) * Noise(3, columns, 2) + Noise(rows, columns, 3);
}

std::span<float> ValuesOf(Matrix& matrix) { return {matrix.data(), matrix.data() + matrix.size()}; }

struct Round {
  std::vector<Matrix> updates;
  std::uint64_t tile = 1;
  bool is_matrix = true;

  Matrix Step() {
    Matrix values = Matrix::Zero(updates[0].rows(), updates[0].cols());
    Matrix squares = values;
    Matrix magnitudes = values;
    const RoundSums sums{ValuesOf(values), ValuesOf(squares), ValuesOf(magnitudes), 1};
    const float weight = 1.0F / static_cast<float>(updates.size());
    for (Matrix& update : updates) AddToSums(ValuesOf(update), weight, sums);
    const Panel panel{
        0, {0, ValuesOf(values).size()}, is_matrix ? std::uint64_t(values.rows()) : 0, tile};
    MakeStep({}, panel, sums);
    return values;
  }
};

TEST(WhiteningTest, KeepsTheSingularVectorsAndTurnsDownTheLargeValuesInEachPrecision) {
  for (const auto& [rows, columns] : {std::pair(2, 2), {5, 70}, {70, 5}, {96, 300}, {130, 64}}) {
    const Matrix matrix = Lopsided(rows, columns).normalized();
    const Eigen::JacobiSVD<Eigen::MatrixXf> svd(matrix, Eigen::ComputeThinU | Eigen::ComputeThinV);
    const Eigen::ArrayXf given =
        svd.singularValues() * std::sqrt(std::min(rows, columns)) / kWhiteningPeak;
    for (const Precision precision : {Precision::kFloat32, FastestPrecision()}) {
      Strips x;
      x.Reshape(rows, columns);
      for (int at = 0; at < matrix.size(); ++at)
        *x.at(at / columns, at % columns) = matrix.data()[at];
      Whiten(x, precision);
      const Matrix found =
          Matrix::NullaryExpr(rows, columns, [&](auto r, auto c) { return *x.at(r, c); });
      const Eigen::VectorXf strengths =
          (svd.matrixU().transpose() * found * svd.matrixV()).diagonal();
      const float rounding = precision == Precision::kFloat32 ? 2e-3F : 1e-2F;
      EXPECT_LT((strengths.array() - 2 * given / (1 + given.square())).abs().maxCoeff(), rounding)
          << rows << " x " << columns;
      EXPECT_TRUE(found.isApprox(svd.matrixU() * strengths.asDiagonal() * svd.matrixV().transpose(),
                                 rounding))
          << rows << " x " << columns;
    }
  }
}

TEST(WhiteningTest, ShortRowsAndLoneValuesKeepTheirPrecisionInFixedPoint) {
  Matrix matrix = Lopsided(64, 600);
  for (int row = 0; row < 8; ++row) matrix.row(row) *= std::pow(10.0F, static_cast<float>(-row));
  matrix.row(9).setZero();
  matrix(9, 300) = -50;
  matrix.col(17) *= 30;
  matrix.normalize();
  const auto whitened = [&](Precision precision) {
    Strips x;
    x.Reshape(64, 600);
    for (int at = 0; at < matrix.size(); ++at) *x.at(at / 600, at % 600) = matrix.data()[at];
    Whiten(x, precision);
    return Matrix(Matrix::NullaryExpr(64, 600, [&](auto r, auto c) { return *x.at(r, c); }));
  };
  const Matrix exact = whitened(Precision::kFloat32);
  for (const std::int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    const Matrix found = whitened(Precision::kFixed16);
    hwy::SetSupportedTargetsForTest(0);
    for (int row = 0; row < 64; ++row) {
      EXPECT_TRUE(found.row(row).isApprox(exact.row(row), 0.02F))
          << row << " on " << hwy::TargetName(target);
    }
  }
}

// Its Gram matrix is the hardest to invert.
TEST(WhiteningTest, KeepsATallPanelOfRankOneAsItIs) {
  const Matrix update = Noise(512, 1, 1) * Noise(1, 600, 2);
  Strips x;
  x.Reshape(512, 600);
  const Matrix matrix = update.normalized();
  for (int at = 0; at < matrix.size(); ++at) *x.at(at / 600, at % 600) = matrix.data()[at];
  Whiten(x, Precision::kFloat32);
  const Matrix found = Matrix::NullaryExpr(512, 600, [&](auto r, auto c) { return *x.at(r, c); });
  EXPECT_LT((found.normalized() - matrix).norm(), 0.05);
}

TEST(PanelRuleTest, TurnsDownStrongDirectionsAndGivesEachRowTheSizeOfOneSitesUpdate) {
  Round round;
  const Matrix signal = Lopsided(48, 200);
  for (unsigned site = 0; site < 16; ++site)
    round.updates.emplace_back(signal + 8 * Noise(48, 200, 10 + site));
  Matrix mean = Matrix::Zero(48, 200);
  Matrix squares = mean;
  for (const Matrix& update : round.updates) {
    mean += update / 16;
    squares += update.cwiseAbs2() / 16;
  }
  const PanelRule rule;
  const Eigen::VectorXf agreement =
      mean.rowwise().squaredNorm().cwiseQuotient(squares.rowwise().sum());
  const Matrix white = round.Step() - rule.plain * agreement.asDiagonal() * mean;
  const Eigen::VectorXf sizes =
      rule.white * squares.rowwise().sum().cwiseSqrt() - rule.agreed * mean.rowwise().norm();
  EXPECT_TRUE(white.rowwise().norm().isApprox(sizes, 1e-3F));
  const Eigen::VectorXf strongest =
      Eigen::SelfAdjointEigenSolver<Eigen::MatrixXf>(mean * mean.transpose())
          .eigenvectors()
          .col(47);
  const auto share = [&](const Matrix& matrix) {
    return (strongest.transpose() * matrix).squaredNorm() / matrix.squaredNorm();
  };
  EXPECT_GT(share(mean), 8.0 / 48);
  EXPECT_LT(share(white), 0.5 / 48);
}

TEST(PanelRuleTest, AddsNothingWhereSitesAgree) {
  const Matrix update = Noise(32, 400, 1);
  EXPECT_LE((Round{.updates = {update, update}}.Step().norm()), 1.001 * update.norm());
}

TEST(PanelRuleTest, DoesNotShrinkARowForTheSitesThatLeftItAlone) {
  for (const int sites : {4, 16, 64}) {
    Round round{.updates = std::vector<Matrix>(sites, Matrix::Zero(64, 200))};
    const Matrix work = Noise(64, 200, 1);
    for (int row = 0; row < 64; ++row) round.updates[row % sites].row(row) = work.row(row);
    const Eigen::ArrayXf sizes = round.Step().rowwise().norm().cwiseQuotient(work.rowwise().norm());
    EXPECT_GT(sizes.minCoeff(), 1) << sites;
    EXPECT_LT(sizes.maxCoeff(), PanelRule().white) << sites;
  }
}

TEST(PanelRuleTest, LeavesAloneEachValueThatNoSiteMoved) {
  Matrix update = Lopsided(40, 50);
  update.row(7).setZero();
  update.col(9).setZero();
  update(3, 4) = 0;
  const Matrix step = Round{.updates = {update, 2 * update}}.Step();
  EXPECT_TRUE(((step.array() == 0) == (update.array() == 0)).all());
}

TEST(PanelRuleTest, TreatsTilesAsTheMatrixThatTheyMakeUp) {
  const auto tiled = [](const Matrix& matrix) {
    Matrix out(matrix.rows(), matrix.cols());
    float* next = out.data();
    for (int row = 0; row < matrix.rows(); row += 8) {
      for (int column = 0; column < matrix.cols(); column += 8, next += 64) {
        Eigen::Map<Matrix>(next, 8, 8) = matrix.block(row, column, 8, 8);
      }
    }
    return out;
  };
  const Matrix update = Lopsided(24, 72);
  EXPECT_TRUE((Round{.updates = {tiled(update)}, .tile = 8}.Step().isApprox(
      tiled(Round{{update}}.Step()), 1e-2F)));
}

TEST(PanelRuleTest, StaysFiniteAtEverySize) {
  for (const float size : {0.0F, 1e-30F, 1e-17F, 1e-12F, 1e12F, 1e17F, 1e30F}) {
    const Matrix update = size * Lopsided(8, 40);
    const Matrix step = Round{{update}}.Step();
    EXPECT_TRUE(step.allFinite()) << size;
    EXPECT_GE(step.cast<double>().norm(), update.cast<double>().norm() / 2) << size;
  }
}

std::vector<Panel> PanelsOfModel(std::vector<TensorSpec> tensors, Range within = {0, 1U << 30U}) {
  return PanelsOf(*Layout::Of(std::move(tensors)), within, 256);
}

TEST(PanelsTest, SeesEachKindOfTensorAsItsMatrices) {
  const auto shapes = [](TensorSpec tensor) {
    std::vector<std::pair<std::uint64_t, std::uint64_t>> found;
    for (const Panel& panel : PanelsOfModel({std::move(tensor)})) {
      found.emplace_back(panel.rows, panel.rows > 0 ? panel.columns() : panel.values.count);
    }
    return found;
  };
  using Shapes = decltype(shapes({}));
  EXPECT_EQ(shapes({"bias", {70}}), (Shapes{{0, 70}}));
  EXPECT_EQ(shapes({"token", {1, 1, 70}}), (Shapes{{0, 70}}));
  EXPECT_EQ(shapes({"linear", {601, 10}}), (Shapes{{300, 10}, {301, 10}}));
  EXPECT_EQ(shapes({"conv2d", {16, 8, 3, 3}}), (Shapes{{16, 72}}));
  EXPECT_EQ(shapes({"conv1d", {16, 8, 3}}), (Shapes{{16, 24}}));
  EXPECT_EQ(shapes({"experts", {2, 40, 50}}), (Shapes{{40, 50}, {40, 50}}));
  EXPECT_EQ(shapes({.name = "wide window", .shape = {2, 4, 50}, .kind = TensorKind::kMatrix}),
            (Shapes{{2, 200}}));
  EXPECT_EQ(shapes({.name = "tiles", .shape = {17, 2, 32, 32}, .kind = TensorKind::kTiles}),
            (Shapes{{256, 64}, {288, 64}}));
  EXPECT_EQ(shapes({.name = "statistic", .shape = {8, 8}, .buffer = true}), (Shapes{{0, 64}}));
  EXPECT_FALSE(Layout::Of({{.name = "tiles", .shape = {8, 8}, .kind = TensorKind::kTiles}}).ok());
}

TEST(PanelsTest, CoversAnyStripeOnceWithPanelsOfWholeRows) {
  const std::vector<TensorSpec> model{{"a", {3, 300, 70}}, {"b", {45}}, {"c", {700, 33}}};
  std::mt19937 random(1);
  for (int trial = 0; trial < 200; ++trial) {
    const std::uint64_t first = random() % 80'000;
    const Range stripe{first, 1 + random() % (86'145 - first)};
    std::uint64_t next = first;
    std::uint64_t plain = 0;
    for (const Panel& panel : PanelsOfModel(model, stripe)) {
      ASSERT_EQ(std::exchange(next, panel.values.end()), panel.values.first);
      if (panel.rows == 0) {
        plain += panel.values.count;
      } else {
        ASSERT_EQ(panel.columns(), panel.tensor == 0 ? 70U : 33U);
        ASSERT_EQ((panel.values.first - (panel.tensor == 0 ? 0 : 63'045)) % panel.columns(), 0U);
      }
    }
    EXPECT_EQ(next, stripe.end());
    EXPECT_LT(plain, 45U + 2 * 70);
  }
}

}  // namespace
}  // namespace headwater
