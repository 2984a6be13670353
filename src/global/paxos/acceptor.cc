#include "global/paxos/acceptor.h"

#include <algorithm>
#include <deque>

#include "base/check.h"
#include "base/convert.h"

namespace headwater::paxos {

Acceptor::Acceptor(const AgreementConfig& config, const JournalContents& contents, Journal& journal,
                   AgreementHost& host)
    : self_(config.self),
      regions_(config.regions),
      quorum_(config.replicas),
      rank_(quorum_.RankOf(config.self)),
      journal_(journal),
      host_(host),
      random_(config.seed) {
  Load(contents);
}

void Acceptor::Load(const JournalContents& contents) {
  HW_CHECK(ledger_.Load(contents.manifests, contents.read_back).ok());
  salvaged_ = contents.salvaged;
  if (contents.trust == DiskTrust::kNone || !record_.ParseFromString(contents.acceptor)) {
    record_.Clear();
    record_.set_blank(true);
  }
  // Entries that were only learned bind no promise, but they may have been shown.
  const std::uint64_t former_size = std::max(contents.fsynced_entries, record_.ledger_size());
  if (former_size > ledger_.size()) {
    record_.set_doubtful_index(std::max(record_.doubtful_index(), former_size));
  }
  if (contents.trust != DiskTrust::kCurrent) record_.set_recovered(false);
  record_.mutable_crash_vector()->Resize(static_cast<int>(quorum_.size()), 0);
}

Rank Acceptor::rank() const {
  HW_CHECK(rank_.has_value());
  return *rank_;
}

void Acceptor::Stamp(Message& message) const {
  message.set_ledger_size(ledger_.size());
  message.set_origin(ledger_.origin().low);
  message.set_head(ledger_.head().low);
  message.set_promised(record_.promised());
  message.set_incarnation(record_.incarnation());
  *message.mutable_crash_vector() = record_.crash_vector();
  *message.mutable_tenures() = record_.tenures();
}

void Acceptor::Send(RegionId to, Message& message) {
  Stamp(message);
  host_.Send(to, message);
}

void Acceptor::SendToReplicas(Message& message) {
  for (const RegionId replica : quorum_.replicas()) {
    if (replica != self_) Send(replica, message);
  }
}

void Acceptor::Observe(const Message& message) {
  for (int rank = 0; rank < record_.crash_vector_size(); ++rank) {
    if (message.crash_vector(rank) > record_.crash_vector(rank)) {
      Edit().set_crash_vector(rank, message.crash_vector(rank));
    }
  }
  for (int rank = 0; rank < message.tenures_size(); ++rank)
    RaiseTenure(rank, message.tenures(rank));
}

std::uint64_t Acceptor::newest_tenure(Rank rank) const {
  const auto index = static_cast<int>(rank);
  return index < record_.tenures_size() ? record_.tenures(index) : 0;
}

void Acceptor::RaiseTenure(Rank rank, std::uint64_t tenure) {
  if (tenure <= newest_tenure(rank)) return;
  Edit().mutable_tenures()->Resize(static_cast<int>(quorum_.size()), 0);
  Edit().set_tenures(static_cast<int>(rank), tenure);
}

std::uint64_t Acceptor::newest_incarnation(Rank rank) const {
  return record_.crash_vector(static_cast<int>(rank));
}

bool Acceptor::Superseded(Rank rank, std::uint64_t incarnation) const {
  return incarnation < newest_incarnation(rank);
}

const proto::Proposal* Acceptor::open_vote() const {
  const bool open = record_.accepted().manifest().index() == ledger_.size() + 1;
  return open ? &record_.accepted() : nullptr;
}

Report Acceptor::OwnReport() const {
  const proto::Proposal* vote = open_vote();
  return {rank(), record_.incarnation(), ledger_.size(),
          vote != nullptr ? *vote : proto::Proposal()};
}

std::vector<Report> Acceptor::Usable(std::vector<Report> reports) const {
  std::erase_if(reports, [&](const Report& report) {
    return Superseded(report.rank, report.incarnation) || report.ledger_size > ledger_.size();
  });
  for (Report& report : reports) {
    if (report.accepted.manifest().index() <= ledger_.size()) report.accepted.Clear();
  }
  std::erase_if(reports, [&](const Report& report) {
    return report.accepted.ballot() != 0 && !ledger_.Admits(report.accepted.manifest()).ok();
  });
  std::ranges::sort(reports, {}, [](const Report& report) {
    return std::pair(report.accepted.ballot(), report.rank);
  });
  return reports;
}

proto::AcceptorRecord& Acceptor::Edit() {
  unsaved_ = true;
  return record_;
}

void Acceptor::Promise(std::uint64_t ballot) {
  if (ballot > record_.promised()) Edit().set_promised(ballot);
}

void Acceptor::Accept(const proto::Proposal& proposal) {
  Promise(proposal.ballot());
  const proto::Proposal* vote = open_vote();
  if (vote == nullptr || vote->ballot() != proposal.ballot()) *Edit().mutable_accepted() = proposal;
}

void Acceptor::Save() {
  if (unsaved_) Write(record_.recovered());
}

void Acceptor::SaveTenure(std::uint64_t tenure) {
  RaiseTenure(rank(), tenure);
  record_.set_tenure(tenure);
  record_.set_blank(false);
  Write(/*whole=*/true);
}

void Acceptor::Write(bool whole) {
  HW_CHECK(!mending());
  if (open_vote() == nullptr) record_.clear_accepted();
  record_.set_ledger_size(ledger_.size());
  *record_.mutable_ledger_head() = ToProto(ledger_.head());
  journal_.SaveAcceptor(record_.SerializeAsString(), whole);
  unsaved_ = false;
}

void Acceptor::Learn(const Manifests& manifests) {
  LedgerTip tip = ledger_.tip();
  std::vector<const proto::Manifest*> fresh;
  std::vector<std::string> stored;
  const auto follows = [&](const proto::Manifest& manifest) {
    Result<LedgerTip> next = tip.After(manifest);
    if (!next.ok()) return false;
    tip = *std::move(next);
    fresh.push_back(&manifest);
    stored.push_back(manifest.SerializeAsString());
    return true;
  };
  for (const proto::Manifest& manifest : manifests) {
    if (manifest.index() > tip.size && !follows(manifest)) break;
  }
  if (fresh.empty()) return;
  std::deque<proto::Manifest> own;
  while (salvaged_.contains(tip.size + 1) &&
         own.emplace_back().ParseFromString(salvaged_.at(tip.size + 1)) && follows(own.back())) {
  }
  salvaged_.erase(salvaged_.begin(), salvaged_.upper_bound(tip.size));
  journal_.AppendManifests(stored);
  for (const proto::Manifest* manifest : fresh) {
    ledger_.Append(*manifest);
    host_.OnChosen(*manifest);
  }
}

}  // namespace headwater::paxos
