#pragma once

#include <absl/container/flat_hash_set.h>
#include <fuse_lowlevel.h>

#include <memory>
#include <mutex>

namespace rangefs::mount {

/// Owns the objects that `fuse_file_info::fh` points to. The kernel releases none of them when a
/// mount ends with files open. Thread-safe.
template <typename Handle>
class HandleTable {
 public:
  /// Stores the new handle's address in `info`.
  Handle& create_handle(fuse_file_info& info) {
    auto handle = std::make_unique<Handle>();
    info.fh = reinterpret_cast<uint64_t>(handle.get());
    const std::lock_guard lock(mutex_);
    return **handles_.insert(std::move(handle)).first;
  }
  static Handle& get_handle(const fuse_file_info* info) {
    return *reinterpret_cast<Handle*>(info->fh);
  }
  std::unique_ptr<Handle> remove_handle(const fuse_file_info* info) {
    const std::lock_guard lock(mutex_);
    return std::move(handles_.extract(&get_handle(info)).value());
  }
  [[nodiscard]] bool is_empty() {
    const std::lock_guard lock(mutex_);
    return handles_.empty();
  }

 private:
  std::mutex mutex_;
  absl::flat_hash_set<std::unique_ptr<Handle>> handles_;
};

}  // namespace rangefs::mount
