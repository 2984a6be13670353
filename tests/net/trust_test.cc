// Renewal, revocation, expiry and what one holder may take.
#include <gmock/gmock.h>
#include <google/protobuf/wrappers.pb.h>
#include <gtest/gtest.h>

#include <fstream>
#include <thread>

#include "net/await.h"
#include "net/credentials.h"
#include "net/revocation_swap.h"
#include "net/tls_channel.h"

namespace headwater {
namespace {

using namespace std::chrono_literals;
using google::protobuf::BytesValue;
using ::testing::HasSubstr;

const Identity kHub{"run", Role::kHub, "oslo"};
const Identity kSite{"run", Role::kSite, "oslo", "site-3"};
const Identity kOtherSite{"run", Role::kSite, "oslo", "site-4"};

asio::awaitable<void> Echo(std::shared_ptr<Channel> channel) {
  BytesValue header;
  Bytes body;
  for (Status status; status.ok();) {
    status = co_await channel->Read(header, body);
    if (header.value() == "limit") channel->LimitFrames(100, 10);
    if (status.ok()) status = co_await channel->Write(header, body);
  }
}

class TrustTest : public ::testing::Test {
 protected:
  TrustTest() {
    std::filesystem::create_directories(folder_);
    hub_.KeepAllRevocations([this](const std::string& text) {
      if (disk_full_) return Status(Error{ErrorCode::kIo, "the disk is full"});
      saved_ = text;
      return Status();
    });
  }
  ~TrustTest() override {
    io_.stop();
    thread_.join();
    std::filesystem::remove_all(folder_);
  }

  [[nodiscard]] std::string Pem(const Identity& holder) const {
    return *IssueCredential(authority_.pem(), holder);
  }
  [[nodiscard]] TlsContext Issue(const Identity& holder) const {
    return *TlsContext::FromPem(Pem(holder));
  }
  [[nodiscard]] std::string Revocation(const Identity& holder) const {
    return *SignRevocation(authority_.pem(), holder, WallNow());
  }
  [[nodiscard]] TlsContext Operator(WallTime issued_at = {}) const {
    TlsContext tls = Issue({.run = "run", .role = Role::kOperator, .issued_at = issued_at});
    tls.KeepAllRevocations([](const std::string& /*text*/) { return Status(); });
    return tls;
  }
  std::filesystem::path Put(std::string_view name, const std::string& text) {
    std::ofstream(folder_ / "draft") << text;
    std::filesystem::rename(folder_ / "draft", folder_ / name);
    return folder_ / name;
  }

  Result<std::shared_ptr<Channel>> Dial(const TlsContext& tls) {
    return AwaitOn(io_, Channel::Dial(tls, address_, 30s));
  }
  Status Swap(const TlsContext& tls) { return AwaitOn(io_, SwapRevocations(tls, address_, 30s)); }

  bool Echoes(Channel& channel, const std::string& text = "hello", std::size_t body_bytes = 3) {
    BytesValue header;
    header.set_value(text);
    const Bytes body(body_bytes, std::byte{7});
    Bytes back;
    return AwaitOn(io_, channel.Write(header, body)).ok() &&
           AwaitOn(io_, channel.Read(header, back)).ok() && header.value() == text && back == body;
  }

