// Credentials, and the mutual TLS 1.3 that every connection uses.
#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "headwater/result.h"

struct ssl_ctx_st;

namespace headwater {

enum class Role { kHub, kSite };

// What a certificate says about its holder.
struct Identity {
  std::string run;
  Role role = Role::kSite;
  std::string region;
  std::string name;  // A site's name. Empty lets the holder be any site of its region.
};

// Makes a run's certificate authority, as one PEM text with its key.
Result<std::string> MakeAuthority(const std::string& run);

// Makes a credential: one PEM text with the holder's key and certificate and the authority's
// certificate, but not the authority's key.
Result<std::string> IssueCredential(const std::string& authority_pem, const Identity& holder);

// One credential, loaded. Cheap to copy, and safe to share between threads.
class TlsContext {
 public:
  static Result<TlsContext> Load(const std::filesystem::path& credential);
  static Result<TlsContext> FromPem(const std::string& credential_pem);

  [[nodiscard]] const Identity& identity() const { return identity_; }
  [[nodiscard]] ssl_ctx_st* native() const { return context_.get(); }

 private:
  std::shared_ptr<ssl_ctx_st> context_;
  Identity identity_;
};

}  // namespace headwater
