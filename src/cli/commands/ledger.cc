// `headwater ledger`.
#include <fmt/compile.h>

#include <future>
#include <regex>

#include "admin/ledger_walk.h"
#include "base/convert.h"
#include "base/parallel.h"
#include "base/try.h"
#include "cli/commands/commands.h"
#include "cli/output.h"
#include "client/reader/entry_json.h"
#include "client/reader/public_forms.h"

namespace headwater {
namespace {

struct Arguments : ReaderArguments {
  bool json = false;
  bool follow = false;
  std::uint64_t first_index = 0;
  std::optional<std::uint64_t> last;
  std::optional<std::uint64_t> version;
  std::string delta;
  std::string site;
  std::optional<std::uint64_t> update;
};

using Finding = proto::LedgerFindings::Finding;

constexpr std::uint64_t kDefaultLast = 20;
constexpr std::size_t kFormattingThreads = 8;

std::string HealthText(std::optional<double> loss, double size) {
  return (loss ? fmt::format(", loss {:.4g}", *loss) : "") +
         (size > 0 ? fmt::format(", size {:.3g}", size) : "");
}

std::string AsText(const LedgerEntry& entry) {
  std::string text = fmt::format("entry {}  {}", entry.index, entry.digest.Hex());
  const auto out = std::back_inserter(text);
  if (entry.version)
    fmt::format_to(out, "  version {}, {} bytes", *entry.version, entry.step_bytes);
  text += HealthText(entry.loss, entry.size);
  if (entry.restores) fmt::format_to(out, ", restores version {}", *entry.restores);
  for (const Judgement& judgement : entry.judgements) {
    fmt::format_to(out, FMT_COMPILE("\n  delta {} {}: base {}, {} tokens, share {:.3f}"),
                   judgement.delta.Text(), VerdictName(judgement.verdict), judgement.base,
                   judgement.tokens, judgement.share);
    text += HealthText(judgement.loss, judgement.size);
    for (const Outlier& one : judgement.outliers) {
      text += "\n    site " + Printable(one.site) + " stands out" + HealthText(one.loss, one.size);
    }
  }
  for (const IncarnationGrant& grant : entry.grants) {
    fmt::format_to(out, "\n  region {} begins incarnation {}", grant.region, grant.incarnation);
  }
  for (const Evaluation& each : entry.evaluations) {
    fmt::format_to(out, "\n  version {} was evaluated by {}", each.version,
                   Printable(each.reporter));
    for (const auto& [name, value] : each.figures)
      fmt::format_to(out, "\n    {}: {:.6g}", Printable(name), value);
  }
  return text;
}

// Prints nothing, and returns false, if a manifest is malformed.
bool PrintBatch(const proto::Answer::Entries& entries, bool json) {
  const auto& manifests = entries.manifests();
  std::vector<std::string> texts(manifests.size());
  ParallelFor(kFormattingThreads, texts.size(), [&](std::size_t at) {
    const auto entry = EntryOf(manifests[static_cast<int>(at)]);
    if (entry.ok()) texts[at] = json ? EntryJson(*entry) : AsText(*entry);
  });
  if (std::ranges::any_of(texts, &std::string::empty)) return false;
  if (!texts.empty()) fmt::print("{}\n", fmt::join(texts, "\n"));
  return true;
}

const char* VerdictOf(const Finding& finding) {
  if (!finding.refusal().empty()) return "refused_update";
  return VerdictName(static_cast<Verdict>(finding.verdict()));
}

Json AsJson(const Finding& finding) {
  Json json = {{"delta", finding.has_delta() ? Json(FromProto(finding.delta()).Text()) : Json()},
               {"verdict", VerdictOf(finding)},
               {"index", finding.index() > 0 ? Json(finding.index()) : Json()},
               {"version", finding.has_version() ? Json(finding.version()) : Json()}};
  if (finding.last_update() == 0) return json;
  json.update({{"first_update", finding.first_update()},
               {"last_update", finding.last_update()},
               {"tokens", finding.tokens()},
               {"refusal", finding.refusal()}});
  return json;
}

std::string AsText(const Finding& finding) {
  std::string text;
  if (finding.last_update() > 0) {
    text = fmt::format("updates {} to {}, {} tokens: ", finding.first_update(),
                       finding.last_update(), finding.tokens());
  }
  if (!finding.refusal().empty()) return text + "refused: " + Printable(finding.refusal());
  if (finding.has_delta()) text += fmt::format("delta {} ", FromProto(finding.delta()).Text());
  text += VerdictOf(finding);
  if (finding.has_version()) text += fmt::format(" in version {}", finding.version());
  if (finding.index() > 0) text += fmt::format(", by entry {}", finding.index());
  return text;
}

Result<proto::LedgerQuery> QueryOf(const Arguments& arguments) {
  proto::LedgerQuery query;
  if (arguments.version) query.set_version(*arguments.version);
  if (!arguments.site.empty()) query.set_site(arguments.site);
  if (arguments.delta.empty()) return query;
  static const std::regex kDelta(R"((\d{1,9})/(\d{1,19})/(\d{1,19}))");
  std::smatch match;
  if (!std::regex_match(arguments.delta, match, kDelta)) {
    return Error{ErrorCode::kInvalid,
                 fmt::format("--delta {:?} must be REGION/INCARNATION/SEQUENCE, as in 2/1/57",
                             arguments.delta)};
  }
  *query.mutable_delta() = ToProto(DeltaId{static_cast<RegionId>(std::stoul(match[1])),
                                           std::stoull(match[2]), std::stoull(match[3])});
  return query;
}

// Keeps its place in the ledger from one hub to the next.
class Printer {
 public:
  Printer(const Arguments& arguments, proto::LedgerQuery query)
      : arguments_(arguments), query_(std::move(query)), next_(arguments.first_index) {}

