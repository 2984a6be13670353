#include "cli/data_report.h"

#include <map>

#include "base/convert.h"
#include "cli/output.h"
#include "cli/status_text.h"
#include "data/order.h"
#include "work/cutback.h"

namespace headwater {
namespace {

// A small set is leased many passes ahead.
constexpr std::uint64_t kMostOpenPasses = 3;
constexpr std::uint64_t kMostFailedShown = 100;

bool IsEndless(const proto::DataSet& set) { return set.passes() == data::MostPasses(set.size()); }

// Each with its first and its last.
Json PairsOf(const auto& spans) {
  Json pairs = Json::array();
  for (const data::Span& span : spans) pairs.push_back({span.first, span.end - 1});
  return pairs;
}

// A list for each pass. Places that are in none come last, with a null pass. The ledger can't tell
// whether a sample that is barred now was trained, or was passed over.
Json SamplesAt(const data::SetPositions& set, std::span<const data::Span> places) {
  const data::Order order(set.spec);
  std::map<std::uint64_t, std::vector<std::uint64_t>> by_pass;
  for (const data::Span& span : places) {
    for (std::uint64_t place = span.first; place < span.end; ++place) {
      by_pass[place < data::kOutside ? place / set.spec.size() : UINT64_MAX].push_back(
          order.SampleAt(place));
    }
  }
  Json lists = Json::array();
  const auto is_barred = [&set](std::uint64_t index) { return set.barred_samples.Has(index); };
  for (auto& [pass, indices] : by_pass) {
    std::vector<std::uint64_t> barred;
    std::ranges::copy_if(indices, std::back_inserter(barred), is_barred);
    std::erase_if(indices, is_barred);
    lists.push_back({{"pass", pass == UINT64_MAX ? Json() : Json(pass)},
                     {"indices", indices},
                     {"barred", barred}});
  }
  return lists;
}

std::string ListText(const Json& list) {
  std::string text = list.at("indices").dump();
  if (!list.at("barred").empty()) text += ", and barred by now: " + list.at("barred").dump();
  return text;
}

// The first that isn't over, or else the last. Then those after it that have begun.
Json OpenPasses(const data::SetPositions& set) {
  const data::Ranges done = set.Done();
  const std::uint64_t size = set.spec.size();
  const std::uint64_t first = std::min(set.PassesOver(), set.spec.passes() - 1);
  Json passes = Json::array();
  for (std::uint64_t pass = first; pass < first + kMostOpenPasses; ++pass) {
    const auto count = [&](const data::Ranges& places) {
      return places.Within(data::Span{pass * size, (pass + 1) * size}).count();
    };
    if (pass > first && count(done) == 0) break;
    passes.push_back(
        {{"pass", pass},
         {"done", count(done)},
         {"leased", size - count(done) - count(set.free) - count(set.skipped) - count(set.failed)},
         {"free", count(set.free)},
         {"skipped", count(set.skipped)},
         {"failed", count(set.failed)}});
  }
  return passes;
}

Json AsJson(const data::SetPositions& set) {
  Json leases = Json::array();
  for (const auto& [region, places] : set.leases)
    leases.push_back({{"region", region}, {"places", PairsOf(places)}});
  return {{"name", set.spec.name()},
          {"size", set.spec.size()},
          {"seed", set.spec.seed()},
          {"block", set.spec.block()},
          {"passes", IsEndless(set.spec) ? Json() : Json(set.spec.passes())},
          {"passes_done", set.PassesDone()},
          {"open_passes", OpenPasses(set)},
          {"repeats", set.repeats},
          {"done", PairsOf(set.Done())},
          {"leases", leases},
          {"free", PairsOf(set.free)},
          {"skipped", PairsOf(set.skipped)},
          {"failed", PairsOf(set.failed)},
          {"failed_samples", SamplesAt(set, set.failed)},
          {"barred_samples", PairsOf(set.barred_samples)}};
}

std::string AsText(std::uint32_t number, const data::SetPositions& set) {
  std::vector<std::vector<std::string>> rows{{"", "pass", "done", "leased", "free", "skipped"}};
  for (const Json& pass : OpenPasses(set)) {
    std::vector<std::string> row = rows.front();
    for (std::string& cell : std::span(row).subspan(1)) cell = pass.at(cell).dump();
    rows.push_back(std::move(row));
  }
  std::string text = fmt::format(
      "set {}, {}: {} samples, passes done: {}{}\n{}", number, Printable(set.spec.name()),
      set.spec.size(), set.PassesDone(),
      IsEndless(set.spec) ? "" : fmt::format(" of {}", set.spec.passes()), Aligned(rows));
  if (set.repeats > 0) text += fmt::format("  repeats outside the passes: {}\n", set.repeats);
  data::Ranges failed = set.failed;
  for (const Json& list : SamplesAt(set, failed.TakeLowest(kMostFailedShown)))
    text += fmt::format("  failed in pass {}: {}\n", list.at("pass").dump(), ListText(list));
  if (!failed.empty()) text += fmt::format("  and {} more, which --json lists\n", failed.count());
  if (!set.failed.empty())
    text += "  A pass is done once its failed samples are trained or barred\n";
  if (!set.barred_samples.empty()) {
    text += fmt::format(
        "  barred in every pass: {}. They count as done or skipped once sites pass them\n",
        set.barred_samples.count());
  }
  return text;
}

std::string RowText(const Json& row) {
  std::string text =
      fmt::format("version {}, delta {}, set {}: {} samples", row.at("version").dump(),
                  row.at("delta").get<std::string>(), row.at("set").dump(), row.at("count").dump());
  if (row.at("repeats") > 0) text += fmt::format(" and {} repeats", row.at("repeats").dump());
  if (row.at("parts") > 0) text += fmt::format(", and parts of {}", row.at("parts").dump());
  if (const double kept = row.at("kept"); kept < 1)
    text += fmt::format(", which count for {:.2f}", kept);
  for (const Json& list : row.value("samples", Json::array())) {
    if (list.value("done", true))
      text += fmt::format("\n  pass {}: {}", list.at("pass").dump(), ListText(list));
  }
  for (const Json& list : row.value("partly", Json::array()))
    text += "\n  in part: " + ListText(list);
  for (const Json& list : row.value("repeated", Json::array()))
    text += "\n  repeats: " + ListText(list);
  return text;
}

}  // namespace

void DataReport::PrintSets(std::uint64_t version) const {
  if (!json_) {
    fmt::print("At version {}{}\n", version,
               positions_.sets().empty() ? ", no site has asked the run for data." : ":");
  }
  for (std::uint32_t number = 0; number < positions_.sets().size(); ++number) {
    if (!Shows(number)) continue;
    const data::SetPositions& set = positions_.sets()[number];
    Json line = {{"version", version}, {"set", number}};
    if (json_) line.update(AsJson(set));
    fmt::print("{}", json_ ? OneLine(line) + "\n" : AsText(number, set));
  }
}

void DataReport::PrintRow(const proto::DataAnswer::Row& row, bool lists_samples) const {
  Json line = {{"version", row.version()}};
  if (row.has_restored_from()) {
    line["restores"] = row.restored_from();
    const std::string text = fmt::format("version {} restores version {}, and undoes those between",
                                         row.version(), row.restored_from());
    fmt::print("{}\n", json_ ? OneLine(line) : text);
    return;
  }
  if (!Shows(row.set())) return;
  const data::Spans places = data::Decode(row.places());
  const data::Spans repeats = data::Decode(row.repeats());
  data::Ranges parts(row.parts());
  parts.Add(data::Ranges(row.doubted()));
  const Cutback cutback = FromProto(row.cutback());
  line.update({{"delta", FromProto(row.delta()).Text()},
               {"set", row.set()},
               {"count", data::CountOf(places)},
               {"repeats", data::CountOf(repeats)},
               {"parts", parts.count()},
               {"kept", cutback.discount * cutback.cap * cutback.limit},
               {"places", PairsOf(places)}});
  if (lists_samples) {
    const data::SetPositions& set = positions_.sets()[row.set()];
    line["samples"] = SamplesAt(set, places);
    // A file that no listed version makes done would otherwise be in none of these lists.
    if (!row.parts().empty()) {
      for (Json& list : SamplesAt(set, data::Ranges(row.parts()).Without(set.Done()))) {
        list["done"] = false;
        line["samples"].push_back(std::move(list));
      }
    }
    line["repeated"] = SamplesAt(set, repeats);
    line["partly"] = SamplesAt(set, parts);
  }
  fmt::print("{}\n", json_ ? OneLine(line) : RowText(line));
}

}  // namespace headwater
