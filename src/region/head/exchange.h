// One site's answer to a call or to a request for its weights, put together from its ranks'.
// Nothing comes of it until every rank's part is in, and only if they hold the same steps.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "base/update_name.h"
#include "proto/site.pb.h"
#include "region/head/roster.h"

namespace headwater::regional {

class Exchange {
 public:
  // `last` is whether the site leaves after it.
  Exchange(const SiteEntry& site, std::shared_ptr<const Layout> layout, bool last);

  // Each rank does one of these two, once. They return false if it has already.
  bool Offer(const Applicant& rank, const proto::Offer& offer);
  bool Pass(std::uint32_t rank) { return unanswered_.erase(rank) == 1; }

  // The due ranks are told to upload, and the stripes stage their parts under `id`.
  void Begin(UpdateId id, std::uint64_t incarnation = 0) {
    update_.id = id;
    update_.incarnation = incarnation;
  }
  // All their parts are in.
  void Stage(const Squares& squares) { update_.squares = squares; }

  // Zero before Begin.
  [[nodiscard]] UpdateId id() const { return update_.id; }
  [[nodiscard]] bool last() const { return last_; }
  [[nodiscard]] const std::set<std::uint32_t>& unanswered() const { return unanswered_; }
  [[nodiscard]] bool answered() const { return unanswered_.empty(); }
  // The ranks that have offered a part, with their numbers for it.
  [[nodiscard]] const std::map<std::uint32_t, std::uint64_t>& due() const { return due_; }

  // The latest, if the ranks differ. Requires an offer.
  [[nodiscard]] const UpdateName& name() const { return *names_.rbegin(); }

  // Once all have answered: why the update is refused unseen. Empty if it isn't.
  [[nodiscard]] std::string Fault() const;
  // Requires that all have answered. It has its squares after Stage.
  [[nodiscard]] const SiteUpdate& update() const;

 private:
  bool last_;
  std::set<std::uint32_t> unanswered_;
  std::map<std::uint32_t, std::uint64_t> due_;
  std::optional<std::uint32_t> counted_rank_;
  std::vector<std::uint64_t> steps_;  // By rank.
  std::uint32_t longest_ = 0;         // The lowest rank of those with the most steps.
  std::set<UpdateName> names_;
  double losses_ = 0;  // The ranks that have reported one.
  SiteUpdate update_;
};

}  // namespace headwater::regional
