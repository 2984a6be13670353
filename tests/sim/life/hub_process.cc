#include "sim/life/hub_process.h"

#include <algorithm>

namespace headwater::sim::life {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLedgerTakes = 600ms;
// Stands for StopLimit, which a loan or a fetch puts off.
constexpr Duration kStopLimit = 10s;
constexpr Duration kStallsAfter = 5s;
// `serve` ends by an alarm if its threads hang.
constexpr Duration kAlarm = 10s;

template <typename... Kinds>
bool IsOneOf(const LifeCycle::Effect& effect) {
  return (std::holds_alternative<Kinds>(effect) || ...);
}

}  // namespace

HubProcess::HubProcess(Region& region, MachineId self)
    : region_(region),
      world_(region.world),
      self_(self),
      host_(region.hosts[self]),
      placement_({self, region.size(), region.stripes, region.takeover,
                  /*stands_back=*/std::exchange(host_.gave_up, false)},
                 host_.disk, world_.now()),
      life_({.alone = region.size() == 1,
             .has_spares = region.has_spares(),
             .replaceable = region.has_spares(),
             .takeover = region.takeover,
             .disk = "this machine"}),
      announced_(placement_.stance()) {}

void HubProcess::LosePower() {
  for (const auto& [stripe, link] : links_) link->Vanish();
  if (offer_) offer_->Vanish();
}

void HubProcess::Tick() {
  TickPeers();
  TickLinks();
  if (head_) TickControl(*head_);
  if (region_.has_spares() && !life_.over()) {
    TickKeeper();
    placement_.OnDisk(TroubleSince());
    placement_.OnDiskRate(host_.disk_bytes_per_s);
    if (placement_.ShouldGiveUp()) DoAtOnce(life_.OnDiskLost());
  }
  if (asked_to_stop_) DoAtOnce(life_.OnLeave(placement_.LendingWith(false), world_.now()));
  if (Work() && !life_.over()) TickLife();
  if (asked_to_stop_) stopping_for_ += kTick;
  if (!life_.over()) {
    if (stopping_for_ >= kStopLimit + (serves() ? Duration() : kLongestFetch))
      exited_ = failed_ = true;
    return;
  }
  World::Require(asked_to_stop_ || !effects_.empty(), "a process ended, and gave no cause");
  if (!over_at_) over_at_ = world_.now();
  exited_ = effects_.empty() || world_.now() >= *over_at_ + kAlarm;
  World::Require(
      !exited_well() || served_under_ == 0 || region_.grants[served_under_ - 1].handed_in,
      "a process exited with 0, and its hub's work wasn't judged");
}

std::optional<Instant> HubProcess::TroubleSince() const {
  if (!region_.DiskWorks(self_)) return host_.disk_bad_since;
  if (host_.disk_busy) return std::chrono::floor<std::chrono::seconds>(world_.now());
  return std::nullopt;
}

void HubProcess::TickKeeper() {
  const CopyOrders orders = placement_.copy_orders();
  const StripeSet failed = region_.DiskWorks(self_) || host_.disk_hangs ? StripeSet() : orders.keep;
  for (StripeId stripe = 0; stripe < region_.stripes; ++stripe) {
    if (!orders.keep[stripe] || warm_[stripe]) continue;
    const std::optional<MachineId> holder = placement_.ToCopyFrom(stripe);
    warm_[stripe] = holder && region_.Runs(*holder) && region_.hosts[*holder].process->serves();
  }
  warm_ &= ~(orders.drop | failed);
  World::Require(orders.keep.count() <= kMostCopies, "a machine took too many copies");
  placement_.OnCopies({warm_, failed});
}

void HubProcess::TickPeers() {
  for (MachineId peer = 0; peer < region_.size(); ++peer) {
    if (peer != self_ && region_.lan.Carries(peer, self_)) Hear(peer);
  }
  placement_.Advance(world_.now());
  if (const std::optional<StripeId> stripe = placement_.StripeToScout())
    placement_.OnScouted(*stripe, region_.Online(self_));
  if (region_.Online(self_) && region_.sites_at && region_.Runs(*region_.sites_at) &&
      region_.hosts[*region_.sites_at].process->HeadReachesOut()) {
    placement_.OnHeadWorks();
  }
  announced_ = placement_.stance();
  CheckClaim(announced_.claim);
  World::Require(!ready() || host_.stores[announced_.claim.value().stripe],
                 "a machine is ready, and its disk lacks its stripe");
  if (offer_ && (!announced_.claim || offer_->ended())) offer_.reset();
  for (; !calls_.empty(); calls_.pop_front()) {
    auto& [stripe, link] = calls_.front();
    if (placement_.TakesOrders(link->peer(), stripe)) offer_ = std::move(link);
  }
}

