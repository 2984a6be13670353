// A model on its way in, in one part for each stripe that the rank uses.
#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "base/runs.h"
#include "client/site/patch.h"
#include "proto/site.pb.h"

namespace headwater {

// Part 0 is the head's. A call that fails means that the hub broke the protocol.
class Download {
 public:
  // `header` is the head's, and begins part 0. `parts` holds each stripe's values. Only a
  // whole model has a `patch`, which takes what comes in place of values.
  Download(proto::Model header, std::shared_ptr<CodedVector> codes, std::span<const Range> parts,
           std::shared_ptr<Patch> patch = nullptr);

  // Takes another stripe's header.
  Status Begin(std::size_t part, const proto::Model& header);
  Status Put(std::size_t part, const proto::Chunk& chunk, ByteView body);

  [[nodiscard]] bool has(std::size_t part) const { return parts_[part].state == State::kDone; }
  [[nodiscard]] bool complete() const;
  [[nodiscard]] std::uint64_t done_bytes() const { return done_bytes_; }
  [[nodiscard]] const proto::Model& header() const { return header_; }
  [[nodiscard]] const std::shared_ptr<Patch>& patch() const { return patch_; }
  [[nodiscard]] const std::shared_ptr<CodedVector>& codes() const { return codes_; }

 private:
  enum class State { kAwaited, kBegun, kDone };
  struct Part {
    Range runs_left;
    State state = State::kAwaited;
  };

  proto::Model header_;
  std::shared_ptr<CodedVector> codes_;
  std::shared_ptr<Patch> patch_;
  std::vector<Part> parts_;
  std::uint64_t done_bytes_ = 0;
};

// A whole model that comes in portions, which may be of later and later rounds. It outlives a
// connection, so that a download that is cut goes on from where it was.
class PartialModel {
 public:
  PartialModel(std::shared_ptr<CodedVector> codes, StripeParts parts, std::uint32_t portions);

  // Whether the hub has a right idea of what is here, by the header of a portion or a difference.
  [[nodiscard]] bool Fits(const proto::Model& header) const;
  // The same for a chunk of a portion. A part that begins as a patch is one in all portions.
  [[nodiscard]] bool Admits(std::size_t part, const proto::Chunk& chunk);
  [[nodiscard]] std::vector<Range> ValuesOf(std::uint32_t portion) const;
  // The download with this header is complete.
  void Note(const Download& download);
  void Describe(proto::Hello& hello) const;

  // These two are slow, and so are for a copy of this on another thread, while other portions
  // arrive. The first adds a difference to what is here.
  void Add(const CodedVector& difference) const;
  void Apply(const Patch& patch) const { *unlike_ |= patch.ApplyTo(*codes_); }
  // As Hello::unlike_stripes, by all that any copy has applied.
  [[nodiscard]] std::uint64_t unlike_stripes() const { return *unlike_; }

  [[nodiscard]] bool lacks_only_one() const { return held_.count() + 1 == portions_; }
  [[nodiscard]] bool complete() const { return held_.count() == portions_; }
  [[nodiscard]] std::uint64_t done_bytes() const { return done_bytes_; }
  [[nodiscard]] const std::shared_ptr<CodedVector>& codes() const { return codes_; }

 private:
  [[nodiscard]] std::uint64_t BitOf(std::size_t part) const {
    return std::uint64_t{1} << parts_.stripes[part];
  }

  std::shared_ptr<CodedVector> codes_;  // Lossless.
  StripeParts parts_;
  std::uint64_t patched_ = 0;  // As Hello::patched_stripes.
  std::shared_ptr<std::atomic<std::uint64_t>> unlike_ =
      std::make_shared<std::atomic<std::uint64_t>>();
  std::uint32_t portions_;
  Portions held_;
  proto::ModelLabel label_;  // Of those that are held.
  std::uint64_t done_bytes_ = 0;
};

}  // namespace headwater
