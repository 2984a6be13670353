// A group of sites, each on a thread. All join at once.
#include <unistd.h>

#include <atomic>
#include <fstream>
#include <thread>

#include "base/check.h"
#include "base/try.h"
#include "bench.h"
#include "headwater/site.h"
#include "net/tls.h"

namespace headwater::bench {
namespace {

struct Figures {
  Samples join;
  Samples rejoin;
  Samples seal_to_fold;
  Samples seal_to_model;
};

class SleepingSite {
 public:
  SleepingSite(const Options& options, std::uint32_t index, const HubAddress& hub, Figures& figures)
      : options_(options), index_(index), hub_(hub), figures_(figures), weights_(options.values) {}

  void Run() {
    Join(figures_.join);
    std::this_thread::sleep_for(step_ * index_ / options_.sites);  // Real sites are out of phase.
    while (all_joined_at_.load() == Instant::max()) Step();
    const Instant start = all_joined_at_;
    const Duration duration = FromSeconds(options_.duration_s);
    if (index_ + options_.restarts >= options_.sites) {
      while (Clock::now() < start + duration / 2) Step();
      site_.reset();
      Join(figures_.rejoin);
    }
    while (Clock::now() < start + duration) Step();
  }

 private:
  void Join(Samples& times) {
    SiteOptions site{
        .hub = hub_, .name = std::to_string(index_), .overlap = true, .largest_step = 1};
    const Layout layout = *Layout::Of(options_.model());
    for (std::size_t index = 0; index < layout.tensors().size(); ++index) {
      const Range range = layout.tensor(index);
      site.tensors.push_back({layout.tensors()[index], &weights_[range.first], 0, range.count});
    }
    site.events.on_update = [this](auto...) { sealed_at_ = stepped_at_; };
    site.events.on_receipt = [this](const Receipt& /*receipt*/) {
      figures_.seal_to_fold.Add(Clock::now() - sealed_at_);
      folded_seal_ = sealed_at_;
    };
    site.events.on_model = [this](const auto&, auto, auto, const auto& members) {
      if (members.size() == options_.sites) {
        all_joined_at_ = std::min(all_joined_at_.load(), Clock::now());
      }
      if (!folded_seal_) return;
      figures_.seal_to_model.Add(Clock::now() - *std::exchange(folded_seal_, std::nullopt));
    };
    folded_seal_.reset();
    const Instant start = Clock::now();
    site_ = *Site::Join(std::move(site));
    times.Add(Clock::now() - start);
  }

  void Step() {
    std::this_thread::sleep_for(step_);
    site_->BeforeUpdate();
    for (std::size_t at = 0; at < weights_.size(); at += 1024) weights_[at] += 1e-3F;
    stepped_at_ = Clock::now();
    HW_CHECK(site_->ReportDecay({}).ok() && site_->Step(1000).ok());
  }

  const Options& options_;
  std::uint32_t index_;
  const HubAddress& hub_;
  Figures& figures_;
  Duration step_ = FromSeconds(options_.step_s * (index_ == 0 ? options_.slowdown : 1));
  std::vector<float> weights_;
  std::atomic<Instant> all_joined_at_ = Instant::max();
  std::atomic<Instant> stepped_at_;
  Instant sealed_at_;
  std::optional<Instant> folded_seal_;
  std::unique_ptr<Site> site_;
};

}  // namespace

Status RunSites(const Options& options, std::uint32_t group) {
  const auto folder =
      std::filesystem::temp_directory_path() / fmt::format("bench-region-{}", ::getpid());
  std::filesystem::create_directory(folder);
  Figures figures;
  {
    std::vector<std::jthread> threads;
    for (std::uint32_t index = group; index < options.sites; index += options.groups) {
      const std::string name = std::to_string(index);
      const auto credential =
          IssueCredential(options.authority, {"bench", Role::kSite, "here", name});
      HW_TRY(credential);
      std::ofstream(folder / name) << *credential;
      const HubAddress hub{options.site_address(0), folder / name};
      threads.emplace_back([&, index, hub] { SleepingSite(options, index, hub, figures).Run(); });
    }
  }
  std::filesystem::remove_all(folder);
  figures.join.Print("join");
  figures.rejoin.Print("join again");
  figures.seal_to_fold.Print("seal to fold");
  figures.seal_to_model.Print("seal to model");
  return {};
}

}  // namespace headwater::bench
