#pragma once

namespace headwater {

// How a reader asks all of its questions. Both are as in proto::Question.
struct Manner {
  bool allow_old = false;
  bool on_budget = false;
};

}  // namespace headwater
