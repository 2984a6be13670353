#include "region/head/stripe_group.h"

#include <fmt/format.h>

#include <utility>

#include "base/check.h"
#include "base/convert.h"
#include "base/runs.h"
#include "base/try.h"

namespace headwater::regional {
namespace {

Error NotDue(StripeId stripe) {
  return {ErrorCode::kInvalid,
          fmt::format("stripe {} answered an order that it didn't get", stripe)};
}

// `listed` is all of the share. A strided range may stand for thousands, so only those that the
// bounds cut are taken apart.
ShareProto ListWithin(const Share& share, const ShareProto& listed, const Range& bounds) {
  const std::span<const StridedRange> parts = share.parts();
  ShareProto within;
  for (auto part = std::ranges::upper_bound(parts, bounds.first, {}, &StridedRange::end);
       part != parts.end() && part->first < bounds.end(); ++part) {
    const std::uint64_t first = std::max(part->first, bounds.first);
    const std::uint64_t end = std::min(part->end(), bounds.end());
    if (first == part->first && end == part->end()) {
      *within.Add() = listed[static_cast<int>(part - parts.begin())];
    } else {
      within.MergeFrom(ToProto(share.Within({first, end - first})));
    }
  }
  return within;
}

}  // namespace

StripeGroup::StripeGroup(std::uint32_t stripes, StripeLinks& links)
    : stripes_(stripes), links_(links), passed_(stripes) {
  HW_CHECK(stripes >= 1 && stripes <= kMostStripes);
  for (StripeId stripe = 0; stripe < stripes; ++stripe) all_.set(stripe);
}

bool StripeGroup::Open(ConnectionId connection, const Applicant& rank) {
  Rank& entry = ranks_[connection];
  const ShareProto listed = ToProto(rank.holds);
  for (StripeId stripe = 0; stripe < stripes_; ++stripe) {
    ShareProto holds = ListWithin(rank.holds, listed, rank.layout->StripeValues(stripe, stripes_));
    if (holds.empty() && stripe != 0) continue;
    entry.touched.set(stripe);
    entry.attaching.set(stripe, stripe != 0);
    proto::RegionOrder order;
    proto::RegionOrder::Open& open = *order.mutable_open();
    open.set_connection(connection);
    open.set_name(rank.name);
    open.set_parameter_values(rank.layout->parameter_values());
    if (rank.held) {
      open.set_held_nonce(rank.held->hub_nonce);
      open.set_held_round(rank.held->round);
    }
    open.set_patched(Set(rank.patched_stripes)[stripe]);
    open.set_unlike(Set(rank.unlike_stripes)[stripe]);
    *open.mutable_holds() = std::move(holds);
    links_.Order(stripe, order);
  }
  return entry.attaching.none();
}

void StripeGroup::Close(ConnectionId connection) {
  proto::RegionOrder order;
  order.set_close(connection);
  Tell(ranks_.at(connection).touched, order);
  ranks_.erase(connection);
}

void StripeGroup::Expect(std::span<const ConnectionId> ranks, UpdateId update, bool lossless,
                         const Layout* resumes) {
  proto::RegionOrder order;
  proto::RegionOrder::Expect& expect = *order.mutable_expect();
  expect.set_update(update);
  expect.set_lossless(lossless);
  if (resumes != nullptr) *expect.mutable_resumes() = ToProto(resumes->tensors());
  updates_[update] = {ranks.front(), TellAbout(ranks, order, *expect.mutable_connections())};
}

void StripeGroup::Stream(std::span<const ConnectionId> ranks, const ModelStream& model) {
  for (const ConnectionId connection : ranks) {
    Rank& rank = ranks_.at(connection);
    rank.sending = rank.touched;
  }
  proto::RegionOrder order;
  proto::RegionOrder::Stream& stream = *order.mutable_stream();
  stream.mutable_model()->set_round(model.round);
  stream.mutable_model()->set_whole(model.whole);
  stream.set_first_portion(model.first_portion);
  stream.set_as_greeted(model.as_greeted);
  TellAbout(ranks, order, *stream.mutable_connections());
}

void StripeGroup::Drop(UpdateId update) {
  updates_.erase(update);
  proto::RegionOrder order;
  order.set_drop(update);
  Tell(all_, order);
}

void StripeGroup::Forget(const proto::RegionOrder::Kept& model) {
  proto::RegionOrder order;
  *order.mutable_forget() = model;
  Tell(all_, order);
}

void StripeGroup::Pass(const proto::RegionPass& pass) {
  HW_CHECK(passing_.none());
  passing_ = all_;
  proto::RegionOrder order;
  *order.mutable_pass() = pass;
  Tell(all_, order);
}

Result<StripeGroup::Answer> StripeGroup::OnReport(StripeId stripe,
                                                  const proto::RegionReport& report) {
  if (stripe >= stripes_) return NotDue(stripe);
  if (report.has_uploaded()) return OnUploaded(stripe, report.uploaded());
  if (report.has_passed()) return OnPassed(stripe, report.passed());
  if (report.has_attached()) {
    const auto attached = Count(stripe, report.attached(), &Rank::attaching);
    HW_TRY(attached);
    return Answer{.attached = *attached};
  }
  if (!report.has_sent()) return NotDue(stripe);
  Answer answer;
  for (const ConnectionId connection : report.sent().connections()) {
    const auto sent = Count(stripe, connection, &Rank::sending);
    HW_TRY(sent);
    if (sent->has_value()) answer.sent.push_back(connection);
  }
  return answer;
}

StripeGroup::Set StripeGroup::TellAbout(std::span<const ConnectionId> ranks,
                                        const proto::RegionOrder& order,
                                        google::protobuf::RepeatedField<std::uint64_t>& named) {
  std::vector<Set> touched;
  touched.reserve(ranks.size());
  for (const ConnectionId connection : ranks) touched.push_back(ranks_.at(connection).touched);
  Set told;
  for (StripeId stripe = 0; stripe < stripes_; ++stripe) {
    named.Clear();
    for (std::size_t at = 0; at < ranks.size(); ++at) {
      if (touched[at][stripe]) named.Add(ranks[at]);
    }
    told[stripe] = !named.empty();
    if (told[stripe]) links_.Order(stripe, order);
  }
  return told;
}

void StripeGroup::Tell(const Set& stripes, const proto::RegionOrder& order) {
  for (StripeId stripe = 0; stripe < stripes_; ++stripe) {
    if (stripes[stripe]) links_.Order(stripe, order);
  }
}

Result<std::optional<ConnectionId>> StripeGroup::Count(StripeId stripe, ConnectionId connection,
                                                       Set Rank::*due) {
  const auto rank = ranks_.find(connection);
  if (rank == ranks_.end()) return std::optional<ConnectionId>();
  Set& waiting = rank->second.*due;
  if (!waiting[stripe]) return NotDue(stripe);
  return waiting.reset(stripe).none() ? std::optional(connection) : std::nullopt;
}

Result<StripeGroup::Answer> StripeGroup::OnUploaded(StripeId stripe,
                                                    const proto::RegionReport::Uploaded& uploaded) {
  const auto found = updates_.find(uploaded.update());
  if (uploaded.update() > last_update_) return NotDue(stripe);
  if (found == updates_.end()) return Answer{};  // It was dropped.
  Update& update = found->second;
  if (!update.uploading[stripe]) return NotDue(stripe);
  update.squares += {uploaded.finite(), uploaded.parameter_squares(), uploaded.patches(),
                     uploaded.block_squares()};
  if (update.uploading.reset(stripe).any()) return Answer{};
  Answer answer{.uploaded = update.first_rank, .squares = std::move(update.squares)};
  updates_.erase(found);
  return answer;
}

Result<StripeGroup::Answer> StripeGroup::OnPassed(StripeId stripe,
                                                  const proto::RegionReport::Passed& passed) {
  if (!passing_[stripe]) return NotDue(stripe);
  passed_[stripe] = passed;
  if (passing_.reset(stripe).any()) return Answer{};
  PassResult result;
  for (const proto::RegionReport::Passed& part : passed_) {
    result.parameter_squares += part.parameter_squares();
    for (const proto::Digest& shard : part.shards()) result.shards.push_back(FromProto(shard));
  }
  return Answer{.passed = std::move(result)};
}

}  // namespace headwater::regional