void HubProcess::Hear(MachineId from) {
  const Host& other = region_.hosts[from];
  if (region_.Runs(from)) return placement_.OnHeard(from, other.process->stance());
  if (!other.process && other.powered_at <= world_.now()) placement_.OnLost(from);
}

void HubProcess::TickLinks() {
  if (offer_) offer_->Tend(region_.lan, world_.now(), kTick, Crew::kLinkSilence);
  for (const auto& [stripe, link] : links_) {
    link->Tend(region_.lan, world_.now(), kTick, Crew::kLinkSilence);
    if (crew_ && link->peer_vanished() && region_.Runs(link->peer()) &&
        region_.lan.Carries(link->peer(), self_))
      link->End();
    while (const std::optional<Frame> frame = link->Next()) OnFrame(stripe, *frame);
  }
}

void HubProcess::OnFrame(StripeId from, const Frame& frame) {
  if (std::holds_alternative<Ready>(frame)) {
    crew_.value().OnReady(from, "");
  } else if (std::holds_alternative<Leaving>(frame)) {
    if (head_ && crew_.value().whole()) Do(LifeCycle::Finish());
  } else if (const auto* title = std::get_if<HeadLife::Title>(&frame)) {
    Raise(*title);
    if (worker_) worker_->has_work = title->has_work;
  } else {
    World::Require(!renewed_at_, "a worker got orders between two shifts");
    worker_.value().whole = std::holds_alternative<WholeShift>(frame);
    if (!worker_.value().whole) Renew();
  }
}

void HubProcess::Renew() {
  Random& random = world_.random();
  renewed_at_ = world_.now() + random.Seconds(0, random.OneOf({0.2, 0.2, 1.5}));
}

bool HubProcess::TakeRenewal() {
  if (!renewed_at_ || world_.now() < *renewed_at_ || Hangs(LifeCycle::Close())) return false;
  renewed_at_.reset();
  return true;
}

// Stands for Head and the other regions. They grant the region to a hub that works, which
// supersedes the one before it.
void HubProcess::TickControl(Head& head) {
  if (!region_.DiskWorks(self_) && host_.disk_hangs) return;
  HeadLife::Progress& progress = head.progress;
  const bool granted = progress.incarnation != 0;
  progress.disk_failing = !region_.DiskWorks(self_);
  if (granted && HeadReachesOut() && !head.aside)
    progress.superseded = progress.incarnation != region_.grants.size();
  const bool works = HubWorks() && !progress.superseded;
  if (head.leaving || (works && !granted)) head.waited += kTick;
  if (head.leaving && granted && works && head.waited >= kLedgerTakes) {
    region_.grants[progress.incarnation - 1].handed_in = true;
    progress.has_work = false;
  } else if (!head.leaving && !granted && head.waited >= kLedgerTakes && works) {
    region_.grants.push_back({.hub = head.hub});
    progress.incarnation = region_.grants.size();
    progress.whole = progress.votes = progress.has_work = true;
    head.waited = {};
    world_.Trace(self_, "gets grant " + std::to_string(progress.incarnation));
  }
  if (works && granted) Restock(head);
  progress.left = head.leaving && !progress.has_work;
  head.life.OnProgress(progress);
  const std::optional<MachineId> at = region_.sites_at;
  if (!head.aside && !(at && region_.Runs(*at) && region_.hosts[*at].process->head_))
    region_.sites_at = self_;
}

// The pins come last, so a hub has its grant before it has them.
void HubProcess::Restock(Head& head) {
  head.fetch_left -= kTick;
  head.progress.stocked = true;
  for (StripeId stripe = 0; stripe < head.hub.size(); ++stripe) {
    StripeSet& stores = region_.hosts[head.hub[stripe]].stores;
    if (head.fetch_left <= Duration()) stores.set(stripe);
    head.progress.stocked &= stores[stripe];
  }
}

