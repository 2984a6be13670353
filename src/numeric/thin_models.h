// What a hub and its sites agree on about proto::Model::thin.
#pragma once

namespace headwater {

inline constexpr int kThinModelBits = 2;

}  // namespace headwater
