// Follows each of a rank's updates until its fate is final, through any restart of the hub. A pure
// state machine.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <variant>
#include <vector>

#include "headwater/result.h"
#include "headwater/site.h"
#include "proto/site.pb.h"

namespace headwater {

class Fates {
 public:
  using News = std::variant<Receipt, Fate>;

  static constexpr const char* kLostWithHub = "its hub restarted before any version held it";

  // Updates come in ascending order.
  void OnSealed(std::uint64_t update);
  void OnCredit(const proto::Credit& credit);
  // These pass over what they have heard before.
  void OnReceipt(const proto::Receipt& receipt);
  void OnJudged(const proto::Judged& judged);
  void OnPast(const proto::Past& past);
  // The hub refused an update of which only other ranks had a part.
  void OnPeersRefused(const std::string& reason);

  // No receipt will come for the updates that have none, as their hub is gone. The newest stays
  // unanswered if no hub can have taken it.
  void Abandon();
  // The newest update won't be offered again. Requires that no hub has taken it.
  void DropNewest(const std::string& reason = kLostWithHub);

  // Tells a hub what this rank still waits for.
  void Describe(proto::Hello& hello) const;
  std::vector<News> TakeNews() { return std::exchange(news_, {}); }

  [[nodiscard]] bool unanswered(std::uint64_t update) const { return unanswered_.contains(update); }
  // Whether it has had no receipt, and has no fate either.
  [[nodiscard]] bool unheard(std::uint64_t update) const {
    return unanswered(update) || orphans_.contains(update);
  }
  // Whether a version holds the newest update, once that is known.
  [[nodiscard]] std::optional<Status> Outcome() const;

 private:
  // Consecutive updates in one delta.
  struct Carried {
    std::uint64_t first_update = 0;
    std::uint64_t last_update = 0;
    std::optional<DeltaId> delta;
  };

  void Lose(std::uint64_t update, const std::string& reason);
  void Finish(const Carried& updates, const proto::Judged& judged);
  void Tell(Fate fate);

  std::uint64_t newest_ = 0;
  std::optional<Fate> newest_fate_;
  // With their credit. Without that, no hub has taken them.
  std::map<std::uint64_t, std::optional<proto::Credit>> unanswered_;
  std::map<std::uint64_t, proto::Credit> orphans_;  // Their hub is gone, and may have taken them.
  std::deque<Carried> carried_;                     // They have receipts, and await verdicts.
  std::uint64_t incarnation_ = 0;                   // As in proto::Hello.
  std::vector<News> news_;
};

}  // namespace headwater
