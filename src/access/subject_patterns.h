#pragma once

#include <optional>
#include <string>

namespace rangefs {

/// The reason why no certificate's identity can match `pattern`, in which "*" stands for any text.
/// See `Certificate::get_identity`.
[[nodiscard]] std::optional<std::string> find_pattern_defect(std::string_view pattern);

}  // namespace rangefs
