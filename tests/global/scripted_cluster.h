// A cluster of Agreements that a test steers by hand, and a transcript of what they do.
#pragma once

#include <algorithm>
#include <deque>
#include <functional>
#include <memory>
#include <numeric>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "agreement/agreement.h"
#include "base/convert.h"

namespace headwater {

class ScriptedCluster {
 public:
  using Message = proto::AgreementMessage;
  static constexpr Duration kTick = std::chrono::milliseconds(50);

  class Hub : public Journal, public AgreementHost {
   public:
    Hub(ScriptedCluster& cluster, RegionId self) : cluster_(cluster), self_(self) {}

    void AppendManifests(std::span<const std::string> manifests) override {
      disk.manifests.insert(disk.manifests.end(), manifests.begin(), manifests.end());
      Note("fsyncs its ledger");
      Wait(3);
    }
    void SaveAcceptor(const std::string& record, bool recovered) override {
      if (recovered) trusted_record = record;
      disk.acceptor = record;
      if (loses_base_in_a_write) holds_base = false;
      Note("fsyncs its record");
      Wait(2);
    }
    Status SaveChapter(std::uint64_t /*chapter*/,
                       std::span<const std::string> /*entries*/) override {
      return {};
    }
    Status SaveSnapshot(const LedgerSnapshot& /*snapshot*/) override { return {}; }
    void NoteShown(const Version& /*version*/) override {}
    JournalDamage Scrub() override {
      return {.entries = std::exchange(rotten, {}), .regained = std::exchange(regained, {})};
    }
    void Mend(const LedgerEntries& entries) override {
      mended.insert(entries.begin(), entries.end());
    }
    void Send(RegionId to, const Message& message) override { cluster_.Post(self_, to, message); }
    void SendBulk(RegionId to, const Message& message) override {
      ++cluster_.bulk_messages;
      Send(to, message);
    }
    bool Holds(const proto::Manifest* next) override {
      return holds_base && (next == nullptr || !lacks.contains(NameOf(*next)));
    }
    void OnChosen(const proto::Manifest& manifest) override {
      Note("learns " + std::to_string(NameOf(manifest)));
    }
    bool AwaitWitnesses() override { return has_witnesses = witnesses_answer; }
    [[nodiscard]] bool HasWitnesses() const override { return has_witnesses || witnesses_answer; }
    [[nodiscard]] proto::Machines Machines() const override { return machines; }
    [[nodiscard]] bool Removed(RegionId id) const override { return cluster_.removed.contains(id); }

    proto::Machines machines;
    JournalContents disk;
    std::unique_ptr<Agreement> agreement;  // Null while it is down.
    std::vector<std::uint64_t> rotten;     // The entries that the next scrub finds.
    std::vector<std::string> regained;     // And those that it can read again.
    LedgerEntries mended;
    std::string trusted_record;  // The last one that even a new disk would give back.
    Duration fsync{};            // How long one takes. The hub does nothing else meanwhile.
    Instant busy_until;
    bool witnesses_answer = true;
    bool has_witnesses = true;  // As of the last wait.
    bool holds_base = true;
    bool loses_base_in_a_write = false;
    std::set<std::uint64_t> lacks;  // The manifests whose payloads it can't get.

   private:
    void Wait(int fsyncs) { busy_until = std::max(busy_until, cluster_.now_) + fsyncs * fsync; }
    void Note(const std::string& text) {
      cluster_.transcript_ += std::to_string(self_) + " " + text + "\n";
    }

    ScriptedCluster& cluster_;
    RegionId self_;
  };

  // The first `replicas` of the regions vote. None is started yet.
  ScriptedCluster(RegionId regions, RegionId replicas) : replicas_(replicas) {
    std::iota(replicas_.begin(), replicas_.end(), 0);
    for (RegionId region = 0; region < regions; ++region) hubs_.emplace_back(*this, region);
  }

  static std::uint64_t NameOf(const proto::Manifest& manifest) {
    return manifest.payload().name().low();
  }

  Hub& hub(RegionId region) { return hubs_[region]; }
  Agreement& operator[](RegionId region) { return *hubs_[region].agreement; }
  [[nodiscard]] Instant now() const { return now_; }

