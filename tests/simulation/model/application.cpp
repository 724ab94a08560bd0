#include "simulation/model/application.h"

#include "wire/status.h"

namespace rangefs::simulation {
namespace {

using client::ClientCore;
using client::ErrorCode;
using client::Result;

/// A holder that is heard this soon after a recall may still count as silent.
constexpr Duration kSilenceMargin = 100ms;
constexpr Duration kTimerResolution = 100ms;
constexpr Duration kParkTimeout = 1s;
constexpr Duration kMaxTransactionThinkTime = 150ms;
constexpr Duration kMaxVisitorPause = 3s;

}  // namespace

Application::Application(ProcessContext& process, ApplicationHolders holders,
                         ApplicationOptions options)
    : process_(process),
      world_(process.world),
      parameters_(world_.parameters),
      scheduler_(world_.scheduler),
      oracle_(world_.oracle),
      role_(options.role),
      owner_{.id = options.owner_id},
      records_(options.records),
      lock_file_{holders.lock_file},
      data_file_{holders.data_file} {
  schedule_step();
}

Application::~Application() {
  oracle_.record_close(lock_file_.holder);
  oracle_.record_close(data_file_.holder);
}

std::string Application::describe_pending_work() const {
  if (is_finished_ && unawaited_call_count_ == 0) return {};
  return fmt::format("{} in file {}: {}", holder_.name, holder_.file_index,
                     pending_call_.empty() ? "still running" : pending_call_);
}

void Application::begin_shutdown() {
  for (const OpenFile* file : {&lock_file_, &data_file_}) oracle_.record_close(file->holder);
}

void Application::finish_shutdown(bool is_complete) {
  if (!pending_call_.empty() || unawaited_call_count_ > 0) {
    scheduler_.report_violation("liveness: the shutdown left a call of {} pending", holder_.name);
  }
  for (const OpenFile* file : {&lock_file_, &data_file_}) {
    if (is_complete && file->reference && !ClientCore::is_lost(*file->reference)) {
      oracle_.record_commit(file->holder, oracle_.advance_step());
    }
  }
}

void Application::observe_files() {
  if (process_.is_shutting_down) return;
  observe_file(lock_file_);
  observe_file(data_file_);
}

void Application::observe_file(OpenFile& file) {
  if (!file.reference || file.is_lost) return;
  file.is_lost = ClientCore::is_lost(*file.reference);
  if (!file.is_lost) {
    return oracle_.record_deadline(
        file.holder,
        process_.host.convert_to_true_time(ClientCore::get_lease_deadline(*file.reference)));
  }
  scheduler_.trace("{} loses file {}", file.holder.name, file.holder.file_index);
  if (&file == &lock_file_) is_data_file_fenced_ = has_locks() && data_file_.reference;
  oracle_.record_loss(file.holder);
}

bool Application::is_lock_expiring() const {
  return has_locks() && holder_.successor.empty() &&
         holder_.deadline < scheduler_.get_time() + Duration{parameters_.lease} / 4;
}

void Application::schedule_step() {
  const bool is_random = role_ == Role::kRandom || role_ == Role::kAuditor;
  Duration delay = scheduler_.draw_skewed_duration(is_random ? parameters_.max_think_time
                                                             : kMaxTransactionThinkTime);
  if (world_.is_stopping) {
    // Only the short delay.
  } else if (scan_index_) {
    delay = scheduler_.draw_skewed_duration(kMaxTransactionThinkTime);
  } else if (scheduler_.draw_index(is_random ? 100 : 500) == 0 ||
             (is_lock_expiring() && scheduler_.draw_percent(50))) {
    delay = scheduler_.draw_duration({}, parameters_.lease);
  } else if (role_ == Role::kVisitor && !has_locks() &&
             !(is_brief_visitor() && lock_file_.reference)) {
    delay = scheduler_.draw_duration({}, kMaxVisitorPause);
  }
  process_.schedule_step(delay,
                         [this] { role_ == Role::kAuditor ? run_audit_step() : run_step(); });
}

void Application::run_step() {
  if (!lock_file_.reference) {
    if (data_file_.reference) return close_file(data_file_);
    is_finished_ = world_.is_stopping;
    if (is_finished_) return;
    // Each client prefers one ledger, so that delegations last.
    const size_t ledger_count = parameters_.ledger_count;
    return open_ledger(role_ == Role::kBusy || scheduler_.draw_percent(70)
                           ? holder_.client_index % ledger_count
                           : scheduler_.draw_index(ledger_count));
  }
  OpenFile& record_file = get_record_file();
  if (record_file.reference && !holder_.successor.empty() && may_write() &&
      scheduler_.draw_percent(60)) {
    return has_locks() && scheduler_.draw_percent(50) ? unlock_all() : write_record(0);
  }
  if (must_fail(record_file) && may_write() && scheduler_.draw_percent(30)) return write_record(0);
  const size_t close_permille = parameters_.close_percent * (role_ == Role::kRandom ? 10 : 1);
  const bool must_close = world_.is_stopping || lock_file_.is_lost;
  const bool ends_visit = is_brief_visitor() && !has_locks() && scheduler_.draw_percent(60);
  if (must_close || ends_visit || scheduler_.draw_index(1000) < close_permille) {
    if (data_file_.reference && scheduler_.draw_percent(50)) return close_file(data_file_);
    return has_locks() && owner_.id != 0 ? unlock_all() : close_file(lock_file_);
  }
  // A data file that is open only around a transaction is usually delegated to the lock's holder.
  if (has_data_file() && parameters_.opens_data_files_briefly && !has_locks() && !scan_index_) {
    return record_file.reference ? close_file(record_file) : lock_random_range(draw_range(), 90);
  }
  if (!record_file.reference) return open_data_file();
  if (record_file.is_lost) return close_file(record_file);
  if (parameters_.features[kScans] && !scan_index_ && may_read() && !has_locks() &&
      scheduler_.draw_percent(role_ == Role::kBusy ? 1 : 40)) {
    scan_index_ = records_.first;
  }
  if (scan_index_) return run_scan_step();
  if (parameters_.features[kUnlockedAccess]) {
    if (scheduler_.draw_percent(role_ == Role::kBusy ? 5 : 20)) return access_unlocked_record();
  } else if (minimum_size_ != 0 && !has_data_file() && scheduler_.draw_percent(20)) {
    return check_size();
  }
  role_ == Role::kRandom || scheduler_.draw_percent(8) ? run_random_step() : run_transaction_step();
}

void Application::run_random_step() {
  if (holder_.modes.back() == Mode::kExclusive && scheduler_.draw_percent(5)) {
    return truncate_file();
  }
  const auto writable_index = draw_locked_record(Mode::kExclusive);
  if (writable_index && scheduler_.draw_percent(parameters_.extra_write_percent)) {
    return write_record(*writable_index);
  }
  const size_t choice = scheduler_.draw_index(100);
  if (const auto index = draw_locked_record(Mode::kShared); index && may_read() && choice < 25) {
    return read_record(*index);
  }
  if (writable_index && choice < 30 && !has_data_file()) return write_and_unlock(*writable_index);
  if (writable_index && choice < 50) return write_record(*writable_index);
  if (has_locks() && choice < 65) return unlock_range(draw_range());
  if (has_locks() && choice < 78) return unlock_all();
  if (choice >= 97) return test_lock();
  if (choice >= 95) return commit_writes();
  lock_random_range(draw_range(), 70);
}

void Application::run_transaction_step() {
  const auto index = draw_locked_record(Mode::kShared);
  if (!index) return lock_random_range(draw_range(90), 75);
  if (!std::exchange(unread_records_, {}).empty() && may_read()) return read_record(*index);
  const size_t write_percent = role_ == Role::kVisitor ? 55 : 20;
  if (holder_.modes[*index] == Mode::kExclusive && scheduler_.draw_percent(write_percent)) {
    return has_data_file() || scheduler_.draw_percent(60) ? write_record(*index)
                                                          : write_and_unlock(*index);
  }
  unlock_range({*index, *index});
}

void Application::run_scan_step() {
  const auto index = draw_locked_record(Mode::kShared);
  if (const auto unread = std::exchange(unread_records_, {}); index && !unread.empty()) {
    if (last_grantor_ == client::Grantor::kLocal && oracle_.is_shared(holder_)) {
      scheduler_.count_event("local_grants_to_scans");
    }
    return read_record(unread.front());
  }
  // Some locks stay held while the scan goes on.
  if (index && scheduler_.draw_percent(75)) return unlock_range({*index, *index});
  const size_t next_index = (*scan_index_)++;
  if (next_index == records_.last) scan_index_.reset();
  lock_random_range({next_index, next_index}, 0);
}

void Application::run_audit_step() {
  if (!lock_file_.reference) {
    if (data_file_.reference) return close_file(data_file_);
    is_finished_ = audited_file_count_ == parameters_.ledger_count;
    if (!is_finished_) open_ledger(audited_file_count_);
  } else if (!get_record_file().reference) {
    open_data_file();
  } else if (!has_locks()) {
    lock_range({}, Mode::kExclusive, client::kWaitForever);
  } else if (!unread_records_.empty()) {
    read_record(unread_records_.back());
    unread_records_.pop_back();
  } else if (last_grantor_ == client::Grantor::kServer) {
    process_.schedule_step(200ms, [this] { unlock_all(); });
  } else {
    ++audited_file_count_;
    close_file(lock_file_);
  }
}

bool Application::must_fail(const OpenFile& file) const {
  if (!file.reference) return false;
  if (&file == &data_file_) return file.is_lost || is_data_file_fenced_;
  return file.is_lost || !holder_.successor.empty();
}

void Application::check_result(const OpenFile& file, const client::Error* error, bool is_fenced,
                               Time start_time) {
  const std::string& name = file.holder.name;
  if (scheduler_.is_tracing()) {
    scheduler_.trace("{} returns from {}: {}", name, pending_call_,
                     error == nullptr ? "success" : client::format_error(*error));
  }
  if (pending_call_.empty()) scheduler_.report_violation("{}: a callback ran twice", name);
  observe_files();
  if (error != nullptr) return check_error(*error, start_time);
  // Until the client knows of the loss, these two succeed without a message if they have nothing
  // to do. A commit that was waiting for the server must report the loss.
  const bool is_commit = pending_call_ == "commit";
  const bool may_be_empty = !file.is_lost && (is_commit || pending_call_.starts_with("unlock"));
  if ((is_fenced && !may_be_empty) || (is_commit && file.is_lost)) {
    scheduler_.report_violation("fencing: {} succeeded in {} with revoked state", name,
                                pending_call_);
  }
}

void Application::check_error(const client::Error& error, Time start_time) {
  const nfs::Status status{error.nfs_status};
  const bool is_refused_open = pending_call_.starts_with("open") && role_ != Role::kAuditor &&
                               ((status == nfs::Status::kAccess && parameters_.features[kUsers]) ||
                                (status == nfs::Status::kNoEnt && parameters_.has_administrator()));
  if (is_refused_open) {
    scheduler_.count_event("refused_opens");
  } else if (status == nfs::Status::kIo) {
    scheduler_.count_event("overdue_recall_errors");
  } else if (process_.is_expected_error(error, start_time)) {
    if (status == nfs::Status::kRoFs) scheduler_.count_event("read_only_errors");
  } else if (error.code == ErrorCode::kFileSystem || error.code == ErrorCode::kBadFile ||
             error.code == ErrorCode::kShutDown) {
    scheduler_.report_violation("error: {} failed in {}: {} (status {})", holder_.name,
                                pending_call_, client::format_error(error), error.nfs_status);
  }
}

void Application::check_wait(Time start_time) {
  start_time = std::max(start_time, world_.get_fault_end(holder_.client_index));
  const Duration wait = scheduler_.get_time() - start_time;
  // The call's other steps are a few round trips and syncs.
  const Duration tolerance =
      kSilenceMargin + 2 * kTimerResolution + 8 * parameters_.max_latency +
      4 * parameters_.max_disk_latency +
      (parameters_.late_call_percent > 0 ? 2 * kMaxMessageDelay : Duration{});
  // A silent holder's lease runs from the last reply that the server owed it.
  Time lease_start_time = start_time;
  for (const Time time : world_.late_renewal_times) {
    if (time > start_time && time <= start_time + kParkTimeout + tolerance) lease_start_time = time;
  }
  if (wait > parameters_.lease / 2) scheduler_.count_event("waits_for_silent_holders");
  if (scheduler_.get_time() > lease_start_time + parameters_.lease + tolerance) {
    scheduler_.report_violation("wait: {} waited {} in {}, with a lease of {}", holder_.name, wait,
                                pending_call_, parameters_.lease);
  }
}

void Application::open_ledger(size_t file_index) {
  using client::Access;
  scan_index_.reset();
  access_ = role_ == Role::kReader ? Access::kRead : Access::kReadWrite;
  client::OpenOptions options;
  std::optional<RecordRange> first_lock;
  if (role_ == Role::kAuditor) return open_file(lock_file_, file_index, options, first_lock);

  if (role_ != Role::kBusy && role_ != Role::kReader && scheduler_.draw_percent(20)) {
    access_ = scheduler_.draw_choice({Access::kRead, Access::kRead, Access::kWrite});
  }
  if (parameters_.features[kUsers]) {
    const auto user_index = static_cast<uint32_t>(scheduler_.draw_index(kUserCount));
    caller_ = {.uid = kFirstUserId + user_index, .gid = kFirstGroupId + user_index % kGroupCount};
  }
  options.want_delegation = scheduler_.draw_percent(role_ == Role::kBusy ? 100 : 90);
  options.truncate = parameters_.features[kTruncatingOpens] && may_write() &&
                     parameters_.files[file_index].data_file_index == file_index &&
                     records_.last - records_.first + 1 == kRecordCount &&
                     scheduler_.draw_percent(20);
  const bool must_lock = options.truncate && !parameters_.features[kUnlockedAccess];
  if (must_lock || (may_write() && scheduler_.draw_percent(is_brief_visitor() ? 80 : 25))) {
    first_lock = options.truncate ? RecordRange{} : draw_range();
    options.first_lock = make_request(*first_lock, Mode::kExclusive, draw_timeout());
  }
  if (scheduler_.draw_percent(options.truncate ? 50 : 15)) options.timeout = 1ms + draw_timeout();
  open_file(lock_file_, file_index, options, first_lock);
}

void Application::open_data_file() {
  is_data_file_fenced_ = false;
  open_file(data_file_, parameters_.files[holder_.file_index].data_file_index, {}, std::nullopt);
}

void Application::open_file(OpenFile& file, size_t file_index, client::OpenOptions options,
                            std::optional<RecordRange> first_lock) {
  oracle_.record_open(file.holder, file_index);
  file.is_lost = false;
  options.access = access_;
  options.caller = caller_;
  options.mode = 0644;
  if (!parameters_.has_administrator()) options.creation = client::Creation::kCreateIfMissing;
  const auto end_truncation = begin_truncation(options.truncate ? 0 : kRecordCount);
  process_.status.lock_call_count += first_lock.has_value();
  const auto read_size = std::make_shared<size_t>();
  if (first_lock && !options.truncate && may_read() && !has_data_file()) {
    buffer_.assign(parameters_.record_size, {});
    options.first_read = {buffer_, read_size.get()};
  }
  const auto handle_result = [=, this, &file, call_step = oracle_.advance_step()](
                                 const Result<client::OpenReference>& result) {
    process_.status.lock_call_count -= first_lock.has_value();
    end_truncation(get_outcome(result, true));
    if (!result) return;
    file.reference = *result;
    observe_file(file);
    if (first_lock && !file.is_lost) oracle_.record_grant(holder_, *first_lock, Mode::kExclusive);
    if (options.first_read) record_read(first_lock->first, call_step, *read_size);
  };
  std::string description = fmt::format("open file {}, access {}, user {}", file_index,
                                        fmt::underlying(access_), caller_ ? caller_->uid : 0);
  if (options.truncate) {
    scheduler_.count_event("truncating_opens");
    description += ", truncate";
  }
  if (first_lock) description += fmt::format(", lock {}-{}", first_lock->first, first_lock->last);
  const client::RequestId id = make_request_id(file);
  get_core(file).open(
      id, {.components = {make_file_name(file_index)}}, options, read_clock(),
      begin_call<client::OpenReference>(
          file, std::move(description),
          !first_lock || options.first_lock->timeout == client::kNoWait, handle_result));
}

void Application::close_file(OpenFile& file) {
  oracle_.record_close(file.holder);
  const client::OpenReference reference = std::exchange(file.reference, nullptr);
  get_core(file).close(reference, read_clock(),
                       begin_call<void>(file, "close", false,
                                        [this, &file, step = oracle_.advance_step()](auto& result) {
                                          if (result) oracle_.record_commit(file.holder, step);
                                        }));
}

}  // namespace rangefs::simulation
