// Typed access to the tables of a TOML file, with errors that name the line, the key and the fix.
#pragma once

#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <optional>
#include <string>

#include "headwater/result.h"

namespace headwater::toml_input {

// Keeps the first mistake in a file, so that reading goes on without a check after each key.
struct Mistake {
  std::string file;
  std::optional<Error> error;

  void Note(const toml::source_region& where, const std::string& what) {
    if (error) return;
    error = {ErrorCode::kInvalid,
             fmt::format("{}:{}: {}", file, std::max(where.begin.line, 1U), what)};
  }
};

// One table of the file. A getter gives nothing for a key that is absent or wrong.
class Section {
 public:
  Section(const toml::table& table, std::string title, Mistake& mistake,
          std::initializer_list<std::string_view> keys)
      : table_(table), title_(std::move(title)), mistake_(mistake) {
    for (const auto& [key, value] : table) {
      if (std::ranges::find(keys, key.str()) != keys.end()) continue;
      mistake.Note(key.source(), fmt::format("unknown key {:?} in {}; the keys there are {}",
                                             key.str(), title_, fmt::join(keys, ", ")));
    }
  }

  [[nodiscard]] const toml::node* Find(std::string_view key) const { return table_.get(key); }

  void Refuse(std::string_view key, std::string_view expected) const {
    const toml::node* node = Find(key);
    if (node == nullptr) {
      mistake_.Note(table_.source(),
                    fmt::format("{} in {} is missing; it must be {}", key, title_, expected));
      return;
    }
    // Shows quotes around a number, and characters that can't be seen.
    const std::string text = node->value_or(std::string()).substr(0, kMostShownBytes);
    mistake_.Note(node->source(),
                  fmt::format("{} in {} must be {}{}", key, title_, expected,
                              node->is_string() ? fmt::format("; it is the text {:?}", text) : ""));
  }

  template <typename T, typename Valid>
  std::optional<T> Get(std::string_view key, std::string_view expected, Valid valid) const {
    const toml::node* node = Find(key);
    if (node == nullptr) return std::nullopt;
    // toml++ converts between booleans and integers, which would hide a slip.
    const bool fits = node->is_boolean() == std::is_same_v<T, bool>;
    if (std::optional<T> value = node->value<T>(); fits && value && valid(*value)) return value;
    Refuse(key, expected);
    return std::nullopt;
  }

  template <typename T, typename Valid>
  T Require(std::string_view key, std::string_view expected, Valid valid) const {
    if (Find(key) == nullptr) Refuse(key, expected);
    return Get<T>(key, expected, valid).value_or(T{});
  }

  template <typename T>
  std::optional<T> Between(std::string_view key, T least, T most, std::string_view why = "") const {
    const std::string expected = fmt::format(
        "a {}number from {} to {}{}", std::is_integral_v<T> ? "whole " : "", least, most, why);
    return Get<T>(key, expected, [&](T value) { return value >= least && value <= most; });
  }

  [[nodiscard]] const toml::table& Table(std::string_view key) const {
    static const toml::table kEmpty;
    const toml::node* node = Find(key);
    if (node != nullptr && node->is_table()) return *node->as_table();
    if (node != nullptr) Refuse(key, fmt::format("a table, headed [{}]", key));
    return kEmpty;
  }

 private:
  static constexpr std::size_t kMostShownBytes = 260;

  const toml::table& table_;
  std::string title_;
  Mistake& mistake_;
};

}  // namespace headwater::toml_input
