#include "hub/machines/peers.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <charconv>

#include "agreement/quorum.h"
#include "base/digest.h"
#include "base/thread_name.h"
#include "base/ticks.h"
#include "base/try.h"
#include "hub/life/crew.h"

namespace headwater {
namespace {

using namespace std::chrono_literals;
using Frame = proto::PeerFrame;

constexpr Duration kTick = 50ms;
constexpr Duration kRedial = 100ms;
constexpr Duration kLongestSilence = 5s;
// Nothing is decided by it. It only frees the link of a follower that has gone.
constexpr Duration kFollowersSilence = 30s;
constexpr Duration kConflictLasts = 2s;
constexpr std::size_t kMaxStrangers = std::size_t{2} * (kMaxStripes + kMaxSpares);

Error Dropped() { return {ErrorCode::kCancelled, "this machine has no use for it"}; }

// These change at one hub after another, while any of its machines may restart with the new file.
// So a worker goes by its head's.
void ForEachOfHead(auto& config, const auto& visit) {
  visit("lan_bits", config.lan_bits);
  visit("model_bits", config.model_bits);
  visit("own_share", config.own_share);
  visit("checkpoint_every", config.checkpoint_every);
}

// What can't be read or used stays as it is, and is then a mismatch.
ClusterConfig UnderHead(const ClusterConfig& own, const Frame::Hello& hello) {
  ClusterConfig config = own;
  const auto& settings = hello.link().settings();
  ForEachOfHead(config, [&](const char* key, auto& value) {
    if (!settings.contains(key)) return;
    const std::string& text = settings.at(key);
    std::ignore = std::from_chars(text.data(), text.data() + text.size(), value);
  });
  const bool usable = ValidLanBits(config.lan_bits) && ValidModelBits(config.model_bits) &&
                      config.own_share >= 0 && config.own_share <= 1 && config.checkpoint_every > 0;
  return usable ? config : own;
}

// What the stripes of one hub act on together. Regions that don't vote may come and go.
std::map<std::string, std::string> SharedSettings(const ClusterConfig& config) {
  std::string voters;
  for (const RegionId id : config.replicas()) {
    voters +=
        fmt::format("{}{} (number {})", voters.empty() ? "" : ", ", config.regions[id].name, id);
  }
  std::map<std::string, std::string> settings{
      {"max_staleness", fmt::to_string(config.max_staleness)},
      {"outer_rate or outer_momentum", config.whitens() ? "unset" : "set"},
      {"the regions that vote", voters}};
  ForEachOfHead(config,
                [&](const char* key, auto value) { settings[key] = fmt::to_string(value); });
  return settings;
}

Frame FrameOf(const Stance& stance, const proto::MachineFiles& files) {
  Frame frame;
  static const std::uint64_t process = RandomNonce();
  frame.mutable_stance()->set_process(process);
  *frame.mutable_stance()->mutable_files() = files;
  frame.mutable_stance()->set_willing(stance.willing);
  frame.mutable_stance()->set_cut_off(stance.cut_off);
  if (stance.scouted) frame.mutable_stance()->set_scouted(*stance.scouted);
  frame.mutable_stance()->set_serves(stance.serves);
  for (StripeId stripe = 0; stripe < kMaxStripes; ++stripe) {
    if (stance.copies.kept[stripe]) frame.mutable_stance()->add_copies_kept(stripe);
    if (stance.copies.warm[stripe]) frame.mutable_stance()->add_copies_warm(stripe);
  }
  frame.mutable_stance()->set_takes_copies(stance.copies.takes_more);
  frame.mutable_stance()->set_slow_disk(stance.slow_disk);
  frame.mutable_stance()->set_disk_rate_bits(stance.disk_rate_bits);
  frame.mutable_stance()->set_ailment(static_cast<std::uint32_t>(stance.ailment));
  if (stance.vacates) frame.mutable_stance()->set_vacates(*stance.vacates);
  frame.mutable_stance()->set_listens(stance.listens);
  frame.mutable_stance()->set_takes_over(stance.takes_over);
  frame.mutable_stance()->set_stocked(stance.stocked);
  frame.mutable_stance()->set_cannot_store(stance.cannot_store);
  frame.mutable_stance()->set_lacks_majority(stance.lacks_majority);
  if (stance.shown) {
    frame.mutable_stance()->mutable_shown()->set_entries(stance.shown->entries);
    frame.mutable_stance()->mutable_shown()->set_version(stance.shown->version);
  }
  if (stance.claim) {
    frame.mutable_stance()->mutable_claim()->set_stripe(stance.claim->stripe);
    frame.mutable_stance()->mutable_claim()->set_incarnation(stance.claim->incarnation);
  }
  return frame;
}

StripeSet SetOf(const google::protobuf::RepeatedField<std::uint32_t>& stripes) {
  StripeSet set;
  for (const std::uint32_t stripe : stripes) {
    if (stripe < set.size()) set.set(stripe);
  }
  return set;
}

Stance StanceIn(const Frame::Stance& told) {
  Stance stance{
      .willing = told.willing(),
      .cut_off = told.cut_off(),
      .serves = told.serves(),
      .copies = {SetOf(told.copies_kept()), SetOf(told.copies_warm()), told.takes_copies()},
      .slow_disk = told.slow_disk(),
      .disk_rate_bits = std::min(told.disk_rate_bits(), 64U),
      .ailment = static_cast<Ailment>(
          std::min(told.ailment(), static_cast<std::uint32_t>(Ailment::kHung))),
      .listens = told.listens(),
      .takes_over = told.takes_over(),
      .stocked = told.stocked(),
      .cannot_store = told.cannot_store(),
      .lacks_majority = told.lacks_majority()};
  if (told.has_vacates()) stance.vacates = told.vacates();
  if (told.has_shown()) stance.shown = Shown{told.shown().entries(), told.shown().version()};
  if (told.has_scouted()) stance.scouted = told.scouted();
  if (told.has_claim()) stance.claim = Claim{told.claim().stripe(), told.claim().incarnation()};
  return stance;
}

}  // namespace

Peers::Peers(ClusterConfig config, std::shared_ptr<LiveConfig> live, RegionId region,
             MachineId self, TlsContext tls, std::optional<Claim> claim, bool stands_back)
    : config_(std::move(config)),
      region_(region),
      self_(self),
      tls_(std::move(tls)),
      silence_(std::min(config_.takeover, kLongestSilence)),
      live_(std::move(live)),
      scout_(
          io_, live_, region, self, tls_,
          [this](StripeId stripe, bool reached) {
            const std::scoped_lock lock(mutex_);
            placement_.OnScouted(stripe, reached);
          },
          [this] {
            const std::scoped_lock lock(mutex_);
            if (placement_.AsksAboutHead())
              spdlog::info("the region's head can't be heard here, but it works");
            placement_.OnHeadWorks();
          }),
      placement_(
          {self, static_cast<std::uint32_t>(listed().size()), config_.stripes, config_.takeover,
           stands_back,
           !config_.regions[region].replica || paxos::HeadsMayMove(config_.replicas().size())},
          claim, Clock::now()) {}

Result<std::unique_ptr<Peers>> Peers::Start(const ClusterConfig& config,
                                            const std::shared_ptr<LiveConfig>& live,
                                            RegionId region, MachineId self, const TlsContext& tls,
                                            std::optional<Claim> claim, bool stands_back) {
  std::unique_ptr<Peers> peers(new Peers(config, live, region, self, tls, claim, stands_back));
  if (peers->listed().size() == 1) return peers;
  Peers& own = *peers;
  const MachineConfig& machine = own.listed()[self];
  auto listener = Listener::Open(
      own.io_, tls, machine.peer_listen.value_or(machine.peer_address), [&own](auto channel) {
        if (own.strangers_.size() >= kMaxStrangers) {
          own.strangers_.front()->End(Dropped());
          own.strangers_.pop_front();
        }
        own.strangers_.push_back(
            PeerLink::Accept(own.io_, own.tls_, std::move(channel), own.silence_));
      });
  HW_TRY(listener);
  own.listener_ = *std::move(listener);
  own.Tick();
  own.thread_ = std::thread([&own] {
    NameThisThread("machines");
    own.io_.run();
  });
  return peers;
}

Peers::~Peers() {
  io_.stop();
  if (thread_.joinable()) thread_.join();
}

void Peers::Tick() {
  for (MachineId machine = 0; machine < listed().size(); ++machine) {
    if (machine != self_) Follow(machine, followed_[machine]);
  }
  if (paxos::HeadsMayMove(live_->get()->voters().size())) placement_.LetHeadMove();
  const bool was_cut_off = placement_.stance().cut_off;
  placement_.Advance(Clock::now());
  if (was_cut_off && !placement_.stance().claim) {
    spdlog::error(
        "this machine reaches no other region and a spare does, so it gives up its stripe");
  }
  if (const std::optional<StripeId> stripe = placement_.StripeToScout()) scout_.Search(*stripe);
  if (placement_.AsksAboutHead() || placement_.AsksAboutVoters()) scout_.Search(0);
  const std::optional<Claim> claim = placement_.stance().claim;
  if (offer_ && (!claim || offer_->link->ended())) DropOffer();
  for (auto* loans : {&asked_, &lent_})
    loans->remove_if([](const LoanRequest& loan) { return loan.link->ended().has_value(); });
  Announce();

  ticker_.expires_at(NextTick(kTick));
  ticker_.async_wait([this](const asio::error_code& /*error*/) {
    {
      const std::scoped_lock lock(mutex_);
      Tick();
    }
    HearStrangers();
  });
}

void Peers::HearStrangers() {
  strangers_.remove_if([this](const std::shared_ptr<PeerLink>& link) {
    const std::optional<Frame> first = link->Next();
    if (!first) return link->ended().has_value();
    const std::scoped_lock lock(mutex_);
    Greet(link, first->hello());
    return true;
  });
}

void Peers::Follow(MachineId machine, Followed& followed) {
  if (!followed.link) {
    if (Clock::now() < followed.dial_at) return;
    followed.link = Dial(machine);
    return followed.link->BeatFor(kFollowersSilence);
  }
  while (const std::optional<Frame> frame = followed.link->Next()) {
    if (!frame->has_stance() || frame->stance().claim().stripe() >= config_.stripes) {
      followed.link->End({ErrorCode::kInvalid, "it sent something other than a stance"});
      break;
    }
    Hear(machine, frame->stance());
    followed.files = frame->stance().files();
    followed.process = frame->stance().process();
    if (!std::exchange(followed.complaint, "").empty())
      spdlog::info("machine {} is heard", machine);
  }
  const std::optional<Error> ended = followed.link->ended();
  if (!ended) return;
  followed.link.reset();
  followed.dial_at = Clock::now() + kRedial;
  if (ended->code == ErrorCode::kRefused) {
    placement_.OnRefused(machine);
    return NoteConflict(ended->message);
  }
  placement_.OnLost(machine);
  if (std::exchange(followed.complaint, ended->message) != ended->message) {
    spdlog::warn("machine {} is not heard: {}", machine, ended->message);
  }
}

void Peers::Hear(MachineId machine, const Frame::Stance& stance) {
  if (stance.has_claim() && stance.claim().stripe() == 0)
    live_->Hear({stance.files().voters().changes(), stance.files().voters().regions()});
  placement_.OnHeard(machine, StanceIn(stance));
}

std::string Peers::Mismatch(const Frame::Hello& hello) const {
  const auto differ = [&](std::string_view what, const auto& theirs, const auto& ours) {
    return fmt::format("the cluster file of machine {} has {} = {}, and that of machine {} has {}",
                       hello.from(), what, theirs, self_, ours);
  };
  if (hello.run_id() != config_.id) {
    return fmt::format("the cluster files of machines {} and {} have the id of different runs",
                       hello.from(), self_);
  }
  if (hello.stripes() != config_.stripes)
    return differ("stripes", hello.stripes(), config_.stripes);
  if (hello.from() >= listed().size() || (hello.from() == self_ && !hello.has_loan())) {
    return fmt::format("the cluster file of machine {} lists no other machine {}", self_,
                       hello.from());
  }
  if (hello.to() != self_) {
    return fmt::format(
        "the cluster file of machine {} gives machine {} the peer_address of machine {}",
        hello.from(), hello.to(), self_);
  }
  if (!hello.has_link()) return "";
  const auto& settings = hello.link().settings();
  for (const auto& [key, ours] : SharedSettings(UnderHead(config_, hello))) {
    const std::string theirs = settings.contains(key) ? settings.at(key) : "nothing";
    if (theirs != ours) return differ(key, theirs, ours);
  }
  return "";
}

void Peers::Greet(const std::shared_ptr<PeerLink>& link, const Frame::Hello& hello) {
  if (const std::string mismatch = Mismatch(hello); !mismatch.empty()) {
    return Refuse(*link, mismatch + "; give every machine the same file, and restart it");
  }
  if (hello.has_loan()) {
    link->Yield();
    asked_.push_back({hello.from(), hello.loan(), link});
    return;
  }
  if (!hello.has_link()) {
    link->Bear(kFollowersSilence);
    link->Receive([](const Frame& /*frame*/) {
      return Error{ErrorCode::kInvalid, "a follower has nothing to say"};
    });
    link->Send(FrameOf(placement_.stance(), files_));
    if (const auto before = std::exchange(followers_[hello.from()], link)) before->End(Dropped());
    return;
  }
  // Either side may not have heard the news yet, and the head dials again.
  if (!placement_.TakesOrders(hello.from(), hello.link().stripe())) return link->End(Dropped());
  DropOffer();
  link->Bear(Crew::kLinkSilence);
  link->BeatFor(kLongestSilence);
  offer_ = {hello.from(), link, UnderHead(config_, hello)};
}

void Peers::Refuse(PeerLink& link, const std::string& cause) {
  link.Refuse(cause);
  NoteConflict(cause);
}

void Peers::NoteConflict(const std::string& cause) {
  const Instant now = Clock::now();
  if (now >= conflict_.until) {
    spdlog::error("{}", cause);
  } else if (cause != conflict_.cause) {
    return;
  }
  conflict_ = {cause, now + kConflictLasts};
}

void Peers::DropOffer() {
  if (const auto offer = std::exchange(offer_, std::nullopt)) offer->link->End(Dropped());
}

void Peers::Announce() {
  const Stance stance = placement_.stance();
  if (std::exchange(announced_, stance) == stance && Clock::now() < announce_at_) return;
  // A tick before the link would send an empty frame, however late this tick was.
  announce_at_ = Clock::now() + PeerLink::HeartbeatOf(silence_) - kTick * 3 / 2;
  for (const auto& [machine, link] : followers_) link->Send(FrameOf(stance, files_));
}

std::shared_ptr<PeerLink> Peers::Dial(MachineId machine, Frame::Hello hello) {
  hello.set_from(self_);
  hello.set_to(machine);
  hello.set_stripes(config_.stripes);
  hello.set_run_id(config_.id);
  Frame frame;
  *frame.mutable_hello() = std::move(hello);
  auto link = PeerLink::Dial(io_, tls_, listed()[machine].peer_address, silence_);
  link->Send(frame);
  return link;
}

std::shared_ptr<PeerLink> Peers::LinkTo(MachineId worker, StripeId stripe) {
  Frame::Hello hello;
  hello.mutable_link()->set_stripe(stripe);
  const auto settings = SharedSettings(config_);
  hello.mutable_link()->mutable_settings()->insert(settings.begin(), settings.end());
  const std::scoped_lock lock(mutex_);
  std::shared_ptr<PeerLink> link = Dial(worker, std::move(hello));
  link->Bear(Crew::kLinkSilence);
  link->BeatFor(kLongestSilence);
  return link;
}

std::uint64_t Peers::ProcessOf(MachineId machine) const {
  const std::scoped_lock lock(mutex_);
  return followed_.contains(machine) ? followed_.at(machine).process : 0;
}

std::vector<MachineId> Peers::lenders() const {
  const std::scoped_lock lock(mutex_);
  std::vector<MachineId> lenders;
  for (MachineId machine = 0; machine < listed().size(); ++machine) {
    if (placement_.StanceOf(machine)) lenders.push_back(machine);
  }
  return lenders;
}

std::shared_ptr<PeerLink> Peers::AskForLoan(MachineId lender, StripeId stripe) {
  Frame::Hello hello;
  hello.set_loan(stripe);
  const std::scoped_lock lock(mutex_);
  return Dial(lender, std::move(hello));
}

std::optional<Peers::LoanRequest> Peers::TakeLoan() {
  const std::scoped_lock lock(mutex_);
  if (asked_.empty()) return std::nullopt;
  lent_.splice(lent_.end(), asked_, asked_.begin());
  return lent_.back();
}

Lending Peers::lending() const {
  const std::scoped_lock lock(mutex_);
  return placement_.LendingWith(std::ranges::any_of(lent_, [this](const LoanRequest& loan) {
    const std::optional<Claim> claim = placement_.StanceOf(loan.from).value_or(Stance()).claim;
    return loan.from != self_ && claim && claim->stripe == loan.stripe;
  }));
}

bool Peers::has_offer() const {
  const std::scoped_lock lock(mutex_);
  return offer_.has_value();
}

std::optional<Peers::Offer> Peers::TakeOffer() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(offer_, std::nullopt);
}

