#include "hub/running_head.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <atomic>
#include <ctime>
#include <mutex>

#include "base/check.h"
#include "base/convert.h"
#include "base/digest.h"
#include "base/try.h"
#include "global/head/head.h"
#include "global/head/idle_region.h"
#include "hub/life/head_life.h"
#include "hub/machines/order_lines.h"
#include "ledger/data_history.h"
#include "ledger/drains.h"
#include "monitor/ledger_search.h"
#include "region/site_service.h"

namespace headwater {
namespace {

using Frame = proto::PeerFrame;

// Drives a Head on the control thread, and a HeadLife, which must go on if that thread hangs.
class RunningHead final : private HubView, public StripeHost {
 public:
  RunningHead(const Assignment& assignment, Belongings belongings,
              std::unique_ptr<WorkerLinks> links)
      : StripeHost(assignment, assignment.options.config, std::move(belongings), this),
        links_(std::move(links)) {}

  ~RunningHead() override {
    links_->Dismiss();
    Stop();
  }

  Status Start(JournalContents journal) {
    const HubOptions& options = assignment().options;
    CallWitnesses(journal);
    HW_TRY(Open());
    head_.emplace(config(),
                  HeadOptions{.self = options.self,
                              .nonce = RandomNonce(),
                              .journal = std::move(journal),
                              .machine = options.has_spares() ? std::optional(options.machine)
                                                              : std::nullopt},
                  HeadPorts{mesh(), *spdlog::default_logger(), Clock::now, store().journal(), idle_,
                            std::bind_front(&RunningHead::OrderGlobal, this),
                            [] { return std::time(nullptr); },
                            [this] { return shift_.lines && !shift_.lines->cut(); },
                            [this] {
                              const Rates rates = assignment().monitor.rates();
                              return std::max(rates.mean_out_mbit_s, rates.mean_in_mbit_s) *
                                     config().stripes;
                            },
                            [this] { return assignment().peers.Roll(); },
                            [this] { return links_->witnesses().AwaitBriefly(); },
                            [this] { return links_->witnesses().present(); }});
    options.live->Hear(head_->voters());
    life_.OnProgress({.votes = head_->agreement().may_vote()});
    Take(links_->crew().TakeTurn().value());
    Run();
    return {};
  }

  std::optional<Ending> Poll() override {
    if (const std::optional<Status> renewed = TakeRenewal()) {
      if (!renewed->ok()) return Ending{"it can't begin a shift: " + renewed->error().message};
      sites().Serve();
    }
    MindCrew();
    const HeadLife::Facts facts = Facts();
    if (!facts.stalled) unstalled_at_ = Clock::now();
    // A stop hands the stripe over by itself, and loses no work.
    const bool is_needless = IsNeedless(facts.stalled);
    assignment().peers.OnTurn(!wants_turn_ && (is_spared_ || is_needless));
    std::unique_lock lock(mutex_);
    const HeadLife::Effects effects = life_.OnTick(facts, Clock::now());
    if (effects.aside && region_) region_->SetAside(*effects.aside);
    lock.unlock();
    if (effects.title) Announce(*effects.title);
    if (effects.ending || renewing()) return effects.ending;
    if (const std::optional<Crew::Turn> turn = links_->crew().TakeTurn()) Take(*turn);
    return std::nullopt;
  }

  bool AskForTurn() override {
    wants_turn_ = true;
    return has_turn_ || HasStalledFor(VoteMover::kTimeToTakeOver / 2);
  }

  void Leave() override { Finish(/*returns=*/false); }

 private:
  using Lines = std::shared_ptr<OrderLines>;
  struct Shift {
    SiteService* region = nullptr;
    Lines lines;  // Null between two shifts.
  };

  void Finish(bool returns) {
    Control([this, returns] { head_->Leave(returns); });
    const std::scoped_lock lock(mutex_);
    life_.OnLeave();
  }

  // A slow disk stalls it again and again, and yet it votes. Only in a long stall can't it even
  // ask.
  [[nodiscard]] bool HasStalledFor(Duration time) const {
    return Clock::now() >= unstalled_at_.load() + time;
  }

  // Whether it has long been too stalled to ask for a turn, and a majority of the others never was.
  // So of two heads that a majority can't both spare, only one goes.
  bool IsNeedless(bool stalled) {
    if (!stalled || !assignment().options.CouldRecoverWith(mesh().report().steady))
      needed_at_ = Clock::now();
    return Clock::now() >= needed_at_ + VoteMover::kTimeToReturn;
  }

