#include <algorithm>
#include <cmath>
#include <limits>
#include <map>
#include <string_view>
#include <thread>

#include "client.h"
#include "headwater/reader.h"

namespace headwater::audit {
namespace {

constexpr auto kPause = std::chrono::milliseconds(150);
constexpr auto kTimeout = std::chrono::seconds(2);
constexpr float kSmallestChange = 1e-6F;
constexpr int kLookupsPerTurn = 12;
// Receipts name sequences that the ledger has not judged yet, or never will.
constexpr std::uint64_t kSequencesAhead = 4;

Json AsJson(const LedgerEntry& entry) {
  Json json = {
      {"index", entry.index},         {"digest", entry.digest.Hex()},
      {"parent", entry.parent.Hex()}, {"version", entry.version ? Json(*entry.version) : Json()},
      {"judgements", Json::array()},  {"grants", Json::array()}};
  if (entry.restores) json["restores"] = *entry.restores;
  for (const Judgement& one : entry.judgements) {
    json["judgements"].push_back({one.delta.Text(), VerdictName(one.verdict), one.base, one.tokens,
                                  one.share, one.trained_from, one.cutback.discount,
                                  one.cutback.cap, one.cutback.limit});
  }
  for (const auto& [region, incarnation] : entry.grants) {
    json["grants"].push_back({region, incarnation});
  }
  return json;
}

// Each answer is recorded unless it is the same as the last one to that question.
class Watcher {
 public:
  explicit Watcher(bool with_weights) : with_weights_(with_weights) {}

  void Turn(Reader& reader) {
    if (ReadStatus(reader) && ReadModel(reader) && ReadLedger(reader) && LookUp(reader)) return;
    next_index_ = 1;  // The hub may have restarted, with another past.
    newest_.reset();
  }

 private:
  static bool ReadStatus(Reader& reader) {
    const double asked_s = NowS();
    const auto text = reader.StatusJson();
    if (!text.ok()) return false;
    const Json status = Json::parse(*text);
    if (status.value("role", "") == "stripe") return false;
    Json fields = {{"waited", NowS() - asked_s}, {"sites", Json::object()}};
    for (const Json& site : status["sites"]) {
      fields["sites"][site["name"].get<std::string>()] = site["state"];
    }
    for (const char* key : {"machine", "recovered", "voting", "leader", "version", "waiting_for"}) {
      fields[key] = status.at(key);
    }
    Record("status", fields);
    return true;
  }

  bool ReadModel(Reader& reader) {
    const auto newest = reader.Newest();
    if (!newest.ok()) return false;
    if (*newest == newest_) return true;
    newest_ = *newest;
    Record("newest", {{"version", newest->number}, {"digest", newest->digest.Hex()}});
    const auto model = reader.ReadNewest();
    if (!model.ok()) {
      Record("unread", {{"corrupt", model.error().code == ErrorCode::kCorrupt},
                        {"error", model.error().message}});
      return false;
    }
    Json fields = {{"version", model->version.number}, {"digest", model->version.digest.Hex()}};
    for (const std::vector<float>& values : model->values) {
      const std::string_view bytes(reinterpret_cast<const char*>(values.data()),
                                   values.size() * sizeof(float));
      fields["hashes"].push_back(std::hash<std::string_view>()(bytes));
      fields["wild"].push_back(
          std::ranges::count_if(values, [](float value) { return !(std::abs(value) < 100); }));
    }
    fields["changes"] = with_weights_ ? Changes(*model, /*buffers=*/false) : Json::array();
    fields["writes"] = Changes(*model, /*buffers=*/true);
    Record("values", fields);
    return true;
  }

  // Each cell that changed, with the least and the most that any of its marks holds.
  Json Changes(const Model& model, bool buffers) {
    const auto rounded = [](float value) {
      return std::round(static_cast<double>(value) * 1e7) / 1e7;
    };
    const std::size_t cells = model.values.at(0).size();
    auto& known = buffers ? known_writes_ : known_;
    known.resize(cells);
    Json changes = Json::array();
    for (std::size_t cell = 0; cell < cells; ++cell) {
      float least = std::numeric_limits<float>::max();
      float most = -least;
      for (std::size_t index = 0; index < model.tensors.size(); ++index) {
        if (model.tensors[index].buffer != buffers) continue;
        const float value = model.values[index][buffers ? cells - 1 - cell : cell];
        least = std::min(least, value);
        most = std::max(most, value);
      }
      const auto [old_least, old_most] = known[cell];
      if (std::max(std::abs(least - old_least), std::abs(most - old_most)) > kSmallestChange) {
        known[cell] = {least, most};
        changes.push_back({cell, rounded(least), rounded(most)});
      }
    }
    return changes;
  }

  bool ReadLedger(Reader& reader) {
    const auto entries = reader.Entries(next_index_, 1000);
    if (!entries.ok()) return false;
    for (const LedgerEntry& entry : *entries) {
      next_index_ = entry.index + 1;
      const Json json = AsJson(entry);
      if (std::exchange(entries_[entry.index], json) != json) Record("entry", json);
      for (const Judgement& judgement : entry.judgements) Expect(judgement.delta);
      for (const auto& [region, incarnation] : entry.grants) Expect({region, incarnation, 1});
    }
    return true;
  }

  void Expect(DeltaId delta) {
    for (std::uint64_t count = 0; count < kSequencesAhead; ++count, ++delta.sequence) {
      verdicts_.try_emplace(delta, "pending");
    }
  }

  // Goes round all the ids for ever, and also round those that are pending.
  bool LookUp(Reader& reader) {
    for (int count = 0; count < kLookupsPerTurn && !verdicts_.empty(); ++count) {
      if (!LookUpNext(reader, any_cursor_, /*pending=*/false)) return false;
      if (!LookUpNext(reader, pending_cursor_, /*pending=*/true)) return false;
    }
    return true;
  }

  bool LookUpNext(Reader& reader, DeltaId& cursor, bool pending) {
    const auto next =
        std::find_if(verdicts_.upper_bound(cursor), verdicts_.end(),
                     [&](const auto& one) { return !pending || one.second == "pending"; });
    cursor = next == verdicts_.end() ? DeltaId() : next->first;
    if (next == verdicts_.end()) return true;
    const auto verdict = reader.Lookup(cursor);
    if (!verdict.ok()) return false;
    if (std::exchange(next->second, VerdictName(*verdict)) != VerdictName(*verdict)) {
      Record("verdict", {{"delta", cursor.Text()}, {"verdict", next->second}});
    }
    return true;
  }

  bool with_weights_;
  std::optional<Version> newest_;
  std::vector<std::pair<float, float>> known_;
  std::vector<std::pair<float, float>> known_writes_;
  std::uint64_t next_index_ = 1;
  std::map<std::uint64_t, Json> entries_;
  std::map<DeltaId, std::string> verdicts_;
  DeltaId any_cursor_;
  DeltaId pending_cursor_;
};

}  // namespace

void RunReader(const HubAddress& hub, bool with_weights) {
  Watcher watcher(with_weights);
  std::unique_ptr<Reader> reader;
  for (;; std::this_thread::sleep_for(kPause)) {
    if (reader) {
      watcher.Turn(*reader);
    } else if (auto opened = Reader::Open(hub, kTimeout); opened.ok()) {
      reader = *std::move(opened);
    }
  }
}

}  // namespace headwater::audit
