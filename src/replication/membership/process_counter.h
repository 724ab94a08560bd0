#pragma once

#include <mutex>

#include "etcd/etcd_client.h"

namespace rangefs {

/// A member's key in etcd, with its disk, its process and a count. A process that is restored with
/// its memory cannot tell that from a pause, but finds there what it, or its successor, did later.
/// Thread-safe. Calls block, but hold no mutex meanwhile.
class ProcessCounter {
 public:
  enum class Finding : uint8_t {
    kCurrent,
    kLaterCount,    ///< This process has written a count that it has not reached.
    kLaterProcess,  ///< Another process with this disk has started since this one.
  };
  struct Reading {
    Finding finding = Finding::kCurrent;
    EtcdClient::Entry entry;
  };

  ProcessCounter(std::string key, uint64_t process_id)
      : key_(std::move(key)), process_id_(process_id) {}

  EtcdClient::Result<Reading> read_counter(EtcdClient& etcd, uint64_t disk_id);
  /// Writes the next count, unless the key has changed since `reading`. The caller must have acted
  /// on its finding.
  EtcdClient::Result<void> advance_counter(EtcdClient& etcd, uint64_t disk_id,
                                           const Reading& reading);
  /// Whether this process has written the key.
  [[nodiscard]] bool is_registered() const;

 private:
  const std::string key_;
  const uint64_t process_id_;
  mutable std::mutex mutex_;
  uint64_t count_ = 0;    ///< The highest that was sent.
  int64_t revision_ = 0;  ///< Of the last write that is known to have succeeded.
};

}  // namespace rangefs
