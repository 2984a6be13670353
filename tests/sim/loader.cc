#include "sim/loader.h"

#include "sim/world.h"

namespace headwater::sim {

void Loader::Step(Session& session, Random& random, DataChecker& checker,
                  std::vector<TrueSample>& samples) {
  Stock& stock = session.stock();
  for (const std::size_t wanted = 1 + random.Below(3); ahead_.size() < wanted;) {
    Batch batch = mixture_.Take(stock, session.progress().steps);
    if (batch.supply != Supply::kReady) break;
    ahead_.push_back(std::move(batch));
  }
  if (ahead_.size() > 1 && random.Chance(0.05)) {
    stock.GiveBack(ahead_.front().id);
    ahead_.pop_front();
  }
  if (!ahead_.empty()) {
    World::Require(stock.Use(ahead_.front().id).ok(), "a site couldn't use its batch");
    for (const DataSample& sample : ahead_.front().samples) {
      samples.push_back({options_.sets.at(sample.set).size, sample.index, sample.pass});
    }
    ahead_.pop_front();
  }
  stock.OnStep(/*has_tokens=*/true);
  const std::vector<std::uint64_t> passes = mixture_.PassesDone(stock);
  for (std::size_t set = 0; set < passes.size(); ++set) {
    checker.OnPassesDone(options_.sets[set].size, passes[set]);
  }
  knows_end_ = passes[0] == options_.sets[0].passes;
}

}  // namespace headwater::sim
