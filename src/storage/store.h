#pragma once

#include "storage/quota_store.h"
#include "storage/recovery_store.h"

namespace rangefs {

/// Files, directories and recovery records behind one ordered log.
///
/// A mutation is atomic and visible at once; it survives a crash once its position is durable, as
/// does every earlier mutation. The store checks no permissions and does not validate names.
///
/// On a nearly full disk, each change that takes space can return kWouldBlock until the earlier
/// ones are applied: see `queue_write`.
class Store : public RecoveryStore, public QuotaStore {
 public:
  virtual StoreResult<CreatedFile> create_file(FileId directory_id, std::string_view name,
                                               const NewFile& file,
                                               const CallRecord* call = nullptr) = 0;
  /// Fails with kCrossVolume if the link would bring the file into a tree with a quota, unless
  /// `may_enter_trees` is set. The file must then fit in that quota.
  virtual StoreResult<LogPosition> link_file(FileId file_id, FileId directory_id,
                                             std::string_view name,
                                             const CallRecord* call = nullptr,
                                             bool may_enter_trees = false) = 0;
  /// Removes a name or an empty directory. A regular file that loses its last name, here or in
  /// `rename_entry`, remains as an orphan with `link_count` 0 until `delete_orphan`.
  virtual StoreResult<LogPosition> remove_entry(FileId directory_id, std::string_view name,
                                                const CallRecord* call = nullptr) = 0;
  /// With `frees_replaced_file`, quotas do not count a file that loses its last name.
  virtual StoreResult<LogPosition> rename_entry(FileId source_directory_id,
                                                std::string_view source_name,
                                                FileId target_directory_id,
                                                std::string_view target_name,
                                                const CallRecord* call = nullptr,
                                                bool frees_replaced_file = false) = 0;
  virtual StoreResult<LogPosition> update_metadata(FileId file_id, const MetadataUpdate& update,
                                                   const CallRecord* call = nullptr) = 0;

  /// Returns kWouldBlock while the store is behind, or other writes are queued: see `queue_write`.
  /// With `times`, it repeats a write that a crash has undone: the file gets those times, and no
  /// quota refuses it again.
  virtual StoreResult<LogPosition> write_file(FileId file_id, uint64_t offset,
                                              std::string_view data,
                                              const CallRecord* call = nullptr,
                                              const WriteTimes* times = nullptr,
                                              WriteTicket ticket = kNoWriteTicket) = 0;
  /// After kWouldBlock: runs `callback` once, on a store thread, when the changes that were queued
  /// earlier have been admitted and `byte_count` bytes of data fit. Assigns `ticket` unless the
  /// change has one. Retry the change with it, and then call `end_reservation`.
  virtual void queue_write(WriteTicket& ticket, uint64_t byte_count,
                           std::function<void()> callback) = 0;
  /// Adds the holes of the range to `space_used`, so that no quota refuses a write to them, but
  /// stores no block. If that extends the file, it also gets `extended_mode`.
  virtual StoreResult<LogPosition> allocate_range(FileId file_id, DataExtent range,
                                                  std::optional<uint32_t> extended_mode = {},
                                                  const CallRecord* call = nullptr) = 0;
  /// Makes the part of the range that is within the file a hole. Like a truncation, it is accepted
  /// on a full disk while a few new blocks still fit; a truncation to size 0 always is.
  virtual StoreResult<LogPosition> deallocate_range(FileId file_id, DataExtent range,
                                                    const CallRecord* call = nullptr) = 0;
};

}  // namespace rangefs
