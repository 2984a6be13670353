// `headwater vouch`.
#include <fmt/format.h>

#include "admin/hub_finder.h"
#include "base/try.h"
#include "cli/commands/commands.h"

namespace headwater {
namespace {

Status RunVouch(const ReaderArguments& arguments) {
  const auto cluster = ClusterFolder::Load(arguments.dir, arguments.credential);
  HW_TRY(cluster);
  const auto selected = cluster->Select(arguments.region);
  HW_TRY(selected);
  if (selected->size() != 1) return Error{ErrorCode::kInvalid, "name one region with --region"};
  const auto tls = cluster->TlsFor(selected->front());
  HW_TRY(tls);
  auto addresses = AddressBook::Parse(cluster->SiteAddresses(selected->front()));
  HW_TRY(addresses);
  HubChannel hub(*tls, *std::move(addresses), FromSeconds(arguments.timeout_s));
  proto::Question question;
  question.set_vouch(true);
  HW_TRY(hub.Ask(question, proto::Answer::kVouched));
  const ClusterConfig& config = cluster->config;
  const bool has_spares = config.regions[selected->front()].machines.size() > config.stripes;
  fmt::print("{} votes again{}.\n", arguments.region,
             has_spares ? " as soon as it has heard from a majority of the replicas" : "");
  return {};
}

}  // namespace

void AddVouch(CommandLine& line) {
  auto [vouch, arguments] =
      line.Add("vouch", RunVouch, "Tell a rebooted replica that its disk is no old copy",
               "my-run --region north");
  AddReaderOptions(vouch, arguments).Required();
}

}  // namespace headwater
