// The credentials that a run's authority has voided.
#pragma once

#include <map>
#include <string>
#include <string_view>

#include "headwater/result.h"
#include "net/identity.h"

struct evp_pkey_st;

namespace headwater {

// A list is text, with one line for each holder: ROLE REGION NAME ISSUED_BEFORE_US SIGNATURE. Each
// line is signed by itself and lists are only ever merged, so no list can undo another. A line that
// begins with # is skipped.
class Revocations {
 public:
  static constexpr std::size_t kMaxHolders = 10'000;
  static constexpr std::size_t kMaxTextBytes = std::size_t{4} << 20;

  static Result<std::string> Sign(evp_pkey_st& authority, const Identity& holder,
                                  WallTime issued_before);

  // Takes every good line, and fails if there was another. `only_hubs` skips the lines that a
  // dialer has no use for, unchecked.
  Status Merge(std::string_view text, evp_pkey_st& authority, bool only_hubs);
  // Takes a line whose signature has been checked elsewhere, as the ledger's have.
  void Trust(std::string_view line);

  // The holder's credentials that were issued before this are void.
  [[nodiscard]] WallTime VoidBefore(const Identity& holder) const;
  // So are those whose issuer didn't know of that revocation, whatever its clock said, but for one
  // of that very moment, which `revoke --older` spares.
  [[nodiscard]] bool Voids(const Identity& credential) const;
  // Equal for equal lists.
  [[nodiscard]] std::string Text() const;
  [[nodiscard]] std::string TextOfHubs() const;
  [[nodiscard]] std::size_t size() const { return entries_.size(); }
  // Grows with each line that is taken.
  [[nodiscard]] std::uint64_t changes() const { return changes_; }

 private:
  struct Entry {
    WallTime issued_before;
    std::string line;
  };

  Status Take(std::string_view line, evp_pkey_st* authority);

  std::map<std::string, Entry> entries_;
  std::uint64_t changes_ = 0;
};

}  // namespace headwater
