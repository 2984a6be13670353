#include "net/tls.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include <cstdint>
#include <fstream>
#include <string_view>
#include <vector>

#include "base/check.h"
#include "net/openssl.h"

namespace headwater {
namespace {

using Bio = Owned<BIO, BIO_free>;
using Certificate = Owned<X509, X509_free>;
using Key = Owned<EVP_PKEY, EVP_PKEY_free>;

// The version of everything sent over a Channel, as an ALPN list. Change it with any change to the
// messages that an older build would misread.
constexpr std::string_view kProtocol = "\x0bheadwater/1";
constexpr std::size_t kMaxPemBytes = std::size_t{64} << 10;
constexpr std::size_t kMaxNameBytes = 256;

const unsigned char* Unsigned(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

struct Pem {
  Key key;
  std::vector<Certificate> certificates;
};

// Stops OpenSSL from asking for a pass phrase on the terminal.
int NoPassword(char* /*buffer*/, int /*size*/, int /*writing*/, void* /*user*/) { return -1; }

Pem ParsePem(const std::string& text) {
  Pem pem;
  if (text.size() > kMaxPemBytes) return pem;
  const auto open = [&] {
    return Bio(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
  };
  pem.key.reset(PEM_read_bio_PrivateKey(open().get(), nullptr, NoPassword, nullptr));
  const Bio bio = open();
  while (X509* certificate = PEM_read_bio_X509(bio.get(), nullptr, NoPassword, nullptr)) {
    pem.certificates.emplace_back(certificate);
  }
  ERR_clear_error();
  return pem;
}

std::string PemText(const EVP_PKEY& key, std::initializer_list<const X509*> certificates) {
  const Bio bio(BIO_new(BIO_s_mem()));
  HW_CHECK(PEM_write_bio_PrivateKey(bio.get(), &key, nullptr, nullptr, 0, nullptr, nullptr) == 1);
  for (const X509* certificate : certificates) {
    HW_CHECK(PEM_write_bio_X509(bio.get(), certificate) == 1);
  }
  char* data = nullptr;
  const auto size = BIO_get_mem_data(bio.get(), &data);
  return {data, static_cast<std::size_t>(size)};
}

std::string SubjectField(const X509& certificate, int field) {
  const X509_NAME* subject = X509_get_subject_name(&certificate);
  const int index = X509_NAME_get_index_by_NID(subject, field, -1);
  if (index < 0) return {};
  const ASN1_STRING* value = X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, index));
  return {reinterpret_cast<const char*>(ASN1_STRING_get0_data(value)),
          static_cast<std::size_t>(ASN1_STRING_length(value))};
}

// Ed25519 keeps a handshake near 1 KB each way, which counts on a thin link.
Key MakeKey() {
  Key key(EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519"));
  HW_CHECK(key != nullptr);
  return key;
}

// `issuer` is null for the authority's own certificate.
Result<Certificate> Certify(const Identity& holder, EVP_PKEY& key, const X509* issuer,
                            EVP_PKEY& issuer_key) {
  Certificate made(X509_new());
  const std::string role = holder.role == Role::kHub ? "hub" : "site";
  const std::initializer_list<std::pair<int, std::string>> fields = {
      {NID_organizationName, holder.run},
      {NID_organizationalUnitName, issuer == nullptr ? "authority" : role},
      {NID_localityName, holder.region},
      {NID_commonName, holder.name}};
  X509_NAME* subject = X509_get_subject_name(made.get());
  for (const auto& [field, value] : fields) {
    if (value.empty()) continue;
    if (value.size() > kMaxNameBytes ||
        X509_NAME_add_entry_by_NID(subject, field, V_ASN1_UTF8STRING, Unsigned(value),
                                   static_cast<int>(value.size()), -1, 0) != 1) {
      ERR_clear_error();
      return Error{ErrorCode::kInvalid,
                   "a name in a credential must be UTF-8 of at most 256 bytes"};
    }
  }
  std::uint64_t serial = 0;
  HW_CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(&serial), sizeof serial) == 1);
  const Owned<X509_EXTENSION, X509_EXTENSION_free> constraints(
      X509V3_EXT_conf_nid(nullptr, nullptr, NID_basic_constraints,
                          issuer == nullptr ? "critical,CA:TRUE,pathlen:0" : "critical,CA:FALSE"));
  // A credential lasts as long as its run, so that a wrong wall clock locks nobody out.
  const bool signed_it =
      X509_set_version(made.get(), X509_VERSION_3) == 1 &&
      ASN1_INTEGER_set_uint64(X509_get_serialNumber(made.get()), serial | 1U) == 1 &&
      ASN1_TIME_set_string_X509(X509_getm_notBefore(made.get()), "19700101000000Z") == 1 &&
      ASN1_TIME_set_string_X509(X509_getm_notAfter(made.get()), "99991231235959Z") == 1 &&
      X509_set_issuer_name(made.get(),
                           issuer == nullptr ? subject : X509_get_subject_name(issuer)) == 1 &&
      X509_set_pubkey(made.get(), &key) == 1 &&
      X509_add_ext(made.get(), constraints.get(), -1) == 1 &&
      X509_sign(made.get(), &issuer_key, nullptr) > 0;
  if (!signed_it) {
    return Error{ErrorCode::kInvalid, "can't sign a certificate: " + TakeOpenSslError()};
  }
  return made;
}

int SelectProtocol(SSL* /*ssl*/, const unsigned char** chosen, unsigned char* chosen_size,
                   const unsigned char* offered, unsigned int offered_size, void* /*user*/) {
  if (std::string_view(reinterpret_cast<const char*>(offered), offered_size) != kProtocol) {
    return SSL_TLSEXT_ERR_ALERT_FATAL;
  }
  *chosen = offered + 1;
  *chosen_size = *offered;
  return SSL_TLSEXT_ERR_OK;
}

bool Configure(SSL_CTX* context, const Pem& pem) {
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_verify_depth(context, 0);
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_options(context, SSL_OP_IGNORE_UNEXPECTED_EOF);  // Frames carry their own length.
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_alpn_select_cb(context, SelectProtocol, nullptr);
  return SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1 &&
         SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") == 1 &&
         SSL_CTX_set_num_tickets(context, 0) == 1 &&
         SSL_CTX_set_alpn_protos(context, Unsigned(kProtocol), kProtocol.size()) == 0 &&
         SSL_CTX_use_certificate(context, pem.certificates[0].get()) == 1 &&
         SSL_CTX_use_PrivateKey(context, pem.key.get()) == 1 &&
         SSL_CTX_check_private_key(context) == 1 &&
         X509_verify(pem.certificates[0].get(), X509_get0_pubkey(pem.certificates[1].get())) == 1 &&
         X509_STORE_add_cert(SSL_CTX_get_cert_store(context), pem.certificates[1].get()) == 1;
}

}  // namespace

