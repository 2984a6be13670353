// Takes a site's batches from the run, ahead of their steps as a real loader does.
#pragma once

#include <deque>

#include "base/try.h"
#include "headwater/site.h"
#include "record/record.h"

namespace headwater::lab {

class Loader {
 public:
  // Without this call, the steps have no samples.
  Status Open(Site& site, std::uint64_t samples, std::uint64_t seed) {
    const auto opened = site.OpenData(
        {.sets = {{.name = "lab", .size = samples, .seed = seed, .passes = 0}}, .batch = kBatch});
    HW_TRY(opened);
    sampler_ = *opened;
    return {};
  }

  // Gives the next Step a batch, if there is one, and adds its samples to the step's line.
  Status Feed(Json& line) {
    if (sampler_ == nullptr) return {};
    while (ahead_.size() < kAhead) {
      auto batch = sampler_->Take();
      if (batch.samples.empty()) break;
      ahead_.push_back(std::move(batch));
    }
    Json& samples = line["samples"] = Json::array();
    if (ahead_.empty()) return {};
    for (const DataSample& each : ahead_.front().samples)
      samples.push_back({each.pass == DataSample::kRepeat ? Json() : Json(each.pass), each.index});
    HW_TRY(sampler_->Use(ahead_.front().id));
    ahead_.pop_front();
    return {};
  }

 private:
  static constexpr std::uint64_t kBatch = 4;
  static constexpr std::size_t kAhead = 3;

  Sampler* sampler_ = nullptr;
  std::deque<headwater::Batch> ahead_;
};

}  // namespace headwater::lab
