// A rank's data loader, on the client's real Mixture and Stock. It takes batches ahead of their
// steps.
#pragma once

#include <deque>
#include <vector>

#include "client/site/mixture.h"
#include "client/site/session.h"
#include "sim/data_checker.h"
#include "sim/random.h"

namespace headwater::sim {

class Loader {
 public:
  Loader(const DataOptions& options, Session& session)
      : options_(options), mixture_(*Mixture::Open(options, session.stock())) {}

  // Adds what one step trains on, which may be nothing, to `samples`.
  void Step(Session& session, Random& random, DataChecker& checker,
            std::vector<TrueSample>& samples);
  // Whether it has heard that its first set is done.
  [[nodiscard]] bool knows_end() const { return knows_end_; }

 private:
  DataOptions options_;
  Mixture mixture_;
  std::deque<Batch> ahead_;
  bool knows_end_ = false;
};

}  // namespace headwater::sim
