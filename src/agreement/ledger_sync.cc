#include "agreement/ledger_sync.h"

#include "agreement/timing.h"
#include "base/convert.h"
#include "config/config.h"

namespace headwater::paxos {

LedgerSync::LedgerSync(Acceptor& acceptor)
    : acceptor_(acceptor), sizes_(kMaxRegions), probed_(acceptor.self()) {}

void LedgerSync::OnMessage(RegionId from, const Message& message) {
  sizes_[from] = message.ledger_size();
  if (message.has_fetch()) Serve(from, message.fetch());
  if (message.has_entries()) Take(from, message.entries());
}

void LedgerSync::Take(RegionId from, const Message::Entries& entries) {
  const std::uint64_t before = acceptor_.ledger().size();
  acceptor_.Learn(entries.manifests());
  // This hub may have been the only one to learn its last entry, which its voters still hold.
  if (acceptor_.mending() &&
      DigestOf(entries.vote()) == FromProto(acceptor_.record().ledger_head())) {
    Manifests chosen;
    *chosen.Add() = entries.vote();
    acceptor_.Learn(chosen);
  }
  if (acceptor_.ledger().size() == before) return;
  asked_.reset();
  // A damaged ledger may be shorter than this one, and yet have its next entry.
  if (acceptor_.mending()) sizes_[from] = UINT64_MAX;
}

void LedgerSync::Advance(bool leaderless, Instant now) {
  if (leaderless && now >= probed_at_ + (acceptor_.mending() ? kHeartbeat : kFetchTimeout)) {
    probed_at_ = now;
    probed_ = (probed_ + 1) % acceptor_.regions();
    if (probed_ != acceptor_.self()) Ask(probed_);
  }
  if (asked_ && now < asked_at_ + kFetchTimeout) return;
  asked_.reset();

  // A random choice, since a peer that can be heard may be unable to hear.
  std::vector<RegionId> ahead;
  for (RegionId peer = 0; peer < sizes_.size(); ++peer) {
    if (sizes_[peer] > acceptor_.ledger().size()) ahead.push_back(peer);
  }
  if (ahead.empty()) return;
  const RegionId peer = ahead[(acceptor_.Random() >> 1U) % ahead.size()];
  asked_ = peer;
  asked_at_ = now;
  Ask(peer);
}

void LedgerSync::Ask(RegionId peer) {
  sizes_[peer] = 0;
  Message message;
  Message::Fetch& fetch = *message.mutable_fetch();
  fetch.set_first_index(acceptor_.ledger().size() + 1);
  const auto salvaged = acceptor_.salvaged().upper_bound(fetch.first_index());
  if (salvaged != acceptor_.salvaged().end()) {
    fetch.set_count(salvaged->first - fetch.first_index());
  } else if (acceptor_.mending()) {
    fetch.set_count(acceptor_.record().ledger_size() - acceptor_.ledger().size());
  }
  acceptor_.Send(peer, message);
}

void LedgerSync::Serve(RegionId to, const Message::Fetch& fetch) {
  const Ledger& ledger = acceptor_.ledger();
  Message message;
  Message::Entries& entries = *message.mutable_entries();
  std::size_t bytes = 0;
  for (LedgerIndex index = fetch.first_index(); index != 0 && bytes < kBatchBytes; ++index) {
    if (fetch.count() != 0 && index - fetch.first_index() == fetch.count()) break;
    const auto salvaged = acceptor_.salvaged().find(index);
    if (index > ledger.size() && salvaged == acceptor_.salvaged().end()) break;
    const Result<std::string> stored =
        index <= ledger.size() ? ledger.ReadBytes(index) : salvaged->second;
    if (!stored.ok()) break;  // The peer turns to another hub for this one.
    bytes += stored->size();
    entries.add_manifests()->ParseFromString(*stored);
  }
  const proto::Manifest& vote = acceptor_.record().accepted().manifest();
  if (bytes == 0 && fetch.count() != 0 && vote.index() == fetch.first_index())
    *entries.mutable_vote() = vote;
  if (bytes > 0 || entries.has_vote()) acceptor_.Send(to, message);
}

}  // namespace headwater::paxos
