#include "simulation/model/application.h"

#include <algorithm>
#include <cstring>

#include "client/core/namespace_requests.h"
#include "client/model/file_state.h"
#include "wire/status.h"

namespace rangefs::simulation {
namespace {

using client::ClientCore;
using client::ErrorCode;
using client::Grantor;
using client::Result;

/// What may be added to one lease before a waiter has its answer: round trips, syncs and ticks.
constexpr Duration kWaitTolerance = 1500ms;

std::string describe_lock(RecordRange range, Mode mode) {
  return fmt::format("{}-{} {}", range.first, range.last,
                     mode == Mode::kShared ? "shared" : "exclusive");
}

}  // namespace

Application::Application(ProcessContext& process, Holder& holder, uint64_t owner_id,
                         RecordRange records, bool is_auditor)
    : process_(process),
      world_(process.world),
      scheduler_(world_.scheduler),
      oracle_(world_.oracle),
      holder_(holder),
      owner_{.id = owner_id},
      records_(records),
      is_auditor_(is_auditor) {
  schedule_step();
}

Application::~Application() { oracle_.record_open(holder_, 0); }

std::string Application::describe_pending_work() const {
  if (is_finished_ && pending_unlock_count_ == 0) return {};
  return fmt::format("{} in file {}: {}", holder_.name, holder_.file_index,
                     pending_call_.empty() ? "still running" : pending_call_);
}

void Application::observe_file() {
  if (!file_ || is_lost_) return;
  is_lost_ = ClientCore::is_lost(*file_);
  if (is_lost_) {
    scheduler_.trace("{} loses file {}", holder_.name, holder_.file_index);
    oracle_.record_loss(holder_);
  } else {
    oracle_.record_deadline(
        holder_, process_.host.convert_to_true_time(ClientCore::get_lease_deadline(*file_)));
  }
}

void Application::schedule_step() {
  Duration delay = scheduler_.draw_skewed_duration(world_.parameters.max_think_time);
  if (!world_.is_stopping && scheduler_.draw_percent(1)) {
    delay = scheduler_.draw_duration({}, world_.parameters.lease);
  }
  process_.host.schedule(delay, [this] {
    is_auditor_ ? run_audit_step() : run_step();
    process_.finish_core_call();
  });
}

void Application::run_step() {
  if (!file_) {
    is_finished_ = world_.is_stopping;
    if (is_finished_) return;
    // Each client prefers one file, so that delegations last.
    const size_t file_count = world_.parameters.file_count;
    return open_file(scheduler_.draw_percent(70) ? holder_.client_index % file_count
                                                 : scheduler_.draw_index(file_count));
  }
  if (is_lost_ && scheduler_.draw_percent(50)) return write_record(0);
  const bool has_locks = draw_locked_record(Mode::kShared).has_value();
  if (world_.is_stopping || is_lost_ || scheduler_.draw_percent(world_.parameters.close_percent)) {
    return has_locks && owner_.id != 0 ? unlock_all() : close_file();
  }
  if (minimum_size_ != 0 && scheduler_.draw_percent(20)) return check_size();
  if (holder_.modes.back() == Mode::kExclusive && scheduler_.draw_percent(5))
    return truncate_file();
  const auto writable_index = draw_locked_record(Mode::kExclusive);
  if (writable_index && scheduler_.draw_percent(world_.parameters.extra_write_percent)) {
    return write_record(*writable_index);
  }
  const size_t choice = scheduler_.draw_index(100);
  if (const auto index = draw_locked_record(Mode::kShared); index && choice < 25) {
    return read_record(*index);
  }
  if (writable_index && choice < 50) return write_record(*writable_index);
  if (has_locks && choice < 65) return unlock_range(draw_range());
  if (has_locks && choice < 78) return unlock_all();
  if (choice >= 97) return test_lock();
  if (choice >= 95) return commit_writes();
  const RecordRange range = draw_range();
  const Mode mode = scheduler_.draw_percent(70) ? Mode::kExclusive : Mode::kShared;
  // Only an owner without locks waits indefinitely, so that owners cannot deadlock.
  const bool waits_forever = !has_locks && scheduler_.draw_percent(40);
  lock_range(range, mode, waits_forever ? client::kWaitForever : draw_timeout());
}

void Application::run_audit_step() {
  if (!file_) {
    is_finished_ = audited_file_count_ == world_.parameters.file_count;
    if (!is_finished_) open_file(audited_file_count_);
  } else if (!draw_locked_record(Mode::kShared)) {
    lock_range({}, Mode::kExclusive, client::kWaitForever);
  } else if (!unread_records_.empty()) {
    read_record(unread_records_.back());
    unread_records_.pop_back();
  } else if (last_grantor_ == Grantor::kServer) {
    process_.host.schedule(200ms, [this] {
      unlock_all();
      process_.finish_core_call();
    });
  } else {
    ++audited_file_count_;
    close_file();
  }
}

template <typename T>
client::Callback<T> Application::begin_call(std::string description, bool has_bounded_wait,
                                            ResultHandler<T> handler) {
  scheduler_.trace("{} calls {}", holder_.name, description);
  pending_call_ = std::move(description);
  minimum_size_ = 0;
  const bool must_fail = file_ && (is_lost_ || !holder_.successor.empty());
  return [=, this, start_time = scheduler_.get_time()](const Result<T>& result) {
    if (scheduler_.is_tracing()) {
      scheduler_.trace("{} returns from {}: {}", holder_.name, pending_call_,
                       result ? "success" : client::format_error(result.error()));
    }
    if (pending_call_.empty())
      scheduler_.report_violation("{}: a callback ran twice", holder_.name);
    if (!result) check_error(result.error());
    if (has_bounded_wait) check_wait(start_time);
    observe_file();
    // Until the client knows of the loss, these two succeed without a message if they have nothing
    // to do. A commit that was waiting for the server must report the loss.
    const bool is_commit = pending_call_ == "commit";
    const bool may_be_empty = !is_lost_ && (is_commit || pending_call_.starts_with("unlock"));
    if (result && ((must_fail && !may_be_empty) || (is_commit && is_lost_))) {
      scheduler_.report_violation("fencing: {} succeeded in {} with revoked state", holder_.name,
                                  pending_call_);
    }
    handler(result);
    pending_call_.clear();
    schedule_step();
  };
}

void Application::check_error(const client::Error& error) {
  if (nfs::Status{error.nfs_status} == nfs::Status::kIo) {
    scheduler_.count_event("overdue_recall_errors");
  } else if (error.code == ErrorCode::kFileSystem || error.code == ErrorCode::kBadFile ||
             error.code == ErrorCode::kShutDown) {
    scheduler_.report_violation("error: {} failed in {}: {} (status {})", holder_.name,
                                pending_call_, client::format_error(error), error.nfs_status);
  }
}

void Application::check_wait(Time start_time) {
  const Duration wait =
      scheduler_.get_time() - std::max({start_time, process_.fault_end, world_.server_fault_end});
  if (wait > world_.parameters.lease / 2) scheduler_.count_event("waits_for_silent_holders");
  if (wait > world_.parameters.lease + kWaitTolerance) {
    scheduler_.report_violation("wait: {} waited {} in {}, with a lease of {}", holder_.name, wait,
                                pending_call_, world_.parameters.lease);
  }
}

void Application::open_file(size_t file_index) {
  oracle_.record_open(holder_, file_index);
  is_lost_ = false;
  client::OpenOptions options{.creation = client::Creation::kCreateIfMissing,
                              .want_delegation = is_auditor_ || scheduler_.draw_percent(90)};
  const RecordRange range = draw_range();
  if (!is_auditor_ && scheduler_.draw_percent(25)) {
    options.first_lock = make_request(range, Mode::kExclusive, draw_timeout());
  }
  if (!is_auditor_ && scheduler_.draw_percent(15)) options.timeout = 1ms + draw_timeout();
  const bool has_lock = options.first_lock.has_value();
  const client::RequestId id = make_request_id();
  process_.core.open(
      id, {.components = {make_file_name(file_index)}}, options, read_clock(),
      begin_call<client::OpenReference>(
          fmt::format("open file {} {}", file_index,
                      has_lock ? describe_lock(range, Mode::kExclusive) : "without lock"),
          !has_lock, [=, this](const Result<client::OpenReference>& result) {
            if (!result) return;
            file_ = *result;
            observe_file();
            if (has_lock && !is_lost_) oracle_.record_grant(holder_, range, Mode::kExclusive);
          }));
}

void Application::close_file() {
  oracle_.record_release(holder_, {}, Mode::kUnlocked);
  const client::OpenReference file = std::exchange(file_, nullptr);
  process_.core.close(
      file, read_clock(),
      begin_call<void>("close", false, [this, start_time = scheduler_.get_time()](auto& result) {
        if (result) oracle_.record_commit(holder_, start_time);
      }));
}

void Application::lock_range(RecordRange range, Mode mode, client::Timeout timeout) {
  const auto previous_modes = holder_.modes;
  oracle_.record_release(holder_, range, mode);
  const auto handle_result = [=, this](const Result<Grantor>& result) {
    if (is_lost_) return;
    if (!result) {
      // A failure changes no lock.
      for (size_t index = range.first; index <= range.last; ++index) {
        oracle_.record_grant(holder_, {index, index}, previous_modes[index]);
      }
      return;
    }
    last_grantor_ = *result;
    scheduler_.count_event(*result == Grantor::kLocal ? "local_grants" : "server_grants");
    if (*result == Grantor::kLocal && !oracle_.is_valid(holder_)) {
      scheduler_.report_violation("exclusion: {} got a local grant after its lease deadline",
                                  holder_.name);
    }
    oracle_.record_grant(holder_, range, mode);
    unread_records_ = {0, 1, 2, 3, 4};
  };
  const client::RequestId id = make_request_id();
  process_.core.lock(
      id, file_, make_request(range, mode, timeout), read_clock(),
      begin_call<Grantor>(fmt::format("lock {}, timeout {}", describe_lock(range, mode), timeout),
                          timeout == client::kNoWait, handle_result));
}

client::Callback<void> Application::begin_unlock(std::string description) {
  if (is_auditor_ || scheduler_.draw_percent(70)) {
    return begin_call<void>(std::move(description), true, [](auto&) {});
  }
  scheduler_.trace("{} calls {}, without waiting", holder_.name, description);
  minimum_size_ = 0;
  ++pending_unlock_count_;
  schedule_step();
  return [this](const Result<void>& result) {
    --pending_unlock_count_;
    if (!result) check_error(result.error());
  };
}

void Application::unlock_range(RecordRange range) {
  oracle_.record_release(holder_, range, Mode::kUnlocked);
  process_.core.unlock(file_, convert_range(range), owner_, read_clock(),
                       begin_unlock(fmt::format("unlock {}-{}", range.first, range.last)));
}

void Application::unlock_all() {
  if (records_.last - records_.first + 1 < kRecordCount) return unlock_range(records_);
  oracle_.record_release(holder_, {}, Mode::kUnlocked);
  process_.core.unlock_all(file_, owner_, read_clock(), begin_unlock("unlock all"));
}

void Application::test_lock() {
  const RecordRange range = draw_range();
  const Holder* other = oracle_.find_conflict(holder_, range, Mode::kExclusive);
  const uint64_t release_count = other != nullptr ? other->release_count : 0;
  const auto handle_result = [=, this](const auto& result) {
    if (result && !*result && other != nullptr && other->release_count == release_count &&
        oracle_.is_valid(*other)) {
      scheduler_.report_violation("exclusion: {} found no conflict with the lock of {}",
                                  holder_.name, other->name);
    }
  };
  process_.core.test_lock(
      file_, make_request(range, Mode::kExclusive, client::kNoWait), read_clock(),
      begin_call<std::optional<client::ConflictingLock>>(
          "test " + describe_lock(range, Mode::kExclusive), true, handle_result));
}

void Application::read_record(size_t record_index) {
  buffer_.assign(sizeof(uint64_t), std::byte{});
  const auto handle_result = [=, this](const Result<size_t>& result) {
    uint64_t value = 0;
    if (!result) return;
    std::memcpy(&value, buffer_.data(), *result);
    oracle_.record_read(holder_, record_index, value);
    if (value != 0) minimum_size_ = record_index * world_.parameters.record_size + sizeof value;
  };
  process_.core.read(file_, record_index * world_.parameters.record_size, buffer_, read_clock(),
                     begin_call<size_t>(fmt::format("read {}", record_index), true, handle_result));
}

void Application::write_record(size_t record_index) {
  const PendingWrite write = is_lost_ ? PendingWrite{.value = UINT64_MAX, .must_fail = true}
                                      : oracle_.begin_write(holder_, record_index);
  const bool is_stable = scheduler_.draw_percent(world_.parameters.stable_write_percent);
  buffer_.assign(world_.parameters.record_size, std::byte{});
  std::memcpy(buffer_.data(), &write.value, sizeof write.value);
  process_.core.write(file_, record_index * buffer_.size(), buffer_,
                      is_stable ? client::Stability::kStable : client::Stability::kUnstable,
                      read_clock(),
                      begin_call<void>(fmt::format("write {}, value {}, {}", record_index,
                                                   write.value, is_stable ? "stable" : "unstable"),
                                       true, [=, this](const Result<void>& result) {
                                         if (!result) return;
                                         oracle_.record_write_success(holder_, write, is_stable);
                                         minimum_size_ = (record_index + 1) * buffer_.size();
                                       }));
}

void Application::truncate_file() {
  std::vector<PendingWrite> writes;
  for (size_t index = kRecordCount; index > 0 && holder_.modes[index - 1] == Mode::kExclusive;
       --index) {
    writes.push_back(oracle_.begin_write(holder_, index - 1, true));
  }
  const size_t record_count = writes.back().record_index;
  const auto handle_result = [=, this](const Result<client::Attributes>& result) {
    if (!result) return;
    for (const PendingWrite& write : writes) oracle_.record_write_success(holder_, write, true);
  };
  process_.core.execute(read_clock(), [&](client::CoreState& core) {
    client::set_attributes(
        core, file_, {.size = record_count * world_.parameters.record_size},
        begin_call<client::Attributes>(fmt::format("truncate to {} records", record_count), true,
                                       handle_result));
  });
}

void Application::check_size() {
  const auto handle_result = [this, minimum_size = minimum_size_](const auto& result) {
    if (!result || !oracle_.is_valid(holder_) || result->size >= minimum_size) return;
    scheduler_.report_violation("data: {} sees size {} of file {}; expected at least {}",
                                holder_.name, result->size, holder_.file_index, minimum_size);
  };
  process_.core.execute(read_clock(), [&](client::CoreState& core) {
    client::get_attributes(core, file_,
                           begin_call<client::Attributes>("get size", true, handle_result));
  });
}

void Application::commit_writes() {
  process_.core.commit(
      file_, read_clock(),
      begin_call<void>("commit", true, [this, start_time = scheduler_.get_time()](auto& result) {
        if (result) oracle_.record_commit(holder_, start_time);
      }));
}

RecordRange Application::draw_range() {
  const size_t first = records_.first + scheduler_.draw_index(records_.last - records_.first + 1);
  if (scheduler_.draw_percent(60)) return {first, first};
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

client::Range Application::convert_range(RecordRange range) const {
  const uint64_t size = world_.parameters.record_size;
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

client::RequestId Application::make_request_id() {
  if (is_auditor_ || !scheduler_.draw_percent(10)) return {};
  const client::RequestId id{scheduler_.draw_bits() | 1};
  process_.host.schedule(scheduler_.draw_skewed_duration(500ms), [this, id] {
    process_.core.cancel(id, read_clock());
    process_.finish_core_call();
  });
  return id;
}

}  // namespace rangefs::simulation
