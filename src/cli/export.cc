// `headwater export`.
#include <fmt/format.h>

#include "base/try.h"
#include "cli/commands.h"
#include "cli/lookout.h"
#include "cli/safetensors.h"

namespace headwater {
namespace {

struct Arguments : ReaderArguments {
  std::string out;
};

Status RunExport(const Arguments& arguments) {
  const auto cluster = ClusterFolder::Load(arguments.dir);
  HW_TRY(cluster);
  const auto hub = FindServingHub(*cluster, arguments.region, FromSeconds(arguments.timeout_s));
  HW_TRY(hub);
  const auto reader = cluster->Connect(hub->region, arguments.timeout_s);
  HW_TRY(reader);
  const auto model = (*reader)->ReadNewest();
  HW_TRY(model);
  HW_TRY(WriteSafetensors(*model, cluster->config.run, arguments.out));
  fmt::print("wrote version {} ({}) to {}\n", model->version.number, model->version.digest.Hex(),
             arguments.out);
  return {};
}

}  // namespace

void AddExport(CommandLine& line) {
  auto [command, arguments] =
      line.Add("export", RunExport, "Save the newest version as a safetensors file",
               "my-run model.safetensors");
  arguments.AddTo(command);
  command.Add("OUT", &arguments.out, "The file to write").Required();
}

}  // namespace headwater
