#include "state/model/store_waits.h"

namespace rangefs {

Status wait_for_data(Compound& compound, FileId file_id, DataExtent range) {
  auto& has_load_failed = compound.progress.has_load_failed;
  if (has_load_failed && *has_load_failed) return Status::kIo;
  if (!try_reserve_for_wait(compound, MemoryUse::kLoad)) return Status::kDelay;
  has_load_failed = std::make_shared<std::atomic<bool>>(false);
  compound.get_store().prefetch_range(
      file_id, range.offset, range.length,
      [has_load_failed, wake = make_wake_callback(compound)](bool has_failed) {
        *has_load_failed = has_failed;
        wake();
      });
  return kSuspended;
}

NfsResult<LogPosition> queue_if_blocked(Compound& compound, Store& store,
                                        const StoreResult<LogPosition>& result,
                                        uint64_t byte_count) {
  if (result || result.error() != StoreError::kWouldBlock) return convert_result(result);
  const MemoryUse use =
      compound.get_client().is_resending_writes() ? MemoryUse::kRunning : MemoryUse::kQueuedWrite;
  if (!try_reserve_for_wait(compound, use)) return Failure{Status::kDelay};
  // While the queue is not empty, every write passes through it. Retries on the store's one thread
  // would limit them all to that thread's rate. `wake` keeps the connection alive.
  store.queue_write(
      compound.progress.write_ticket, byte_count,
      [retries = compound.get_server().write_retries, file_id = compound.current.file_id,
       connection = compound.connection.get(), wake = make_wake_callback(compound)]() mutable {
        retries->add_retry(file_id, *connection, std::move(wake));
      });
  return Failure{kSuspended};
}

}  // namespace rangefs
