#include "region/head/roster.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/digest.h"

namespace headwater::regional {

bool SiteEntry::attached() const {
  return std::ranges::all_of(ranks, [](const auto& rank) { return rank.second.attached; });
}

bool SiteEntry::leaving() const {
  return std::ranges::all_of(ranks, [](const auto& rank) { return rank.second.leaving; });
}

std::vector<ConnectionId> SiteEntry::connections() const {
  std::vector<ConnectionId> all;
  all.reserve(ranks.size());
  for (const auto& [index, rank] : ranks) all.push_back(rank.connection);
  return all;
}

std::uint64_t SiteEntry::crew() const {
  std::vector<std::uint64_t> sessions;
  for (const auto& [index, rank] : ranks) sessions.push_back(rank.hello.session);
  return DigestOf(std::as_bytes(std::span(sessions))).low;
}

std::optional<RegionalLabel> SiteEntry::held() const {
  std::optional<RegionalLabel> newest;
  for (const auto& [index, rank] : ranks) {
    const std::optional<RegionalLabel>& held = rank.hello.held;
    if (!held) return std::nullopt;
    if (!newest || held->version.number > newest->version.number) newest = held;
  }
  return newest;
}

std::optional<Version> SiteEntry::newest_seen() const {
  std::optional<Version> newest;
  for (const auto& [index, rank] : ranks) {
    const std::optional<Version>& seen = rank.hello.newest_seen;
    if (seen && (!newest || seen->number > newest->number)) newest = seen;
  }
  return newest;
}

double SiteEntry::upload_s() const {
  double longest = 0;
  for (const auto& [index, rank] : ranks) longest = std::max(longest, rank.hello.upload_s);
  return longest;
}

Roster::Clash Roster::ClashOf(const Applicant& applicant) const {
  const std::optional<SiteId> id = Named(applicant.name);
  if (!id) return Clash::kNone;
  const SiteEntry& site = sites_.at(*id);
  if (site.first().launch != applicant.launch) {
    // What is left of an earlier launch will never train again.
    const auto connected = [](const auto& rank) { return rank.second.connected; };
    const bool whole = site.complete() && std::ranges::all_of(site.ranks, connected);
    return !whole && applicant.launch > site.first().launch ? Clash::kReplaces : Clash::kNameInUse;
  }
  if (site.first().ranks != applicant.ranks) return Clash::kNameInUse;
  const auto rank = site.ranks.find(applicant.rank);
  if (rank == site.ranks.end()) return Clash::kNone;
  const bool replaces = rank->second.hello.session == applicant.session || !rank->second.connected;
  return replaces ? Clash::kReplaces : Clash::kNameInUse;
}

SiteEntry& Roster::Add(ConnectionId connection, Applicant applicant, Instant now) {
  HW_CHECK(ClashOf(applicant) == Clash::kNone);
  const auto [name, is_new] = names_.try_emplace(applicant.name, last_id_ + 1);
  if (is_new) ++last_id_;
  SiteEntry& site = sites_[name->second];
  site.id = name->second;
  site.name = name->first;
  // With 50,000 tensors, each of these two takes megabytes. Only rank 0's types and
  // fingerprints count.
  if (!is_new && applicant.rank != 0 && applicant.layout != site.first().layout &&
      site.first().layout->Matches(applicant.layout->tensors()).ok()) {
    applicant.layout = site.first().layout;
  }
  const std::uint64_t checksum = std::exchange(applicant.holds, {}).checksum();
  RankEntry& rank = site.ranks[applicant.rank];
  rank = {.connection = connection,
          .hello = std::move(applicant),
          .holds_checksum = checksum,
          .heard_at = now};
  places_[connection] = {&site, &rank};
  return site;
}

void Roster::Remove(SiteId site) {
  const SiteEntry& entry = sites_.at(site);
  for (const auto& [index, rank] : entry.ranks) places_.erase(rank.connection);
  names_.erase(entry.name);
  sites_.erase(site);
}

void Roster::Disconnect(ConnectionId connection) {
  places_.at(connection).rank->connected = false;
  places_.erase(connection);
}

std::vector<SiteId> Roster::Silent(Instant now,
                                   const std::function<bool(ConnectionId)>& has_unread) {
  const Duration limit = silence_ * 4 / 5;
  // P5 is promised in real time, so a pause only puts the judgement off. A gap that T has room for
  // is no pause, or a busy hub would never judge.
  if (now - std::exchange(called_at_, now).value_or(now) > silence_ - limit)
    none_silent_before_ = std::max(none_silent_before_, now + silence_ / 12);
  std::vector<SiteId> silent;
  if (now < none_silent_before_) return silent;
  none_silent_before_ = now + limit;
  for (const auto& [id, site] : sites_) {
    const bool is_silent = std::ranges::any_of(site.ranks, [&](const auto& entry) {
      const RankEntry& rank = entry.second;
      if (!rank.connected) return false;
      none_silent_before_ = std::min(none_silent_before_, rank.heard_at + limit);
      return now >= rank.heard_at + limit && !has_unread(rank.connection);
    });
    if (is_silent) silent.push_back(id);
  }
  return silent;
}

std::optional<Roster::Place> Roster::Find(ConnectionId connection) {
  const auto place = places_.find(connection);
  if (place == places_.end()) return std::nullopt;
  return place->second;
}

std::optional<SiteId> Roster::Named(const std::string& name) const {
  const auto found = names_.find(name);
  if (found == names_.end()) return std::nullopt;
  return found->second;
}

}  // namespace headwater::regional
