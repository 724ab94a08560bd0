#pragma once

#include <memory>
#include <mutex>

#include "rangefs/error.h"
#include "rangefs/types.h"

namespace rangefs::posix {

/// Whether the server no longer has a file of the call.
[[nodiscard]] inline bool is_stale(const client::Error& error) {
  return client::get_errno(error) == ESTALE;
}

/// The attributes that the kernel was last given for one inode. The server keeps a removed file
/// only if it is regular and open, but programs can also go on using a directory, FIFO, socket or
/// symbolic link, and a call by path can have found a file just before its removal. The mount then
/// answers from this copy. Thread-safe.
class LastAttributes {
 public:
  void record_report(const client::Attributes& attributes);
  [[nodiscard]] timespec get_modify_time();
  /// Returns `result`, unless it shows that the file was removed. Then
  /// applies `changes` to the copy, and returns that with a link count of 0. No time may be
  /// UTIME_NOW.
  [[nodiscard]] client::Result<client::Attributes> substitute_if_removed(
      client::Result<client::Attributes> result, const client::AttributeChanges& changes = {});

 private:
  std::mutex mutex_;
  std::unique_ptr<client::Attributes> attributes_;
};

}  // namespace rangefs::posix
