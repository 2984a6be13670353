#include "global/stripe/sketch.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <map>
#include <set>

#include "base/median.h"
#include "base/parallel.h"
#include "global/leader/beat.h"
#include "numeric/codec.h"

namespace headwater {
namespace {

using namespace std::chrono_literals;

constexpr Duration kAskAgain = 3s;
// Versions have stopped, or the sources don't answer. Either may be for want of this hub's steps.
constexpr Duration kLongestQuiet = 10s;
// A hub that can catch up needs the rest of its link for that. The leader picks the frames' bits
// for less than this, but it goes by the size of deltas, and a frame is dense where they are
// sparse.
constexpr double kMostShare = 0.25;
// A sketch that starts from zeros needs 2 to 5.
constexpr int kMostUrgentRefinements = 8;
// Shards make up for each other, but none may be off by over twice what it allows. One that doesn't
// move at all may be off by a thousandth of what a typical one allows. Both are squared.
constexpr double kMostOverAllowed = 4;
constexpr double kLeastOfTypical = 1e-6;

// A source that starts a shard unasked hasn't seen the pieces. It gets them with the next request.
bool Answers(const proto::SketchFrame& frame, const SketchOffer& offered) {
  return frame.kept_size() == std::ssize(offered.digests) && frame.kept_of() == offered.version;
}

}  // namespace

void Sketch::OnFrame(RegionId from, const proto::SketchFrame& frame, std::uint32_t shard,
                     Blob bytes) {
  if (shard >= shards_.size()) return;
  Shard& own = shards_[shard];
  const std::uint64_t held = own.held ? own.held->name() : 0;
  if (own.stage != Stage::kAsked || own.source != from || frame.name() == held ||
      (frame.after() != held && frame.after() != 0)) {
    return;
  }
  own.stage = Stage::kInJob;
  heard_at_ = context_.now();
  if (!urgent()) {
    const LinkState link = context_.wan.link();
    paid_at_ += FromSeconds((static_cast<double>(bytes->size()) + link.bytes_per_parcel) /
                            (kMostShare * link.bytes_per_s));
  }
  context_.jobs.Run(
      Queue::kModel,
      [values = values_, layout = context_.book.layout(), &model = model_, shard, frame,
       starts = frame.after() == 0 && Answers(frame, own.offered) &&
                (!own.held || own.offered.digests.empty()),
       bytes = std::move(bytes)]() -> std::optional<SketchOffer> {
        const std::span<float> part = layout->shard(shard).Of(*values);
        if (starts) KeepPieces(*layout, shard, frame, part);
        if ((starts || frame.after() != 0) && AddIfValid(*bytes, 1, part)) return std::nullopt;
        return OfferOwn(model, shard, part);
      },
      [this, values = values_, shard, frame](std::optional<SketchOffer> anew) {
        if (values != values_) return;
        Shard& done = shards_[shard];
        done.stage = Stage::kIdle;
        done.held = anew ? std::nullopt : std::optional(frame);
        if (anew) done.offered = *std::move(anew);
        context_.wake();
      });
}

void Sketch::Advance(const proto::Agenda& agenda) {
  if (agenda.chosen_version() != newest_chosen_) {
    const Duration gap = newest_chosen_ > 0 ? context_.now() - chosen_at_ : Duration();
    // One long gap may be a cut or a drain, and not the beat.
    const Duration period = last_gap_ > Duration() ? std::min(gap, last_gap_) : gap;
    last_gap_ = gap;
    newest_chosen_ = agenda.chosen_version();
    chosen_at_ = context_.now();
    overdue_at_ = chosen_at_ + 2 * period;
  }
  const bool wanted = agenda.sketch_bits() > 0 && !agenda.owners().empty();
  if (!std::exchange(wanted_, wanted)) {
    heard_at_ = context_.now();
    refinements_ = 0;
  }
  if (!wanted) return;
  left_behind_ = agenda.left_behind();
  if (!values_) Begin();
  if (std::ranges::all_of(shards_, [](const Shard& each) { return each.stage == Stage::kIdle; })) {
    BeginPass(agenda.sketch_bits());
  }
  if (context_.now() >= remind_at_) RemindSources();
  if (pass_is_asked_) {
    if (context_.now() > std::max(heard_at_, asked_at_) + kAskAgain) Ask(agenda);
  } else if (urgent() || context_.now() >= paid_at_) {
    pass_is_asked_ = true;
    paid_at_ = context_.now();
    Ask(agenda);
  }
}

void Sketch::Begin() {
  values_ = std::make_shared<Floats>();
  shards_.assign(context_.book.layout()->shards(), {.stage = Stage::kInJob});
  context_.jobs.Run(
      Queue::kModel,
      [values = values_, layout = context_.book.layout(), &model = model_] {
        values->resize(layout->values());
        std::vector<Shard> shards(layout->shards());
        ParallelFor(ThreadsForPass(values->size()), shards.size(), [&](std::uint32_t shard) {
          shards[shard].offered = OfferOwn(model, shard, layout->shard(shard).Of(*values));
        });
        return shards;
      },
      [this, values = values_](std::vector<Shard> shards) {
        if (values == values_) shards_ = std::move(shards);
        context_.wake();
      });
}

// On a thin link a pass takes minutes, and a source that forgot would start again.
void Sketch::RemindSources() {
  remind_at_ = context_.now() + kSketchKeptFor / 4;
  std::set<RegionId> sources;
  for (const Shard& shard : shards_) {
    if (shard.source) sources.insert(*shard.source);
  }
  proto::HubMessage reminder;
  reminder.mutable_want_sketch();
  for (const RegionId source : sources) Tell(source, reminder);
}

void Sketch::Tell(RegionId source, const proto::HubMessage& message) const {
  if (source != context_.self && source < context_.regions()) context_.Send(source, message);
}

double Sketch::Allowed(const proto::SketchFrame& frame) const {
  return std::pow(static_cast<double>(context_.config.max_staleness + 1) * frame.pace(), 2);
}

double Sketch::Excess(const Shard& shard) const {
  if (!shard.held) return std::numeric_limits<double>::infinity();
  return std::pow(shard.held->error(), 2) - Allowed(*shard.held);
}

bool Sketch::IsClose() const {
  std::vector<double> allowed;
  double excess = 0;
  for (const Shard& shard : shards_) {
    if (!shard.held) return false;
    allowed.push_back(Allowed(*shard.held));
    excess += Excess(shard);
  }
  const double least = kLeastOfTypical * LowerMedian(std::move(allowed));
  return excess <= 0 && std::ranges::all_of(shards_, [&](const Shard& shard) {
           const proto::SketchFrame& frame = shard.held.value();
           return std::pow(frame.error(), 2) <= std::max(kMostOverAllowed * Allowed(frame), least);
         });
}

// It also ends the pass before.
void Sketch::BeginPass(double bits) {
  refining_ = !IsClose();
  if (refining_ && refinements_ <= kMostUrgentRefinements) ++refinements_;
  pass_is_asked_ = false;
  for (Shard& shard : shards_) {
    if (!refining_ || !(Excess(shard) <= 0)) shard.stage = Stage::kAsked;
  }
  pass_.set_bits(refining_ ? std::max(bits, kFewestBits) : bits);
  pass_.set_least_version(0);
  if (refining_) return;
  std::uint64_t version = UINT64_MAX;
  for (const Shard& shard : shards_) version = std::min(version, shard.held.value().version());
  pass_.set_least_version(version + 1);
  context_.jobs.Run(
      Queue::kModel, [values = values_] { return std::make_shared<const Floats>(*values); },
      [this, version](std::shared_ptr<const Floats> copy) {
        if (!newest_ || newest_->version <= version) newest_ = {version, std::move(copy)};
        context_.wake();
      });
}

// A new source starts again, so a shard stays with its own for as long as that owns any.
void Sketch::Ask(const proto::Agenda& agenda) {
  asked_at_ = context_.now();
  std::map<RegionId, proto::HubMessage> requests;
  for (std::uint32_t index = 0; index < shards_.size(); ++index) {
    Shard& shard = shards_[index];
    if (shard.stage != Stage::kAsked) continue;
    if (!shard.source || std::ranges::count(agenda.owners(), *shard.source) == 0) {
      shard.source = agenda.owners(static_cast<int>(index));
    }
    proto::WantSketch& want = *requests[*shard.source].mutable_want_sketch();
    want.MergeFrom(pass_);
    want.add_shards(index);
    want.add_held(shard.held ? shard.held->name() : 0);
    if (!shard.held && !shard.offered.digests.empty()) {
      proto::WantSketch::Pieces& own = (*want.mutable_own())[index];
      own.set_version(shard.offered.version);
      own.mutable_digests()->Add(shard.offered.digests.begin(), shard.offered.digests.end());
    }
  }
  for (const auto& [source, request] : requests) Tell(source, request);
}

void Sketch::OnExact(std::uint64_t version) {
  if (wanted_ || (newest_ && newest_->version > version)) return;
  shards_.clear();
  values_.reset();
  newest_.reset();
}

bool Sketch::urgent() const {
  return left_behind_ || (refining_ && refinements_ <= kMostUrgentRefinements);
}

// While versions go on, steps gain a hub that is left behind nothing. They would only hold up the
// frames, and so seem to be needed for ever.
bool Sketch::needs_the_link() const {
  const Instant useful_at = left_behind_ ? std::max(heard_at_, overdue_at_) : heard_at_;
  return wanted_ && urgent() && context_.now() - useful_at < kLongestQuiet;
}

}  // namespace headwater
