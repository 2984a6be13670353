// Makes K stripes look like one to the head: it gives an order to each stripe that is concerned,
// and answers when all of them have. A pure state machine.
#pragma once

#include <bitset>
#include <optional>
#include <span>
#include <unordered_map>
#include <vector>

#include "base/ids.h"
#include "proto/region_link.pb.h"
#include "region/applicant.h"
#include "region/head/regional_model.h"

namespace headwater::regional {

class StripeLinks {
 public:
  virtual ~StripeLinks() = default;
  virtual void Order(StripeId stripe, const proto::RegionOrder& order) = 0;
};

// As in proto::RegionOrder::Stream.
struct ModelStream {
  std::uint64_t round = 0;
  bool whole = false;
  bool first_portion = false;
  bool as_greeted = false;

  auto operator<=>(const ModelStream&) const = default;
};

class StripeGroup {
 public:
  // What a report completes. At most one is set.
  struct Answer {
    std::optional<ConnectionId> attached;
    std::vector<ConnectionId> sent;
    std::optional<ConnectionId> uploaded;  // A rank of the site whose whole update is in.
    Squares squares;                       // Of that update.
    std::optional<PassResult> passed;
  };

  StripeGroup(std::uint32_t stripes, StripeLinks& links);

  // Returns whether the rank is attached already, as it touches only stripe 0.
  bool Open(ConnectionId connection, const Applicant& rank);
  // Reports about it are ignored from now on.
  void Close(ConnectionId connection);
  UpdateId NewUpdateId() { return ++last_update_; }
  // Once for an update, with all the ranks that have a part in it. `resumes` is the layout of a
  // gift that rounds are to go on from.
  void Expect(std::span<const ConnectionId> ranks, UpdateId update, bool lossless,
              const Layout* resumes = nullptr);
  void Stream(std::span<const ConnectionId> ranks, const ModelStream& model);
  void Drop(UpdateId update);
  void Forget(const proto::RegionOrder::Kept& model);
  // One at a time.
  void Pass(const proto::RegionPass& pass);

  // Fails for an answer that isn't due.
  Result<Answer> OnReport(StripeId stripe, const proto::RegionReport& report);

  [[nodiscard]] std::uint32_t size() const { return stripes_; }

 private:
  static constexpr std::size_t kMostStripes = 64;
  using Set = std::bitset<kMostStripes>;
  struct Rank {
    Set touched;
    // The stripes whose answers are due.
    Set attaching;
    Set sending;
  };
  struct Update {
    ConnectionId first_rank = 0;
    Set uploading;
    Squares squares;
  };

  void Tell(const Set& stripes, const proto::RegionOrder& order);
  // Tells each stripe that any of the ranks touch, with those in `named`, which is part of `order`.
  // Returns these stripes.
  Set TellAbout(std::span<const ConnectionId> ranks, const proto::RegionOrder& order,
                google::protobuf::RepeatedField<std::uint64_t>& named);
  // Counts an answer about a connection. Returns it if that was the last.
  Result<std::optional<ConnectionId>> Count(StripeId stripe, ConnectionId connection,
                                            Set Rank::*due);
  Result<Answer> OnUploaded(StripeId stripe, const proto::RegionReport::Uploaded& uploaded);
  Result<Answer> OnPassed(StripeId stripe, const proto::RegionReport::Passed& passed);

  std::uint32_t stripes_;
  StripeLinks& links_;
  Set all_;
  UpdateId last_update_ = 0;
  std::unordered_map<ConnectionId, Rank> ranks_;
  std::unordered_map<UpdateId, Update> updates_;  // That are on their way.
  Set passing_;
  std::vector<proto::RegionReport::Passed> passed_;  // By stripe.
};

}  // namespace headwater::regional
