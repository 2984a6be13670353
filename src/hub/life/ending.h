// Why a stripe that was at work stops.
#pragma once

#include <cstdint>
#include <string>

namespace headwater {

struct Ending {
  // What its machine does next.
  enum class Next : std::uint8_t {
    kStartAgain,
    kAwaitHead,  // A worker keeps its store and its model for the next one.
    kWithdraw,   // As Placement::Withdraw.
    kSupersede,  // As Placement::Supersede.
    kExit,       // The process can't go on.
  };

  std::string cause;  // Follows "the hub stops here, as".
  Next next = Next::kStartAgain;
  bool loses_work = false;  // Its hub has taken updates that have no verdict yet.
};

}  // namespace headwater
