// The Channel that Dial and Listener make. Private to this folder.
#pragma once

#include <unistd.h>

#include <atomic>
#include <memory>
#include <span>
#include <string>

#include "net/channel.h"
#include "net/openssl.h"
#include "net/protocols.h"
#include "net/quota.h"
#include "net/socket_intake.h"

namespace headwater {

// OpenSSL reads from a buffer and writes into one, so that one system call moves many records and
// none can raise SIGPIPE.
class TlsChannel final : public Channel, public std::enable_shared_from_this<TlsChannel> {
 public:
  // RFC 8446 allows an AES-GCM key 2^24.5 records, and OpenSSL doesn't change keys by itself.
  static constexpr std::uint64_t kRecordsPerKey = std::uint64_t{1} << 22;

  // What the sites at one Listener share.
  struct SiteQuotas {
    std::shared_ptr<Quota> connections;
    std::shared_ptr<Quota> header_bytes;
    std::string closed;  // If not empty, why it takes nothing but revocations.
  };

  TlsChannel(TlsContext tls, asio::ip::tcp::socket socket);
  ~TlsChannel() override { Disconnect(); }

  // Closes the channel at the deadline, unless Handshake has succeeded by then.
  void LimitHandshake(Duration timeout);
  // The handshake's two sides. The socket must be connected.
  asio::awaitable<Status> Call(std::string_view protocol, Packets packets = Packets::kLargest);
  asio::awaitable<Status> Answer(SiteQuotas quotas, std::string machine = "");

  asio::awaitable<Status> Read(google::protobuf::MessageLite& header, Bytes& body) override;
  asio::awaitable<Status> ReadHeader(google::protobuf::MessageLite& header) override;
  asio::awaitable<Status> ReadBody(Bytes& body) override;
  asio::awaitable<Status> Write(const google::protobuf::MessageLite& header,
                                ByteView body) override;
  void MoreFollows() override { more_follows_ = true; }
  void Close() override;
  void LimitFrames(std::size_t header_bytes, std::size_t body_bytes) override;
  // Closes the channel. Returns the first cause that it was closed for.
  Error Fail(Error cause);

  [[nodiscard]] bool closed() const { return failure_.has_value(); }
  // Whether Call failed only since the path seems to drop large packets.
  [[nodiscard]] bool lost_probe() const { return lost_probe_; }
  // Whether the peer has sent anything.
  [[nodiscard]] bool spoke() const { return spoke_; }
  [[nodiscard]] std::string_view protocol() const;
  void set_records_per_key(std::uint64_t records) { records_per_key_ = records; }
  [[nodiscard]] const Identity& peer() const override { return *peer_; }
  [[nodiscard]] const Identity& credential() const override { return *peer_credential_; }
  [[nodiscard]] const std::string& machine() const override { return machine_; }
  [[nodiscard]] Status JudgeMember() const override { return tls_.JudgeMember(*peer_); }
  [[nodiscard]] Status KnowsWhoIsRevoked() const override { return tls_.AdmitsSites(); }
  [[nodiscard]] std::string revocations() const override { return tls_.revocations(); }
  [[nodiscard]] asio::any_io_executor executor() override { return socket_.get_executor(); }
  [[nodiscard]] asio::ip::tcp::socket& socket() override { return socket_; }

 private:
  static constexpr std::size_t kBatchBytes = std::size_t{8} * SSL3_RT_MAX_PLAIN_LENGTH;

  static Error Lost(int error_number);

  void Disconnect();
  // Why a handshake failed.
  [[nodiscard]] Error Refusal() const;
  asio::awaitable<Status> Negotiate();
  Status IdentifyPeer();
  [[nodiscard]] Status JudgePeer() const;
  Status Admit(const SiteQuotas& quotas);
  asio::awaitable<Status> HearVerdict(std::string& branch);
  void SendProbe(Packets packets);
  asio::awaitable<Status> AnswerProbe();
  asio::awaitable<Status> HearProbe();
  void LimitProbe();
  void Establish();
  // Closes the channel if the peer's credential no longer holds.
  void CheckPeer();
  // What the side that proves a new credential signs. No other connection has it.
  [[nodiscard]] std::string Challenge(bool of_listener) const;
  // The proof of this side's credential, if the peer knows only an earlier one.
  std::optional<std::string> TakeDueProof();
  // The revoked hubs, if the peer is a site or a reader that this side hasn't told of them all.
  std::optional<std::string> TakeDueRevocations();
  // Sends either. Call only between frames.
  void EncryptDueNews();
  // For a side that may never write. It doesn't wait.
  void OfferDueNews();
  asio::awaitable<Status> HearNews(bool is_proof, std::size_t bytes);
  Status HearProof(const std::string& proof);
  asio::awaitable<Status> ReceiveHeader(google::protobuf::MessageLite& header, std::size_t bytes);
  asio::awaitable<Status> Receive(std::span<std::byte> into);
  // After an OpenSSL call returned `result`: success if it only lacks input, else its failure.
  Status Diagnose(int result);
  void Encrypt(ByteView plain);
  // With kSmall, no packet is larger than kSmallSegmentBytes.
  asio::awaitable<Status> Flush(Packets packets = Packets::kLargest);
  // What the socket doesn't take stays for the next Flush.
  void SendWithoutWaiting();
  // Closes the channel if the wait fails.
  asio::awaitable<void> Wait(asio::socket_base::wait_type what);

  TlsContext tls_;
  std::string offered_{kSiteProtocol};
  std::string machine_;
  pid_t process_ = ::getpid();
  asio::ip::tcp::socket socket_;
  asio::steady_timer deadline_;
  SocketIntake intake_;
  Bytes ciphertext_;
  Owned<SSL, SSL_free> ssl_;
  std::shared_ptr<const Identity> peer_;             // As of the handshake.
  std::shared_ptr<const Identity> peer_credential_;  // The newest that it has proved.
  Identity own_credential_;                          // Likewise.
  std::optional<std::uint64_t> proved_revision_;
  std::optional<std::uint64_t> told_revision_;
  std::size_t told_hash_ = 0;  // Of the revoked hubs that the peer was last sent.
  Instant refresh_at_;
  std::uint64_t judged_revision_ = 0;
  Quota::Lease place_;
  std::shared_ptr<Quota> header_quota_;  // Only for a site.
  std::size_t most_header_bytes_ = kMaxHeaderBytes;
  std::size_t most_body_bytes_ = kMaxBodyBytes;
  std::uint64_t records_per_key_ = kRecordsPerKey;
  std::uint64_t records_on_key_ = 0;
  std::atomic<bool> spoke_ = false;
  std::optional<Error> failure_;
  std::size_t probe_bytes_ = 0;
  bool lost_probe_ = false;
  bool established_ = false;
  bool writing_ = false;
  bool more_follows_ = false;
  Bytes header_in_;
  Bytes header_out_;
  std::size_t body_bytes_ = 0;  // Of the frame whose header was read last.
  std::size_t bytes_since_yield_ = 0;
};

// Channel::Dial, for any of net/protocols.h.
asio::awaitable<Result<std::shared_ptr<Channel>>> DialFor(std::string_view protocol, TlsContext tls,
                                                          std::string address, Duration timeout,
                                                          const Gate* gate,
                                                          Packets packets = Packets::kLargest);

}  // namespace headwater
