// One region with real clients whose steps sleep. Each stripe and each group of sites is a process,
// so that their CPU time and memory are measured apart, on one machine or on several.
#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <mutex>
#include <string>
#include <vector>

#include "base/layout.h"
#include "base/time.h"

namespace headwater::bench {

// Layers of a 13B transformer, narrowed for a small model. The last matrix is cut
// short, and a vector takes what is left.
inline std::vector<TensorSpec> TransformerOf(std::uint64_t values) {
  std::uint64_t width = 5120;
  while (width > 20 && 4 * width * width > values / 2) width /= 2;
  const std::uint64_t hidden = width * 27 / 10;
  const std::array<std::pair<std::uint64_t, std::uint64_t>, 7> layer{{{width, width},
                                                                      {hidden, width},
                                                                      {width, hidden},
                                                                      {width, width},
                                                                      {hidden, width},
                                                                      {width, width},
                                                                      {width, width}}};
  std::vector<TensorSpec> tensors;
  while (values >= hidden) {
    auto [rows, columns] = layer.at(tensors.size() % layer.size());
    rows = std::min(rows, values / columns);
    tensors.push_back({.name = std::to_string(tensors.size()), .shape = {rows, columns}});
    values -= rows * columns;
  }
  if (values > 0) tensors.push_back({.name = "rest", .shape = {values}});
  return tensors;
}

struct Options {
  std::uint32_t stripes = 1;
  std::vector<std::string> hosts = {"127.0.0.1"};  // Of the stripes, in turn.
  std::uint32_t port =
      7400;  // Stripe k listens for sites on port + k, and the head for stripes after them.
  std::string authority;  // As PEM.
  std::uint32_t sites = 12;
  std::uint32_t groups = 1;
  std::uint32_t restarts = 0;  // The last so many sites restart at once, halfway through.
  std::uint64_t values = 10'000'000;
  double step_s = 0.4;
  double slowdown = 1.5;  // Of the first site.
  double duration_s = 30;

  [[nodiscard]] std::vector<TensorSpec> model() const { return TransformerOf(values); }
  [[nodiscard]] std::string site_address(StripeId stripe) const {
    return fmt::format("{}:{}", hosts[stripe % hosts.size()], port + stripe);
  }
  [[nodiscard]] std::string link_address() const {
    return fmt::format("{}:{}", hosts[0], port + stripes);
  }
};

// Safe to share between threads.
class Samples {
 public:
  void Add(Duration duration) {
    const std::scoped_lock lock(mutex_);
    seconds_.push_back(ToSeconds(duration));
  }
  void Print(std::string_view name) {
    if (seconds_.empty()) return;
    std::ranges::sort(seconds_);
    fmt::print("{:<16} p50 {:.3f} s, p99 {:.3f} s, max {:.3f} s\n", name,
               seconds_[seconds_.size() / 2], seconds_[seconds_.size() * 99 / 100],
               seconds_.back());
  }

 private:
  std::mutex mutex_;
  std::vector<double> seconds_;
};

// Each returns when all sites have trained for duration_s.
Status RunStripe(const Options& options, StripeId stripe);
Status RunSites(const Options& options, std::uint32_t group);

}  // namespace headwater::bench