std::optional<Stint> Peers::stint() const {
  const std::scoped_lock lock(mutex_);
  return placement_.SettledStint();
}

void Peers::RaiseIncarnation(std::uint64_t serial, std::uint64_t incarnation, bool stocked) {
  const std::scoped_lock lock(mutex_);
  if (serial != placement_.stint()) return;
  placement_.RaiseIncarnation(incarnation);
  placement_.NoteStocked(stocked);
}

bool Peers::restocking() const {
  const std::scoped_lock lock(mutex_);
  const Stance stance = placement_.stance();
  return stance.claim && !stance.stocked;
}

void Peers::OnDiskFailed() {
  const std::scoped_lock lock(mutex_);
  placement_.OnDiskFailed();
}

void Peers::Supersede(std::uint64_t serial) {
  const std::scoped_lock lock(mutex_);
  if (serial == placement_.stint()) placement_.Supersede();
}

void Peers::Withdraw(std::uint64_t serial) {
  const std::scoped_lock lock(mutex_);
  if (serial == placement_.stint()) placement_.Withdraw();
}

bool Peers::Vacate(std::uint64_t serial) {
  const std::scoped_lock lock(mutex_);
  return serial == placement_.stint() && placement_.Vacate();
}

void Peers::NoteShown(std::uint64_t serial, const Shown& shown, bool serves) {
  const std::scoped_lock lock(mutex_);
  placement_.NoteShown(shown, serves && serial == placement_.stint());
}