std::string TakeOpenSslError() {
  const char* reason = ERR_reason_error_string(ERR_peek_error());
  ERR_clear_error();
  return reason == nullptr ? "unknown cause" : reason;
}

Result<Identity> IdentityOf(const X509& certificate) {
  const std::string role = SubjectField(certificate, NID_organizationalUnitName);
  if (role != "hub" && role != "site") {
    return Error{ErrorCode::kRefused, "the certificate is neither a hub's nor a site's"};
  }
  return Identity{.run = SubjectField(certificate, NID_organizationName),
                  .role = role == "hub" ? Role::kHub : Role::kSite,
                  .region = SubjectField(certificate, NID_localityName),
                  .name = SubjectField(certificate, NID_commonName)};
}

Result<std::string> MakeAuthority(const std::string& run) {
  if (run.empty()) return Error{ErrorCode::kInvalid, "a run needs a name"};
  const Key key = MakeKey();
  const auto certificate = Certify({.run = run}, *key, nullptr, *key);
  if (!certificate.ok()) return certificate.error();
  return PemText(*key, {certificate->get()});
}

Result<std::string> IssueCredential(const std::string& authority_pem, const Identity& holder) {
  const Pem authority = ParsePem(authority_pem);
  if (!authority.key || authority.certificates.size() != 1 ||
      X509_check_ca(authority.certificates[0].get()) == 0 ||
      EVP_PKEY_eq(X509_get0_pubkey(authority.certificates[0].get()), authority.key.get()) != 1) {
    return Error{ErrorCode::kInvalid,
                 "not a run's authority: use the authority file that `headwater init` wrote"};
  }
  const X509* issuer = authority.certificates[0].get();
  if (const std::string run = SubjectField(*issuer, NID_organizationName); run != holder.run) {
    return Error{ErrorCode::kInvalid,
                 "the authority belongs to run '" + run + "', not '" + holder.run + "'"};
  }
  if (holder.region.empty()) return Error{ErrorCode::kInvalid, "a credential needs a region"};
  const Key key = MakeKey();
  const auto certificate = Certify(holder, *key, issuer, *authority.key);
  if (!certificate.ok()) return certificate.error();
  return PemText(*key, {certificate->get(), issuer});
}

Result<TlsContext> TlsContext::Load(const std::filesystem::path& credential) {
  std::ifstream file(credential, std::ios::binary);
  std::string text(kMaxPemBytes + 1, '\0');
  file.read(text.data(), static_cast<std::streamsize>(text.size()));
  if (!file.is_open() || file.bad()) {
    return Error{ErrorCode::kNotFound, "can't read the credential " + credential.string() + ": " +
                                           std::generic_category().message(errno)};
  }
  text.resize(static_cast<std::size_t>(file.gcount()));
  auto loaded = FromPem(text);
  if (loaded.ok()) return loaded;
  return Error{loaded.error().code, credential.string() + ": " + loaded.error().message};
}

Result<TlsContext> TlsContext::FromPem(const std::string& credential_pem) {
  const auto unusable = [](const std::string& cause) {
    return Error{ErrorCode::kInvalid, "not a usable credential (" + cause +
                                          "): use one from `headwater init` or `headwater issue`"};
  };
  const Pem pem = ParsePem(credential_pem);
  if (!pem.key || pem.certificates.size() != 2) {
    return unusable("it must hold one key and two certificates");
  }
  auto identity = IdentityOf(*pem.certificates[0]);
  if (!identity.ok()) return unusable(identity.error().message);
  TlsContext loaded;
  loaded.identity_ = *std::move(identity);
  loaded.context_.reset(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  if (!loaded.context_ || !Configure(loaded.native(), pem)) return unusable(TakeOpenSslError());
  return loaded;
}

}  // namespace headwater
