#include "agreement/backfill.h"

#include <algorithm>

namespace headwater::paxos {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kLeastWindow = 32;
constexpr std::uint64_t kMostWindow = 16 * kChapterEntries;
// A window grows until answers wait this long, for the link's credit or for either disk.
constexpr Duration kMostQueued = 500ms;
// No request is withdrawn. So asking another peer sooner would fill a slow link with copies.
constexpr Duration kPatience = 16s;
constexpr Duration kTimeToWork = 10s;  // A region may have no sites.
constexpr std::size_t kMostDrafts = 40;

}  // namespace

std::uint64_t Backfill::Source::room() const {
  std::uint64_t on_the_way = 0;
  for (const auto& [first, request] : requests) on_the_way += request.count;
  // A request for less would cost a message and gain little.
  return on_the_way >= window ? 0 : std::max(window - on_the_way, window / 4);
}

void Backfill::Source::Pace(const Request& answered, Instant now) {
  const Duration took = now - answered.sent_at;
  quickest = std::min(quickest, took);
  window = took < quickest + kMostQueued ? window + answered.count
                                         : window - std::min(window, answered.count) / 2;
  window = std::clamp(window, kLeastWindow, kMostWindow);
}

void Backfill::Hurry(std::uint64_t chapter) {
  if (acceptor_.ledger().lacked_chapters().contains(chapter)) urgent_.insert(chapter);
}

void Backfill::OnEntries(RegionId from, const Message::Entries& entries, Instant now) {
  if (entries.stored_from() == 0) return;
  Source& source = sources_.try_emplace(from, Source{.window = kLeastWindow}).first->second;
  if (entries.stored().empty()) return;
  source.answered_at = now;
  if (const auto request = source.requests.extract(entries.stored_from()))
    source.Pace(request.mapped(), now);
  const auto draft = drafts_.find(acceptor_.ledger().ChapterOf(entries.stored_from()));
  if (draft == drafts_.end()) return;
  std::vector<std::string>& all = draft->second.entries;
  std::size_t place = (entries.stored_from() - 1) % all.size();
  for (const std::string& entry : entries.stored()) {
    if (place < all.size() && all[place].empty()) all[place] = entry;
    ++place;
  }
  Finish(draft->first, now);
}

void Backfill::Finish(std::uint64_t chapter, Instant now) {
  const std::vector<std::string>& entries = drafts_.at(chapter).entries;
  if (std::ranges::count(entries, "") > 0) return;
  if (acceptor_.Fill(chapter, entries).ok()) {
    urgent_.erase(chapter);
  } else {
    store_at_ = now + kFetchTimeout;
    sources_.clear();
  }
  drafts_.erase(chapter);
}

// Without a leader, the run may be waiting for this hub's vote.
bool Backfill::MayTakeLink(bool leaderless, Instant now) {
  const AgreementHost& host = acceptor_.host();
  if (!holds_since_ && host.Informed() && acceptor_.Holds(nullptr)) holds_since_ = now;
  const bool works = !host.MaySkip() && acceptor_.ledger().standing(acceptor_.self()).judged > 0;
  return holds_since_ && (leaderless || works || now >= *holds_since_ + kTimeToWork);
}

void Backfill::Advance(bool leaderless, Instant now) {
  const std::set<std::uint64_t>& lacked = acceptor_.ledger().lacked_chapters();
  if (lacked.empty() || now < store_at_) return;
  Probe(now);
  ReleaseDrafts(now);
  has_link_ = has_link_ || MayTakeLink(leaderless, now);
  std::vector<std::uint64_t> chapters(urgent_.rbegin(), urgent_.rend());
  if (has_link_) chapters.insert(chapters.end(), lacked.rbegin(), lacked.rend());
  for (RegionId peer = 0; peer < acceptor_.regions(); ++peer) {
    for (const std::uint64_t chapter : chapters) {
      if (!sources_.contains(peer) || sources_.at(peer).room() == 0) break;
      if (lacked.contains(chapter)) Pursue(peer, chapter, now);
    }
  }
}

// A peer that is down would hold a chapter up, so each must first answer a request for nothing.
void Backfill::Probe(Instant now) {
  std::erase_if(sources_, [&](const auto& source) {
    return std::ranges::any_of(source.second.requests, [&](const auto& request) {
      return now > std::max(request.second.sent_at, source.second.answered_at) + kPatience;
    });
  });
  if (now < probe_at_) return;
  probe_at_ = now + kFetchTimeout;
  for (RegionId peer = 0; peer < acceptor_.regions(); ++peer) {
    if (peer != acceptor_.self() && !sources_.contains(peer)) Ask(peer, 1, 0);
  }
}

void Backfill::ReleaseDrafts(Instant now) {
  for (auto& [chapter, draft] : drafts_) {
    if (!draft.source) continue;
    if (const auto source = sources_.find(*draft.source); source != sources_.end()) {
      const std::uint64_t size = draft.entries.size();
      const auto& requests = source->second.requests;
      if (draft.asked_up_to < size ||
          requests.upper_bound(chapter * size) != requests.upper_bound((chapter + 1) * size)) {
        continue;
      }
      draft.lacked_until[source->first] = now + kFetchTimeout;
    }
    draft.source.reset();
    draft.asked_up_to = 0;
  }
}

void Backfill::Pursue(RegionId peer, std::uint64_t chapter, Instant now) {
  if (!drafts_.contains(chapter)) {
    if (drafts_.size() >= kMostDrafts && !urgent_.contains(chapter)) return;
    drafts_[chapter].entries = acceptor_.ledger().ReadChapter(chapter);
    Finish(chapter, now);
    if (!drafts_.contains(chapter)) return;
  }
  auto& [entries, asked_of, place, lacked_until] = drafts_.at(chapter);
  if (asked_of.value_or(peer) != peer || now < lacked_until[peer]) return;
  // Peers take turns, so that those which lack an entry can't keep out one that has it.
  for (const auto& [other, source] : sources_) {
    if (!asked_of && lacked_until[other] < lacked_until[peer]) return;
  }
  asked_of = peer;
  Source& source = sources_.at(peer);
  for (std::uint64_t room = source.room(); room > 0; room = source.room()) {
    while (place < entries.size() && !entries[place].empty()) ++place;
    if (place == entries.size()) return;
    const std::uint64_t first = chapter * entries.size() + place + 1;
    Request& request = source.requests[first] = {.sent_at = now};
    for (; place < entries.size() && entries[place].empty() && request.count < room; ++place)
      ++request.count;
    Ask(peer, first, request.count);
  }
}

void Backfill::Ask(RegionId peer, std::uint64_t first_index, std::uint64_t count) {
  Message message;
  message.mutable_fetch()->set_first_index(first_index);
  message.mutable_fetch()->set_count(count);
  message.mutable_fetch()->set_stored(true);
  acceptor_.Send(peer, message);
}

}  // namespace headwater::paxos
