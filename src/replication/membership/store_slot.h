#pragma once

#include <future>
#include <memory>
#include <mutex>
#include <stop_token>

#include "storage/log_store.h"

namespace rangefs {

/// Lends a store that can close at any time, as on a failover, to long operations. Thread-safe.
class StoreSlot {
 public:
  struct Reference {
    LogStore& store;
    /// Stopped when the store is about to close. That waits until the reference is destroyed.
    std::stop_token stop_token;
    /// If set, a failover can undo what `store` has. Blocks until that cannot happen up to a
    /// position.
    std::function<IoResult<>(LogPosition)> wait_for_commit;
  };

  /// `store` must stay valid until `detach_store` returns. Precondition: the slot is empty.
  /// While `is_current` returns false, the slot counts as empty.
  void attach_store(LogStore& store, std::function<bool()> is_current = {});
  /// Empties the slot, stops the references and waits for their destruction. Idempotent.
  void detach_store();
  /// Null if the slot is empty.
  [[nodiscard]] std::shared_ptr<Reference> acquire_store() const;

 private:
  mutable std::mutex mutex_;
  std::shared_ptr<Reference> reference_;
  std::function<bool()> is_current_;
  std::stop_source stop_source_;
  std::shared_future<void> released_;
};

}  // namespace rangefs
