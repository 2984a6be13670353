#include "headwater/reader.h"

#include <fmt/format.h>

#include <random>
#include <thread>

#include "base/convert.h"
#include "base/try.h"
#include "client/reader/open_reader.h"
#include "client/reader/public_forms.h"
#include "client/reader/striped_read.h"
#include "client/reader/version_hold.h"
#include "work/figures.h"

namespace headwater {
namespace {

using proto::Answer;
using proto::Question;
using Use = std::function<Status(const Model&, const ModelStream&)>;

// A stripe is silent while it makes a shard again from its disk, at this pace or better.
constexpr std::uint64_t kReplayedEachSecond = 2'000'000;
// A hub that keeps few versions may let go of the newest before the reader has connected.
constexpr int kMostVersionsTried = 8;
constexpr Duration kAskAgain = std::chrono::milliseconds(20);

std::vector<bool> All(const std::vector<TensorSpec>& tensors) {
  std::vector<bool> all(tensors.size(), true);
  return all;
}

Duration ReplayTime(const Layout& layout) {
  return std::chrono::seconds(layout.shard(0).count / kReplayedEachSecond);
}

// The ledger has no digest of the first releases' versions, nor of one that its leader passed over.
// A first read then gives the digest, and the hub must compute the same values again for the next.
Status LearnDigest(Version& version, const Layout& layout, StripedRead& read) {
  if (version.digest != Digest()) return {};
  ModelBuilder builder(layout, std::vector<bool>(layout.tensors().size()), ValueSink());
  HW_TRY(read.Pull(version.number, builder));
  version.digest = builder.digest();
  return {};
}

// Only kept versions can be restored, so those need figures most.
std::uint64_t NextAfter(std::uint64_t last, const proto::History& history) {
  std::uint64_t next = history.applied();
  for (const proto::History::Entry& kept : history.entries()) {
    const std::uint64_t number = kept.version().number();
    if (number <= last || number > history.applied()) continue;
    if (!kept.here() && number < history.first_recent()) continue;
    next = number;
    if (kept.pinned()) break;
  }
  return next;
}

class HubVersion final : public HeldVersion {
 public:
  struct Source {
    std::shared_ptr<StripeFinder> stripes;
    Duration timeout;
    std::unique_ptr<VersionHold> hold;
  };

  HubVersion(const Version& version, const Progress& progress, Layout layout, Source source)
      : version_(version),
        progress_(progress),
        layout_(std::move(layout)),
        source_(std::move(source)) {}

  [[nodiscard]] const Version& version() const override { return version_; }
  [[nodiscard]] const Progress& progress() const override { return progress_; }
  [[nodiscard]] const std::vector<TensorSpec>& tensors() const override {
    return layout_.tensors();
  }

  [[nodiscard]] StripedRead Stripes() const {
    return {source_.stripes, source_.timeout + ReplayTime(layout_), source_.timeout};
  }

  [[nodiscard]] Result<Model> Read(const Sink& sink) const override {
    StripedRead read = Stripes();
    ModelBuilder builder(layout_, All(tensors()), sink);
    HW_TRY(read.Pull(version_.number, builder));
    if (builder.digest() != version_.digest) {
      return Error{ErrorCode::kCorrupt,
                   fmt::format("the hub sent version {} with the wrong digest", version_.number)};
    }
    return std::move(builder).Finish(version_);
  }

 private:
  Version version_;
  Progress progress_;
  Layout layout_;
  Source source_;
};

class HubReader final : public Reader {
 public:
  HubReader(TlsContext tls, AddressBook addresses, Duration timeout)
      : tls_(std::move(tls)), timeout_(timeout), head_(tls_, std::move(addresses), timeout) {}

  Status Connect(const Manner& manner) {
    head_.set_manner(manner);
    return head_.Connect();
  }

  Result<Version> Newest() override {
    Question question;
    question.mutable_newest();
    auto version = AskVersion(question);
    HW_TRY(version);
    HW_TRY(Admit(*version));
    return version;
  }

  Result<Model> ReadVersion(std::uint64_t number) override { return ReadTensors(number, All); }
  Result<Model> ReadNewest() override { return ReadTensors(std::nullopt, All); }

  Result<Model> ReadTensors(std::optional<std::uint64_t> number, const Choice& choose) override {
    return Read(number, choose,
                [](const Model& /*model*/, const ModelStream& pull) { return pull({}); });
  }

  Result<Model> Read(std::optional<std::uint64_t> number, const Choice& choose, const Use& use) {
    std::optional<StripedRead> read;
    Result<Model> model = ReadOnce(read, number, choose, use);
    if (number) return model;
    for (int tried = 1; tried < kMostVersionsTried && IsGone(model); ++tried)
      model = ReadOnce(read, number, choose, use);
    if (IsGone(model)) return Error{ErrorCode::kUnavailable, model.error().message};
    return model;
  }

