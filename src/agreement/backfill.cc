#include "agreement/backfill.h"

#include <algorithm>

#include "agreement/timing.h"

namespace headwater::paxos {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kLeastWindow = 32;
constexpr std::uint64_t kMostWindow = 32 * kChapterEntries;
// The window grows until answers wait this long, on the link or for either disk.
constexpr Duration kMostQueued = 200ms;
constexpr Duration kShortestPatience = 2s;
constexpr Duration kLongestPatience = 16s;

}  // namespace

Backfill::Backfill(Acceptor& acceptor)
    : acceptor_(acceptor),
      peer_(acceptor.self()),
      window_(kLeastWindow),
      patience_(kShortestPatience) {
  TurnToNextPeer();
}

void Backfill::Hurry(std::uint64_t chapter) {
  if (acceptor_.ledger().lacked_chapters().contains(chapter)) urgent_.insert(chapter);
}

void Backfill::OnEntries(RegionId from, const Message::Entries& entries, Instant now) {
  if (!entries.snapshot().empty()) peer_ = from;
  if (entries.stored_from() == 0) return;
  const auto request =
      from == peer_ ? requests_.extract(entries.stored_from()) : decltype(requests_)::node_type();
  if (request) {
    Pace(request.mapped(), now);
  } else {
    patience_ = std::min(2 * patience_, kLongestPatience);  // That peer was slow, and not gone.
  }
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

void Backfill::Pace(const Request& answered, Instant now) {
  const Duration took = now - answered.sent_at;
  quickest_ = std::min(quickest_, took);
  window_ = took < quickest_ + kMostQueued ? window_ + answered.count
                                           : window_ - std::min(window_, answered.count) / 2;
  window_ = std::clamp(window_, kLeastWindow, kMostWindow);
  patience_ = std::clamp(4 * took, kShortestPatience, kLongestPatience);
}

void Backfill::Finish(std::uint64_t chapter, Instant now) {
  Draft& draft = drafts_.at(chapter);
  if (std::ranges::count(draft.entries, "") > 0) return;
  const Status filled = acceptor_.Fill(chapter, draft.entries);
  if (filled.ok()) {
    drafts_.erase(chapter);
    urgent_.erase(chapter);
    return;
  }
  ask_at_ = now + kFetchTimeout;
  if (filled.error().code == ErrorCode::kInvalid) std::ranges::fill(draft.entries, "");
}

void Backfill::TurnToNextPeer() {
  peer_ = (peer_ + 1) % acceptor_.regions();
  if (peer_ == acceptor_.self()) peer_ = (peer_ + 1) % acceptor_.regions();
  requests_.clear();
  for (auto& [chapter, draft] : drafts_) draft.asked_up_to = 0;
  window_ = kLeastWindow;
  quickest_ = Duration::max();
}

void Backfill::Advance(Instant now) {
  const std::set<std::uint64_t>& lacked = acceptor_.ledger().lacked_chapters();
  if (lacked.empty() || now < ask_at_) return;
  if (std::ranges::any_of(requests_,
                          [&](const auto& each) { return now > each.second.sent_at + patience_; }))
    TurnToNextPeer();
  has_link_ = has_link_ || (acceptor_.host().Informed() && acceptor_.Holds(nullptr));
  std::vector<std::uint64_t> chapters(urgent_.rbegin(), urgent_.rend());
  if (has_link_) chapters.insert(chapters.end(), lacked.rbegin(), lacked.rend());
  for (const std::uint64_t chapter : chapters) {
    if (lacked.contains(chapter) && !Pursue(chapter, now)) return;
  }
  if (!requests_.empty() || drafts_.empty()) return;
  // This peer has given all that it has.
  TurnToNextPeer();
  ask_at_ = now + kHeartbeat;
}

bool Backfill::Pursue(std::uint64_t chapter, Instant now) {
  std::uint64_t on_the_way = 0;
  for (const auto& [first, request] : requests_) on_the_way += request.count;
  if (on_the_way >= window_) return false;
  // A request for less would cost a message and gain little.
  const std::uint64_t most = std::max(window_ - on_the_way, window_ / 4);
  if (!drafts_.contains(chapter))
    drafts_[chapter].entries = acceptor_.ledger().ReadChapter(chapter);
  if (drafts_.at(chapter).asked_up_to == 0) Finish(chapter, now);
  if (now < ask_at_) return false;
  if (!drafts_.contains(chapter)) return true;
  auto& [entries, place] = drafts_.at(chapter);
  while (on_the_way < window_) {
    while (place < entries.size() && !entries[place].empty()) ++place;
    if (place == entries.size()) return true;
    const std::uint64_t first = chapter * entries.size() + place + 1;
    Request& request = requests_[first] = {.sent_at = now};
    for (; place < entries.size() && entries[place].empty() && request.count < most; ++place)
      ++request.count;
    on_the_way += request.count;
    Message message;
    message.mutable_fetch()->set_first_index(first);
    message.mutable_fetch()->set_count(request.count);
    message.mutable_fetch()->set_stored(true);
    if (peer_ != acceptor_.self()) acceptor_.Send(peer_, message);
  }
  return false;
}

}  // namespace headwater::paxos
