// Netlink's messages and attributes, as strings that can be joined and nested.
#pragma once

#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>

#include "headwater/result.h"

namespace headwater::wan::netlink {

template <typename Plain>
std::string Raw(const Plain& value) {
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

// Zeros if `bytes` are too few.
template <typename Plain>
Plain As(std::string_view bytes) {
  Plain value{};
  if (bytes.size() >= sizeof value) std::memcpy(&value, bytes.data(), sizeof value);
  return value;
}

std::string Attribute(int type, const std::string& value);
std::string Number(int type, std::uint32_t value);  // In network order.
std::string Name(int type, const std::string& value);
std::string Nest(int type, const std::string& attributes);
std::string Request(int type, int flags, const std::string& body);

// The value of one of `attributes`. Empty if it isn't there.
std::string_view Find(std::string_view attributes, int type);

// Fails if the kernel refuses one of them. Nothing else may be arriving on `socket`.
Status Ask(int socket, const std::string& requests, const std::string& purpose);

}  // namespace headwater::wan::netlink
