// `headwater data` and `headwater data skip`.
#include <charconv>
#include <list>

#include "admin/any_hub.h"
#include "base/try.h"
#include "cli/commands/commands.h"
#include "cli/data_report.h"
#include "cli/output.h"
#include "data/order.h"

namespace headwater {
namespace {

// So many fit in a question, whatever their numbers.
constexpr std::size_t kRangesAtOnce = 200;
// Repeats that are in no pass lie scattered in a pass, and the ledger keeps a range for each.
constexpr std::uint64_t kMostScattered = 4096;

struct Arguments : ReaderArguments {
  bool json = false;
  std::string set;
  std::optional<std::uint64_t> first_version;
  std::optional<std::uint64_t> last_version;
  bool lists_samples = false;
  std::vector<std::string> samples;
  double wait_s = 60;
};

class Desk {
 public:
  Desk(const ClusterFolder& cluster, const Arguments& arguments, AnyHub::Proof proof)
      : hubs_(cluster, arguments.region, FromSeconds(arguments.timeout_s)), proof_(proof) {}

  AnyHub& hubs() { return hubs_; }

  Result<proto::DataAnswer> Ask(const proto::DataQuery& query) {
    proto::Question question;
    *question.mutable_data() = query;
    const auto answer = hubs_.Ask(proof_, question, proto::Answer::kData);
    HW_TRY(answer);
    return answer->data();
  }

  Status ReadRows(std::uint64_t first, std::uint64_t last,
                  const std::function<void(const proto::DataAnswer::Row&)>& take) {
    proto::DataQuery query;
    query.set_last_version(last);
    do {
      query.set_first_version(first);
      const auto answer = Ask(query);
      HW_TRY(answer);
      if (answer->last_version() < first)
        return Error{ErrorCode::kCorrupt, "a hub sent an answer for other versions"};
      std::ranges::for_each(answer->rows(), take);
      first = answer->last_version() + 1;
    } while (first <= last);
    return {};
  }

