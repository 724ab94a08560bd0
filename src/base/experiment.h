#pragma once
// For measurements only. The variant changes each 0.5 s, so that all see the same machines.

#include <chrono>
#include <cstdlib>
#include <cstring>

namespace rangefs {

/// Whether the current character of RANGEFS_VARIANTS is one of `letters`.
inline bool is_variant(const char* letters) {
  static const char* const variants = std::getenv("RANGEFS_VARIANTS");
  return variants != nullptr &&
         std::strchr(letters, variants[std::chrono::system_clock::now().time_since_epoch() /
                                       std::chrono::milliseconds{500} % std::strlen(variants)]) !=
             nullptr;
}

}  // namespace rangefs
