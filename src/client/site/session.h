// A rank's decisions in the protocol of proto/site.proto. It sees no socket, clock or vector.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/update_name.h"
#include "client/site/fates.h"
#include "client/site/recipe_check.h"
#include "client/site/stock.h"
#include "headwater/result.h"
#include "headwater/site.h"
#include "headwater/unit.h"
#include "proto/site.pb.h"

namespace headwater {

// Steps that no update holds yet.
struct Work {
  std::uint64_t first_step = 1;
  std::uint64_t steps = 0;
  std::uint64_t empty_steps = 0;  // Those of them that had no tokens.
  std::uint64_t tokens = 0;
  double seconds = 0;  // That they took.
  std::uint64_t base_version = 0;
  float noise = 0;
  Unit unit = Unit::kTokens;
  double loss_sum = 0;
  std::uint64_t losses = 0;
  double step_squares = 0;  // The sum of the steps' mean squares, as far as those are known.
  proto::Allowance allowance;
  std::vector<float> decay;  // These two are as in proto::Offer.
  std::vector<std::uint32_t> batches;
};

// A call that fails means that the hub broke the protocol, and the connection must end.
class Session {
 public:
  // More unsettled updates than this would only fill memory while models are late.
  static constexpr std::uint64_t kMaxUnsettled = 3;

  // `hello` holds the fields that never change.
  Session(proto::Hello hello, std::optional<Version> newest_seen, std::uint64_t lineage = 0);

  [[nodiscard]] proto::Hello Hello() const;
  Status OnWelcome(const proto::Welcome& welcome);
  void OnConstants(const proto::ModelSpec& constants);
  void OnDisconnect();
  void OnCrew(std::uint64_t crew);
  // Makes the fate of the site's newest update the same as it is for the other ranks.
  void OnPeers(const proto::NewestUpdates& peers);

  // Judges a model by its header, before any of it is taken.
  [[nodiscard]] Status CheckModel(const proto::Model& model) const;
  // All of the model is in. Returns the last update that it settles.
  std::uint64_t OnModel(const proto::Model& model);
  // What to answer an Ask with.
  [[nodiscard]] Result<proto::Gift> Gift(const proto::Ask& ask) const;

  void OnCall(const proto::Call& call);
  void OnPeerOffered() { peer_offered_ = true; }
  // The loop has carried out all earlier plans, and makes the next. Returns whether an Offer is
  // due.
  bool OnPlan();
  // Numbers an update.
  std::uint64_t BeginSeal(const Work& work);
  void OnSealed(std::uint64_t update);
  // The loop has ended, and has no work left to seal.
  void OnLastWorkSealed() { out_of_work_ = true; }
  // The answer to the open Call, once there is one.
  std::optional<proto::Offer> TakeOffer();
  // Whether to send the newest update's chunks.
  Result<bool> OnCredit(const proto::Credit& credit);

  Status OnReceipt(const proto::Receipt& receipt);
  void OnJudged(const proto::Judged& judged);
  void OnPast(const proto::Past& past);
  // Returns whether it has forgotten the version that it was refused for.
  bool OnRefusal(const proto::Refusal& refusal);
  // Each receipt and each fate comes once.
  std::vector<Fates::News> TakeNews();

  RecipeCheck& recipe() { return recipe_; }
  Stock& stock() { return stock_; }
  [[nodiscard]] const Stock& stock() const { return stock_; }

  // StepPlan::refused_update. After another rank's restart, the work that this rank has not handed
  // in lacks that rank's part, so it goes like refused work. It is larger for each reset.
  [[nodiscard]] std::uint64_t reset_due() const;
  // P is now a model with this last restore. Returns whether that is new to a site that had one.
  // The loop's weights must then be reset, and progress() shows the restore from that moment.
  bool OnApplied(const Restore& restore);
  // All ranks have taken the regional model again, for the largest of their reset_due.
  void OnReset(std::uint64_t refused_update);

  // Whether the hub is waiting for a new update.
  [[nodiscard]] bool called() const { return called_ && !untaken_ && !declines_; }
  // And a peer has offered its part already.
  [[nodiscard]] bool awaited() const { return peer_offered_ && called(); }
  [[nodiscard]] bool wants_seal() const {
    return called() && updates_ - std::max(settled_, abandoned_) < kMaxUnsettled;
  }
  // Whether a version holds the newest update, once that is known.
  [[nodiscard]] std::optional<Status> Outcome() const { return fates_.Outcome(); }
  // As in proto::Call. The last that any hub knew.
  [[nodiscard]] double period_s() const { return period_s_; }

  [[nodiscard]] bool connected() const { return connected_; }
  [[nodiscard]] bool dismissed() const { return last_call_ && !called_; }
  [[nodiscard]] bool has_model() const { return held_.has_value(); }
  [[nodiscard]] std::uint32_t bits() const { return bits_; }
  [[nodiscard]] std::uint32_t model_bits() const { return model_bits_; }
  [[nodiscard]] Version version() const { return newest_.value_or(Version{}); }
  [[nodiscard]] Progress progress() const;
  [[nodiscard]] Progress newest_progress() const;
  [[nodiscard]] bool run_is_new() const {
    return !run_has_begun_ && (!newest_ || newest_->number == 0);
  }
  [[nodiscard]] Fingerprints constants() const;
  // Empty unless the hub has refused this site's model.
  [[nodiscard]] const proto::ModelSpec& runs_model() const { return runs_model_; }

 private:
  void DropNewest(const std::string& reason = Fates::kLostWithHub);
  void TellRecipe();
  void TakeReceipt(const proto::Receipt& receipt);

  proto::Hello hello_;
  std::set<std::string> own_constants_;
  std::optional<std::uint64_t> saved_lineage_;  // As in SiteOptions, if it has a checkpoint.
  std::optional<Version> newest_;
  std::optional<proto::ModelLabel> held_;
  proto::Judged furthest_;  // The verdict that came with the newest version.
  proto::ModelSpec runs_model_;

  bool connected_ = false;
  bool run_has_begun_ = false;
  std::uint64_t hub_nonce_ = 0;
  std::optional<std::uint64_t> crew_;
  bool must_reset_ = false;  // The crew has changed, or the run was restored.
  std::optional<Restore> applied_restore_;
  Restore shown_restore_;
  std::uint32_t bits_ = 0;
  std::uint32_t model_bits_ = 0;
  double period_s_ = 0;
  bool called_ = false;
  bool last_call_ = false;
  bool peer_offered_ = false;  // These two are about the open Call.
  bool declines_ = false;
  bool out_of_work_ = false;

  std::uint64_t updates_ = 0;
  // The newest update, until the hub is known to have it. No other is sealed meanwhile.
  std::optional<proto::Offer> untaken_;
  std::optional<proto::Offer> newest_offer_;
  proto::NewestUpdate newest_news_;                  // Of that one.
  std::optional<proto::NewestUpdate> earlier_news_;  // Of the one before.
  std::optional<UpdateName> heard_of_;  // The site's newest update, also if this rank has no part.
  bool sealing_ = false;
  bool awaits_credit_ = false;
  std::uint64_t settled_ = 0;
  std::uint64_t abandoned_ = 0;  // No model will say that it settles the updates up to this one.

  std::uint64_t last_refused_ = 0;
  std::uint64_t recovered_from_ = 0;  // The weights have been reset since this update.
  std::uint64_t sealed_after_ = 0;    // What that was when the newest update was sealed.
  UpdateName next_name_;
  Fates fates_;
  RecipeCheck recipe_;
  Stock stock_{hello_.session()};
};

}  // namespace headwater
