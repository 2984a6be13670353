#include "client/dial/address_book.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/try.h"
#include "net/channel.h"

namespace headwater {
namespace {

// Of the search so far. So backing off makes an outage at most this much longer.
constexpr double kPauseShare = 0.1;

std::string Trimmed(std::string_view text) {
  text.remove_prefix(std::min(text.size(), text.find_first_not_of(' ')));
  return std::string(text.substr(0, text.find_last_not_of(' ') + 1));
}

}  // namespace

Result<AddressBook> AddressBook::Parse(std::string_view list) {
  if (std::cmp_greater_equal(std::ranges::count(list, ','), kMaxAddresses)) {
    return Error{ErrorCode::kInvalid,
                 fmt::format("a hub may have at most {} addresses", kMaxAddresses)};
  }
  AddressBook book;
  for (std::size_t first = 0; first <= list.size();) {
    const std::size_t end = std::min(list.find(',', first), list.size());
    const std::string address = Trimmed(list.substr(first, end - first));
    HW_TRY(CheckAddress(address));
    book.Learn(address);
    first = end + 1;
  }
  for (Entry& entry : book.entries_) entry.given = true;
  return book;
}

void AddressBook::Learn(const std::string& address) {
  if (entries_.size() < kMaxAddresses && CheckAddress(address).ok() && !WayTo(address) &&
      std::ranges::find(entries_, address, &Entry::address) == entries_.end()) {
    entries_.push_back({address});
  }
}

void AddressBook::Favour(const std::string& address) {
  Learn(address);
  const auto found = std::ranges::find(entries_, address, &Entry::address);
  if (found != entries_.end()) std::rotate(entries_.begin(), found, found + 1);
}

void AddressBook::Identify(const std::string& address, const std::string& machine) {
  const auto found = std::ranges::find(entries_, address, &Entry::address);
  if (found == entries_.end()) return;
  found->machine = machine;
  if (machine == address) return;
  std::erase_if(entries_, [&](const Entry& entry) {
    return entry.address == machine && !entry.given && !entry.began;
  });
}

std::optional<std::string> AddressBook::WayTo(const std::string& machine) const {
  if (machine.empty()) return std::nullopt;
  const auto known = std::ranges::find(entries_, machine, &Entry::machine);
  if (known != entries_.end()) return known->address;
  const auto own = std::ranges::find(entries_, machine, &Entry::address);
  if (own != entries_.end() && own->given && own->machine.empty()) return machine;
  return std::nullopt;
}

std::vector<std::string> AddressBook::Unidentified() const {
  std::vector<std::string> addresses;
  for (const Entry& entry : entries_) {
    if (entry.given && entry.machine.empty()) addresses.push_back(entry.address);
  }
  return addresses;
}

Instant AddressBook::DueAt(const Entry& entry) const {
  if (entry.began) return Instant::max();
  if (!entry.ended) return Instant::min();
  const std::size_t turns = &entry == entries_.data() ? 1 : entries_.size() - 1;
  const double searched_s = ToSeconds(*entry.ended - first_failure_.value());
  const double pause_s = stagger_ * std::min(kPauseShare * searched_s, ToSeconds(kLongestPause));
  return *entry.ended +
         std::max(kRedialAfter, FromSeconds(pause_s)) * static_cast<Duration::rep>(turns);
}

Instant AddressBook::due() const {
  Instant first = Instant::max();
  Instant held_until = Instant::min();
  for (const Entry& entry : entries_) {
    first = std::min(first, DueAt(entry));
    if (entry.began) held_until = std::max(held_until, *entry.began + kHeadStart);
  }
  return std::max(first, held_until);
}

std::optional<std::string> AddressBook::Begin(Instant now) {
  if (now < due()) return std::nullopt;
  Entry& entry =
      *std::ranges::min_element(entries_, {}, [this](const Entry& each) { return DueAt(each); });
  entry.began = now;
  return entry.address;
}

void AddressBook::End(const std::string& address, Instant now) {
  Entry& entry = *std::ranges::find(entries_, address, &Entry::address);
  entry.began.reset();
  entry.ended = now;
  if (!first_failure_) first_failure_ = now;
}

void AddressBook::Restart() {
  first_failure_.reset();
  for (Entry& entry : entries_) entry.began = entry.ended = std::nullopt;
}

bool AddressBook::given(const std::string& address) const {
  const auto found = std::ranges::find(entries_, address, &Entry::address);
  return found != entries_.end() && found->given;
}

}  // namespace headwater
