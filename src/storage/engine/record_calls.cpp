#include <spdlog/spdlog.h>

#include "base/check.h"
#include "storage/engine/log_store_impl.h"

namespace rangefs {

uint32_t LogStoreImpl::get_lease_seconds() const {
  const Lock lock{*log_};
  return state_.lease_seconds;
}

LogPosition LogStoreImpl::put_lease_seconds(uint32_t lease_seconds) {
  Lock lock{*log_};
  operations_.put_value(kLeaseSecondsKey, lease_seconds);
  return commit_operations(lock);
}

std::pair<EpochId, LogPosition> LogStoreImpl::record_epoch_id() {
  Lock lock{*log_};
  const uint64_t epoch = get_epoch(get_last_position());
  if (const auto entry = state_.epoch_ids.find(epoch); entry != state_.epoch_ids.end()) {
    if (!entry->second.is_of_failed_start()) return {entry->second, state_.epoch_id_position};
    const EpochId id = generate_epoch_id(epoch, entry->second.previous_end, options_.random_seed);
    operations_.put_value(make_epoch_key(epoch), id);
    return {id, commit_operations(lock)};
  }
  std::optional<uint64_t> previous_epoch;
  size_t count = state_.epoch_ids.size();
  for (const auto& [older_epoch, older_id] : state_.epoch_ids) {
    if (count-- >= EpochId::kMaxCount) operations_.erase_row(make_epoch_key(older_epoch));
    previous_epoch = older_epoch;
  }
  const EpochId id =
      generate_epoch_id(epoch, lock.get_epochs().find_end(previous_epoch), options_.random_seed);
  operations_.put_value(make_epoch_key(epoch), id);
  return {id, commit_operations(lock)};
}

// The first of the two has the end of the last epoch that served.
void LogStoreImpl::record_failed_start() {
  EpochId id = record_epoch_id().first;
  id.random_value = {};
  Lock lock{*log_};
  if (state_.epoch_ids.size() >= 3) {
    const EpochId& previous = std::prev(state_.epoch_ids.end(), 2)->second;
    if (previous.is_of_failed_start() &&
        std::prev(state_.epoch_ids.end(), 3)->second.is_of_failed_start()) {
      id.previous_end = previous.previous_end;
      operations_.erase_row(make_epoch_key(previous.epoch));
    }
  }
  operations_.put_value(make_epoch_key(id.epoch), id);
  commit_operations(lock);
}

Ancestry LogStoreImpl::find_ancestry(const HistoryPoint& point) const {
  return rangefs::find_ancestry(point, list_epoch_ids(), get_last_position());
}

std::vector<EpochId> LogStoreImpl::list_epoch_ids() const {
  const Lock lock{*log_};
  std::vector<EpochId> ids;
  ids.reserve(state_.epoch_ids.size());
  for (const auto& [epoch, id] : state_.epoch_ids) ids.push_back(id);
  return ids;
}

bool LogStoreImpl::lacks_parent(const MetadataKey& key) const {
  return key.child_id != 0 && state_.records.find_value({key.table, key.id}) == nullptr;
}

LogPosition LogStoreImpl::put_encoded_row(const MetadataKey& key, std::string_view value,
                                          bool starts_sync) {
  // Both steps keep cache misses away from the mutex.
  thread_local OperationWriter operations;
  operations.clear();
  operations.put_row(key, value);
  state_.records.prefetch_row(key);
  Lock lock{*log_};
  if (lacks_parent(key)) return get_last_position();
  const LogPosition position = append_operations(lock, operations);
  if (starts_sync) lock.request_sync();
  return position;
}

LogPosition LogStoreImpl::erase_encoded_row(const MetadataKey& key) {
  Lock lock{*log_};
  if (lacks_parent(key)) return get_last_position();
  operations_.erase_row(key);
  return commit_operations(lock);
}

std::optional<std::string> LogStoreImpl::find_encoded_row(const MetadataKey& key) const {
  const Lock lock{*log_};
  const std::string* value = state_.records.find_value(key);
  return value != nullptr ? std::optional{*value} : std::nullopt;
}

EncodedRows LogStoreImpl::list_encoded_rows(MetadataTable table, bool are_children) const {
  const Lock lock{*log_};
  return state_.records.list_rows(table, are_children);
}

size_t LogStoreImpl::erase_call_records_before(int64_t time_seconds, size_t max_count) {
  Lock lock{*log_};
  size_t count = 0;
  for (const auto& [record_id, record] : state_.records.get_table(CallRecord::kTable)) {
    if (count == max_count) break;
    if (XdrReader{record.value}.read_value<CallRecord>().time_seconds >= time_seconds) continue;
    operations_.erase_row(make_row_key<CallRecord>({record_id}));
    ++count;
  }
  if (count > 0) commit_operations(lock);
  return count;
}

// A legacy record is erased after its rows are put, so a crash only repeats some of the puts.
bool LogStoreImpl::convert_legacy_records() {
  Lock lock{*log_};
  start_accounting(lock);
  std::vector<uint64_t> record_ids;
  for (const auto& [id, record] : state_.records.get_table(MetadataTable::kLegacyRecords)) {
    record_ids.push_back(id);
  }
  if (record_ids.empty() || !lock.is_primary()) return false;
  std::ranges::sort(record_ids);
  const size_t max_mutation_size = log_->get_file().get_max_write_size() / 2;
  for (const uint64_t record_id : record_ids) {
    std::vector<std::pair<MetadataKey, std::string>> rows;
    state_.records.visit_converted_rows(
        record_id,
        [&](const MetadataKey& key, std::string_view value) { rows.emplace_back(key, value); });
    for (const auto& [key, value] : rows) {
      if (operations_.get_bytes().size() + value.size() > max_mutation_size) {
        commit_operations(lock);
      }
      operations_.put_row(key, value);
    }
    operations_.erase_row({MetadataTable::kLegacyRecords, record_id});
    commit_operations(lock);
  }
  spdlog::info("converted {} records of an earlier format in {}", record_ids.size(),
               disk_->get_name());
  return true;
}

}  // namespace rangefs
