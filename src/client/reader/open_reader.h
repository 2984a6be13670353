// A Reader for the commands, which know more of their hub than a public caller does.
#pragma once

#include "client/reader/manner.h"
#include "headwater/reader.h"
#include "net/tls.h"

namespace headwater {

// As Reader::Open, with a credential that is loaded already.
Result<std::unique_ptr<Reader>> OpenReader(TlsContext tls, const std::string& address,
                                           std::chrono::milliseconds timeout,
                                           const Manner& manner = {});

}  // namespace headwater
