#include "work/jury.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

namespace headwater::judging {
namespace {

constexpr double kStintSteps = 4;
constexpr std::size_t kMostWitnesses = 12;
// A cut-off region moves on from the other regions' last work, after this or a usual version.
constexpr double kForeignWorkLastsSteps = 24;
constexpr double kSiteIsForgottenAfterSteps = 1000;

// The mean without the outer quarters, which may be of broken sites. Requires a value.
double Midmean(std::vector<double> values) {
  std::ranges::sort(values);
  const auto outer = static_cast<std::ptrdiff_t>((values.size() + 1) / 4);
  return std::reduce(values.begin() + outer, values.end() - outer) /
         static_cast<double>(std::ssize(values) - 2 * outer);
}

// Below 1 for a site with under half of its peers' pace, which no jitter explains.
double PaceBeside(double steps_s, double peers_steps_s) {
  return 2 * steps_s < peers_steps_s ? 2 * steps_s / peers_steps_s : 1;
}

}  // namespace

// The sites that all others are compared with.
class Jury::Panel {
 public:
  explicit Panel(const std::vector<Party>& parties) {
    std::vector<const Party*> counting;
    for (const Party& party : parties) {
      if (party.counts()) counting.push_back(&party);
    }
    const std::size_t count = std::min(kMostWitnesses, counting.size());
    for (std::size_t at = 0; at < count; ++at) {
      const Party* next = counting[at * counting.size() / count];
      for (const Party* other : witnesses_) {
        for (std::size_t with = 0; with < pairs_.size(); ++with) {
          const auto agreement =
              next->directions.at(with).AgreementWith(other->directions.at(with));
          if (agreement) pairs_.at(with).push_back({next, other, *agreement});
        }
      }
      witnesses_.push_back(next);
    }
  }

  [[nodiscard]] std::optional<Reading> Compare(const Party& party, Stint::With with) const {
    const Direction& direction = party.directions.at(with);
    const std::vector<double> own = Beside(party, [&](const Party& other) {
      return direction.AgreementWith(other.directions.at(with));
    });
    if (own.empty()) return std::nullopt;
    std::vector<double> peers;
    for (const auto& [one, other, agreement] : pairs_.at(with)) {
      if (one != &party && other != &party) peers.push_back(agreement);
    }
    // Witnesses that agree with each other also share their luck.
    const double among = peers.empty() ? 0 : Midmean(peers);
    const double shared = std::lerp(1 / static_cast<double>(own.size()), 1, std::max(0.0, among));
    const std::vector<double> losses = Beside(party, &Party::loss);
    return Reading{Midmean(own), among, direction.chance() * std::sqrt(shared),
                   losses.empty() ? std::nullopt : std::optional(Midmean(losses))};
  }

  // A figure of each other witness that has it.
  template <typename Figure>
  [[nodiscard]] std::vector<double> Beside(const Party& party, Figure figure) const {
    std::vector<double> figures;
    for (const Party* witness : witnesses_) {
      if (witness == &party) continue;
      if (const std::optional<double> one = std::invoke(figure, *witness)) figures.push_back(*one);
    }
    return figures;
  }

  // Zero if there is no other witness.
  [[nodiscard]] double UsualBeside(const Party& party, double Party::*figure) const {
    const std::vector<double> figures = Beside(party, figure);
    return figures.empty() ? 0 : Midmean(figures);
  }

 private:
  struct Pair {
    const Party* one;
    const Party* other;
    double agreement;
  };

