#include "work/tally.h"

#include <algorithm>
#include <numeric>

#include "base/check.h"

namespace headwater {

void TallyWriter::Add(const Launch& launch, std::uint64_t update, std::uint64_t tokens,
                      std::uint64_t steps) {
  // A row stands for consecutive updates, so the launch begins anew after one that isn't here.
  const auto last = known_.find(launch);
  if (last != known_.end() && update > last->second.last_update + 1) known_.erase(last);
  Known& known = Introduce(launch, update);
  Row& row = rows_[known.number];
  row.tokens += tokens;
  row.steps += steps;
  // Only a peer that breaks the protocol repeats a number.
  const std::uint64_t newest = std::max(update, known.last_update);
  row.updates += newest - std::exchange(known.last_update, newest);
}

void TallyWriter::AddDiscounted(const Launch& launch, std::uint64_t tokens) {
  rows_.at(known_.at(launch).number).discounted_tokens += tokens;
}

void TallyWriter::NoteCapped(const std::string& site) {
  if (std::ranges::count(open_.capped(), site) == 0) open_.add_capped(site);
}

void TallyWriter::AddRefused(const Launch& launch, std::uint64_t update, std::uint64_t tokens) {
  if (tokens > 0) rows_[Introduce(launch, update).number].refused_tokens += tokens;
}

void TallyWriter::RefuseAll() {
  for (auto& [launch, row] : rows_) {
    row.refused_tokens += std::exchange(row.tokens, 0);
    row.steps = row.discounted_tokens = 0;
  }
}

std::uint64_t TallyWriter::Forget(const Launch& launch) {
  std::uint64_t tokens = 0;
  for (int at = open_.launches_size() - 1; at >= 0; --at) {
    if (Launch{open_.launches(at).name(), open_.launches(at).session()} != launch) continue;
    const std::uint64_t number = introduced_ - (open_.launches_size() - at);
    open_.mutable_launches()->DeleteSubrange(at, 1);
    --introduced_;
    known_.erase(launch);
    for (auto& [other, known] : known_) known.number -= known.number > number ? 1 : 0;
    for (const auto& [each, row] : std::exchange(rows_, {})) {
      if (each == number) {
        tokens += row.tokens;
      } else {
        rows_[each > number ? each - 1 : each] = row;
      }
    }
  }
  return tokens;
}

proto::Tally TallyWriter::Close() {
  proto::Tally tally = std::exchange(open_, {});
  for (const auto& [launch, row] : rows_) tally.set_unit(std::gcd(tally.unit(), row.tokens));
  const bool any_refused =
      std::ranges::any_of(rows_, [](const auto& row) { return row.second.refused_tokens > 0; });
  const bool any_discounted =
      std::ranges::any_of(rows_, [](const auto& row) { return row.second.discounted_tokens > 0; });
  std::uint64_t next = 0;
  for (const auto& [launch, row] : std::exchange(rows_, {})) {
    tally.add_skipped(launch - std::exchange(next, launch + 1));
    tally.add_tokens(row.tokens / std::max<std::uint64_t>(1, tally.unit()));
    tally.add_steps(row.steps);
    tally.add_updates(row.updates);
    if (any_refused) tally.add_refused_tokens(row.refused_tokens);
    if (any_discounted) tally.add_discounted_tokens(row.discounted_tokens);
  }
  return tally;
}

TallyWriter::Known& TallyWriter::Introduce(const Launch& launch, std::uint64_t update) {
  HW_CHECK(update > 0);
  const auto [known, is_new] = known_.try_emplace(launch, Known{introduced_, update - 1});
  if (is_new) {
    ++introduced_;
    proto::Tally::Launch& added = *open_.add_launches();
    added.set_name(launch.name);
    added.set_session(launch.session);
    added.set_updates_before(update - 1);
    added.set_ranks(launch.ranks);
  }
  return known->second;
}

std::vector<TallyReader::Row> TallyReader::Read(const proto::Judgement& judgement) {
  const proto::Tally& tally = judgement.tally();
  if (std::exchange(incarnation_, judgement.delta().incarnation()) !=
      judgement.delta().incarnation()) {
    launches_.clear();
  }
  for (const proto::Tally::Launch& launch : tally.launches()) {
    const auto [site, is_new] = sites_.try_emplace(launch.name(), names_.size());
    if (is_new) names_.push_back(launch.name());
    launches_.push_back({.site = site->second,
                         .session = launch.session(),
                         .last_update = launch.updates_before(),
                         .ranks = launch.ranks()});
  }
  const int count = std::min(
      {tally.skipped_size(), tally.tokens_size(), tally.steps_size(), tally.updates_size()});
  std::vector<Row> rows;
  rows.reserve(count);
  std::uint64_t launch = 0;
  for (int at = 0; at < count && tally.skipped(at) < launches_.size() - launch; ++at) {
    launch += tally.skipped(at);
    Row& row = launches_[launch++];
    row.first_update = row.last_update + 1;
    row.last_update += tally.updates(at);
    row.tokens = tally.tokens(at) * tally.unit();
    row.steps = tally.steps(at);
    row.refused_tokens = at < tally.refused_tokens_size() ? tally.refused_tokens(at) : 0;
    rows.push_back(row);
  }
  return rows;
}

std::optional<std::size_t> TallyReader::Find(const std::string& name) const {
  const auto site = sites_.find(name);
  return site == sites_.end() ? std::nullopt : std::optional(site->second);
}

}  // namespace headwater
