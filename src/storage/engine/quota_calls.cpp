// Quotas, and the calls that only change a file's allocation.

#include "storage/engine/log_store_impl.h"

namespace rangefs {
namespace {

/// Lowers `available` to what `limit` leaves. If that is the tightest quota so far, returns the
/// total that goes with it.
std::optional<uint64_t> apply_limit(std::optional<uint64_t> limit, uint64_t used_count,
                                    uint64_t& least_remaining, uint64_t& available) {
  if (!limit || *limit - std::min(*limit, used_count) > least_remaining) return std::nullopt;
  least_remaining = *limit - std::min(*limit, used_count);
  available = std::min(available, least_remaining);
  return std::min(*limit, used_count + available);
}

}  // namespace

void LogStoreImpl::start_accounting(Lock& lock) {
  if (!lock.is_primary()) return;
  accounting_.complete_all_erasures(lock);
  if (!state_.uncounted_files) {
    operations_.put_value(make_row_key<UncountedFilesRow>({}),
                          UncountedFilesRow{kRootFileId + 1, state_.next_file_id});
    commit_operations(lock);
  }
  usage_scanner_->wake();
}

StoreResult<LogPosition> LogStoreImpl::set_quota(QuotaTarget target, const QuotaLimits& limits) {
  Lock lock{*log_};
  if (!lock.is_primary()) return tl::make_unexpected(StoreError::kIo);
  if (target.kind == QuotaTarget::Kind::kTree) {
    const auto directory = get_metadata(target.id);
    RANGEFS_RETURN_IF_ERROR(directory);
    if (directory->type != FileType::kDirectory) {
      return tl::make_unexpected(StoreError::kNotDirectory);
    }
  }
  const MetadataKey key = make_quota_key(target);
  if (limits == QuotaLimits{}) {
    operations_.erase_row(key);
  } else if (state_.quotas.has_quota(target) || state_.quotas.get_quota_count() < kMaxQuotaCount) {
    operations_.put_value(key, limits);
  } else {
    return tl::make_unexpected(StoreError::kTooManyLinks);
  }
  usage_scanner_->wake();
  return commit_operations(lock);
}

std::vector<Quota> LogStoreImpl::list_quotas() const {
  const Lock lock{*log_};
  return state_.quotas.list_quotas();
}

StoreResult<void> LogStoreImpl::check_quotas(FileId file_id, uint64_t byte_count) {
  const Lock lock{*log_};
  return get_metadata(file_id).and_then(
      [&](const FileMetadata& file) { return state_.quotas.check_growth(file, byte_count); });
}

StoreResult<void> LogStoreImpl::check_user_quota(uint32_t uid, QuotaUsage increase) {
  const Lock lock{*log_};
  return state_.quotas.check_user_growth(uid, increase);
}

void LogStoreImpl::set_quota_exemption(FileId orphan_id, bool is_exempt) {
  const Lock lock{*log_};
  state_.quotas.set_exemption(orphan_id, is_exempt);
}

std::vector<FileId> LogStoreImpl::take_blocking_orphans() {
  const Lock lock{*log_};
  return state_.quotas.take_blocking_orphans();
}

bool LogStoreImpl::is_charging_files() const {
  const Lock lock{*log_};
  return state_.quotas.is_charging_files();
}

uint64_t LogStoreImpl::get_uncounted_file_count() const {
  const Lock lock{*log_};
  const UncountedFilesRow uncounted =
      state_.uncounted_files.value_or(UncountedFilesRow{kRootFileId + 1, state_.next_file_id});
  return std::min(uncounted.end_file_id - uncounted.first_file_id, state_.files.get_file_count());
}

SpaceUsage LogStoreImpl::get_usable_space(FileId file_id, uint32_t uid) {
  SpaceUsage space = get_space_usage();
  uint64_t least_bytes = UINT64_MAX;
  uint64_t least_files = UINT64_MAX;
  const Lock lock{*log_};
  for (const auto& [target, limits, usage, refusals] : state_.quotas.list_quotas(file_id, uid)) {
    space.total_bytes =
        apply_limit(limits.max_bytes, usage.byte_count, least_bytes, space.available_bytes)
            .value_or(space.total_bytes);
    if (const auto total = apply_limit(limits.max_files, usage.file_count, least_files,
                                       space.available_file_count)) {
      space.file_count = *total - space.available_file_count;
    }
  }
  return space;
}

StoreResult<LogPosition> LogStoreImpl::allocate_range(FileId file_id, DataExtent range,
                                                      std::optional<uint32_t> extended_mode,
                                                      const CallRecord* call) {
  Lock lock{*log_};
  auto file = check_data_change(lock, file_id);
  RANGEFS_RETURN_IF_ERROR(file);
  if (range.length == 0) return get_last_position();
  if (range.length > kMaxFileSize || range.offset > kMaxFileSize - range.length) {
    return tl::make_unexpected(StoreError::kFileTooLarge);
  }
  const auto fill = accounting_.plan_change(*file, BlockRange::cover_extent(range), true);
  const uint64_t previous_size = file->size;
  file->size = std::max(previous_size, range.offset + range.length);
  // The size may come from a write that is not yet stable.
  if (fill.changed_count == 0 && file->size == previous_size) return get_last_position();
  RANGEFS_RETURN_IF_ERROR(state_.quotas.check_growth(*file, fill.changed_count * kBlockSize));

  mark_changed(lock, get_current_time(), *file);
  if (file->size > previous_size) {
    file->modify_time = file->change_time;
    file->mode = extended_mode.value_or(file->mode);
  }
  accounting_.encode_change(fill, previous_size, *file, operations_);
  operations_.put_metadata(*file);
  const LogPosition position = commit_operations(lock, call);
  accounting_.complete_erasure(lock, file_id);
  return position;
}

}  // namespace rangefs
