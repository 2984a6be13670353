// Turns values into bytes and back, member by member. The bytes have no tags, so they suit only
// what can be computed again when its types change.
#pragma once

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>
#include <google/protobuf/message_lite.h>

#include <bit>
#include <concepts>
#include <memory>
#include <optional>
#include <ranges>
#include <string>
#include <string_view>

#include "base/fields.h"
#include "base/ids.h"

namespace headwater {
namespace packing {

template <typename T>
concept Whole = std::integral<T> || std::is_enum_v<T>;
template <typename T>
concept Id = requires(T id) {
  []<typename Kind, typename Plain>(Numbered<Kind, Plain>) {}(id);
};
template <typename T>
concept Message = std::derived_from<T, google::protobuf::MessageLite>;
template <typename T>
concept Nullable = requires(T value) {
  value.reset();
};
template <typename T>
concept Tuple = requires {
  std::tuple_size<T>::value;
};

template <typename T>
void Write(google::protobuf::io::CodedOutputStream& out, const T& value) {
  if constexpr (Whole<T> || Id<T>) {
    out.WriteVarint64(static_cast<std::uint64_t>(value));
  } else if constexpr (std::floating_point<T>) {
    Write(out, std::bit_cast<std::uint64_t>(double{value}));
  } else if constexpr (std::same_as<T, std::string>) {
    Write(out, value.size());
    out.WriteString(value);
  } else if constexpr (Message<T>) {
    Write(out, value.SerializeAsString());
  } else if constexpr (Nullable<T>) {
    Write(out, static_cast<bool>(value));
    if (value) Write(out, *value);
  } else if constexpr (std::ranges::range<T>) {
    Write(out, value.size());
    for (const auto& each : value) Write(out, each);
  } else if constexpr (Tuple<T>) {
    std::apply([&](const auto&... each) { (Write(out, each), ...); }, value);
  } else {
    Write(out, FieldsOf(const_cast<T&>(value)));  // NOLINT(cppcoreguidelines-pro-type-const-cast)
  }
}

template <typename T>
bool Read(google::protobuf::io::CodedInputStream& in, T& value);

template <typename T>
bool ReadElement(google::protobuf::io::CodedInputStream& in, T& container) {
  if constexpr (requires { typename T::mapped_type; }) {
    typename T::key_type key{};
    return Read(in, key) && Read(in, container[key]);
  } else {
    typename T::value_type element{};
    if (!Read(in, element)) return false;
    container.insert(container.end(), std::move(element));
    return true;
  }
}

// Every value but one of several members begins with a number: itself, or how much follows.
template <typename T>
bool ReadAfter(std::uint64_t number, google::protobuf::io::CodedInputStream& in, T& value) {
  if constexpr (Whole<T> || Id<T>) {
    value = static_cast<T>(number);
  } else if constexpr (std::floating_point<T>) {
    value = static_cast<T>(std::bit_cast<double>(number));
  } else if constexpr (std::same_as<T, std::string>) {
    return in.ReadString(&value, static_cast<int>(number));
  } else if constexpr (Message<T>) {
    std::string bytes;
    return ReadAfter(number, in, bytes) && value.ParseFromString(bytes);
  } else if constexpr (Nullable<T>) {
    value.reset();
    if (number == 0) return true;
    std::remove_cvref_t<decltype(*value)> held{};
    if (!Read(in, held)) return false;
    if constexpr (requires { value.has_value(); }) {
      value = std::move(held);
    } else {
      value = std::make_shared<decltype(held)>(std::move(held));
    }
  } else {
    for (value.clear(); number > 0; --number) {
      if (!ReadElement(in, value)) return false;
    }
  }
  return true;
}

template <typename T>
bool Read(google::protobuf::io::CodedInputStream& in, T& value) {
  if constexpr (Tuple<T>) {
    return std::apply([&](auto&... each) { return (Read(in, each) && ...); }, value);
  } else if constexpr (requires { FieldsOf(value); }) {
    auto fields = FieldsOf(value);
    return Read(in, fields);
  } else {
    std::uint64_t number = 0;
    return in.ReadVarint64(&number) && ReadAfter(number, in, value);
  }
}

}  // namespace packing

std::string Pack(const auto&... values) {
  std::string bytes;
  {
    google::protobuf::io::StringOutputStream stream(&bytes);
    google::protobuf::io::CodedOutputStream out(&stream);
    (packing::Write(out, values), ...);
  }
  return bytes;
}

// Returns whether the bytes are exactly such values. If not, those are left half changed.
[[nodiscard]] bool Unpack(std::string_view bytes, auto&... values) {
  google::protobuf::io::CodedInputStream in(reinterpret_cast<const std::uint8_t*>(bytes.data()),
                                            static_cast<int>(bytes.size()));
  return (packing::Read(in, values) && ...) && in.CurrentPosition() == std::ssize(bytes);
}

}  // namespace headwater
