// Finds a region's broken sites, from how their work agrees with their neighbours' and with the
// other regions'. A pure state machine. It measures, and Evidence and SignTrial decide.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "work/evidence.h"
#include "work/sign_trial.h"

namespace headwater::judging {

enum class Fault : std::uint8_t {
  kNone,
  kOpposite,  // Its own steps drive its loss up.
  kNoise,     // Its work has the sizes of true gradients, but no trace of their signs.
};

class Jury {
 public:
  enum class Standing : std::uint8_t {
    kCounts,
    kBroken,
    kTrusted,  // It is a witness, but is not judged.
    kAside,    // It is only measured.
  };
  // A site that counted is broken, or a broken one has recovered.
  struct Finding {
    std::string site;
    Fault fault = Fault::kNone;
  };
  // As in work/sign_trial.h. The site is not to be called for so many of its steps.
  struct Trial {
    std::string site;
    double steps = 0;
  };
  struct Rulings {
    std::vector<Finding> findings;
    std::vector<Trial> trials;
  };
  using StandingOf = std::function<Standing(const std::string&)>;

  void SetSeams(const PatchSeams& seams) { seams_ = seams; }
  // Takes one update. Returns whether the next regional model must leave it out: it is a trial's,
  // and the mean with the neighbours wouldn't take enough of it off the site's weights.
  bool Hear(const std::string& site, const Swatch& swatch, double steps, double tokens,
            double steps_s, std::optional<double> loss, std::uint64_t version);
  void Hear(const ForeignWork& work);
  // Call after each round.
  Rulings Review(const StandingOf& standing);

  // Null for a site that hasn't worked of late.
  [[nodiscard]] const Evidence* EvidenceOn(const std::string& site) const;
  // The median site's newest with the other regions.
  [[nodiscard]] std::optional<double> foreign_agreement() const { return foreign_agreement_; }

 private:
  struct Site {
    Swatch sum;  // These five are of the open stint.
    double steps = 0;
    double tokens = 0;
    double losses = 0;
    double steps_with_loss = 0;
    Direction last;  // Of the stint before.
    double steps_s = 0;
    double own_step = 0;
    double heard_at = 0;                    // The region's step.
    Standing standing = Standing::kCounts;  // In its last stint.
    Evidence evidence;
    bool is_suspect = false;     // By a stint that has just ended.
    bool is_outweighed = false;  // By neighbours that oppose it.
    SignTrial trial;
  };
  // A site that has worked in the region's last stint.
  struct Party {
    const std::string* name = nullptr;
    Site* site = nullptr;
    Standing standing = Standing::kCounts;
    std::array<Direction, 2> directions;  // By Stint::With.
    double tokens = 0;
    double step_tokens = 0;
    double steps_s = 0;
    std::optional<double> foreign;
    std::optional<double> loss;

    [[nodiscard]] bool counts() const {
      return standing == Standing::kCounts || standing == Standing::kTrusted;
    }
  };
  class Panel;

  std::vector<Finding> EndStints(const StandingOf& standing);
  Party PartyOf(const std::string& name, Site& site, Standing standing) const;
  static std::optional<Finding> EndStint(const Party& party, Stint stint);
  [[nodiscard]] Stint StintOf(const Party& party, const Panel& panel) const;

  PatchSeams seams_;
  std::map<std::string, Site> sites_;
  std::vector<double> round_;  // The steps in the open stint of each site that it has heard.
  double step_ = 0;
  Direction foreign_direction_;
  ForeignWork foreign_;  // Without its swatch.
  double foreign_step_ = 0;
  double last_gap_ = 0;  // The steps between the last two of those.
  double version_steps_ = 0;
  std::optional<double> foreign_agreement_;
};

}  // namespace headwater::judging
