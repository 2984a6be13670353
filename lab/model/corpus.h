// The stand-in's text, and the batches drawn from it.
#pragma once

#include <array>
#include <cstddef>
#include <memory>
#include <string_view>
#include <vector>

#include "headwater/result.h"
#include "model/random.h"
#include "model/tiles.h"

namespace headwater::lab {

inline constexpr std::size_t kVocabulary = 128;  // ASCII.
inline constexpr std::size_t kContextBytes = 16;
inline constexpr std::size_t kBatchTokens = kTileSide;

// Each example is kContextBytes bytes and the one that follows them.
using Batch = std::array<std::string_view, kBatchTokens>;

// A site draws the share `skew` of its examples from one of `parts` equal parts of the text.
struct DataShare {
  std::size_t part = 0;
  std::size_t parts = 1;
  double skew = 0;
};

class Corpus {
 public:
  // Maps the text that the build put beside the programs, so that all processes share one copy.
  static Result<Corpus> Open();

  // Never includes a byte of the validation pages.
  [[nodiscard]] Batch TrainingBatch(const DataShare& share, Random& random) const;
  // The same examples on every call.
  [[nodiscard]] std::vector<Batch> ValidationBatches() const;

 private:
  Corpus(std::shared_ptr<const char> text, std::size_t bytes);
  [[nodiscard]] std::string_view Example(std::size_t group, std::size_t page, Random& random) const;

  std::shared_ptr<const char> text_;
  std::size_t groups_;
};

}  // namespace headwater::lab
