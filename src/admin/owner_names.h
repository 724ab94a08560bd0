#pragma once

#include <absl/container/flat_hash_map.h>

#include "state/model/inspection.h"

namespace rangefs {

/// Who holds or waits, as an administrator would say it. The texts are printable.
struct OwnerName {
  std::string host;
  std::string user;     ///< "alice (1000)", or empty if unknown.
  std::string program;  ///< Empty if the client does not tell.
  uint32_t process_id = 0;
  /// The process uses a mount, which other processes may share.
  bool is_behind_mount = false;
  uint32_t client_process_id = 0;  ///< The mount's, or else `process_id`.
};

/// Reads programs from the names that this project's clients send (docs/protocol.md), and looks
/// each user up once. May block on the user database.
class OwnerNameResolver {
 public:
  OwnerName resolve_name(const LockOwnerIdentity& party);

 private:
  absl::flat_hash_map<uint32_t, std::string> user_names_;
};

}  // namespace rangefs
