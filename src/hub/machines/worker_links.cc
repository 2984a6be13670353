#include "hub/machines/worker_links.h"

#include <spdlog/spdlog.h>

namespace headwater {
namespace {

Crew::Rules RulesOf(const HubOptions& options) {
  return {options.machine, options.config.stripes,
          options.has_spares() ? std::optional(options.config.takeover) : std::nullopt};
}

}  // namespace

WorkerLinks::WorkerLinks(const Assignment& assignment, bool before_first_version)
    : assignment_(assignment),
      crew_(RulesOf(assignment.options), before_first_version
                                             ? std::optional(assignment.options.first_weights.name)
                                             : std::nullopt),
      witnesses_(assignment.options.config.stripes) {
  for (StripeId stripe = 1; stripe < assignment.options.config.stripes; ++stripe) workers_[stripe];
}

void WorkerLinks::Dismiss() {
  witnesses_.Stop();
  for (const auto& [stripe, worker] : workers_) Drop(stripe, "the head stops");
}

void WorkerLinks::Drop(StripeId stripe, const std::string& cause) {
  const Worker worker = std::exchange(workers_.at(stripe), {});
  if (!worker.link) return;
  worker.link->End({ErrorCode::kCancelled, cause});
  worker.link->Receive(nullptr);
  witnesses_.Unseat(stripe);
}

Status WorkerLinks::OnFrame(StripeId stripe, const PeerLink::Receiver& receiver,
                            proto::PeerFrame frame) {
  if (frame.has_stamp()) {
    witnesses_.OnAnswer(stripe);
  } else if (frame.has_ready()) {
    const std::scoped_lock lock(mutex_);
    ready_[stripe] = frame.ready();
  } else if (receiver) {
    return receiver(std::move(frame));
  }
  return {};
}

void WorkerLinks::Hear(StripeId stripe, Worker& worker) {
  // A machine that has lost power closes no connection.
  if (assignment_.peers.ProcessOf(worker.machine) != worker.process)
    worker.link->End({ErrorCode::kUnavailable, "its machine has started again"});
  if (const std::optional<Error> ended = worker.link->ended()) {
    if (crew_.whole()) spdlog::warn("the link to stripe {} ended: {}", stripe, ended->message);
    Drop(stripe, ended->message);
    return crew_.OnLost(stripe, *ended, Clock::now());
  }
  std::unique_lock lock(mutex_);
  const auto ready = ready_.extract(stripe);
  lock.unlock();
  if (!ready) return;
  worker.had_sites = ready.mapped().had_sites();
  witnesses_.Seat(stripe, ready.mapped(), std::bind_front(&PeerLink::Send, worker.link));
  crew_.OnReady(stripe, ready.mapped().first_weights());
}

std::string WorkerLinks::Gather() {
  Peers& peers = assignment_.peers;
  for (auto& [stripe, worker] : workers_) {
    if (worker.link) Hear(stripe, worker);
  }
  const Holders holders = peers.holders();
  for (const auto& [stripe, to] : crew_.OnTick(holders, peers.claimed(), Clock::now())) {
    Drop(stripe, "it doesn't hold the stripe");
    if (!to) continue;
    {
      const std::scoped_lock lock(mutex_);
      ready_.erase(stripe);
    }
    workers_.at(stripe) = {*to, peers.ProcessOf(*to), peers.LinkTo(*to, stripe)};
    Employ(stripe, nullptr);
  }
  const std::string missing = MissingStripes(holders, peers.conflict());
  return missing.empty() ? crew_.Lacking() : missing;
}

void WorkerLinks::Employ(StripeId stripe, PeerLink::Receiver receiver) {
  worker(stripe).link->Receive(
      std::bind_front(&WorkerLinks::OnFrame, this, stripe, std::move(receiver)));
}

void WorkerLinks::Recall(StripeId stripe) {
  proto::PeerFrame frame;
  frame.set_recall(true);
  Employ(stripe, nullptr);
  worker(stripe).link->Send(frame);
}

void WorkerLinks::SendToAll(const proto::PeerFrame& frame) const {
  for (const auto& [stripe, worker] : workers_) {
    if (worker.link) worker.link->Send(frame);
  }
}

}  // namespace headwater
