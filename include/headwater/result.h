// Expected failures, as values.
#pragma once

#include <optional>
#include <string>
#include <utility>
#include <variant>

namespace headwater {

enum class ErrorCode {
  kInvalid,      // The input is wrong, and sending it again won't help.
  kRefused,      // The other side understood and said no.
  kUnavailable,  // No answer. The outcome is unknown, and trying again may work.
  kNotFound,
  kCorrupt,  // Stored or received bytes failed their check.
  kIo,
  kCancelled,
};

struct Error {
  ErrorCode code = ErrorCode::kInvalid;
  std::string message;  // Names the cause and, where there is one, the fix.
};

// Success, or an Error.
class [[nodiscard]] Status {
 public:
  Status() = default;
  Status(Error error) : error_(std::move(error)) {}  // NOLINT(google-explicit-constructor)

  [[nodiscard]] bool ok() const { return !error_.has_value(); }
  [[nodiscard]] const Error& error() const { return error_.value(); }

 private:
  std::optional<Error> error_;
};

// A T, or an Error. Asking for the one that it doesn't hold throws.
template <typename T>
class [[nodiscard]] Result {
 public:
  Result(T value) : state_(std::move(value)) {}      // NOLINT(google-explicit-constructor)
  Result(Error error) : state_(std::move(error)) {}  // NOLINT(google-explicit-constructor)

  [[nodiscard]] bool ok() const { return state_.index() == 0; }
  [[nodiscard]] const Error& error() const { return std::get<1>(state_); }
  T& operator*() & { return std::get<0>(state_); }
  const T& operator*() const& { return std::get<0>(state_); }
  T&& operator*() && { return std::get<0>(std::move(state_)); }
  T* operator->() { return &std::get<0>(state_); }
  const T* operator->() const { return &std::get<0>(state_); }

 private:
  std::variant<T, Error> state_;
};

}  // namespace headwater