void HubProcess::TickLife() {
  const std::optional<Stint> stint = placement_.SettledStint();
  Queue(life_.OnTick({.stint = stint, .on_disk = host_.disk, .offered = offer_ != nullptr},
                     world_.now()));
  if (!Work()) return;
  World::Require(!open_ || (stint && open_->stint == stint->serial),
                 "a machine went on with a stripe that it had lost");
  if (serves()) {
    placement_.OnWan(!region_.Online(self_));
    placement_.OnOtherReplicas({region_.Online(self_), region_.Online(self_)});
    if (const std::optional<Ending> ending =
            head_ ? WatchHead(*head_) : WatchWorker(worker_.value())) {
      Queue(life_.OnEnded(*ending));
    }
  } else if (open_) {
    Queue(life_.OnGathered(Gather()));
  }
  Work();
}

std::string HubProcess::Gather() {
  if (!crew_) {
    if (!offer_) return "stripe 0 is starting";
    links_[0] = std::move(offer_);
    return "";
  }
  for (auto each = links_.begin(); each != links_.end();) {
    const auto& [stripe, link] = *each;
    if (link->ended()) {
      crew_->OnLost(stripe, {ErrorCode::kUnavailable, "it ended"}, world_.now());
    }
    each = link->ended() ? links_.erase(each) : std::next(each);
  }
  const Holders holders = placement_.holders();
  for (const auto& [stripe, to] : crew_->OnTick(holders, placement_.claimed(), world_.now())) {
    links_.erase(stripe);
    if (to) links_[stripe] = Dial(*to, stripe);
  }
  const std::string missing = MissingStripes(holders, "");
  std::string lacking = missing.empty() ? crew_->Lacking() : missing;
  World::Require(!lacking.empty() || crew_->whole() || std::ranges::equal(Hub(), holders),
                 "a head began with a machine that it knew not to hold its stripe");
  return lacking;
}

std::unique_ptr<HubLink> HubProcess::Dial(MachineId to, StripeId stripe) {
  const auto own = std::make_shared<Socket>(Socket{.owner = self_});
  const auto other = std::make_shared<Socket>(Socket{.owner = to});
  if (HubProcess* called = region_.hosts[to].process.get();
      called && region_.lan.Carries(self_, to))
    called->calls_.push_back({stripe, std::make_unique<HubLink>(other, own)});
  return std::make_unique<HubLink>(own, other);
}

std::optional<Ending> HubProcess::WatchHead(Head& head) {
  if (TakeRenewal()) {
    head.progress = {.votes = head.progress.votes};
    head.hub.clear();
    head.waited = {};
    head.life.OnShiftEnded();
    if (region_.sites_at == self_) region_.sites_at.reset();
  }
  std::ignore = Gather();
  const bool online = region_.Online(self_);
  const std::uint64_t rival = online ? BestRivalRank() : 0;
  const HeadLife::Effects effects = head.life.OnTick(
      {.stalled = !region_.DiskWorks(self_) && world_.now() >= host_.disk_bad_since + kStallsAfter,
       .has_crew = crew_.value().whole(),
       .could_vote = online,
       .isolated = !online,
       .has_sites = region_.sites_at == self_,
       .claimed = placement_.stance().claim.value_or(Claim()).incarnation,
       .outranked_by = rival > head.rank ? rival : 0},
      world_.now());
  head.aside = effects.aside.value_or(head.aside);
  if (effects.title) {
    head.rank = effects.title->rank;
    Raise(*effects.title);
    for (const auto& [stripe, link] : links_) link->Send(*effects.title);
  }
  if (effects.ending || renewed_at_) return effects.ending;
  if (const std::optional<Crew::Turn> turn = crew_.value().TakeTurn()) Take(*turn, head);
  return std::nullopt;
}

void HubProcess::Take(const Crew::Turn& turn, Head& head) {
  using enum Crew::Turn::Kind;
  constexpr std::array kNames = {"ends a shift", "begins a short shift", "begins a whole shift"};
  world_.Trace(self_, kNames.at(static_cast<std::size_t>(turn.kind)));
  if (turn.kind == kEnd) {
    for (const StripeId stripe : turn.workers) links_.at(stripe)->Send(Recall());
    return Renew();
  }
  World::Require((turn.kind == kBeginWhole) == (turn.workers.size() + 1 == region_.stripes),
                 "a shift has other workers than its kind says");
  head.life.OnShiftBegun();
  head.aside = false;  // As a new regional tier is.
  if (turn.kind == kBeginShort) return;
  head.hub = Hub();
  head.fetch_left = region_.fetch_takes;
  for (const auto& [stripe, link] : links_) link->Send(WholeShift());
}

