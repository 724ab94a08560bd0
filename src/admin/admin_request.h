#pragma once

#include <cstdint>
#include <functional>
#include <nlohmann/json.hpp>
#include <string>
#include <tl/expected.hpp>
#include <vector>

namespace rangefs {

/// Keeps keys in insertion order, which is the order of rows and columns in tables.
using AdminJson = nlohmann::ordered_json;

/// A JSON object, or an error message. `rangefs admin` prints its scalar members as "name: value"
/// lines and its arrays of objects as tables. Names that end in "_seconds" or "_bytes" get units.
/// A member "ok" that is false makes it exit with status 1.
using AdminResult = tl::expected<AdminJson, std::string>;

struct AdminRequest {
  /// An object. A handler may let the exception for a missing or mistyped member propagate.
  AdminJson arguments;
  /// Shows a line of progress to the caller. Returns false if the caller has disconnected or the
  /// service is stopping; a long handler should then return. An empty text only tests for that.
  std::function<bool(const std::string&)> report_progress;
  /// False for an ordinary user of the server host, to whom file permissions may hide names.
  bool may_see_names = true;
};

inline constexpr const char* kNamesHiddenMessage =
    "file and client names are hidden from this user: use `sudo rangefs admin`, or add the user to "
    "monitor_users; other hosts see them only with trust_allowed_networks";

/// Runs on an administration thread, concurrently with other handlers, and may block.
using AdminHandler = std::function<AdminResult(const AdminRequest&)>;

enum class AdminAccess : uint8_t {
  kReadOnly,    ///< Also served on the monitoring listener.
  kPrivileged,  ///< Served only on the local socket, and recorded in the audit log.
  kInternal,    ///< Served only on the local socket: a frequent step of another command.
};

/// One Prometheus sample. Samples with the same name must have different labels.
struct MetricSample {
  std::string name;  ///< Without the prefix "rangefs_". A name ending in "_total" is a counter.
  std::string help;
  double value = 0;
  std::vector<std::pair<std::string, std::string>> labels;
};

/// In a Requester, for a connection that was refused before its first request.
inline constexpr uint32_t kUnknownUser = UINT32_MAX;

}  // namespace rangefs
