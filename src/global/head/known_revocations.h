// The revocations that a head knows of: its machine's, which need no majority, and its ledger's.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "ledger/ledger.h"
#include "net/revocations.h"
#include "proto/global.pb.h"

namespace headwater {

class KnownRevocations {
 public:
  explicit KnownRevocations(const Ledger& ledger) : ledger_(ledger) {}

  // Takes the machine's list, whose signatures have been checked.
  void Hear(const std::string& list);
  void FollowLedger();
  // Passes on those that the ledger lacks.
  void Describe(proto::Report& report) const;

  [[nodiscard]] const std::shared_ptr<const Revocations>& all() const { return all_; }
  // How many of the ledger's those include.
  [[nodiscard]] std::uint64_t recorded() const { return recorded_; }

 private:
  void Add(const std::vector<std::string>& lines);

  const Ledger& ledger_;
  std::shared_ptr<const Revocations> all_ = std::make_shared<Revocations>();
  std::uint64_t recorded_ = 0;
  std::vector<std::string> unrecorded_;
};

}  // namespace headwater