  void Start(RegionId region, DiskTrust trust, std::optional<MachineId> machine = std::nullopt) {
    Hub& started = hub(region);
    if (trust == DiskTrust::kNone || trust == DiskTrust::kFormatted) started.disk = {};
    started.disk.trust = trust;
    const AgreementConfig config{region, static_cast<RegionId>(hubs_.size()), replicas_, ++starts_,
                                 machine};
    started.agreement = std::make_unique<Agreement>(config, started.disk, started, started, now_);
  }
  void Stop(RegionId region) { hub(region).agreement.reset(); }

  // Formats and starts every hub, and runs until hub 0 leads and all have recovered.
  void Boot() {
    for (RegionId region = 0; region < hubs_.size(); ++region) Start(region, DiskTrust::kFormatted);
    Run(4);
    TakeTranscript();
  }

  // Proposes the next version, with a payload of this name.
  void Propose(RegionId leader, std::uint64_t name) {
    const std::optional<std::uint64_t> version = (*this)[leader].ledger().version();
    proto::Manifest manifest;
    manifest.mutable_payload()->mutable_name()->set_low(name);
    manifest.set_version(version ? *version + 1 : 0);
    if (!version) *manifest.mutable_model() = ToProto(std::vector<TensorSpec>{{"w", {128}}});
    (*this)[leader].Propose(manifest, now_);
  }

  // Has the leader that `asked` follows propose that `region` gains its vote, or loses it.
  void Toggle(RegionId region, RegionId asked) {
    Agreement& leader = (*this)[(*this)[asked].leader().value()];
    const Seating& seating = leader.ledger().seating();
    const Voters voters = seating.changes() == 0 ? Voters::Of(replicas_) : seating.voters();
    leader.Propose(leader.ChangeTo(voters.Toggled(region), {}), now_);
  }

  // The names in a hub's ledger.
  std::vector<std::uint64_t> Names(RegionId region) {
    std::vector<std::uint64_t> names;
    const Ledger& ledger = (*this)[region].ledger();
    for (std::uint64_t index = 1; index <= ledger.size(); ++index) {
      names.push_back(NameOf(ledger.at(index)));
    }
    return names;
  }

  void Run(double seconds) {
    for (const Instant end = now_ + FromSeconds(seconds); now_ < end;) {
      now_ += kTick;
      const auto readable = [this](const Letter& letter) {
        return std::max(letter.due, hub(letter.to).busy_until) <= now_;
      };
      for (auto next = std::ranges::find_if(in_flight_, readable); next != in_flight_.end();
           next = std::ranges::find_if(in_flight_, readable)) {
        const Letter letter = std::move(*next);
        in_flight_.erase(next);
        Agreement* receiver = hub(letter.to).agreement.get();
        if (receiver != nullptr) receiver->OnMessage(letter.from, letter.message, now_);
      }
      for (Hub& each : hubs_) {
        if (each.agreement && each.busy_until <= now_) each.agreement->OnTick(now_);
      }
    }
  }

  // All that has happened since the last call, but for heartbeats and their plain answers.
  std::string TakeTranscript() { return std::exchange(transcript_, "\n"); }

  std::set<RegionId> removed;
  int bulk_messages = 0;
  Duration delay = std::chrono::milliseconds(100);
  // Sees every message, and returns whether it is lost.
  std::function<bool(RegionId from, RegionId to, const Message&)> loses;

 private:
  struct Letter {
    Instant due;
    RegionId from;
    RegionId to;
    Message message;
  };

  void Post(RegionId from, RegionId to, const Message& message) {
    if (loses && loses(from, to, message)) return;
    in_flight_.push_back({std::max(now_, hub(from).busy_until) + delay, from, to, message});
    const bool vote =
        message.ack().voted() && message.ack().offered_index() > message.ledger_size();
    if (message.has_heartbeat() || (message.has_ack() && !vote)) return;
    const std::string kind = Message::descriptor()->FindFieldByNumber(message.body_case())->name();
    transcript_ += std::to_string(from) + " > " + std::to_string(to) + " " + kind + "\n";
  }

  std::vector<RegionId> replicas_;
  std::deque<Hub> hubs_;
  std::deque<Letter> in_flight_;
  Instant now_{std::chrono::hours(1)};
  std::uint64_t starts_ = 0;
  std::string transcript_ = "\n";
};

}  // namespace headwater
