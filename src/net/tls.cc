#include "net/tls.h"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <fstream>
#include <list>
#include <mutex>
#include <sstream>

#include "base/check.h"
#include "base/digest.h"
#include "base/try.h"
#include "net/openssl.h"
#include "net/protocols.h"
#include "net/revocations.h"

namespace headwater {
namespace {

// Ours take under 2 KiB. OpenSSL would set aside 100 KiB for a stranger's.
constexpr long kMaxCertificateBytes = 8L << 10;

constexpr std::string_view kPemDashes = "-----";

struct Credential {
  std::shared_ptr<SSL_CTX> context;
  std::shared_ptr<EVP_PKEY> authority;  // Its public key.
  Identity identity;
  std::string revoked_hubs;  // As its issuer knew them. They follow the certificates.
};

// Changes whenever the file does.
using Stamp = std::array<std::int64_t, 4>;

constexpr Stamp kNoFile{};
constexpr Stamp kUnreadable{-1};

Stamp StampOf(const std::filesystem::path& file) {
  struct stat facts {};
  if (::stat(file.c_str(), &facts) != 0) return errno == ENOENT ? kNoFile : kUnreadable;
  return {static_cast<std::int64_t>(facts.st_ino), facts.st_size, facts.st_ctim.tv_sec,
          facts.st_ctim.tv_nsec};
}

// Stops a little past `most_bytes`.
Result<std::string> ReadText(const std::filesystem::path& path, std::string_view what,
                             std::size_t most_bytes) {
  std::ifstream file(path, std::ios::binary);
  std::string text;
  for (std::array<char, 4096> block{}; file && text.size() <= most_bytes;) {
    file.read(block.data(), block.size());
    text.append(block.data(), static_cast<std::size_t>(file.gcount()));
  }
  if (file.is_open() && !file.bad()) return text;
  return Error{ErrorCode::kNotFound, fmt::format("can't read the {} {}: {}", what, path.string(),
                                                 std::generic_category().message(errno))};
}

// Our dialers offer one protocol. OpenSSL has checked the list's lengths. Another release's is
// refused only after the handshake, so that its dialer can be told what this side speaks.
int SelectProtocol(SSL* /*ssl*/, const unsigned char** chosen, unsigned char* chosen_size,
                   const unsigned char* offered, unsigned int /*offered_size*/, void* /*user*/) {
  const std::string_view first(reinterpret_cast<const char*>(offered) + 1, *offered);
  if (!first.starts_with(kAnyProtocol)) return SSL_TLSEXT_ERR_ALERT_FATAL;
  *chosen = offered + 1;
  *chosen_size = *offered;
  return SSL_TLSEXT_ERR_OK;
}

bool Configure(SSL_CTX* context, const Pem& pem) {
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_verify_depth(context, 0);
  SSL_CTX_set_max_cert_list(context, kMaxCertificateBytes);
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_options(context, SSL_OP_IGNORE_UNEXPECTED_EOF);  // Frames carry their own length.
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_alpn_select_cb(context, SelectProtocol, nullptr);
  EVP_PKEY* authority = X509_get0_pubkey(pem.certificates[1].get());
  // Judge checks the time instead, so that the peer can be told the date and the fix.
  return X509_VERIFY_PARAM_set_flags(SSL_CTX_get0_param(context), X509_V_FLAG_NO_CHECK_TIME) == 1 &&
         SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1 &&
         SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") == 1 &&
         SSL_CTX_set1_groups_list(context, "X25519") == 1 &&
         SSL_CTX_set_num_tickets(context, 0) == 1 &&
         SSL_CTX_use_certificate(context, pem.certificates[0].get()) == 1 &&
         SSL_CTX_use_PrivateKey(context, pem.key.get()) == 1 &&
         SSL_CTX_check_private_key(context) == 1 && authority != nullptr &&
         X509_verify(pem.certificates[0].get(), authority) == 1 &&
         X509_STORE_add_cert(SSL_CTX_get_cert_store(context), pem.certificates[1].get()) == 1;
}

Result<Credential> ParseCredential(const std::string& text) {
  const auto unusable = [](const std::string& cause) {
    return Error{ErrorCode::kInvalid, "not a usable credential (" + cause +
                                          "): use one from `headwater init` or `headwater issue`"};
  };
  const Pem pem = ParsePem(text);
  if (!pem.key || pem.certificates.size() != 2) {
    return unusable("it must hold one key and two certificates");
  }
  auto identity = IdentityOf(*pem.certificates[0]);
  if (!identity.ok()) return unusable(identity.error().message);
  std::shared_ptr<SSL_CTX> context(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  if (!context || !Configure(context.get(), pem)) return unusable(TakeOpenSslError());
  return Credential{std::move(context),
                    {X509_get_pubkey(pem.certificates[1].get()), EVP_PKEY_free},
                    *std::move(identity),
                    text.substr(text.rfind(kPemDashes) + kPemDashes.size())};
}

Error InFile(const std::filesystem::path& file, const Error& error) {
  return {error.code, file.string() + ": " + error.message};
}

Result<Credential> ReadCredential(const std::filesystem::path& file) {
  const auto text = ReadText(file, "credential", kMaxPemBytes);
  HW_TRY(text);
  auto credential = ParseCredential(*text);
  if (!credential.ok()) return InFile(file, credential.error());
  return credential;
}

bool Renews(const Credential& next, const Credential& last) {
  const Identity& holder = last.identity;
  // A hub's disk is of its start.
  return EVP_PKEY_eq(next.authority.get(), last.authority.get()) == 1 &&
         next.identity.Holder() == holder.Holder() &&
         (holder.role != Role::kHub || OfOneStart(next.identity, holder));
}

}  // namespace

struct TlsContext::State {
  std::filesystem::path file;

