// A hub's whole global tier, on one thread. It has no socket, disk, clock or thread of its own, so
// the simulator runs the same code as a hub.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "global/agreement.h"
#include "global/coordinator.h"
#include "hub/contributor.h"
#include "hub/first_weights.h"
#include "stripe/catch_up.h"

namespace headwater {

// All must outlive the Node. No job may run once the Node is gone.
struct NodePorts {
  Wan& wan;
  Journal& journal;
  PayloadStore& payloads;
  RegionalTier& region;
  Workers& workers;
  spdlog::logger& log;
  std::function<Instant()> now;
};

struct NodeOptions {
  RegionId self = 0;
  std::uint64_t nonce = 0;  // Random, and not zero.
  JournalContents journal;
  std::optional<FirstWeights> first_weights;
};

class Node : private AgreementHost {
 public:
  Node(const ClusterConfig& config, NodeOptions options, const NodePorts& ports);

  void OnMessage(RegionId from, const std::string& bytes);
  void OnParcel(RegionId from, const std::string& header, Blob body);
  // Call about every 20 to 50 ms.
  void OnTick();
  // Acts on what has happened. Call after the two receivers above, and after a worker's `done`.
  void Settle();

  [[nodiscard]] const Agreement& agreement() const { return agreement_; }
  [[nodiscard]] const Applier& applier() const { return applier_; }
  // Whether the applied version is at least as new as any that this hub showed before it started.
  [[nodiscard]] bool serving() const { return serving_ && applier_.applied(); }
  [[nodiscard]] bool superseded() const { return contributor_.superseded(); }
  [[nodiscard]] Instant applied_at() const { return applied_at_; }
  // Why the model isn't advancing here, in a sentence. Empty if nothing is known to be wrong.
  [[nodiscard]] std::string waiting_for() const;

 private:
  void Send(RegionId to, const proto::AgreementMessage& message) override;
  bool Holds(const proto::Manifest* next) override;
  void OnChosen(const proto::Manifest& manifest) override;

  void OnAgenda(const proto::Agenda& agenda);
  void OnApplied();
  void Advance();
  void AdoptIfServing();
  void Fetch();
  void Lead();
  [[nodiscard]] bool IsCurrent() const;
  [[nodiscard]] proto::Report MakeReport() const;
  void Report();

  std::uint64_t nonce_;
  Agreement agreement_;
  Context context_;
  Archive archive_;
  Chain chain_;
  Fetcher fetcher_;
  CatchUp catch_up_;
  Applier applier_;
  Combiner combiner_;
  Contributor contributor_;
  LocalFirstWeights first_weights_;
  std::optional<Coordinator> coordinator_;

  bool awake_ = true;
  proto::Agenda agenda_;
  // The payload of a manifest that agreement waits to vote for, and when it last asked.
  std::optional<WantedPayload> to_vote_for_;
  Instant asked_at_;

  std::optional<std::uint64_t> must_reach_;  // The ledger's version when the hub recovered.
  bool serving_ = false;
  bool current_ = false;
  Instant applied_at_;
  Instant log_version_at_;

  std::optional<RegionId> leader_;
  std::string reported_news_;
  std::uint64_t reports_ = 0;
  Instant report_at_;
};

}  // namespace headwater
