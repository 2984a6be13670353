#include "data/leased_run.h"

#include <algorithm>

#include "base/check.h"
#include "base/convert.h"
#include "global/leader/data_share.h"

namespace headwater {
namespace {

constexpr std::uint64_t kStepTokens = 500'000;

ClusterConfig ConfigOf(const LeasedRun::Shape& shape) {
  ClusterConfig config;
  config.silence = std::max(config.silence, FromSeconds(10 * shape.tick_s));
  for (std::uint32_t region = 0; region < shape.regions; ++region) {
    config.regions.push_back({.name = std::to_string(region), .replica = region == 0});
    config.regions.back().budget_mbit_s = shape.budget_mbit_s;
  }
  return config;
}

}  // namespace

LeasedRun::LeasedRun(const Shape& shape)
    : shape_(shape), config_(ConfigOf(shape)), hubs_(shape.regions) {
  if (!shape.keeps_marks) {
    HW_CHECK(
        ledger_.Load({}, [](auto, auto count) { return std::vector<std::string>(count); }).ok());
  }
  ChangeLeader();
  proto::Manifest first = NextVersion();
  *first.mutable_model() = ToProto(std::vector{TensorSpec{.name = "w", .shape = {1}}});
  Choose(first);
  for (std::uint32_t region = 0; region < shape.regions; ++region) RestartHub(region);
}

LeasedRun::Site& LeasedRun::AddSite(std::uint32_t region, double step_s, const DataOptions& options,
                                    const std::string& name) {
  const std::uint64_t session = ++last_id_;
  Site& site = sites_.emplace_back(
      Site{name.empty() ? "site-" + std::to_string(session) : name, session, region, step_s});
  site.mixture = *Mixture::Open(options, site.stock);
  Connect(site);
  return site;
}

void LeasedRun::Connect(Site& site) {
  connections_.erase(site.connection);
  connections_[site.connection = ++last_id_] = &site;
  regional::Applicant hello;
  hello.name = site.name;
  hello.session = site.session;
  hello.ranks = 1;
  hubs_[site.region].roster->Add(site.connection, hello, now_);
  site.stock.OnConnected(true);
}

void LeasedRun::Crash(Site& site) {
  regional::Roster& roster = *hubs_[site.region].roster;
  roster.Remove(roster.Named(site.name).value());
  connections_.erase(site.connection);
  sites_.remove_if([&site](const Site& each) { return &each == &site; });
}

void LeasedRun::Redial(Site& site) {
  regional::Roster& roster = *hubs_[site.region].roster;
  roster.Remove(roster.Named(site.name).value());
  Connect(site);
}

void LeasedRun::ChangeLeader() {
  lessor_ = std::make_unique<Lessor>(config_, ledger_, roster_);
  ++ballot_;
}

void LeasedRun::RestartHub(std::uint32_t region) {
  Hub& hub = hubs_[region];
  hub = {.nonce = ++last_id_, .is_cut = hub.is_cut, .run = {.positions = hub.run.positions}};
  hub.roster = std::make_unique<regional::Roster>(config_.silence);
  hub.subleases = std::make_unique<regional::Subleases>(
      region, config_.silence, *hub.roster, hub.run, [](const std::string&) { return false; },
      [this](regional::ConnectionId to, const proto::DataAllotment& allotment) {
        connections_.at(to)->stock.OnAllotment(allotment);
      });
  for (Site& site : sites_) {
    if (site.region != region) continue;
    site.stock.OnFate(1, site.updates, /*applied=*/false);
    Connect(site);
  }
}

void LeasedRun::Restore(std::uint64_t version) {
  proto::Manifest keep;
  keep.add_kept()->set_version(version);
  proto::Manifest restore = NextVersion();
  *keep.mutable_kept(0)->mutable_payload() = restore.payload();
  Choose(keep);
  HW_CHECK(lessor_->CanRestore(version));
  restore.mutable_restore()->set_from(version);
  Choose(restore);
  for (std::size_t undone = version + 1; undone < added_.size(); ++undone) added_[undone].clear();
  for (Hub& hub : hubs_) {
    if (hub.sealed) hub.sealed->judgement.set_applied(false);
  }
  for (Site& site : sites_) {
    site.stock.OnWorkDropped();
    site.work.clear();
  }
}

void LeasedRun::RunFor(double seconds) {
  for (const Instant end = now_ + FromSeconds(seconds); now_ < end;) Tick();
}

bool LeasedRun::Finish(double within_s) {
  for (const Instant end = now_ + FromSeconds(within_s); now_ < end;) {
    Tick();
    if (std::ranges::count(sites_, Supply::kDone, &Site::supply) == std::ssize(sites_)) return true;
  }
  return false;
}

void LeasedRun::Tick() {
  now_ += FromSeconds(shape_.tick_s);
  for (Site& site : sites_) {
    Train(site);
    Hub& hub = hubs_[site.region];
    regional::RankEntry& rank = *hub.roster->places().at(site.connection).rank;
    rank.attached = site.is_seated;
    const proto::DataClaim claim = site.stock.Claim().value();
    on_message(claim);
    hub.subleases->OnClaim(rank, claim, site.trained > 0 ? site.step_s : 0);
  }
  std::optional<proto::Manifest> manifest;
  const bool makes_version = now_ >= version_at_;
  if (makes_version) {
    version_at_ = now_ + FromSeconds(shape_.period_s);
    manifest = NextVersion();
  }
  std::vector<Row> added;
  for (std::uint32_t region = 0; region < shape_.regions; ++region) {
    Hub& hub = hubs_[region];
    hub.run.has_leader = !hub.is_cut;
    hub.subleases->Advance(hub.granted, FromSeconds(shape_.period_s), now_);
    if (hub.is_cut) continue;
    proto::Report report;
    report.set_nonce(hub.nonce);
    report.set_ballot(ballot_);
    report.set_voting(true);
    report.set_resting(hub.is_drained);
    report.set_bytes_per_s(1);
    report.set_regions(shape_.regions);
    if (hub.subleases->demand()) *report.mutable_demand() = *hub.subleases->demand();
    for (const proto::DataBar& bar : bars_) *report.mutable_demand()->add_bars() = bar;
    if (hub.pacer.Admit(report, /*votes=*/true, DataBytesPerS(config_), now_) &&
        lets_through(report)) {
      lessor_->OnReport(region, report);
      roster_.Take(region, report, now_);
    }
    if (!hub.granted) {
      if (!manifest) manifest.emplace();
      proto::Grant& grant = *manifest->add_grants();
      grant.set_region(region);
      grant.set_incarnation(ledger_.standing(region).incarnation + 1);
      grant.set_nonce(hub.nonce);
    } else if (makes_version && hub.sealed) {
      *manifest.value().add_judgements() = hub.sealed->judgement;
      if (hub.sealed->judgement.applied())
        std::ranges::copy(hub.sealed->samples, std::back_inserter(added));
    }
  }
  roster_.SetTime(now_);
  Choose(std::move(manifest));
  if (makes_version) added_.back() = std::move(added);
  for (std::uint32_t region = 0; region < shape_.regions; ++region) {
    Hub& hub = hubs_[region];
    if (hub.is_cut) continue;
    proto::Agenda agenda;
    lessor_->AddRecalls(region, agenda);
    on_message(agenda);
    hub.run.recalls = std::make_shared<std::vector<proto::DataRecall>>(agenda.recalls().begin(),
                                                                       agenda.recalls().end());
    hub.run.positions = positions_;
    hub.granted = true;
    if (makes_version) Seal(region);
  }
}

void LeasedRun::Train(Site& site) const {
  if (site.pauses) return;
  for (site.owed_s += shape_.tick_s; site.owed_s >= site.step_s; site.owed_s -= site.step_s) {
    const std::vector<Row> rows = site.rows_of ? TakeRows(site) : TakeBatch(site);
    if (site.supply != Supply::kReady) {
      if (site.trained > 0 && site.supply == Supply::kWait) site.waited_s += shape_.tick_s;
      site.owed_s = site.step_s;
      return;
    }
    if (rows.empty()) continue;
    site.stock.OnStep(/*has_tokens=*/true);
    ++site.steps;
    site.trained += rows.size();
    site.outside += std::ranges::count(rows, DataSample::kRepeat, &DataSample::pass);
    site.is_spoiled |= std::ranges::count(rows, Trouble::kSpoils, site.trouble) > 0;
    if (shape_.keeps_marks) std::ranges::copy(rows, std::back_inserter(site.work));
  }
}

std::vector<LeasedRun::Row> LeasedRun::TakeBatch(Site& site) const {
  const Batch batch = site.mixture.Take(site.stock, ledger_.progress().steps);
  site.supply = batch.supply;
  if (std::ranges::count(batch.samples, Trouble::kSkips, site.trouble) > 0) {
    site.stock.PassOver(batch.id);
    return {};
  }
  HW_CHECK(site.stock.Use(batch.id).ok());
  std::vector<Row> rows;
  rows.reserve(batch.samples.size());
  for (const DataSample& sample : batch.samples) rows.push_back({sample});
  return rows;
}

std::vector<LeasedRun::Row> LeasedRun::TakeRows(Site& site) const {
  const auto open_files = [&] {
    while (site.files.size() < site.at_once) {
      const Batch batch = site.mixture.Take(site.stock, ledger_.progress().steps);
      site.supply = batch.supply;
      if (batch.supply != Supply::kReady) break;
      site.files.push_back({batch.id, {batch.samples.front()}});
    }
  };
  open_files();
  std::vector<Row> rows;
  std::vector<std::uint64_t> ended;
  for (File& file : std::exchange(site.files, {})) {
    site.stock.Begin(file.batch);
    rows.push_back(file.next);
    if (++file.next.number < site.rows_of(file.next.index)) {
      site.files.push_back(file);
    } else {
      ended.push_back(file.batch);
    }
  }
  if (!ended.empty()) open_files();
  for (const std::uint64_t batch : ended) HW_CHECK(site.stock.Use(batch).ok());
  if (!rows.empty()) site.supply = Supply::kReady;
  return rows;
}

// Also gives the delta before it its verdict.
void LeasedRun::Seal(std::uint32_t region) {
  Hub& hub = hubs_[region];
  const RegionStanding standing = ledger_.standing(region);
  const bool was_applied = !hub.sealed || hub.sealed->judgement.applied();
  hub.subleases->OnJudged(standing.judged);
  Delta& delta = hub.sealed.emplace(Delta());
  data::Trained trained;
  for (const auto& [connection, place] : hub.roster->places()) {
    Site& site = *connections_.at(connection);
    site.stock.OnFate(1, site.updates, was_applied);
    if (site.steps == 0 || hub.is_drained || !site.is_seated || !site.delivers) continue;
    if (site.drops_work) {
      site.stock.OnWorkDropped();
      site.work.clear();
      continue;
    }
    const auto places = site.stock.OnSeal(++site.updates);
    if (std::exchange(site.is_spoiled, false)) {
      hub.subleases->OnSettled({.sources = {{site.session}}, .refusal = "spoiled"});
      site.stock.OnSpoiled(site.updates);
      site.stock.OnWorkDropped();
      site.steps = 0;
      site.work.clear();
      continue;
    }
    for (const proto::Trained& each : places) {
      data::Add(each, trained);
      if (hub.by_hub < 1) data::NoteDiscount(each, hub.by_hub, trained);
    }
    hub.subleases->OnSettled({.sources = {{site.session}},
                              .sequence = standing.judged + 1,
                              .trained = {places.begin(), places.end()}});
    hub.tally.Add({site.name, site.session}, site.updates, site.steps * kStepTokens, site.steps);
    delta.judgement.set_tokens(delta.judgement.tokens() +
                               std::exchange(site.steps, 0) * kStepTokens);
    std::ranges::copy(std::exchange(site.work, {}), std::back_inserter(delta.samples));
  }
  // The figures mean nothing, but a real judgement has these fields.
  proto::Judgement& judgement = delta.judgement;
  *judgement.mutable_delta() = ToProto(DeltaId{region, standing.incarnation, standing.judged + 1});
  judgement.set_applied(!hub.is_refused);
  judgement.set_base(ledger_.version().value());
  judgement.set_share(1);
  if (hub.by_leader < 1) judgement.mutable_cutback()->set_discount(hub.by_leader);
  judgement.set_size(1);
  judgement.set_steps(1);
  proto::Tally& tally = *judgement.mutable_tally() = hub.tally.Close();
  tally.set_counts(1);
  tally.set_loss(1);
  tally.set_size(1);
  tally.set_seconds(1);
  tally.set_step_tokens(1);
  tally.set_steps_s(1);
  *tally.mutable_trained() = data::Encode(trained);
}

proto::Manifest LeasedRun::NextVersion() const {
  proto::Manifest manifest;
  manifest.set_version(ledger_.tip().versions);
  *manifest.mutable_payload()->mutable_name() = ToProto(Digest{1, manifest.version() + 1});
  *manifest.mutable_payload()->mutable_digest() = manifest.payload().name();
  manifest.set_steps(1);
  return manifest;
}

void LeasedRun::Choose(std::optional<proto::Manifest> manifest) {
  lessor_->Amend(manifest, arrears_, shape_.period_s, /*cut_is_open=*/true, now_);
  if (!manifest) return;
  manifest->set_index(ledger_.size() + 1);
  *manifest->mutable_parent() = ToProto(ledger_.head());
  ledger_.Append(*manifest);
  on_message(manifest->data());
  auto next = std::make_shared<data::Positions>(*positions_);
  next->Follow(*manifest);
  positions_ = std::move(next);
  added_.resize(ledger_.tip().versions);

  ledger_bytes_ += manifest->ByteSizeLong();
  manifest->clear_data();
  for (proto::Judgement& judgement : *manifest->mutable_judgements()) judgement.clear_samples();
  if (manifest->has_payload()) plain_bytes_ += manifest->ByteSizeLong();
}

std::vector<int> LeasedRun::Marks(std::uint32_t set, std::uint64_t size) const {
  std::vector<int> marks(size);
  for (const std::vector<Row>& samples : added_) {
    for (const DataSample& sample : samples) {
      if (sample.set == set) ++marks.at(sample.index);
    }
  }
  return marks;
}

}  // namespace headwater
