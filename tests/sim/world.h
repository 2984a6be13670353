// Virtual time, machines and the network between them.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "agreement/agreement.h"
#include "agreement/quorum.h"
#include "proto/global.pb.h"
#include "sim/disk.h"
#include "sim/random.h"

namespace headwater {
struct KeptModel;
}  // namespace headwater

namespace headwater::sim {

// A place where a hub can run. Without spares there is one for each region, with its number. With
// them, host h belongs to region h % regions, and several of a region may run at once.
using HostId = std::uint32_t;

// One life of a hub.
class Process {
 public:
  virtual ~Process() = default;
  virtual void OnTick() = 0;
  [[nodiscard]] virtual const Agreement& agreement() const = 0;
  [[nodiscard]] virtual std::string waiting_for() const = 0;
  // Whether the head has heard all that its stripes have told it.
  [[nodiscard]] virtual bool informed() const { return true; }
  // Whether it has learned that another process is its hub now.
  [[nodiscard]] virtual bool superseded() const { return agreement().displaced(); }
  // As Hub::AskForTurn.
  virtual bool AskForTurn() { return true; }
  // As on SIGTERM. Call it again and again: it returns whether the process may end.
  virtual bool Leave() = 0;
  [[nodiscard]] virtual bool finished() const { return true; }
  // Pins, unpins or restores some version.
  virtual void Wish(Random& /*random*/) {}
  // As an operator does. The hub may refuse.
  virtual void Vouch() = 0;
  virtual void BeginRun() {}
  // The same. It must be repeated.
  virtual void WishVoters(const proto::Order& /*order*/) {}
  // A worker's process ends, and later another starts, while the head runs on.
  virtual void LoseWorker(StripeId /*stripe*/) {}
  virtual void GainWorker(StripeId /*stripe*/) {}
  // It is about to end, and its workers put their models in Machine::kept.
  virtual void Bequeath() {}
};

using Action = std::function<void(Process&)>;

struct Machine {
  Disk disk;
  std::unique_ptr<Process> process;  // Null while it is down.
  std::uint64_t life = 0;
  Instant paused_until;
  Instant hung_until;  // Its sites' loops, while the hub runs on.
  std::array<Instant, kMostStripes> stripe_paused_until;
  std::array<std::shared_ptr<KeptModel>, kMostStripes> kept;  // For each stripe's next shift.
  Duration model_job_delay{};  // It then applies versions more slowly than it stores them.
  Duration step_job_delay{};   // Its disk takes this long to store a step.
  Duration combine_job_delay{};
  MachineId head = 0;                            // Whose disk stripe 0 is.
  std::array<bool, kMostStripes> stripe_gone{};  // It has joined a newer hub of the region.
  bool rivalled = false;                         // Another of its region has run in this life.
  bool vouched = false;                          // By an operator, in this life.
  bool bad_disk = false;                         // Lost or rolled back, and not yet recovered.
  bool rotten = false;  // A flipped bit or a lost stripe is not yet made good.

