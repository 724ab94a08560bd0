#pragma once

#include "net/mount_key.h"
#include "net/stream.h"
#include "wire/drain_exchange_types.h"

namespace rangefs {

/// A connection to the primary of another replica group. Calls block for about a second at most,
/// apart from DNS, and a failure closes the connection. Not thread-safe.
class PrimaryLink {
 public:
  [[nodiscard]] bool is_connected() const { return stream_.has_value(); }
  /// Tries one of `addresses`: the next after each failure. The member must have `peer_key`.
  NetResult<void> connect_member(const std::vector<std::string>& addresses, const MountKey& own_key,
                                 const std::string& peer_key);
  /// Fails unless the member is the primary. Precondition: `is_connected()`.
  NetResult<ExchangeResult> call_primary(const ExchangeArgs& args);

 private:
  std::optional<Stream> stream_;
  size_t failure_count_ = 0;
};

}  // namespace rangefs
