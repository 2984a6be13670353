// Readers and the hub's service, over real connections.
#include "headwater/reader.h"

#include <cmath>
#include <future>
#include <random>

#include "client/reader/blocking_channel.h"
#include "client/reader/model_builder.h"
#include "net/relay.h"
#include "numeric/buffer_values.h"
#include "proto/reader.pb.h"
#include "reader/fake_hub.h"

namespace headwater {
namespace {

using testing::HasSubstr;

class ReaderTest : public testing::Test {
 protected:
  std::unique_ptr<Reader> Open(std::chrono::milliseconds timeout = 60s) {
    return hub_.Open(timeout);
  }

  FakeHub hub_;
  FakeHub::Process& head_ = hub_.processes[0];
};

TEST_F(ReaderTest, ReadsTheModelTensorByTensor) {
  const auto model = Open()->ReadNewest();
  ASSERT_TRUE(model.ok()) << model.error().message;
  EXPECT_EQ(model->version, hub_.VersionOf(7));
  EXPECT_THAT(model->values.at(0), testing::ElementsAre(150'023, 150'024, 150'025));
  EXPECT_EQ(model->values.at(1).size(), 150'000);
  EXPECT_EQ(model->values.at(1).back(), 150'006);
}

TEST(ModelBuilder, GivesABuffersInfinitiesAndNotTheirStandIns) {
  const std::vector<double> given{INFINITY, -INFINITY, -0.0, 0.1};
  const Layout layout = *Layout::Of({{"least", {given.size()}, DType::kFloat64, true}});
  std::vector<float> vector(layout.values());
  ToTerms(DType::kFloat64, std::as_bytes(std::span(given)).data(), layout.tensor(0).Of(vector));
  ModelBuilder builder(layout, {true});
  ASSERT_TRUE(ModelBuilder::Part(builder, 0, 1).Add(std::as_bytes(std::span(vector))).ok());
  const std::vector<float> terms = std::move(builder).Finish({}).values.at(0);
  for (std::size_t at = 0; at < given.size(); ++at) {
    const double sum = double{terms[3 * at]} + terms[3 * at + 1] + terms[3 * at + 2];
    EXPECT_EQ(sum, given[at]);
    EXPECT_EQ(std::signbit(sum), std::signbit(given[at]));
  }
}

TEST_F(ReaderTest, WaitsForAFrameThatTakesLongerThanTheTimeoutToFlowIn) {
  const Relay relay(head_.address(), 150ms);
  const auto model = hub_.Open(2s, relay.address())->ReadNewest();
  EXPECT_TRUE(model.ok()) << model.error().message;
}

TEST_F(ReaderTest, RefusesValuesThatFailTheirDigest) {
  head_.wrong = true;
  EXPECT_EQ(Open()->ReadNewest().error().code, ErrorCode::kCorrupt);
}

TEST_F(ReaderTest, AVersionThatTheLedgerHasNoDigestForIsCheckedAgainstAFirstRead) {
  hub_.has_digests = false;
  int pulls = 0;
  head_.on_pull = [&](std::uint64_t /*skip*/) { head_.wrong = ++pulls > 3 && pulls % 2 == 0; };
  const auto reader = Open();
  const auto held = reader->Hold(7);
  ASSERT_TRUE(held.ok()) << held.error().message;
  EXPECT_EQ((*held)->version(), hub_.VersionOf(7));
  EXPECT_EQ(reader->ReadVersion(7)->version, hub_.VersionOf(7));
  const auto wrong_read = (*held)->Read({});
  const auto wrong_version = reader->ReadVersion(7);
  EXPECT_TRUE(!wrong_read.ok() && wrong_read.error().code == ErrorCode::kCorrupt);
  EXPECT_TRUE(!wrong_version.ok() && wrong_version.error().code == ErrorCode::kCorrupt);
}

TEST_F(ReaderTest, ReadsMoreEntriesThanOneAnswerHolds) {
  const auto reader = Open();
  const auto entries = *reader->Entries(2, 5000);
  ASSERT_EQ(entries.size(), kEntries - 1);
  EXPECT_EQ(entries.back().index, kEntries);
  EXPECT_EQ(entries[0].version, 0);
  EXPECT_EQ(entries[0].step_bytes, 99);
  EXPECT_EQ(entries[1].version, std::nullopt);
  EXPECT_EQ(entries[1].judgements.at(0).verdict, Verdict::kRefusedStale);
  EXPECT_EQ(reader->Entries(1, 1500)->size(), 1500);
  EXPECT_TRUE(reader->Entries(kEntries + 1, 10)->empty());
}

TEST_F(ReaderTest, PassesOnVerdictsFailuresAndStatus) {
  const auto reader = Open();
  EXPECT_EQ(*reader->Lookup({0, 1, 1}), Verdict::kRefusedClosed);
  EXPECT_EQ(reader->Lookup({0, 0, 1}).error().code, ErrorCode::kRefused);
  hub_.recovered = false;
  EXPECT_EQ(reader->Newest().error().code, ErrorCode::kUnavailable);
  EXPECT_THAT(*reader->StatusJson(), HasSubstr(R"("leader":"north")"));
}

TEST_F(ReaderTest, AStalledCallTimesOutAndHoldsUpNoOtherReader) {
  hub_.stalled = true;
  const auto reader = Open(2s);
  EXPECT_THAT(reader->Newest().error().message, HasSubstr("no answer in 2 s"));
  EXPECT_TRUE(Open()->StatusJson().ok());
  hub_.stalled = false;
  hub_.stalled.notify_all();
  EXPECT_EQ(reader->Newest()->number, 7);
}

TEST_F(ReaderTest, AConnectionThatTheHubClosedIsReplacedUnnoticed) {
  const auto reader = Open();
  ASSERT_TRUE(reader->Newest().ok());
  asio::post(hub_.io, asio::use_future([this] { head_.latest.lock()->Close(); })).get();
  EXPECT_TRUE(reader->Newest().ok());
  head_.service.Stop();
  EXPECT_EQ(reader->Newest().error().code, ErrorCode::kUnavailable);
}

TEST_F(ReaderTest, AnOlderVersionFromTheSameAddressIsUnavailable) {
  const auto reader = Open();
  ASSERT_EQ(reader->Newest()->number, 7);
  hub_.Advance(6);
  const Result<Version> older = reader->Newest();
  ASSERT_FALSE(older.ok());
  EXPECT_EQ(older.error().code, ErrorCode::kUnavailable);
  EXPECT_FALSE(reader->ReadNewest().ok());
  hub_.Advance(8);
  EXPECT_EQ(reader->ReadNewest()->version.number, 8);
}

TEST_F(ReaderTest, AReplacedHeadCannotTakeAReaderBack) {
  auto spare = std::make_unique<FakeHub>(1, hub_.authority);
  auto replaced = std::make_unique<FakeHub>(1, hub_.authority);
  spare->Advance(8);
  const auto reader =
      hub_.Open(60s, spare->processes[0].address() + "," + replaced->processes[0].address());
  // Either may have answered first.
  if (reader->Newest()->number != 8) std::swap(spare, replaced);
  spare->Advance(9);
  ASSERT_EQ(reader->Newest()->number, 9);
  spare.reset();
  EXPECT_THAT(reader->Newest().error().message, HasSubstr("has only version"));
  EXPECT_EQ(reader->ReadNewest().error().code, ErrorCode::kUnavailable);
  replaced->Advance(9);
  EXPECT_EQ(reader->Newest()->number, 9);
}

std::optional<ErrorCode> FailureOf(const auto& result) {
  return result.ok() ? std::nullopt : std::optional(result.error().code);
}

TEST_F(ReaderTest, NoCallReachesAnotherRunAtTheSameAddress) {
  hub_.OpenAs({"run", Role::kReader, "", "judge"});
  const std::vector<std::function<std::optional<ErrorCode>(Reader&)>> calls{
      [](Reader& reader) { return FailureOf(reader.Newest()); },
      [](Reader& reader) { return FailureOf(reader.ReadNewest()); },
      [](Reader& reader) { return FailureOf(reader.ReadVersion(7)); },
      [](Reader& reader) { return FailureOf(reader.Entries(5, 1)); },
      [](Reader& reader) {
        return FailureOf(reader.Lookup({0, 1, 1}));
      },
      [](Reader& reader) { return FailureOf(reader.StatusJson()); },
      [](Reader& reader) { return FailureOf(reader.Hold(7)); },
      [](Reader& reader) { return FailureOf(reader.HoldNext(7)); },
      [](Reader& reader) {
        return FailureOf(reader.Report(7, {{"loss", 1}}, [] { return true; }));
      }};
  for (const auto& first : calls) {
    const auto reader = Open();
    ASSERT_EQ(first(*reader), std::nullopt);
    hub_.origin = 2;
    hub_.reports = 0;
    for (const auto& later : calls) EXPECT_EQ(later(*reader), ErrorCode::kRefused);
    EXPECT_EQ(hub_.reports, 0);
    hub_.origin = 1;
    EXPECT_EQ(first(*reader), std::nullopt);
  }
}

TEST_F(ReaderTest, AReportWithNoWayToGiveUpWaitsUntilItIsRecorded) {
  hub_.OpenAs({"run", Role::kReader, "", "judge"});
  hub_.slow_reports = 2;
  EXPECT_TRUE(Open()->Report(7, {{"loss", 1}}, {}).ok());
  EXPECT_EQ(hub_.reports, 3);
}

TEST_F(ReaderTest, AHubThatCannotNameItsRunGivesOnlyItsStatus) {
  const auto reader = Open();
  ASSERT_TRUE(reader->Newest().ok());
  hub_.origin = 0;
  EXPECT_EQ(FailureOf(reader->Lookup({0, 1, 1})), ErrorCode::kUnavailable);
  EXPECT_TRUE(reader->StatusJson().ok());
}

TEST_F(ReaderTest, ReadsAndHoldsNeedNoOldEntries) {
  hub_.has_old_entries = false;
  const auto reader = Open();
  EXPECT_TRUE(reader->ReadNewest().ok());
  EXPECT_TRUE(reader->Hold(7).ok());
}

TEST_F(ReaderTest, ReadersPastTheLimitAreTurnedAway) {
  std::vector<std::unique_ptr<Reader>> readers;
  while (std::ssize(readers) < ReaderService::kMaxConnections) {
    ASSERT_TRUE(readers.emplace_back(Open())->Newest().ok());
  }
  EXPECT_EQ(Open()->Newest().error().code, ErrorCode::kUnavailable);
  EXPECT_THAT(Open()->Newest().error().message, testing::HasSubstr("which is the limit"));
  EXPECT_TRUE(readers.front()->Newest().ok());
  hub_.OpenAs({"run", Role::kOperator, "", ""});
  EXPECT_TRUE(Open()->Newest().ok());
}

TEST_F(ReaderTest, MangledQuestionsCostOnlyTheirOwnConnection) {
  const auto bystander = Open();
  const TlsContext tls = hub_.authority.Issue(Role::kSite, "north");
  proto::FromSite hello;
  hello.mutable_hello()->set_reader(true);
  std::mt19937_64 random(1);
  BlockingChannel channel(60s);
  HubDialer dialer(channel.io(), tls, *AddressBook::Parse(head_.address()), 60s);
  std::string address;
  int answered = 0;
  for (int trial = 0; trial < 300; ++trial) {
    if (!channel.is_open()) {
      ASSERT_TRUE(channel.Dial(dialer, address).ok() && channel.Write(hello).ok());
      dialer.Found(address);
    }
    // Any bytes at all, inside one of the question's fields.
    std::string field(random() % 3 * 2, '\0');
    for (char& byte : field)
      byte = static_cast<char>(random() % 3 == 0 ? random() : 8 << random() % 2);
    proto::Question::Nothing frame;
    frame.GetReflection()->MutableUnknownFields(&frame)->AddLengthDelimited(
        static_cast<int>(std::array{3, 4, 5, 15}.at(random() % 4)), field);
    proto::Answer answer;
    Bytes body;
    if (channel.Write(frame).ok() && channel.Read(answer, body).ok()) ++answered;
    ASSERT_FALSE(channel.timed_out());
  }
  EXPECT_THAT(answered, testing::AllOf(testing::Gt(30), testing::Lt(270)));
  EXPECT_TRUE(bystander->Newest().ok());
}

}  // namespace
}  // namespace headwater
