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
// For the headers of TLS, TCP and IP.
constexpr double kWireBytesPerByte = 1.06;

}  // namespace

Status ReaderBudget::Send(Mesh& mesh, ByteView values, const StripeView::Sink& send) {
  while (!values.empty()) {
    const double bytes_per_s = std::max(kLeastPieceBytes, kShareOfLink * mesh.link().bytes_per_s);
    const auto most =
        static_cast<std::size_t>(std::max(kLeastPieceBytes, bytes_per_s * ToSeconds(kPiece)));
    const ByteView piece = values.first(std::min(values.size(), most - most % sizeof(float)));
    const double wire_bytes = kWireBytesPerByte * static_cast<double>(piece.size());
    std::this_thread::sleep_until(Book(FromSeconds(wire_bytes / bytes_per_s)));
    mesh.Charge(wire_bytes);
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
