// How a hub learns that its ledger is up to date: it names a round to the leader, and the leader
// answers with its ledger's size once a majority has acknowledged a later pulse. So that size
// covers all that was chosen before the round began. The first round begins with the process.
#pragma once

#include <cstdint>

namespace headwater::paxos {

class Confirmations {
 public:
  // `salt` is odd, and differs between processes.
  explicit Confirmations(std::uint64_t salt) : salt_(salt) {}

  // Returns a round that begins after this call. Calls share it while an earlier one is under way.
  std::uint64_t Ask() {
    wanted_ = begun_ + 1;
    BeginWanted();
    return wanted_;
  }

  void OnConfirmed(std::uint64_t name, std::uint64_t leaders_size) {
    if (name == 0 || name != open()) return;
    answered_ = begun_;
    leaders_size_ = leaders_size;
    BeginWanted();
  }

  // The name of the round that is under way, or zero.
  [[nodiscard]] std::uint64_t open() const { return answered_ < begun_ ? salt_ + 2 * begun_ : 0; }
  // Whether a ledger of this size holds all that was chosen before that round began.
  [[nodiscard]] bool Covers(std::uint64_t round, std::uint64_t ledger_size) const {
    return answered_ >= round && ledger_size >= leaders_size_;
  }

  static constexpr std::uint64_t kFirstRound = 1;

 private:
  void BeginWanted() {
    if (answered_ == begun_) begun_ = wanted_;
  }

  std::uint64_t salt_;
  std::uint64_t wanted_ = kFirstRound;
  std::uint64_t begun_ = kFirstRound;
  std::uint64_t answered_ = 0;
  std::uint64_t leaders_size_ = 0;
};

}  // namespace headwater::paxos