  std::filesystem::path folder_ =
      std::filesystem::temp_directory_path() / ("trust-" + std::to_string(::getpid()));
  TestAuthority authority_;
  TlsContext hub_ = Issue(kHub);
  std::atomic<bool> disk_full_ = false;
  std::string saved_;
  asio::io_context io_;
  asio::executor_work_guard<asio::io_context::executor_type> work_ = asio::make_work_guard(io_);
  std::unique_ptr<Listener> listener_ =
      *Listener::Open(io_, hub_, "127.0.0.1:0", [](const std::shared_ptr<Channel>& channel) {
        asio::co_spawn(channel->executor(), Echo(channel), asio::detached);
      });
  std::string address_ = "127.0.0.1:" + std::to_string(listener_->port());
  std::thread thread_{[this] { io_.run(); }};
};

TEST_F(TrustTest, ARevocationClosesItsHoldersConnectionsAndSaysWhy) {
  const TlsContext site = Issue(kSite);
  const auto channel = *Dial(site);
  const auto other = *Dial(Issue(kOtherSite));
  ASSERT_TRUE(Echoes(*channel));
  ASSERT_TRUE(hub_.AddRevocations(Revocation(kSite)).ok());
  EXPECT_FALSE(Echoes(*channel));
  EXPECT_TRUE(Echoes(*other));
  const Error refusal = Dial(site).error();
  EXPECT_EQ(refusal.code, ErrorCode::kRefused);
  EXPECT_THAT(refusal.message, HasSubstr(R"(site "site-3" of "oslo" was revoked)"));
  EXPECT_TRUE(Dial(Issue(kSite)).ok());
}

TEST_F(TrustTest, AnOlderOrForgedListUndoesNothing) {
  const std::string older = Revocation(kSite);
  const TlsContext site = Issue(kSite);
  const std::string newer = Revocation(kSite);
  ASSERT_TRUE(hub_.AddRevocations(newer).ok());
  ASSERT_TRUE(hub_.AddRevocations(older).ok());
  EXPECT_FALSE(Dial(site).ok());

  const TlsContext other = Issue(kOtherSite);
  std::string renamed = Revocation(kSite);
  renamed.replace(renamed.find("site-3"), 6, "site-4");
  for (const std::string& forged :
       {renamed, *SignRevocation(TestAuthority().pem(), kOtherSite, WallNow()),
        std::string("site oslo site-4 9000000000000000 00"), std::string("junk")}) {
    EXPECT_FALSE(hub_.AddRevocations(forged).ok());
  }
  EXPECT_TRUE(Dial(other).ok());
  EXPECT_EQ(saved_, newer);
}

TEST_F(TrustTest, ACredentialOfTheFirstReleaseCountsAsExpiredAndCanBeRevoked) {
  const TlsContext site = Issue(kSite);
  X509* certificate = SSL_CTX_get0_certificate(site.native().get());
  X509_NAME* subject = X509_get_subject_name(certificate);
  X509_NAME_ENTRY_free(
      X509_NAME_delete_entry(subject, X509_NAME_get_index_by_NID(subject, kIssuedAtField, -1)));
  ASN1_TIME_set_string_X509(X509_getm_notAfter(certificate), "99991231235959Z");
  ASSERT_GT(X509_sign(certificate, ParsePem(authority_.pem()).key.get(), nullptr), 0);

  const auto channel = Dial(site);
  ASSERT_FALSE(channel.ok());
  EXPECT_EQ(channel.error().code, ErrorCode::kUnavailable);
  EXPECT_THAT(channel.error().message, HasSubstr("has no end"));
  EXPECT_EQ(hub_.health().soonest_peer.value().issued_at, WallTime());
  ASSERT_TRUE(hub_.AddRevocations(Revocation(kSite)).ok());
  EXPECT_EQ(Dial(site).error().code, ErrorCode::kRefused);
}

TEST_F(TrustTest, ASwapLevelsBothSidesAndIsNotForSites) {
  const TlsContext the_operator = Operator();
  ASSERT_TRUE(the_operator.AddRevocations(Revocation(kSite)).ok());
  ASSERT_TRUE(hub_.AddRevocations(Revocation(kOtherSite)).ok());
  ASSERT_TRUE(Swap(the_operator).ok());
  EXPECT_EQ(the_operator.health().revoked_holders, 2U);
  EXPECT_EQ(saved_, the_operator.revocations());
  EXPECT_TRUE(Swap(the_operator).ok());
  EXPECT_EQ(Swap(Issue(kSite)).error().code, ErrorCode::kRefused);
}

TEST_F(TrustTest, ASwapFailsUntilTheHubHasSavedTheList) {
  const TlsContext the_operator = Operator();
  ASSERT_TRUE(the_operator.AddRevocations(Revocation(kSite)).ok());
  disk_full_ = true;
  EXPECT_THAT(Swap(the_operator).error().message, HasSubstr("the disk is full"));
  EXPECT_FALSE(Swap(the_operator).ok());
  disk_full_ = false;
  EXPECT_TRUE(Swap(the_operator).ok());
  EXPECT_EQ(saved_, the_operator.revocations());
}

TEST_F(TrustTest, AnExpiredSiteIsToldAndTakesItsRenewedFile) {
  Identity expired = kSite;
  expired.expires_at = std::chrono::sys_days(std::chrono::year(2020) / 2 / 3);
  const TlsContext site = *TlsContext::Load(Put("site.pem", Pem(expired)));
  const Error refusal = Dial(site).error();
  EXPECT_EQ(refusal.code, ErrorCode::kUnavailable);
  EXPECT_THAT(refusal.message, HasSubstr("expired on 2020-02-03"));
  Put("site.pem", Pem(kSite));
  EXPECT_TRUE(Dial(site).ok());
}

TEST_F(TrustTest, AWrongFileLeavesTheCredentialInHand) {
  const TlsContext site = *TlsContext::Load(Put("site.pem", Pem(kSite)));
  for (const std::string& wrong : {Pem(kSite).substr(0, 500), Pem(kHub),
                                   *IssueCredential(TestAuthority().pem(), kSite), std::string()}) {
    Put("site.pem", wrong);
    EXPECT_FALSE(site.Refresh().ok());
    EXPECT_TRUE(Dial(site).ok());
  }
}

TEST_F(TrustTest, ADialerKeepsAwayFromARevokedHubButDoesNotGiveUp) {
  const TlsContext site = *TlsContext::Load(Put("site.pem", Pem(kSite)));
  Put(kRevokedFile, Revocation(kHub));
  const Error refusal = Dial(site).error();
  EXPECT_EQ(refusal.code, ErrorCode::kUnavailable);
  EXPECT_THAT(refusal.message, HasSubstr(R"(the hub of "oslo" was revoked)"));
}

TEST_F(TrustTest, RanksThatShareAFolderKeepARevokedHubThereOnce) {
  const std::filesystem::path credential = Put("site.pem", Pem(kSite));
  const std::string list = Revocation(kHub);
  for (const TlsContext& rank : {*TlsContext::Load(credential), *TlsContext::Load(credential)}) {
    rank.LearnRevokedHubs(list);
  }
  std::uintmax_t kept = 0;
  for (const auto& file : std::filesystem::directory_iterator(credential.parent_path())) {
    if (file.path().filename().string().starts_with("revoked-hubs-")) kept += file.file_size();
  }
  EXPECT_LT(kept, 2 * list.size());
  EXPECT_EQ(TlsContext::Load(credential)->revoked_hubs(), list);
}

TEST_F(TrustTest, AListReadsTheSameAsAnEditorMaySaveIt) {
  std::string line = Revocation(kHub);
  line.pop_back();
  for (const std::string& saved :
       {line, line + "\r\n", " " + line + " \t\n\n", "\xEF\xBB\xBF" + line + "\r\n"}) {
    const TlsContext site = *TlsContext::Load(Put("site.pem", Pem(kSite)));
    Put(kRevokedFile, saved);
    EXPECT_FALSE(Dial(site).ok());
    EXPECT_EQ(site.revocations(), line + "\n");
  }
}

TEST_F(TrustTest, ASiteWhoseCopyOfTheListIsDamagedDialsNobodyAndSaysWhy) {
  const TlsContext site = *TlsContext::Load(Put("site.pem", Pem(kSite)));
  const std::string line = Revocation({"run", Role::kHub, "lima"});
  for (const std::string& damaged : {line.substr(0, 60), line.substr(1)}) {
    Put(kRevokedFile, damaged);
    const Error refusal = Dial(site).error();
    EXPECT_EQ(refusal.code, ErrorCode::kUnavailable);
    EXPECT_THAT(refusal.message, HasSubstr("revoked: line 1"));
  }
  Put(kRevokedFile, line);
  EXPECT_TRUE(Dial(site).ok());
}

TEST_F(TrustTest, SitesAndTheOperatorWaitWhileTheyAreHeldAndRevocationsDoNot) {
  hub_.HoldUntil(Instant::max());
  EXPECT_EQ(Dial(Issue(kSite)).error().code, ErrorCode::kUnavailable);
  EXPECT_EQ(Dial(Operator()).error().code, ErrorCode::kUnavailable);
  EXPECT_TRUE(Swap(Operator()).ok());
  hub_.HoldUntil(Clock::now());
  EXPECT_TRUE(Dial(Operator()).ok());
  EXPECT_TRUE(Dial(Issue(kSite)).ok());
}

TEST_F(TrustTest, ARevocationVoidsWhatWasIssuedWithoutKnowingOfItWhateverItsDate) {
  Identity site = kSite;
  site.issued_at = WallNow() + 10min;
  site.issuer_knew = WallTime();
  const TlsContext from_a_fast_clock = Issue(site);
  EXPECT_TRUE(Dial(from_a_fast_clock).ok());
  ASSERT_TRUE(hub_.AddRevocations(Revocation(kSite)).ok());
  EXPECT_EQ(Dial(from_a_fast_clock).error().code, ErrorCode::kRefused);
  site.issuer_knew = hub_.VoidBefore(kSite);
  const TlsContext renewed = Issue(site);
  EXPECT_TRUE(Dial(renewed).ok());
  ASSERT_TRUE(hub_.AddRevocations(*SignRevocation(authority_.pem(), kSite, site.issued_at)).ok());
  EXPECT_TRUE(Dial(renewed).ok());
}

TEST_F(TrustTest, AConnectionGoesByTheCredentialThatWasRenewedOnIt) {
  Identity brief = kSite;
  brief.expires_at = WallNow() + 48h;
  const std::string first = Pem(brief);
  const TlsContext site = *TlsContext::Load(Put("site.pem", first));
  const auto channel = *Dial(site);
  const auto of_a_thief = *Dial(*TlsContext::Load(Put("stolen.pem", first)));
  const std::string older = Revocation(kSite);
  Put("site.pem", Pem(kSite));
  ASSERT_TRUE(Echoes(*channel));
  ASSERT_TRUE(hub_.AddRevocations(older).ok());
  EXPECT_FALSE(Echoes(*of_a_thief));
  EXPECT_TRUE(Echoes(*channel));
  ASSERT_TRUE(hub_.AddRevocations(Revocation(kSite)).ok());
  EXPECT_FALSE(Echoes(*channel));
}

TEST_F(TrustTest, AProofNeedsThisRunsAuthorityAndThisConnectionsChallenge) {
  const std::string proof = *Issue(kSite).Prove("challenge");
  EXPECT_EQ(hub_.CheckProof(proof, "challenge")->Holder(), kSite.Holder());
  EXPECT_FALSE(hub_.CheckProof(proof, "another").ok());
  EXPECT_FALSE(hub_.CheckProof(proof.substr(0, 100), "challenge").ok());
  EXPECT_FALSE(hub_.CheckProof("", "challenge").ok());
  const TlsContext stranger = TestAuthority().Issue(Role::kSite, "oslo", "site-3");
  EXPECT_FALSE(hub_.CheckProof(*stranger.Prove("challenge"), "challenge").ok());
}

TEST_F(TrustTest, AListInDoubtAdmitsNoSiteAndIsPassedToNoHubUntilTheOperatorMendsIt) {
  const TlsContext site = Issue(kSite);
  const TlsContext other_hub = Issue({"run", Role::kHub, "lima"});
  other_hub.KeepAllRevocations([](const std::string& /*text*/) { return Status(); });
  other_hub.DoubtRevocations("its own is damaged");
  hub_.DoubtRevocations("the list is damaged");
  EXPECT_THAT(Dial(site).error().message, HasSubstr("the list is damaged"));
  EXPECT_FALSE(Swap(other_hub).ok());
  EXPECT_TRUE(other_hub.in_doubt());
  EXPECT_FALSE(Swap(Operator()).ok()) << "it may have been revoked";
  EXPECT_TRUE(hub_.in_doubt());

  const TlsContext the_operator = Operator(kDateOfAuthority);
  ASSERT_TRUE(the_operator.AddRevocations(Revocation(kSite)).ok());
  ASSERT_TRUE(Swap(the_operator).ok());
  EXPECT_EQ(saved_, the_operator.revocations());
  EXPECT_EQ(Dial(site).error().code, ErrorCode::kRefused);
  EXPECT_TRUE(Dial(Issue(kOtherSite)).ok());
  EXPECT_TRUE(Swap(other_hub).ok());
  EXPECT_TRUE(other_hub.in_doubt()) << "that one hub may have missed a line";
  EXPECT_TRUE(other_hub.IsRevoked(site.identity()));
}

TEST_F(TrustTest, HealthNamesTheConnectedPeerThatExpiresFirst) {
  Identity brief = kOtherSite;
  brief.expires_at = WallNow() + 48h;
  const auto lasting = *Dial(Issue(kSite));
  const auto channel = *Dial(Issue(brief));
  ASSERT_TRUE(Echoes(*channel));
  EXPECT_EQ(hub_.health().soonest_peer.value().name, "site-4");
}

TEST_F(TrustTest, LoweredLimitsRefuseAFrameBeforeItIsRead) {
  for (const auto& [header_bytes, body_bytes] : {std::pair(200, 0), std::pair(1, 11)}) {
    const auto channel = *Dial(Issue(kSite));
    ASSERT_TRUE(Echoes(*channel, "limit"));
    EXPECT_TRUE(Echoes(*channel, "small", 10));
    EXPECT_FALSE(Echoes(*channel, std::string(header_bytes, 'h'), body_bytes));
  }
}

TEST_F(TrustTest, FramesSurviveChangesOfKey) {
  const auto channel = *Dial(Issue(kSite));
  dynamic_cast<TlsChannel&>(*channel).set_records_per_key(3);
  for (const std::size_t bytes : {1, 1, 1, 1, 1, 1'000'000, 1}) {
    EXPECT_TRUE(Echoes(*channel, "hello", bytes));
  }
}

TEST(QuotaTest, NoHolderTakesAll) {
  const auto quota = std::make_shared<Quota>(10);
  Quota::Lease first = quota->Take("a", 6, 6);
  EXPECT_TRUE(first);
  EXPECT_FALSE(quota->Take("a", 1, 6));
  EXPECT_FALSE(quota->Take("b", 5, 6));
  EXPECT_TRUE(quota->Take("b", 4, 6));
  first.reset();
  EXPECT_TRUE(quota->Take("b", 6, 6));
}

}  // namespace
}  // namespace headwater
