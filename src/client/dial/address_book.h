// The addresses at which a hub's head may be, and which of them to dial when.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "headwater/result.h"

namespace headwater {

// The favourite is where the head was last found, or said to be. It is dialed every kRedialAfter,
// and the others share as many dials between them. Each dial costs a hub a handshake, so the pause
// grows as a search goes on.
class AddressBook {
 public:
  static constexpr std::size_t kMaxAddresses = 512;
  static constexpr Duration kRedialAfter = std::chrono::milliseconds(100);
  static constexpr Duration kLongestPause = std::chrono::seconds(1);
  // A dial that has had no answer for this long no longer holds up the next.
  static constexpr Duration kHeadStart = std::chrono::milliseconds(250);

  // From "host:port,host:port,...". The first is the favourite.
  static Result<AddressBook> Parse(std::string_view list);

  // Both ignore what isn't an address, and any past the limit. Learn also ignores a machine that
  // another address leads to.
  void Learn(const std::string& address);
  void Favour(const std::string& address);

  // A hub names each machine by its site_address, but behind a gateway only the given addresses
  // work. This notes which machine has answered at `address`. Empty if none did.
  void Identify(const std::string& address, const std::string& machine);
  // The address at which that machine has answered, or its own if the user named that.
  [[nodiscard]] std::optional<std::string> WayTo(const std::string& machine) const;
  void FavourMachine(const std::string& machine) { Favour(WayTo(machine).value_or(machine)); }
  // The given addresses that may lead to any machine.
  [[nodiscard]] std::vector<std::string> Unidentified() const;

  // Shortens its longer pauses by up to half, for a `random` from 0 to 1, so that the ranks that
  // have lost a hub together don't dial together.
  void Stagger(double random) { stagger_ = 1 - random / 2; }

  // When Begin will next have an address. Instant::max() while all are being dialed.
  [[nodiscard]] Instant due() const;
  std::optional<std::string> Begin(Instant now);
  void End(const std::string& address, Instant now);
  // Forgets all dials, so that the next search starts at once with the favourite.
  void Restart();

  [[nodiscard]] std::size_t size() const { return entries_.size(); }
  [[nodiscard]] const std::string& address(std::size_t index) const {
    return entries_[index].address;
  }
  // Whether the user named it.
  [[nodiscard]] bool given(const std::string& address) const;

 private:
  struct Entry {
    std::string address;
    bool given = false;
    std::optional<Instant> began;  // While it is being dialed.
    std::optional<Instant> ended;
    std::string machine;
  };

  [[nodiscard]] Instant DueAt(const Entry& entry) const;

  std::vector<Entry> entries_;            // The favourite comes first.
  std::optional<Instant> first_failure_;  // Of this search.
  double stagger_ = 1;
};

}  // namespace headwater
