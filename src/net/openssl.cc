#include "net/openssl.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <charconv>
#include <ctime>
#include <iterator>
#include <sstream>

namespace headwater {

namespace {

using Signing = Owned<EVP_MD_CTX, EVP_MD_CTX_free>;

std::string TextIn(const ASN1_STRING& value) {
  return {reinterpret_cast<const char*>(ASN1_STRING_get0_data(&value)),
          static_cast<std::size_t>(ASN1_STRING_length(&value))};
}

std::optional<WallTime> TimeField(const X509& certificate, int field) {
  const std::string text = SubjectField(certificate, field);
  std::int64_t us = 0;
  if (std::from_chars(text.data(), text.data() + text.size(), us).ec != std::errc()) {
    return std::nullopt;
  }
  return WallTime(WallTime::duration(us));
}

}  // namespace

int NoPassword(char* /*buffer*/, int /*size*/, int /*writing*/, void* /*user*/) { return -1; }

std::string TakeOpenSslError() {
  const char* reason = ERR_reason_error_string(ERR_peek_error());
  ERR_clear_error();
  return reason == nullptr ? "unknown cause" : reason;
}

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

std::string SubjectField(const X509& certificate, int field) {
  const X509_NAME* subject = X509_get_subject_name(&certificate);
  const int index = X509_NAME_get_index_by_NID(subject, field, -1);
  if (index < 0) return {};
  return TextIn(*X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, index)));
}

std::vector<std::string> StartsOf(const X509& certificate) {
  const Owned<ASN1_STRING, ASN1_STRING_free> value(static_cast<ASN1_STRING*>(
      X509_get_ext_d2i(&certificate, kStartsExtension, nullptr, nullptr)));
  std::istringstream words(value ? TextIn(*value) : "");
  std::vector<std::string> starts(std::istream_iterator<std::string>(words), {});
  if (starts.empty()) starts.emplace_back(kUnnamedStart);
  return starts;
}

Result<Identity> IdentityOf(const X509& certificate) {
  const auto role = RoleNamed(SubjectField(certificate, NID_organizationalUnitName));
  std::tm expiry{};
  if (!role || ASN1_TIME_to_tm(X509_get0_notAfter(&certificate), &expiry) != 1) {
    return Error{ErrorCode::kRefused, "the certificate names no role in a run"};
  }
  return Identity{.run = SubjectField(certificate, NID_organizationName),
                  .role = *role,
                  .region = SubjectField(certificate, NID_localityName),
                  .name = SubjectField(certificate, NID_commonName),
                  .issued_at = TimeField(certificate, kIssuedAtField).value_or(WallTime()),
                  .expires_at = WallTime(std::chrono::seconds(::timegm(&expiry))),
                  .issuer_knew = TimeField(certificate, kIssuerKnewField),
                  .starts = StartsOf(certificate)};
}

Result<Signature> Sign(EVP_PKEY& key, std::string_view message) {
  Signature signature{};
  std::size_t size = signature.size();
  const Signing signing(EVP_MD_CTX_new());
  if (signing && EVP_DigestSignInit(signing.get(), nullptr, nullptr, nullptr, &key) == 1 &&
      EVP_DigestSign(signing.get(), signature.data(), &size, Unsigned(message), message.size()) ==
          1) {
    return signature;
  }
  return Error{ErrorCode::kInvalid, "can't sign: " + TakeOpenSslError()};
}

bool Verifies(EVP_PKEY& key, std::string_view message, const Signature& signature) {
  const Signing signing(EVP_MD_CTX_new());
  const bool good = signing &&
                    EVP_DigestVerifyInit(signing.get(), nullptr, nullptr, nullptr, &key) == 1 &&
                    EVP_DigestVerify(signing.get(), signature.data(), signature.size(),
                                     Unsigned(message), message.size()) == 1;
  ERR_clear_error();
  return good;
}

}  // namespace headwater