  void MindCrew() {
    const std::string lacking = links_->Gather();
    const std::scoped_lock lock(mutex_);
    if (status_.chosen_version) links_->crew().OnFirstVersion();
    if (std::exchange(lacking_, lacking) != lacking && !lacking.empty())
      spdlog::info("{}", lacking);
  }

  void Take(const Crew::Turn& turn) {
    if (turn.kind == Crew::Turn::Kind::kEnd) {
      if (region_) spdlog::warn("the hub has lost a stripe; its other machines keep their models");
      lines_->Cut();
      for (const StripeId stripe : turn.workers) links_->Recall(stripe);
      return Renew();
    }
    lines_ = std::make_shared<OrderLines>();
    for (const StripeId stripe : turn.workers) lines_->Add(stripe, links_->worker(stripe).link);
    SiteService* region =
        turn.kind == Crew::Turn::Kind::kBeginWhole ? OpenRegion(turn.workers) : nullptr;
    for (const StripeId stripe : turn.workers)
      links_->Employ(stripe, std::bind_front(&RunningHead::OnFrame, this, region, stripe));
    Control([this, region, lines = lines_] { BeginShift({region, lines}); });
    const std::scoped_lock lock(mutex_);
    life_.OnShiftBegun();
  }

  void BeginShift(Shift shift) {
    shift_ = std::move(shift);
    if (shift_.region == nullptr) return head_->BeginShift(idle_, RandomNonce());
    shift_.region->SetCaps(config().regions[assignment().options.self].caps);
    head_->BeginShift(*shift_.region, RandomNonce());
    shift_.region->Serve();
  }

  void OnShiftEnds() override {
    NoteProgress();
    BeginShift({});
    const std::scoped_lock lock(mutex_);
    life_.OnShiftEnded();
  }

  void OnSitesStopped() override {
    std::unique_lock lock(mutex_);
    const std::unique_ptr<SiteService> ending = std::move(region_);
    lock.unlock();
  }

  HeadLife::Facts Facts() {
    const MeshReport wan = mesh().report();
    const Stint stint = assignment().peers.stint().value_or(Stint());
    const std::scoped_lock lock(mutex_);
    return {.stalled = Stall().has_value(),
            .has_crew = links_->crew().whole(),
            .could_vote = assignment().options.CouldRecoverWith(wan.voters),
            .isolated = wan.isolated,
            .has_sites = region_ && region_->view().has_sites,
            .claimed = stint.claim.value_or(Claim()).incarnation,
            .outranked_by = wan.outranked_by,
            .has_open_delta = region_ && region_->view().open_base};
  }

  void Announce(const HeadLife::Title& title) {
    mesh().SetRank(title.rank);
    assignment().peers.RaiseIncarnation(assignment().stint, title.incarnation, title.stocked);
    Frame frame;
    frame.set_incarnation(title.incarnation);
    frame.set_rank(title.rank);
    frame.set_has_work(title.has_work);
    frame.set_stocked(title.stocked);
    links_->SendToAll(frame);
  }

  // Call before anything else is posted to the control thread.
  void CallWitnesses(JournalContents& contents) {
    const HubOptions& options = assignment().options;
    DiskJournal& journal = store().journal();
    Witnesses& witnesses = links_->witnesses();
    const std::size_t spares = options.machines().size() - options.config.stripes;
    if (contents.trust == DiskTrust::kMaybeOld && witnesses.VouchFor(journal, spares)) {
      spdlog::info("the hub's other machines vouch that this disk is current");
      journal.TrustAsCurrent();
      contents.trust = DiskTrust::kCurrent;
    }
    contents.old_copy = contents.trust == DiskTrust::kMaybeOld &&
                        (contents.old_copy || witnesses.KnowOfMore(journal));
    Control([&] {
      journal.SetWitness([&](std::uint64_t stamp, bool binds) {
        // After a change of voters, any hub may vote or have voted.
        const Voters voters = head_->voters();
        if (voters.changes == 0 && !voters.has(options.self)) return;
        witnesses.Tell(stamp, journal.entries());
        if (binds) witnesses.Await();
      });
    });
  }

