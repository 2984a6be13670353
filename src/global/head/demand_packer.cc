#include "global/head/demand_packer.h"

#include <algorithm>
#include <vector>

#include "base/check.h"

namespace headwater {
namespace {

constexpr double kLeastBurstBytes = 1024;
// Any report may be lost, so a part that hasn't changed has its turn too.
constexpr double kWeightOfNews = 256;
constexpr double kWeightOfChange = 64;
constexpr Duration kRepeatAtLeisure = std::chrono::seconds(5);  // Until then, only in spare room.

}  // namespace

void DemandPacker::Take(proto::DataDemand& demand, double bytes_per_s, Instant now) {
  const double most = std::max(bytes_per_s, kLeastBurstBytes);
  const double earned = bytes_per_s * ToSeconds(now - std::exchange(credited_at_, now));
  credit_ = std::exchange(most_credit_, most) == 0 ? most : std::min(most, credit_ + earned);

  for (auto& [name, part] : parts_) part.is_present = false;
  const auto put = [&](Kind kind, std::string name, std::string bytes, std::string news) {
    Part& part = parts_.try_emplace({kind, std::move(name)}, Part{.sent_at = now}).first->second;
    part.bytes = std::move(bytes);
    part.news = std::move(news);
    part.is_present = true;
  };
  for (proto::DataDemand::Set& set : *demand.mutable_sets()) {
    proto::DataDemand::Set empty;
    empty.set_set(set.set());
    std::string bytes = set.SerializeAsString();
    set.set_samples_s(set.samples_s() > set.yielding_samples_s() ? 1 : -1);
    set.clear_yielding_samples_s();
    set.clear_unused();
    put(Kind::kSet, empty.SerializeAsString(), std::move(bytes), set.SerializeAsString());
  }
  const auto put_whole = [&put](Kind kind, const std::string& bytes) {
    put(kind, bytes, bytes, "new");
  };
  for (const proto::DataSet& set : demand.new_sets())
    put_whole(Kind::kNewSet, set.SerializeAsString());
  for (const proto::DataBar& bar : demand.bars()) put_whole(Kind::kBar, bar.SerializeAsString());
  demand.clear_sets();
  demand.clear_new_sets();
  demand.clear_bars();

  // A set that is no longer asked for goes once more, with nothing but its number.
  std::erase_if(parts_, [](const auto& each) {
    return !each.second.is_present &&
           (each.first.first != Kind::kSet || each.second.sent_news.empty());
  });
  has_news_ = false;
  for (auto& [name, part] : parts_) {
    if (!part.is_present) {
      part.bytes = name.second;
      part.news.clear();
    }
    has_news_ |= part.news != part.sent_news;
  }
}

void DemandPacker::Pack(proto::DataDemand& demand, std::size_t overhead, Instant now) {
  struct Turn {
    double worth = 0;  // Of each byte, so that large bars don't crowd out the leases.
    Kind kind{};
    Part* part = nullptr;
  };
  std::vector<Turn> turns;
  for (auto& [name, part] : parts_) {
    double weight = part.bytes != part.sent_bytes ? kWeightOfChange : 1;
    if (part.news != part.sent_news) weight = kWeightOfNews;
    const double waited_s = ToSeconds(now - part.sent_at) + (weight > 1 ? 1 : 0);
    turns.push_back(
        {weight * waited_s / static_cast<double>(part.bytes.size() + 1), name.first, &part});
  }
  std::ranges::stable_sort(turns, std::greater(), &Turn::worth);
  const double kept_for_news = has_news_ ? 0 : most_credit_ / 2;
  for (const auto& [worth, kind, part] : turns) {
    const bool is_repeat = part->bytes == part->sent_bytes;
    if (credit_ <=
        (is_repeat && now < part->sent_at + kRepeatAtLeisure ? most_credit_ / 2 : kept_for_news))
      continue;
    credit_ -= static_cast<double>(part->bytes.size() + 2);
    if (kind == Kind::kSet) HW_CHECK(demand.add_sets()->ParseFromString(part->bytes));
    if (kind == Kind::kNewSet) HW_CHECK(demand.add_new_sets()->ParseFromString(part->bytes));
    if (kind == Kind::kBar) HW_CHECK(demand.add_bars()->ParseFromString(part->bytes));
    part->sent_bytes = part->bytes;
    part->sent_news = part->news;
    part->sent_at = now;
  }
  credit_ -= static_cast<double>(overhead);
}

}  // namespace headwater
