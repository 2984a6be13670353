// For tests/python/test_cpp_data.py: a site that trains one pass, and adds 1 to each sample's own
// weight. It prints each step's samples, each update's steps, and which updates were applied.
#include <fmt/format.h>

#include <cmath>
#include <thread>

#include "base/try.h"
#include "headwater/site.h"

namespace headwater {
namespace {

Status Train(const HubAddress& hub, const std::string& name, std::uint64_t size) {
  std::vector<float> weights(size);
  SiteEvents events;
  events.on_update = [](auto update, auto first_step, auto last_step, auto /*tokens*/) {
    fmt::print("update {} {} {}\n", update, first_step, last_step);
  };
  events.on_fate = [](const Fate& fate) {
    if (fate.verdict != Verdict::kApplied) return;
    fmt::print("applied {} {}\n", fate.first_update, fate.last_update);
  };
  const auto site =
      Site::Join({.hub = hub,
                  .name = name,
                  .tensors = {{{.name = "marks", .shape = {size}}, weights.data(), 0, size}},
                  .events = events,
                  .largest_step = INFINITY});
  HW_TRY(site);
  HW_TRY((*site)->ReportDecay({}));
  const auto sampler = (*site)->OpenData({.sets = {{.name = "rows", .size = size}}, .batch = 3});
  HW_TRY(sampler);
  for (Batch batch; (batch = (*sampler)->Take()).supply != Supply::kDone;) {
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
    (*site)->BeforeUpdate();
    std::vector<std::uint64_t> indexes;
    for (const DataSample& sample : batch.samples) weights[indexes.emplace_back(sample.index)] += 1;
    fmt::print("step {}\n", fmt::join(indexes, " "));
    HW_TRY((*sampler)->Use(batch.id));
    HW_TRY((*site)->Step(indexes.size()));
  }
  return (*site)->Leave();
}

}  // namespace
}  // namespace headwater

int main(int count, char** words) try {
  if (count != 5) throw std::invalid_argument("usage: marking-site HUB CREDENTIALS NAME SAMPLES");
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const headwater::Status status =
      headwater::Train({words[1], words[2]}, words[3], std::stoull(words[4]));
  if (!status.ok()) throw std::runtime_error(status.error().message);
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 1;
}