std::optional<Ending> HubProcess::WatchWorker(const Worker& worker) {
  if (worker.leaving && !worker.whole)
    return Ending{"it was asked to, and lacks a stripe", Ending::Next::kStartAgain,
                  worker.has_work};
  if (links_.at(0)->ended())
    return Ending{"the link to the head ended", Ending::Next::kAwaitHead, worker.has_work};
  if (TakeRenewal()) links_.at(0)->Send(Ready());
  return std::nullopt;
}

std::vector<MachineId> HubProcess::Hub() const {
  std::vector<MachineId> hub = {self_};
  for (const auto& [stripe, link] : links_) hub.push_back(link->peer());
  return hub;
}

bool HubProcess::HubWorks() const {
  const auto works = [this](MachineId id) {
    return region_.Runs(id) && region_.Online(id) && region_.DiskWorks(id) &&
           region_.lan.Carries(self_, id) && region_.lan.Carries(id, self_);
  };
  return !stands_aside() && crew_.value().whole() && std::ranges::all_of(Hub(), works) &&
         std::ranges::none_of(links_, [](const auto& each) { return each.second->ended(); });
}

bool HubProcess::HeadReachesOut() const { return head_ && region_.Online(self_); }

std::uint64_t HubProcess::BestRivalRank() const {
  std::uint64_t best = 0;
  for (MachineId id = 0; id < region_.size(); ++id) {
    const HubProcess* other = region_.hosts[id].process.get();
    if (id != self_ && region_.Runs(id) && other->HeadReachesOut())
      best = std::max(best, other->head_.value().rank);
  }
  return best;
}

void HubProcess::Raise(const HeadLife::Title& title) {
  if (open_.value().stint != placement_.stint()) return;
  placement_.RaiseIncarnation(title.incarnation);
  placement_.NoteStocked(title.stocked);
  titled_ = title.incarnation;
}

// The best claim must name the machine that has the newest copy of the stripe.
void HubProcess::CheckClaim(const std::optional<Claim>& claim) const {
  World::Require(!claim || claim->incarnation == 0 ||
                     region_.grants.at(claim->incarnation - 1).hub.at(claim->stripe) == self_,
                 "a machine claims an incarnation under which it didn't serve that stripe");
}

void HubProcess::Queue(const LifeCycle::Effects& effects) {
  effects_.insert(effects_.begin(), effects.begin(), effects.end());
}

void HubProcess::DoAtOnce(const LifeCycle::Effects& effects) {
  for (const LifeCycle::Effect& effect : effects) {
    World::Require(
        !IsOneOf<LifeCycle::Open, LifeCycle::Start, LifeCycle::Record, LifeCycle::Close>(effect),
        "a stop waits for the disk");
    std::visit([this](const auto& each) { Do(each); }, effect);
  }
}

bool HubProcess::Work() {
  while (world_.now() >= busy_until_) {
    if (effects_.empty()) return true;
    if (Hangs(effects_.front())) break;
    const LifeCycle::Effect effect = effects_.front();
    effects_.pop_front();
    std::visit([this](const auto& each) { Do(each); }, effect);
    Random& random = world_.random();
    if (IsOneOf<LifeCycle::Open, LifeCycle::Start, LifeCycle::Close>(effect) && random.Chance(0.5))
      busy_until_ = world_.now() + random.Seconds(0, random.OneOf({0.2, 0.2, 1.5}));
  }
  return false;
}

bool HubProcess::Hangs(const LifeCycle::Effect& effect) const {
  return host_.disk_hangs && !region_.DiskWorks(self_) &&
         (IsOneOf<LifeCycle::Open, LifeCycle::Start, LifeCycle::Record>(effect) ||
          (IsOneOf<LifeCycle::Close, LifeCycle::Regather>(effect) && serves()));
}

void HubProcess::Fail(const Error& error) {
  Queue(life_.OnFailed({.error = error,
                        .may_pass = world_.random().Chance(0.5),
                        .disk_troubled = true,
                        .spare_willing = placement_.HearsWillingSpare()},
                       world_.now()));
}