  SiteService* OpenRegion(const std::vector<StripeId>& workers) {
    const HubOptions& options = assignment().options;
    SiteService::Options region{.stripe_addresses = {assignment().site_address()},
                                .send = std::bind_front(&RunningHead::OrderRegion, lines_),
                                .wake = [this] { Wake(); },
                                .had_sites = sites().had_sites(),
                                .fits = options.fits};
    for (const StripeId stripe : workers) {
      region.had_sites = region.had_sites || links_->worker(stripe).had_sites;
      region.stripe_addresses.push_back(
          options.machines()[links_->worker(stripe).machine].site_address);
    }
    for (const MachineConfig& machine : options.machines()) {
      region.site_addresses.push_back(machine.site_address);
    }
    SetAddresses(region.stripe_addresses);
    const std::scoped_lock lock(mutex_);
    region_ = SiteService::Start(options.config, options.self, sites(), std::move(region));
    return region_.get();
  }

  static void OrderRegion(const Lines& lines, StripeId to, const proto::RegionOrder& order) {
    Frame frame;
    *frame.mutable_region_order() = order;
    lines->Send(to, frame);
  }

  void OrderGlobal(StripeId to, const proto::StripeOrders& orders) {
    if (!shift_.lines) return;
    if (to == 0) return global()->OnOrders(orders);
    Frame frame;
    *frame.mutable_global_orders() = orders;
    shift_.lines->Send(to, frame);
  }

  void Report(const proto::StripeReport& report) override { head_->OnStripeReport(0, report); }
  void Report(const proto::RegionReport& report) override {
    HW_CHECK(region_->OnReport(0, report).ok());
  }

  // The region's messages pass the control thread by, so that rounds never wait for the journal.
  Status OnFrame(SiteService* region, StripeId from, Frame frame) {
    if (frame.has_region_report() && region != nullptr)
      return region->OnReport(from, frame.region_report());
    if (frame.has_leaving()) {
      Finish(/*returns=*/true);
      return {};
    }
    if (!frame.has_global_report()) return Error{ErrorCode::kInvalid, "it sent what no worker may"};
    return Relay(std::move(*frame.mutable_global_report()),
                 [this, from](const auto& report) { head_->OnStripeReport(from, report); });
  }

  void OnMessage(RegionId from, const proto::HubMessage& message) override {
    head_->OnMessage(from, message);
  }

  void SetRegions(const std::vector<RegionConfig>& regions) override {
    head_->SetRegions(regions);
    if (shift_.region != nullptr) shift_.region->SetCaps(regions[assignment().options.self].caps);
  }

  void OnTick() override {
    if (assignment().options.has_spares() && !head_->serving()) {
      if (const auto others = assignment().peers.ShownElsewhere()) head_->OnShownElsewhere(*others);
    }
    head_->AskForTurn(wants_turn_ || assignment().peers.PrefersSpare());
    SwapRevocations();
    head_->OnTick();
    SettleAll();
    has_turn_ = head_->has_turn();
    is_spared_ = head_->is_spared();
    assignment().options.live->Hear(head_->voters());
    if (shift_.region != nullptr) {
      shift_.region->SetOtherRegions(
          head_->agreement().ledger().ClaimsBeside(assignment().options.self));
    }
    NoteProgress();
  }

  // The machine's list and the ledger each get what only the other has.
  void SwapRevocations() {
    const TlsContext& tls = assignment().options.tls;
    const std::vector<std::string>& recorded = head_->agreement().ledger().revocations();
    if (std::exchange(recorded_revocations_, recorded.size()) != recorded.size()) {
      const Status added = tls.AddRevocations(fmt::to_string(fmt::join(recorded, "\n")));
      if (!added.ok()) spdlog::warn("of the ledger's revocations, {}", added.error().message);
    }
    if (const std::uint64_t revision = tls.revision();
        std::exchange(revocations_revision_, revision) != revision)
      head_->OnRevocations(tls.revocations());
  }

  void NoteProgress() {
    HeadLife::Progress progress{
        .incarnation = head_->incarnation(),
        .whole = whole(),
        .votes = head_->agreement().may_vote(),
        .unanswered = head_->unanswered(),
        .disk_failing = head_->disk_failing(),
        .superseded = head_->superseded(),
        .left = head_->left(),
        .has_work = head_->has_work(),
        .stocked = head_->stocked(),
        .estrangement = head_->agreement().outvoted() ? head_->Estrangement() : ""};
    HubStatus status = ControlStatus();
    const std::scoped_lock lock(mutex_);
    status_ = std::move(status);
    life_.OnProgress(std::move(progress));
  }

  bool Settle() override {
    const bool acted = head_->Settle();
    origin_ = head_->agreement().ledger().origin().low;
    if (const std::pair shown(head_->shown(), head_->serving());
        std::exchange(told_shown_, shown) != shown)
      assignment().peers.NoteShown(assignment().stint, shown.first, shown.second);
    return acted;
  }

