#pragma once

#include "rangefs/client.h"

namespace rangefs::client {

/// Makes this thread's blocking calls on `client` the steps of one call, such as the lookups and
/// the rename of a path. Its change of a name fails if the client loses a lock in an earlier step.
/// Scopes do not nest.
class ChangeScope {
 public:
  explicit ChangeScope(Client& client);
  ~ChangeScope();
  ChangeScope(const ChangeScope&) = delete;
  ChangeScope& operator=(const ChangeScope&) = delete;

  /// True outside a scope. Requires the driver's mutex.
  [[nodiscard]] static bool permits_change();
};

}  // namespace rangefs::client
