#pragma once

#include <tl/expected.hpp>

#include "storage/store.h"
#include "wire/status.h"

namespace rangefs {

using nfs::Status;

template <typename T>
using NfsResult = tl::expected<T, Status>;

/// Not a wire status: the operation changed nothing and runs again when its compound is woken.
inline constexpr Status kSuspended{0xffffffff};

Status convert_error(StoreError error);
inline Status convert_error(Status status) { return status; }

template <typename T>
NfsResult<T> convert_result(const StoreResult<T>& result) {
  return result.map_error([](StoreError error) { return convert_error(error); });
}

/// Converts to the error of a function that returns either Status or NfsResult.
struct Failure {
  Status status;

  operator Status() const { return status; }
  template <typename T>
  operator NfsResult<T>() const {
    return tl::make_unexpected(status);
  }
};

}  // namespace rangefs

#define RANGEFS_RETURN_IF_ERROR(expression)                                               \
  if (const ::rangefs::Status failed_status = (expression); failed_status != Status::kOk) \
    return ::rangefs::Failure { failed_status }

/// Declares `name` as a reference to the value of an NfsResult or StoreResult, or returns its
/// error.
#define RANGEFS_ASSIGN_OR_RETURN(name, expression)                                     \
  auto name##_result = (expression);                                                   \
  if (!name##_result) return ::rangefs::Failure{convert_error(name##_result.error())}; \
  auto& name = *name##_result /* NOLINT(bugprone-macro-parentheses) */