std::optional<Shown> Peers::ShownElsewhere() const {
  const std::scoped_lock lock(mutex_);
  return placement_.ShownElsewhere();
}

bool Peers::MayHaveReplacedDisk() const {
  const std::scoped_lock lock(mutex_);
  return placement_.MayHaveReplacedDisk();
}

bool Peers::ShouldGiveUp(std::optional<Instant> trouble_since, Duration quickest_sync,
                         double bytes_per_s) {
  const std::scoped_lock lock(mutex_);
  placement_.OnDisk(trouble_since);
  placement_.OnSyncs(quickest_sync);
  placement_.OnDiskRate(bytes_per_s);
  return placement_.ShouldGiveUp();
}

bool Peers::HearsWillingSpare() const {
  const std::scoped_lock lock(mutex_);
  return placement_.HearsWillingSpare();
}

bool Peers::PrefersSpare() const {
  const std::scoped_lock lock(mutex_);
  return placement_.PrefersSpare();
}

void Peers::OnTurn(bool has_come) {
  const std::scoped_lock lock(mutex_);
  placement_.OnTurn(has_come);
}

void Peers::OnWan(bool isolated) {
  const std::scoped_lock lock(mutex_);
  placement_.OnWan(isolated);
}

void Peers::OnWork(bool at_work) {
  const std::scoped_lock lock(mutex_);
  placement_.OnWork(at_work);
}

