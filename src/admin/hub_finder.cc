#include "admin/hub_finder.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <thread>

#include "base/printable.h"
#include "base/try.h"
#include "monitor/diagnosis.h"
#include "monitor/picture_json.h"
#include "monitor/summary.h"
#include "net/protocols.h"
#include "proto/site.pb.h"

namespace headwater {
namespace {

using namespace std::chrono_literals;

// A head is usually at home, so its region's other machines are dialed a little later.
constexpr Duration kHomeHeadStart = 100ms;
// How long a hub may hold things up once another has answered.
constexpr Duration kGrace = 300ms;
// A hub that takes longer over the cluster's picture is no longer the only one that is asked.
constexpr Duration kSurveyTime = 1s;
// How long to wait for a hub that may have a version, which perhaps none has.
constexpr Duration kForHolder = 3s;
// For one that is needed because the nearest has failed. A dial takes several round trips.
constexpr Duration kForFarHub = 2s;
constexpr Duration kAskAgain = 200ms;

const proto::HubSummary& OwnSummary(const proto::Picture& picture) {
  return picture.regions(static_cast<int>(picture.self())).hub();
}

bool HasRecovered(const proto::Picture& picture) { return OwnSummary(picture).recovered(); }
bool HearsLeader(const proto::Picture& picture) { return OwnSummary(picture).has_leader(); }

bool HasReached(std::uint64_t version, const proto::Picture& picture) {
  return OwnSummary(picture).applied().number() >= version;
}

// One that a thin link has left behind may lack every kept version.
bool KeepsUp(const proto::Picture& picture) {
  const proto::HubSummary& hub = OwnSummary(picture);
  return hub.applied().number() + kUsualLag >= hub.chosen_version();
}

bool Holds(std::uint64_t version, const proto::Picture& picture) {
  const proto::Holdings& held = picture.holdings();
  return std::ranges::count(held.lacking(), version) == 0 &&
         (version >= held.first_recent() || std::ranges::count(held.kept(), version) > 0);
}

// The voters, the regions and the health in a picture come from its own hub's ledger and file.
std::optional<RegionId> BetterInformed(const proto::Picture& picture) {
  const auto rank = [](const proto::HubSummary& hub, std::uint64_t lag = 0) {
    return std::tuple(hub.has_leader(), hub.ledger_size() > 0 ? hub.listed_regions() : 0,
                      hub.ledger_size() + lag);
  };
  const auto best = std::ranges::max_element(
      picture.regions(), {}, [&](const auto& region) { return rank(region.hub()); });
  if (rank(best->hub()) <= rank(OwnSummary(picture), HearsLeader(picture) ? kUsualLag : 0))
    return std::nullopt;
  return static_cast<RegionId>(best - picture.regions().begin());
}

bool OmitsSites(const proto::HubSummary& hub) {
  return std::cmp_less(hub.sites_size(),
                       std::accumulate(hub.site_counts().begin(), hub.site_counts().end(), 0ULL));
}

}  // namespace

HubFinder::HubFinder(const ClusterFolder& cluster, const std::vector<RegionId>& regions,
                     Duration timeout, const std::optional<TlsContext>& holder)
    : timeout_(timeout) {
  std::map<Path, Result<TlsContext>> loaded;
  for (const RegionId region : regions) {
    const Path credential = cluster.BestCredential(region);
    if (!holder && !loaded.contains(credential))
      loaded.emplace(credential, TlsContext::Load(credential));
    Result<TlsContext> tls = holder ? *holder : loaded.at(credential);
    if (tls.ok()) tls = cluster.TlsFor(region, *tls);
    const std::vector<MachineConfig>& machines = cluster.config.regions[region].machines;
    for (const MachineConfig& machine : machines) {
      lines_.push_back({region, &machine == machines.data(), machine.site_address, tls});
    }
  }
}

std::optional<proto::Picture> HubFinder::Look(proto::Look::Sites sites, bool once) {
  sites_ = sites;
  Persist([&] { return (source_ = Survey()) != nullptr || once; });
  if (source_ == nullptr) return std::nullopt;
  proto::Picture picture = source_->picture.value();
  FillGaps(picture);
  const std::optional<RegionId> better = BetterInformed(picture);
  if (Line* line = better ? SurveyAt(*better) : nullptr) {
    source_ = line;
    picture = line->picture.value();
    FillGaps(picture);
  }
  return picture;
}

HubFinder::Line* HubFinder::SurveyAt(RegionId region) {
  Probe([&](RegionId id) { return id == region; }, [&] { return Answered(region) != nullptr; },
        kForFarHub);
  Line* line = Answered(region);
  if (line == nullptr || line->picture.value().surveyed()) return line;
  if (!line->busy) Ask(*line, /*cluster=*/true);
  RunUntil([&] { return !line->busy; }, kForFarHub);
  return line->picture ? line : nullptr;
}

HubFinder::Line* HubFinder::Survey() {
  const auto surveyed = [this] {
    return First([](const Line& line) { return line.picture && line.picture->surveyed(); });
  };
  const auto untried = [this] {
    return First([](const Line& line) { return line.picture && !line.asked_for_cluster; });
  };
  const auto any = [this] {
    return First([](const Line& line) { return line.picture.has_value(); });
  };
  const auto either = [&] { return surveyed() != nullptr || untried() != nullptr; };
  for (Line* next = source_ != nullptr && !source_->busy ? source_ : nullptr;;) {
    if (next != nullptr) {
      Ask(*next, /*cluster=*/true);
      RunUntil([&] { return !next->busy || surveyed() != nullptr; }, kSurveyTime);
    }
    const bool settle =
        First([](const Line& line) { return line.picture && !line.busy; }) != nullptr;
    Probe([](RegionId) { return true; }, either, settle ? kGrace : timeout_);
    next = untried();
    if (surveyed() != nullptr) return surveyed();
    if (next == nullptr) return any() != nullptr ? Answered(any()->region) : nullptr;
  }
}

void HubFinder::FillGaps(proto::Picture& picture) {
  const auto lacks = [&](RegionId id) {
    if (std::cmp_greater_equal(id.value(), picture.regions_size())) return false;
    const proto::Picture::Region& region = picture.regions(static_cast<int>(id));
    return !region.has_hub() || (sites_ == proto::Look::ALL_SITES && OmitsSites(region.hub()));
  };
  const auto awaited = [&](const Line& line) {
    return lacks(line.region) && Answered(line.region) == nullptr && (line.busy || !line.asked);
  };
  Probe(
      lacks, [&] { return First(awaited) == nullptr; }, kGrace);
  for (RegionId id = 0; std::cmp_less(id.value(), picture.regions_size()); ++id) {
    if (!lacks(id)) continue;
    proto::Picture::Region& region = *picture.mutable_regions(static_cast<int>(id));
    if (const Line* line = Answered(id)) {
      *region.mutable_hub() = OwnSummary(line->picture.value());
      region.clear_heard_s_ago();
      region.clear_error();
    } else if (!region.has_hub() && !region.removed() && region.error().empty()) {
      region.set_error(Trouble(id).empty() ? "it wasn't asked" : Trouble(id));
    } else if (!region.has_hub() && !region.removed() && !Trouble(id).empty()) {
      // Only a dial is told of a credential that has expired or was revoked.
      region.set_error(fmt::format("{} (from here: {})", region.error(), Trouble(id)));
    }
  }
}

std::optional<HubFinder::Hub> HubFinder::FindServing(const Need& need,
                                                     const std::set<std::string>& tried) {
  needs_values_ = need.values;
  const auto having = [this](auto... tests) {
    return [this, tests...] {
      return FirstWilling([&](const proto::Picture& picture) { return (tests(picture) && ...); });
    };
  };
  const auto has_reached = std::bind_front(HasReached, need.version.value_or(0));
  const auto holds = [&](const proto::Picture& picture) {
    return !need.version || Holds(*need.version, picture);
  };
  const auto rebuilt = having([&](const proto::Picture& picture) {
    return need.allow_old && OwnSummary(picture).has_rebuilt_version();
  });
  const auto serving = having(HasRecovered);
  const auto led = having(HasRecovered, HearsLeader);
  const auto current = having(HasRecovered, HearsLeader, KeepsUp, has_reached);
  const auto best = having(HasRecovered, HearsLeader, KeepsUp, has_reached, holds);
  const auto any = [this] {
    return First([](const Line& line) { return line.picture.has_value(); });
  };
  const auto all = [](RegionId) { return true; };
  Persist([&] {
    for (Line& line : lines_) line.asked = tried.contains(line.address);
    if (tried.empty()) Probe(all, any, timeout_);
    if (any() != nullptr || !tried.empty()) Probe(all, led, tried.empty() ? kGrace : kForFarHub);
    if (led() != nullptr) Probe(all, current, timeout_);
    if (current() != nullptr) Probe(all, best, std::min(timeout_, kForHolder));
    return serving() != nullptr || rebuilt() != nullptr || !tried.empty();
  });
  for (const Line* line : {best(), current(), led(), serving(), rebuilt()}) {
    if (line != nullptr) return Hub{line->region, line->address, *line->tls, led() != nullptr};
  }
  return std::nullopt;
}

std::optional<HubFinder::Hub> HubFinder::FindHolding(std::uint64_t version) {
  Forget();
  needs_values_ = true;
  const auto has_it = [version](const proto::Picture& picture) {
    return OwnSummary(picture).has_applied() && HasReached(version, picture);
  };
  const auto holding = [&] { return FirstWilling(has_it); };
  // One whose disk hangs hears no leader, and shows what it had before.
  const auto led = [&] {
    return FirstWilling(
        [&](const proto::Picture& picture) { return has_it(picture) && HearsLeader(picture); });
  };
  Probe([](RegionId) { return true; }, led, kSurveyTime);
  for (const Line* line : {led(), holding()}) {
    if (line != nullptr) return Hub{line->region, line->address, *line->tls};
  }
  return std::nullopt;
}

Error HubFinder::Failure(const ClusterFolder& cluster, std::string what) const {
  for (RegionId id = 0; id < cluster.config.regions.size(); ++id) {
    if (const std::string trouble = Trouble(id); !trouble.empty()) {
      what += fmt::format("\n  {}: {}", cluster.config.regions[id].name, Printable(trouble));
    }
  }
  const bool replaced = std::ranges::all_of(lines_, [](const Line& line) {
    return line.error.ends_with(kOtherBranch) || line.error.ends_with(kOtherStart);
  });
  return {replaced ? ErrorCode::kRefused : ErrorCode::kUnavailable, std::move(what)};
}

std::string HubFinder::Trouble(RegionId region) const {
  std::string trouble;
  for (const Line& line : lines_) {
    if (line.region != region) continue;
    if (line.picture) {
      const std::string refusal = Refusal(*line.picture);
      return refusal.empty() ? OwnSummary(*line.picture).waiting_for() : refusal;
    }
    if (trouble.empty()) trouble = line.busy ? line.address + " hasn't answered" : line.error;
  }
  return trouble;
}

void HubFinder::Persist(const std::function<bool()>& search) {
  const auto hopeful = [](const Line& line) { return !line.refused; };
  for (const Instant deadline = Clock::now() + timeout_;; std::this_thread::sleep_for(kAskAgain)) {
    Forget();
    if (search() || First(hopeful) == nullptr || Clock::now() + kAskAgain >= deadline) return;
  }
}

void HubFinder::Forget() {
  io_.restart();
  io_.poll();
  for (Line& line : lines_) {
    line.asked = line.asked_for_cluster = false;
    line.picture.reset();
    line.error.clear();
    line.refused = false;
  }
}

void HubFinder::Probe(const std::function<bool(RegionId)>& wanted,
                      const std::function<bool()>& done, Duration most) {
  for (const bool home : {true, false}) {
    if (done()) return;
    for (Line& line : lines_) {
      if (line.home == home && wanted(line.region) && !line.asked && !line.busy &&
          Answered(line.region) == nullptr) {
        Ask(line, /*cluster=*/false);
      }
    }
    RunUntil(done, home ? kHomeHeadStart : most - kHomeHeadStart);
  }
}

void HubFinder::RunUntil(const std::function<bool()>& done, Duration most) {
  const Instant deadline = Clock::now() + most;
  while (!done() && First(&Line::busy) != nullptr && Clock::now() < deadline) {
    io_.restart();
    io_.run_one_until(deadline);
  }
}

void HubFinder::Ask(Line& line, bool cluster) {
  proto::Question question;
  question.mutable_look()->set_cluster(cluster);
  question.mutable_look()->set_sites(sites_);
  line.asked = line.busy = true;
  line.asked_for_cluster = cluster;
  asio::co_spawn(io_, Run(line, question), asio::detached);
}

asio::awaitable<void> HubFinder::Run(Line& line, proto::Question question) {
  asio::steady_timer patience(io_, timeout_ + kSurveyTime);
  patience.async_wait([&line](const asio::error_code& cancelled) {
    if (!cancelled && line.channel) line.channel->Close();
  });
  Result<proto::Picture> picture = co_await Exchange(line, question);
  // A hub closes connections that lie idle, and sheds handshakes when a herd of sites comes.
  if (!picture.ok() && Clock::now() + kSurveyTime < patience.expiry()) {
    line.channel.reset();
    picture = co_await Exchange(line, question);
  }
  line.busy = false;
  if (picture.ok()) {
    line.picture = *std::move(picture);
  } else {
    line.channel.reset();
    line.picture.reset();
    line.error = picture.error().message;
    line.refused = picture.error().code != ErrorCode::kUnavailable;
  }
}

asio::awaitable<Result<proto::Picture>> HubFinder::Exchange(Line& line,
                                                            const proto::Question& question) {
  if (!line.tls.ok()) co_return line.tls.error();
  Status status;
  if (!line.channel) {
    const auto dialled = co_await Channel::Dial(*line.tls, line.address, timeout_);
    if (!dialled.ok()) co_return dialled.error();
    line.channel = *dialled;
    proto::FromSite hello;
    hello.mutable_hello()->set_reader(true);
    status = co_await line.channel->Write(hello, {});
  }
  proto::Answer answer;
  Bytes body;
  if (status.ok()) status = co_await line.channel->Write(question, {});
  if (status.ok()) status = co_await line.channel->Read(answer, body);
  const auto failure = [&line](const std::string& what) {
    return Error{ErrorCode::kUnavailable, fmt::format("{} {}", line.address, what)};
  };
  if (!status.ok()) co_return failure("didn't answer: " + status.error().message);
  if (answer.has_redirect()) co_return failure("isn't the hub's head");
  if (answer.has_failure()) co_return failure("says: " + answer.failure().message());
  if (!IsValid(answer.picture()) || answer.picture().self() != line.region) {
    co_return failure("isn't this region's hub; check the cluster file");
  }
  co_return std::move(*answer.mutable_picture());
}

HubFinder::Line* HubFinder::First(const Test& test) {
  const auto found = std::ranges::find_if(lines_, test);
  return found == lines_.end() ? nullptr : &*found;
}

HubFinder::Line* HubFinder::FirstWilling(const std::function<bool(const proto::Picture&)>& test) {
  return First([&](const Line& line) {
    return line.picture && Refusal(*line.picture).empty() && test(*line.picture);
  });
}

std::string HubFinder::Refusal(const proto::Picture& picture) const {
  return picture.refusal().empty() && needs_values_ ? picture.stripe_refusal() : picture.refusal();
}

HubFinder::Line* HubFinder::Answered(RegionId region) {
  const auto answered = [region](const Line& line) {
    return line.region == region && line.picture;
  };
  Line* head =
      First([&](const Line& line) { return answered(line) && IsHead(OwnSummary(*line.picture)); });
  return head != nullptr ? head : First(answered);
}

Status CheckListsAllMachines(const ClusterFolder& cluster, Duration timeout,
                             const std::optional<TlsContext>& authority) {
  const auto regions = cluster.Select("");
  HW_TRY(regions);
  const std::optional<proto::Picture> picture =
      HubFinder(cluster, *regions, timeout, authority)
          .Look(proto::Look::TROUBLED_SITES, /*once=*/!authority);
  for (int id = 0; picture && id < picture->regions_size(); ++id) {
    const proto::Picture::Region& region = picture->regions(id);
    const std::vector<RegionConfig>& listed = cluster.config.regions;
    if (region.removed() ||
        (std::cmp_less(id, listed.size()) &&
         std::cmp_less_equal(region.hub().machines_size(), listed[id].machines.size()))) {
      continue;
    }
    return Error{ErrorCode::kRefused,
                 fmt::format("{} lacks machines of {}, so they can't be told. Copy a hub's cluster "
                             "file there, and run this again",
                             (cluster.dir / kClusterFile).string(), Printable(region.name()))};
  }
  return {};
}

Result<proto::Answer::Acknowledged> AskAcknowledged(HubChannel& hub, Duration timeout) {
  // Long enough for an election, and short enough to try another hub after one that was cut off.
  constexpr Duration kPatience = 4s;
  proto::Question question;
  // The hub must give up before this side does.
  question.set_acknowledged_within_ms(std::min(kPatience, timeout * 9 / 10) / 1ms);
  const auto answer = hub.Ask(question, proto::Answer::kAcknowledged);
  HW_TRY(answer);
  return answer->acknowledged();
}

}  // namespace headwater
