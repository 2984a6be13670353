// The simulator's own checks raise no false alarm.
#include <gtest/gtest.h>

#include "sim/cluster.h"

namespace headwater::sim {
namespace {

// A lone replica chooses an entry and tells sites its verdicts within one step, as when its grant
// refuses the deltas of the process before it. If it dies then, no other hub knows that entry.
TEST(Checks, KnowWhatAHubChoseInTheStepOfItsDeath) {
  constexpr std::uint32_t kMostEffects = 16;
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    World world(seed, {.spares = true, .regions = 1, .replicas = 1}, /*trace=*/false);
    const std::unique_ptr<Cluster> cluster = MakeSiteCluster(world);
    Machine& machine = world.machine(0);
    // A hub with spares asks for its grant once it has its model. Its sites are back by then.
    machine.model_job_delay = std::chrono::milliseconds(300);
    std::optional<std::uint32_t> fuse;
    int deaths = 0;
    world.set_on_step([&](HostId host) {
      cluster->Check(host);
      if (machine.process->agreement().leading()) machine.fuse = fuse;
      machine.on_blown = [&] { ++deaths; };
    });
    // Ends in the first step that has more than so many effects. The sites then read what it sent.
    const auto live = [&](double seconds, std::optional<std::uint32_t> effects) {
      fuse = effects;
      world.Start(0, cluster->Boot(0));
      world.RunUntil(FromSeconds(seconds), [] { return false; });
      world.Kill(0);
    };
    try {
      for (std::uint32_t effects = 0; effects < 2 * kMostEffects; ++effects) {
        live(8, std::nullopt);
        live(8, effects % kMostEffects);
      }
    } catch (const Violation& violation) {
      ADD_FAILURE() << "seed " << seed << ": " << violation.what;
    }
    EXPECT_GT(deaths, 0);
  }
}

}  // namespace
}  // namespace headwater::sim
