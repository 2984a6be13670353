// Fits readers' answers into the hub's WAN budget, for readers that take them out of the region.
#pragma once

#include <mutex>

#include "base/time.h"
#include "hub/admin/stripe_view.h"
#include "mesh/mesh.h"

namespace headwater {

// All of a stripe's readers share one part of its link. Each calls from its own thread.
class ReaderBudget {
 public:
  // The bytes a second that readers get of a link.
  static double RateOn(double link_bytes_per_s);
  // How large an answer should be that goes in one piece.
  static std::size_t MostAtOnce(const Mesh& mesh);

  // Charges such an answer to the mesh, and sleeps until it may go.
  void Charge(Mesh& mesh, std::size_t bytes);
  // Passes the values to `send` in small pieces, with sleeps between, and charges them to the mesh.
  Status Send(Mesh& mesh, ByteView values, const StripeView::Sink& send);

 private:
  // When a piece may go that takes this long.
  Instant Book(Duration length);

  std::mutex mutex_;
  Instant free_at_;
};

}  // namespace headwater
