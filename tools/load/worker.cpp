#include "load/worker.h"

#include <fmt/format.h>
#include <sched.h>
#include <sys/prctl.h>

#include <list>

#include "base/scheduling.h"
#include "load/record.h"
#include "load/relay.h"

namespace rangefs::load {
namespace {

constexpr std::array kRoleNames = {"desktop",    "clerk",   "bystander",
                                   "throughput", "auditor", "populator"};
constexpr uint64_t kMaxPrintedErrorCount = 20;

using RecordArray = std::array<uint64_t, RecordWords::extent>;

RecordLocation locate_record(const Plan& plan, const history::Hold& hold) {
  const uint32_t record = hold.offset / kRecordSize;
  return {hold.file, record, plan.is_populated(hold.file, record)};
}

history::Timestamp get_timestamp(TimePoint time) { return time.time_since_epoch().count(); }

bool is_silenced_past_lease(const Plan& plan, const Process& process) {
  // The lease counts from the last renewal, which can precede the pause by up to half a lease.
  return process.role == Role::kDesktop &&
         2 * plan.get_pause(plan.get_holder(process.index)).length >=
             std::chrono::seconds{plan.get_workload().server.lease_seconds};
}

history::Header make_header(history::Header header, uint32_t owner, bool may_lose_locks) {
  header.owner = owner;
  header.may_lose_locks = may_lose_locks;
  return header;
}

}  // namespace

std::unique_ptr<Ledger> connect_ledger(const RunContext& context, Interface interface,
                                       bool connects_to_all_groups) {
  if (interface == Interface::kMount) return open_posix_ledger(context.mount_directory);
  if (interface == Interface::kWire) {
    return connect_wire_ledger(context.client_options.addresses.front(),
                               context.plan.get_workload().throughput.polls_for_replies);
  }
  client::ClientOptions options = context.client_options;
  options.connects_to_all_groups = connects_to_all_groups;
  return connect_library_ledger(std::move(options));
}

Worker::Worker(const RunContext& context, const Process& process, std::unique_ptr<Ledger> ledger)
    : context_(context),
      process_(process),
      owner_((static_cast<uint32_t>(process.role) + 1) * 10'000'000 + process.index),
      may_lose_locks_(context.history_header.may_lose_locks ||
                      is_silenced_past_lease(context.plan, process)),
      ledger_(std::move(ledger)),
      history_(context.history_directory / fmt::format("{}-{}{}",
                                                       kRoleNames[static_cast<int>(process.role)],
                                                       process.index, history::kFileExtension),
               make_header(context.history_header, owner_, may_lose_locks_)) {}

void Worker::wait_for_start() {
  get_shared().prefault_samples();
  prefault_heap(process_.role == Role::kClerk ? 512 << 10 : 128 << 10);
  ++get_shared().get_totals().ready_count;
  context_.start_gate.wait_until_open();
  start_time_ = get_shared().get_totals().start_time;
}

void Worker::wait_for_exit() {
  sleep_until(start_time_ + get_plan().get_workload().duration);
  const client::Statistics statistics = ledger_->get_statistics();
  for (const auto& [counter, count] :
       {std::pair{Counter::kMessages, statistics.message_count},
        {Counter::kLockMessages, statistics.lock_message_count},
        {Counter::kDelegations, statistics.delegation_count},
        {Counter::kRecalls, statistics.recall_count},
        {Counter::kRecallRaces, statistics.recall_race_count},
        {Counter::kRangeGrants, statistics.range_grant_count},
        {Counter::kRangeRecalls, statistics.range_recall_count},
        {Counter::kRangeRaces, statistics.range_race_count},
        {Counter::kTransferredLocks, statistics.transferred_lock_count},
        {Counter::kRecoveries, statistics.recovery_count},
        {Counter::kReclaimedLocks, statistics.reclaimed_lock_count},
        {Counter::kLostLocks, statistics.lost_lock_count}}) {
    get_shared().add_count(counter, count);
  }
  for (const UpdatedRecord record : updated_records_) get_shared().add_updated_record(record);
  ++get_shared().get_totals().finished_count;
  context_.exit_gate.wait_until_open();
}

void Worker::finish_history() {
  if (const auto result = history_.finish(); !result) throw std::runtime_error(result.error());
}

Duration Worker::wait_for_arrival(Duration time) const {
  if (const Duration now = get_time(); now >= time) return now;
  sleep_until(start_time_ + time);
  const Duration now = get_time();
  if (process_.role != Role::kDesktop) add_sample(Metric::kWakeLag, time, now);
  return now;
}

void Worker::add_unstarted_samples(Metric metric, Duration scheduled_at, Duration now,
                                   uint32_t count) const {
  get_shared().add_samples(metric, scheduled_at, Duration::max(), now - scheduled_at, count);
  get_shared().add_count(Counter::kUnstartedOperations, count);
}

WorkFile Worker::create_file(uint32_t number, bool want_delegation) {
  const std::string path = get_plan().get_path(number);
  auto opened = ledger_->open_file(path, {.create = true, .want_delegation = want_delegation});
  if (!opened) {
    throw std::runtime_error(fmt::format("cannot create {}: {}", path, opened.error().message));
  }
  return {number, std::move(opened->file)};
}

bool Worker::open_file(WorkFile& file, bool want_delegation) {
  auto opened =
      ledger_->open_file(get_plan().get_path(file.number), {.want_delegation = want_delegation});
  if (opened) {
    file.handle = std::move(opened->file);
  } else {
    report_failure(file.number, opened.error());
  }
  return opened.has_value();
}

void Worker::close_file(WorkFile& file) {
  if (!file.handle) return;
  if (const auto result = file.handle->close(); !result) {
    report_failure(file.number, result.error());
  }
  file.handle.reset();
}

Outcome<history::Grantor> Worker::open_and_lock(WorkFile& file, const OpenRequest& request) {
  return ledger_->open_file(get_plan().get_path(file.number), request)
      .map([&](OpenedFile&& opened) {
        file.handle = std::move(opened.file);
        return opened.grantor;
      });
}

std::optional<history::Hold> Worker::acquire_lock(WorkFile& file, const RecordLock& lock,
                                                  bool want_delegation) {
  return begin_hold(
      file, lock,
      file.handle ? file.handle->lock_record(lock)
                  : open_and_lock(file, {.want_delegation = want_delegation, .first_lock = lock}));
}

std::optional<history::Hold> Worker::begin_hold(WorkFile& file, const RecordLock& lock,
                                                const Outcome<history::Grantor>& grantor) {
  if (!grantor) {
    if (grantor.error().kind == Failure::Kind::kDenied && !lock.is_blocking) {
      get_shared().add_count(Counter::kDeniedProbes);
    } else {
      report_failure(file.number, grantor.error());
    }
    // A desktop keeps a lost file, whose long-held locks it has yet to record.
    if (grantor.error().kind == Failure::Kind::kLockLost && process_.role != Role::kDesktop) {
      file.handle.reset();
    }
    return {};
  }
  const history::Hold hold{.offset = lock.record * kRecordSize,
                           .length = kRecordSize,
                           .acquired_at = get_timestamp(BootClock::now()),
                           .file = file.number,
                           .is_exclusive = lock.is_exclusive,
                           .grantor = *grantor};
  if (*grantor != history::Grantor::kClient) {
    get_shared().mark_activity(kServerGrantActivity, get_grant_time(hold));
  }
  return hold;
}

std::optional<history::Hold> Worker::lock_and_read(WorkFile& file, const RecordLock& lock) {
  RecordArray words{};
  const RecordBuffer buffer = std::as_writable_bytes(std::span{words});
  const auto request_lock = [&] {
    if (!file.handle) return open_and_lock(file, {.first_lock = lock, .first_record = buffer});
    CombinedCalls* calls = file.handle->get_combined_calls();
    return calls != nullptr ? calls->lock_and_read(lock, buffer) : file.handle->lock_record(lock);
  };
  std::optional<history::Hold> hold = begin_hold(file, lock, request_lock());
  if (!hold) return {};
  if (file.handle->get_combined_calls() != nullptr) {
    hold->has_read = true;
    hold->read_version = decode_record(locate_record(get_plan(), *hold), context_.run_id, words);
    return hold;
  }
  Outcome<void> result = read_record(*file.handle, *hold);
  if (result) return hold;
  end_hold(file, *hold, std::move(result));
  return {};
}

Outcome<void> Worker::read_record(LedgerFile& file, history::Hold& hold) const {
  const RecordLocation location = locate_record(get_plan(), hold);
  RecordArray words{};
  return file.read_record(location.record, std::as_writable_bytes(std::span{words})).map([&] {
    hold.has_read = true;
    hold.read_version = decode_record(location, context_.run_id, words);
  });
}

Outcome<void> Worker::update_record(LedgerFile& file, CombinedCalls* combined_calls,
                                    history::Hold& hold) {
  if (hold.read_version.number == history::kCorruptVersion) return {};
  const RecordLocation location = locate_record(get_plan(), hold);
  RecordArray words;
  encode_record(location, {hold.read_version.number + 1, owner_}, context_.run_id, words);
  const Duration started_at = get_time();
  const auto data = std::as_bytes(std::span{words});
  const history::Timestamp held_at = get_timestamp(BootClock::now());
  auto result = combined_calls != nullptr ? combined_calls->write_and_unlock(location.record, data)
                                          : file.write_records(location.record, data);
  if (combined_calls != nullptr) hold.released_at = held_at;
  hold.write = result ? history::WriteOutcome::kAcknowledged : history::WriteOutcome::kUnknown;
  if (result) {
    const Duration now = get_time();
    const bool is_desktop = process_.role == Role::kDesktop;
    if (!is_desktop || get_plan().get_holder(process_.index) == Holder::kResponsive) {
      add_sample(Metric::kWrite, started_at, now);
      if (is_desktop) add_sample(Metric::kDesktopWrite, started_at, now);
    }
    get_shared().mark_activity(kWriteActivity, now);
    const std::lock_guard guard(history_mutex_);
    updated_records_.push_back({hold.file, location.record});
  }
  return result;
}

void Worker::complete_hold(WorkFile& file, history::Hold hold, Access access) {
  Outcome<void> result;
  if (access != Access::kNone && !hold.has_read) result = read_record(*file.handle, hold);
  if (access == Access::kUpdate && result) {
    result = update_record(*file.handle, file.handle->get_combined_calls(), hold);
  }
  end_hold(file, hold, std::move(result));
}

void Worker::end_hold(WorkFile& file, history::Hold hold, Outcome<void> result) {
  const bool is_unlocked = hold.released_at != 0 && result;
  if (hold.released_at == 0) hold.released_at = get_timestamp(BootClock::now());
  const std::optional<TimePoint> lease_deadline = file.handle->get_lease_deadline();
  if (!is_unlocked) {
    Outcome<void> unlocked = file.handle->unlock_record(hold.offset / kRecordSize);
    if (result) result = std::move(unlocked);
  }
  if (!result) {
    report_failure(file.number, result.error());
    hold.is_lost = result.error().kind == Failure::Kind::kLockLost;
  }

  // The client makes no change while a file with a lost lock is open.
  if (hold.is_lost && process_.role != Role::kDesktop) file.handle.reset();

  // The owner may rely on a lock only until its lease deadline.
  if (lease_deadline) {
    hold.released_at = std::min(hold.released_at, get_timestamp(*lease_deadline));
  } else if (hold.is_lost && hold.write != history::WriteOutcome::kAcknowledged) {
    hold.released_at = 0;
  }
  // The owner never could rely on this lock: it is recorded as a hold before all others.
  if (hold.released_at < hold.acquired_at) hold.acquired_at = hold.released_at = 0;
  const std::lock_guard guard(history_mutex_);
  history_.append_hold(hold);
}

void Worker::probe_held_lock(WorkFile& file, uint32_t lock_index) {
  const RecordLock lock{.record = get_plan().get_held_record(lock_index), .is_blocking = false};
  if (const auto hold = acquire_lock(file, lock)) complete_hold(file, *hold, Access::kNone);
}

void Worker::report_failure(uint32_t file, const Failure& failure) const {
  if (failure.kind == Failure::Kind::kLockLost && may_lose_locks_) return;
  if (get_shared().add_count(Counter::kErrors) < kMaxPrintedErrorCount) {
    fmt::print(stderr, "error: {} {} on {}: {}\n", kRoleNames[static_cast<int>(process_.role)],
               process_.index, get_plan().get_path(file), failure.message);
  }
}

void run_process(RunContext& context, const Process& process) {
  context.start_gate.enter_child();
  context.exit_gate.enter_child();
  use_one_malloc_arena();
  const char* role_name = kRoleNames[static_cast<int>(process.role)];
  prctl(PR_SET_NAME, process.role == Role::kClerk && process.interface == Interface::kMount
                         ? "batch-job"
                         : role_name);
  context.client_options.name = fmt::format("{}-{}", role_name, process.index);
  context.client_options.cache_size = size_t{context.plan.get_workload().cache_mib} << 20;
  context.client_options.on_event = [&shared = context.shared](const client::Event& event) {
    if (event.type != client::EventType::kRecovered) return;
    shared.mark_activity(kRecoveryActivity,
                         BootClock::now() - shared.get_totals().start_time.load());
  };
  // Desktops keep the default 50 us, which lets the kernel combine their timer interrupts.
  if (process.role != Role::kDesktop) prctl(PR_SET_TIMERSLACK, 1);
  // Each such client stands for a machine of its own, where no other client would delay a wake-up.
  // Batch jobs really share their cores, with the mount too.
  if (process.interface != Interface::kMount && sched_getscheduler(0) == SCHED_OTHER) {
    request_short_time_slice();
  }

  std::list<Relay> relays;
  if (process.role == Role::kDesktop &&
      context.plan.get_holder(process.index) == Holder::kNonReading) {
    const auto is_reading = [&context] {
      const TimePoint start_time = context.shared.get_totals().start_time;
      const Duration elapsed = BootClock::now() - start_time - context.plan.get_fault_start();
      return start_time == TimePoint{} || elapsed < Duration{} ||
             elapsed > context.plan.get_workload().desktops.pause;
    };
    if (auto& tls = context.client_options.tls) {
      const auto server = parse_endpoint(context.client_options.addresses.front());
      if (server) tls->server_name = server->host;
    }
    for (std::string& address : context.client_options.addresses) {
      address = relays.emplace_back(address, is_reading).get_address();
    }
  }

  const bool connects_to_all_groups =
      process.role == Role::kClerk && context.plan.get_workload().close.connects_to_all_groups;
  Worker worker(context, process,
                connect_ledger(context, process.interface, connects_to_all_groups));
  constexpr std::array kRoleFunctions = {run_desktop,    run_clerk,   run_bystander,
                                         run_throughput, run_auditor, run_populator};
  kRoleFunctions[static_cast<int>(process.role)](worker);
  worker.finish_history();
}

}  // namespace rangefs::load
