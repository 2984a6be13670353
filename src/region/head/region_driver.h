#pragma once

#include "region/head/stripe_group.h"

namespace headwater::regional {

// Carries out a Region's orders, in order. No call may wait, or call back before it returns.
class RegionDriver : public StripeLinks {
 public:
  virtual void Send(ConnectionId connection, proto::ToSite message) = 0;
  // After what was sent has left. The Region ignores the connection from then on.
  virtual void Disconnect(ConnectionId connection) = 0;
  // Whether bytes have come that no thread has got round to.
  [[nodiscard]] virtual bool HasUnread(ConnectionId connection) const = 0;
};

}  // namespace headwater::regional
