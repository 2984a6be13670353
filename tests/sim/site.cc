#include "sim/site.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/convert.h"
#include "headwater/reader.h"

namespace headwater::sim {
namespace {

using namespace std::chrono_literals;

constexpr Duration kHeartbeatEvery = 500ms;
// Every site warms up by hand to this rate, which its optimizer doesn't tell.
constexpr double kPeakRate = 0.01;
constexpr double kWarmUpSteps = 40;
constexpr Duration kTick = 50ms;  // On average.

}  // namespace

SimSite::SimSite(World& world, SiteChecker& checker, std::shared_ptr<const Layout> layout,
                 std::string name, Dial dial, Instant faults_end)
    : world_(world),
      checker_(checker),
      layout_(std::move(layout)),
      name_(std::move(name)),
      dial_(std::move(dial)),
      faults_end_(faults_end),
      step_(FromSeconds(world.random().OneOf({0.15, 0.15, 0.3, 0.6, 3.0}))),
      step_tokens_(world.random().OneOf<std::uint64_t>({1000, 1000, 4000})),
      faultiness_(world.random().OneOf({0.0, 0.005, 0.02})),
      ranks_(world.random().OneOf<std::size_t>({1, 2, 3})) {
  Tick();
}

void SimSite::TakeData(DataOptions options, bool every_rank) {
  data_ = std::move(options);
  loaders_ = every_rank ? ranks_.size() : 1;
}

void SimSite::Mark() {
  for (Rank& rank : ranks_) rank.marked_update = rank.sealed.update;
  marked_updates_ = checker_.updates_of(name_);
}

bool SimSite::informed() const {
  if (checker_.updates_of(name_) < marked_updates_ + 2) return false;
  return std::ranges::all_of(ranks_, [this](const Rank& rank) {
    for (std::uint64_t update = 1; rank.session && update <= rank.marked_update; ++update) {
      if (!checker_.has_fate(rank.id, update)) return false;
    }
    return !rank.loader || rank.loader->knows_end();
  });
}

void SimSite::Tick() {
  world_.After(world_.random().Seconds(0.03, 0.07), [this] { Tick(); });
  if (std::ranges::none_of(ranks_, [](const Rank& rank) { return rank.session.has_value(); })) {
    ++launch_;
    for (Rank& rank : ranks_) Start(rank);
  }
  if (world_.now() < faults_end_ && world_.random().Chance(faultiness_)) Disturb();
  for (Rank& rank : ranks_) {
    if (rank.session && world_.now() >= rank.frozen_until) Talk(rank);
    if (rank.session && world_.now() >= rank.frozen_until) Train(rank);
  }
  Agree();
}

void SimSite::Disturb() {
  Random& random = world_.random();
  Rank& rank = ranks_[random.Below(ranks_.size())];
  const bool leaving = std::ranges::any_of(ranks_, [](auto& any) { return !!any.leaves_at; });
  const std::uint32_t fault = random.Below(leaving ? 2 : 6);
  world_.Trace(0, fmt::format("== site {}, rank {}: fault {}", name_, IndexOf(rank), fault));
  if (fault == 0) {
    HangUp(rank);
  } else if (fault == 1) {
    rank.frozen_until = world_.now() + random.Seconds(0, 8);
  } else if (fault == 2) {
    rank.busy_until = world_.now() + random.Seconds(0, 25);
  } else if (fault == 3) {
    Stop(rank);
    Start(rank);
  } else if (fault == 4) {
    Restart();
  } else if (std::ranges::all_of(ranks_, [](auto& any) { return any.session->has_model(); })) {
    for (Rank& each : ranks_) {
      each.vote.reset();
      each.leaves_at = world_.now() + random.Seconds(0, 3);
    }
  }
}

void SimSite::Restart() {
  for (Rank& each : ranks_) Stop(each);
}

void SimSite::Start(Rank& rank) {
  const std::uint32_t index = IndexOf(rank);
  proto::Hello hello;
  hello.set_name(name_);
  hello.set_rank(index);
  hello.set_ranks(static_cast<std::uint32_t>(ranks_.size()));
  hello.set_session(world_.random().Next() | 1U);
  hello.set_launch(launch_);
  *hello.mutable_model() = ToProto(layout_->tensors());
  for (std::size_t tensor = 0; tensor < layout_->tensors().size(); ++tensor) {
    const Range whole = layout_->tensor(tensor);
    const std::uint64_t first = whole.count * index / ranks_.size();
    proto::StridedRange& held = *hello.add_holds();
    held.set_first(whole.first + first);
    held.set_count(whole.count * (index + 1) / ranks_.size() - first);
  }
  rank = {.id = hello.session()};
  checker_.credentials().OnStarted(name_, rank.id);
  proto::Recipe own;
  own.set_author(name_);
  own.set_largest_step(1);
  own.add_ceilings()->set_optimizer("SGD");
  rank.session.emplace(std::move(hello), newest_seen_).recipe() = RecipeCheck(own, true);
  for (Rank& each : ranks_) each.vote.reset();
}

void SimSite::Stop(Rank& rank) {
  HangUp(rank);
  rank.session.reset();
}

// Ends its connections, and loses what was on its way.
void SimSite::HangUp(Rank& rank) {
  if (!rank.wire) return;
  std::exchange(rank.wire, nullptr)->closed = true;
  rank.download.reset();
  rank.said_leaving = false;
  rank.session.value().OnDisconnect();
}

void SimSite::Talk(Rank& rank) {
  Session& session = rank.session.value();
  if (!rank.wire && world_.random().Chance(0.3) && (rank.wire = dial_())) {
    *rank.wire->up.emplace_back().mutable_hello() = session.Hello();
  }
  if (!rank.wire) return;
  Wire& wire = *rank.wire;
  do {
    if (rank.download && (rank.download->kind() == proto::Model::OWN ||
                          wire.model_parts[rank.download->label().round()] == wire.stripes)) {
      const bool first = !session.has_model();
      session.OnModel(*std::exchange(rank.download, std::nullopt));
      if (!newest_seen_ || newest_seen_->number < session.version().number) {
        newest_seen_ = session.version();
      }
      if (first) {
        rank.merged_version = session.version().number;
        StartNewWork(rank);
      }
    }
    if (wire.down.empty() || (rank.download && wire.down.front().has_model())) break;
    Take(rank, wire.down.front());
    wire.down.pop_front();
  } while (world_.random().Chance(0.9));

  if (rank.leaves_at && world_.now() >= *rank.leaves_at && !rank.plan) Leave(rank);
  if (std::optional<proto::Offer> offer = session.TakeOffer()) {
    offer->set_step_seconds(ToSeconds(step_));
    *wire.up.emplace_back().mutable_offer() = *std::move(offer);
  }
  const bool hurries = session.recipe().TakeHurry();
  if (session.stock().TakeHurry() || hurries || world_.now() >= rank.next_heartbeat) {
    rank.next_heartbeat = world_.now() + kHeartbeatEvery;
    proto::Heartbeat& heartbeat = *wire.up.emplace_back().mutable_heartbeat();
    heartbeat.set_step_seconds(ToSeconds(step_));
    if (auto claim = session.stock().Claim()) *heartbeat.mutable_claim() = *std::move(claim);
    if (auto claim = session.recipe().TakeNewClaim())
      *heartbeat.mutable_recipe() = *std::move(claim);
  }
  for (const Fates::News& news : session.TakeNews()) {
    if (const auto* receipt = std::get_if<Receipt>(&news)) checker_.OnReceipt(rank.id, *receipt);
    if (const auto* fate = std::get_if<Fate>(&news)) {
      world_.Trace(0, fmt::format("== site {}, rank {}: updates {} to {} were {} {}", name_,
                                  IndexOf(rank), fate->first_update, fate->last_update,
                                  VerdictName(fate->verdict), fate->refusal));
      checker_.OnFate(rank.id, *fate);
    }
  }
  if (wire.closed && (wire.down.empty() || rank.download)) HangUp(rank);
  // It waits for its last verdict for a while.
  const bool done = rank.work.steps == 0 && session.Outcome() && session.dismissed();
  if (rank.leaves_at && (done || world_.now() > *rank.leaves_at + 10s)) Stop(rank);
}

void SimSite::Take(Rank& rank, const proto::ToSite& message) {
  Session& session = rank.session.value();
  bool sound = !message.has_refusal() || message.refusal().name_in_use();
  if (message.has_welcome()) sound = session.OnWelcome(message.welcome()).ok();
  if (message.has_crew()) session.OnCrew(message.crew());
  if (message.has_recipe()) session.recipe().Hear(message.recipe());
  if (message.has_call()) session.OnCall(message.call());
  if (message.has_peer_offered()) session.OnPeerOffered();
  if (message.has_receipt()) sound = session.OnReceipt(message.receipt()).ok();
  if (message.has_judged()) session.OnJudged(message.judged());
  if (message.has_peers()) session.OnPeers(message.peers());
  if (message.has_allotment()) session.stock().OnAllotment(message.allotment());
  if (message.has_past()) session.OnPast(message.past());
  if (message.has_model()) {
    sound = session.CheckModel(message.model()).ok();
    rank.download = message.model();
  }
  if (message.has_ask()) {
    sound = session.Gift(message.ask()).ok();
    rank.wire->uploads.emplace_back();
  }
  if (message.has_credit()) {
    const Result<bool> send = session.OnCredit(message.credit());
    sound = send.ok();
    if (sound && *send) rank.wire->uploads.push_back(rank.sealed);
  }
  if (!sound) world_.Trace(0, "== site " + name_ + " got " + message.ShortDebugString());
  World::Require(sound, "a hub refused a sound site, or broke the protocol with it");
}

void SimSite::Train(Rank& rank) {
  Session& session = rank.session.value();
  if (!session.has_model() || world_.now() < rank.busy_until) return;
  if (const std::optional<Plan> plan = std::exchange(rank.plan, std::nullopt)) {
    KeepToRecipe(rank);
    if (rank.work.steps++ == 0) rank.work.first_step = plan->step;
    rank.work.tokens += step_tokens_;
    if (!rank.loader && IndexOf(rank) < loaders_) rank.loader.emplace(data_, session);
    if (rank.loader) rank.loader->Step(session, world_.random(), checker_.data(), rank.samples);
    rank.merged_version = session.version().number;
    if (plan->refused_update != 0) {
      session.OnReset(plan->refused_update);
      StartNewWork(rank);
    } else if (plan->seal) {
      Seal(rank);
    }
    rank.busy_until = world_.now() + step_ - kTick + Pause();
  } else if (!rank.vote && !rank.leaves_at) {
    session.OnPlan();
    rank.vote = {session.wants_seal(), session.reset_due()};
  }
}

void SimSite::KeepToRecipe(Rank& rank) {
  Session& session = rank.session.value();
  RecipeCheck& recipe = session.recipe();
  World::Require(recipe.run().largest_step() == 1, "a site has a model, and not the run's recipe");
  const double rate = kPeakRate * std::min(1.0, (session.progress().steps + 1) / kWarmUpSteps);
  const Status allowed = recipe.BeforeStep("SGD", rate);
  if (!allowed.ok()) {
    world_.Trace(
        0, fmt::format("== site {} had rate {:.3g} at step {:.1f}, by the recipe {}", name_, rate,
                       session.progress().steps, recipe.run().ShortDebugString()));
  }
  World::Require(allowed.ok(), "the recipe stopped a sound site");
  proto::Allowance& allowance = rank.work.allowance;
  allowance.set_steps(allowance.steps() + *recipe.CountStep(step_tokens_));
}

void SimSite::Agree() {
  if (!std::ranges::all_of(ranks_, [](const Rank& rank) { return rank.session && rank.vote; })) {
    return;
  }
  Plan plan{.step = ++steps_};
  for (Rank& rank : ranks_) {
    const Plan vote = std::exchange(rank.vote, std::nullopt).value();
    plan.seal = plan.seal && vote.seal;
    plan.refused_update = std::max(plan.refused_update, vote.refused_update);
  }
  for (Rank& rank : ranks_) {
    rank.plan = plan;
    rank.busy_until = world_.now() + Pause();
  }
}

// As when a rank collects its garbage, or saves a checkpoint.
Duration SimSite::Pause() const {
  const bool pauses = world_.now() < faults_end_ && world_.random().Chance(0.05);
  return pauses ? world_.random().Seconds(0, 3) : Duration::zero();
}

void SimSite::Leave(Rank& rank) {
  Session& session = rank.session.value();
  if (session.connected() && !std::exchange(rank.said_leaving, true)) {
    rank.wire->up.emplace_back().mutable_leaving();
  }
  if (session.reset_due() != 0) StartNewWork(rank);
  if (rank.work.steps > 0 && session.called()) Seal(rank);
  if (rank.work.steps == 0) session.OnLastWorkSealed();
}

void SimSite::Seal(Rank& rank) {
  Session& session = rank.session.value();
  const Work& work = rank.work;
  const std::uint64_t update = session.BeginSeal(work);
  session.OnSealed(update);
  rank.sealed = {name_,       IndexOf(rank), static_cast<std::uint32_t>(ranks_.size()),
                 rank.id,     update,        work.first_step,
                 work.steps,  work.tokens,   work.base_version,
                 rank.samples};
  checker_.OnSealed(rank.sealed);
  StartNewWork(rank);
}

void SimSite::StartNewWork(Rank& rank) {
  rank.work = {.base_version = rank.merged_version};
  rank.samples.clear();
  rank.session.value().stock().OnWorkDropped();
}

std::uint32_t SimSite::IndexOf(const Rank& rank) const {
  return static_cast<std::uint32_t>(&rank - ranks_.data());
}

}  // namespace headwater::sim
