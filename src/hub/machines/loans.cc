#include "hub/machines/loans.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "base/convert.h"
#include "base/try.h"
#include "store/machine_disk.h"

namespace headwater {
namespace {

using namespace std::chrono_literals;
using Frame = proto::PeerFrame;

constexpr Duration kIdlePoll = 100ms;
constexpr Duration kBusyPoll = 1ms;
// A lender checks a whole checkpoint before it answers, and has one borrower at a time.
constexpr Duration kPatience = 10min;
constexpr Duration kShortestRest = 1s;
constexpr Duration kLongestRest = 5min;
constexpr std::size_t kPieceBytes = std::size_t{16} << 20U;

std::optional<Frame> Await(const std::stop_token& stop, PeerLink& link) {
  for (const Instant end = Clock::now() + kPatience;
       !stop.stop_requested() && !link.ended() && Clock::now() < end;
       std::this_thread::sleep_for(kBusyPoll)) {
    if (std::optional<Frame> frame = link.Next()) return frame;
  }
  link.End({ErrorCode::kCancelled, "the loan is over"});
  return std::nullopt;
}

void Serve(const std::stop_token& stop, const HubOptions& options, const Peers::Loan& loan) {
  std::optional<Digest> name;
  std::unique_ptr<PayloadStore> store;
  Result<Bytes> shard = Bytes();
  while (const std::optional<Frame> frame = Await(stop, *loan.link)) {
    const Frame::WantPiece& want = frame->want_piece();
    if (const Digest wanted = FromProto(want.name()); std::exchange(name, wanted) != wanted)
      store = InspectPayload(options.data_dir, options.machine, loan.stripe, wanted);
    if (want.offset() == 0) shard = store->Get(*name, want.shard());
    Frame answer;
    Frame::Piece& piece = *answer.mutable_piece();
    if (shard.ok() && want.offset() < shard->size()) {
      const ByteView rest = ByteView(*shard).subspan(want.offset());
      piece.set_bytes(std::string(TextOf(rest.first(std::min(rest.size(), kPieceBytes)))));
      piece.set_last(rest.size() <= kPieceBytes);
    }
    loan.link->Send(answer);
  }
}

// Null if the lender has no good copy, or is gone.
Blob BorrowShard(const std::stop_token& stop, PeerLink& link, const Digest& name,
                 std::uint32_t shard) {
  Frame frame;
  *frame.mutable_want_piece()->mutable_name() = ToProto(name);
  frame.mutable_want_piece()->set_shard(shard);
  for (Bytes bytes;; frame.mutable_want_piece()->set_offset(bytes.size())) {
    link.Send(frame);
    const std::optional<Frame> answer = Await(stop, link);
    if (!answer || answer->piece().bytes().empty()) return nullptr;
    const ByteView piece = AsBytes(answer->piece().bytes());
    bytes.insert(bytes.end(), piece.begin(), piece.end());
    if (answer->piece().last()) return MakeBlob(std::move(bytes));
  }
}

// Returns whether the gap is closed.
bool Close(const std::stop_token& stop, const Borrower& borrower, PeerLink& link,
           const Stripe::Gap& gap) {
  return std::ranges::all_of(gap.shards, [&](std::uint32_t shard) {
    const Blob bytes = BorrowShard(stop, link, gap.id.name, shard);
    return bytes && borrower.take(gap.id, shard, bytes);
  });
}

void BorrowKept(const std::stop_token& stop, const Borrower& borrower, Peers& peers,
                MachineId lender) {
  const std::vector<Stripe::Gap> gaps = borrower.gaps();
  if (gaps.empty()) return;
  const std::shared_ptr<PeerLink> link = peers.AskForLoan(lender, borrower.stripe);
  for (const Stripe::Gap& gap : gaps) {
    if (Close(stop, borrower, *link, gap))
      spdlog::info("took version {} from the disk of machine {}", gap.id.version, lender);
  }
  link->End({ErrorCode::kCancelled, "the loan is over"});
}

// Backwards, since only the lender knows which checkpoints it has.
void BorrowNewest(const std::stop_token& stop, const Borrower& borrower, Peers& peers,
                  MachineId lender) {
  std::optional<Stripe::Link> lacking = borrower.link_before(UINT64_MAX);
  if (!lacking) return;
  const std::shared_ptr<PeerLink> link = peers.AskForLoan(lender, borrower.stripe);
  for (; lacking && !link->ended(); lacking = borrower.link_before(lacking->version)) {
    for (const Stripe::Gap& step : lacking->steps) Close(stop, borrower, *link, step);
    if (!lacking->base || !Close(stop, borrower, *link, *lacking->base)) continue;
    if (!lacking->base->shards.empty()) {
      spdlog::info("took version {} and the steps after it from the disk of machine {}",
                   lacking->version, lender);
    }
    break;
  }
  link->End({ErrorCode::kCancelled, "the loan is over"});
}

}  // namespace

void Lend(const std::stop_token& stop, const HubOptions& options, Peers& peers) {
  for (; !stop.stop_requested(); std::this_thread::sleep_for(kIdlePoll)) {
    if (const std::optional<Peers::Loan> loan = peers.TakeLoan()) Serve(stop, options, *loan);
  }
}

void Borrow(const std::stop_token& stop, const Borrower& borrower, Peers& peers) {
  std::vector<MachineId> asked;
  Duration rest = kShortestRest;
  Instant newest_due;
  for (Instant due; !stop.stop_requested(); std::this_thread::sleep_for(kIdlePoll)) {
    const std::vector<MachineId> lenders = peers.lenders();
    const std::optional<MachineId> best = peers.HolderOf(borrower.stripe);
    if (best && std::ranges::count(lenders, *best) > 0 && Clock::now() >= newest_due) {
      BorrowNewest(stop, borrower, peers, *best);
      newest_due = Clock::now() + kShortestRest;
    }
    if (Clock::now() < due && lenders == asked) continue;
    const bool in_vain = std::exchange(asked, lenders) == lenders;
    for (const MachineId lender : lenders) BorrowKept(stop, borrower, peers, lender);
    rest = in_vain && !borrower.gaps().empty() ? std::min(2 * rest, kLongestRest) : kShortestRest;
    due = Clock::now() + rest;
  }
}

}  // namespace headwater
