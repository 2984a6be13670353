#include "client/site/mixture.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "base/digest.h"
#include "base/try.h"
#include "data/order.h"
#include "data/survey.h"

namespace headwater {
namespace {

using Outlook = Stock::Outlook;

// A set is leased for the weight that it will have so many steps later, if that is more.
constexpr double kStepsAhead = 1000;
// Each costs every update and every version some bytes.
constexpr std::size_t kMostMixed = 512;
constexpr double kLargestWeight = 1e100;

double WeightAt(const std::vector<DataWeight>& weights, double step) {
  if (weights.empty()) return 1;
  const auto next = std::ranges::upper_bound(weights, step, {}, &DataWeight::step);
  if (next == weights.begin()) return next->weight;
  const DataWeight& last = *std::prev(next);
  if (next == weights.end()) return last.weight;
  return std::lerp(last.weight, next->weight, (step - last.step) / (next->step - last.step));
}

Result<proto::DataSet> SpecOf(const DataSet& set, std::uint64_t batch) {
  const auto is_valid = [](const DataWeight& point) {
    return std::isfinite(point.step) && point.weight >= 0 && point.weight <= kLargestWeight;
  };
  if (!std::ranges::all_of(set.weights, is_valid) ||
      !std::ranges::is_sorted(set.weights, {}, &DataWeight::step)) {
    return Error{
        ErrorCode::kInvalid,
        "a data set's weights must be finite and not negative, and their steps must ascend"};
  }
  if (set.name.empty() && set.content.empty()) {
    return Error{ErrorCode::kInvalid,
                 "a data set needs a name or a content, to tell it from others"};
  }
  proto::DataSet spec;
  if (!spec.mutable_survey()->ParseFromString(set.likeness.survey))
    return Error{ErrorCode::kInvalid, "a data set's survey is malformed"};
  spec.set_key(data::KeyOf(set.content.empty() ? set.name : set.content, set.size));
  spec.set_batch(batch);
  spec.set_name(set.name);
  spec.set_size(set.size);
  spec.set_seed(set.seed);
  spec.set_block(set.block);
  spec.set_passes(set.passes == 0 && set.size > 0 ? data::MostPasses(set.size) : set.passes);
  if (!set.likeness.outline.empty()) {
    spec.set_outline(DigestOf(AsBytes(set.likeness.outline)).low);
    spec.mutable_sketch()->Add(set.likeness.sketch.begin(), set.likeness.sketch.end());
  }
  HW_TRY(data::CheckSet(spec));
  return spec;
}

// For two descriptions of one set. Half of a sketch is enough, since a named stream's has two signs
// of its numbering, and either may differ for other reasons.
bool AreNumberedApart(const proto::DataSet& own, const proto::DataSet& runs) {
  if (own.outline() == 0 || runs.outline() == 0) return false;
  const int both = std::min(own.sketch_size(), runs.sketch_size());
  int near = 0;
  for (int at = 0; at < both; ++at) near += std::abs(own.sketch(at) - runs.sketch(at)) <= 1 ? 1 : 0;
  return own.outline() != runs.outline() || 2 * near < both;
}

}  // namespace

Result<Mixture> Mixture::Open(const DataOptions& options, Stock& stock) {
  if (options.sets.empty() || options.sets.size() > kMostMixed) {
    return Error{ErrorCode::kInvalid, fmt::format("there are {} data sets; give from 1 to {}",
                                                  options.sets.size(), kMostMixed)};
  }
  if (options.batch == 0 || options.batch > data::kLargestBatch) {
    return Error{ErrorCode::kInvalid,
                 fmt::format("a batch has {} samples; give from 1 to 2^24", options.batch)};
  }
  Mixture mixture;
  mixture.batch_ = options.batch;
  mixture.least_ = std::min(options.least, options.batch);
  std::vector<proto::DataSet> specs;
  for (const DataSet& set : options.sets) {
    const Result<proto::DataSet> spec = SpecOf(set, options.batch);
    HW_TRY(spec);
    if (std::ranges::count(mixture.parts_, spec->key(), &Part::key) > 0) {
      return Error{
          ErrorCode::kInvalid,
          fmt::format("data set {} has the content and size of an earlier one", specs.size())};
    }
    mixture.parts_.push_back({spec->key(), spec->passes(), set.weights});
    specs.push_back(*spec);
  }
  for (const proto::DataSet& spec : specs) stock.Open(spec, options.only_if_known);
  mixture.asked_ = std::move(specs);
  return mixture;
}

void Mixture::Adopt(Stock& stock) {
  for (Part& part : parts_) {
    const proto::DataTerms& terms = stock.terms(part.key);
    if (!terms.has_set() || terms.set().key() == part.key) continue;
    proto::DataSet spec = terms.set();
    spec.set_passes(part.passes);
    stock.Close(std::exchange(part.key, spec.key()));
    stock.Open(spec);
  }
}

std::vector<std::uint64_t> Mixture::Keys() const {
  std::vector<std::uint64_t> keys(parts_.size());
  std::ranges::transform(parts_, keys.begin(), &Part::key);
  return keys;
}

data::Places Mixture::PlacesOf(std::span<const DataSample> samples) const {
  data::Places places;
  for (const DataSample& each : samples) {
    if (each.set < parts_.size() && each.place < data::kNoEnd - 1)
      data::Append(places[parts_[each.set].key], {each.place, each.place + 1});
  }
  return places;
}

std::vector<Mixture::Quota> Mixture::Plan(Stock& stock, double steps) const {
  std::vector<Quota> quotas;
  double giving = 0;
  double later = 0;
  for (const Part& part : parts_) {
    const double weight = WeightAt(part.weights, steps);
    const bool gives =
        weight > 0 && (stock.OutlookOf(part.key) < Outlook::kEnding || stock.unused(part.key) > 0);
    quotas.push_back({.gives = gives});
    giving += gives ? weight : 0;
    later += WeightAt(part.weights, steps + kStepsAhead);
  }
  const auto fraction = [](double weight, double all) {
    return weight > 0 ? weight / std::max(weight, all) : 0;
  };
  std::uint64_t left = giving > 0 ? batch_ : 0;
  for (std::size_t at = 0; at < parts_.size(); ++at) {
    const Part& part = parts_[at];
    const double share = fraction(WeightAt(part.weights, steps), giving);
    stock.Want(part.key, batch_,
               std::max(share, fraction(WeightAt(part.weights, steps + kStepsAhead), later)));
    if (!quotas[at].gives) continue;
    const double due = part.owed + share * static_cast<double>(batch_);
    quotas[at].samples = std::min(left, static_cast<std::uint64_t>(std::max(0.0, due)));
    quotas[at].owed = due - static_cast<double>(quotas[at].samples);
    left -= quotas[at].samples;
  }
  for (; left > 0; --left) {
    Quota& most = *std::ranges::max_element(
        quotas, {}, [](const Quota& quota) { return std::pair(quota.gives, quota.owed); });
    ++most.samples;
    --most.owed;
  }
  return quotas;
}

bool Mixture::Covers(const Stock& stock, const std::vector<Quota>& quotas) const {
  for (std::size_t at = 0; at < parts_.size(); ++at) {
    const Outlook outlook = stock.OutlookOf(parts_[at].key);
    if (outlook == Outlook::kUnknown ||
        (outlook == Outlook::kFlowing && stock.unused(parts_[at].key) < quotas[at].samples)) {
      return false;
    }
  }
  return true;
}

Result<bool> Mixture::IsReady(Stock& stock, double steps) {
  Adopt(stock);
  for (std::size_t at = 0; at < parts_.size(); ++at) {
    const proto::DataTerms& terms = stock.terms(parts_[at].key);
    if (!terms.refusal().empty()) return Error{ErrorCode::kRefused, terms.refusal()};
    const proto::DataSet& own = asked_[at];
    if (AreNumberedApart(own, terms.set())) {
      return Error{ErrorCode::kRefused,
                   fmt::format("the run has the data of {:?}, but numbers it in another way, so "
                               "some would be trained twice and some never. If it is a stream, "
                               "give its files the names and the order of the other sites' files",
                               own.name())};
    }
    if (data::HaveOtherRows(own, terms.set()))
      return Error{ErrorCode::kRefused, data::RefusalOfCopy(own, terms.set())};
  }
  return Covers(stock, Plan(stock, steps));
}

Batch Mixture::Take(Stock& stock, double steps, const Stock::Aside& aside) {
  Batch batch;
  if (closed_ || !stock.is_open(parts_.front().key)) return {.supply = Supply::kDone};
  Adopt(stock);
  const std::vector<Quota> quotas = Plan(stock, steps);
  if (!Covers(stock, quotas)) return batch;
  std::vector<double> added;
  for (std::uint32_t at = 0; at < parts_.size(); ++at) {
    stock.Draw(parts_[at].key, at, quotas[at].samples, batch, aside);
    added.push_back(quotas[at].owed - std::exchange(parts_[at].owed, quotas[at].owed));
  }
  for (std::uint32_t at = 0; at < parts_.size() && batch.samples.size() < batch_; ++at) {
    if (quotas[at].gives)
      stock.Draw(parts_[at].key, at, batch_ - batch.samples.size(), batch, aside);
  }
  if (batch.id != 0) {
    batch.supply = Supply::kReady;
    if (const std::uint32_t at = batch.samples.front().set; batch.samples.size() < least_)
      stock.Draw(parts_[at].key, at, least_ - batch.samples.size(), batch, aside, /*fills=*/true);
    std::erase_if(taken_, [&](const auto& each) { return !stock.has_batch(each.first); });
    taken_[batch.id] = std::move(added);
    stock.Mix(batch.id, Keys());
  } else if (std::ranges::all_of(parts_, [&](const Part& part) {
               return WeightAt(part.weights, steps) == 0 ||
                      stock.OutlookOf(part.key) == Outlook::kDone;
             })) {
    batch.supply = Supply::kDone;
  } else if (std::ranges::none_of(quotas, &Quota::gives)) {
    batch.supply = Supply::kEnding;
    std::vector<std::uint64_t> weighted;
    for (const Part& part : parts_) {
      if (WeightAt(part.weights, steps) > 0) weighted.push_back(part.key);
    }
    stock.OnEnding(Keys(), weighted);
    if (std::ranges::any_of(Plan(stock, steps), &Quota::gives)) batch.supply = Supply::kWait;
  }
  return batch;
}

void Mixture::GiveBack(Stock& stock, std::uint64_t batch) {
  if (const auto added = taken_.extract(batch); added && stock.has_batch(batch)) {
    for (std::size_t at = 0; at < parts_.size(); ++at) parts_[at].owed -= added.mapped()[at];
  }
  stock.GiveBack(batch);
}

void Mixture::Close(Stock& stock) {
  if (std::exchange(closed_, true)) return;
  for (const auto& [batch, added] : std::exchange(taken_, {})) {
    if (stock.has_batch(batch)) stock.GiveBack(batch);  // A long batch that has ended stays so.
  }
  for (const Part& part : parts_) stock.Close(part.key);
}

std::vector<std::uint64_t> Mixture::PassesDone(const Stock& stock) const {
  std::vector<std::uint64_t> passes;
  passes.reserve(parts_.size());
  for (const Part& part : parts_) passes.push_back(stock.terms(part.key).passes_done());
  return passes;
}

}  // namespace headwater
