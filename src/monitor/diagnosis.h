// Whether the model is advancing, and if not, why and what to do.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "proto/status.pb.h"

namespace headwater {

// A hub further behind than this gets no live slices.
inline constexpr std::uint64_t kUsualLag = 2;

struct Note {
  std::string region;  // Empty if it concerns the whole run.
  std::string text;
};

struct Diagnosis {
  // "advancing", "starting", "idle" (no site trains), "drained", "stalled", or "unknown".
  std::string state;
  std::string why;  // These two are empty while it advances.
  std::string action;

  std::optional<std::uint64_t> version;
  std::optional<double> version_age_s;
  std::optional<std::string> leader;
  int replicas = 0;
  int voting = 0;
  std::uint32_t working_sites = 0;
  double period_s = 0;
  double goodput_tokens_s = 0;
  double trained_tokens_s = 0;     // By the regions that answered.
  proto::RunHealth::Point newest;  // The run's loss and size.
  std::optional<proto::RunHealth::Spike> spike;
  bool in_doubt = false;  // The newest versions are. The first note then says why.
  std::optional<std::uint64_t> good_version;
  std::vector<proto::RunHealth::Figure> figures;  // The newest that evaluators have reported.

  std::vector<Note> notes;  // What needs an operator's eye, sites apart.
};

// Requires IsValid.
Diagnosis Diagnose(const proto::Picture& picture);

// The region's name, or its number if this picture's cluster file lacks it.
std::string NameOf(const proto::Picture& picture, std::uint32_t region);
// "leader", "voter", "follower", "recovering", "unreachable", or away from the head "stripe" or
// "spare".
std::string RoleOf(const proto::Picture& picture, std::uint32_t region);
// How many versions the hub's model lacks. Empty if it has no model.
std::optional<std::uint64_t> LagOf(const proto::HubSummary& hub, const Diagnosis& diagnosis);
bool IsHead(const proto::HubSummary& hub);
// Stripes whose machines answer, and spares that do.
int StripesUp(const proto::HubSummary& hub);
int SparesUp(const proto::HubSummary& hub);

}  // namespace headwater
