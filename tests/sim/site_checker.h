// Compares what sites are told, and the ledger's books, with what the stripes really folded.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "config/config.h"
#include "headwater/site.h"
#include "ledger/ledger.h"
#include "sim/credentials.h"
#include "sim/data_checker.h"
#include "sim/wire.h"
#include "work/books.h"

namespace headwater::sim {

class SiteChecker {
 public:
  struct Folded {
    float weight = 0;
    std::vector<Part> parts;  // Of all ranks, at all stripes.
  };

  SiteChecker(const ClusterConfig& config, const Ledger& chosen)
      : config_(config), chosen_(chosen) {}

  void OnClosed(const DeltaId& delta, const Folded& folded);
  void OnSealed(const Part& part) { updates_[{part.session, part.update}].part = part; }
  void OnReceipt(std::uint64_t session, const Receipt& receipt);
  void OnFate(std::uint64_t session, const Fate& fate);
  // What must hold however long after a fate was told.
  void Audit();
  DataChecker& data() { return data_; }
  Credentials& credentials() { return credentials_; }

  [[nodiscard]] bool has_fate(std::uint64_t session, std::uint64_t update) const;
  // How many of the site's have reached a delta.
  [[nodiscard]] std::uint64_t updates_of(const std::string& site) const;

 private:
  struct Update {
    std::optional<DeltaId> delta;  // These three are the truth, once its delta has closed.
    float weight = 0;
    Part part;
    std::optional<Receipt> receipt;
    std::optional<Fate> fate;
  };

  void CheckApplied(const Update& update) const;

  const ClusterConfig& config_;
  const Ledger& chosen_;
  DataChecker data_{chosen_};
  Credentials credentials_;
  std::map<std::pair<std::uint64_t, std::uint64_t>, Update> updates_;  // By session and number.
  // What the first rank to hear it was told, by the update's site, first step and steps.
  std::map<std::tuple<std::string, std::uint64_t, std::uint64_t>, Verdict> verdicts_;
  std::map<std::string, std::set<std::uint64_t>> steps_;  // In deltas, by site.
  std::map<std::string, std::uint64_t> folded_;           // Updates, by site.
  std::map<RegionId, Books> books_;
  std::uint64_t booked_ = 0;  // Entries.
};

}  // namespace headwater::sim
