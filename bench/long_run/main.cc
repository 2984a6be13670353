// For bench/run commands: makes the disks of a run that has gone on for long, and gives it many
// sites.
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <iostream>
#include <thread>

#include "base/convert.h"
#include "base/digest.h"
#include "base/try.h"
#include "folder/cluster_folder.h"
#include "headwater/site.h"
#include "ledger/ledger.h"
#include "proto/agreement.pb.h"
#include "store/store.h"

namespace headwater {
namespace {

constexpr std::uint64_t kValues = 1024;
const TensorSpec kWeights{.name = "w", .shape = {kValues}};

// Each region has a delta in each version, and every field is as large as in Halvard's run.
proto::Manifest ManifestOf(std::uint64_t version, const Digest& parent, RegionId regions) {
  proto::Manifest manifest;
  manifest.set_index(version + 1);
  manifest.set_version(version);
  *manifest.mutable_parent() = ToProto(parent);
  *manifest.mutable_payload()->mutable_name() = ToProto(Digest{1, version + 1});
  *manifest.mutable_payload()->mutable_digest() = ToProto(Digest{2, version + 1});
  manifest.mutable_payload()->set_bytes(3'400'000'000);
  manifest.mutable_rule()->set_rate(0.5F);
  manifest.mutable_rule()->set_momentum(0.9F);
  manifest.mutable_rule()->set_look_ahead(0.4F);
  manifest.mutable_drift()->set_recent(0.1F);
  manifest.mutable_drift()->set_peak(0.1F);
  manifest.mutable_drift()->set_lasting(0.1F);
  manifest.set_steps(16);
  if (version == 0) *manifest.mutable_model() = ToProto(std::vector{kWeights});
  for (RegionId region = 0; region < regions; ++region) {
    if (version == 0) {
      proto::Grant& grant = *manifest.add_grants();
      grant.set_region(region);
      grant.set_incarnation(1);
      continue;
    }
    proto::Judgement& judgement = *manifest.add_judgements();
    *judgement.mutable_delta() = ToProto(DeltaId{region, 1, version});
    judgement.set_applied(true);
    judgement.set_base(version - 1);
    judgement.set_tokens(50'000'000);
    judgement.set_share(1.0F / static_cast<float>(regions));
  }
  return manifest;
}

// Gives each replica's formatted disk the ledger, and a checkpoint of its last version.
Status WriteDisks(const ClusterFolder& cluster, std::uint64_t versions) {
  std::vector<std::string> manifests;
  Digest head;
  while (manifests.size() < versions) {
    const auto regions = static_cast<RegionId>(cluster.config.regions.size());
    manifests.push_back(ManifestOf(manifests.size(), head, regions).SerializeAsString());
    head = DigestOf(AsBytes(manifests.back()));
  }
  const std::vector<float> weights_and_momentum(2 * kValues);
  proto::AcceptorRecord voter;
  voter.set_epoch(1);
  voter.set_recovered(true);
  for (const RegionId region : cluster.config.replicas()) {
    const auto store =
        Store::Open(cluster.data(region, 0), cluster.dir / "runtime" / std::to_string(region),
                    DiskOwner::Of(cluster.config, region));
    HW_TRY(store);
    (*store)->journal().AppendManifests(manifests);
    (*store)->journal().SaveAcceptor(voter.SerializeAsString(), /*recovered=*/true);
    HW_TRY((*store)->payloads().Put({head, PayloadKind::kCheckpoint, versions - 1, 1}, 0,
                                    std::as_bytes(std::span(weights_and_momentum))));
    HW_TRY((*store)->payloads().Seal(head));
  }
  return {};
}

Status Train(const ClusterFolder& cluster, int number) {
  std::vector<float> weights(kValues);
  const Identity holder{.region = cluster.config.regions[0].name,
                        .name = fmt::format("data-center-{}", number)};
  const auto site = Site::Join({.hub = {cluster.SiteAddresses(0), cluster.credential(holder)},
                                .tensors = {{kWeights, weights.data(), 0, kValues}},
                                .largest_step = 1});
  HW_TRY(site);
  HW_TRY((*site)->ReportDecay({}));
  for (;; std::this_thread::sleep_for(std::chrono::seconds(1))) {
    (*site)->BeforeUpdate();
    for (float& weight : weights) weight += 0.001F;
    HW_TRY((*site)->Step(1000));
  }
}

void Report(const Status& status) {
  if (status.ok()) return;
  std::cerr << status.error().message << "\n";
  std::_Exit(1);
}

void Run(const Path& dir, std::uint64_t versions, int sites) {
  const auto cluster = ClusterFolder::Load(dir);
  if (!cluster.ok()) return Report(cluster.error());
  if (versions > 0) Report(WriteDisks(*cluster, versions));
  std::vector<std::jthread> threads;
  while (std::cmp_less(threads.size(), sites)) {
    threads.emplace_back(
        [&, number = static_cast<int>(threads.size())] { Report(Train(*cluster, number)); });
  }
}

}  // namespace
}  // namespace headwater

int main(int count, char** words) try {
  std::string dir;
  std::uint64_t versions = 0;
  int sites = 0;
  CLI::App app("Makes a long run for bench/run commands.");
  app.add_option("DIR", dir, "The run's folder")->required();
  app.add_option("--versions", versions, "Write this many to each replica's formatted disk");
  app.add_option("--sites", sites, "Train this many in the first region, until it is killed");
  CLI11_PARSE(app, count, words);
  headwater::Run(dir, versions, sites);
} catch (const std::exception& error) {
  std::cerr << error.what() << "\n";
  return 1;
}