void Peers::OnOtherReplicas(const OtherReplicas& replicas) {
  const std::scoped_lock lock(mutex_);
  placement_.OnOtherReplicas(replicas);
}

void Peers::OnCopies(const CopyReport& report) {
  const std::scoped_lock lock(mutex_);
  placement_.OnCopies(report);
}

CopyOrders Peers::copy_orders() const {
  const std::scoped_lock lock(mutex_);
  return placement_.copy_orders();
}

std::optional<MachineId> Peers::ToCopyFrom(StripeId stripe) const {
  const std::scoped_lock lock(mutex_);
  return placement_.ToCopyFrom(stripe);
}

void Peers::Show(proto::MachineFiles files) {
  const std::scoped_lock lock(mutex_);
  files_ = std::move(files);
}

bool Peers::OthersGaveUpHead() const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::all_of(followed_, [this](const auto& each) {
    return placement_.StanceOf(each.first) && each.second.files.gave_up_head();
  });
}

std::uint64_t Peers::heads_origin() const {
  const std::scoped_lock lock(mutex_);
  const std::optional<MachineId> head = placement_.HolderOf(0);
  return head ? FilesOf(*head).origin() : 0;
}

proto::Machines Peers::Roll() const {
  const std::scoped_lock lock(mutex_);
  proto::Machines roll;
  for (MachineId machine = 0; machine < listed().size(); ++machine) {
    const proto::MachineFiles& files = FilesOf(machine);
    if (!placement_.StanceOf(machine) && machine >= config_.stripes) {
      roll.add_spares_down(machine);
    } else if (!placement_.StanceOf(machine) || !files.has_holds_run()) {
      roll.add_silent(machine);
    } else if (files.holds_run()) {
      roll.add_holding(machine);
    }
  }
  return roll;
}

std::optional<MachineId> Peers::HolderOf(StripeId stripe) const {
  const std::scoped_lock lock(mutex_);
  return placement_.HolderOf(stripe);
}

Holders Peers::holders() const {
  const std::scoped_lock lock(mutex_);
  return placement_.holders();
}

Claimed Peers::claimed() const {
  const std::scoped_lock lock(mutex_);
  return placement_.claimed();
}

std::vector<MachineStatus> Peers::machines() const {
  const std::scoped_lock lock(mutex_);
  std::vector<MachineStatus> machines(listed().size());
  for (MachineId machine = 0; machine < machines.size(); ++machine) {
    const std::optional<Stance> stance = placement_.StanceOf(machine);
    machines[machine].up = stance.has_value();
    machines[machine].cut_off = stance && stance->cut_off;
    if (stance && stance->claim) machines[machine].stripe = stance->claim->stripe;
    if (stance && followed_.contains(machine))
      machines[machine].files = followed_.at(machine).files;
  }
  return machines;
}

std::string Peers::conflict() const {
  const std::scoped_lock lock(mutex_);
  return Clock::now() < conflict_.until ? conflict_.cause : "";
}

}  // namespace headwater