 private:
  AnyHub hubs_;
  AnyHub::Proof proof_;
};

// By its number or its name. Neither is needed if the run has only one.
Result<std::uint32_t> FindSet(const data::Positions& positions, const std::string& word) {
  std::vector<std::uint32_t> found;
  for (std::uint32_t set = 0; set < positions.sets().size(); ++set) {
    if (word == fmt::format("#{}", set)) return set;
    if (word.empty() || word == std::to_string(set) || word == positions.sets()[set].spec.name())
      found.push_back(set);
  }
  if (found.size() == 1) return found.front();
  const std::string named = word.empty() ? "" : fmt::format(" named {:?}", word);
  if (found.empty()) return Error{ErrorCode::kNotFound, "the run has no data set" + named};
  return Error{ErrorCode::kInvalid,
               fmt::format("the run has {} data sets{}; give --set a number that `headwater data` "
                           "shows, as in --set '#0'",
                           found.size(), named)};
}

Status RunData(const Arguments& arguments) {
  const auto cluster = ClusterFolder::Load(arguments.dir, arguments.credential);
  HW_TRY(cluster);
  Desk desk(*cluster, arguments, AnyHub::Proof::kOrWarning);
  proto::DataQuery query;
  if (arguments.last_version) query.set_last_version(*arguments.last_version);
  const auto answer = desk.Ask(query);
  HW_TRY(answer);
  const data::Positions positions(answer->state());
  std::optional<std::uint32_t> only;
  if (!arguments.set.empty()) {
    const auto set = FindSet(positions, arguments.set);
    HW_TRY(set);
    only = *set;
  }
  const DataReport report(positions, only, arguments.json);
  if (!arguments.first_version) {
    report.PrintSets(answer->last_version());
    return {};
  }
  return desk.ReadRows(*arguments.first_version, answer->last_version(),
                       [&](const auto& row) { report.PrintRow(row, arguments.lists_samples); });
}

Result<data::Span> SamplesIn(const std::string& word, std::uint64_t size) {
  const auto number = [size](std::string_view text) {
    std::uint64_t value = 0;
    const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
    return error == std::errc() && end == text.end() ? value : size;
  };
  const std::size_t dash = word.find('-');
  const std::uint64_t first = number(word.substr(0, dash));
  const std::uint64_t last = dash == std::string::npos ? first : number(word.substr(dash + 1));
  if (first <= last && last < size) return data::Span{first, last + 1};
  return Error{
      ErrorCode::kInvalid,
      fmt::format("--samples {:?} must be an index or a range within 0-{}", word, size - 1)};
}

std::list<proto::Order> BarOrders(std::uint32_t set, const data::Ranges& all, bool by_index) {
  const data::Spans spans(all.begin(), all.end());
  std::list<proto::Order> orders;
  for (std::size_t at = 0; at < spans.size(); at += kRangesAtOnce) {
    proto::DataBar& bar = *orders.emplace_back().mutable_bar();
    bar.set_set(set);
    *(by_index ? bar.mutable_samples() : bar.mutable_places()) =
        data::Encode(std::span(spans).subspan(at, std::min(kRangesAtOnce, spans.size() - at)));
  }
  return orders;
}

// By set, the places of which those versions may hold any part.
Result<std::map<std::uint32_t, data::Ranges>> PlacesIn(Desk& desk, std::uint64_t first,
                                                       std::uint64_t last) {
  std::map<std::uint32_t, data::Ranges> found;
  HW_TRY(desk.ReadRows(first, last, [&found](const proto::DataAnswer::Row& row) {
    data::Ranges places = data::Ranges(row.places()).Without(data::Ranges(row.earlier()));
    for (const data::Coded* more : {&row.parts(), &row.doubted(), &row.repeats()})
      places.Add(data::Ranges(*more));
    if (!places.empty()) found[row.set()].Add(places);
  }));
  proto::DataQuery query;
  query.set_last_version(last);
  const auto answer = desk.Ask(query);
  HW_TRY(answer);
  const data::Positions then(answer->state());
  for (auto& [number, places] : found) {
    const data::SetPositions& set = then.sets().at(number);
    const data::Ranges outside =
        places.Take(data::Ranges(data::Span{data::kOutside, data::kNoEnd}));
    if (outside.count() > kMostScattered) {
      fmt::print(
          "{} repeats of set {} are in no pass, and aren't barred. Use --samples for those.\n",
          outside.count(), number);
      continue;
    }
    const data::Order order(set.spec);
    const std::uint64_t pass = std::min(set.PassesOver(), set.spec.passes() - 1);
    for (const data::Span& span : outside) {
      for (std::uint64_t place = span.first; place < span.end; ++place) {
        const std::uint64_t own = order.PlaceOf(pass, order.SampleAt(place));
        places.Add(data::Span{own, own + 1});
      }
    }
  }
  return found;
}

Status RunSkip(const Arguments& arguments) {
  const bool by_index = !arguments.samples.empty();
  if (!by_index && !arguments.first_version)
    return Error{ErrorCode::kInvalid, "say what to skip, with --samples or with --from and --to"};
  const auto cluster = ClusterFolder::Load(arguments.dir, arguments.credential);
  HW_TRY(cluster);
  Desk desk(*cluster, arguments, AnyHub::Proof::kMajority);
  const auto answer = desk.Ask({});
  HW_TRY(answer);
  const data::Positions positions(answer->state());
  const Result<std::uint32_t> named = FindSet(positions, arguments.set);
  if (by_index || !arguments.set.empty()) HW_TRY(named);

  std::map<std::uint32_t, data::Ranges> barred;
  for (const std::string& word : arguments.samples) {
    const auto span = SamplesIn(word, positions.sets()[*named].spec.size());
    HW_TRY(span);
    barred[*named].Add(*span);
  }
  if (arguments.first_version && arguments.last_version) {
    auto found = PlacesIn(desk, *arguments.first_version, *arguments.last_version);
    HW_TRY(found);
    barred = *std::move(found);
    std::erase_if(barred, [&](const auto& each) {
      return each.second.empty() || (!arguments.set.empty() && each.first != *named);
    });
  }
  if (barred.empty()) return Error{ErrorCode::kNotFound, "those versions have no such samples"};
  for (const auto& [set, ranges] : barred) {
    HW_TRY(desk.hubs().Submit(BarOrders(set, ranges, by_index), FromSeconds(arguments.wait_s)));
    fmt::print("Barred {} of the samples of set {}, {}.\n", ranges.count(), set,
               by_index ? "in every pass" : "in the pass that trained them");
  }
  fmt::print("What the model holds stays in it, unless you restore an earlier version.\n");
  return {};
}

}  // namespace

void AddData(CommandLine& line) {
  const auto add_common = [](const Command& command, Arguments& arguments) {
    AddReaderOptions(command, arguments);
    command.Add("--set", &arguments.set, "A data set's number or name");
    return std::pair(
        command.Add("--from", &arguments.first_version, "What went into versions from this one")
            .ShowAs("VERSION"),
        command.Add("--to", &arguments.last_version, "Up to and including this one")
            .ShowAs("VERSION"));
  };
  auto [show, shown] =
      line.Add("data", RunData, "Show which samples are done, leased and free", "my-run");
  const Option first_shown = add_common(show, shown).first;
  show.Add("--samples", &shown.lists_samples, "List each sample's index").Needs(first_shown);
  show.Add("--json", &shown.json, "One object a line");

  auto [skip, skipped] =
      line.Add("data skip", RunSkip, "Bar samples from training", "my-run --samples 1000-1999");
  auto [from, to] = add_common(skip, skipped);
  from.Needs(to);
  to.Needs(from);
  skip.Add("--samples", &skipped.samples, "An index, or FIRST-LAST. It may be repeated")
      .ShowAs("RANGE")
      .Excludes(from);
  skip.Add("--wait-s", &skipped.wait_s, "How long to wait for the ledger")
      .Between(0, 86'400)
      .ShowDefault();
}

}  // namespace headwater
