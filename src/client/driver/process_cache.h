#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/process_status.h"
#include "base/time.h"
#include "wire/process_names.h"

namespace rangefs::client {

/// Reads the user and program of each process of this host at most ten times a second. Not
/// thread-safe.
class ProcessCache {
 public:
  nfs::ProcessDescription describe_process(uint32_t thread_id) {
    if (const TimePoint now = BootClock::now(); now >= expiry_time_) {
      descriptions_.clear();
      expiry_time_ = now + std::chrono::milliseconds{100};
    }
    const auto [entry, is_new] =
        descriptions_.try_emplace(thread_id, nfs::ProcessDescription{thread_id});
    if (const auto status =
            is_new ? read_process_status(static_cast<pid_t>(thread_id)) : std::nullopt) {
      entry->second = {static_cast<uint32_t>(status->process_id), status->uid, status->name};
    }
    return entry->second;
  }

 private:
  absl::flat_hash_map<uint32_t, nfs::ProcessDescription> descriptions_;
  TimePoint expiry_time_;
};

}  // namespace rangefs::client
