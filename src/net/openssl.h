// Helpers around OpenSSL, private to this folder.
#pragma once

#include <openssl/ssl.h>
#include <openssl/x509.h>

#include <memory>
#include <string>

#include "headwater/result.h"
#include "net/tls.h"

namespace headwater {

template <auto Free>
struct Freeing {
  void operator()(auto* object) const { Free(object); }
};

template <typename T, auto Free>
using Owned = std::unique_ptr<T, Freeing<Free>>;

// The reason of this thread's oldest OpenSSL error. Clears them all.
std::string TakeOpenSslError();

Result<Identity> IdentityOf(const X509& certificate);

}  // namespace headwater