  // Held through the slow part of a change. A change takes both locks, and a reader either.
  std::recursive_mutex changing;
  Stamp credential_stamp{};
  Stamp revocations_stamp{};
  Save save;
  std::optional<std::uint64_t> saved_revision = 0;

  std::mutex mutex;
  Credential credential;
  Revocations revocations;
  std::atomic<std::uint64_t> revision = 0;
  std::set<std::string> removed_regions;
  std::optional<std::set<std::string>> listed_regions;
  std::atomic<std::uint64_t> other_changes = 0;  // Removals and renewals.
  std::string ignored;
  Status list_beside;
  std::uint64_t other_hubs_met = 0;
  std::string doubt;
  std::atomic<Instant> held_until;
  std::list<Identity> peers;
  Identity expired_peer;  // The last one.
  Instant expired_peer_until;
  std::uint64_t refused_as_expired = 0;
};

Result<TlsContext> TlsContext::Load(const std::filesystem::path& credential) {
  TlsContext loaded;
  loaded.state_ = std::make_shared<State>();
  loaded.state_->credential_stamp = StampOf(credential);
  auto read = ReadCredential(credential);
  HW_TRY(read);
  loaded.state_->credential = *std::move(read);
  loaded.state_->file = std::filesystem::absolute(credential);  // The program may change folder.
  std::ignore = loaded.AddRevocations(loaded.state_->credential.revoked_hubs);
  const auto learnt = ReadText(loaded.LearntFile(), "revocations", Revocations::kMaxTextBytes);
  // A line that a crash has torn comes again from the next hub.
  if (learnt.ok()) std::ignore = loaded.AddRevocations(*learnt);
  return loaded;
}

Result<TlsContext> TlsContext::FromPem(const std::string& credential_pem) {
  auto parsed = ParseCredential(credential_pem);
  HW_TRY(parsed);
  TlsContext loaded;
  loaded.state_ = std::make_shared<State>();
  loaded.state_->credential = *std::move(parsed);
  std::ignore = loaded.AddRevocations(loaded.state_->credential.revoked_hubs);
  return loaded;
}

TlsContext TlsContext::Expecting(std::string region) const {
  TlsContext copy = *this;
  copy.expected_region_ = std::move(region);
  return copy;
}

TlsContext TlsContext::InBranch(std::string branch) const {
  TlsContext copy = *this;
  copy.branch_ = std::move(branch);
  return copy;
}

Status TlsContext::Refresh() const {
  if (state_->file.empty()) return {};
  // A dialer doesn't wait for another thread's disk.
  const std::unique_lock changing(state_->changing, std::try_to_lock);
  if (!changing) return {};
  const Status credential = RefreshCredential();
  const Status revocations = RefreshRevocations();
  Status status = credential.ok() ? revocations : credential;
  const std::scoped_lock lock(state_->mutex);
  state_->ignored = status.ok() ? "" : status.error().message;
  state_->list_beside = revocations;
  return status;
}

Status TlsContext::CheckListBeside() const {
  const std::scoped_lock lock(state_->mutex);
  return state_->list_beside;
}

Status TlsContext::RefreshCredential() const {
  const Stamp stamp = StampOf(state_->file);
  if (stamp == state_->credential_stamp) return {};
  auto next = ReadCredential(state_->file);
  HW_TRY(next);
  if (!Renews(*next, state_->credential)) {
    return InFile(state_->file,
                  {ErrorCode::kRefused, fmt::format("it is not for {} in this start of the run",
                                                    state_->credential.identity.Holder())});
  }
  if (const Status usable = Judge(next->identity);
      !usable.ok() && Judge(state_->credential.identity).ok()) {
    return InFile(state_->file, usable.error());
  }
  state_->credential_stamp = stamp;
  std::ignore = AddRevocations(next->revoked_hubs);
  const std::scoped_lock lock(state_->mutex);
  state_->credential = *std::move(next);
  ++state_->other_changes;
  return {};
}

Status TlsContext::RefreshRevocations() const {
  const std::filesystem::path file = state_->file.parent_path() / kRevokedFile;
  const Stamp stamp = StampOf(file);
  if (stamp == state_->revocations_stamp || stamp == kNoFile) return {};
  const auto text = ReadText(file, "revocations", Revocations::kMaxTextBytes);
  HW_TRY(text);
  if (const Status added = AddRevocations(*text); !added.ok()) return InFile(file, added.error());
  state_->revocations_stamp = stamp;
  return {};
}

void TlsContext::KeepAllRevocations(Save save) const {
  const std::scoped_lock changing(state_->changing);
  state_->save = std::move(save);
  state_->revocations_stamp = {};
}

Status TlsContext::AddRevocations(std::string_view text) const {
  const std::scoped_lock changing(state_->changing);
  Revocations merged = state_->revocations;
  Status status = merged.Merge(text, *state_->credential.authority, !state_->save);
  {
    const std::scoped_lock lock(state_->mutex);
    state_->revocations = std::move(merged);
    state_->revision = state_->revocations.changes();
  }
  if (state_->save && state_->doubt.empty() && state_->saved_revision != state_->revision) {
    HW_TRY(state_->save(state_->revocations.Text()));
    state_->saved_revision = state_->revision;
  }
  return status;
}

std::string TlsContext::revoked_hubs() const {
  const std::scoped_lock lock(state_->mutex);
  return state_->revocations.TextOfHubs();
}

// The next run's credential may take this one's place.
std::filesystem::path TlsContext::LearntFile() const {
  return state_->file.parent_path() / fmt::format("revoked-hubs-{:016x}", authority().low);
}

// Other ranks and sites may share the file, so it is only ever appended to.
void TlsContext::LearnRevokedHubs(std::string_view text) const {
  const std::scoped_lock changing(state_->changing);
  const std::uint64_t before = state_->revision;
  std::ignore = AddRevocations(text);
  if (state_->revision == before || state_->file.empty()) return;
  const auto kept = ReadText(LearntFile(), "revocations", Revocations::kMaxTextBytes);
  std::string news;
  std::istringstream lines(revoked_hubs());
  for (std::string line; std::getline(lines, line);) {
    if (!kept.ok() || kept->find(line) == std::string::npos) news += '\n' + line;
  }
  if (!news.empty()) std::ofstream(LearntFile(), std::ios::app) << news + '\n';
}

void TlsContext::DoubtRevocations(std::string cause) const {
  const std::scoped_lock changing(state_->changing);
  const std::scoped_lock lock(state_->mutex);
  state_->doubt = std::move(cause);
}

Status TlsContext::TrustRevocations() const {
  const std::scoped_lock changing(state_->changing);
  DoubtRevocations("");
  state_->saved_revision.reset();
  return AddRevocations("");
}

bool TlsContext::in_doubt() const {
  const std::scoped_lock lock(state_->mutex);
  return !state_->doubt.empty();
}

void TlsContext::HoldUntil(Instant until) const { state_->held_until = until; }

Status TlsContext::AdmitsSites() const {
  const std::scoped_lock lock(state_->mutex);
  if (!state_->doubt.empty()) return Error{ErrorCode::kUnavailable, state_->doubt};
  return AdmitsOperator();
}

Status TlsContext::AdmitsOperator() const {
  if (Clock::now() >= state_->held_until.load()) return {};
  return Error{ErrorCode::kUnavailable, "it has just started, and asks the others who is revoked"};
}

std::string TlsContext::revocations() const {
  const std::scoped_lock lock(state_->mutex);
  return state_->revocations.Text();
}

WallTime TlsContext::VoidBefore(const Identity& holder) const {
  const std::scoped_lock lock(state_->mutex);
  return state_->revocations.VoidBefore(holder);
}

bool TlsContext::IsRevoked(const Identity& credential) const {
  const std::scoped_lock lock(state_->mutex);
  return state_->revocations.Voids(credential);
}

void TlsContext::RemoveRegion(const std::string& region) const {
  const std::scoped_lock lock(state_->mutex);
  if (state_->removed_regions.insert(region).second) ++state_->other_changes;
}

void TlsContext::ListRegions(std::set<std::string> regions) const {
  const std::scoped_lock lock(state_->mutex);
  if (state_->listed_regions != regions) ++state_->other_changes;
  state_->listed_regions = std::move(regions);
}

std::uint64_t TlsContext::revision() const { return state_->revision + state_->other_changes; }

Status TlsContext::JudgeMember(const Identity& peer) const {
  const std::scoped_lock lock(state_->mutex);
  if (const auto& listed = state_->listed_regions;
      listed && !peer.region.empty() && !listed->contains(peer.region)) {
    return Error{
        ErrorCode::kRefused,
        fmt::format("the hub's cluster file has no region {:?}, so that region's "
                    "credentials are void here. If it was added, give the hub the new file",
                    peer.region)};
  }
  if (!state_->removed_regions.contains(peer.region)) return {};
  return Error{ErrorCode::kRefused,
               fmt::format("region {:?} was removed from the run, and its credentials are void: "
                           "ask the run's operator for another region's address and credential",
                           peer.region)};
}

Status TlsContext::Judge(const Identity& peer) const {
  constexpr std::string_view kFix = "replace its file with a new one from `headwater issue`";
  if (peer.shared()) {
    return Error{ErrorCode::kRefused,
                 fmt::format("a credential for any site of a region is no longer valid: give this "
                             "site its own, from `headwater issue DIR --region {} --site NAME`",
                             peer.region)};
  }
  if (!OfOneStart(identity(), peer))
    return Error{ErrorCode::kUnavailable, std::string(kOtherStart)};
  if (peer.role == Role::kSite) HW_TRY(JudgeMember(peer));
  if (IsRevoked(peer)) {
    constexpr std::string_view kElsewhere =
        ", in a folder that knows of the revocation; `headwater revoke DIR` fetches it";
    return Error{ErrorCode::kRefused,
                 fmt::format("the credential of {} was revoked: {}{}", peer.Holder(), kFix,
                             peer.issued_at < VoidBefore(peer) ? "" : kElsewhere)};
  }
  if (!peer.expired()) return {};
  const std::string flaw = peer.endless() ? "has no end, and so counts as expired"
                                          : "expired on " + DateOf(peer.expires_at);
  return Error{ErrorCode::kUnavailable,
               fmt::format("the credential of {} {}: {}", peer.Holder(), flaw, kFix)};
}

Status TlsContext::JudgeConnected(const Identity& peer) const {
  // One that still runs dials again well within this.
  constexpr Duration kRemembered = std::chrono::seconds(30);
  Status status = Judge(peer);
  if (status.ok() || status.error().code != ErrorCode::kUnavailable || !peer.expired())
    return status;
  const std::scoped_lock lock(state_->mutex);
  state_->expired_peer = peer;
  state_->expired_peer_until = Clock::now() + kRemembered;
  ++state_->refused_as_expired;
  return status;
}

std::shared_ptr<const Identity> TlsContext::Meet(Identity peer) const {
  std::unique_lock lock(state_->mutex);
  const auto at = state_->peers.insert(state_->peers.end(), std::move(peer));
  lock.unlock();
  return {&*at, [state = state_, at](const Identity* /*peer*/) {
            const std::scoped_lock erasing(state->mutex);
            state->peers.erase(at);
          }};
}

void TlsContext::NoteLink(const Identity& peer) const {
  const std::scoped_lock lock(state_->mutex);
  if (peer.role == Role::kHub && peer.region != state_->credential.identity.region) {
    ++state_->other_hubs_met;
  }
}

std::uint64_t TlsContext::other_hubs_met() const {
  const std::scoped_lock lock(state_->mutex);
  return state_->other_hubs_met;
}

Result<std::string> TlsContext::Prove(std::string_view challenge) const {
  const std::shared_ptr<SSL_CTX> context = native();
  const auto signature = Sign(*SSL_CTX_get0_privatekey(context.get()), challenge);
  HW_TRY(signature);
  unsigned char* encoded = nullptr;
  const int size = i2d_X509(SSL_CTX_get0_certificate(context.get()), &encoded);
  HW_CHECK(size > 0);
  std::string proof(signature->begin(), signature->end());
  proof.append(encoded, encoded + size);
  OPENSSL_free(encoded);
  return proof;
}

Result<Identity> TlsContext::CheckProof(std::string_view proof, std::string_view challenge) const {
  const Error bad{ErrorCode::kInvalid, "its proof of a new credential doesn't hold"};
  Signature signature{};
  if (proof.size() <= signature.size()) return bad;
  std::copy_n(proof.begin(), signature.size(), signature.begin());
  proof.remove_prefix(signature.size());
  const unsigned char* encoded = Unsigned(proof);
  const Certificate certificate(d2i_X509(nullptr, &encoded, static_cast<long>(proof.size())));
  std::unique_lock lock(state_->mutex);
  const std::shared_ptr<EVP_PKEY> authority = state_->credential.authority;
  lock.unlock();
  const bool certified = certificate && X509_verify(certificate.get(), authority.get()) == 1;
  EVP_PKEY* key = certified ? X509_get0_pubkey(certificate.get()) : nullptr;
  ERR_clear_error();
  if (key == nullptr || !Verifies(*key, challenge, signature)) return bad;
  return IdentityOf(*certificate);
}

const std::filesystem::path& TlsContext::file() const { return state_->file; }

Identity TlsContext::identity() const {
  const std::scoped_lock lock(state_->mutex);
  return state_->credential.identity;
}

Digest TlsContext::authority() const {
  const std::scoped_lock lock(state_->mutex);
  unsigned char* encoded = nullptr;
  const int size = i2d_PUBKEY(state_->credential.authority.get(), &encoded);
  HW_CHECK(size > 0);
  const Digest digest = DigestOf(std::as_bytes(std::span(encoded, static_cast<std::size_t>(size))));
  OPENSSL_free(encoded);
  return digest;
}

CredentialHealth TlsContext::health() const {
  const Status admits = AdmitsSites();
  const std::scoped_lock lock(state_->mutex);
  const Identity& own = state_->credential.identity;
  CredentialHealth health{.own = own,
                          .revoked = state_->revocations.Voids(own),
                          .revoked_holders = state_->revocations.size(),
                          .ignored = state_->ignored,
                          .doubt = state_->doubt,
                          .refusal = admits.ok() ? "" : admits.error().message};
  const auto soonest = std::ranges::min_element(state_->peers, {}, &Identity::expires_at);
  if (soonest != state_->peers.end()) health.soonest_peer = *soonest;
  if (Clock::now() < state_->expired_peer_until) health.soonest_peer = state_->expired_peer;
  health.refused_as_expired = state_->refused_as_expired;
  return health;
}

std::shared_ptr<ssl_ctx_st> TlsContext::native() const {
  const std::scoped_lock lock(state_->mutex);
  return state_->credential.context;
}

Result<Identity> ReadIdentity(const std::filesystem::path& credential) {
  const auto text = ReadText(credential, "credential", kMaxPemBytes);
  HW_TRY(text);
  const Bio bio(BIO_new_mem_buf(text->data(), static_cast<int>(text->size())));
  const Certificate first(PEM_read_bio_X509(bio.get(), nullptr, NoPassword, nullptr));
  if (!first) return InFile(credential, {ErrorCode::kInvalid, TakeOpenSslError()});
  return IdentityOf(*first);
}

}  // namespace headwater
