#include "net/revocation_swap.h"

#include <google/protobuf/wrappers.pb.h>

#include "base/digest.h"
#include "base/try.h"
#include "net/tls_channel.h"

// Three steps: the dialer's digest; the listener's, with its list if they differ; and if that still
// differs, the dialer's list, which the listener answers with its complaint or with nothing.
namespace headwater {
namespace {

using google::protobuf::StringValue;
using google::protobuf::UInt64Value;

constexpr Duration kSwapTimeout = std::chrono::seconds(30);
constexpr std::size_t kMaxComplaintBytes = 4096;

UInt64Value DigestHeader(const std::string& list) {
  UInt64Value header;
  header.set_value(DigestOf(AsBytes(list)).low);
  return header;
}

// Closes the channel if the result is still alive by then.
asio::steady_timer Limit(const std::shared_ptr<Channel>& channel) {
  channel->LimitFrames(kMaxComplaintBytes, kMaxBodyBytes);
  asio::steady_timer deadline(channel->executor(), kSwapTimeout);
  deadline.async_wait([channel](std::error_code /*cancelled*/) { channel->Close(); });
  return deadline;
}

// A `whole` list ends any doubt of this side's.
Status Take(const TlsContext& tls, const Bytes& list, bool whole) {
  HW_TRY(tls.AddRevocations(TextOf(list)));
  return whole && tls.in_doubt() ? tls.TrustRevocations() : Status();
}

asio::awaitable<Status> Give(Channel& channel, const std::string& list) {
  const UInt64Value header;
  Status status = co_await channel.Write(header, AsBytes(list));
  StringValue complaint;
  Bytes body;
  if (status.ok()) status = co_await channel.Read(complaint, body);
  if (!status.ok() || complaint.value().empty()) co_return status;
  co_return Error{ErrorCode::kRefused, complaint.value()};
}

}  // namespace

asio::awaitable<Status> SwapRevocations(TlsContext tls, std::string address, Duration timeout) {
  const auto channel =
      co_await DialFor(kRevocationsProtocol, tls, address, timeout, nullptr, Packets::kSmall);
  if (!channel.ok()) co_return channel.error();
  const asio::steady_timer deadline = Limit(*channel);
  UInt64Value digest = DigestHeader(tls.revocations());
  Status status = co_await (*channel)->Write(digest, ByteView());
  Bytes theirs;
  if (status.ok()) status = co_await (*channel)->Read(digest, theirs);
  const Identity& hub = (*channel)->peer();
  if (status.ok()) status = tls.AddRevocations(TextOf(theirs));
  const std::string ours = tls.revocations();
  if (status.ok() && DigestHeader(ours).value() != digest.value()) {
    status = co_await Give(**channel, ours);
  }
  if (!status.ok() || !tls.IsRevoked(hub)) co_return status;
  // It may be the thief who answered.
  co_return Error{ErrorCode::kUnavailable,
                  "what answers there has the list, but " + tls.Judge(hub).error().message};
}

asio::awaitable<Status> AnswerSwap(TlsContext tls, std::shared_ptr<Channel> channel) {
  const asio::steady_timer deadline = Limit(channel);
  UInt64Value digest;
  Bytes theirs;
  Status status = co_await channel->Read(digest, theirs);
  if (!status.ok()) co_return status;
  // A hub would take a list in doubt for a whole one. Any other operator may be among its lost
  // lines.
  const bool of_authority = channel->peer().issued_at == kDateOfAuthority;
  if (tls.in_doubt() && !of_authority) co_return status;
  if (digest.value() == DigestHeader("").value()) std::ignore = Take(tls, {}, of_authority);
  const std::string ours = tls.revocations();
  // A list that isn't saved must not pass for saved, so claim none.
  const bool saved = !tls.in_doubt() && tls.AddRevocations("").ok();
  const UInt64Value claim = DigestHeader(saved ? ours : "");
  const ByteView list = DigestHeader(ours).value() == digest.value() ? ByteView() : AsBytes(ours);
  status = co_await channel->Write(claim, list);
  if (status.ok()) status = co_await channel->Read(digest, theirs);
  if (!status.ok()) co_return status;
  StringValue complaint;
  if (const Status added = Take(tls, theirs, of_authority); !added.ok()) {
    complaint.set_value(added.error().message);
  }
  co_return co_await channel->Write(complaint, ByteView());
}

}  // namespace headwater
