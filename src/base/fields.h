// Lists a type's members for base/pack.h.
#pragma once

#include <tuple>

// Takes one name for each data member, so it stops compiling when a member is added. Write `friend`
// before it inside the class, or `inline` after the class.
#define HW_FIELDS(Type, ...)                               \
  auto FieldsOf(std::add_lvalue_reference_t<Type> whole) { \
    auto& [__VA_ARGS__] = whole;                           \
    return std::tie(__VA_ARGS__);                          \
  }                                                        \
  static_assert(true)
