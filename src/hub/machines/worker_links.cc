#include "hub/machines/worker_links.h"

#include <fmt/format.h>

namespace headwater {
namespace {

constexpr Duration kRedial = std::chrono::milliseconds(100);

std::string StripesAre(const std::vector<StripeId>& stripes) {
  return stripes.size() == 1 ? fmt::format("stripe {} is", stripes[0])
                             : fmt::format("stripes {} are", fmt::join(stripes, ", "));
}

}  // namespace

std::string MissingStripes(const Assignment& assignment) {
  std::vector<StripeId> missing;
  for (StripeId stripe = 0; stripe < assignment.options.config.stripes; ++stripe) {
    if (!assignment.peers.HolderOf(stripe)) missing.push_back(stripe);
  }
  if (missing.empty()) return "";
  const std::string conflict = assignment.peers.conflict();
  return fmt::format("{} missing: {}", StripesAre(missing),
                     conflict.empty() ? "no machine that holds it is heard" : conflict);
}

WorkerLinks::WorkerLinks(const Assignment& assignment) : assignment_(assignment) {
  for (StripeId stripe = 1; stripe < assignment.options.config.stripes; ++stripe) workers_[stripe];
}

WorkerLinks::~WorkerLinks() {
  for (const auto& [stripe, worker] : workers_) {
    if (worker.link) worker.link->End({ErrorCode::kCancelled, "the head stops"});
  }
}

void WorkerLinks::Dial(StripeId stripe, Worker& worker) {
  const std::optional<MachineId> holder = assignment_.peers.HolderOf(stripe);
  if (worker.link && holder != worker.machine) {
    worker.link->End({ErrorCode::kCancelled, "it doesn't hold the stripe"});
  }
  if (const std::optional<Error> ended = worker.link ? worker.link->ended() : std::nullopt) {
    worker = {.refusal = ended->code == ErrorCode::kRefused ? ended->message : "",
              .dial_at = Clock::now() + kRedial};
  }
  if (!worker.link && holder && Clock::now() >= worker.dial_at) {
    worker.machine = *holder;
    worker.link = assignment_.peers.LinkTo(*holder, stripe);
  }
  if (!worker.link || worker.ready) return;
  if (const std::optional<proto::PeerFrame> first = worker.link->Next()) {
    if (!first->has_ready()) return worker.link->End({ErrorCode::kInvalid, "it spoke too soon"});
    worker.ready = true;
    worker.first_weights = first->ready().first_weights();
    worker.witnessed = first->ready().witnessed();
    worker.witnessed_entries = first->ready().witnessed_entries();
    worker.refusal.clear();
  }
}

std::string WorkerLinks::Gather(bool before_first_version) {
  for (auto& [stripe, worker] : workers_) Dial(stripe, worker);
  if (std::string missing = MissingStripes(assignment_); !missing.empty()) return missing;
  std::vector<StripeId> starting;
  for (const auto& [stripe, worker] : workers_) {
    if (!worker.refusal.empty())
      return fmt::format("stripe {} refuses: {}", stripe, worker.refusal);
    if (!worker.ready) {
      starting.push_back(stripe);
    } else if (before_first_version &&
               worker.first_weights != assignment_.options.first_weights.name) {
      return fmt::format(
          "machines {} and {} don't have the same first weights; copy the file that `init --from` "
          "wrote to the run's folder on every machine, and restart them",
          assignment_.options.machine, worker.machine);
    }
  }
  return starting.empty() ? "" : StripesAre(starting) + " starting";
}

}  // namespace headwater
