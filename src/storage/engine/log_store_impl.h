#pragma once

#include "storage/engine/deletion_records.h"
#include "storage/engine/snapshot_index.h"
#include "storage/engine/usage_scanner.h"
#include "storage/extension_row.h"

namespace rangefs {

/// The implementation of LogStore. A mutating call takes the log's lock, validates against the
/// state, and encodes the resulting operations; the log then applies them to the state.
class LogStoreImpl final : public LogStore {
 public:
  LogStoreImpl(std::shared_ptr<Disk> disk, StoreOptions options);
  ~LogStoreImpl() override;
  /// Must succeed before any other call.
  IoResult<> recover();

  // namespace_mutations.cpp
  StoreResult<CreatedFile> create_file(FileId directory_id, std::string_view name,
                                       const NewFile& file,
                                       const CallRecord* call = nullptr) override;
  StoreResult<LogPosition> link_file(FileId file_id, FileId directory_id, std::string_view name,
                                     const CallRecord* call = nullptr,
                                     bool may_enter_trees = false) override;
  StoreResult<LogPosition> remove_entry(FileId directory_id, std::string_view name,
                                        const CallRecord* call = nullptr) override;
  StoreResult<LogPosition> rename_entry(FileId source_directory_id, std::string_view source_name,
                                        FileId target_directory_id, std::string_view target_name,
                                        const CallRecord* call = nullptr,
                                        bool frees_replaced_file = false) override;
  void delete_orphan(FileId file_id) override;
  StoreResult<LogPosition> update_metadata(FileId file_id, const MetadataUpdate& update,
                                           const CallRecord* call = nullptr) override;

  // log_store.cpp
  [[nodiscard]] Timestamp get_current_time() const override;
  [[nodiscard]] std::vector<FileId> list_orphans() const override;
  void set_quota_exemption(FileId orphan_id, bool is_exempt) override;
  std::vector<FileId> take_blocking_orphans() override;
  void prefetch_range(FileId file_id, uint64_t offset, size_t length,
                      std::function<void(bool has_failed)> callback) override;
  StoreResult<LogPosition> write_file(FileId file_id, uint64_t offset, std::string_view data,
                                      const CallRecord* call = nullptr,
                                      const WriteTimes* times = nullptr,
                                      WriteTicket ticket = kNoWriteTicket) override;
  [[nodiscard]] bool has_ancestor(LogPosition position) const override {
    return log_->has_ancestor(position);
  }
  StoreResult<LogPosition> deallocate_range(FileId file_id, DataExtent range,
                                            const CallRecord* call = nullptr) override;
  StoreResult<std::vector<DataExtent>> list_changed_ranges(FileId file_id, uint64_t since_change,
                                                           size_t max_count) override;
  [[nodiscard]] SpaceUsage get_space_usage() const override;

  [[nodiscard]] Timestamp get_snapshot_change_time() const override {
    const Lock lock{*log_};
    return snapshot_change_time_;
  }

  // record_calls.cpp
  bool convert_legacy_records() override;
  std::pair<EpochId, LogPosition> record_epoch_id() override;
  void record_failed_start() override;
  [[nodiscard]] Ancestry find_ancestry(const HistoryPoint& point) const override;
  void count_rollback_report() override { ++rollback_report_count_; }
  [[nodiscard]] std::vector<EpochId> list_epoch_ids() const override;
  size_t erase_call_records_before(int64_t time_seconds, size_t max_count) override;
  [[nodiscard]] uint32_t get_lease_seconds() const override;
  LogPosition put_lease_seconds(uint32_t lease_seconds) override;

  // quota_calls.cpp
  StoreResult<LogPosition> set_quota(QuotaTarget target, const QuotaLimits& limits) override;
  [[nodiscard]] std::vector<Quota> list_quotas() const override;
  StoreResult<void> check_quotas(FileId file_id, uint64_t byte_count) override;
  StoreResult<void> check_user_quota(uint32_t uid, QuotaUsage increase) override;
  [[nodiscard]] bool is_charging_files() const override;
  [[nodiscard]] uint64_t get_uncounted_file_count() const override;
  [[nodiscard]] SpaceUsage get_usable_space(FileId file_id, uint32_t uid) override;
  StoreResult<LogPosition> allocate_range(FileId file_id, DataExtent range,
                                          std::optional<uint32_t> extended_mode = {},
                                          const CallRecord* call = nullptr) override;

  // snapshot_calls.cpp
  StoreResult<NamedSnapshot> create_named_snapshot(std::string_view name) override;
  StoreResult<LogPosition> delete_named_snapshot(std::string_view name) override;
  [[nodiscard]] std::vector<NamedSnapshot> list_named_snapshots() const override {
    return snapshot_index_->list_snapshots();
  }
  IoResult<std::vector<SnapshotSpace>> measure_snapshots(
      absl::FunctionRef<bool()> may_continue) override;
  void browse_snapshots(std::function<void(SnapshotBrowser&)> task) override;
  IoResult<std::unique_ptr<StoreView>> open_view(
      std::optional<std::string_view> snapshot_name) override;
  IoResult<std::unique_ptr<SnapshotReader>> create_snapshot(std::string_view manifest) override;
  [[nodiscard]] std::vector<DataDamage> list_damage() const override;
  [[nodiscard]] std::string describe_damage(const DataDamage& damage) const override;
  IoResult<std::vector<std::string>> check_allocation() override;

