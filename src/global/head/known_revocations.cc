#include "global/head/known_revocations.h"

#include <set>
#include <sstream>

namespace headwater {
namespace {

// About 5 KB.
constexpr std::size_t kMostReported = 32;

std::vector<std::string> LinesOf(const std::string& text) {
  std::vector<std::string> lines;
  std::istringstream stream(text);
  for (std::string line; std::getline(stream, line);) lines.push_back(line);
  return lines;
}

}  // namespace

void KnownRevocations::Hear(const std::string& list) { Add(LinesOf(list)); }

void KnownRevocations::FollowLedger() {
  const std::vector<std::string>& lines = ledger_.revocations();
  if (std::exchange(recorded_, lines.size()) != lines.size()) Add(lines);
}

void KnownRevocations::Describe(proto::Report& report) const {
  report.mutable_revocations()->Add(unrecorded_.begin(), unrecorded_.end());
}

void KnownRevocations::Add(const std::vector<std::string>& lines) {
  auto all = std::make_shared<Revocations>(*all_);
  for (const std::string& line : lines) all->Trust(line);
  all_ = std::move(all);
  const std::set<std::string_view> recorded(ledger_.revocations().begin(),
                                            ledger_.revocations().end());
  unrecorded_ = LinesOf(all_->Text());
  std::erase_if(unrecorded_, [&](const std::string& line) { return recorded.contains(line); });
  unrecorded_.resize(std::min(unrecorded_.size(), kMostReported));
}

}  // namespace headwater
