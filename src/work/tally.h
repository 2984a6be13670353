// Writes and reads proto::Tally: which sites' work each delta of an incarnation holds.
#pragma once

#include <compare>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "base/fields.h"
#include "proto/manifest.pb.h"

namespace headwater {

// One life of a site.
struct Launch {
  std::string name;
  std::uint64_t session = 0;
  std::uint32_t ranks = 0;  // It takes no part in comparisons.

  bool operator==(const Launch& other) const { return (*this <=> other) == 0; }
  std::strong_ordering operator<=>(const Launch& other) const {
    return std::tie(name, session) <=> std::tie(other.name, other.session);
  }
};

class TallyWriter {
 public:
  // The open delta takes this update.
  void Add(const Launch& launch, std::uint64_t update, std::uint64_t tokens, std::uint64_t steps);
  // A discount for age has taken so many off the update that was added last.
  void AddDiscounted(const Launch& launch, std::uint64_t tokens);
  // A cap has lowered what the site adds to the open delta.
  void NoteCapped(const std::string& site);
  // These tokens will be in no version.
  void AddRefused(const Launch& launch, std::uint64_t update, std::uint64_t tokens);
  // The open delta's work is dropped.
  void RefuseAll();
  // Takes out a launch that no earlier tally has. Returns its tokens in the open delta.
  std::uint64_t Forget(const Launch& launch);
  [[nodiscard]] bool empty() const { return rows_.empty(); }
  // Every tally must reach the ledger before a later one does.
  proto::Tally Close();

 private:
  struct Known {
    std::uint64_t number = 0;
    std::uint64_t last_update = 0;
  };
  struct Row {
    std::uint64_t tokens = 0;
    std::uint64_t steps = 0;
    std::uint64_t updates = 0;
    std::uint64_t refused_tokens = 0;
    std::uint64_t discounted_tokens = 0;
  };

  Known& Introduce(const Launch& launch, std::uint64_t update);

  std::map<Launch, Known> known_;
  std::uint64_t introduced_ = 0;
  proto::Tally open_;                  // Only its launches and capped sites.
  std::map<std::uint64_t, Row> rows_;  // By launch.
};

// Follows one region's judgements, in the ledger's order.
class TallyReader {
 public:
  struct Row {
    std::size_t site = 0;  // Its place in names().
    std::uint64_t session = 0;
    std::uint64_t first_update = 0;  // One more than the last if the delta holds none.
    std::uint64_t last_update = 0;
    std::uint64_t tokens = 0;
    std::uint64_t steps = 0;
    std::uint64_t refused_tokens = 0;  // Beside the delta.
    std::uint32_t ranks = 0;
  };

  // Empty for a delta from before the ledger had tallies.
  std::vector<Row> Read(const proto::Judgement& judgement);
  [[nodiscard]] std::optional<std::size_t> Find(const std::string& name) const;
  // Of all sites so far.
  [[nodiscard]] const std::vector<std::string>& names() const { return names_; }

 private:
  std::vector<std::string> names_;
  std::map<std::string, std::size_t> sites_;
  std::uint64_t incarnation_ = 0;
  std::vector<Row> launches_;  // The last row of each.

  friend HW_FIELDS(TallyReader, a, b, c, d);
};

}  // namespace headwater
