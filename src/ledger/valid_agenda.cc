#include "ledger/valid_agenda.h"

#include <algorithm>
#include <utility>

#include "config/config.h"

namespace headwater {
namespace {

template <typename Owners>
bool ValidPlan(const Owners& owners, const Ledger& ledger) {
  const std::shared_ptr<const Layout> layout = ledger.layout();
  return layout && std::cmp_equal(owners.size(), layout->shards()) &&
         std::ranges::all_of(owners, [](RegionId owner) { return owner < kMaxRegions; });
}

// A closing step has a width that no user can set.
bool ValidStepBits(double bits) { return ValidWanBits(bits) || (bits > 4 && bits < 8); }

}  // namespace

bool ValidAgenda(const proto::Agenda& agenda, const Ledger& ledger) {
  const auto known = [](const proto::DeltaId& id) { return id.region() < kMaxRegions; };
  const auto valid_cut = [&](const proto::Cut& cut) {
    return ValidPlan(cut.owners(), ledger) && cut.shares_size() == cut.deltas_size() &&
           cut.version() > 0 && ValidStepBits(cut.bits()) &&
           std::ranges::all_of(cut.deltas(), known);
  };
  return (agenda.owners().empty() || ValidPlan(agenda.owners(), ledger)) &&
         (agenda.next_version() == 0 || ValidWanBits(agenda.bits())) &&
         (agenda.sketch_bits() == 0 || ValidWanBits(agenda.sketch_bits())) &&
         std::ranges::all_of(agenda.cuts(), valid_cut) &&
         std::ranges::all_of(agenda.late(), known) &&
         (!agenda.has_first() || agenda.first().shards() > 0);
}

}  // namespace headwater
