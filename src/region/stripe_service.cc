#include "region/stripe_service.h"

#include <spdlog/spdlog.h>

#include "base/try.h"
#include "region/applicant.h"

namespace headwater::regional {

StripeService::StripeService(const ClusterConfig& config, RegionId self, Options options)
    : region_name_(config.regions[self].name),
      stripes_(config.stripes),
      options_(std::move(options)),
      port_(config.silence),
      runner_(config, options_.stripe, port_, options_.send, options_.wake, options_.kept) {}

void StripeService::Stop() {
  port_.Stop();
  runner_.Stop();
}

Status StripeService::OnOrder(const proto::RegionOrder& order) {
  const std::scoped_lock lock(mutex_);
  if (order.has_begin() == begin_.has_value()) {
    return Error{ErrorCode::kInvalid, "the head sent an order out of turn"};
  }
  if (order.has_begin()) begin_ = order.begin();
  if (order.has_open()) {
    invited_[order.open().connection()] = order.open();
    return Pair(order.open().connection());
  }
  if (order.has_close()) invited_.erase(order.close());
  return runner_.Obey(order);
}

Status StripeService::Attach(const proto::RegionOrder::Open& rank,
                             std::shared_ptr<SiteConnection> connection) {
  port_.Fit(rank.parameter_values() / stripes_);
  return runner_.Attach(rank, std::move(connection));
}

void StripeService::OnFirst(const std::shared_ptr<SiteConnection>& connection,
                            const proto::FromSite& message, const Identity& peer) {
  const std::scoped_lock lock(mutex_);
  if (message.has_hello()) {
    Redirect(*connection);
    return;
  }
  const ConnectionId ticket = message.attach().ticket();
  callers_[{ticket, connection->id()}] = {connection, message.attach(), peer};
  tickets_[connection->id()] = ticket;
  if (const Status status = Pair(ticket); !status.ok()) connection->Finish();
}

void StripeService::OnHeard(ConnectionId id) {
  const std::scoped_lock lock(mutex_);
  const auto ticket = tickets_.find(id);
  if (ticket == tickets_.end()) return;
  proto::RegionReport report;
  report.set_heard(ticket->second);
  options_.send(report);
}

void StripeService::OnClosed(ConnectionId id, const std::string& reason) {
  const std::scoped_lock lock(mutex_);
  const auto ticket = tickets_.extract(id);
  if (!ticket || callers_.erase({ticket.mapped(), id}) == 1) return;
  proto::RegionReport report;
  report.mutable_closed()->set_connection(ticket.mapped());
  report.mutable_closed()->set_reason(reason);
  options_.send(report);
}

void StripeService::Redirect(SiteConnection& connection) const {
  if (begin_) {
    proto::ToSite message;
    *message.mutable_redirect() = begin_->redirect();
    connection.Send(std::move(message));
  }
  connection.Finish();
}

// Once the head has named the ticket, attaches the first caller that may use it.
Status StripeService::Pair(ConnectionId ticket) {
  const auto invitation = invited_.find(ticket);
  if (invitation == invited_.end()) return {};
  for (auto next = callers_.lower_bound({ticket, 0});
       next != callers_.end() && next->first.first == ticket;) {
    const Caller caller = std::move(callers_.extract(next++).mapped());
    if (!Admit(caller, invitation->second)) continue;
    HW_TRY(Attach(invitation->second, caller.connection));
    invited_.erase(invitation);
    proto::RegionReport report;
    report.set_attached(ticket);
    options_.send(report);
    break;
  }
  return {};
}

// Turns the caller away unless it is the rank that the head means.
bool StripeService::Admit(const Caller& caller, const proto::RegionOrder::Open& rank) {
  const bool current = caller.attach.hub_nonce() == begin_.value().hub_nonce() &&
                       caller.attach.stripe() == options_.stripe;
  const Status allowed = CheckCredential(caller.credential, region_name_, rank.name());
  if (current && allowed.ok()) return true;
  if (current) {
    spdlog::info("refused a data connection: {}", allowed.error().message);
    proto::ToSite message;
    message.mutable_refusal()->set_reason(allowed.error().message);
    caller.connection->Send(std::move(message));
  }
  caller.connection->Finish();
  tickets_.erase(caller.connection->id());
  return false;
}

}  // namespace headwater::regional
