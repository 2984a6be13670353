#include "hub/machines/placement.h"

#include <algorithm>
#include <bit>
#include <set>

namespace headwater {
namespace {

constexpr Duration kLongestBackoff = std::chrono::hours(24);

}  // namespace

Placement::Placement(const Rules& rules, std::optional<Claim> claim, Instant now)
    : rules_(rules),
      claim_(claim),
      clock_(now),
      others_(rules.machines),
      vacant_since_(rules.stripes),
      backoff_(rules.takeover) {
  others_.at(rules.self).tried = true;
  Advance(now);
}

void Placement::OnHeard(MachineId from, const Stance& stance) {
  others_.at(from) = {.stance = stance, .heard_at = clock_.now(), .tried = true};
  if (stance.vacates && *stance.vacates < rules_.stripes && !HolderOf(*stance.vacates))
    vacant_since_[*stance.vacates] = clock_.now() - rules_.takeover;
  if (!stance.claim) return;
  vacant_since_.at(stance.claim->stripe) = clock_.now();
  if (stance.claim->stripe == scouted_ && !stance.cut_off) scouted_.reset();
  knows_shown_ = knows_shown_ || stance.serves;
  if (stance.claim->stripe == 0) {
    // Silence from a head that this machine can hear means something again.
    backoff_ = rules_.takeover;
    unwilling_until_ = {};
  }
  if (claim_ && claim_->stripe == stance.claim->stripe &&
      Outranks(from, *stance.claim, rules_.self, *claim_) && !HoldsOn()) {
    if (!stance.listens || !TakesOver()) return Become(std::nullopt);
    // It will wait once it has heard this machine, and is not the holder meanwhile.
    others_[from].stance.value().claim.reset();
  }
}

// A new worker has its part of the rounds that the hub has made since the takeover, and no other
// machine has. So it stays while it can work, and borrows what the better claim has on its disk.
bool Placement::HoldsOn() const {
  const Claim& claim = claim_.value();
  if (!at_work_ || claim.stripe == 0 || claim.incarnation != 0 || cannot_store_) return false;
  const auto lasted = [this](Duration since) { return clock_.now() - since >= rules_.takeover; };
  return !lasted(as_linked_at_) && !(trouble_ && lasted(troubled_at_));
}

// So does a new head, whose rounds would be lost too. But the old head's disk has promises that
// can't be lent, so it waits only while the other regions make up for its vote, and not for long.
// A spare with a warm copy has only to load it. That takes minutes for a large stripe, and the old
// head would take as long.
bool Placement::TakesOver() const {
  const Duration patience = (claimed_warm_ ? kBackoff : 1) * kBackoff * rules_.takeover;
  return claim_ == Claim() && at_work_ && replicas_.voting && clock_.now() - claimed_at_ < patience;
}

// No hub can be whole without it, so it must not wait for another machine.
bool Placement::IsNeeded() const {
  for (StripeId stripe = 0; stripe < rules_.stripes; ++stripe) {
    if (clock_.now() - vacant_since_[stripe] < rules_.takeover) continue;
    bool has_spare = false;
    for (MachineId machine = 0; machine < rules_.machines; ++machine)
      has_spare = has_spare || WouldTake(machine, stripe);
    if (!has_spare) return true;
  }
  return false;
}

bool Placement::AwaitsNewHead() const {
  if (settled_ || !claim_ || claim_->stripe != 0) return false;
  for (MachineId machine = 0; machine < rules_.machines; ++machine) {
    if (machine != rules_.self && StanceOf(machine).value_or(Stance()).takes_over) return true;
  }
  return false;
}

void Placement::OnLost(MachineId machine) { others_.at(machine) = {.tried = true}; }

void Placement::OnRefused(MachineId by) {
  OnLost(by);
  std::ranges::fill(vacant_since_, clock_.now());
}

void Placement::OnDisk(std::optional<Instant> trouble_since) {
  if (std::exchange(trouble_, trouble_since) != trouble_since) troubled_at_ = clock_.now();
}

void Placement::OnDiskRate(double bytes_per_s) {
  disk_rate_bits_ = std::bit_width(static_cast<std::uint64_t>(std::min(bytes_per_s, 1e18)));
}

// A disk may have room for steps and none for the weights, so that no one trouble lasts.
void Placement::OnDiskFailed() {
  if (!claim_ || stocked_) return;
  if (!first_failed_at_) first_failed_at_ = clock_.now();
  cannot_store_ = clock_.now() - *first_failed_at_ >= rules_.takeover;
}

void Placement::OnWan(bool isolated) {
  isolated_at_ = isolated ? std::optional(isolated_at_.value_or(clock_.now())) : std::nullopt;
  if (!isolated) unfound_since_.reset();
}

void Placement::OnWork(bool at_work) {
  at_work_ = at_work;
  if (!at_work) {
    isolated_at_.reset();
    stocked_ = false;
  }
  if (at_work && !unfound_since_) unfound_since_ = clock_.now();
}

void Placement::OnScouted(StripeId stripe, bool reached) {
  if (StripeToScout() == stripe) scouted_ = reached ? std::optional(stripe) : std::nullopt;
}

void Placement::OnHeadWorks() {
  if (!AsksAboutHead()) return;
  backoff_ = rules_.takeover;
  unwilling_until_ = clock_.now() + kBackoff * rules_.takeover;
}

// Having no link may be the other regions' fault, and if they all gave way, every copy of the
// stripe would be fenced. So it takes a spare that has reached them all the while that this machine
// didn't.
void Placement::GiveWayIfCutOff() {
  const Stance own = stance();
  bool rivalled = false;
  for (MachineId machine = 0; machine < rules_.machines && own.claim && own.cut_off; ++machine) {
    const Stance other = StanceOf(machine).value_or(Stance());
    rivalled =
        rivalled || (WouldTake(machine, own.claim->stripe) && other.scouted == own.claim->stripe);
  }
  if (!rivalled) unrivalled_at_ = clock_.now();
  if (clock_.now() - unrivalled_at_ < rules_.takeover) return;
  if (unfound_since_ && clock_.now() - *unfound_since_ < kTimeToBeFound) return;
  Become(std::nullopt);
  rests_until_ = clock_.now() + kDiskPatience * rules_.takeover;
}

void Placement::OnCopies(const CopyReport& report) {
  warm_ = report.warm;
  copy_orders_.keep &= ~report.failed;
  if (report.failed.any()) takes_copies_at_ = clock_.now() + kRestFromCopies;
}

void Placement::Deal() {
  if (rules_.machines == rules_.stripes || !settled()) return;
  std::vector<Stance> stances;
  for (MachineId machine = 0; machine < rules_.machines; ++machine)
    stances.push_back(StanceOf(machine).value_or(Stance()));
  copy_orders_ = DealCopies(rules_.self, stances, rules_.stripes);
  // It starts from that copy.
  if (claim_ && !at_work_) copy_orders_.drop.reset(claim_->stripe);
}

std::optional<MachineId> Placement::ToCopyFrom(StripeId stripe) const {
  return claim_ && claim_->stripe == stripe ? std::nullopt : HolderOf(stripe);
}

void Placement::Advance(Instant now) {
  const Duration before = clock_.now();
  clock_.Advance(now);
  const bool late = trouble_ && clock_.now() - troubled_at_ >= rules_.takeover;
  overdue_ = std::clamp(overdue_ + (late ? 1 : -1) * (clock_.now() - before), Duration(),
                        kSlowDiskPatience * rules_.takeover);
  const bool slow = trouble_ && now - *trouble_ >= kSlowCall;
  slowness_ = std::clamp(slowness_ + (slow ? 1 : -2) * (clock_.now() - before), Duration(),
                         2 * kSlowerThanSpare);
  const bool listened = clock_.now() >= kListenFirst || std::ranges::all_of(others_, &Other::tried);
  ailment_ = AilmentAfter(0.5);
  const bool needed = IsNeeded();
  if (needed) {
    rules_.stands_back = false;
    rests_until_ = {};
  }
  settled_ = settled_ || (listened && (needed || !AwaitsNewHead()));
  if (superseded_at_ && HearsAll()) superseded_at_.reset();
  if (superseded_at_ && clock_.now() - *superseded_at_ >= kListenFirst) Yield();
  GiveWayIfCutOff();
  Deal();
  const std::optional<MachineId> head = HolderOf(0);
  if (!isolated_at_ || (head && StanceOf(*head).value().cut_off)) as_linked_at_ = clock_.now();
  if (claim_) vacant_since_[claim_->stripe] = clock_.now();
  // A machine that is cut off would see every stripe as vacant, also just after it returns.
  if (!HearsEnoughStripes() && !HearsAll()) std::ranges::fill(vacant_since_, clock_.now());
  // An earlier release may have left machine 0 with a worker's stripe, and no other can be the
  // head.
  if (!rules_.head_may_move && rules_.self == 0 && HearsWillingSpare() &&
      clock_.now() - vacant_since_[0] >= rules_.takeover) {
    return Become(Claim{.stripe = 0});
  }
  if (!stance().willing) return;
  for (StripeId stripe = 0; stripe < rules_.stripes; ++stripe) {
    if (clock_.now() - vacant_since_[stripe] >= rules_.takeover && IsFirstSpare(stripe))
      return Become(Claim{.stripe = stripe});
  }
}

void Placement::RaiseIncarnation(std::uint64_t incarnation) {
  if (claim_) claim_->incarnation = std::max(claim_->incarnation, incarnation);
}

void Placement::NoteStocked(bool stocked) {
  stocked_ = stocked;
  if (!stocked) return;
  first_failed_at_.reset();
  cannot_store_ = false;
}

void Placement::NoteShown(const Shown& shown, bool serves) {
  shown_.Raise(shown);
  serves_ = serves;
  has_served_ = has_served_ || serves;
  knows_shown_ = knows_shown_ || serves;
}

void Placement::Supersede() {
  if (rules_.machines == rules_.stripes) return Yield();
  ++stint_;
  superseded_at_ = clock_.now();
  // What it heard may be from before a pause.
  for (Other& other : others_) other.stance.reset();
}

void Placement::Withdraw() {
  backoff_ = rules_.takeover;
  Supersede();
}

bool Placement::Vacate() {
  vacated_ = HearsWillingSpare() && MayBeSpared() ? claim_ : std::nullopt;
  return vacated_.has_value();
}

// In a bare majority no spare could recover, and the run needs this head's own disk.
bool Placement::MayBeSpared() const { return claim_.value().stripe != 0 || replicas_.in_reach; }

// The other head is alive though unheard, so taking the stripe back soon would only swap them
// again.
void Placement::Yield() {
  Become(std::nullopt);
  backoff_ = std::min(backoff_ * kBackoff, kLongestBackoff);
  unwilling_until_ = clock_.now() + backoff_;
}

Stance Placement::stance() const {
  if (StandsBack() || AwaitsNewHead()) return {};
  if (vacated_) return claim_ ? Stance{.vacates = claim_->stripe} : Stance();
  const bool heads = claim_ && claim_->stripe == 0;
  return {.claim = claim_,
          .willing = !claim_ && clock_.now() >= std::max(unwilling_until_, rests_until_),
          .cut_off = claim_ && isolated_at_ && clock_.now() - *isolated_at_ >= rules_.takeover / 2,
          .scouted = scouted_,
          .serves = heads && serves_,
          .shown = knows_shown_ && !heads ? std::optional(shown_) : std::nullopt,
          .copies = {.kept = copy_orders_.keep,
                     .warm = warm_ & copy_orders_.keep,
                     .takes_more = clock_.now() >= takes_copies_at_},
          .slow_disk = syncs_slowly_ || slowness_ >= kSlowerThanSpare / 10,
          .disk_rate_bits = disk_rate_bits_,
          .ailment = claim_ ? ailment_ : Ailment::kNone,
          .listens = !settled_,
          .takes_over = TakesOver(),
          .stocked = stocked_,
          .cannot_store = cannot_store_,
          .lacks_majority = claim_ && replicas_.too_few};
}

std::optional<StripeId> Placement::StripeToScout() const {
  for (MachineId machine = 0; machine < rules_.machines && stance().willing; ++machine) {
    const Stance other = StanceOf(machine).value_or(Stance());
    if (other.claim && other.cut_off && WouldTake(rules_.self, other.claim->stripe))
      return other.claim->stripe;
  }
  return std::nullopt;
}

bool Placement::AsksAboutHead() const {
  const Duration left = unwilling_until_ - clock_.now();
  return left > Duration() && left <= kTimeToAsk * rules_.takeover;
}

bool Placement::AsksAboutVoters() const {
  return !rules_.head_may_move && stance().willing && !HolderOf(0);
}

std::optional<Shown> Placement::ShownElsewhere() const {
  Shown most;
  for (MachineId machine = 0; machine < rules_.machines; ++machine) {
    if (machine == rules_.self) continue;
    const Stance other = StanceOf(machine).value_or(Stance());
    // A worker that has only restarted still has its claim from this head's last shift.
    const bool stayed = has_served_ && other.claim && other.claim->stripe != 0 &&
                        other.claim->incarnation == claim_.value().incarnation;
    if (!other.shown && !stayed) return std::nullopt;
    most.Raise(other.shown.value_or(Shown()));
  }
  return most;
}

bool Placement::MayHaveReplacedDisk() const {
  return rules_.machines > rules_.stripes && claim_ && claim_->incarnation == 0 && !HearsAll();
}

std::optional<Stint> Placement::SettledStint() const {
  return settled() ? std::optional(Stint{stint_, claim_}) : std::nullopt;
}

Lending Placement::LendingWith(bool loan_open) const {
  if (vacated_) return LendingToHeir(loan_open);
  const std::optional<Claim> own = stance().claim;
  if (!own || own->stripe == 0 || rules_.machines == rules_.stripes) return Lending::kNo;
  if (!settled()) return Lending::kPossible;
  for (MachineId machine = 0; machine < rules_.machines; ++machine) {
    const std::optional<Claim> claim = StanceOf(machine).value_or(Stance()).claim;
    if (machine != rules_.self && claim && claim->stripe == own->stripe)
      return loan_open ? Lending::kUnderWay : Lending::kPossible;
  }
  return Lending::kNo;
}

Lending Placement::LendingToHeir(bool loan_open) const {
  const StripeId stripe = vacated_.value().stripe;
  const std::optional<MachineId> holder = HolderOf(stripe);
  if (!holder) return Lending::kPossible;
  const Stance heir = StanceOf(*holder).value();
  if (heir.cannot_store) return Lending::kInVain;
  if (loan_open) return Lending::kUnderWay;
  if (heir.stocked) return Lending::kDone;
  // No hub gets stocked without a leader, and a new head that can't recover needs this machine
  // back.
  const bool may_get_grant = stripe != 0 ? vacated_.value().incarnation != 0 : heir.takes_over;
  const bool can_work =
      (may_get_grant && !replicas_.too_few) || heir.claim.value().incarnation != 0;
  return can_work && !heir.lacks_majority &&
                 std::ranges::all_of(holders(), &std::optional<MachineId>::has_value)
             ? Lending::kOwed
             : Lending::kPossible;
}

bool Placement::TakesOrders(MachineId head, StripeId stripe) const {
  const std::optional<Claim> own = stance().claim;
  return own && own->stripe == stripe && HolderOf(0) == head;
}

std::optional<Stance> Placement::StanceOf(MachineId machine) const {
  if (machine == rules_.self) return stance();
  const Other& other = others_.at(machine);
  return clock_.now() - other.heard_at < rules_.takeover / 2 ? other.stance : std::nullopt;
}

std::optional<MachineId> Placement::HolderOf(StripeId stripe) const {
  std::optional<MachineId> holder;
  Claim best;
  for (MachineId machine = 0; machine < rules_.machines; ++machine) {
    const std::optional<Claim> claim = StanceOf(machine).value_or(Stance()).claim;
    if (!claim || claim->stripe != stripe) continue;
    if (holder && Outranks(*holder, best, machine, *claim)) continue;
    holder = machine;
    best = *claim;
  }
  return holder;
}

Holders Placement::holders() const {
  Holders holders;
  for (StripeId stripe = 0; stripe < rules_.stripes; ++stripe) holders.push_back(HolderOf(stripe));
  return holders;
}

Claimed Placement::claimed() const {
  Claimed claimed;
  for (MachineId machine = 0; machine < rules_.machines; ++machine) {
    if (const auto claim = StanceOf(machine).value_or(Stance()).claim)
      claimed.emplace(machine, claim->stripe);
  }
  return claimed;
}

void Placement::Become(std::optional<Claim> claim) {
  claim_ = claim;
  claimed_at_ = clock_.now();
  claimed_warm_ = claim && warm_[claim->stripe];
  superseded_at_.reset();
  unfound_since_.reset();
  isolated_at_.reset();
  scouted_.reset();
  first_failed_at_.reset();
  serves_ = stocked_ = has_served_ = at_work_ = cannot_store_ = lacks_turn_ = false;
  ++stint_;
}

bool Placement::HearsAll() const {
  for (MachineId machine = 0; machine < rules_.machines; ++machine) {
    if (!StanceOf(machine)) return false;
  }
  return true;
}

bool Placement::HearsEnoughStripes() const {
  std::set<StripeId> heard;
  for (MachineId machine = 0; machine < rules_.machines; ++machine) {
    if (const auto claim = StanceOf(machine).value_or(Stance()).claim) heard.insert(claim->stripe);
  }
  return heard.size() >= rules_.stripes / 2;
}

bool Placement::HearsWillingSpare() const {
  for (MachineId machine = 0; machine < rules_.machines && claim_; ++machine) {
    if (machine != rules_.self && WouldTake(machine, claim_->stripe)) return true;
  }
  return false;
}

bool Placement::ShouldGiveUp() const {
  const Ailment ailment = AilmentAfter(1);
  if (ailment == Ailment::kNone || !HasSparesFor(ailment)) return false;
  const bool can_wait = ailment == Ailment::kSlow && overdue_ < kSlowDiskPatience * rules_.takeover;
  return !can_wait || claim_.value().stripe != 0 || !lacks_turn_;
}

bool Placement::PrefersSpare() const {
  return stance().claim && slowness_ >= kSlowerThanSpare && HearsQuickerSpare() &&
         HasSparesFor(Ailment::kSlow);
}

Ailment Placement::AilmentAfter(double share) const {
  if (!stance().claim) return Ailment::kNone;
  if (trouble_ && clock_.now() - troubled_at_ >= share * kDiskPatience * rules_.takeover)
    return Ailment::kHung;
  if (slowness_ >= share * kSlowerThanSpare && HearsQuickerSpare()) return Ailment::kSlow;
  if (overdue_ < share * kSlowDiskPatience * rules_.takeover) return Ailment::kNone;
  for (MachineId machine = 0; machine < rules_.machines; ++machine) {
    if (WouldTake(machine, claim_.value().stripe) && IsOutrunBy(StanceOf(machine).value()))
      return Ailment::kSlow;
  }
  return Ailment::kNone;
}

// A hub needs every stripe, so giving way helps only if all holders that are as ill can do so. If
// they can't, the trouble is the job's or the region's, and all would only lose their work.
bool Placement::HasSparesFor(Ailment ailment) const {
  int spares = 0;
  int ailing = 1;
  for (MachineId machine = 0; machine < rules_.machines; ++machine) {
    if (machine == rules_.self) continue;
    if (WouldTake(machine, claim_.value().stripe)) ++spares;
    if (StanceOf(machine).value_or(Stance()).ailment >= ailment) ++ailing;
  }
  return spares >= ailing;
}

bool Placement::IsOutrunBy(const Stance& spare) const {
  return spare.disk_rate_bits == 0 || spare.disk_rate_bits >= disk_rate_bits_ + kQuickerBits;
}

bool Placement::HearsQuickerSpare() const {
  const StripeId stripe = claim_.value().stripe;
  if (!MayBeSpared()) return false;
  for (MachineId machine = 0; machine < rules_.machines; ++machine) {
    const Stance other = StanceOf(machine).value_or(Stance());
    if (WouldTake(machine, stripe) && other.copies.warm[stripe] && !other.slow_disk &&
        IsOutrunBy(other))
      return true;
  }
  return false;
}

bool Placement::StandsBack() const {
  return rules_.stands_back && clock_.now() < kDiskPatience * rules_.takeover;
}

bool Placement::WouldTake(MachineId machine, StripeId stripe) const {
  return StanceOf(machine).value_or(Stance()).willing &&
         (rules_.head_may_move || (machine == 0) == (stripe == 0));
}

// One that is known to reach the other regions goes before the rest, and then one with a warm copy.
bool Placement::IsFirstSpare(StripeId stripe) const {
  const auto turn = [&](MachineId machine) {
    const Stance stance = StanceOf(machine).value_or(Stance());
    return std::tuple(!stance.scouted, !stance.copies.warm[stripe], machine);
  };
  for (MachineId machine = 0; machine < rules_.machines; ++machine) {
    if (WouldTake(machine, stripe) && turn(machine) < turn(rules_.self)) return false;
  }
  return WouldTake(rules_.self, stripe);
}

}  // namespace headwater
