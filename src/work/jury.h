// Finds a region's broken sites, from how their work agrees with their neighbours' and with the
// other regions'. A pure state machine. It measures, and work/evidence.h decides.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "work/evidence.h"

namespace headwater::judging {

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

  // Takes one update.
  void Hear(const std::string& site, const Swatch& swatch, double steps, double tokens,
            double steps_s, std::optional<double> loss);
  void Hear(const ForeignWork& work);
  // Call after each round.
  std::vector<Finding> Review(const std::function<Standing(const std::string&)>& standing);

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

  Party PartyOf(const std::string& name, Site& site, Standing standing) const;
  static std::optional<Finding> EndStint(const Party& party, Stint stint);
  [[nodiscard]] Stint StintOf(const Party& party, const Panel& panel) const;

  std::map<std::string, Site> sites_;
  std::vector<double> round_;  // The steps in the open stint of each site that it has heard.
  double step_ = 0;
  Direction foreign_direction_;
  ForeignWork foreign_;  // Without its swatch.
  double foreign_step_ = 0;
  std::optional<double> foreign_agreement_;
};

}  // namespace headwater::judging
