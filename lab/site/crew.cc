#include "site/crew.h"

#include <algorithm>
#include <array>
#include <thread>

namespace headwater::lab {
namespace {

using asio::ip::tcp;
using Words = std::array<std::uint64_t, 6>;

// Chosen so that agreeing is the maximum of each word.
Words WordsOf(const Accord& accord) {
  return {accord.plan.merge ? 0U : 1U,
          accord.plan.seal ? 0U : 1U,
          accord.plan.refused_update,
          accord.stop ? 1U : 0U,
          accord.launch,
          accord.site_steps};
}

Accord AccordOf(const Words& words) {
  return {.plan = {.merge = words[0] == 0, .seal = words[1] == 0, .refused_update = words[2]},
          .stop = words[3] != 0,
          .launch = words[4],
          .site_steps = words[5]};
}

}  // namespace

Status Crew::Meet(const SiteSettings& settings, const std::function<bool()>& stopped) try {
  if (settings.ranks == 1) return {};
  leads_ = settings.rank == 0;
  const tcp::endpoint place =
      *tcp::resolver(io_)
           .resolve(tcp::v4(), settings.first_rank_host, std::to_string(settings.first_rank_port))
           .begin();
  tcp::acceptor door = leads_ ? tcp::acceptor(io_, place) : tcp::acceptor(io_);
  if (leads_) door.non_blocking(true);
  while (others_.size() < (leads_ ? settings.ranks - 1 : 1)) {
    if (stopped()) return Error{ErrorCode::kCancelled, "stopped before all ranks had come"};
    tcp::socket other(io_);
    asio::error_code absent;
    std::ignore = leads_ ? door.accept(other, absent) : other.connect(place, absent);
    if (absent) {
      std::this_thread::sleep_for(std::chrono::milliseconds(50));
      continue;
    }
    other.set_option(tcp::no_delay(true));
    others_.push_back(std::move(other));
  }
  return {};
} catch (const std::system_error& error) {
  return Error{ErrorCode::kUnavailable, std::string("the ranks can't meet: ") + error.what()};
}

Result<Accord> Crew::Agree(Accord own) try {
  Words all = WordsOf(own);
  if (!leads_) asio::write(others_.front(), asio::buffer(all));
  for (tcp::socket& other : others_) {
    Words theirs{};
    asio::read(other, asio::buffer(theirs));
    std::ranges::transform(all, theirs, all.begin(), std::ranges::max);
  }
  if (leads_) {
    for (tcp::socket& other : others_) asio::write(other, asio::buffer(all));
  }
  return AccordOf(all);
} catch (const std::system_error& error) {
  return Error{ErrorCode::kUnavailable, std::string("another rank has gone: ") + error.what()};
}

}  // namespace headwater::lab
