// Named snapshots, views, and the reports of damage.

#include <spdlog/spdlog.h>

#include "storage/engine/log_store_impl.h"
#include "storage/integrity/allocation_check.h"
#include "storage/retention/snapshot_space.h"
#include "storage/schema/tables.h"
#include "storage/snapshot/snapshot_reader.h"

namespace rangefs {

StoreResult<NamedSnapshot> LogStoreImpl::create_named_snapshot(std::string_view name) {
  if (name.empty() || name.size() > kMaxSnapshotNameLength) {
    return tl::make_unexpected(StoreError::kInvalid);
  }
  Lock lock{*log_};
  if (!lock.is_primary()) return tl::make_unexpected(StoreError::kIo);
  if (state_.find_snapshot(name) != nullptr) return tl::make_unexpected(StoreError::kExists);
  if (state_.snapshots.size() >= kMaxSnapshotCount) {
    return tl::make_unexpected(StoreError::kTooManyLinks);
  }
  const NamedSnapshot snapshot{lock.get_next_position(), std::string{name}, get_current_time()};
  operations_.put_value(make_snapshot_key(snapshot.position),
                        SnapshotRow{name, snapshot.create_time});
  commit_operations(lock);
  mark_snapshots_changed(lock);
  return snapshot;
}

StoreResult<LogPosition> LogStoreImpl::delete_named_snapshot(std::string_view name) {
  Lock lock{*log_};
  if (!lock.is_primary()) return tl::make_unexpected(StoreError::kIo);
  const NamedSnapshot* snapshot = state_.find_snapshot(name);
  if (snapshot == nullptr) return tl::make_unexpected(StoreError::kNotFound);
  const MetadataKey retention_key = make_row_key<SnapshotRetentionRow>({snapshot->position});
  if (const std::string* retention = state_.records.find_value(retention_key)) {
    const std::string* clock = state_.records.find_value(make_row_key<RetentionClockRow>({}));
    const int64_t served_seconds =
        clock != nullptr ? XdrReader{*clock}.read_value<RetentionClockRow>().served_seconds : 0;
    if (XdrReader{*retention}.read_value<SnapshotRetentionRow>().get_remaining_seconds(
            get_current_time().seconds, served_seconds) > 0) {
      return tl::make_unexpected(StoreError::kInvalid);
    }
    operations_.erase_row(retention_key);
  }
  operations_.erase_row(make_snapshot_key(snapshot->position));
  mark_snapshots_changed(lock);
  return commit_operations(lock);
}

IoResult<std::vector<SnapshotSpace>> LogStoreImpl::measure_snapshots(
    absl::FunctionRef<bool()> may_continue) {
  const auto view = open_view(std::nullopt);
  RANGEFS_RETURN_IF_ERROR(view);
  return measure_snapshot_space(*applied_, (*view)->get_cursor().position, may_continue);
}

void LogStoreImpl::browse_snapshots(std::function<void(SnapshotBrowser&)> task) {
  snapshot_tasks_.queue_task([this, task = std::move(task)] { task(*snapshot_index_); });
}

IoResult<std::unique_ptr<StoreView>> LogStoreImpl::open_view(
    std::optional<std::string_view> snapshot_name) {
  std::optional<LogPosition> position;
  if (snapshot_name) {
    const Lock lock{*log_};
    const NamedSnapshot* snapshot = state_.find_snapshot(*snapshot_name);
    position = snapshot != nullptr ? snapshot->position : 0;
  }
  RANGEFS_RETURN_IF_ERROR(pipeline_->wait_until_applied());
  const std::lock_guard lock{applied_->mutex};
  if (position && !applied_->rows.find_version(make_snapshot_key(*position), kCurrentPosition)) {
    return make_io_error(IoErrorKind::kInvalid, "no snapshot is named \"{}\"", *snapshot_name);
  }
  return std::make_unique<PinnedView>(*applied_, pipeline_->get_repairer(), position);
}

IoResult<std::unique_ptr<SnapshotReader>> LogStoreImpl::create_snapshot(std::string_view manifest) {
  RANGEFS_RETURN_IF_ERROR(pipeline_->wait_until_applied());
  return create_snapshot_reader(*applied_, pipeline_->get_repairer(), manifest);
}

std::vector<DataDamage> LogStoreImpl::list_damage() const {
  std::vector<DataDamage> damage;
  for (const auto& entry : applied_->damage.list_confirmed_entries()) {
    damage.push_back(make_data_damage(entry.key, entry.range));
  }
  return damage;
}

std::string LogStoreImpl::describe_damage(const DataDamage& damage) const {
  const std::vector<std::string> paths = list_paths(damage.file_id);
  std::string text =
      fmt::format("file {} ({})", damage.file_id, paths.empty() ? "no name" : paths[0]);
  if (damage.snapshot_position == DataDamage::kHistoryPosition)
    return text + " in the history of its snapshots";
  uint64_t end_offset = damage.range.offset + damage.range.length;
  if (damage.snapshot_position != 0) {
    const Lock lock{*log_};
    const auto snapshot = state_.snapshots.find(damage.snapshot_position);
    text += snapshot == state_.snapshots.end()
                ? " in a deleted snapshot"
                : fmt::format(" in the snapshot \"{}\"", snapshot->second.name);
  } else if (const auto file = get_metadata(damage.file_id);
             file && file->size > damage.range.offset) {
    end_offset = std::min(end_offset, file->size);
  }
  return fmt::format("{}, bytes {} to {}", text, damage.range.offset, end_offset - 1);
}

void LogStoreImpl::report_damage(const DataDamage& damage, bool is_repaired) const {
  const std::string description = describe_damage(damage);
  // A path is a user's text.
  if (is_repaired) {
    spdlog::warn("repaired damaged data: {:?}", description);
  } else {
    spdlog::error("data is damaged: {:?}", description);
  }
  if (options_.on_damage) options_.on_damage(damage, description, is_repaired);
}

IoResult<std::vector<std::string>> LogStoreImpl::check_allocation() {
  RANGEFS_RETURN_IF_ERROR(pipeline_->wait_until_applied());
  if (!options_.has_threads) erase_damaged_unused_versions(*applied_);
  return rangefs::check_allocation(*applied_);
}

}  // namespace rangefs
