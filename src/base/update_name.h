// What all of a site's ranks call one update, as in proto::Offer.
#pragma once

#include <compare>
#include <cstdint>

namespace headwater {

struct UpdateName {
  std::uint64_t last_reset = 0;
  std::uint64_t steps_before = 0;
  std::uint64_t first_crew = 0;

  // Both take an Offer or a NewestUpdate.
  static UpdateName In(const auto& message) {
    return {message.last_reset(), message.steps_before(), message.first_crew()};
  }
  void PutIn(auto& message) const {
    message.set_last_reset(last_reset);
    message.set_steps_before(steps_before);
    message.set_first_crew(first_crew);
  }

  friend auto operator<=>(const UpdateName&, const UpdateName&) = default;
};

}  // namespace headwater
