// `headwater quarantine` and `release`.
#include "work/quarantine.h"

#include <fmt/format.h>

#include "admin/any_hub.h"
#include "base/try.h"
#include "cli/commands/commands.h"
#include "cli/output.h"
#include "ledger/manifest_bytes.h"
#include "ledger/orders.h"
#include "region/applicant.h"

namespace headwater {
namespace {

using proto::Quarantine;

struct Arguments {
  std::string dir;
  std::string region;
  std::string site;
  bool has_site = false;
  bool trust = false;
  std::string credential;
  double timeout_s = 10;
};

std::string NameOfMember(const std::string& region, const std::string& site) {
  return site.empty() ? "region " + region : fmt::format("site {:?} of {}", site, region);
}

Quarantine::State StateIn(const proto::QuarantineList& list, const Quarantine& member) {
  for (const Quarantine& entry : list.entries()) {
    if (entry.region() == member.region() && entry.site() == member.site()) return entry.state();
  }
  return Quarantine::NONE;
}

Result<proto::QuarantineList> List(AnyHub& hubs) {
  proto::Question question;
  question.mutable_quarantines();
  const auto answer = hubs.Ask(AnyHub::Proof::kMajority, question, proto::Answer::kQuarantines);
  HW_TRY(answer);
  return answer->quarantines();
}

// Whether the list is still that of the run's backup, so that no order repeats one of this run.
bool IsInherited(AnyHub& hubs, const proto::QuarantineList& list) {
  proto::Question question;
  question.mutable_entries()->set_first_index(list.changed_at());
  question.mutable_entries()->set_most(1);
  const auto answer = hubs.Ask(AnyHub::Proof::kMajority, question, proto::Answer::kEntries);
  return answer.ok() && answer->entries().manifests_size() == 1 &&
         ManifestOf(answer->entries().manifests(0)).has_legacy();
}

const char* TextOf(Quarantine::State state) {
  if (state == Quarantine::TRUSTED) return "trusted";
  return state == Quarantine::NONE ? "released" : "quarantined";
}

// A site's entry and its region's are apart, so a release may leave the other in force.
void PrintWhatRemains(const Arguments& arguments, const proto::QuarantineList& list,
                      const Quarantine& released) {
  for (const Quarantine& entry : list.entries()) {
    const bool overlaps =
        entry.region() == released.region() && (entry.site().empty() || released.site().empty());
    if (overlaps && (entry.state() == Quarantine::ORDERED ||
                     (entry.state() == Quarantine::BROKEN && !arguments.trust))) {
      fmt::print("The {} is still quarantined.\n", NameOfMember(arguments.region, entry.site()));
    }
  }
}

Status SetState(const Arguments& arguments, Quarantine::State state) {
  if (arguments.has_site && !regional::IsSiteName(arguments.site)) {
    return Error{ErrorCode::kInvalid,
                 fmt::format("--site {:?} can't be a site's name", arguments.site)};
  }
  const auto cluster = ClusterFolder::Load(arguments.dir, arguments.credential);
  HW_TRY(cluster);
  const auto region = cluster->Find(arguments.region);
  HW_TRY(region);
  // Any hub will do, since that of a broken region may not answer.
  const Duration timeout = FromSeconds(arguments.timeout_s);
  AnyHub hubs(*cluster, "", timeout);

  const Quarantine wish = MakeQuarantine(*region, arguments.site, state);
  const std::string member = NameOfMember(arguments.region, arguments.site);
  const auto before = List(hubs);
  HW_TRY(before);
  if (StateIn(*before, wish) == state &&
      (state == Quarantine::NONE || !IsInherited(hubs, *before))) {
    return Error{ErrorCode::kInvalid,
                 state == Quarantine::NONE
                     ? fmt::format("the {} has no quarantine of its own; `headwater members` lists "
                                   "those that have",
                                   member)
                     : fmt::format("the {} is {} already", member, TextOf(state))};
  }
  HW_TRY(hubs.Submit({QuarantineOrder(wish)}, timeout));
  fmt::print("The {} is {}.\n", member, TextOf(state));
  if (state == Quarantine::ORDERED) return {};
  if (const auto after = List(hubs); after.ok()) PrintWhatRemains(arguments, *after, wish);
  return {};
}

Status RunQuarantine(const Arguments& arguments) {
  return SetState(arguments, Quarantine::ORDERED);
}

Status RunRelease(const Arguments& arguments) {
  return SetState(arguments, arguments.trust ? Quarantine::TRUSTED : Quarantine::NONE);
}

void AddOptions(const Command& command, Arguments& arguments) {
  command.AddFolder(arguments.dir);
  command.Add("--region", &arguments.region, "The region, or the site's region").Required();
  command.Add("--site", &arguments.site, "Only this site, as `headwater members` names it")
      .Notes(arguments.has_site);
  command
      .Add("--credentials", &arguments.credential,
           "The default is the strongest in DIR/credentials")
      .ShowAs("FILE");
  command.AddTimeout(arguments.timeout_s);
}

}  // namespace

void AddQuarantine(CommandLine& line) {
  auto [quarantine, quarantined] =
      line.Add("quarantine", RunQuarantine, "Stop counting the work of a site or a region",
               "my-run --region north --site oslo");
  AddOptions(quarantine, quarantined);
  auto [release, released] =
      line.Add("release", RunRelease, "Count the work of a quarantined site or region again",
               "my-run --region north --site oslo");
  AddOptions(release, released);
  release.Add("--trust", &released.trust, "No hub may quarantine it, until the next release");
}

}  // namespace headwater
