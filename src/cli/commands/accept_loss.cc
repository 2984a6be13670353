// `headwater accept-loss`.
#include <fmt/format.h>

#include "admin/any_hub.h"
#include "base/try.h"
#include "cli/commands/commands.h"
#include "proto/order.pb.h"

namespace headwater {
namespace {

Status RunAcceptLoss(const ReaderArguments& arguments) {
  const auto cluster = ClusterFolder::Load(arguments.dir, arguments.credential);
  HW_TRY(cluster);
  const Duration timeout = FromSeconds(arguments.timeout_s);
  proto::Order order;
  order.set_accept_loss(true);
  HW_TRY(AnyHub(*cluster, arguments.region, timeout).Submit({order}, timeout));
  fmt::print("The sites' present loss now counts as usual.\n");
  return {};
}

}  // namespace

void AddAcceptLoss(CommandLine& line) {
  auto [command, arguments] =
      line.Add("accept-loss", RunAcceptLoss,
               "Take the sites' present loss as usual, as after a change of data", "my-run");
  AddReaderOptions(command, arguments);
}

}  // namespace headwater