  // A crash in the middle of a step: after `fuse` more effects the disk is frozen in `last_disk`
  // and nothing more is sent. The process is taken down when the step returns.
  std::optional<std::uint32_t> fuse;
  std::optional<Disk> last_disk;
  std::function<void()> on_blown;
};

struct Region {
  HostId holder = 0;         // The host that is started again when it is down.
  bool changing = false;     // A takeover has begun, and the holder isn't yet the only voter.
  std::uint64_t newest = 0;  // The highest epoch that any of its heads has saved.
  // For each set of voters, the highest tenure of a disk that has voted.
  std::map<std::uint64_t, std::uint64_t> voted_under;
  double bytes_per_s = 0;  // Its link's, each way.
  // When each stripe's share of the link has taken in all that is on its way.
  std::array<Instant, kMostStripes> received_at;
  std::vector<double> shares;  // Of the link, as the head deals them. If empty, they stay equal.
  bool drained = false;        // As the operator wants it. Every hub is asked until it is so.
  bool freezes = false;        // The drain is to be a freeze.
};

struct Shape {
  bool striped = false;
  bool spares = false;
  bool rot = false;       // Any number of disks may be damaged, while each record has a good copy.
  bool uneven = false;    // Up to 32 regions, whose links and rounds are far apart.
  bool vouching = false;  // With spares: an operator vouches for heads in the middle of takeovers.
  bool copies = false;    // With spares: most of them start from a copy of the stripe.
  bool voters = false;    // An operator keeps replacing the voters.
  std::size_t regions = 0;    // Drawn if zero.
  std::size_t replicas = 0;   // The first regions. Drawn if zero.
  std::uint32_t stripes = 1;  // Unless `striped` draws them.
};

// One direction between two machines.
struct Link {
  Duration delay{};
  Instant cut_until;
  Instant stalled_until;  // What is sent till then arrives afterwards.
};

struct Weather {
  double loss = 0;
  double doubling = 0;
  double lateness = 0;  // The chance that a message takes seconds.
  double store_errors = 0;
  double flips = 0;  // The chance that a bit flips in a job that reads or writes the model.
  bool workers_survive = false;  // The end of their head.
  double misrouting = 0;         // The chance that one of two hosts of a region misses a message.
};

// Thrown by World::Require.
struct Violation {
  std::string what;
};

class World {
 public:
  World(std::uint64_t seed, Shape shape, bool trace);

  [[nodiscard]] Instant now() const { return now_; }
  [[nodiscard]] double elapsed_s() const;
  [[nodiscard]] RegionId regions() const { return static_cast<RegionId>(regions_.size()); }
  [[nodiscard]] HostId hosts() const { return static_cast<HostId>(machines_.size()); }
  [[nodiscard]] bool uneven() const { return uneven_; }
  [[nodiscard]] bool spares() const { return hosts() > regions(); }
  // Whether no disk is ever lost or damaged. Then any number of takeovers may be under way.
  [[nodiscard]] bool sound_disks() const { return sound_disks_; }
  void RiskDisks() { sound_disks_ = false; }
  [[nodiscard]] std::uint64_t chosen_size() const { return chosen_size_; }
  [[nodiscard]] bool begun() const { return chosen_size_ > 0; }
  // As a head would know it that hears all of its region's machines.
  [[nodiscard]] proto::Machines MachinesOf(RegionId region) const;
  [[nodiscard]] bool copies() const { return copies_; }
  [[nodiscard]] bool vouching() const { return vouching_; }
  // Of the ledger. They are short, so that hubs start from snapshots and skip to them.
  [[nodiscard]] std::uint64_t chapter_entries() const { return chapter_entries_; }
  [[nodiscard]] bool rot() const { return rot_; }
  [[nodiscard]] RegionId RegionOf(HostId host) const { return host % regions(); }
  [[nodiscard]] std::vector<HostId> HostsOf(RegionId region) const;
  // As in AgreementConfig.
  [[nodiscard]] std::optional<MachineId> MachineOf(HostId host) const;
  Region& region(RegionId region) { return regions_[region]; }
  Machine& holder(RegionId region) { return machines_[regions_[region].holder]; }
  // Whether the region counts against r.
  [[nodiscard]] bool Impaired(RegionId region);
  [[nodiscard]] std::uint32_t stripes() const { return stripes_; }
  [[nodiscard]] const paxos::Quorum& quorum() const { return quorum_; }
  [[nodiscard]] bool voters_change() const { return voters_change_; }
  // All that there have been. The last is quorum()'s.
  [[nodiscard]] const std::vector<Voters>& voter_sets() const { return voter_sets_; }
  // Call with each manifest that is chosen.
  void Follow(const Ledger& chosen);
  // Whether a change of voters has a vote, and its index is undecided.
  [[nodiscard]] bool change_is_open() const { return change_voted_at_ > chosen_size_; }
  void OnVoteForChange(std::uint64_t index) {
    change_voted_at_ = std::max(change_voted_at_, index);
  }
  // Of the newest manifest. They differ from quorum() if that changed the voters.
  [[nodiscard]] const Voters& choosers() const;
  // Of the host's disk, after that many changes. The machine that a change names has at least 1.
  [[nodiscard]] std::uint64_t TenureOf(HostId host, std::uint64_t changes) const;
  [[nodiscard]] std::uint64_t TenureOf(HostId host) const {
    return TenureOf(host, seatings_.back().changes());
  }
  [[nodiscard]] bool tracing() const { return trace_; }
  Random& random() { return random_; }
  Weather& weather() { return weather_; }
  Machine& machine(HostId host) { return machines_[host]; }
  Link& link(HostId from, HostId to) { return links_[from * hosts() + to]; }

