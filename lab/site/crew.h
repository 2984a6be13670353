// The ranks of one lab site, which take each step together as a real trainer's do.
#pragma once

#include <asio.hpp>
#include <functional>
#include <vector>

#include "headwater/site.h"
#include "site/settings.h"

namespace headwater::lab {

// What the ranks settle before each step. Numbers become the largest of any rank.
struct Accord {
  StepPlan plan;
  bool stop = false;  // If any rank wants to.
  std::uint64_t launch = 0;
  std::uint64_t site_steps = 0;
};

// The others dial rank 0. They must all be the same build, on a network that is trusted.
class Crew {
 public:
  // Waits for all ranks, or fails once `stopped`.
  Status Meet(const SiteSettings& settings, const std::function<bool()>& stopped);
  // Waits for every rank's call, and fails if one has gone.
  Result<Accord> Agree(Accord own);

 private:
  asio::io_context io_;
  bool leads_ = true;
  std::vector<asio::ip::tcp::socket> others_;
};

}  // namespace headwater::lab
