#include "hub/copies/loan.h"

#include "base/convert.h"

namespace headwater {
namespace {

constexpr Duration kPoll = std::chrono::milliseconds(20);

}  // namespace

Offers ToProto(const std::vector<OfferedPayload>& offers) {
  Offers out;
  for (const OfferedPayload& offer : offers) {
    proto::Loan::Offer& each = *out.Add();
    *each.mutable_id() = ToProto(offer.id);
    *each.mutable_digest() = ToProto(offer.sealed.digest);
    each.set_bytes(offer.sealed.bytes);
  }
  return out;
}

std::vector<OfferedPayload> FromProto(const Offers& offers) {
  std::vector<OfferedPayload> out;
  for (const proto::Loan::Offer& offer : offers)
    out.push_back({FromProto(offer.id()), {FromProto(offer.digest()), offer.bytes()}});
  return out;
}

bool Rest(const std::stop_token& stop, Duration time) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop, time, [] { return false; });
  return !stop.stop_requested();
}

Loan::Loan(std::stop_token stop, std::shared_ptr<PeerLink> link)
    : stop_(std::move(stop)), link_(std::move(link)) {
  link_->Receive([this](proto::PeerFrame frame) -> Status {
    if (!frame.has_loan()) return Error{ErrorCode::kInvalid, "it sent what is no part of a loan"};
    const std::scoped_lock lock(mutex_);
    inbox_.push_back(std::move(*frame.mutable_loan()));
    arrived_.notify_one();
    return {};
  });
}

Loan::~Loan() {
  End();
  link_->Receive(nullptr);
}

void Loan::End() { link_->End({ErrorCode::kCancelled, "the loan is over"}); }

void Loan::Send(proto::Loan message) {
  proto::PeerFrame frame;
  *frame.mutable_loan() = std::move(message);
  link_->Send(frame);
}

std::optional<proto::Loan> Loan::Await(Duration patience) {
  for (const Instant end = Clock::now() + patience; !over();) {
    std::unique_lock lock(mutex_);
    if (arrived_.wait_for(lock, std::min(kPoll, patience), [this] { return !inbox_.empty(); })) {
      proto::Loan message = std::move(inbox_.front());
      inbox_.pop_front();
      return message;
    }
    if (Clock::now() >= end) break;
  }
  return std::nullopt;
}

bool Loan::Pull(const std::vector<Gap>& gaps, const Take& take) {
  if (gaps.empty()) return true;
  proto::Loan want;
  for (const Gap& gap : gaps) {
    proto::WantShards& each = *want.mutable_want()->add_gaps();
    *each.mutable_name() = ToProto(gap.id.name);
    each.mutable_shards()->Add(gap.shards.begin(), gap.shards.end());
  }
  Send(std::move(want));
  Bytes shard;
  std::uint64_t taken = 0;
  while (const std::optional<proto::Loan> message = Await()) {
    if (message->has_sent_all()) return true;
    const proto::Loan::Piece& piece = message->piece();
    if (!message->has_piece() || piece.gap() >= gaps.size()) break;
    const ByteView bytes = AsBytes(piece.bytes());
    if (shard.empty()) shard.reserve(bytes.size() + piece.bytes_left());
    shard.insert(shard.end(), bytes.begin(), bytes.end());
    taken += bytes.size();
    if (taken >= kWindowBytes / 8) {
      proto::Loan credit;
      credit.set_taken(std::exchange(taken, 0));
      Send(std::move(credit));
    }
    if (piece.bytes_left() == 0 &&
        !take(gaps[piece.gap()].id, piece.shard(), std::exchange(shard, {}))) {
      break;
    }
  }
  End();
  return false;
}

}  // namespace headwater
