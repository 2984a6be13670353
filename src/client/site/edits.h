// Tells training from loading, by a few values of each parameter. A pure state machine.
//
// A loop may edit its weights between steps, as by clamping them, and that is work. It may also
// replace them with a checkpoint or an average, and that isn't. So a change that could be a load is
// undone, and what follows shows what it was: one that comes back at every step is work, and one of
// the whole model is a load. The rest, such as pruning, would be lost or blown up on its way
// through the hubs, so it is an error.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "client/site/sample.h"
#include "headwater/result.h"

namespace headwater {

// A change that is undone. The ranks of a site go by the highest that any of them saw.
enum class Change : std::uint8_t { kNone, kPart, kWhole, kAnnounced };
// Whether the loop has again made the change that was undone last. The highest counts.
enum class Echo : std::uint8_t { kGone, kNotYet, kBack };

Error LoadedIntoNewRun(const std::string& name);

class Edits {
 public:
  struct Parameter {
    std::string name;
    std::size_t places = 0;  // A sample has these, one parameter after another.
  };
  struct Verdict {
    bool counts = false;  // If not, the weights must go back to what they were before the step.
    std::string warning;
  };

  Edits(std::vector<Parameter> parameters, Sample first);

  // For a loop whose steps are seen from both sides. A site's step has a Look and an AfterStep for
  // each optimizer, and `trained` are the parameters that had a gradient.
  void BeforeLoad(Sample now);
  // Names the parameters that it changed anywhere, in order. Their samples may not show it.
  void AfterLoad(std::vector<std::size_t> changed);
  void Look(Sample now);
  void AfterStep(Sample now, std::span<const std::size_t> trained);
  // The library has changed the weights.
  void AfterWriting(Sample now);
  // Takes what the ranks have agreed on. Fails if the loop can't have what it asked for.
  Result<Verdict> EndStep(Change change, Echo echo, bool run_is_new);
  // At the end, after a Look. Fails if the weights were trained, but by no step that was seen.
  [[nodiscard]] Status CheckStepsWereSeen(std::uint64_t announced_loads) const;

  // What the step that is under way began from.
  [[nodiscard]] Change change() const { return now_.change; }
  [[nodiscard]] Echo echo() const;
  [[nodiscard]] bool may_drop_step() const { return change() != Change::kNone || undone_; }
  // How far the parameter's places move in a step.
  [[nodiscard]] double usual(std::size_t index) const { return tensors_.at(index).usual; }
  [[nodiscard]] std::size_t places() const { return latest_.size(); }

 private:
  struct Tensor {
    std::string name;
    Range places;
    bool trained = false;
    double usual = 0;
    double merged = 0;  // How far the last merge moved it.
    bool stepped = false;
    // The share of its places that the loop edited, before this step and before its last one.
    double edited = 0;
    double habit = 0;
  };
  struct Step {
    Change change = Change::kNone;
    std::vector<double> undone;  // The size of the change in each tensor that shows it, or zero.
    bool is_back = false;
    // A distributed checkpoint writes before it calls load_state_dict, which then changes nothing.
    bool had_a_hook = false;
  };
  struct Undone {
    Step step;
    bool is_first = false;  // It came before the site's first step.
    bool had_a_step = false;
    int dropped = 0;
    int waited = 0;
  };
  struct Difference;

  [[nodiscard]] Difference Compare(const Tensor& tensor, const Sample& now) const;
  Step Judge(const Sample& now, std::span<const Difference> found);
  [[nodiscard]] Step JudgeBySize(std::span<const Difference> found) const;
  [[nodiscard]] bool CoversLastStep(std::span<const Difference> found) const;
  Result<Verdict> Settle(const Undone& undone, bool run_is_new);
  [[nodiscard]] bool IsTrained(const Tensor& tensor) const;
  [[nodiscard]] bool AnyStepped(const Step& step) const;
  [[nodiscard]] std::string NameIn(const Step& step) const;

  std::vector<Tensor> tensors_;
  Sample latest_;
  std::optional<Sample> before_load_;
  std::vector<std::size_t> loaded_;
  // The places that this step, the last one and any step have changed.
  std::vector<bool> moved_, moved_last_, moving_;
  Step now_;
  std::optional<Undone> undone_;
  bool any_trained_ = false;
  std::uint64_t steps_ = 0;
  int unexplained_ = 0;
};

}  // namespace headwater
