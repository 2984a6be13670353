// Gets a residual to its shard's next owner, though a connection or a relay may drop it, and either
// hub may crash. The sender keeps a copy until the heir has its own and has answered. It sends it
// again only on the word of an heir that would have seen it, or a note of it. So none counts twice.
#pragma once

#include <map>
#include <optional>

#include "global/stripe/residual_keeper.h"
#include "global/stripe/stripe_context.h"

namespace headwater {

// No hub is granted this incarnation. Its piece is a residual, and the sequence is the last version
// that its sender mixed.
inline constexpr std::uint64_t kResidualIncarnation = 0;

class Handovers {
 public:
  Handovers(const StripeContext& context, ResidualKeeper& keeper);

  // Requires the book to have reached the grant.
  void OnSuccession(std::uint64_t incarnation);

  // Part of an id that no other handover has.
  std::uint64_t NewSerial() { return ++serial_; }
  // For these two, the keeper must have the copy. The second is of an earlier process, which may
  // have sent it.
  void Send(const Handover& handover, RegionId heir, Blob residual, std::uint64_t order);
  void Resume(const Handover& handover, RegionId heir, Blob residual, std::uint64_t order);

  // False if it has come before. Otherwise OnKept must follow.
  bool OnArrival(RegionId from, const Handover& handover);
  void OnKept(RegionId from, std::uint64_t id);
  void OnMessage(RegionId from, const proto::Handover& message);
  // `counts` says whether a residual of that version may still join a step.
  void Advance(const std::function<bool(std::uint64_t version)>& counts);

  [[nodiscard]] bool sending() const { return !sent_.empty(); }

 private:
  struct Sent {
    RegionId heir = 0;
    std::uint64_t version = 0;
    Parcel parcel;
    Instant first_at;  // In this process.
    Instant ask_at;
    bool is_resumed = false;
  };
  struct Arrived {
    std::uint64_t version = 0;
    bool is_kept = false;
  };

  Sent& Add(const Handover& handover, RegionId heir, Blob residual, std::uint64_t order);
  void Transmit(Sent& sent);
  void OnQuestion(RegionId from, const proto::Handover& question) const;
  void Answer(RegionId to, std::uint64_t id, bool missing) const;
  void Release(std::uint64_t id);

  const StripeContext& context_;
  ResidualKeeper& keeper_;
  const Instant began_at_;
  std::uint64_t serial_;
  std::map<std::uint64_t, Sent> sent_;
  std::map<std::uint64_t, Arrived> arrived_;
  std::optional<std::uint64_t> noted_after_;  // `arrived_` lacks none of a later version.
};

}  // namespace headwater
