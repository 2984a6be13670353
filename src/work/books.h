// What the ledger says about one region: the verdict on each delta, and each site's tokens.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "headwater/types.h"
#include "proto/manifest.pb.h"
#include "proto/site.pb.h"
#include "work/tally.h"
#include "work/throughput.h"

namespace headwater {

Verdict VerdictOf(const proto::Judgement& judgement);

// Some of a site's work, by its fate.
struct Account {
  std::uint64_t applied_tokens = 0;
  std::uint64_t refused_tokens = 0;
  std::uint64_t applied_steps = 0;
  std::uint64_t newest_applied_update = 0;  // A site that starts again counts from 1 again.

  void Add(const TallyReader::Row& row, bool applied);
};

class Books {
 public:
  // In the ledger's order. Returns the delta's rows.
  std::vector<TallyReader::Row> Take(const proto::Judgement& judgement);
  void Open(std::uint64_t incarnation) { incarnation_ = incarnation; }

  [[nodiscard]] Verdict VerdictOn(const DeltaId& delta) const;
  // Empty while it is pending. It has the cutback of any delta that a site may yet ask about.
  [[nodiscard]] std::optional<proto::Judged> Lookup(const DeltaId& delta) const;
  // It has every applied update of these sessions, from the given ones on.
  [[nodiscard]] proto::Past PastOf(const std::string& site, const proto::Unanswered& asked) const;

  // Every site that the ledger names.
  [[nodiscard]] const std::vector<std::string>& names() const { return reader_.names(); }
  [[nodiscard]] Account AccountOf(const std::string& site) const;
  // Of its last few deltas that no cap lowered, oldest first. Requires one of names().
  [[nodiscard]] const std::deque<Precedent>& PrecedentsOf(const std::string& site) const {
    return sites_[reader_.Find(site).value()].precedents;
  }

 private:
  struct Updates {
    std::uint64_t first = 0;
    std::uint64_t last = 0;
    std::optional<DeltaId> delta;  // Without one, they were applied.

    friend HW_FIELDS(Updates, a, b, c);
  };
  struct Site {
    Account account;
    std::deque<Precedent> precedents;
    std::map<std::uint64_t, std::vector<Updates>> sessions;  // Oldest first.

    friend HW_FIELDS(Site, a, b, c);
  };

  void Condense(std::vector<Updates>& rows) const;
  void ForgetCutbacks(const DeltaId& before);

  TallyReader reader_;
  std::vector<Site> sites_;
  std::uint64_t incarnation_ = 0;                  // The open one.
  std::map<std::uint64_t, std::uint64_t> judged_;  // The last sequence of each incarnation.
  std::map<DeltaId, Verdict> turns_;  // The deltas whose verdict differs from the one before.
  std::map<DeltaId, proto::Cutback> cutbacks_;

  friend HW_FIELDS(Books, a, b, c, d, e, f);
};

}  // namespace headwater
