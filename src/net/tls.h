// A loaded credential, and the mutual TLS 1.3 that every connection uses.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "base/time.h"
#include "headwater/result.h"
#include "headwater/types.h"
#include "net/authority.h"
#include "net/identity.h"

struct ssl_ctx_st;

namespace headwater {

// The list of net/revocations.h that lies beside a credential.
inline constexpr std::string_view kRevokedFile = "revoked";

struct CredentialHealth {
  Identity own;
  bool revoked = false;  // Its own credential.
  // The first to expire, of the peers that are connected or were just refused as expired.
  std::optional<Identity> soonest_peer;
  std::uint64_t refused_as_expired = 0;  // Connections.
  std::size_t revoked_holders = 0;
  std::string ignored;  // A file that Refresh last found wrong, and why. Empty if none.
  std::string doubt;    // As given to DoubtRevocations.
  std::string refusal;  // Why it admits no site and takes no command. Empty if it does.
};

// One holder's credential, and whom it trusts. Copies share both, and any thread may use them.
class TlsContext {
 public:
  using Save = std::function<Status(const std::string& revocations)>;

  static Result<TlsContext> Load(const std::filesystem::path& credential);
  static Result<TlsContext> FromPem(const std::string& credential_pem);

  // A copy whose dials fail unless the hub of that region answers. Regions may share an address.
  [[nodiscard]] TlsContext Expecting(std::string region) const;
  // A copy that is of one of the runs which may share an unnamed start, by ClusterConfig::branch.
  // It tells its callers so, and its dials fail if a hub of another answers. Hubs' own links
  // compare their whole cluster files instead.
  [[nodiscard]] TlsContext InBranch(std::string branch) const;
  [[nodiscard]] const std::optional<std::string>& branch() const { return branch_; }
  // Empty if any hub will do.
  [[nodiscard]] const std::string& expected_region() const { return expected_region_; }

  // Reads the credential and the list beside it again, if they have changed. A file that is wrong
  // changes nothing. Each Dial does this by itself.
  Status Refresh() const;

  // What Refresh last found wrong with that list.
  Status CheckListBeside() const;

  // Without this call only revoked hubs are known, which is all that a dialer needs. `save` gets
  // the whole list whenever it has grown.
  void KeepAllRevocations(Save save) const;
  // Succeeds once all of them are in force and saved.
  Status AddRevocations(std::string_view text) const;
  // The lines about hubs, which is all that a site needs.
  [[nodiscard]] std::string revoked_hubs() const;
  // Takes those from a hub. It keeps what is new beside the credential, if it may write there.
  void LearnRevokedHubs(std::string_view text) const;
  // The list may lack lines. Until TrustRevocations it isn't saved or passed on, and no site or
  // reader is admitted. They are told `cause`.
  void DoubtRevocations(std::string cause) const;
  // Ends the doubt, and saves the list.
  Status TrustRevocations() const;
  [[nodiscard]] bool in_doubt() const;
  // They and the operator wait until then, in case another machine has news of them.
  void HoldUntil(Instant until) const;
  // Both are kUnavailable while that caller must wait.
  Status AdmitsOperator() const;
  Status AdmitsSites() const;
  [[nodiscard]] std::string revocations() const;
  // The holder's credentials that were issued before this are void.
  [[nodiscard]] WallTime VoidBefore(const Identity& holder) const;
  [[nodiscard]] bool IsRevoked(const Identity& credential) const;
  // From now on that region's credentials are refused: its sites' by Judge, and all by JudgeMember.
  void RemoveRegion(const std::string& region) const;
  // The same for every region but these, until the next call. Other runs may have this authority.
  void ListRegions(std::set<std::string> regions) const;
  // Grows with the revocations, removals and renewals, and costs no lock.
  [[nodiscard]] std::uint64_t revision() const;

  // kRefused if the credential is revoked or shared. kUnavailable if it has expired or is of
  // another start, since a new file or another machine's answer cures that.
  Status Judge(const Identity& peer) const;
  // The same for the other end of a connection, which health() then knows of.
  Status JudgeConnected(const Identity& peer) const;
  Status JudgeMember(const Identity& peer) const;
  // Counts `peer` in health() while the result lives.
  [[nodiscard]] std::shared_ptr<const Identity> Meet(Identity peer) const;

  // Counts the connections with hubs of other regions, but for swaps of revocations.
  void NoteLink(const Identity& peer) const;
  [[nodiscard]] std::uint64_t other_hubs_met() const;

  // The present credential's certificate, and its signature of `challenge`.
  [[nodiscard]] Result<std::string> Prove(std::string_view challenge) const;
  // Whose proof that is. Fails unless this run's authority made the credential.
  [[nodiscard]] Result<Identity> CheckProof(std::string_view proof,
                                            std::string_view challenge) const;

  // Empty if the credential came as text.
  [[nodiscard]] const std::filesystem::path& file() const;
  [[nodiscard]] Identity identity() const;
  // Of the authority's public key, which stays the same for a whole run.
  [[nodiscard]] Digest authority() const;
  [[nodiscard]] CredentialHealth health() const;
  [[nodiscard]] std::shared_ptr<ssl_ctx_st> native() const;

 private:
  struct State;

  Status RefreshCredential() const;
  Status RefreshRevocations() const;
  [[nodiscard]] std::filesystem::path LearntFile() const;

  std::shared_ptr<State> state_;
  std::string expected_region_;
  std::optional<std::string> branch_;
};

// Says whose a credential is, without the cost of loading and checking it.
Result<Identity> ReadIdentity(const std::filesystem::path& credential);

}  // namespace headwater