  std::vector<const Party*> witnesses_;
  std::array<std::vector<Pair>, 2> pairs_;
};

bool Jury::Hear(const std::string& site, const Swatch& swatch, double steps, double tokens,
                double steps_s, std::optional<double> loss, std::uint64_t version) {
  if (swatch.empty() || steps == 0) return false;
  Site& known = sites_[site];
  known.sum.resize(swatch.size());
  std::ranges::transform(known.sum, swatch, known.sum.begin(), std::plus());
  known.steps += steps;
  known.tokens += tokens;
  if (loss && !std::isfinite(*loss)) loss.reset();
  if (loss) {
    known.losses += steps * *loss;
    known.steps_with_loss += steps;
  }
  known.steps_s = steps_s;
  known.own_step += steps;
  known.heard_at = step_;
  round_.push_back(known.steps);
  return known.trial.Hear(swatch, steps, loss, version) && !known.is_outweighed;
}

void Jury::Hear(const ForeignWork& work) {
  if (work.swatch.empty()) return;
  foreign_direction_ = Direction(work.swatch);
  foreign_ = {.agreement = work.agreement,
              .step_tokens = work.step_tokens,
              .steps_s = work.steps_s,
              .loss = work.loss};
  const double gap = step_ - std::exchange(foreign_step_, step_);
  // One long gap may have been an outage.
  version_steps_ = std::min(gap, std::exchange(last_gap_, gap));
}

Jury::Rulings Jury::Review(const StandingOf& standing) {
  Rulings rulings{.findings = EndStints(standing)};
  for (auto& [name, site] : sites_) {
    if (standing(name) != Standing::kCounts) {
      site.trial.Drop();
    } else if (site.trial.convicts()) {
      site.trial.Drop();
      rulings.findings.push_back({name, Fault::kOpposite});
    } else if (const auto steps = site.trial.Begin(std::exchange(site.is_suspect, false))) {
      rulings.trials.push_back({name, *steps});
    }
  }
  return rulings;
}

std::vector<Jury::Finding> Jury::EndStints(const StandingOf& standing) {
  const std::vector<double> steps = std::exchange(round_, {});
  if (steps.empty() || Midmean(steps) < kStintSteps - 0.5) return {};
  if (step_ - foreign_step_ > std::max(kForeignWorkLastsSteps, version_steps_))
    foreign_direction_ = {};

  std::vector<Party> parties;
  for (auto& [name, site] : sites_) {
    if (site.heard_at == step_) parties.push_back(PartyOf(name, site, standing(name)));
  }
  step_ += Midmean(steps);
  const Panel panel(parties);
  const std::vector<double> foreign = panel.Beside(Party(), &Party::foreign);
  foreign_agreement_ = foreign.empty() ? std::nullopt : std::optional(Midmean(foreign));

  std::vector<Finding> findings;
  for (const Party& party : parties) {
    // One or two steps agree and disagree by luck, so a slow site's stint stays open.
    const double pace = PaceBeside(party.steps_s, panel.UsualBeside(party, &Party::steps_s));
    if (pace < 1 && party.site->steps < kStintSteps) continue;
    Stint stint = StintOf(party, panel);
    const Reading near = stint.readings[Stint::kNeighbours].value_or(Reading());
    party.site->is_outweighed =
        near.own < 0 && near.peers > 0 &&
        party.step_tokens < 2 * panel.UsualBeside(party, &Party::step_tokens);
    if (auto finding = EndStint(party, std::move(stint))) findings.push_back(*std::move(finding));
  }
  std::erase_if(sites_, [this](const auto& each) {
    return step_ - each.second.heard_at > kSiteIsForgottenAfterSteps;
  });
  return findings;
}

const Evidence* Jury::EvidenceOn(const std::string& site) const {
  const auto found = sites_.find(site);
  return found == sites_.end() ? nullptr : &found->second.evidence;
}

Jury::Party Jury::PartyOf(const std::string& name, Site& site, Standing standing) const {
  const Direction direction(site.sum);
  return {.name = &name,
          .site = &site,
          .standing = standing,
          .directions = {direction, direction.Since(site.last)},
          .tokens = site.tokens,
          .step_tokens = site.tokens / site.steps,
          .steps_s = site.steps_s,
          .foreign = direction.AgreementWith(foreign_direction_),
          .loss = site.steps_with_loss > 0 ? std::optional(site.losses / site.steps_with_loss)
                                           : std::nullopt};
}

std::optional<Jury::Finding> Jury::EndStint(const Party& party, Stint stint) {
  Site& site = *party.site;
  site.sum.clear();
  site.steps = site.tokens = site.losses = site.steps_with_loss = 0;
  site.last = stint.direction;
  if (std::exchange(site.standing, party.standing) != party.standing) site.evidence.Reopen();
  if (party.standing == Standing::kBroken) {
    if (!site.evidence.Clears(std::move(stint))) return std::nullopt;
    return Finding{*party.name, Fault::kNone};
  }
  if (party.standing == Standing::kAside) {
    site.evidence.Watch(std::move(stint));
    return std::nullopt;
  }
  const bool is_noise = site.evidence.ShowsNoise(std::move(stint));
  site.is_suspect = site.evidence.is_suspect();
  if (!is_noise || party.standing != Standing::kCounts) return std::nullopt;
  return Finding{*party.name, Fault::kNoise};
}

Stint Jury::StintOf(const Party& party, const Panel& panel) const {
  Stint stint{.direction = party.directions[Stint::kNeighbours],
              .own_step = party.site->own_step,
              .loss = party.loss};
  stint.unevenness = stint.direction.Unevenness(seams_);
  for (const auto with : {Stint::kNeighbours, Stint::kTurns}) {
    stint.readings.at(with) = panel.Compare(party, with);
  }
  const double batch =
      std::max(foreign_.step_tokens, panel.UsualBeside(party, &Party::step_tokens));
  const double steps_s = std::max(foreign_.steps_s, panel.UsualBeside(party, &Party::steps_s));
  stint.handicap = std::sqrt(PaceBeside(party.steps_s, steps_s));
  if (party.step_tokens < batch) stint.handicap *= std::sqrt(party.step_tokens / batch);
  if (!party.foreign) return stint;
  stint.readings[Stint::kOtherRegions] = {*party.foreign, foreign_.agreement,
                                          stint.direction.chance(), foreign_.loss};
  return stint;
}

}  // namespace headwater::judging
