// What the hub has taken from each rank and what it has told it, kept across that rank's
// connections. A pure state machine.
#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/ids.h"
#include "proto/site.pb.h"
#include "region/applicant.h"
#include "region/update.h"
#include "work/books.h"

namespace headwater::regional {

class ReceiptBook {
 public:
  explicit ReceiptBook(RegionId region) : region_(region) {}

  // Whatever the rank has missed becomes due again. Returns whether its session was known.
  bool Connect(const Applicant& rank);
  // The session is kept until several thousand others have gone after it.
  void Disconnect(std::uint64_t session);

  // An offer shows that the rank has read every receipt that was sent before its call.
  void Called(std::uint64_t session) { Promote(session, Stage::kSent, Stage::kSentBeforeCall); }
  void Offered(std::uint64_t session);
  void Taken(const SiteUpdate& update);
  // The model of `round` is the first to account for this update.
  void Settle(const UpdateOutcome& outcome, std::uint64_t round);
  void Grant(std::uint64_t incarnation) { incarnation_ = incarnation; }
  // The ledger has granted the region this one, to any process.
  void NoteIncarnation(std::uint64_t incarnation) { known_ = std::max(known_, incarnation); }
  // One of this process's deltas was judged against this version.
  void Judged(std::uint64_t parent) { open_until_ = parent; }
  // proto::Credit's incarnation. Before the grant, the first call fixes it.
  std::uint64_t Promise();
  // Zero unless one was made before the grant.
  [[nodiscard]] std::uint64_t promised() const { return promised_; }
  [[nodiscard]] bool granted() const { return incarnation_ != 0; }

  // The receipts and verdicts that can go out now. They then count as sent. `has_peers` is whether
  // all of the site's ranks have come, and this one has been told what they know.
  std::vector<proto::ToSite> TakeDue(const Applicant& rank, const Books& books, bool has_peers);

  // The sequence of the delta with the site's newest update. Zero while that is in none.
  [[nodiscard]] std::uint64_t SettledIn(const std::string& site) const;
  // Whether an update of the site was taken, and is neither folded nor refused yet.
  [[nodiscard]] bool has_unsettled(const std::string& site) const {
    return intakes_.contains(site) && intakes_.at(site).unsettled > 0;
  }
  [[nodiscard]] bool was_refused(const std::string& site) const {
    return intakes_.contains(site) && intakes_.at(site).was_refused;
  }
  [[nodiscard]] bool has_offered(std::uint64_t session) const;
  [[nodiscard]] std::uint64_t last_taken(std::uint64_t session) const;
  [[nodiscard]] std::uint64_t SettledBy(std::uint64_t session, std::uint64_t round) const;

 private:
  enum class Stage { kDue, kSent, kSentBeforeCall, kRead };
  struct Entry {
    std::uint64_t first_update = 0;
    std::uint64_t last_update = 0;
    std::uint64_t round = 0;
    std::uint64_t sequence = 0;
    float share = 0;
    std::string refusal;
    proto::Cutback cutback;
    Stage stage = Stage::kDue;
  };
  struct Session {
    int connections = 0;  // More than one only if a peer reuses a session under two names.
    bool has_offered = false;
    std::uint64_t taken = 0;
    std::deque<Entry> entries;
    std::set<DeltaId> awaits;
    std::uint64_t taken_before = 0;  // Intake::taken, when the rank came.
    // It is told its past once this delta is judged. Zero if no delta need be.
    std::optional<std::uint64_t> told_after;
    bool has_heard_past = false;
    bool knows_past = false;  // For good.
  };
  // The updates that this hub has taken from a site, in any launch.
  struct Intake {
    std::uint64_t taken = 0;
    std::uint64_t unsettled = 0;
    std::uint64_t last_sequence = 0;
    bool was_refused = false;  // The last that was settled.
  };

  void Promote(std::uint64_t session, Stage from, Stage to);
  bool IntakeIsJudged(const Applicant& rank, const Books& books);
  void TellPast(const Applicant& rank, const Books& books, bool has_peers,
                std::vector<proto::ToSite>& due);
  static void Trim(std::deque<Entry>& entries);
  [[nodiscard]] proto::Receipt ReceiptOf(const Entry& entry) const;

  RegionId region_;
  std::uint64_t incarnation_ = 0;  // Zero until it is granted.
  std::uint64_t known_ = 0;        // The region's highest incarnation, by its ledger or a site.
  std::uint64_t promised_ = 0;
  std::uint64_t open_until_ = 0;  // No later incarnation has work in the versions up to this one.
  std::map<std::uint64_t, Session> sessions_;
  std::map<std::string, Intake> intakes_;
  std::deque<std::uint64_t> departed_;
};

}  // namespace headwater::regional