  Result<std::vector<LedgerEntry>> Entries(std::uint64_t first_index, std::uint32_t most) override {
    std::vector<LedgerEntry> entries;
    for (bool more = true; more && entries.size() < most;) {
      Question question;
      question.mutable_entries()->set_first_index(entries.empty() ? first_index
                                                                  : entries.back().index + 1);
      question.mutable_entries()->set_most(most - static_cast<std::uint32_t>(entries.size()));
      const auto answer = head_.Ask(question, Answer::kEntries);
      HW_TRY(answer);
      for (const std::string& manifest : answer->entries().manifests()) {
        auto entry = EntryOf(manifest);
        if (!entry.ok()) return Broken(entry.error().message);
        entries.push_back(*std::move(entry));
      }
      more = answer->entries().more() && answer->entries().manifests_size() > 0;
    }
    return entries;
  }

  Result<Verdict> Lookup(const DeltaId& delta) override {
    Question question;
    *question.mutable_lookup() = ToProto(delta);
    const auto answer = head_.Ask(question, Answer::kVerdict);
    HW_TRY(answer);
    if (answer->verdict() > static_cast<std::uint32_t>(Verdict::kRefusedFrozen)) {
      return Broken("an unknown verdict");
    }
    return static_cast<Verdict>(answer->verdict());
  }

  Result<std::string> StatusJson() override {
    Question question;
    question.mutable_status();
    const auto answer = head_.Ask(question, Answer::kStatusJson);
    HW_TRY(answer);
    return answer->status_json();
  }

  Result<std::unique_ptr<HeldVersion>> Hold(std::optional<std::uint64_t> number) override {
    auto held = HoldOnce(number);
    return number ? std::move(held) : UnlessGone(std::move(held));
  }

  Result<std::unique_ptr<HeldVersion>> HoldNext(std::uint64_t last) override {
    const Result<Version> newest = Newest();
    HW_TRY(newest);
    if (newest->number <= last) return std::unique_ptr<HeldVersion>();
    Question question;
    question.mutable_history();
    const auto answer = head_.Ask(question, Answer::kHistory);
    HW_TRY(answer);
    const std::uint64_t next = NextAfter(last, answer->history());
    if (next <= last) return std::unique_ptr<HeldVersion>();
    return UnlessGone(HoldOnce(next));
  }

  Status Report(std::uint64_t version, const Figures& figures,
                const std::function<bool()>& give_up) override {
    Question question;
    proto::Evaluation& evaluation = *question.mutable_order()->mutable_evaluation();
    evaluation.set_version(version);
    std::random_device entropy;
    evaluation.set_id(std::uniform_int_distribution<std::uint64_t>()(entropy));
    for (const auto& [name, value] : figures) {
      proto::Evaluation::Figure& figure = *evaluation.add_figures();
      figure.set_name(name);
      figure.set_value(value);
    }
    HW_TRY(CheckFigures(evaluation));
    for (;; std::this_thread::sleep_for(kAskAgain)) {
      const auto answer = head_.Ask(question, Answer::kOrder);
      if (answer.ok() && answer->order().stage() == proto::OrderState::SETTLED) return {};
      if (!answer.ok() && answer.error().code != ErrorCode::kUnavailable) return answer.error();
      if (!give_up || !give_up()) continue;
      return Error{ErrorCode::kUnavailable,
                   fmt::format("the figures of version {} aren't in the ledger yet: {}", version,
                               answer.ok() ? "see `headwater status`" : answer.error().message)};
    }
  }

 private:
  // A head that a spare has replaced answers until it learns of that, maybe at the same address.
  Status Admit(const Version& version) {
    if (version.number < newest_) {
      head_.Close();
      return Error{ErrorCode::kUnavailable,
                   fmt::format("{} has only version {}, and {} gave version {}", head_.address(),
                               version.number, newest_from_, newest_)};
    }
    newest_ = version.number;
    newest_from_ = head_.address();
    return {};
  }

  Result<Version> AskVersion(const Question& question) {
    const auto answer = head_.Ask(question, Answer::kVersion);
    HW_TRY(answer);
    return FromProto(answer->version());
  }

  // The caller named no version, so another will do.
  static Result<std::unique_ptr<HeldVersion>> UnlessGone(
      Result<std::unique_ptr<HeldVersion>> held) {
    if (held.ok() || held.error().code != ErrorCode::kNotFound) return held;
    return Error{ErrorCode::kUnavailable, held.error().message};
  }

  Result<std::unique_ptr<HeldVersion>> HoldOnce(std::optional<std::uint64_t> number) {
    const auto model = AskModel(number);
    HW_TRY(model);
    Version version = FromProto(model->version());
    auto layout = Layout::Of(FromProto(model->spec()));
    if (!layout.ok()) return Broken(layout.error().message);
    auto stripes = StripesOf(*model, *layout);
    HW_TRY(stripes);
    auto hold = VersionHold::Take(*stripes, version.number, timeout_);
    HW_TRY(hold);
    StripedRead read(*stripes, timeout_ + ReplayTime(*layout), timeout_);
    HW_TRY(LearnDigest(version, *layout, read));
    Question question;
    question.mutable_find()->set_version(version.number);
    const auto found = head_.Ask(question, Answer::kFindings);
    HW_TRY(found);
    return std::unique_ptr<HeldVersion>(std::make_unique<HubVersion>(
        version, FromProto(found->findings().progress()), *std::move(layout),
        HubVersion::Source{*std::move(stripes), timeout_, *std::move(hold)}));
  }

