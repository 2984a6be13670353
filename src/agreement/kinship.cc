#include "agreement/kinship.h"

#include <algorithm>

#include "base/digest.h"

namespace headwater::paxos {

std::optional<bool> Kinship::Had(std::uint64_t size, std::uint64_t head) const {
  const Ledger& ledger = acceptor_.ledger();
  if (size == 0) return true;
  if (size > ledger.size()) return std::nullopt;
  if (size == ledger.size()) return ledger.head().low == head;
  const Result<std::string> manifest = ledger.ReadBytes(size);
  if (!manifest.ok()) return std::nullopt;
  return DigestOf(AsBytes(*manifest)).low == head;
}

// Only the longer of two ledgers can see a fork after the first entry. The shorter one is told.
bool Kinship::Admit(RegionId from, const Message& message) {
  if (message.has_disown()) {
    // It may answer an earlier process, which had another disk.
    const Message::Disown& disown = message.disown();
    if (Had(disown.ledger_size(), disown.head()).value_or(false)) strangers_.insert(from);
    return false;
  }
  const std::uint64_t origin = acceptor_.ledger().origin().low;
  const bool other_origin = origin != 0 && message.origin() != 0 && message.origin() != origin;
  const std::optional<bool> had = other_origin ? false : Had(message.ledger_size(), message.head());
  if (had == true) strangers_.erase(from);
  if (had != false) return true;
  strangers_.insert(from);
  Message reply;
  reply.mutable_disown()->set_ledger_size(message.ledger_size());
  reply.mutable_disown()->set_head(message.head());
  acceptor_.Send(from, reply);
  return false;
}

bool Kinship::outvoted() const {
  const Quorum& quorum = acceptor_.quorum();
  return std::ranges::count_if(quorum.replicas(), [this](RegionId replica) {
           return strangers_.contains(replica);
         }) >= quorum.majority();
}

}  // namespace headwater::paxos