  StoreResult<ReadOutcome> read_file(FileId file_id, uint64_t offset,
                                     std::span<char> output) override {
    return reader_->read_file(file_id, offset, output);
  }
  IoResult<> read_file_blocking(FileId file_id, uint64_t offset, std::span<char> output) override {
    return reader_->read_file_blocking(file_id, offset, output);
  }
  StoreResult<DataExtent> find_data_range(FileId file_id, uint64_t offset) override {
    return reader_->find_data_range(file_id, offset, ReadMode::kCachedOnly);
  }
  IoResult<DataExtent> find_data_extent(FileId file_id, uint64_t offset) override {
    return reader_->find_data_range(file_id, offset, ReadMode::kBlocking).value_or(DataExtent{});
  }
  uint64_t get_lost_length(FileId file_id, uint64_t offset) override {
    return reader_->get_lost_length(file_id, offset);
  }
  [[nodiscard]] PoolSpace get_pool_space() const override { return pipeline_->get_pool_space(); }
  void set_pool_limit(uint64_t byte_count) override { pipeline_->set_pool_limit(byte_count); }
  void yield_to_requests() const override { pipeline_->yield_to_requests(); }
  IoResult<> scrub_data(absl::FunctionRef<void(uint64_t byte_count)> on_progress) override {
    return pipeline_->scrub_data(on_progress);
  }
  void set_repair_source(RepairSource source) override {
    pipeline_->get_repairer().set_repair_source(std::move(source));
  }
  IoResult<std::string> read_repair_data(std::string_view request) override {
    return pipeline_->get_repairer().read_repair_data(request);
  }

  [[nodiscard]] std::array<uint8_t, 16> get_store_id() const override { return state_.store_id; }
  [[nodiscard]] StoreResult<FileMetadata> get_metadata(FileId file_id) const override {
    return state_.files.get_metadata(file_id);
  }
  [[nodiscard]] StoreResult<FileId> lookup_name(FileId directory_id,
                                                std::string_view name) const override {
    return state_.files.find_entry(directory_id, name).map([](const DirectoryLink& link) {
      return link.file_id;
    });
  }
  [[nodiscard]] StoreResult<std::vector<StoredEntry>> list_directory(
      FileId directory_id, uint64_t cookie, size_t max_count) const override {
    return state_.files.list_directory(directory_id, cookie, max_count);
  }
  [[nodiscard]] StoreResult<std::string> read_symlink(FileId file_id) const override {
    return state_.files.read_symlink(file_id);
  }
  [[nodiscard]] StoreResult<ExtendedAttributes> get_extended_attributes(
      FileId file_id) const override {
    return state_.files.get_extended_attributes(file_id);
  }
  void visit_paths(FileId file_id, std::optional<size_t> max_size,
                   const std::function<bool(std::string)>& visit) const override {
    state_.files.get_links().visit_paths(file_id, max_size, visit);
  }

  [[nodiscard]] StoreStatistics get_statistics() const override {
    StoreStatistics statistics = pipeline_->get_statistics();
    statistics.rollback_report_count = rollback_report_count_;
    return statistics;
  }
  [[nodiscard]] LogPosition get_last_position() const override { return log_->get_last_position(); }
  [[nodiscard]] LogPosition get_durable_position() const override {
    return log_->get_durable_position();
  }
  [[nodiscard]] LogPosition get_local_durable_position() const override {
    return log_->get_local_durable_position();
  }
  [[nodiscard]] LogCursor get_last_cursor() const override { return log_->get_last_cursor(); }
  void call_when_durable(LogPosition position, std::function<void()> callback) override {
    log_->call_when_durable(position, std::move(callback));
  }
  void call_when_writable(std::function<void()> callback) override {
    log_->call_when_writable(std::move(callback));
  }
  void queue_write(WriteTicket& ticket, uint64_t byte_count,
                   std::function<void()> callback) override {
    pipeline_->queue_write(ticket, byte_count, std::move(callback));
  }
  void end_reservation(WriteTicket ticket) override { pipeline_->end_reservation(ticket); }
  void stop() override {
    usage_scanner_->request_stop();
    deletion_records_->request_stop();
    pipeline_->stop();
    snapshot_tasks_.stop();
  }
  IoResult<> write_checkpoint() override { return pipeline_->write_checkpoint(); }
  bool run_task(StoreTask task) override {
    return pipeline_->run_task(task) ||
           (task == StoreTask::kPrefetch && snapshot_tasks_.run_task()) ||
           (task == StoreTask::kCheckpoint &&
            (usage_scanner_->run_step() || deletion_records_->run_step()));
  }
  IoResult<> promote(uint64_t epoch) override {
    usage_scanner_->charge_all_files();
    mark_snapshots_changed(Lock{*log_});
    return log_->promote(epoch);
  }
  void set_replicated_position(LogPosition position) override {
    log_->set_commit_positions(position, 0);
  }
  [[nodiscard]] std::optional<LogPosition> find_fork_position(LogPosition position) override {
    return log_->find_fork_position(position);
  }
  void set_commit_positions(LogPosition position, LogPosition remote_position) override {
    log_->set_commit_positions(position, remote_position);
  }
  void complete_commits(LogPosition position, LogPosition remote_position) override {
    log_->complete_commits(position, remote_position);
  }
  void wait_for_batch(LogPosition position, Duration timeout,
                      const std::stop_token& stop_token) override {
    log_->wait_for_batch(position, timeout, stop_token);
  }
  IoResult<LogBatch> read_batch(const LogCursor& cursor) override {
    return log_->read_batch(cursor);
  }
  IoResult<LogPosition> append_batch(std::string_view bytes) override {
    return log_->append_batch(bytes);
  }