  Result<Answer::Model> AskModel(std::optional<std::uint64_t> number) {
    Question question;
    question.mutable_model();
    if (number) question.set_model_of(*number);
    auto answer = head_.Ask(question, Answer::kModel);
    HW_TRY(answer);
    if (!number) HW_TRY(Admit(FromProto(answer->model().version())));
    return std::move(*answer->mutable_model());
  }

  static bool IsGone(const Result<Model>& model) {
    return !model.ok() && model.error().code == ErrorCode::kNotFound;
  }

  // `read` keeps the connections to the stripes for another try.
  Result<Model> ReadOnce(std::optional<StripedRead>& read, std::optional<std::uint64_t> number,
                         const Choice& choose, const Use& use) try {
    const auto answer = AskModel(number);
    HW_TRY(answer);
    Version version = FromProto(answer->version());
    const auto layout = Layout::Of(FromProto(answer->spec()));
    if (!layout.ok()) return Broken(layout.error().message);
    if (!read) {
      const auto stripes = StripesOf(*answer, *layout);
      HW_TRY(stripes);
      read.emplace(*stripes, timeout_ + ReplayTime(*layout), timeout_);
    }
    const std::vector<bool> wanted = choose(layout->tensors());
    if (wanted.size() != layout->tensors().size()) {
      return Error{ErrorCode::kInvalid, "the choice must have one flag for each tensor"};
    }
    if (number) HW_TRY(LearnDigest(version, *layout, *read));
    Model model{version, layout->tensors(), std::vector<std::vector<float>>(wanted.size())};
    const auto pull = [&](const ValueSink& sink) -> Status {
      ModelBuilder builder(*layout, wanted, sink);
      HW_TRY(read->Pull(version.number, builder));
      if (builder.digest() != version.digest) {
        return Broken(fmt::format("version {} with the wrong digest", version.number));
      }
      model.values = std::move(builder).Finish(version).values;
      return {};
    };
    HW_TRY(use(model, pull));
    return model;
  } catch (const std::bad_alloc&) {
    head_.Close();
    return Error{ErrorCode::kIo, "the model doesn't fit in memory, at 4 bytes a value"};
  }

  Result<std::shared_ptr<StripeFinder>> StripesOf(const Answer::Model& model,
                                                  const Layout& layout) {
    const auto count = static_cast<std::uint32_t>(model.stripe_addresses_size());
    if (count == 0 || !layout.FitsStripes(count).ok()) {
      return Broken("a number of stripes that doesn't fit its model");
    }
    return StripeFinder::Of(tls_, head_, model, timeout_);
  }

  Error Broken(std::string_view what) { return head_.Broken(what); }

  TlsContext tls_;
  Duration timeout_;
  HubChannel head_;
  std::uint64_t newest_ = 0;
  std::string newest_from_;
};

}  // namespace

StripedRead StripesOf(const HeldVersion& version) {
  return dynamic_cast<const HubVersion&>(version).Stripes();
}

// A failure of `use` itself says nothing about the hub, whatever its code.
Result<Model> StreamModel(Reader& reader, std::optional<std::uint64_t> number, const Use& use) {
  Status used;
  Result<Model> read = dynamic_cast<HubReader&>(reader).Read(
      number, All, [&](const Model& model, const ModelStream& pull) {
        Status pulled;
        used = use(model, [&](const ValueSink& sink) { return pulled = pull(sink); });
        return pulled;
      });
  HW_TRY(read);
  if (used.ok()) return read;
  return Error{used.error().code == ErrorCode::kNotFound ? ErrorCode::kIo : used.error().code,
               used.error().message};
}

// NOLINTNEXTLINE(performance-unnecessary-value-param): programs link against this signature.
Result<std::unique_ptr<Reader>> Reader::Open(HubAddress hub, std::chrono::milliseconds timeout) {
  auto tls = TlsContext::Load(hub.credentials);
  HW_TRY(tls);
  return OpenReader(*std::move(tls), hub.address, timeout);
}

Result<std::unique_ptr<Reader>> OpenReader(TlsContext tls, const std::string& address,
                                           std::chrono::milliseconds timeout,
                                           const Manner& manner) {
  auto addresses = AddressBook::Parse(address);
  HW_TRY(addresses);
  auto reader = std::make_unique<HubReader>(std::move(tls), *std::move(addresses), timeout);
  HW_TRY(reader->Connect(manner));
  return std::unique_ptr<Reader>(std::move(reader));
}

}  // namespace headwater