  HubStatus OwnStatus() override {
    std::unique_lock lock(mutex_);
    HubStatus status = status_;
    if (region_) status.region = region_->status();
    const std::string lacking = lacking_;
    lock.unlock();
    if (mesh().report().outranked_by != 0) {
      status.waiting_for =
          "the other regions work with another head of this one, which this machine can't hear; "
          "check routes and firewalls for the region's peer_address";
    }
    if (!lacking.empty()) status.waiting_for = lacking;
    status.at_rest = status.at_rest && lacking.empty() && mesh().report().outranked_by == 0;
    status.machines = assignment().peers.machines();
    status.refused_change = assignment().options.live->refused();
    return status;
  }

  [[nodiscard]] bool whole() const {
    const Agreement& agreement = head_->agreement();
    return head_->serving() ||
           (head_->has_all_stripes() && agreement.recovered() && !agreement.ledger().version());
  }

  std::uint64_t TimeOf(VersionNumber version) {
    if (std::exchange(timed_version_, version) == version) return version_time_s_;
    const Ledger& ledger = head_->agreement().ledger();
    const Result<proto::Manifest> manifest = ledger.Read(ledger.IndexOf(version));
    return version_time_s_ = manifest.ok() ? manifest->time_s() : 0;
  }

  [[nodiscard]] HubStatus ControlStatus() {
    const Agreement& agreement = head_->agreement();
    const std::optional<std::uint64_t> newest = agreement.ledger().version();
    const std::optional<Version>& applied = head_->applied();
    const proto::Damage damage = head_->damage();
    std::set<RegionId> in_ledger;
    for (const auto& [id, standing] : agreement.ledger().tip().standings) in_ledger.insert(id);
    return {.self = assignment().options.self,
            .recovered = whole(),
            .voting = agreement.voting() && head_->has_all_stripes(),
            .leader = agreement.leader(),
            .ledger_size = agreement.ledger().size(),
            .chosen_version = newest,
            .leaders_version = head_->leaders_version(),
            .applied = head_->served(),
            .version_age_s = ToSeconds(Clock::now() - head_->applied_at()),
            .version_time_s = newest ? TimeOf(*newest) : 0,
            .link_mbit_s = head_->link_bytes_per_s() * 8 / 1e6,
            .waiting_for = head_->waiting_for(),
            .machine = assignment().options.machine,
            .drained = head_->intake() == Intake::kLeavingSites,
            .frozen = IsFrozen(agreement.ledger().drains(), assignment().options.self),
            .at_rest = head_->rests_drained(),
            .stopping = head_->intake() == Intake::kNone,
            .rebuilt_version = applied ? std::optional(applied->number) : std::nullopt,
            .fetched_share = global() != nullptr ? global()->fetcher().share_done() : std::nullopt,
            .progress = agreement.ledger().progress(),
            .lacking = head_->history().Lacking(),
            .damage = {damage.found(), damage.newest(), damage.unrepaired()},
            .divergence = head_->divergence(),
            .health = agreement.ledger().health(),
            .holdings = head_->history().Holdings(),
            .regions_in_ledger = std::move(in_ledger)};
  }

  proto::Picture Look(const proto::Look& look) override { return assignment().monitor.Look(look); }

  Result<std::uint64_t> Origin() override {
    if (const std::uint64_t origin = origin_) return origin;
    return CannotAnswerYet("it has no ledger");
  }

  std::string ClusterFile() override { return assignment().options.live->get()->text; }

  Result<std::string> ModelFiles() override { return assignment().options.model_files(); }

  Result<Version> Newest(Disk disk) override {
    return Ask([this, disk]() -> Result<Version> {
      if (!Serves(disk)) return NotReady();
      return head_->on_disk().value();
    });
  }

  Result<std::vector<TensorSpec>> Tensors() override {
    return Ask([this]() -> Result<std::vector<TensorSpec>> {
      return head_->agreement().ledger().TensorsToExport();
    });
  }

  Result<proto::Version> VersionAt(std::uint64_t number, Disk disk) override {
    return Ask([this, number, disk]() -> Result<proto::Version> {
      if (!Serves(disk)) return NotReady();
      const Result<Attestation> version = head_->VersionAt(number);
      HW_TRY(version);
      return ToProto(*version);
    });
  }

