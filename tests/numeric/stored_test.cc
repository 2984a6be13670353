// Steps are stored as coded runs, so every format keeps its decoder after its encoder has gone.
// A file in stored/ is named after its format. All but those of format 10 are from release 0.2.0.
#include <gtest/gtest.h>

#include <fstream>
#include <iterator>
#include <map>
#include <string>

#include "base/digest.h"
#include "numeric/kernels.h"
#include "numeric/samples.h"

namespace headwater {
namespace {

constexpr std::size_t kCount = 10 * kBlockValues;

// Of what each file decoded to when it was written.
std::map<std::string, std::string> Digests() {
  return {
      {"1", "cfaf84436c099834b23152286c1a954a"},
      {"2", "40632387559f2a26d961831f0cc54f89"},
      {"3", "ebc74530a30ef7ddbc8dd08c6462de88"},
      {"4", "4a1a2be242da9315f9760d10e908ed6d"},
      {"5", "8edc01206ef405dea7befc81501a7b8b"},
      {"6", "c26dfa1539342099ecbd7164d7782759"},
      {"7", "c957477d564fc56efcb63c9466fe13f3"},
      {"8", "efe4de52a1d42133c6dcc6230d576394"},
      {"9", "43366547933ebad2c6557913aeb01c5e"},
      {"65", "43bfdd56953c49635b922eb61e9c5d70"},
      {"69", "e67f552160f9c32fd70d607f0852ef22"},
      {"70", "635538fe98648d4142d02386cb414fb5"},
      {"10", "10084e8fd7b5f534df8aab45f414aac2"},
      {"10-coarse", "6f9067d53fd3a9ca90d26a404b6f249c"},
      {"10-fine", "1441f0f7480eeb0a869c94238f68641b"},
  };
}

Bytes Stored(const std::string& name) {
  std::ifstream file(HW_SOURCE_DIR "/tests/numeric/stored/" + name + ".bin", std::ios::binary);
  const std::string text(std::istreambuf_iterator<char>(file), {});
  return CopyBytes(std::as_bytes(std::span(text)));
}

TEST(StoredRuns, DecodeAsTheyDid) {
  for (const auto& [name, digest] : Digests()) {
    const Bytes run = Stored(name);
    ASSERT_TRUE(Inspect(run, kCount).ok()) << name;
    const std::vector<float> values = Decode(run, kCount);
    EXPECT_EQ(DigestOf(std::as_bytes(std::span(values))).Hex(), digest) << name;
  }
}

TEST(StoredRuns, DamagedOnesAreRefusedOrDecodeToFiniteValues) {
  for (const auto& [name, digest] : Digests()) {
    const Bytes run = Stored(name);
    for (std::size_t at = 0; at < run.size(); ++at) {
      EXPECT_FALSE(Inspect(ByteView(run).first(at), kCount).ok()) << name;
      for (unsigned bit = 0; bit < 8; ++bit) {
        Bytes damaged = run;
        damaged[at] ^= std::byte{1} << bit;
        if (!Inspect(damaged, kCount).ok()) continue;
        EXPECT_TRUE(std::isfinite(SumOfSquares(Decode(damaged, kCount)))) << name;
      }
    }
  }
}

}  // namespace
}  // namespace headwater
