#include "net/authority.h"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include "base/check.h"
#include "base/digest.h"
#include "base/try.h"
#include "net/openssl.h"
#include "net/revocations.h"

namespace headwater {
namespace {

constexpr std::size_t kMaxNameBytes = 256;
constexpr WallTime kNever = std::chrono::sys_days(std::chrono::year(9999) / 12 / 31);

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

// Ed25519 keeps a handshake near 1 KB each way, which counts on a thin link.
Key MakeKey() {
  Key key(EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519"));
  HW_CHECK(key != nullptr);
  return key;
}

bool SetStarts(X509& certificate, const std::vector<std::string>& starts) {
  const Owned<ASN1_STRING, ASN1_STRING_free> words(ASN1_IA5STRING_new());
  return ASN1_STRING_set(words.get(), fmt::to_string(fmt::join(starts, " ")).c_str(), -1) == 1 &&
         X509_add1_ext_i2d(&certificate, kStartsExtension, words.get(), 0, X509V3_ADD_REPLACE) == 1;
}

std::string NewStartId() { return fmt::format("{:016x}", RandomNonce()); }

// `issuer` is null for the authority's own certificate.
Result<Certificate> Certify(const Identity& holder, EVP_PKEY& key, const X509* issuer,
                            EVP_PKEY& issuer_key) {
  Certificate made(X509_new());
  const std::string role(NameOf(holder.role));
  const auto text_of = [](WallTime time) {
    return std::to_string(time.time_since_epoch().count());
  };
  const std::initializer_list<std::pair<int, std::string>> fields = {
      {NID_organizationName, holder.run},
      {NID_organizationalUnitName, issuer == nullptr ? "authority" : role},
      {NID_localityName, holder.region},
      {NID_commonName, holder.name},
      {kIssuedAtField, text_of(holder.issued_at)},
      {kIssuerKnewField, holder.issuer_knew ? text_of(*holder.issuer_knew) : ""}};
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
  const std::time_t expiry =
      std::chrono::floor<std::chrono::seconds>(holder.expires_at).time_since_epoch().count();
  // Valid from 1970, so that a clock which is behind locks nobody out.
  const bool signed_it =
      X509_set_version(made.get(), X509_VERSION_3) == 1 &&
      ASN1_INTEGER_set_uint64(X509_get_serialNumber(made.get()), serial | 1U) == 1 &&
      ASN1_TIME_set_string_X509(X509_getm_notBefore(made.get()), "19700101000000Z") == 1 &&
      ASN1_TIME_set(X509_getm_notAfter(made.get()), expiry) != nullptr &&
      X509_set_issuer_name(made.get(),
                           issuer == nullptr ? subject : X509_get_subject_name(issuer)) == 1 &&
      X509_set_pubkey(made.get(), &key) == 1 &&
      X509_add_ext(made.get(), constraints.get(), -1) == 1 && SetStarts(*made, holder.starts) &&
      X509_sign(made.get(), &issuer_key, nullptr) > 0;
  if (!signed_it) {
    return Error{ErrorCode::kInvalid, "can't sign a certificate: " + TakeOpenSslError()};
  }
  return made;
}

Result<Pem> OpenAuthority(const std::string& authority_pem, const Identity& holder) {
  Pem authority = ParsePem(authority_pem);
  if (!authority.key || authority.certificates.size() != 1 ||
      X509_check_ca(authority.certificates[0].get()) == 0 ||
      X509_check_private_key(authority.certificates[0].get(), authority.key.get()) != 1) {
    ERR_clear_error();
    return Error{ErrorCode::kInvalid,
                 "not a run's authority: use the authority file that `headwater init` wrote"};
  }
  const std::string run = SubjectField(*authority.certificates[0], NID_organizationName);
  if (run != holder.run) {
    return Error{ErrorCode::kInvalid,
                 "the authority belongs to run '" + run + "', not '" + holder.run + "'"};
  }
  if (holder.region.empty() && (holder.role == Role::kHub || holder.role == Role::kSite)) {
    return Error{ErrorCode::kInvalid, "a credential needs a region"};
  }
  return authority;
}

}  // namespace

Result<std::string> MakeAuthority(const std::string& run) {
  if (run.empty()) return Error{ErrorCode::kInvalid, "a run needs a name"};
  const Key key = MakeKey();
  const auto certificate =
      Certify({.run = run, .issued_at = WallNow(), .expires_at = kNever, .starts = {NewStartId()}},
              *key, nullptr, *key);
  HW_TRY(certificate);
  return PemText(*key, {certificate->get()});
}

Result<std::string> NextStart(const std::string& authority_pem, const std::string& run,
                              EarlierSites sites) {
  const auto authority = OpenAuthority(authority_pem, {.run = run, .role = Role::kOperator});
  HW_TRY(authority);
  X509& certificate = *authority->certificates[0];
  std::vector<std::string> starts;
  if (sites == EarlierSites::kAdmitted) starts = StartsOf(certificate);
  starts.insert(starts.begin(), NewStartId());
  HW_CHECK(SetStarts(certificate, starts) &&
           X509_sign(&certificate, authority->key.get(), nullptr) > 0);
  return PemText(*authority->key, {&certificate});
}

Result<std::string> IssueCredential(const std::string& authority_pem, const Identity& holder) {
  const auto authority = OpenAuthority(authority_pem, holder);
  HW_TRY(authority);
  Identity dated = holder;
  if (dated.issued_at == WallTime()) dated.issued_at = WallNow();
  if (dated.expires_at == WallTime()) dated.expires_at = WallNow() + kCredentialLifetime;
  const X509* issuer = authority->certificates[0].get();
  dated.starts = StartsOf(*issuer);
  const Key key = MakeKey();
  const auto certificate = Certify(dated, *key, issuer, *authority->key);
  HW_TRY(certificate);
  return PemText(*key, {certificate->get(), issuer});
}

Result<std::string> SignRevocation(const std::string& authority_pem, const Identity& holder,
                                   WallTime issued_before) {
  const auto authority = OpenAuthority(authority_pem, holder);
  HW_TRY(authority);
  return Revocations::Sign(*authority->key, holder, issued_before);
}

}  // namespace headwater