  Result<proto::History> History() override {
    return Ask([this]() -> Result<proto::History> {
      if (!head_->serving()) return NotReady();
      Result<proto::History> history = head_->history().List();
      if (history.ok()) history->set_applied(head_->served().value().number);
      return history;
    });
  }

  Result<proto::DataAnswer> Data(const proto::DataQuery& query, Disk disk) override {
    return Ask([this, query, disk]() -> Result<proto::DataAnswer> {
      if (!Serves(disk)) return NotReady();
      return AnswerOf(head_->agreement().ledger(), query);
    });
  }

  Result<proto::OrderState> Submit(const proto::Order& order) override {
    return Ask([this, order]() -> Result<proto::OrderState> {
      if (OrderDesk::NeedsVersion(order) ? !head_->serving() : !recovered()) return NotReady();
      return head_->Submit(order);
    });
  }

  Result<proto::QuarantineList> Quarantined() override {
    return Ask([this]() -> Result<proto::QuarantineList> {
      if (!recovered()) return NotReady();
      return head_->agreement().ledger().quarantines().List();
    });
  }

  Result<proto::Answer::Acknowledged> Acknowledged(Duration patience) override {
    const auto ticket = Ask([this]() -> Result<std::uint64_t> {
      if (!recovered()) return NotReady();
      return head_->ConfirmLedger();
    });
    HW_TRY(ticket);
    for (const Instant deadline = Clock::now() + patience; Clock::now() < deadline;) {
      std::this_thread::sleep_for(kTick);
      const auto tip =
          Ask([this, ticket = *ticket]() -> Result<std::pair<bool, proto::Answer::Acknowledged>> {
            if (head_->closing_is_due() && head_->lacks_region())
              return CannotAnswerYet(Head::kLacksRegion);
            proto::Answer::Acknowledged now;
            if (const auto number = head_->agreement().ledger().version()) now.set_version(*number);
            now.set_closing_is_due(head_->closing_is_due());
            now.set_is_unclosed(head_->unclosed());
            return std::pair(head_->agreement().Confirmed(ticket), now);
          });
      HW_TRY(tip);
      if (tip->first) return tip->second;
    }
    return Error{ErrorCode::kUnavailable,
                 fmt::format("no majority of the replicas confirmed the ledger of {} in time",
                             assignment().options.config.regions[assignment().options.self].name)};
  }

  Result<std::vector<std::string>> Manifests(std::uint64_t first_index, std::uint32_t most,
                                             Disk disk) override {
    return Ask([this, first_index, most, disk]() -> Result<std::vector<std::string>> {
      if (!recovered() && !Serves(disk)) return NotReady();
      const Ledger& ledger = head_->agreement().ledger();
      std::vector<std::string> manifests;
      for (std::uint64_t index = std::max<std::uint64_t>(first_index, 1);
           index <= ledger.size() && manifests.size() < most; ++index) {
        auto manifest = ledger.ReadBytes(index);
        HW_TRY(manifest);
        manifests.push_back(*std::move(manifest));
      }
      return manifests;
    });
  }

  Result<proto::Answer::Snapshot> Snapshot(Disk disk) override {
    return Ask([this, disk]() -> Result<proto::Answer::Snapshot> {
      if (!recovered() && !Serves(disk)) return NotReady();
      const LedgerSnapshot& newest = head_->agreement().ledger().snapshot();
      proto::Answer::Snapshot snapshot;
      snapshot.set_index(newest.index);
      snapshot.set_bytes(newest.bytes);
      return snapshot;
    });
  }

  Result<proto::LedgerFindings> Find(const proto::LedgerQuery& query, Disk disk) override {
    return Ask([this, query, disk]() -> Result<proto::LedgerFindings> {
      if (!recovered() && !Serves(disk)) return NotReady();
      if (const std::size_t regions = config().regions.size(); query.delta().region() >= regions) {
        return Error{ErrorCode::kInvalid,
                     fmt::format("no delta can have the id {}: this run's regions are 0 to {}",
                                 FromProto(query.delta()).Text(), regions - 1)};
      }
      return Search(
          head_->agreement().ledger(), query,
          {assignment().options.self, head_->incarnation(), shift_.region->Receipts(query.site())});
    });
  }

