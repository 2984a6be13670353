// The names that a dialer offers in its TLS handshake. A build speaks one number of each.
#pragma once

#include <string_view>

namespace headwater {

// Raise a number with any change to its messages that an older build would misread.
// Sites, readers and commands speak the first, at a site_address.
inline constexpr std::string_view kSiteProtocol = "headwater/7";
// Hubs' machines speak this one, at a hub_address or a peer_address.
inline constexpr std::string_view kHubProtocol = "headwater-hubs/7";
inline constexpr std::string_view kRevocationsProtocol = "headwater-revocations/1";
// Every release's names begin so.
inline constexpr std::string_view kAnyProtocol = "headwater";

// A dial's one refusal that needs no credential behind it: any HTTPS server may answer so.
inline constexpr std::string_view kOtherProtocol =
    "the two sides speak different protocol versions";

inline bool IsOtherProtocol(std::string_view failure) {
  return failure.find(kOtherProtocol) != std::string_view::npos;
}

// A dial's failure at a hub that shares the authority, as TlsContext::InBranch says.
inline constexpr std::string_view kOtherBranch =
    "that address now has another run of this name, whose cluster file has another id or backup";
// The same where the credentials tell, as OfOneStart says.
inline constexpr std::string_view kOtherStart =
    "the hub and the caller have credentials of different starts of the run; give the one that is "
    "out of date its credential from the run's present folder";

}  // namespace headwater
