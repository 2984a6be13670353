#include "client/site/buffer_changes.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "base/check.h"
#include "numeric/buffer_writes.h"

namespace headwater {
namespace {

// Of a long cut's updates, either the first few or the last is the newest that the run has.
constexpr std::size_t kMostWitnesses = 1024;

double Sum(std::span<const float> terms) {
  return std::accumulate(terms.begin(), terms.end(), 0.0);
}

}  // namespace

BufferChanges::BufferChanges(std::vector<Term> terms, std::span<const Range> buffers)
    : terms_(std::move(terms)) {
  for (const Range& buffer : buffers) buffers_.push_back({buffer});
}

void BufferChanges::Reset(std::span<const float> values) {
  last_.assign(values.begin(), values.end());
  unsent_.assign(values.size(), 0);
  unsent_ends_.resize(values.size());
  unsettled_.clear();
  bases_.resize(values.size());
  standings_.assign(values.size(), {});
}

void BufferChanges::StartOver(std::span<const float> model, std::span<float> values) {
  if (!std::ranges::all_of(values, [](float value) { return std::isfinite(value); })) {
    std::ranges::copy(model, values.begin());
    return Reset(values);
  }
  Notice(values);
  unsettled_.clear();
  NoteMoves(model);
  for (Buffer& buffer : buffers_) buffer.moved_after.reset();  // The refusal explains it.
  std::ranges::copy(model, values.begin());
  for (const Buffer& buffer : buffers_) {
    const bool is_shared =
        buffer.is_shared || std::ranges::none_of(buffer.witnesses, [&](const Witness& own) {
          return Sum(own.value.Of(model)) == own.written;
        });
    ForEachValue(buffer.terms.Of(terms_), [&](const Range& in_buffer) {
      const Range value{buffer.terms.first + in_buffer.first, in_buffer.count};
      const bool stays = IsUnconfirmed(value) && !IsOverwritten(value, model, is_shared);
      const bool may_hide = stays && IsLastWrite(value, model);
      for (std::size_t at = value.first; at < value.end(); ++at) {
        if (stays) values[at] = unsent_ends_[at].last;
        unsent_[at] = stays && unsent_[at] != 0 ? kFirmChange : 0;
        if (!stays) standings_[at].update = 0;
        standings_[at].may_hide = may_hide;
      }
    });
  }
  last_.assign(values.begin(), values.end());
}

// A value that is neither the base nor the last write may be one of the loop's writes between them.
bool BufferChanges::IsOverwritten(const Range& value, std::span<const float> model,
                                  bool is_shared) const {
  if (std::ranges::equal(value.Of(model), value.Of(bases_)) || IsLastWrite(value, model)) {
    return false;
  }
  return is_shared || !standings_[value.first].was_rewritten;
}

bool BufferChanges::IsLastWrite(const Range& value, std::span<const float> model) const {
  return std::ranges::equal(value.Of(model), value.Of(unsent_ends_), {}, {}, &Ends::last);
}

void BufferChanges::DropOverwritten(const Buffer& buffer, std::span<const float> model,
                                    std::span<float> values) {
  ForEachValue(buffer.terms.Of(terms_), [&](const Range& in_buffer) {
    const Range value{buffer.terms.first + in_buffer.first, in_buffer.count};
    if (!standings_[value.first].may_hide || !IsOverwritten(value, model, buffer.is_shared)) return;
    std::ranges::copy(value.Of(model), value.Of(values).begin());
    std::ranges::fill(value.Of(unsent_), 0);
    std::ranges::fill(value.Of(standings_), Standing());
  });
}

void BufferChanges::NoteMoves(std::span<const float> model) {
  for (Buffer& buffer : buffers_) {
    for (std::size_t at = buffer.terms.first; at < buffer.terms.end() && !buffer.is_shared; ++at) {
      if (model[at] == last_[at]) continue;
      buffer.is_shared = !IsUnconfirmed({at, 1});
      buffer.moved_after = buffer.moved_after.value_or(updates_);
    }
  }
}

void BufferChanges::NoteWitness(Buffer& buffer, std::span<const float> values) const {
  std::optional<Range> written;
  ForEachValue(buffer.terms.Of(terms_), [&](const Range& in_buffer) {
    const Range value{buffer.terms.first + in_buffer.first, in_buffer.count};
    if (!written && unsent_[value.first] != 0) written = value;
  });
  if (!written) return;
  if (buffer.witnesses.size() == kMostWitnesses) buffer.witnesses.pop_back();
  buffer.witnesses.push_back({updates_, *written, Sum(written->Of(values))});
}

void BufferChanges::Seal(std::span<float> values) {
  Notice(values);
  ++updates_;
  Floats held_back(values.size());
  for (std::size_t at = 0; at < standings_.size(); ++at) {
    if (unsent_[at] == 0) continue;
    Standing& term = standings_[at];
    if (term.may_hide && fates_.shows_old_work) {
      std::swap(unsent_[at], held_back[at]);
      continue;
    }
    if (IsInDoubt(term)) unsent_[at] = kFirmChange;
    const bool is_firm = unsent_[at] == kFirmChange;
    // A model that lacks the write may have come before the news of its loss.
    if (is_firm) values[at] = unsent_ends_[at].last;
    // The hub keeps all writes whole that are sealed in doubt.
    term.rests_on_earlier =
        term.update != 0 && !terms_[at].discrete && !is_firm && !fates_.in_doubt;
    term.update = updates_;
    term.was_sent = true;
    term.may_hide = false;
  }
  for (Buffer& buffer : buffers_) NoteWitness(buffer, values);
  ToWrites(unsent_, values);
  unsettled_.push_back(std::exchange(unsent_, std::move(held_back)));
}

void BufferChanges::Merge(std::span<const float> model, std::size_t settled,
                          std::span<float> values) {
  HW_CHECK(settled <= unsettled_.size() && model.size() == values.size());
  Notice(values);
  unsettled_.erase(unsettled_.begin(), unsettled_.begin() + static_cast<std::ptrdiff_t>(settled));
  Floats change(values.size());
  Floats sizes(values.size());
  AddToChange(unsent_, change, sizes);
  for (const Floats& update : unsettled_) AddToChange(update, change, sizes);
  for (std::size_t at = 0; at < standings_.size(); ++at) {
    const Standing term = standings_[at];
    if (terms_[at].discrete ? term.update != 0 : IsInDoubt(term)) sizes[at] = kFirmChange;
  }
  RebaseAll(terms_, model, change, sizes, values);
  NoteMoves(values);
  for (const Buffer& buffer : buffers_) {
    for (std::size_t at = buffer.terms.first; at < buffer.terms.end() && !buffer.is_shared; ++at) {
      if (standings_[at].update != 0) values[at] = last_[at];
    }
    DropOverwritten(buffer, model, values);
  }
  last_.assign(values.begin(), values.end());
}

void BufferChanges::Notice(std::span<const float> values, std::uint64_t first) {
  const Range part{first, values.size()};
  HW_CHECK(part.end() <= last_.size());
  ForEachValue(part.Of(terms_), [&](const Range& in_part) {
    const Range value{first + in_part.first, in_part.count};
    if (std::ranges::equal(in_part.Of(values), value.Of(last_))) return;
    Standing& standing = standings_[value.first];
    if (!IsUnconfirmed(value)) {
      std::ranges::copy(value.Of(last_), value.Of(bases_).begin());
      standing.was_sent = false;
    }
    standing.was_rewritten = standing.was_sent;
    for (Standing& term : value.Of(standings_)) term.may_hide = false;
    AddChange(terms_[value.first], value.Of(last_), in_part.Of(values), value.Of(unsent_ends_),
              value.Of(unsent_));
  });
  std::ranges::copy(values, part.Of(last_).begin());
}

void BufferChanges::Follow(OpenFates fates) {
  fates_ = fates;
  for (std::size_t at = 0; at < standings_.size(); ++at) {
    Standing& term = standings_[at];
    if (term.update >= fates.first_lost &&
        (term.update <= fates.last_lost || term.rests_on_earlier)) {
      unsent_[at] = kFirmChange;
    }
    if (term.update < fates.oldest) term.update = 0;
    term.may_hide = term.may_hide && IsUnconfirmed({at, 1});
  }
  for (Buffer& buffer : buffers_) {
    if (fates.has_loss()) buffer.moved_after.reset();
    if (!fates.has_applied) continue;
    if (buffer.moved_after && *buffer.moved_after < fates.oldest) buffer.is_shared = true;
    const auto open = std::ranges::lower_bound(
        buffer.witnesses, std::min(fates.oldest, fates.first_lost), {}, &Witness::update);
    if (open != buffer.witnesses.begin())
      buffer.witnesses.erase(buffer.witnesses.begin(), open - 1);
  }
}

bool BufferChanges::IsInDoubt(Standing term) const {
  return fates_.in_doubt && term.update != 0 &&
         (term.update <= fates_.last_doubted || term.rests_on_earlier);
}

bool BufferChanges::IsUnconfirmed(const Range& value) const {
  return standings_[value.first].update != 0 || unsent_[value.first] != 0;
}

}  // namespace headwater