  Result<proto::Answer::Rest> Rest(const proto::Question::Rest& question) override {
    return Ask([this, question]() -> Result<proto::Answer::Rest> {
      if (shift_.region == nullptr) return NotReady();
      if (question.closes()) head_->AskToClose();
      const std::optional<Version>& served = head_->served();
      const std::optional<std::uint64_t> chosen = head_->agreement().ledger().version();
      const bool level =
          whole() && (served ? std::optional(served->number) : std::nullopt) == chosen;
      // A hub that is cut off can't hear of a drain.
      const bool rests = head_->at_rest() || (!head_->agreement().leader() && head_->idle());
      // Only its grant settles the deltas of the process before it.
      const bool settled = rests && head_->incarnation() != 0;
      proto::Answer::Rest rest;
      rest.set_reached(level && settled);
      if (chosen) rest.set_version(*chosen);
      rest.set_unclosed(head_->unclosed());
      *rest.mutable_drains() = head_->agreement().ledger().drains();
      return rest;
    });
  }

  Result<proto::Voters> Electorate() override {
    return Ask([this]() -> Result<proto::Voters> {
      if (!recovered()) return NotReady();
      proto::Voters voters;
      voters.set_changes(head_->voters().changes);
      voters.set_regions(head_->voters().regions);
      return voters;
    });
  }

  Status Vouch() override {
    if (assignment().peers.MayHaveReplacedDisk()) {
      return Error{
          ErrorCode::kRefused,
          "the hub takes no word for its disk, as this machine has not served stripe 0 since it "
          "took it, and another may have the newer disk: start all of the region's machines first"};
    }
    return Ask([this]() -> Status {
      if (!head_->agreement().takes_over() || assignment().peers.OthersGaveUpHead())
        return head_->Vouch();
      return Error{ErrorCode::kRefused,
                   "the hub takes no word for its disk, as the last head may still vote with its "
                   "own: start all of the region's machines first"};
    });
  }

  Result<bool> BeginRun(bool only_asks) override {
    if (only_asks) return Ask([this] { return head_->agreement().HasRunBegun(); });
    Result<bool> has_begun = Ask([this] { return head_->BeginRun(); });
    // All disks of a new run are new, so none could tell another who is revoked.
    const TlsContext& tls = assignment().options.tls;
    if (has_begun.ok() && !*has_begun && tls.in_doubt()) HW_TRY(tls.TrustRevocations());
    return has_begun;
  }

  [[nodiscard]] bool recovered() const {
    return head_->has_all_stripes() && head_->agreement().recovered();
  }

  [[nodiscard]] bool Serves(Disk disk) const {
    return disk == Disk::kAny ? head_->on_disk().has_value() : head_->serving();
  }

  [[nodiscard]] Error NotReady() {
    const std::scoped_lock lock(mutex_);
    const std::string reason = lacking_.empty() ? head_->waiting_for() : lacking_;
    return CannotAnswerYet(reason.empty() ? "it is loading its model" : reason);
  }

  const std::unique_ptr<WorkerLinks> links_;
  std::atomic<std::uint64_t> origin_ = 0;
  std::atomic<bool> wants_turn_ = false;
  std::atomic<bool> has_turn_ = false;
  std::atomic<bool> is_spared_ = false;
  std::atomic<Instant> unstalled_at_ = Clock::now();
  Instant needed_at_ = Clock::now();
  Lines lines_;  // Of the last shift.

  std::mutex mutex_;                     // For the next four.
  std::unique_ptr<SiteService> region_;  // Null unless the shift has every stripe.
  std::string lacking_;
  HubStatus status_ =
      MachineStatusOf(assignment().options, assignment().peers);  // As of the last tick.
  HeadLife life_{{.self = assignment().options.machine,
                  .has_spares = assignment().options.has_spares(),
                  .takeover = assignment().options.config.takeover,
                  .disk = assignment().options.data_dir.string()},
                 Clock::now()};
  std::optional<std::pair<Shown, bool>> told_shown_;
  std::optional<VersionNumber> timed_version_;
  std::uint64_t version_time_s_ = 0;
  std::size_t recorded_revocations_ = 0;
  std::uint64_t revocations_revision_ = 0;

  Shift shift_;  // Only for the control thread.
  IdleRegion idle_;
  std::optional<Head> head_;
};

}  // namespace

Result<std::unique_ptr<StripeHost>> StartHead(const Assignment& assignment, Belongings belongings,
                                              JournalContents journal,
                                              std::unique_ptr<WorkerLinks> links) {
  auto head = std::make_unique<RunningHead>(assignment, std::move(belongings), std::move(links));
  HW_TRY(head->Start(std::move(journal)));
  return std::unique_ptr<StripeHost>(std::move(head));
}

}  // namespace headwater
