#include "agreement/ledger_server.h"

#include <algorithm>

namespace headwater::paxos {
namespace {

void ServeManifests(Acceptor& acceptor, RegionId to, const Message::Fetch& fetch) {
  const Ledger& ledger = acceptor.ledger();
  Message message;
  Message::Entries& entries = *message.mutable_entries();
  const std::size_t most = std::clamp(fetch.most_bytes(), kBatchBytes, kMostBatchBytes);
  std::size_t bytes = 0;
  for (LedgerIndex index = fetch.first_index(); index != 0 && bytes < most; ++index) {
    if (fetch.count() != 0 && index - fetch.first_index() == fetch.count()) break;
    const auto salvaged = acceptor.salvaged().find(index);
    if (index > ledger.size() && salvaged == acceptor.salvaged().end()) break;
    const Result<std::string> stored =
        index <= ledger.size() ? ledger.ReadBytes(index) : salvaged->second;
    if (!stored.ok()) break;  // The peer turns to another hub for this one.
    bytes += stored->size();
    entries.add_manifests(*stored);
  }
  if (bytes == 0 && fetch.count() != 0 && acceptor.voted().index() == fetch.first_index())
    entries.set_vote(acceptor.record().accepted().manifest());
  // The peer may ask again before a large entry is through, and only bulk is then not sent again.
  const bool has_large_entry = bytes > 0 && entries.manifests().rbegin()->size() > kBatchBytes;
  if (has_large_entry || std::min(bytes, most) > kBatchBytes) return acceptor.SendBulk(to, message);
  if (bytes > 0 || !entries.vote().empty()) acceptor.Send(to, message);
}

void ServeStored(Acceptor& acceptor, RegionId to, const Message::Fetch& fetch) {
  const Ledger& ledger = acceptor.ledger();
  Message message;
  Message::Entries& entries = *message.mutable_entries();
  entries.set_stored_from(fetch.first_index());
  LedgerIndex index = fetch.first_index();
  for (std::uint64_t left = std::min(fetch.count(), ledger.chapter_entries());
       left > 0 && index != 0; --left, ++index) {
    std::string& entry = *entries.add_stored();
    if (acceptor.salvaged().contains(index)) entry = acceptor.salvaged().at(index);
    if (index > ledger.size()) continue;
    if (Result<std::string> stored = ledger.ReadBytes(index); stored.ok())
      entry = *std::move(stored);
  }
  acceptor.SendBulk(to, message);
}

// The asker can't check a snapshot against its own ledger. Kinship has done so for it, unless that
// entry is unreadable here.
bool MayServeSnapshot(const Ledger& ledger, const Message& request) {
  return request.fetch().snapshot() &&
         request.ledger_size() + ledger.chapter_entries() <= ledger.snapshot().index &&
         (request.ledger_size() == 0 || ledger.ReadBytes(request.ledger_size()).ok());
}

}  // namespace

void ServeLedger(Acceptor& acceptor, RegionId to, const Message& request) {
  if (request.fetch().stored()) return ServeStored(acceptor, to, request.fetch());
  if (!MayServeSnapshot(acceptor.ledger(), request))
    return ServeManifests(acceptor, to, request.fetch());
  Message message;
  message.mutable_entries()->set_snapshot(acceptor.ledger().snapshot().bytes);
  message.mutable_entries()->set_after(request.head());
  acceptor.SendBulk(to, message);
}

}  // namespace headwater::paxos
