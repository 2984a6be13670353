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

#include "client/site/open_fates.h"
#include "headwater/result.h"
#include "headwater/site.h"
#include "proto/site.pb.h"

namespace headwater {

class Fates {
 public:
  using News = std::variant<Receipt, Fate>;

  // Updates come in ascending order. The offer gets the tokens that were lost since the last one.
  void OnSealed(proto::Offer& offer);
  void OnCredit(const proto::Credit& credit);
  // These pass over what they have heard before.
  void OnReceipt(const proto::Receipt& receipt);
  void OnJudged(const proto::Judged& judged);
  void OnChecked(const proto::DeltaId& delta);
  void OnPast(const proto::Past& past);

  // No receipt will come for the updates that have none, as their hub is gone. The newest stays
  // unanswered if no hub can have taken it.
  void Abandon();
  // The newest update won't be offered again. Requires that no hub has taken it.
  void DropNewest(const std::string& reason);

  // Tells a hub what this rank still waits for.
  void Describe(proto::Hello& hello) const;
  std::vector<News> TakeNews() { return std::exchange(news_, {}); }

  [[nodiscard]] bool unanswered(std::uint64_t update) const { return unanswered_.contains(update); }
  [[nodiscard]] bool in_doubt() const { return oldest_open() <= doubted_; }
  // And the newest update came after those.
  [[nodiscard]] bool newest_follows_doubt() const { return in_doubt() && doubted_ < newest_; }
  // Whether this hub has said what the ledger has of them. One that is cut off can't.
  [[nodiscard]] bool has_past() const { return has_past_; }
  // With `give_up`, the updates that are in doubt count as lost. An applied one stays open until
  // `merged_version` holds it, since a restarted hub's older models would take its writes back.
  // So does a stale one, since older models may show its writes in place of other sites'.
  OpenFates TakeOpen(bool give_up, std::uint64_t merged_version);
  // The loop will merge no more.
  void OnLeaving() { is_leaving_ = true; }
  // How the newest update ended, once that is known: its receipt, or if `durable` its fate. An
  // unchecked receipt doesn't count.
  [[nodiscard]] std::optional<Status> Outcome(bool durable) const;

 private:
  struct Sent {
    // What the ledger will lack if the update is lost with its hub.
    std::uint64_t unbooked_tokens = 0;
    std::optional<proto::Credit> credit;  // Without one, no hub has taken it.
  };
  // Consecutive updates in one delta.
  struct Carried {
    std::uint64_t first_update = 0;
    std::uint64_t last_update = 0;
    std::optional<DeltaId> delta;
    std::uint64_t unbooked_tokens = 0;
  };

  struct Stale {
    std::uint64_t first_update = 0;
    std::uint64_t last_update = 0;
    std::uint64_t held_by = 0;  // As in proto::Judged.
  };

  [[nodiscard]] std::uint64_t oldest_open() const;
  void Lose(std::uint64_t update, const Sent& sent, const std::string& reason);
  void Finish(const Carried& updates, const proto::Judged& judged);
  void Tell(Fate fate, std::uint64_t held_by = 0);
  void NoteLoss(std::uint64_t first, std::uint64_t last);

  std::uint64_t newest_ = 0;
  std::optional<Fate> newest_fate_;
  std::optional<DeltaId> unchecked_;  // The newest update's delta, while its receipt is that.
  std::map<std::uint64_t, Sent> unanswered_;
  std::map<std::uint64_t, Sent> orphans_;            // Their hub is gone, and may have taken them.
  std::deque<Carried> carried_;                      // They have receipts, and await verdicts.
  std::map<DeltaId, std::uint64_t> refused_tokens_;  // By the unjudged delta that books them.
  std::map<std::uint64_t, std::uint64_t>
      held_by_;               // For the first updates of those that stay open.
  std::vector<Stale> stale_;  // Those that stay open.
  bool is_leaving_ = false;
  std::uint64_t lost_tokens_ = 0;
  OpenFates unseen_;  // Its losses and `has_applied`, since the last TakeOpen.
  bool has_past_ = false;
  std::uint64_t doubted_ = 0;      // The newest update that went to a hub that is gone.
  std::uint64_t given_up_ = 0;     // OpenFates has counted those up to this one as lost.
  std::uint64_t incarnation_ = 0;  // As in proto::Hello.
  std::vector<News> news_;
};

}  // namespace headwater
