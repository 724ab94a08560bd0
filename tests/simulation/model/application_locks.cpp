// The calls of an Application that take, test and release locks.

#include <algorithm>

#include "simulation/model/application.h"

namespace rangefs::simulation {
namespace {

using client::Grantor;
using client::Result;

std::string describe_lock(RecordRange range, Mode mode) {
  return fmt::format("{}-{} {}", range.first, range.last,
                     mode == Mode::kShared ? "shared" : "exclusive");
}

}  // namespace

void Application::lock_range(RecordRange range, Mode mode, client::Timeout timeout) {
  const auto handle_result = [=, this,
                              previous_modes = holder_.modes](const Result<Grantor>& result) {
    if (result == Grantor::kLocal && !lock_file_.is_lost && !oracle_.is_valid(holder_)) {
      scheduler_.report_violation("exclusion: {} got a local grant after its lease deadline",
                                  holder_.name);
    }
    finish_lock(range, mode, result ? &*result : nullptr, previous_modes);
  };
  oracle_.record_release(holder_, range, mode);
  ++process_.status.lock_call_count;
  const client::RequestId id = make_request_id(lock_file_);
  get_core(lock_file_)
      .lock(id, lock_file_.reference, make_request(range, mode, timeout), read_clock(),
            begin_call<Grantor>(
                lock_file_, fmt::format("lock {}, timeout {}", describe_lock(range, mode), timeout),
                timeout == client::kNoWait, handle_result));
}

void Application::finish_lock(RecordRange range, Mode mode, const Grantor* grantor,
                              const RecordModes& previous_modes) {
  --process_.status.lock_call_count;
  if (lock_file_.is_lost) return;
  if (grantor == nullptr) {
    for (size_t index = range.first; index <= range.last; ++index) {
      oracle_.record_grant(holder_, {index, index}, previous_modes[index]);
    }
    return;
  }
  last_grantor_ = *grantor;
  const bool is_local = *grantor == Grantor::kLocal;
  scheduler_.count_event(is_local ? "local_grants" : "server_grants");
  if (is_local && oracle_.is_shared(holder_)) {
    scheduler_.count_event(may_write() ? "local_grants_on_shared_files"
                                       : "local_grants_to_readers");
  }
  oracle_.record_grant(holder_, range, mode);
  unread_records_.clear();
  for (size_t index = range.first; index <= range.last; ++index) unread_records_.push_back(index);
}

void Application::lock_random_range(RecordRange range, size_t exclusive_percent) {
  const bool is_exclusive =
      may_write() && (!may_read() || scheduler_.draw_percent(exclusive_percent));
  // Only an owner without locks waits indefinitely, so that owners cannot deadlock.
  const bool waits_forever = !has_locks() && scheduler_.draw_percent(40);
  const Mode mode = is_exclusive ? Mode::kExclusive : Mode::kShared;
  const client::Timeout timeout = waits_forever ? client::kWaitForever : draw_timeout();
  // A failed read releases the range, which a caller with earlier locks could not tell.
  if (!has_locks() && may_read() && !has_data_file() && scheduler_.draw_percent(30)) {
    return lock_and_read(range, mode, timeout);
  }
  lock_range(range, mode, timeout);
}

client::Callback<void> Application::begin_unlock(std::string description) {
  if (role_ == Role::kAuditor || scheduler_.draw_percent(70)) {
    return begin_call<void>(lock_file_, std::move(description), true, [](auto&) {});
  }
  scheduler_.trace("{} calls {}, without waiting", holder_.name, description);
  minimum_size_ = 0;
  ++unawaited_call_count_;
  schedule_step();
  return [this, start_time = scheduler_.get_time()](const Result<void>& result) {
    --unawaited_call_count_;
    if (process_.is_shutting_down) return;
    check_wait(start_time);
    if (!result) check_error(result.error(), start_time);
  };
}

void Application::unlock_range(RecordRange range) {
  oracle_.record_release(holder_, range, Mode::kUnlocked);
  get_core(lock_file_)
      .unlock(lock_file_.reference, convert_range(range), owner_, read_clock(),
              begin_unlock(fmt::format("unlock {}-{}", range.first, range.last)));
}

void Application::unlock_all() {
  if (records_.last - records_.first + 1 < kRecordCount) return unlock_range(records_);
  oracle_.record_release(holder_, {}, Mode::kUnlocked);
  get_core(lock_file_)
      .unlock_all(lock_file_.reference, owner_, read_clock(), begin_unlock("unlock all"));
}

void Application::test_lock() {
  const RecordRange range = draw_range();
  const Mode mode = scheduler_.draw_percent(70) ? Mode::kExclusive : Mode::kShared;
  const Holder* other = oracle_.find_conflict(holder_, range, mode);
  const uint64_t release_count = other != nullptr ? other->release_count : 0;
  const auto handle_result = [=, this](const auto& result) {
    if (result && !*result && other != nullptr && other->release_count == release_count &&
        oracle_.is_valid(*other)) {
      scheduler_.report_violation("exclusion: {} found no conflict with the lock of {}",
                                  holder_.name, other->name);
    }
  };
  get_core(lock_file_)
      .test_lock(lock_file_.reference, make_request(range, mode, client::kNoWait), read_clock(),
                 begin_call<std::optional<client::ConflictingLock>>(
                     lock_file_, "test " + describe_lock(range, mode), true, handle_result));
}

RecordRange Application::draw_range(size_t single_record_percent) {
  const size_t first = records_.first + scheduler_.draw_index(records_.last - records_.first + 1);
  if (scheduler_.draw_percent(single_record_percent)) return {first, first};
  return {first, first + scheduler_.draw_index(records_.last - first + 1)};
}

client::Timeout Application::draw_timeout() {
  return scheduler_.draw_percent(50) ? client::kNoWait : scheduler_.draw_skewed_duration(3s);
}

std::optional<size_t> Application::draw_locked_record(Mode minimum_mode) {
  const size_t first_index = scheduler_.draw_index(kRecordCount);
  for (size_t offset = 0; offset < kRecordCount; ++offset) {
    const size_t index = (first_index + offset) % kRecordCount;
    if (holder_.modes[index] >= minimum_mode) return index;
  }
  return std::nullopt;
}

bool Application::has_locks() const { return std::ranges::max(holder_.modes) != Mode::kUnlocked; }

client::Range Application::convert_range(RecordRange range) const {
  const uint64_t size = parameters_.record_size;
  const bool is_unbounded = range.last == kRecordCount - 1;
  return {range.first * size,
          is_unbounded ? client::kToEndOfFile : (range.last - range.first + 1) * size};
}

client::LockRequest Application::make_request(RecordRange range, Mode mode,
                                              client::Timeout timeout) const {
  return {convert_range(range),
          mode == Mode::kShared ? client::LockType::kShared : client::LockType::kExclusive, owner_,
          timeout};
}

client::RequestId Application::make_request_id(const OpenFile& file) {
  if (role_ == Role::kAuditor || !scheduler_.draw_percent(10)) return {};
  const client::RequestId id{scheduler_.draw_bits() | 1};
  process_.schedule_step(scheduler_.draw_skewed_duration(500ms),
                         [this, id, &core = get_core(file)] { core.cancel(id, read_clock()); });
  return id;
}

}  // namespace rangefs::simulation
