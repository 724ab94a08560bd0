#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <string>
#include <tl/expected.hpp>
#include <utility>

namespace rangefs {

enum class IoErrorKind : uint8_t {
  kIo,
  kNoSpace,
  kWouldBlock,
  kCorrupt,
  kLocked,              ///< Another process uses the data directory.
  kInvalid,             ///< A wrong argument or role, or an unsupported format version.
  kIncompleteSnapshot,  ///< The directory holds part of a snapshot: install one again.
  kNotInLog,            ///< The log does not continue from this cursor: a snapshot is required.
};

/// A failure of the storage layer, with a message for the administrator.
struct IoError {
  IoErrorKind kind = IoErrorKind::kIo;
  std::string message;
};

template <typename T = void>
using IoResult = tl::expected<T, IoError>;

template <typename... Arguments>
[[nodiscard]] tl::unexpected<IoError> make_io_error(IoErrorKind kind,
                                                    fmt::format_string<Arguments...> format,
                                                    Arguments&&... arguments) {
  return tl::make_unexpected(
      IoError{kind, fmt::format(format, std::forward<Arguments>(arguments)...)});
}

/// Describes the failure of a system call: "cannot <action> <path>: <strerror>".
[[nodiscard]] tl::unexpected<IoError> make_system_error(int error_number, std::string_view action,
                                                        std::string_view path);

}  // namespace rangefs

/// Returns the error of a tl::expected from the enclosing function.
#define RANGEFS_RETURN_IF_ERROR(expression)                      \
  do {                                                           \
    if (auto&& checked_result = (expression); !checked_result) { \
      return tl::make_unexpected(checked_result.error());        \
    }                                                            \
  } while (false)
