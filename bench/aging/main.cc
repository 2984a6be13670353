// For bench/run aging: makes the disks of an old run with Halvard's entries, or is a site of it.
#include <CLI/CLI.hpp>
#include <iostream>
#include <random>
#include <thread>

#include "base/convert.h"
#include "base/try.h"
#include "folder/cluster_folder.h"
#include "headwater/site.h"
#include "ledger/ledger.h"
#include "ledger/parts.h"
#include "proto/agreement.pb.h"
#include "store/store.h"

namespace headwater {
namespace {

constexpr std::uint64_t kValues = 32'768;
constexpr int kSitesOfRegion = 12;
const TensorSpec kWeights{.name = "w", .shape = {kValues}};

void AddWork(const DeltaId& delta, proto::Manifest& manifest) {
  proto::Judgement& judgement = *manifest.add_judgements();
  *judgement.mutable_delta() = ToProto(delta);
  judgement.set_applied(delta.sequence % 1000 != 500);
  judgement.set_base(delta.sequence - 1);
  judgement.set_tokens(25'000'000);
  judgement.set_share(0.125F);
  judgement.set_size(0.01F);
  judgement.set_steps(8);
  proto::Tally& tally = *judgement.mutable_tally();
  tally.set_unit(262'144);
  tally.set_loss(2);
  tally.set_size(0.01F);
  tally.set_seconds(3);
  for (int site = 0; site < kSitesOfRegion; ++site) {
    if (delta.sequence == 1) tally.add_launches()->set_name(fmt::format("site-{}", site));
    tally.add_skipped(0);
    tally.add_tokens(8);
    tally.add_steps(8);
    tally.add_updates(4);
  }
}

// Every version has the digest `zeros`.
proto::Manifest Next(const Ledger& ledger, const ClusterConfig& config, const Digest& zeros) {
  const std::uint64_t version = ledger.size();
  proto::Manifest manifest;
  manifest.set_index(version + 1);
  manifest.set_version(version);
  *manifest.mutable_parent() = ToProto(ledger.head());
  std::vector<proto::PayloadRef> parts(config.stripes);
  for (proto::PayloadRef& part : parts) {
    *part.mutable_name() = *part.mutable_digest() = ToProto(Digest{1, version + 1});
    part.set_bytes(kValues / config.stripes);
  }
  *manifest.mutable_payload() = JoinParts(parts);
  manifest.mutable_rule()->set_rate(0.5F);
  manifest.set_steps(8);
  manifest.set_time_s(1'700'000'000 + 3 * version);
  manifest.mutable_link_use()->Resize(static_cast<int>(config.regions.size()), 900);
  if (version % 20 == 19) {
    proto::Evaluation& evaluation = *manifest.add_evaluations();
    evaluation.set_version(version - 19);
    evaluation.add_figures()->set_name("loss");
  }
  if (version == 0) *manifest.mutable_model() = ToProto(std::vector{kWeights});
  if (version > 0) *manifest.add_attested() = ToProto(Version{version - 1, zeros});
  for (RegionId region = 0; region < config.regions.size(); ++region) {
    if (version > 0) AddWork({region, 1, version}, manifest);
    if (version > 0) continue;
    manifest.add_grants()->set_region(region);
    manifest.mutable_grants()->rbegin()->set_incarnation(1);
  }
  return manifest;
}

Status WriteLedger(const ClusterConfig& config, std::uint64_t versions, const Digest& zeros,
                   Store& store, Ledger& ledger) {
  HW_TRY(ledger.Resume(store.TakeContents()));
  while (ledger.size() < versions) {
    std::vector<std::string> chapter;
    while (chapter.size() < kChapterEntries && ledger.size() < versions) {
      ledger.Append(Next(ledger, config, zeros));
      chapter.push_back(*ledger.ReadBytes(ledger.size()));
    }
    store.journal().AppendManifests(chapter);
    HW_TRY(ledger.File(store.journal()));
  }
  proto::AcceptorRecord voter;
  voter.set_epoch(1);
  store.journal().SaveAcceptor(voter.SerializeAsString(), /*recovered=*/true);
  return {};
}

// Gives a region's formatted disks the ledger, and a checkpoint of its last version.
Status WriteDisks(const ClusterFolder& cluster, RegionId region, std::uint64_t versions) {
  const Layout whole = *Layout::Of({kWeights});
  Ledger ledger;
  for (StripeId stripe = 0; stripe < cluster.config.stripes; ++stripe) {
    const auto store = Store::Open(cluster.data(region, stripe.value()),
                                   cluster.dir / "writing" / std::to_string(region),
                                   DiskOwner::Of(cluster.config, region, stripe));
    HW_TRY(store);
    if (stripe == 0) {
      HW_TRY(WriteLedger(cluster.config, versions, whole.DigestOfModel(std::vector<float>(kValues)),
                         **store, ledger));
    }
    const Layout layout = whole.Stripe(stripe, cluster.config.stripes);
    const PayloadId id{ledger.head(), PayloadKind::kCheckpoint, versions - 1, layout.shards()};
    for (std::uint32_t shard = 0; shard < id.shards; ++shard) {
      const std::vector<float> both(2 * layout.shard(shard).count);
      HW_TRY((*store)->payloads().Put(id, shard, std::as_bytes(std::span(both))));
    }
    HW_TRY((*store)->payloads().Seal(id.name));
  }
  return {};
}

Status Train(const ClusterFolder& cluster, RegionId region) {
  std::vector<float> weights(kValues);
  const auto site = Site::Join(
      {.hub = {cluster.SiteAddresses(region),
               cluster.credential({.region = cluster.config.regions[region].name, .name = "site"})},
       .name = "site",
       .tensors = {{kWeights, weights.data(), 0, kValues}},
       .largest_step = 1});
  HW_TRY(site);
  HW_TRY((*site)->ReportDecay({}));
  std::minstd_rand random(region + 1);
  for (std::uniform_real_distribution<float> change(-1e-3F, 1e-3F);;) {
    (*site)->BeforeUpdate();
    for (float& weight : weights) weight += change(random);
    std::this_thread::sleep_for(std::chrono::milliseconds(200));
    HW_TRY((*site)->Step(32));
  }
}

}  // namespace
}  // namespace headwater

int main(int count, char** words) try {
  std::string dir;
  std::uint32_t region = 0;
  std::uint64_t versions = 0;
  CLI::App app("Is a site of bench/run aging, until it is killed.");
  app.add_option("DIR", dir, "The run's folder")->required();
  app.add_option("REGION", region, "From 0")->required();
  app.add_option("--versions", versions, "Write so many to the region's formatted disks instead");
  CLI11_PARSE(app, count, words);
  const auto cluster = headwater::ClusterFolder::Load(dir);
  const headwater::Status status = !cluster.ok() ? cluster.error()
                                   : versions > 0
                                       ? headwater::WriteDisks(*cluster, region, versions)
                                       : headwater::Train(*cluster, region);
  if (!status.ok()) throw std::runtime_error(status.error().message);
} catch (const std::exception& error) {
  std::cerr << error.what() << "\n";
  return 1;
}
