#pragma once

#include <map>
#include <mutex>
#include <tuple>

#include "locks/lock_types.h"
#include "state/model/client_state.h"

namespace rangefs {

/// The stored records of state/linux_compat/lock_users.h and downgrade_records.h.
struct LinuxRecords {
  struct LockUser {
    uint64_t record_id = 0;
    LogPosition position = 0;
    LeaseTime lock_time{};
  };
  struct Downgrade {
    uint64_t record_id = 0;
    LockRange range;
  };

  std::mutex mutex;  ///< No other mutex of the server is taken under it.
  /// By client owner and principal.
  std::map<std::pair<std::string, Principal>, LockUser> lock_users;
  /// By the ID of the client's recovery record, file and lock owner.
  std::map<std::tuple<uint64_t, FileId, std::string>, Downgrade> downgrades;
};

}  // namespace rangefs
