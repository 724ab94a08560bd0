#pragma once

#include <string>
#include <string_view>

#include "admin/admin_request.h"

namespace rangefs {

/// Replaces control characters and invalid UTF-8 with escape sequences. Idempotent.
std::string make_printable(std::string_view bytes);

/// JSON text in which invalid UTF-8 is replaced with U+FFFD. A negative `indent` gives one line.
std::string format_json(const AdminJson& value, int indent = -1);

/// Formats a command's result for a terminal, as described at AdminResult.
std::string format_tables(const AdminJson& result);

}  // namespace rangefs
