#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>
#include <string>
#include <string_view>

namespace rangefs::posix {

/// The contents of a SQLite WAL index while this mount uses it. SQLite rebuilds an index at its
/// first open, and one mount uses it at a time (see WalIndexRegistry), so the server needs only its
/// size. The kernel reads and writes back its pages here, which neither fails nor waits.
/// See journal/design/mount/shared-mappings-on-request.md. Thread-safe.
class WalIndexMemory {
 public:
  /// The index of a WAL with 8 million pages.
  static constexpr uint64_t kMaxSize = uint64_t{64} << 20;

  /// True from SQLite's open of the index until the file's last close.
  [[nodiscard]] bool is_active() const { return is_active_; }
  void activate() { is_active_ = true; }
  void deactivate();

  /// Returns `size` bytes. Those that were never written are zeros.
  [[nodiscard]] std::string read_bytes(uint64_t offset, size_t size);
  /// Returns false, and changes nothing, if `data` would end past kMaxSize.
  [[nodiscard]] bool write_bytes(uint64_t offset, std::string_view data);
  void truncate_bytes(uint64_t size);

 private:
  std::atomic<bool> is_active_ = false;
  std::mutex mutex_;
  std::string bytes_;
};

}  // namespace rangefs::posix
