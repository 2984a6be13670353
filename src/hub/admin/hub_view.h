// What readers may ask of a running hub.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/layout.h"
#include "base/time.h"
#include "headwater/result.h"
#include "proto/global.pb.h"
#include "proto/manifest.pb.h"
#include "proto/reader.pb.h"
#include "proto/status.pb.h"

namespace headwater {

inline Error CannotAnswerYet(const std::string& cause) {
  return {ErrorCode::kUnavailable, "the hub can't answer yet: " + cause};
}

// Each call may come from any thread, and waits for the hub's own threads. All but Look and Origin
// fail with kUnavailable until the hub has recovered, and while its disk holds it up.
class HubView {
 public:
  // What an answer may come from. The second is for Question::allow_old.
  enum class Disk : std::uint8_t { kRecovered, kAny };

  virtual ~HubView() = default;

  virtual proto::Picture Look(const proto::Look& look) = 0;
  // The low half of Ledger::origin. It never waits, and fails only while the ledger is empty.
  virtual Result<std::uint64_t> Origin() = 0;
  // The text that it last took anything from. It never waits.
  virtual std::string ClusterFile() = 0;
  virtual Result<Version> Newest(Disk disk) = 0;
  // As Ledger::TensorsToExport. Only for a hub that has a version.
  virtual Result<std::vector<TensorSpec>> Tensors() = 0;
  // As Head::VersionAt.
  virtual Result<proto::Version> VersionAt(std::uint64_t number, Disk disk) = 0;
  virtual Result<proto::History> History() = 0;
  virtual Result<proto::DataAnswer> Data(const proto::DataQuery& query, Disk disk) = 0;
  // As in OrderDesk.
  virtual Result<proto::OrderState> Submit(const proto::Order& order) = 0;
  virtual Result<proto::QuarantineList> Quarantined() = 0;
  // The ledger's newest version, once a majority has confirmed that none newer was acknowledged
  // before this call. The hub may not hold its values yet.
  virtual Result<proto::Answer::Acknowledged> Acknowledged(Duration patience) = 0;
  virtual Result<std::vector<std::string>> Manifests(std::uint64_t first_index, std::uint32_t most,
                                                     Disk disk) = 0;
  Result<std::vector<std::string>> Manifests(std::uint64_t first_index, std::uint32_t most) {
    return Manifests(first_index, most, Disk::kRecovered);
  }
  virtual Result<proto::LedgerFindings> Find(const proto::LedgerQuery& query, Disk disk) = 0;
  // The ledger's newest, whole.
  virtual Result<proto::Answer::Snapshot> Snapshot(Disk /*disk*/) {
    return CannotAnswerYet("it is starting");
  }
  // As in HubOptions.
  virtual Result<std::string> ModelFiles() { return CannotAnswerYet("it is starting"); }
  // Also before it has recovered.
  virtual Result<proto::Answer::Rest> Rest(const proto::Question::Rest& question) = 0;
  // As Agreement::Vouch, so only before it has recovered.
  virtual Status Vouch() = 0;
  // As in Agreement.
  virtual Result<bool> BeginRun(bool /*only_asks*/) {
    return Error{ErrorCode::kUnavailable, "the hub waits for its machines"};
  }
  virtual Result<proto::Voters> Electorate() = 0;
};

}  // namespace headwater
