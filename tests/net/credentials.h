// Credentials for tests.
#pragma once

#include <string>

#include "net/openssl.h"
#include "net/protocols.h"
#include "net/tls.h"

namespace headwater {

inline void OfferProtocol(SSL& ssl, std::string_view protocol = kSiteProtocol) {
  const std::string offer = std::string(1, static_cast<char>(protocol.size())).append(protocol);
  SSL_set_alpn_protos(&ssl, Unsigned(offer), offer.size());
}

// Ends a raw dialer's handshake, by a probe of no bytes.
inline bool SkipProbe(SSL& ssl) {
  const std::uint16_t bytes = 0;
  return SSL_write(&ssl, &bytes, sizeof bytes) > 0;
}

class TestAuthority {
 public:
  explicit TestAuthority(std::string run = "run")
      : run_(std::move(run)), pem_(*MakeAuthority(run_)) {}

  [[nodiscard]] TlsContext Issue(Role role, const std::string& region,
                                 const std::string& name = "") const {
    const Identity holder{run_, role, region, role == Role::kSite && name.empty() ? "site" : name};
    return *TlsContext::FromPem(*IssueCredential(pem_, holder));
  }
  [[nodiscard]] const std::string& pem() const { return pem_; }

 private:
  std::string run_;
  std::string pem_;
};

}  // namespace headwater