  void After(Duration delay, std::function<void()> event);
  // Runs `action` on the host's present process, unless it has died by then.
  void AfterOn(HostId host, Duration delay, Action action);
  // Returns whether `done` came true, which is asked twice in a virtual second.
  bool RunUntil(Duration limit, const std::function<bool()>& done);

  // `on_step` is called after each step of a process that survived it.
  void set_on_step(std::function<void(HostId)> on_step) { on_step_ = std::move(on_step); }
  // `on_death` is called after each other step, with the disk as that step has left it.
  void set_on_death(std::function<void(HostId)> on_death) { on_death_ = std::move(on_death); }
  void Start(HostId host, std::unique_ptr<Process> process);
  void Kill(HostId host);
  // Runs `arrival` on whichever processes `to` then has: never, once or twice on each.
  using Arrival = std::function<void(HostId, Process&)>;
  void Transmit(HostId from, RegionId to, const Arrival& arrival);
  // Call before each write or send. Returns whether the process is still alive.
  bool Effect(HostId host);
  [[nodiscard]] bool alive(HostId host) const { return !machines_[host].last_disk; }

  void Trace(HostId host, const std::string& text) const;
  static void Require(bool condition, const char* what);

 private:
  struct Event {
    Instant at;
    std::uint64_t order = 0;
    std::function<void()> run;
  };

  void Step(HostId host, std::optional<std::uint64_t> life, const Action& action);
  void Carry(HostId from, HostId to, Action arrival);
  void KeepTicking(HostId host);

  Random random_;
  std::uint64_t chapter_entries_;
  bool trace_;
  bool uneven_;
  std::uint32_t stripes_;
  std::vector<Region> regions_;
  std::vector<Machine> machines_;
  bool sound_disks_;
  bool rot_;
  bool vouching_;
  bool copies_;
  bool voters_change_;
  paxos::Quorum quorum_;
  std::vector<Voters> voter_sets_{Voters::Of(quorum_.replicas())};
  std::vector<Seating> seatings_{1};
  std::uint64_t chosen_size_ = 0;
  std::uint64_t change_voted_at_ = 0;
  std::vector<Link> links_;
  Weather weather_;
  Instant now_;
  std::vector<Event> events_;  // A heap.
  std::uint64_t next_order_ = 0;
  std::function<void(HostId)> on_step_;
  std::function<void(HostId)> on_death_;
};

// A machine's Journal.
class SimJournal : public Journal {
 public:
  SimJournal(World& world, HostId host);

  [[nodiscard]] JournalContents Contents() const;
  void AppendManifests(std::span<const std::string> manifests) override;
  void SaveAcceptor(const std::string& record, bool recovered) override;
  Status SaveChapter(std::uint64_t chapter, std::span<const std::string> entries) override;
  Status SaveSnapshot(const LedgerSnapshot& snapshot) override;
  void NoteShown(const Version& version) override;
  JournalDamage Scrub() override;
  void Mend(const LedgerEntries& entries) override;

 private:
  World& world_;
  HostId host_;
  std::uint64_t
      size_;  // Of the process's ledger, which damage may have left shorter than the disk's.
};

}  // namespace headwater::sim
