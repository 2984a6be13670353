#include "client/site/stock.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "base/digest.h"
#include "data/order.h"

namespace headwater {
namespace {

// One call passes over so many barred samples at most, which takes some tens of milliseconds.
constexpr std::uint64_t kMostPassedOver = std::uint64_t{1} << 20;
// In a cut no update gets a fate. Older ones are then kept with the next, so claims stay cheap.
constexpr std::size_t kMostUpdates = 64;

data::Ranges InPasses(const data::Spans& places) {
  return data::Ranges(places).Within(data::Span{0, data::kOutside});
}

}  // namespace

void Stock::Set::Sort() {
  std::ranges::stable_sort(unused, {},
                           [this](const data::Span& span) { return span.first / asked.size(); });
  for (const data::Span& span : std::exchange(unused, {})) data::Append(unused, span);
}

void Stock::Open(const proto::DataSet& asked) {
  const auto [entry, is_new] = sets_.try_emplace(asked.key());
  Set& set = entry->second;
  if (is_new)
    set.next_repeat = data::kOutside + SeedOf({seed_, asked.key()}) % (data::kOutside / 2);
  if (asked.passes() > set.asked.passes()) set.asked = asked;
  ++set.openings;
  hurries_ = true;
}

void Stock::Close(std::uint64_t key) {
  Set& set = sets_.at(key);
  if (set.openings == 0 || --set.openings > 0) return;
  set.unused.clear();
  set.share = 0;
  hurries_ = true;
}

void Stock::CloseAll() {
  for (auto& [key, set] : sets_) {
    while (set.openings > 0) Close(key);
  }
  for (const auto& [id, batch] : std::exchange(batches_, {})) long_.Forget(id);
  step_ = {};
}

void Stock::Want(std::uint64_t key, std::uint64_t batch, double share) {
  Set& set = sets_.at(key);
  if (set.openings == 0) return;
  set.batch = batch;
  set.share = share;
  ++set.asks;
}

Stock::Outlook Stock::OutlookOf(std::uint64_t key) const {
  const Set& set = sets_.at(key);
  if (!set.terms.has_set()) return Outlook::kUnknown;
  if (set.terms.ending() && set.terms.set().passes() >= set.asked.passes()) {
    return set.terms.passes_done() < set.terms.set().passes() ? Outlook::kEnding : Outlook::kDone;
  }
  return connected_ && !set.cut_off ? Outlook::kFlowing : Outlook::kCutOff;
}

std::uint64_t Stock::unused(std::uint64_t key) const { return data::CountOf(sets_.at(key).unused); }

void Stock::Draw(std::uint64_t key, std::uint32_t number, std::uint64_t count, Batch& batch,
                 bool fills) {
  Set& set = sets_.at(key);
  const data::Order order(set.terms.set());
  const bool repeats = fills || (set.openings > 0 && OutlookOf(key) == Outlook::kCutOff);
  data::Spans places;
  std::uint64_t drawn = 0;
  for (std::uint64_t tries = count + kMostPassedOver;
       drawn < count && tries > 0 && (repeats || !set.unused.empty()); --tries) {
    const bool is_repeat = set.unused.empty();
    const std::uint64_t place = is_repeat ? set.next_repeat++ : set.unused.front().first++;
    if (!is_repeat && set.unused.front().count() == 0) set.unused.erase(set.unused.begin());
    data::Append(places, {place, place + 1});
    const std::uint64_t index = order.SampleAt(place);
    if (set.barred_samples.Has(index)) continue;
    batch.samples.push_back(
        {number, index, is_repeat ? DataSample::kRepeat : place / set.asked.size()});
    ++drawn;
  }
  hurries_ |= 2 * unused(key) < set.claimed_unused;
  if (drawn == 0) {
    set.barred.Add(InPasses(places));
    return;
  }
  if (batch.id == 0) batch.id = ++last_batch_;
  data::Add({{key, places}}, batches_[batch.id].places);
  batches_[batch.id].samples += drawn;
}

Status Stock::Use(std::uint64_t batch) {
  if (batch == 0) return {};
  const auto drawn = batches_.extract(batch);
  if (!drawn) {
    return Error{ErrorCode::kInvalid,
                 fmt::format("batch {} was used or given back before, or never taken. Each batch "
                             "goes into one step",
                             batch)};
  }
  if (!long_.End(batch, drawn.mapped().places)) data::Add(drawn.mapped().places, step_.places);
  step_.samples += drawn.mapped().samples;
  return {};
}

void Stock::Begin(std::uint64_t batch) {
  if (has_batch(batch)) long_.Begin(batch);
}

void Stock::PassOver(std::uint64_t batch) {
  const auto drawn = batches_.extract(batch);
  if (!drawn) return;
  long_.Forget(batch);
  for (const auto& [key, spans] : drawn.mapped().places) sets_.at(key).barred.Add(InPasses(spans));
  hurries_ = true;
}

void Stock::GiveBack(std::uint64_t batch) {
  long_.Forget(batch);  // Also after Use, if its last step is then skipped.
  const auto drawn = batches_.extract(batch);
  if (!drawn) return;
  for (const auto& [key, spans] : drawn.mapped().places) {
    Set& set = sets_.at(key);
    if (set.openings == 0) continue;
    const data::Ranges places = InPasses(spans);
    set.unused.insert(set.unused.begin(), places.begin(), places.end());
    set.Sort();
  }
}

void Stock::OnStep(bool has_tokens) {
  long_.OnStep(has_tokens);
  const Drawn step = std::exchange(step_, {});
  if (!has_tokens || step.samples == 0) return;
  step_samples_ = step.samples;
  data::Add(step.places, work_);
}

void Stock::OnWorkDropped() {
  work_.clear();
  long_.OnWorkDropped();
}

google::protobuf::RepeatedPtrField<proto::Trained> Stock::OnSeal(std::uint64_t update) {
  data::Add(long_.OnSeal(update), work_);
  if (work_.empty()) return {};
  if (updates_.size() == kMostUpdates) {
    const auto oldest = updates_.extract(updates_.begin());
    data::Add(oldest.mapped(), updates_.begin()->second);
  }
  return data::Encode(updates_[update] = std::exchange(work_, {}));
}

void Stock::OnFate(std::uint64_t first_update, std::uint64_t last_update, bool applied) {
  if (first_update > last_update) return;
  long_.OnFate({first_update, last_update + 1}, applied);
  updates_.erase(updates_.lower_bound(first_update), updates_.upper_bound(last_update));
}

void Stock::OnConnected(bool connected) {
  connected_ = connected;
  hurries_ = !sets_.empty();
  allotments_ = 0;
}

void Stock::OnAllotment(const proto::DataAllotment& allotment) {
  ++allotments_;
  hurries_ = true;
  const auto found = sets_.find(allotment.key());
  if (found == sets_.end()) return;
  Set& set = found->second;
  if (allotment.has_terms()) {
    set.terms = allotment.terms();
    if (!data::CheckSet(set.terms.set()).ok()) set.terms.clear_set();
    set.barred_samples = data::Ranges(set.terms.barred_samples());
  }
  set.cut_off = allotment.cut_off();
  const data::Ranges revoked(allotment.revoked());
  set.barred.Remove(revoked);
  for (const data::Span& span : std::exchange(set.unused, {})) {
    for (const data::Span& kept : data::Ranges(span).Without(revoked)) set.unused.push_back(kept);
  }
  if (set.openings > 0)
    std::ranges::copy(data::Decode(allotment.added()), std::back_inserter(set.unused));
  set.Sort();
}

std::optional<proto::DataClaim> Stock::Claim() {
  if (sets_.empty() || !connected_) return std::nullopt;
  data::Trained used = work_;
  data::Add(step_.places, used);
  long_.AddEnded(used);
  for (const auto& [update, places] : updates_) data::Add(places, used);
  for (const auto& [id, batch] : batches_) data::Add(batch.places, used);
  proto::DataClaim claim;
  claim.set_allotments(allotments_);
  for (auto& [key, set] : sets_) {
    if (set.openings == 0 && !used.contains(key)) continue;
    proto::DataClaim::Set& claimed = *claim.add_sets();
    *claimed.mutable_set() = set.asked;
    *claimed.mutable_unused() = data::Encode(set.unused);
    *claimed.mutable_used() = data::Encode(data::Ranges(used[key]));
    *claimed.mutable_barred() = data::Encode(set.barred);
    claimed.set_step_samples(
        static_cast<float>(set.share * static_cast<double>(std::max(set.batch, step_samples_))));
    // A mixture rounds each set's part up or down.
    const double part = std::ceil(set.share * static_cast<double>(set.batch));
    claimed.set_batch(std::min(set.batch, static_cast<std::uint64_t>(part) + 1));
    claimed.set_asks(set.asks);
    set.claimed_unused = unused(key);
  }
  return claim;
}

}  // namespace headwater
