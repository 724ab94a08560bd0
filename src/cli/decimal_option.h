#pragma once

#include <CLI/CLI.hpp>

namespace rangefs {

/// A transform for an integer option. CLI11 would read a number with a leading zero as octal.
inline std::string strip_leading_zeros(std::string text) {
  if (text.empty() || text.find_first_not_of("0123456789") != std::string::npos) return text;
  return text.erase(0, std::min(text.find_first_not_of('0'), text.size() - 1));
}

}  // namespace rangefs