  Status PrintFrom(AnyHub& hubs) {
    using Proof = AnyHub::Proof;
    proto::Question question;
    *question.mutable_find() = query_;
    const bool may_be_old = !query_.has_version() && !arguments_.follow;
    auto answer =
        hubs.Ask(may_be_old ? Proof::kOrWarning : Proof::kNone, question, proto::Answer::kFindings);
    if (query_.has_version() && !answer.ok() && answer.error().code == ErrorCode::kNotFound)
      answer = hubs.Ask(Proof::kMajority, question, proto::Answer::kFindings);
    HW_TRY(answer);
    const proto::LedgerFindings& found = answer->findings();
    if (query_.has_delta() || query_.has_site()) return PrintFindings(found);
    if (query_.has_version()) {
      if (found.findings().empty())
        return Error{ErrorCode::kCorrupt, "a hub sent no entry for the version"};
      next_ = found.findings(0).index();
      return PrintEntries(hubs, next_);
    }
    if (next_ == 0) Begin(found.ledger_size());
    return PrintEntries(hubs, arguments_.follow ? UINT64_MAX : found.ledger_size());
  }

 private:
  void Begin(std::uint64_t size) {
    const std::uint64_t last = arguments_.last.value_or(arguments_.json ? size : kDefaultLast);
    next_ = size - std::min(size, last) + 1;
    if (next_ > 1 && !arguments_.last) {
      fmt::print(stderr, "the last {} of {} entries; --from 1 shows all\n", last, size);
    }
  }

  [[nodiscard]] Status PrintFindings(const proto::LedgerFindings& found) const {
    const auto print = [this](const Finding& finding) {
      fmt::print("{}\n", arguments_.json ? OneLine(AsJson(finding)) : AsText(finding));
    };
    if (!arguments_.update) {
      std::ranges::for_each(found.findings(), print);
      return {};
    }
    // A site that has started again counts from 1 again, so the newest match is meant.
    const auto match = std::find_if(found.findings().rbegin(), found.findings().rend(),
                                    [&](const Finding& finding) {
                                      return finding.first_update() <= arguments_.update &&
                                             arguments_.update <= finding.last_update();
                                    });
    if (match != found.findings().rend()) {
      print(*match);
      return {};
    }
    return Error{ErrorCode::kNotFound,
                 fmt::format("update {} is not among the site's recent receipts. The site's own "
                             "receipt names its delta, for --delta",
                             *arguments_.update)};
  }

  Status PrintEntries(AnyHub& hubs, std::uint64_t last_index) {
    // One batch is printed while the next is fetched.
    std::future<bool> printing;
    const auto printed = [&printing] { return !printing.valid() || printing.get(); };
    Status walked =
        WalkLedger(hubs, next_, last_index, [&](proto::Answer::Entries entries) -> Status {
          if (!printed()) return MalformedManifest();
          printing =
              std::async(std::launch::async, PrintBatch, std::move(entries), arguments_.json);
          return {};
        });
    if (!printed()) return MalformedManifest();
    return walked;
  }

  const Arguments& arguments_;
  proto::LedgerQuery query_;
  std::uint64_t next_;  // Zero until it is known.
};

Status RunLedger(const Arguments& arguments) {
  const auto cluster = ClusterFolder::Load(arguments.dir, arguments.credential);
  HW_TRY(cluster);
  const auto query = QueryOf(arguments);
  HW_TRY(query);
  Printer printer(arguments, *query);
  AnyHub hubs(*cluster, arguments.region, FromSeconds(arguments.timeout_s));
  return ReadOrFollow(arguments.follow, [&] { return printer.PrintFrom(hubs); });
}

}  // namespace

void AddLedger(CommandLine& line) {
  constexpr double kMost = 1e18;
  auto [command, arguments] = line.Add(
      "ledger", RunLedger, "Show the versions and the deltas' verdicts", "my-run --follow");
  const Option region = AddReaderOptions(command, arguments);
  command.Add("--json", &arguments.json, "One object a line, for each entry");
  const Option follow =
      command.Add("--follow", &arguments.follow, "Go on with new entries as they come");
  const Command which = command.OneOf("What to show");
  which.Add("--from", &arguments.first_index, "The entries from this one on")
      .Between(1, kMost, "from 1");
  which.Add("--last", &arguments.last, "This many entries. The default is 20, or all as JSON")
      .Between(1, kMost, "from 1");
  which.Add("--version", &arguments.version, "The entry that made this version")
      .Between(0, kMost, "from 0")
      .Excludes(follow);
  which.Add("--delta", &arguments.delta, "This delta's verdict, such as 2/1/57").Excludes(follow);
  const Option site =
      which.Add("--site", &arguments.site, "What became of this site's recent updates")
          .Excludes(follow)
          .Needs(region);
  command.Add("--update", &arguments.update, "Only this update of the site")
      .Between(1, kMost, "from 1")
      .Needs(site);
}

}  // namespace headwater
