#pragma once

#include <optional>

#include "base/time.h"
#include "rangefs/client.h"

namespace rangefs::posix {

/// The calls of the client library that fencing and coherence need, so that a test can replace the
/// library. Each behaves as its counterpart in rangefs/client.h. Thread-safe.
class FileServer {
 public:
  virtual ~FileServer() = default;

  [[nodiscard]] virtual bool is_lost(const client::File& file) = 0;
  [[nodiscard]] virtual bool is_delegated(const client::File& file) = 0;
  [[nodiscard]] virtual TimePoint get_lease_deadline(const client::File& file) = 0;
  [[nodiscard]] virtual std::optional<uint64_t> get_change_notice_count(
      const client::File& file) = 0;
  [[nodiscard]] virtual std::optional<uint64_t> get_change_lease_serial(
      const client::File& file) = 0;

  virtual void watch_data(const client::File& file, client::Callback<void> callback) = 0;
  virtual void read_data(const client::File& file, uint64_t offset, std::span<std::byte> buffer,
                         client::Callback<size_t> callback) = 0;
  /// A failure means that the locks are gone anyway.
  virtual void unlock_all(const client::File& file, client::LockOwner owner) = 0;
  virtual void get_attributes(const client::Handle& file,
                              client::Callback<client::Attributes> callback) = 0;
  virtual void list_changed_files(uint32_t group_index, client::Timeout timeout,
                                  client::Callback<client::ChangedFiles> callback) = 0;
  virtual void acknowledge_changes(uint32_t group_index, uint64_t serial) = 0;
};

}  // namespace rangefs::posix
