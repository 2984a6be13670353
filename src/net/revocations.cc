#include "net/revocations.h"

#include <fmt/format.h>
#include <openssl/err.h>

#include <charconv>

#include "base/try.h"
#include "config/config.h"
#include "net/openssl.h"

namespace headwater {
namespace {

// No certificate starts like this, so neither kind of signature can pass for the other.
constexpr std::string_view kSignedPrefix = "headwater revocation 1\n";
constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

std::string KeyOf(const Identity& holder) {
  return fmt::format("{} {} {}", NameOf(holder.role), holder.region.empty() ? "-" : holder.region,
                     holder.name.empty() ? "-" : holder.name);
}

bool IsSigned(EVP_PKEY& authority, std::string_view claim, const std::string& hex) {
  Signature signature{};
  std::size_t size = 0;
  const bool parsed =
      OPENSSL_hexstr2buf_ex(signature.data(), signature.size(), &size, hex.c_str(), '\0') == 1 &&
      hex == fmt::format("{:02x}", fmt::join(signature, ""));
  ERR_clear_error();
  return parsed && Verifies(authority, std::string(kSignedPrefix).append(claim), signature);
}

std::string_view Trimmed(std::string_view line) {
  constexpr std::string_view kBlanks = " \t\r";
  if (line.starts_with(kByteOrderMark)) line.remove_prefix(kByteOrderMark.size());
  line.remove_prefix(std::min(line.find_first_not_of(kBlanks), line.size()));
  return line.substr(0, line.find_last_not_of(kBlanks) + 1);
}

bool IsOfAnotherRole(std::string_view line) {
  return RoleNamed(line.substr(0, line.find(' '))).value_or(Role::kHub) != Role::kHub;
}

// Removes the last word from `text`.
std::string_view PopWord(std::string_view& text) {
  const std::size_t space = text.rfind(' ');
  if (space == std::string_view::npos) return std::exchange(text, {});
  const std::string_view word = text.substr(space + 1);
  text = text.substr(0, space);
  return word;
}

}  // namespace

Result<std::string> Revocations::Sign(EVP_PKEY& authority, const Identity& holder,
                                      WallTime issued_before) {
  for (const std::string& name : {holder.region, holder.name}) {
    if (name.empty() || IsName(name)) continue;
    return Error{ErrorCode::kInvalid, fmt::format("{:?} is not a name of {}", name, kNameRule)};
  }
  const std::string claim =
      fmt::format("{} {}", KeyOf(holder), issued_before.time_since_epoch().count());
  const auto signature = headwater::Sign(authority, std::string(kSignedPrefix) + claim);
  HW_TRY(signature);
  return fmt::format("{} {:02x}\n", claim, fmt::join(*signature, ""));
}

Status Revocations::Merge(std::string_view text, EVP_PKEY& authority, bool only_hubs) {
  // Each bad line may cost the check of a signature.
  constexpr int kMostBadLines = 16;
  Status first_failure;
  int bad_lines = 0;
  for (std::size_t number = 1; !text.empty() && bad_lines < kMostBadLines; ++number) {
    const std::size_t end = std::min(text.find('\n'), text.size());
    const std::string_view line = Trimmed(text.substr(0, end));
    text.remove_prefix(std::min(end + 1, text.size()));
    if (line.empty() || line.starts_with('#') || (only_hubs && IsOfAnotherRole(line))) continue;
    const Status taken = Take(line, &authority);
    if (taken.ok() || bad_lines++ > 0) continue;
    first_failure =
        Error{taken.error().code, fmt::format("line {} {}", number, taken.error().message)};
  }
  return first_failure;
}

void Revocations::Trust(std::string_view line) { std::ignore = Take(line, nullptr); }

Status Revocations::Take(std::string_view line, EVP_PKEY* authority) {
  std::string_view claim = line;
  const std::string signature(PopWord(claim));
  std::string_view holder = claim;
  const std::string_view time = PopWord(holder);
  std::int64_t before_us = 0;
  std::from_chars(time.data(), time.data() + time.size(), before_us);
  const WallTime issued_before{WallTime::duration(before_us)};

  const auto known = entries_.find(std::string(holder));
  if (known != entries_.end() && issued_before <= known->second.issued_before) return {};
  if (authority != nullptr && !IsSigned(*authority, claim, signature)) {
    return Error{ErrorCode::kInvalid, "is not a revocation that this run's authority signed"};
  }
  if (known == entries_.end() && entries_.size() >= kMaxHolders) {
    return Error{ErrorCode::kRefused,
                 fmt::format("is past the limit of {} revoked holders", kMaxHolders)};
  }
  entries_[std::string(holder)] = {issued_before, std::string(line)};
  ++changes_;
  return {};
}

WallTime Revocations::VoidBefore(const Identity& holder) const {
  const auto found = entries_.find(KeyOf(holder));
  return found == entries_.end() ? WallTime() : found->second.issued_before;
}

bool Revocations::Voids(const Identity& credential) const {
  const WallTime before = VoidBefore(credential);
  if (credential.issued_at == before) return false;
  return credential.issued_at < before || credential.issuer_knew.value_or(before) < before;
}

std::string Revocations::Text() const {
  std::string text;
  for (const auto& [holder, entry] : entries_) text += entry.line + '\n';
  return text;
}

std::string Revocations::TextOfHubs() const {
  const std::string role = fmt::format("{} ", NameOf(Role::kHub));
  std::string text;
  for (auto at = entries_.lower_bound(role); at != entries_.end() && at->first.starts_with(role);
       ++at) {
    text += at->second.line + '\n';
  }
  return text;
}

}  // namespace headwater