void HubProcess::Do(const LifeCycle::Open& open) {
  World::Require(!open_ && !listens_, "a stripe was opened while its disk or its port was in use");
  if (!region_.DiskWorks(self_)) return Fail({ErrorCode::kIo, "the disk fails"});
  open_ = open;
  const auto takeover = region_.has_spares() ? std::optional(region_.takeover) : std::nullopt;
  if (open.stripe == 0) crew_.emplace(Crew::Rules{self_, region_.stripes, takeover}, "");
}

void HubProcess::Do(LifeCycle::Start /*start*/) {
  World::Require(open_ && !serves(), "a stripe was started twice, or with no disk");
  if (!region_.DiskWorks(self_)) return Fail({ErrorCode::kIo, "the disk fails"});
  if (crew_) {
    const HeadLife::Rules rules{self_, region_.has_spares(), region_.takeover};
    Take(crew_->TakeTurn().value(), head_.emplace(Head{HeadLife(rules, world_.now())}));
  } else {
    worker_ = Worker();
    links_.at(0)->Send(Ready());
  }
  world_.Trace(self_, "serves stripe " + std::to_string(open_.value().stripe));
  life_.OnStarted();
  placement_.OnWork(true);
}

void HubProcess::Do(LifeCycle::Finish /*finish*/) {
  if (asked_to_stop_ && served_under_ == 0) served_under_ = titled_;
  if (head_) {
    if (!std::exchange(head_->leaving, true)) head_->waited = {};
    head_->life.OnLeave();
  } else if (worker_ && worker_->whole) {
    worker_->leaving = true;
    links_.at(0)->Send(Leaving());
  } else if (worker_) {
    links_.at(0)->End();
  }
}

void HubProcess::Do(LifeCycle::Regather /*regather*/) {
  placement_.OnWork(false);
  titled_ = 0;
  links_.clear();
  worker_.reset();
  renewed_at_.reset();
}

void HubProcess::Do(LifeCycle::Close /*close*/) {
  const bool has_cause = asked_to_stop_ || life_.over() || (head_ && head_->leaving);
  World::Require(!serves() || has_cause || open_.value().stint != placement_.stint(),
                 "a survivor gave up its store and its model");
  Do(LifeCycle::Regather());
  open_.reset();
  crew_.reset();
  head_.reset();
}

void HubProcess::Do(const LifeCycle::Record& record) {
  const std::optional<Claim>& claim = record.claim;
  World::Require(!open_ || (claim && claim->stripe == open_->stripe),
                 "a disk was given to another stripe while the last one still wrote to it");
  if (!region_.DiskWorks(self_))
    return Queue(life_.OnNotRecorded({ErrorCode::kIo, "the disk fails"}, world_.now()));
  CheckClaim(claim);
  host_.disk = record.claim;
}

void HubProcess::Do(LifeCycle::Listen /*listen*/) {
  World::Require(!open_, "a spare's port was opened beside a stripe's");
  listens_ = true;
}

void HubProcess::Do(LifeCycle::StopListening /*stop*/) { listens_ = false; }

void HubProcess::Do(LifeCycle::Withdraw withdraw) {
  if (withdraw.stint == placement_.stint()) placement_.Withdraw();
}

void HubProcess::Do(LifeCycle::Supersede supersede) {
  if (supersede.stint == placement_.stint()) placement_.Supersede();
}

void HubProcess::Do(LifeCycle::Vacate vacate) {
  World::Require(asked_to_stop_, "a machine handed its stripe over unasked");
  Queue(life_.OnVacated(vacate.stint == placement_.stint() && placement_.Vacate(), world_.now()));
}

void HubProcess::Do(LifeCycle::GiveUp /*give_up*/) { host_.gave_up = true; }

// No fault here but a bad disk is a reason to. `serve` then stops as if it were asked to.
void HubProcess::Do(const LifeCycle::Exit& exit) {
  world_.Trace(self_, "fails: " + exit.cause.message);
  World::Require(exit.cause.code == ErrorCode::kIo, "a process with a sound disk gave up");
  asked_to_stop_ = failed_ = true;
}

void HubProcess::Do(const LifeCycle::Log& log) { world_.Trace(self_, "log: " + log.text); }

}  // namespace headwater::sim::life