 private:
  using Lock = LogWriter::Lock;

  // record_calls.cpp
  LogPosition put_encoded_row(const MetadataKey& key, std::string_view value,
                              bool starts_sync) override;
  LogPosition erase_encoded_row(const MetadataKey& key) override;
  [[nodiscard]] std::optional<std::string> find_encoded_row(const MetadataKey& key) const override;
  [[nodiscard]] EncodedRows list_encoded_rows(MetadataTable table,
                                              bool are_children) const override;
  /// Requires the log's lock.
  [[nodiscard]] bool lacks_parent(const MetadataKey& key) const;

  // quota_calls.cpp
  void start_accounting(Lock& lock);

  IoResult<> initialize_disk();
  void report_damage(const DataDamage& damage, bool is_repaired) const;
  /// The file, if it is regular and the store accepts mutations.
  [[nodiscard]] StoreResult<FileMetadata> check_data_change(const Lock& lock, FileId file_id) const;
  /// For a truncation or deallocation that keeps part of a file, and so may take new blocks.
  /// For a change that takes little space and must work on a full disk: a truncation, a
  /// deallocation or a larger ACL. It is refused only if a deletion might no longer free space.
  [[nodiscard]] StoreResult<void> check_last_space(const Lock& lock) const;
  /// For a new name, or larger extended attributes.
  [[nodiscard]] StoreResult<void> check_space_for_rows() const;
  /// Logs `operations`. Returns a position that never becomes durable if the store does not accept
  /// mutations.
  static LogPosition append_operations(Lock& lock, OperationWriter& operations,
                                       const CallRecord* call = nullptr);
  /// Likewise for `operations_`, which it clears.
  LogPosition commit_operations(Lock& lock, const CallRecord* call = nullptr);
  /// Marks `metadata` as changed by the next mutation.
  static void mark_changed(const Lock& lock, Timestamp now, FileMetadata& metadata);
  static void mark_modified(const Lock& lock, Timestamp now, FileMetadata& metadata);
  /// The directory, if `name` can be added to it.
  [[nodiscard]] StoreResult<FileMetadata> check_new_name(const Lock& lock, FileId directory_id,
                                                         std::string_view name) const;
  /// The file, if one of its names can be removed.
  [[nodiscard]] StoreResult<FileMetadata> check_removable(FileId file_id) const;
  /// Encodes the loss of one name of `file`, and adjusts the link count of `directory`.
  void unlink_file(const Lock& lock, Timestamp now, FileMetadata file, FileMetadata& directory,
                   std::string_view name);
  void mark_snapshots_changed(const Lock& /*lock*/) { snapshot_change_time_ = get_current_time(); }

  // extension_mutations.cpp
  /// The encoded ExtensionRow of `updated`, which is empty if it needs none. No value if it stays.
  [[nodiscard]] StoreResult<std::optional<std::string>> plan_extension_row(
      const Lock& lock, const FileAcls& previous_acls, const FileMetadata& updated,
      const MetadataUpdate& update) const;
  /// Counts a row of `size` bytes, which the next mutation puts, until that is applied.
  void count_pending_row(const Lock& lock, size_t size);
  /// Encodes `file`, and the result of `plan_extension_row`.
  void put_file(const FileMetadata& file, const std::optional<std::string>& extension_row);

  const std::shared_ptr<Disk> disk_;
  const StoreOptions options_;
  StoreState state_;
  BlockAccounting accounting_{state_};       ///< Guarded by the log's lock.
  std::function<uint64_t()> random_source_;  ///< Guarded by the log's lock.
  OperationWriter operations_;               ///< Guarded by the log's lock.
  std::unique_ptr<AppliedState> applied_;
  std::unique_ptr<StorePipeline> pipeline_;
  LogWriter* log_ = nullptr;  ///< The pipeline's.
  std::unique_ptr<DataReader> reader_;
  std::unique_ptr<UsageScanner> usage_scanner_;
  std::unique_ptr<DeletionRecords> deletion_records_;
  Timestamp snapshot_change_time_;  ///< Guarded by the log's lock.
  std::unique_ptr<SnapshotIndex> snapshot_index_;
  std::atomic<uint64_t> rollback_report_count_ = 0;
  TaskQueue snapshot_tasks_;
};

}  // namespace rangefs
