#include "config/config_edit.h"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <sstream>

namespace headwater {
namespace {

constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

std::string_view LineEndOf(const std::string& text) {
  return text.find("\r\n") == std::string::npos ? "\n" : "\r\n";
}

// Columns count code points.
std::size_t OffsetOf(const std::string& text, const toml::source_position& position) {
  std::size_t offset = text.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0;
  for (toml::source_index line = 1; line < position.line; ++line) {
    offset = text.find('\n', offset) + 1;
  }
  for (toml::source_index column = 1; column < position.column; ++column) {
    ++offset;
    while ((static_cast<unsigned char>(text[offset]) & 0xC0U) == 0x80U) ++offset;
  }
  return offset;
}

// A new key goes before `neighbour`, which the table must have.
std::string WithKey(std::string text, const toml::table& table, std::string_view neighbour,
                    std::string_view key, std::string_view value) {
  if (const toml::node* old = table.get(key)) {
    const std::size_t begin = OffsetOf(text, old->source().begin);
    return text.replace(begin, OffsetOf(text, old->source().end) - begin, value);
  }
  const std::size_t at = OffsetOf(text, table.find(neighbour)->first.source().begin);
  return text.insert(
      at, fmt::format("{} = {}{}", key, value, table.is_inline() ? ", " : LineEndOf(text)));
}

}  // namespace

std::string WithRegionKey(std::string text, RegionId region, std::string_view key,
                          std::string_view value) {
  const toml::table file = toml::parse(text);
  return WithKey(std::move(text), *file["region"][region].as_table(), "budget_mbit_s", key, value);
}

std::string WithTopKey(std::string text, std::string_view key, std::string_view value) {
  const toml::table file = toml::parse(text);
  return WithKey(std::move(text), file, "run", key, value);
}

std::string WithRegionsOf(const std::string& text, const std::string& other) {
  toml::table file = toml::parse(text);
  const toml::table from = toml::parse(other);
  file.insert_or_assign("region", from["region"]);
  return (std::ostringstream() << file).str();
}

std::string CapsText(const SiteCaps& caps) {
  toml::table table;
  for (const auto& [site, cap] : caps) table.insert(site, cap);
  table.is_inline(true);
  return (std::ostringstream() << table).str();
}

Result<std::string> WithRegionAdded(std::string text, std::string_view tables) {
  if (toml::parse(text)["region"][0].as_table()->is_inline()) {
    return Error{ErrorCode::kInvalid,
                 "the cluster file lists its regions as `region = [...]`; add this one there by "
                 "hand, with replica = false, and run `headwater init DIR` for its credentials"};
  }
  const std::string_view line_end = LineEndOf(text);
  if (!text.ends_with('\n')) text += line_end;
  for (const char& letter : tables)
    text += letter == '\n' ? line_end : std::string_view(&letter, 1);
  return text;
}

}  // namespace headwater
