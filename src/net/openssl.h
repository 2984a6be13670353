// Helpers around OpenSSL, private to this folder.
#pragma once

#include <openssl/ssl.h>
#include <openssl/x509.h>

#include <array>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "headwater/result.h"
#include "net/identity.h"

namespace headwater {

template <auto Free>
struct Freeing {
  void operator()(auto* object) const { Free(object); }
};

template <typename T, auto Free>
using Owned = std::unique_ptr<T, Freeing<Free>>;

using Bio = Owned<BIO, BIO_free>;
using Certificate = Owned<X509, X509_free>;
using Key = Owned<EVP_PKEY, EVP_PKEY_free>;

inline constexpr std::size_t kMaxPemBytes = std::size_t{64} << 10;

// The part of a subject that holds Identity::issued_at. Without it, that is the start of 1970.
inline constexpr int kIssuedAtField = NID_dnQualifier;
inline constexpr int kIssuerKnewField = NID_generationQualifier;
// The extension that holds Identity::starts, as words. The authority's subject must stay as it is,
// since the credentials of earlier starts name it.
inline constexpr int kStartsExtension = NID_netscape_comment;

struct Pem {
  Key key;
  std::vector<Certificate> certificates;
};

inline const unsigned char* Unsigned(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

// The reason of this thread's oldest OpenSSL error. Clears them all.
std::string TakeOpenSslError();

// Stops OpenSSL from asking for a pass phrase on the terminal.
int NoPassword(char* buffer, int size, int writing, void* user);

// Leaves out what it can't read.
Pem ParsePem(const std::string& text);
std::string SubjectField(const X509& certificate, int field);
// Never empty.
std::vector<std::string> StartsOf(const X509& certificate);
Result<Identity> IdentityOf(const X509& certificate);

// Ed25519. Each use begins its message in its own way, so that no signature passes for another.
using Signature = std::array<unsigned char, 64>;
Result<Signature> Sign(EVP_PKEY& key, std::string_view message);
bool Verifies(EVP_PKEY& key, std::string_view message, const Signature& signature);

}  // namespace headwater
