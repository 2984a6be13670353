// What every region holds. An empty or old disk doesn't know who votes now, so the voters that it
// knows of can't tell that the run is new, or has gone no further. Nor can silence, however long.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "agreement/acceptor.h"

namespace headwater::paxos {

class RollCall {
 public:
  enum class Question {
    kIsRunNew,  // Any machine's copy says no.
    kHowFar,    // Has the run gone? A head knows, unless its disk is empty or a spare's copy.
  };

  explicit RollCall(const Acceptor& acceptor) : acceptor_(acceptor) {}

  void BeginRound();
  // Requires a testimony of this round.
  void OnAnswer(RegionId from, const Message& message);

  [[nodiscard]] bool Heard(RegionId region) const { return answers_.contains(region); }
  // Names the hubs and machines that have yet to answer.
  [[nodiscard]] std::vector<std::string> Silent(Question question) const;
  // Whether all who answered were running when the round began. Otherwise what one has lost may
  // have gone to another that had answered already.
  [[nodiscard]] bool simultaneous() const;

  // These three cover this region too.
  [[nodiscard]] std::uint64_t longest_ledger() const;
  // Whether any head has an entry or a vote.
  [[nodiscard]] bool found_run() const;
  // Names the machines that have a part of a run on their disks.
  [[nodiscard]] std::vector<std::string> Holders() const;

 private:
  struct Answer {
    std::uint64_t ledger_size = 0;
    Message::Testimony testimony;
  };

  void AddNames(RegionId region, const google::protobuf::RepeatedField<std::uint32_t>& machines,
                std::vector<std::string>& names) const;

  const Acceptor& acceptor_;
  std::map<RegionId, Answer> answers_;
  std::map<RegionId, std::uint64_t> earlier_;  // The last process that answered before this round.
};

}  // namespace headwater::paxos
