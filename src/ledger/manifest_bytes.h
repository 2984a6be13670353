// A manifest is the bytes that its first leader wrote. Every hub stores, sends and hashes those,
// since another build might write the same fields in another way.
#pragma once

#include <string>

#include "headwater/result.h"
#include "proto/manifest.pb.h"

namespace headwater {

// What the bytes say. If they are malformed it is empty, and no ledger admits that.
proto::Manifest ManifestOf(const std::string& bytes);

// Fails with kRefused if the manifest has a field, or a value of an enum, that this build lacks.
// Such a manifest may mean anything. The numbers that a message reserves count as known.
Status CheckUnderstood(const proto::Manifest& manifest);

}  // namespace headwater
