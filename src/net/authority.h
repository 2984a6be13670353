// What a run's authority makes. Its key is needed for nothing else.
#pragma once

#include <string>

#include "headwater/result.h"
#include "net/identity.h"

namespace headwater {

// Makes a run's certificate authority, as one PEM text with its key. It has the id of a new start,
// which every credential that it issues then carries.
Result<std::string> MakeAuthority(const std::string& run);

// What a start does with the sites' and readers' credentials from before it.
enum class EarlierSites { kRefused, kAdmitted };
// The same authority, with the id of a new start.
Result<std::string> NextStart(const std::string& authority_pem, const std::string& run,
                              EarlierSites sites);

// Makes a credential: one PEM text with the holder's key and certificate and the authority's
// certificate, but not the authority's key. Times that `holder` leaves unset become now, and
// kCredentialLifetime from now.
Result<std::string> IssueCredential(const std::string& authority_pem, const Identity& holder);

// Makes a line for net/revocations.h that voids all of `holder`'s credentials issued before then.
Result<std::string> SignRevocation(const std::string& authority_pem, const Identity& holder,
                                   WallTime issued_before);

}  // namespace headwater
