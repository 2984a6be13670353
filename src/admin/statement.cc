#include "admin/statement.h"

#include <cmath>

#include "admin/hub_snapshot.h"
#include "base/try.h"
#include "net/identity.h"
#include "work/cutback.h"

namespace headwater {
namespace {

constexpr std::uint64_t kEntriesAtOnce = 1024;

std::string NameOf(const ClusterConfig& config, RegionId region) {
  return region < config.regions.size() ? config.regions[region].name : fmt::to_string(region);
}

// The versions whose work the newest one lacks. A restore can bring back what an earlier one undid.
data::Ranges UndoneBy(const std::map<std::uint64_t, std::uint64_t>& restores) {
  data::Ranges undone;
  for (auto next = restores.end(); next != restores.begin();) {
    const auto [version, from] = *std::prev(next);
    if (from >= version) break;
    undone.Add(data::Span{from + 1, version + 1});
    next = restores.upper_bound(from);
  }
  return undone;
}

Json LineOf(const std::string& region, const Json& site, const Credit& credit,
            std::uint64_t hub_restarts) {
  const Account& account = credit.account;
  return {{"region", region},
          {"site", site},
          {"in_model_tokens", account.applied_tokens - credit.undone_tokens},
          {"discounted_tokens", static_cast<std::uint64_t>(std::llround(credit.discounted_tokens))},
          {"undone_tokens", credit.undone_tokens},
          {"applied_tokens", account.applied_tokens},
          {"refused_tokens", account.refused_tokens},
          {"applied_steps", account.applied_steps},
          {"newest_applied_update", account.newest_applied_update},
          {"quarantine", headwater::NameOf(proto::Quarantine::NONE)},
          {"hub_restarts", hub_restarts}};
}

// Regions go by their names, since the earlier run numbered them in its own way.
void AddLegacy(const proto::Legacy& legacy, std::vector<Json>& lines) {
  std::map<std::pair<Json, Json>, std::size_t> places;
  for (const Json& line : lines)
    places.emplace(std::pair(line.at("region"), line.at("site")), places.size());
  for (const proto::Legacy::Account& account : legacy.accounts()) {
    const Json site = account.has_site() ? Json(account.site()) : Json();
    const auto [place, is_new] = places.try_emplace({Json(account.region()), site}, lines.size());
    if (is_new) lines.push_back(LineOf(account.region(), site, Credit(), 0));
    const auto add = [&line = lines[place->second]](const char* key, std::uint64_t more) {
      line[key] = line[key].get<std::uint64_t>() + more;
    };
    add("in_model_tokens", account.applied_tokens() - account.undone_tokens());
    add("discounted_tokens", account.discounted_tokens());
    add("undone_tokens", account.undone_tokens());
    add("applied_tokens", account.applied_tokens());
    add("refused_tokens", account.refused_tokens());
    add("applied_steps", account.applied_steps());
  }
}

}  // namespace

Status Statement::ReadOn(HubChannel& hub, std::uint64_t last) {
  return ReadFrom(Statement(since_, until_), hub, last);
}

Status Statement::ReadFrom(const Statement& start, HubChannel& hub, std::uint64_t last) {
  while (true) {
    HW_TRY(Read(hub, last));
    data::Ranges undone = UndoneBy(restores_);
    if (undone == undone_) return {};
    *this = start;
    undone_ = std::move(undone);
  }
}

Status Statement::Read(HubChannel& hub, std::uint64_t last) {
  while (entries_ < last) {
    const std::uint64_t most = std::min(kEntriesAtOnce, last - entries_);
    proto::Question question;
    question.mutable_entries()->set_first_index(entries_ + 1);
    question.mutable_entries()->set_most(static_cast<std::uint32_t>(most));
    const auto answer = hub.Ask(question, proto::Answer::kEntries);
    HW_TRY(answer);
    const proto::Answer::Entries& entries = answer->entries();
    proto::Manifest manifest;
    for (const std::string& bytes : entries.manifests()) {
      if (!manifest.ParseFromString(bytes)) return hub.Broken("a malformed manifest");
      Take(manifest);
      ++entries_;
    }
    if (!entries.more() && std::cmp_less(entries.manifests_size(), most)) break;
  }
  return {};
}

Status Statement::ReadOrSkipTo(HubChannel& hub, std::uint64_t last) {
  Status read = ReadOn(hub, last);
  if (read.ok()) return read;
  const std::optional<Ledger> ledger = AskSnapshot(hub);
  if (!ledger || ledger->size() <= entries_ || ledger->size() > last || !ledger->version())
    return read;
  const Result<proto::Manifest> first = ledger->Read(ledger->IndexOf(0));
  // Entries without a time may have no tallies either, and a snapshot lacks such work.
  if (!first.ok() || first->time_s() == 0) return read;

  *this = Statement();
  Take(*first);
  for (const auto& [id, standing] : ledger->tip().standings) {
    heirs_.insert(id);
    OfRegion& region = regions_[id] = {.books = ledger->books(id)};
    for (const std::string& name : region.books.names())
      region.sites.emplace(region.sites.size(), Credit{region.books.AccountOf(name)});
  }
  quarantines_ = ledger->quarantines();
  seating_ = ledger->seating();
  entries_ = ledger->size();
  time_s_ = ledger->at(entries_).time_s();
  return ReadFrom(Statement(*this), hub, last);
}

void Statement::Take(const proto::Manifest& manifest) {
  const bool counts =
      std::cmp_greater_equal(manifest.time_s(), since_) && std::cmp_less(manifest.time_s(), until_);
  time_s_ = std::max(time_s_, manifest.time_s());
  if (manifest.has_legacy() && since_ == 0) {
    legacy_ = manifest.legacy();
    // Backups of release 0.3 don't say when their version was made.
    legacy_ends_s_ = legacy_.time_s() == 0 ? manifest.time_s() : legacy_.time_s();
  }
  if (manifest.has_restore()) restores_[manifest.version()] = manifest.restore().from();
  for (const proto::Judgement& judgement : manifest.judgements())
    Count(judgement, undone_.Has(manifest.version()), counts);
  quarantines_.Take(manifest);
  for (const proto::Quarantine& entry : manifest.quarantines()) {
    if (manifest.has_legacy()) heirs_.insert(entry.region());
  }
  seating_.Take(manifest);
  for (const proto::Grant& grant : manifest.grants()) {
    heirs_.insert(grant.region());
    if (counts && grant.incarnation() > 1 && grant.nonce() != 0)
      ++regions_[grant.region()].hub_restarts;
  }
}

void Statement::Count(const proto::Judgement& judgement, bool is_undone, bool is_in_period) {
  OfRegion& region = regions_[judgement.delta().region()];
  std::vector<TallyReader::Row> rows = region.books.Take(judgement);
  if (!is_in_period) return;
  if (!judgement.has_tally()) rows.push_back({.site = kUnnamed, .tokens = judgement.tokens()});
  const double discount = FromProto(judgement.cutback()).discount;
  const auto& by_region = judgement.tally().discounted_tokens();
  for (int at = 0; const TallyReader::Row& row : rows) {
    const std::uint64_t taken_off =
        at < by_region.size() ? std::min(by_region[at++], row.tokens) : 0;
    Credit& credit = region.sites[row.site];
    credit.account.Add(row, judgement.applied());
    if (!judgement.applied()) continue;
    if (is_undone) {
      credit.undone_tokens += row.tokens;
    } else {
      credit.discounted_tokens +=
          static_cast<double>(row.tokens) - discount * static_cast<double>(row.tokens - taken_off);
    }
  }
}

Status Statement::CheckPeriod() const {
  if (legacy_.accounts().empty() || std::cmp_less(legacy_ends_s_, until_)) return {};
  return Error{ErrorCode::kInvalid,
               fmt::format("--until must be later than {}, since the run's backup has only totals "
                           "up to then. For an earlier time, ask the run that was backed up",
                           DateOf(WallTime(std::chrono::seconds(legacy_ends_s_))))};
}

std::string Statement::QuarantineLines(const ClusterConfig& config) const {
  std::string text;
  const proto::QuarantineList list = quarantines_.List();
  for (const proto::Quarantine& entry : list.entries()) {
    text += fmt::format(
        "{}: {} is {} by {}.\n", Printable(NameOf(config, entry.region())),
        entry.site().empty() ? "the region" : "site " + Printable(entry.site()),
        entry.state() == proto::Quarantine::TRUSTED ? "trusted" : "quarantined",
        entry.state() == proto::Quarantine::BROKEN ? "its hub, as broken" : "an operator");
  }
  return text;
}

std::string Statement::Caveats(const ClusterConfig& config) const {
  std::string text;
  for (const auto& [id, region] : regions_) {
    if (region.hub_restarts == 0) continue;
    text += fmt::format(
        "{}'s hub restarted {} time{}. Work that it lost then is in no column, and only its "
        "sites' own records have it.\n",
        Printable(NameOf(config, id)), region.hub_restarts, region.hub_restarts == 1 ? "" : "s");
  }
  return text;
}

std::vector<Json> Statement::Lines(const ClusterConfig& config) const {
  std::vector<Json> lines;
  for (const auto& [id, region] : regions_) {
    const std::size_t first = lines.size();
    for (const auto& [site, account] : region.sites) {
      const std::string name = site == kUnnamed ? "" : region.books.names()[site];
      lines.push_back(LineOf(NameOf(config, id), site == kUnnamed ? Json() : Json(name), account,
                             region.hub_restarts));
    }
    std::ranges::sort(std::span(lines).subspan(first), std::less(),
                      [](const Json& line) -> const Json& { return line.at("site"); });
  }
  AddLegacy(legacy_, lines);
  for (RegionId id = 0; id < config.regions.size(); ++id) {
    for (Json& line : lines) {
      if (line.at("region") != config.regions[id].name) continue;
      const std::string site = line.at("site").is_null() ? "" : line.at("site").get<std::string>();
      line["quarantine"] = headwater::NameOf(quarantines_.InForce(id, site));
    }
  }
  return lines;
}

void Statement::Bequeath(const ClusterConfig& config, proto::Legacy& legacy) const {
  legacy.set_time_s(time_s_);
  for (const Json& line : Lines(config)) {
    proto::Legacy::Account& account = *legacy.add_accounts();
    account.set_region(line.at("region").get<std::string>());
    if (!line.at("site").is_null()) account.set_site(line.at("site").get<std::string>());
    account.set_applied_tokens(line.at("applied_tokens"));
    account.set_refused_tokens(line.at("refused_tokens"));
    account.set_undone_tokens(line.at("undone_tokens"));
    account.set_discounted_tokens(line.at("discounted_tokens"));
    account.set_applied_steps(line.at("applied_steps"));
  }
}

void Statement::BequeathQuarantines(const ClusterConfig& config, proto::Legacy& legacy) const {
  const proto::QuarantineList list = quarantines_.List();
  for (const proto::Quarantine& entry : list.entries()) {
    proto::Legacy::Member& member = *legacy.add_quarantines();
    member.set_region(NameOf(config, entry.region()));
    member.set_site(entry.site());
    member.set_state(entry.state());
  }
  for (const proto::Legacy::Member& member : legacy_.quarantines()) {
    const auto region = std::ranges::find(config.regions, member.region(), &RegionConfig::name);
    const auto id = static_cast<RegionId>(region - config.regions.begin());
    if (region == config.regions.end() ||
        (!heirs_.contains(id) && quarantines_.At(id, member.site()) == proto::Quarantine::NONE)) {
      *legacy.add_quarantines() = member;
    }
  }
}

}  // namespace headwater
