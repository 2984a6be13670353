#include "headwater/reader.h"

#include <fmt/format.h>

#include <cstring>

#include "base/convert.h"
#include "base/try.h"
#include "proto/reader.pb.h"
#include "proto/site.pb.h"
#include "reader/blocking_channel.h"
#include "reader/public_forms.h"

namespace headwater {
namespace {

using proto::Answer;
using proto::Question;

class HubReader final : public Reader {
 public:
  HubReader(TlsContext tls, std::string address, Duration timeout)
      : tls_(std::move(tls)), address_(std::move(address)), channel_(timeout) {}

  Status Connect() {
    HW_TRY(channel_.Dial(tls_, address_));
    proto::FromSite hello;
    hello.mutable_hello()->set_reader(true);
    return channel_.Write(hello);
  }

  Result<Version> Newest() override {
    Question question;
    question.mutable_newest();
    const auto answer = Ask(question, Answer::kNewest);
    HW_TRY(answer);
    return FromProto(answer->newest());
  }

  Result<Model> ReadNewest() override {
    Question question;
    question.mutable_model();
    const auto answer = Ask(question, Answer::kModel);
    HW_TRY(answer);
    const auto layout = Layout::Of(FromProto(answer->model().spec()));
    if (!layout.ok()) return Broken(layout.error().message);
    const auto weights = ReadValues(layout->values());
    HW_TRY(weights);
    const Version version = FromProto(answer->model().version());
    if (layout->DigestOfModel(*weights) != version.digest) {
      return Broken(fmt::format("version {} with the wrong digest", version.number));
    }
    return ModelOf(version, *layout, *weights);
  }

  Result<std::vector<LedgerEntry>> Entries(std::uint64_t first_index, std::uint32_t most) override {
    std::vector<LedgerEntry> entries;
    for (bool more = true; more && entries.size() < most;) {
      Question question;
      question.mutable_entries()->set_first_index(entries.empty() ? first_index
                                                                  : entries.back().index + 1);
      question.mutable_entries()->set_most(most - static_cast<std::uint32_t>(entries.size()));
      const auto answer = Ask(question, Answer::kEntries);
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
    const auto answer = Ask(question, Answer::kVerdict);
    HW_TRY(answer);
    if (answer->verdict() > static_cast<std::uint32_t>(Verdict::kRefusedClosed)) {
      return Broken("an unknown verdict");
    }
    return static_cast<Verdict>(answer->verdict());
  }

  Result<std::string> StatusJson() override {
    Question question;
    question.mutable_status();
    const auto answer = Ask(question, Answer::kStatusJson);
    HW_TRY(answer);
    return answer->status_json();
  }

 private:
  Result<Answer> Ask(const Question& question, Answer::KindCase expected) {
    Answer answer;
    // The hub may have closed a connection that lay idle, and no question changes anything.
    const bool reused = channel_.is_open();
    Status status = Exchange(question, answer);
    if (!status.ok() && reused && !channel_.timed_out()) status = Exchange(question, answer);
    HW_TRY(status);
    if (answer.has_failure()) {
      return Error{answer.failure().lasting() ? ErrorCode::kRefused : ErrorCode::kUnavailable,
                   answer.failure().message()};
    }
    if (answer.kind_case() != expected) return Broken("an answer to another question");
    return answer;
  }

  Status Exchange(const Question& question, Answer& answer) {
    if (!channel_.is_open()) HW_TRY(Connect());
    Status status = channel_.Write(question);
    if (status.ok()) status = channel_.Read(answer, body_);
    return status.ok() ? status : Lost(status.error());
  }

  // Grows with what arrives, so that a wrong size alone allocates nothing.
  Result<std::vector<float>> ReadValues(std::uint64_t count) {
    std::vector<float> values;
    for (Answer frame; values.size() < count;) {
      if (const Status read = channel_.Read(frame, body_); !read.ok()) return Lost(read.error());
      const std::size_t added = body_.size() / sizeof(float);
      if (!frame.has_values() || added == 0 || added > count - values.size()) {
        return Broken("values that don't fit its model");
      }
      values.resize(values.size() + added);
      std::memcpy(&values[values.size() - added], body_.data(), added * sizeof(float));
    }
    return values;
  }

  [[nodiscard]] Error Lost(const Error& cause) const {
    return {ErrorCode::kUnavailable,
            fmt::format("lost the hub at {}: {}", address_, cause.message)};
  }

  Error Broken(std::string_view what) {
    channel_.Close();
    return {ErrorCode::kCorrupt, fmt::format("the hub at {} sent {}", address_, what)};
  }

  TlsContext tls_;
  std::string address_;
  BlockingChannel channel_;
  Bytes body_;
};

}  // namespace

Result<std::unique_ptr<Reader>> Reader::Open(HubAddress hub, std::chrono::milliseconds timeout) {
  auto tls = TlsContext::Load(hub.credentials);
  HW_TRY(tls);
  auto reader = std::make_unique<HubReader>(*std::move(tls), std::move(hub.address), timeout);
  HW_TRY(reader->Connect());
  return std::unique_ptr<Reader>(std::move(reader));
}

}  // namespace headwater
