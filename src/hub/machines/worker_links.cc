#include "hub/machines/worker_links.h"

namespace headwater {

WorkerLinks::WorkerLinks(const Assignment& assignment, bool before_first_version)
    : assignment_(assignment),
      crew_(assignment.options.machine, assignment.options.config.stripes,
            before_first_version ? std::optional(assignment.options.first_weights.name)
                                 : std::nullopt) {
  for (StripeId stripe = 1; stripe < assignment.options.config.stripes; ++stripe) workers_[stripe];
}

WorkerLinks::~WorkerLinks() {
  for (const auto& [stripe, worker] : workers_) {
    if (worker.link) worker.link->End({ErrorCode::kCancelled, "the head stops"});
  }
}

void WorkerLinks::Hear(StripeId stripe, Worker& worker) {
  if (const std::optional<Error> ended = worker.link->ended()) {
    worker = {};
    return crew_.OnLost(stripe, *ended, Clock::now());
  }
  const auto first = crew_.ready(stripe) ? std::nullopt : worker.link->Next();
  if (!first) return;
  if (!first->has_ready()) return worker.link->End({ErrorCode::kInvalid, "it spoke too soon"});
  worker.witnessed = first->ready().witnessed();
  worker.witnessed_entries = first->ready().witnessed_entries();
  crew_.OnReady(stripe, first->ready().first_weights());
}

std::string WorkerLinks::Gather() {
  Peers& peers = assignment_.peers;
  for (auto& [stripe, worker] : workers_) {
    if (worker.link) Hear(stripe, worker);
  }
  const Holders holders = peers.holders();
  for (const auto& [stripe, to] : crew_.OnTick(holders, Clock::now())) {
    Worker& worker = workers_.at(stripe);
    if (worker.link) worker.link->End({ErrorCode::kCancelled, "it doesn't hold the stripe"});
    worker = to ? Worker{.machine = *to, .link = peers.LinkTo(*to, stripe)} : Worker();
  }
  const std::string missing = MissingStripes(holders, peers.conflict());
  return missing.empty() ? crew_.Lacking() : missing;
}

}  // namespace headwater
