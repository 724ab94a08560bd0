#pragma once

namespace rangefs {

/// Prints the violated invariant and aborts the process.
[[noreturn]] void report_failed_check(const char* condition, const char* file, int line);

}  // namespace rangefs

/// Asserts an internal invariant, in release builds too. Not for validating input.
#define RANGEFS_CHECK(condition)      \
  ((condition) ? static_cast<void>(0) \
               : ::rangefs::report_failed_check(#condition, __FILE__, __LINE__))
