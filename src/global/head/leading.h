// What a hub does while it leads: it runs a Coordinator for its ballot, carries out that one's
// effects, and records versions' digests in the ledger.
#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <vector>

#include "agreement/agreement.h"
#include "global/head/head_context.h"
#include "global/head/lockstep.h"
#include "global/leader/coordinator.h"

namespace headwater {

class Leading {
 public:
  // The state of the leader's own hub.
  struct Own {
    bool current = false;
    bool has_all_stripes = false;
    bool leaving = false;
  };
  // It also gets the agendas for this hub.
  using SendAgenda = std::function<void(RegionId to, proto::Agenda agenda)>;

  // `agenda` is the newest that this hub has from any leader.
  Leading(const HeadContext& context, Agreement& agreement, const Lockstep& lockstep,
          const proto::Agenda& agenda, SendAgenda send, std::function<std::uint64_t()> unix_time_s)
      : context_(context),
        agreement_(agreement),
        lockstep_(lockstep),
        agenda_(agenda),
        send_(std::move(send)),
        unix_time_s_(std::move(unix_time_s)) {}

  // Returns whether it has just begun to lead.
  bool Advance(const Own& own);
  void OnReport(RegionId from, const proto::Report& report);
  // Returns whether this hub leads, and so has taken it.
  bool OnOwnReport(const proto::Report& report);

  // The newest version that a majority has reported to this hub, while it leads.
  [[nodiscard]] std::optional<Attestation> agreed() const {
    return coordinator_ ? coordinator_->agreed() : std::nullopt;
  }

 private:
  void CarryOut(Coordinator::Effects effects, const Own& own);
  [[nodiscard]] std::vector<Attestation> Attestable(const Own& own) const;
  void Attest(const Own& own, std::optional<proto::Manifest>& proposal);

  const HeadContext& context_;
  Agreement& agreement_;
  const Lockstep& lockstep_;
  const proto::Agenda& agenda_;
  SendAgenda send_;
  std::function<std::uint64_t()> unix_time_s_;

  Arrears arrears_;
  std::optional<Coordinator> coordinator_;
  std::deque<Attestation>
      agreed_;  // The last that a majority reported to this hub as their leader.
  Instant attest_since_;
};

}  // namespace headwater
