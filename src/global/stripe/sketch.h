// A coarse copy of the newest version, for a region whose hub is far behind to train from.
//
// It follows G + look-ahead * M. Each shard has one source, which keeps the same copy and sends a
// few bits of what it is off by. So no error lasts, and a frame makes up for any number of
// versions. A sketch is only ever part of R: no hub stores it, serves it or votes with it.
// journal/sketches.md has the measurements.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/floats.h"
#include "global/stripe/sketch_pieces.h"
#include "global/stripe/stripe_context.h"

namespace headwater {

// A source forgets its copy if the peer says nothing for this long.
inline constexpr Duration kSketchKeptFor = std::chrono::seconds(60);

// It is off by no more than S + 1 times what a version moves the model.
struct Sketched {
  std::uint64_t version = 0;  // No shard is of an older one.
  std::shared_ptr<const Floats> values;
};

class Sketch {
 public:
  // `model` is the hub's own, and only for jobs on Queue::kModel.
  Sketch(const StripeContext& context, const GlobalModel& model)
      : context_(context), model_(model) {}

  void OnFrame(RegionId from, const proto::SketchFrame& frame, std::uint32_t shard, Blob bytes);
  // Asks for frames while the agenda has `sketch_bits`.
  void Advance(const proto::Agenda& agenda);
  // The region has moved onto this version itself.
  void OnExact(std::uint64_t version);

  [[nodiscard]] const std::optional<Sketched>& newest() const { return newest_; }
  // Whether steps should wait, and leave the link to the sketch.
  [[nodiscard]] bool needs_the_link() const;

 private:
  enum class Stage { kIdle, kAsked, kInJob };
  struct Shard {
    Stage stage = Stage::kIdle;
    std::optional<RegionId> source;
    std::optional<proto::SketchFrame> held;
    SketchOffer offered;  // While it holds no frame, its values are those.
  };

  void Begin();

  // The square of the error that is allowed, and what the square of its error is beyond that.
  [[nodiscard]] double Allowed(const proto::SketchFrame& frame) const;
  [[nodiscard]] double Excess(const Shard& shard) const;
  [[nodiscard]] bool IsClose() const;
  // Whether it may take all of the link. Otherwise its passes are paced.
  [[nodiscard]] bool urgent() const;
  void BeginPass(double bits);
  void Ask(const proto::Agenda& agenda);
  void RemindSources();
  void Tell(RegionId source, const proto::HubMessage& message) const;

  const StripeContext& context_;
  const GlobalModel& model_;
  std::vector<Shard> shards_;
  std::shared_ptr<Floats> values_;  // Only for jobs on Queue::kModel.
  std::optional<Sketched> newest_;

  bool wanted_ = false;
  bool left_behind_ = false;
  bool refining_ = false;  // This pass is only over the shards that are far off.
  int refinements_ = 0;    // Such passes, since the sketch was first wanted.
  proto::WantSketch pass_;
  bool pass_is_asked_ = false;
  Instant paid_at_;  // When the frames so far have taken no more than their share of the link.
  Instant heard_at_;
  Instant asked_at_;
  Instant remind_at_;
  std::uint64_t newest_chosen_ = 0;
  Instant chosen_at_;
  Duration last_gap_{};
  Instant overdue_at_;  // For the version after it.
};

}  // namespace headwater
