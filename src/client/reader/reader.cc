#include "headwater/reader.h"

#include <fmt/format.h>

#include "base/convert.h"
#include "base/try.h"
#include "client/reader/public_forms.h"
#include "client/reader/striped_read.h"

namespace headwater {
namespace {

using proto::Answer;
using proto::Question;
using Use = std::function<Status(const Model&, const ModelStream&)>;

// A stripe is silent while it makes a shard again from its disk, at this pace or better.
constexpr std::uint64_t kReplayedEachSecond = 2'000'000;
// A hub that keeps few versions may let go of the newest before the reader has connected.
constexpr int kMostVersionsTried = 8;

std::vector<bool> All(const std::vector<TensorSpec>& tensors) {
  std::vector<bool> all(tensors.size(), true);
  return all;
}

class HubReader final : public Reader {
 public:
  HubReader(TlsContext tls, AddressBook addresses, Duration timeout)
      : tls_(std::move(tls)), timeout_(timeout), head_(tls_, std::move(addresses), timeout) {}

  Status Connect() { return head_.Connect(); }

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
    if (answer->verdict() > static_cast<std::uint32_t>(Verdict::kRefusedRestored)) {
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

  static bool IsGone(const Result<Model>& model) {
    return !model.ok() && model.error().code == ErrorCode::kNotFound;
  }

  // `read` keeps the connections to the stripes for another try.
  Result<Model> ReadOnce(std::optional<StripedRead>& read, std::optional<std::uint64_t> number,
                         const Choice& choose, const Use& use) try {
    Question question;
    question.mutable_model();
    if (number) question.set_model_of(*number);
    const auto answer = head_.Ask(question, Answer::kModel);
    HW_TRY(answer);
    Version version = FromProto(answer->model().version());
    if (!number) HW_TRY(Admit(version));
    const auto layout = Layout::Of(FromProto(answer->model().spec()));
    if (!layout.ok()) return Broken(layout.error().message);
    if (!read) {
      const auto stripes = StripesOf(answer->model(), *layout);
      HW_TRY(stripes);
      read.emplace(tls_, *stripes,
                   timeout_ + std::chrono::seconds(layout->shard(0).count / kReplayedEachSecond));
    }
    const std::vector<bool> wanted = choose(layout->tensors());
    if (wanted.size() != layout->tensors().size()) {
      return Error{ErrorCode::kInvalid, "the choice must have one flag for each tensor"};
    }
    Model model{version, layout->tensors(), std::vector<std::vector<float>>(wanted.size())};
    const auto pull = [&](const ValueSink& sink) -> Status {
      ModelBuilder builder(*layout, wanted, sink);
      HW_TRY(read->Pull(version.number, builder));
      // The ledger has no digest for the versions of earlier releases.
      if (number && version.digest == Digest()) version.digest = builder.digest();
      if (builder.digest() != version.digest) {
        return Broken(fmt::format("version {} with the wrong digest", version.number));
      }
      model.version = version;
      model.values = std::move(builder).Finish(version).values;
      return {};
    };
    HW_TRY(use(model, pull));
    return model;
  } catch (const std::bad_alloc&) {
    head_.Close();
    return Error{ErrorCode::kIo, "the model doesn't fit in memory, at 4 bytes a value"};
  }

  Result<std::vector<AddressBook>> StripesOf(const Answer::Model& model, const Layout& layout) {
    const auto count = static_cast<std::uint32_t>(model.stripe_addresses_size());
    if (count == 0 || !layout.FitsStripes(count).ok()) {
      return Broken("a number of stripes that doesn't fit its model");
    }
    if (count > 1) head_.Learn(model.stripe_addresses());
    std::vector<AddressBook> stripes;
    for (const std::string& address : model.stripe_addresses()) {
      auto book = AddressBook::Parse(stripes.empty() ? head_.address() : address);
      if (!book.ok()) return Broken("a stripe without an address");
      stripes.push_back(*std::move(book));
    }
    return stripes;
  }

  Error Broken(std::string_view what) { return head_.Broken(what); }

  TlsContext tls_;
  Duration timeout_;
  HubChannel head_;
  std::uint64_t newest_ = 0;
  std::string newest_from_;
};

}  // namespace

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
  auto addresses = AddressBook::Parse(hub.address);
  HW_TRY(addresses);
  auto reader = std::make_unique<HubReader>(*std::move(tls), *std::move(addresses), timeout);
  HW_TRY(reader->Connect());
  return std::unique_ptr<Reader>(std::move(reader));
}

}  // namespace headwater
