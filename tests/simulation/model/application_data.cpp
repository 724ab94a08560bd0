// The calls of an Application that read and write records.

#include <cstring>

#include "client/core/namespace_requests.h"
#include "client/model/file_state.h"
#include "simulation/model/application.h"

namespace rangefs::simulation {

using client::Result;

RecordAccess Application::make_access(size_t record_index) {
  return {get_record_file().holder, holder_, record_index};
}

void Application::access_unlocked_record() {
  const size_t record_index = scheduler_.draw_index(kRecordCount);
  if (may_read() && (!may_write() || scheduler_.draw_percent(60))) return read_record(record_index);
  scheduler_.count_event("unlocked_writes");
  write_record(record_index);
}

void Application::read_record(size_t record_index) {
  OpenFile& file = get_record_file();
  const uint64_t offset = record_index * parameters_.record_size;
  buffer_.assign(scheduler_.draw_percent(50) ? sizeof(uint64_t) : parameters_.record_size, {});
  const auto handle_result = [=, this,
                              step = oracle_.advance_step()](const Result<size_t>& result) {
    if (result) record_read(record_index, step, *result);
  };
  get_core(file).read(
      file.reference, offset, buffer_, read_clock(),
      begin_call<size_t>(file, fmt::format("read {}", record_index), true, handle_result));
  if (!pending_call_.empty() || minimum_size_ == 0) return;
  scheduler_.count_event(oracle_.is_shared(file.holder) ? "cached_reads_of_shared_files"
                                                        : "cached_reads");
}

void Application::record_read(size_t record_index, Step start_step, size_t byte_count) {
  uint64_t value = 0;
  std::memcpy(&value, buffer_.data(), std::min(byte_count, sizeof value));
  scheduler_.trace("{} reads value {}", holder_.name, value);
  oracle_.record_read(make_access(record_index), start_step, value);
  if (value == 0) return;
  minimum_size_ = record_index * parameters_.record_size + sizeof value;
  is_size_provisional_ = unacknowledged_values_.contains(value);
}

void Application::lock_and_read(RecordRange range, Mode mode, client::Timeout timeout) {
  buffer_.assign(parameters_.record_size, {});
  const auto handle_result =
      [=, this, call_step = oracle_.advance_step()](const Result<client::LockedRead>& result) {
        finish_lock(range, mode, result ? &result->grantor : nullptr, {});
        if (!result) return;
        scheduler_.count_event("combined_calls");
        // If all writers lock, the record has not changed since the grant.
        const bool is_exact = !parameters_.features[kUnlockedAccess] && oracle_.is_valid(holder_);
        record_read(range.first, is_exact ? oracle_.advance_step() : call_step, result->byte_count);
      };
  ++process_.status.lock_call_count;
  const client::RequestId id = make_request_id(lock_file_);
  get_core(lock_file_)
      .lock_and_read(id, lock_file_.reference, make_request(range, mode, timeout), buffer_,
                     read_clock(),
                     begin_call<client::LockedRead>(
                         lock_file_,
                         fmt::format("lock {}-{} in mode {} and read, timeout {}", range.first,
                                     range.last, fmt::underlying(mode), timeout),
                         timeout == client::kNoWait, handle_result));
}

Write& Application::begin_write(size_t record_index) {
  Write& write = oracle_.begin_write(make_access(record_index));
  write.must_fail = write.must_fail || must_fail(get_record_file());
  if (has_data_file() && write.guard_open_id != 0) {
    world_.on_guarded_write(holder_.client_index,
                            parameters_.files[data_file_.holder.file_index].volume_index);
  }
  buffer_.assign(parameters_.record_size, std::byte{});
  std::memcpy(buffer_.data(), &write.value, sizeof write.value);
  return write;
}

void Application::write_and_unlock(size_t record_index) {
  const RecordRange range{record_index, record_index};
  Write& write = begin_write(record_index);
  const bool is_stable = scheduler_.draw_percent(parameters_.stable_write_percent);
  const auto handle_result = [=, this, &write](const Result<void>& result) {
    oracle_.end_write(make_access(record_index), write, get_outcome(result, is_stable));
    if (!result && !lock_file_.is_lost) oracle_.record_grant(holder_, range, Mode::kExclusive);
  };
  const auto callback = begin_call<void>(
      lock_file_,
      fmt::format("write {} and unlock, value {}, stable {}", record_index, write.value, is_stable),
      true, handle_result);
  oracle_.record_release(holder_, range, Mode::kUnlocked);
  get_core(lock_file_)
      .write_and_unlock(lock_file_.reference, convert_range(range), buffer_,
                        is_stable ? client::Stability::kStable : client::Stability::kUnstable,
                        owner_, read_clock(), callback);
}

void Application::write_without_waiting(size_t record_index) {
  OpenFile& file = get_record_file();
  Write& write = begin_write(record_index);
  const bool is_stable = scheduler_.draw_percent(parameters_.stable_write_percent);
  scheduler_.trace("{} calls write {}, value {}, stable {}, without waiting", file.holder.name,
                   record_index, write.value, is_stable);
  scheduler_.count_event("unawaited_writes");
  minimum_size_ = 0;
  ++unawaited_call_count_;
  unacknowledged_values_.insert(write.value);
  const auto data = std::make_shared<std::vector<std::byte>>(buffer_);
  // The holders are copied, because they may have other files by then.
  const auto handle_result = [this, &write, record_index, is_stable, data,
                              file_holder = file.holder, guard = holder_,
                              start_time = scheduler_.get_time()](const Result<void>& result) {
    --unawaited_call_count_;
    if (result) unacknowledged_values_.erase(write.value);
    scheduler_.trace("{} ends the write of value {}: success {}", file_holder.name, write.value,
                     result.has_value());
    if (process_.is_shutting_down) return;
    if (!result) check_error(result.error(), start_time);
    oracle_.end_write({file_holder, guard, record_index}, write, get_outcome(result, is_stable));
  };
  process_.shared_state->is_caller_blocked = false;
  get_core(file).write(file.reference, record_index * data->size(), *data,
                       is_stable ? client::Stability::kStable : client::Stability::kUnstable,
                       read_clock(), handle_result);
  schedule_step();
}

void Application::write_record(size_t record_index) {
  if (scheduler_.draw_percent(parameters_.unawaited_write_percent)) {
    return write_without_waiting(record_index);
  }
  OpenFile& file = get_record_file();
  const RecordAccess access = make_access(record_index);
  Write& write = begin_write(record_index);
  const bool is_stable = scheduler_.draw_percent(parameters_.stable_write_percent);
  const auto handle_result = [=, this, &write](const Result<void>& result) {
    oracle_.end_write(access, write, get_outcome(result, is_stable));
    if (!result) return;
    minimum_size_ = (record_index + 1) * buffer_.size();
    is_size_provisional_ = false;
    if (has_data_file()) scheduler_.count_event("guarded_writes");
  };
  const auto stability = is_stable ? client::Stability::kStable : client::Stability::kUnstable;
  const std::string description = fmt::format("write {}, value {}, {}", record_index, write.value,
                                              is_stable ? "stable" : "unstable");
  if (has_data_file() || holder_.modes[record_index] != Mode::kExclusive ||
      !scheduler_.draw_percent(30)) {
    return get_core(file).write(file.reference, record_index * buffer_.size(), buffer_, stability,
                                read_clock(),
                                begin_call<void>(file, description, true, handle_result));
  }
  scheduler_.count_event("combined_writes");
  const RecordRange range{record_index, record_index};
  oracle_.record_release(holder_, range, Mode::kUnlocked);
  std::erase(unread_records_, record_index);
  get_core(file).write_and_unlock(
      file.reference, convert_range(range), buffer_, stability, owner_, read_clock(),
      begin_call<void>(file, description + ", and unlock", true,
                       [=, this](const Result<void>& result) {
                         handle_result(result);
                         minimum_size_ = 0;
                         if (!result && !lock_file_.is_lost)
                           oracle_.record_grant(holder_, range, Mode::kExclusive);
                       }));
}

std::function<void(WriteOutcome)> Application::begin_truncation(size_t record_count) {
  std::vector<std::pair<RecordAccess, Write*>> writes;
  for (size_t index = record_count; index < kRecordCount; ++index) {
    writes.emplace_back(make_access(index), &oracle_.begin_write(make_access(index), true));
  }
  return [this, writes](WriteOutcome outcome) {
    for (const auto& [access, write] : writes) oracle_.end_write(access, *write, outcome);
  };
}

void Application::truncate_file() {
  OpenFile& file = get_record_file();
  size_t record_count = kRecordCount;
  while (record_count > 0 && holder_.modes[record_count - 1] == Mode::kExclusive) --record_count;
  const auto handle_result = [end_truncation = begin_truncation(record_count)](const auto& result) {
    end_truncation(get_outcome(result, true));
  };
  get_core(file).execute(read_clock(), [&](client::CoreState& core) {
    client::set_attributes(
        core, file.reference, {.size = record_count * parameters_.record_size},
        begin_call<client::Attributes>(file, fmt::format("truncate to {} records", record_count),
                                       true, handle_result));
  });
}

void Application::check_size() {
  OpenFile& file = get_record_file();
  const auto handle_result =
      [this, minimum_size = is_size_provisional_ ? 0 : minimum_size_](const auto& result) {
        if (!result || !oracle_.is_valid(holder_) || result->size >= minimum_size) return;
        scheduler_.report_violation("data: {} sees size {} of file {}; expected at least {}",
                                    holder_.name, result->size, holder_.file_index, minimum_size);
      };
  get_core(file).execute(read_clock(), [&](client::CoreState& core) {
    client::get_attributes(core, file.reference,
                           begin_call<client::Attributes>(file, "get size", true, handle_result));
  });
}

void Application::commit_writes() {
  OpenFile& file = get_record_file();
  get_core(file).commit(
      file.reference, read_clock(),
      begin_call<void>(file, "commit", true,
                       [this, &file, step = oracle_.advance_step()](auto& result) {
                         if (result) oracle_.record_commit(file.holder, step);
                       }));
}

}  // namespace rangefs::simulation
