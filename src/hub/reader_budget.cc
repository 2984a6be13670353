#include "hub/reader_budget.h"

#include <algorithm>
#include <thread>

#include "base/try.h"

namespace headwater {
namespace {

// Versions that fill the link then take a third longer.
constexpr double kShareOfLink = 0.25;
// A longer piece would empty the mesh's bucket, and hold up its small messages.
constexpr Duration kPiece = std::chrono::milliseconds(20);
constexpr double kLeastPieceBytes = 1024;
// Each answer takes a round trip.
constexpr Duration kAnswer = std::chrono::milliseconds(100);
// A single entry of the ledger may be far larger, and the reader must not take the hub for dead.
constexpr Duration kLongestAnswer = std::chrono::seconds(2);
// For the headers of TLS, TCP and IP.
constexpr double kWireBytesPerByte = 1.06;

std::size_t BytesIn(Duration time, const Mesh& mesh) {
  return static_cast<std::size_t>(
      std::max(kLeastPieceBytes, ReaderBudget::RateOn(mesh.link().bytes_per_s) * ToSeconds(time)));
}

}  // namespace

double ReaderBudget::RateOn(double link_bytes_per_s) {
  return std::max(kLeastPieceBytes, kShareOfLink * link_bytes_per_s) / kWireBytesPerByte;
}

std::size_t ReaderBudget::MostAtOnce(const Mesh& mesh) { return BytesIn(kAnswer, mesh); }

void ReaderBudget::Charge(Mesh& mesh, std::size_t bytes) {
  const Duration length = FromSeconds(static_cast<double>(bytes) / RateOn(mesh.link().bytes_per_s));
  std::this_thread::sleep_until(Book(std::min(length, kLongestAnswer)));
  mesh.Charge(kWireBytesPerByte * static_cast<double>(bytes));
}

Status ReaderBudget::Send(Mesh& mesh, ByteView values, const StripeView::Sink& send) {
  while (!values.empty()) {
    const std::size_t most = BytesIn(kPiece, mesh);
    const ByteView piece = values.first(std::min(values.size(), most - most % sizeof(float)));
    Charge(mesh, piece.size());
    HW_TRY(send(piece));
    values = values.subspan(piece.size());
  }
  return {};
}

Instant ReaderBudget::Book(Duration length) {
  const std::scoped_lock lock(mutex_);
  const Instant start = std::max(free_at_, Clock::now());
  free_at_ = start + length;
  return start;
}

}  // namespace headwater
