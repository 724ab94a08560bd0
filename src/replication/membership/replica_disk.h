#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <filesystem>
#include <memory>
#include <mutex>

#include "replication/core/replica_storage.h"
#include "replication/membership/member_record.h"
#include "replication/membership/store_id_file.h"
#include "replication/membership/store_slot.h"

namespace rangefs {

/// A random number other than 0.
uint64_t generate_random_id();

/// The data directory of a group member: its store, and its identity in the file replica.json.
/// `get_state`, `get_slot`, `record_settings` and `record_progress` are thread-safe; one thread
/// makes all other calls.
class ReplicaDisk final : public ReplicaStorage {
 public:
  /// Locks the directory and opens or initializes its store. Fails if that has data, and
  /// `store_id_file` names another one.
  static IoResult<std::unique_ptr<ReplicaDisk>> open(
      const std::filesystem::path& directory, const std::string& group, StoreOptions options,
      const std::filesystem::path& store_id_file = {});

  ~ReplicaDisk() override { close_store(); }

  [[nodiscard]] DiskState get_state() const override;
  [[nodiscard]] LogStore* get_store() override { return store_.get(); }
  IoResult<> reopen_store() override;
  IoResult<bool> rewind_log(LogPosition position) override;
  IoResult<std::unique_ptr<SnapshotInstaller>> create_installer(bool needs_full_copy) override;
  IoResult<> discard_identity() override;
  void set_lacks_snapshot_space(bool lacks_space) override { lacks_snapshot_space_ = lacks_space; }

  [[nodiscard]] const std::filesystem::path& get_directory() const { return directory_; }
  /// Holds the store while it is open.
  [[nodiscard]] const StoreSlot& get_slot() const { return slot_; }
  /// Applies to the open store and to later ones. See `LogStore::set_repair_source`.
  void set_repair_source(RepairSource source);

  /// Records that the store belongs to the group from now on, and makes it the primary.
  IoResult<> promote_store(Epoch epoch);

  /// The longest primary lease that an earlier process of this directory may have granted.
  [[nodiscard]] Duration get_previous_lease() const;
  /// Durably sets these fields of the MemberRecord.
  IoResult<> record_settings(const std::filesystem::path& group_config_path, Duration lease);
  /// That of this store's earlier processes, unless it has left its group since.
  [[nodiscard]] GroupProgress get_recorded_progress() const;
  IoResult<> record_progress(const GroupProgress& progress);

 private:
  ReplicaDisk() = default;
  void close_store();
  IoResult<> write_identity(uint64_t disk_id, bool has_joined);
  IoResult<> record_store_id();
  IoResult<> update_record(absl::FunctionRef<void(MemberRecord&)> change);

  std::filesystem::path directory_;
  std::string group_;
  StoreOptions options_;
  std::shared_ptr<Disk> disk_;
  mutable std::mutex mutex_;
  std::unique_ptr<LogStore> store_;
  StoreSlot slot_;
  RepairSource repair_source_;
  DiskState state_;                  ///< Without the positions while `store_` is open.
  mutable std::mutex record_mutex_;  ///< Held during I/O, unlike `mutex_`.
  MemberRecord record_;
  StoreIdFile store_id_file_;
  std::string expected_store_id_;  ///< Of `store_id_file_` at the start.
  std::atomic<bool> lacks_snapshot_space_ = false;
  bool has_joined_ = false;
  bool is_promoted_ = false;
  bool is_store_unusable_ = false;
};

/// Fails if `data_directory` belongs to a group: serving it alone would fork the group's history.
tl::expected<void, std::string> check_not_group_member(const std::filesystem::path& data_directory);

}  // namespace rangefs
