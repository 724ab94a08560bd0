#include "storage/engine/store_pipeline.h"

#include "base/check.h"

namespace rangefs {
namespace {

using namespace std::chrono_literals;

/// The apply thread polls at this interval while frames arrive, which spares commits a wake-up.
constexpr Worker::Schedule kApplySchedule{2ms, 500ms};
constexpr uint64_t kMinApplyBatchBytes = 64 << 10;
constexpr Worker::Schedule kAdmissionSchedule{500us, 1h};
constexpr Worker::Schedule kMarkSchedule{25ms, 10s};
/// Also the interval at which free space is queried.
constexpr Worker::Schedule kCheckpointSchedule{0ms, 500ms};
constexpr Worker::Schedule kMaintenanceSchedule{0ms, 500ms};
constexpr Worker::Schedule kScrubSchedule{0ms, 500ms};
constexpr auto kMaxCheckpointInterval = 30s;
constexpr auto kMaintenanceSlice = 1ms;
/// Archiving frees no space, so it takes a tenth of a core unless it falls behind.
constexpr int kArchivePauseFactor = 9;
/// From this many old versions for each current one, archiving takes turns with the apply thread.
constexpr uint64_t kMaxBacklogRatio = 2;
constexpr auto kUrgentArchivePause = 4ms;
constexpr auto kMaxArchiveTurn = 40ms;
/// Otherwise it pauses this long whenever the apply thread is behind.
constexpr auto kArchiveBackoff = 20ms;
/// With less, a burst may need the space of deleted files and snapshots.
constexpr uint64_t kMinSpareBytesToPause = uint64_t{4} << 30;
constexpr auto kPollInterval = 1ms;
/// What a step of the scrub or of the migration counts for at least.
constexpr uint64_t kMinStepBytes = 2 * kBlockSize;

Duration get_paced_duration(uint64_t byte_count, uint64_t bytes_per_second) {
  return Duration{1s} * std::max(byte_count, kMinStepBytes) /
         std::max<uint64_t>(bytes_per_second, 1);
}

}  // namespace

StorePipeline::StorePipeline(AppliedState& applied, StoreState& state, const StoreOptions& options,
                             Hooks hooks)
    : applied_(applied),
      state_(state),
      options_(options),
      hooks_(std::move(hooks)),
      log_(applied.disk, applied.header.anchor, applied.header.epochs, options,
           {.publish_operation =
                [this](const Operation& operation, LogPosition position) {
                  if (operation.changes_data()) space_.add_pending_operation(operation);
                  return state_.apply_operation(operation, position);
                },
            .on_synced =
                [this] {
                  apply_worker_.wake();
                  mark_worker_.wake();
                },
            .is_pool_overcommitted = [this] { return space_.must_writes_wait(); }}),
      space_(applied, log_, options.write_buffer_bytes),
      apply_prefetcher_(applied, log_, options.has_threads),
      applier_(applied, log_, space_, std::bind_front(&FileIndex::retire_operation, &state.files),
               options.has_threads),
      log_growth_(applied.disk, log_, options.max_log_bytes),
      eraser_(applied),
      archiver_(applied, options.archive_threshold),
      migrator_(applied, [this] { request_checkpoint(); }),
      repairer_(
          applied,
          {hooks_.on_damage, [this] { request_checkpoint(); }, [this] { return check_writable(); },
           [this] { return options_.has_threads ? wait_until_applied() : IoResult<>{}; }}),
      scrub_schedule_(applied, repairer_, options),
      read_prefetcher_(applied, hooks_.load_range, options.has_threads) {}

StorePipeline::~StorePipeline() {
  stop();
  if (checkpointer_) checkpointer_->cancel_checkpoints();
  stop_disk_workers();
}

IoResult<> StorePipeline::start() {
  RANGEFS_RETURN_IF_ERROR(log_.replay_log(applied_.header.anchor));
  const bool is_standalone = options_.role == StoreRole::kStandalone;
  // From here on the disk may get what no earlier format has. A store of format version 1 has no
  // checkpoint file yet.
  if (is_standalone || options_.has_threads) {
    RANGEFS_RETURN_IF_ERROR(applied_.counters.full_record_bytes == 0
                                ? applied_.write_checkpoint()
                                : applied_.disk.raise_format_version());
    // A standby acknowledges the replayed frames. This also allocates the mark before the disk
    // fills.
    RANGEFS_RETURN_IF_ERROR(log_.get_file().write_mark_copy(log_.get_progress().synced_offset));
  }
  checkpointer_.emplace(applied_, log_, space_, options_.has_threads);
  space_.refresh_space(/*is_between_batches=*/true);
  // The pool's files may hold blocks that were written after the checkpoint.
  if (is_standalone || options_.has_threads) discard_pool_tail(log_.get_file().get_capacity());
  while (!options_.ignores_log_corruption && space_.is_file_system_full() &&
         applied_.discard_excess_region(true)) {
    space_.refresh_space();
  }
  if (is_standalone) {
    // Positions serve as change attributes, so the epoch must be durable before one is seen.
    RANGEFS_RETURN_IF_ERROR(log_.become_standalone());
    RANGEFS_RETURN_IF_ERROR(run_tasks_until(
        [&] { return log_.get_local_durable_position() == log_.get_last_position(); }));
  }
  if (options_.has_threads) start_threads();
  return {};
}

void StorePipeline::start_threads() {
  is_running_ = true;
  checkpoint_deadline_ = BootClock::now() + kMaxCheckpointInterval;
  log_.start_threads();
  mark_worker_.start("store-mark", kMarkSchedule, [this] {
    write_log_mark();
    return false;
  });
  admission_worker_.start("store-admit", kAdmissionSchedule, [this] {
    wake_queued_writers();
    if (!write_queue_.is_idle()) admission_worker_.wake();
    return false;
  });
  apply_worker_.start("store-apply", kApplySchedule, [this] { return run_apply_step(); });
  checkpoint_worker_.start("store-checkpt", kCheckpointSchedule,
                           [this] { return run_checkpoint_step(); });
  maintenance_worker_.start("store-maintain", kMaintenanceSchedule,
                            [this] { return run_maintenance_step(); });
  scrub_worker_.start("store-scrub", kScrubSchedule, [this] { return run_scrub_step(); });
}

void StorePipeline::stop_disk_workers() {
  for (Worker* worker : {&apply_worker_, &checkpoint_worker_, &maintenance_worker_}) worker->stop();
}

void StorePipeline::stop() {
  const std::lock_guard lock{stop_mutex_};
  for (Worker* worker : {&apply_worker_, &checkpoint_worker_, &maintenance_worker_}) {
    worker->request_stop();
  }
  admission_worker_.stop();
  write_queue_.close();
  log_.stop_threads();
  read_prefetcher_.stop();
  scrub_worker_.stop();
  mark_worker_.stop();
  if (std::exchange(is_running_, false)) {
    const auto is_synced = [&] {
      const LogProgress progress = log_.get_progress();
      return progress.synced_offset == progress.end_offset;
    };
    if (!log_.get_failure() && !is_synced()) {
      // The log is full.
      stop_disk_workers();
      if (const auto flushed = run_tasks_until(is_synced); !flushed) {
        log_.report_failure(flushed.error());
      }
    }
    write_log_mark();
  }
  log_.complete_stop();
}

void StorePipeline::request_checkpoint() {
  checkpointer_->request_checkpoint();
  checkpoint_worker_.wake();
}

IoResult<> StorePipeline::check_writable() {
  space_.refresh_space();
  if (space_.get_spare_bytes() == 0)
    return make_system_error(ENOSPC, "write to", applied_.disk.get_name());
  return log_.check_running();
}

void StorePipeline::write_log_mark() {
  const uint64_t offset = log_.get_progress().synced_offset;
  if (offset == marked_offset_ || log_.get_failure()) return;
  const auto written = log_.get_file().write_mark(offset);
  if (written) marked_offset_ = offset;
  if (!written && written.error().kind != IoErrorKind::kNoSpace) {
    log_.report_failure(written.error());
  }
}

bool StorePipeline::discard_pool_tail(uint64_t max_available_bytes) {
  if (!may_have_pool_tail_ || space_.get_space_usage().available_bytes > max_available_bytes) {
    return false;
  }
  may_have_pool_tail_ = false;
  std::unique_lock lock{applied_.mutex};
  applied_.discard_excess_region(/*is_space_low=*/true);
  lock.unlock();
  space_.refresh_space();
  return true;
}

bool StorePipeline::reclaim_or_grow() {
  if (discard_pool_tail(0)) return true;
  if (log_growth_.grow_log(state_.files.get_file_count(), space_.get_unallocated_bytes())) {
    return true;
  }
  if (eraser_.erase_versions() || sweep_history()) return true;
  const std::lock_guard lock{applied_.mutex};
  return applied_.discard_excess_region(space_.is_file_system_full());
}

bool StorePipeline::sweep_history() {
  // A history is rewritten before a checkpoint frees its old blocks.
  if (space_.is_file_system_full()) {
    const std::lock_guard lock{applied_.mutex};
    if (applied_.archive.allocator.get_released_count() * kBlockSize >
        options_.write_buffer_bytes / 16) {
      request_checkpoint();
      return false;
    }
  }
  return archiver_.sweep_history(space_.get_max_rewrite_bytes());
}

bool StorePipeline::archive_versions() {
  return !space_.is_file_system_full() && archiver_.archive_versions();
}

std::optional<Duration> StorePipeline::run_archive_slice() {
  const TimePoint start_time = BootClock::now();
  if (archiver_.get_backlog_ratio() >= kMaxBacklogRatio) {
    const std::lock_guard turnstile{apply_turnstile_};
    if (!archive_versions()) return std::nullopt;
    const TimePoint now = BootClock::now();
    const Duration apply_turn = kUrgentArchivePause + (now - start_time);
    const TimePoint end_time =
        now + std::min<Duration>(apply_turn * archiver_.get_backlog_ratio() / kMaxBacklogRatio,
                                 kMaxArchiveTurn);
    while (BootClock::now() < end_time && archive_versions()) {
    }
    return kUrgentArchivePause;
  }
  if (!archive_versions()) return std::nullopt;
  const LogProgress progress = log_.get_progress();
  if (progress.synced_offset - progress.applied_offset > options_.write_buffer_bytes / 8)
    return kArchiveBackoff;
  if (archiver_.get_backlog_ratio() > 0) return Duration{};
  return kArchivePauseFactor * std::min<Duration>(BootClock::now() - start_time, kMaintenanceSlice);
}

uint64_t StorePipeline::compute_commit_headroom(const LogWriter::Lock& /*lock*/) {
  // In a group, either may be later.
  return commit_window_.compute_headroom(
      std::max(log_.get_durable_position(), log_.get_local_durable_position()));
}

bool StorePipeline::admit_write(LogWriter::Lock& lock, WriteTicket ticket, uint64_t byte_count) {
  if (ticket != kContinuationWriteTicket &&
      (!write_queue_.may_write(ticket) || compute_commit_headroom(lock) == 0)) {
    ++refused_write_count_;
    return false;
  }
  if (!lock.admit_write()) return false;
  write_queue_.end_reservation(ticket);
  commit_window_.add_write(lock.get_next_position(), byte_count);
  return true;
}

void StorePipeline::queue_write(WriteTicket& ticket, uint64_t byte_count,
                                std::function<void()> callback) {
  // Growth can wait long for erasures. At the head of the queue, it would block all overwrites.
  if (space_.refuses_growth() && space_.awaits_erasures()) {
    write_queue_.end_reservation(std::exchange(ticket, kNoWriteTicket));
  }
  write_queue_.queue_write(ticket, byte_count, std::move(callback));
  admission_worker_.wake();
}

bool StorePipeline::wake_queued_writers() {
  if (write_queue_.is_idle()) return false;
  if (!log_.check_running()) return write_queue_.wake_writers(0);
  // On a full disk, each retry fails at once.
  if (space_.is_out_of_space()) return write_queue_.wake_writers(UINT64_MAX);
  if (!LogWriter::Lock{log_}.is_writable()) return write_queue_.wake_writers(0);
  const uint64_t commit_headroom = compute_commit_headroom(LogWriter::Lock{log_});
  return write_queue_.wake_writers(std::min(commit_headroom, log_.get_write_headroom()));
}

void StorePipeline::prefetch_range(ReadPrefetcher::Read read) {
  if (options_.has_threads)
    load_.report_cold_reads(BootClock::now(), read_prefetcher_.get_read_count());
  read_prefetcher_.queue_read(std::move(read));
}

void StorePipeline::yield_to_requests() const {
  for (Duration pause; (pause = load_.get_pause(BootClock::now())) > Duration{};) {
    std::this_thread::sleep_for(pause);
  }
}

bool StorePipeline::pause_for_requests(Worker& worker) const {
  const Duration pause = load_.get_pause(BootClock::now());
  worker.sleep_for(pause);
  return pause > Duration{};
}

bool StorePipeline::prefault_write_buffer() {
  const LogProgress progress = log_.get_progress();
  // A store that is hardly written keeps little memory.
  return progress.end_offset - progress.replay_end_offset >= options_.write_buffer_bytes / 4 &&
         log_.prefault_write_buffer();
}

bool StorePipeline::are_writes_about_to_wait() {
  return log_.get_write_headroom() < options_.write_buffer_bytes / 4 * 3;
}

bool StorePipeline::run_apply_step() {
  apply_worker_.set_urgent(are_writes_about_to_wait());
  const TimePoint now = BootClock::now();
  if (load_.detect_burst(now, log_.get_progress().end_offset)) log_.report_burst(now);
  { const std::lock_guard turnstile{apply_turnstile_}; }
  const bool has_applied = apply_frames();
  if (has_applied && checkpointer_->handle_written_blocks()) checkpoint_worker_.wake();
  // It frees the blocks of large deleted files.
  if (has_applied && space_.refuses_growth()) maintenance_worker_.wake();
  // Small batches would rewrite a block, or a file's block map, for each change.
  const LogProgress progress = log_.get_progress();
  const uint64_t backlog_size = progress.synced_offset - progress.applied_offset;
  if (has_applied && backlog_size > 0) apply_worker_.wake();
  return has_applied && backlog_size >= kMinApplyBatchBytes;
}

bool StorePipeline::run_checkpoint_step() {
  checkpoint_worker_.set_urgent(are_writes_about_to_wait());
  const uint64_t checkpoint_count = applied_.counters.committed_checkpoint_count;
  if (checkpointer_->run_step()) {
    if (applied_.counters.committed_checkpoint_count == checkpoint_count) return true;
    checkpoint_deadline_ = BootClock::now() + kMaxCheckpointInterval;
    maintenance_worker_.wake();
    return true;
  }
  space_.refresh_space();
  if (BootClock::now() < checkpoint_deadline_) return false;
  checkpoint_deadline_ = BootClock::now() + kMaxCheckpointInterval;
  const LogProgress progress = log_.get_progress();
  if (progress.applied_offset > progress.checkpoint_offset ||
      applied_.counters.released_bytes > 0 || applied_.counters.has_shrunk ||
      scrubbed_bytes_ != checkpointed_scrub_bytes_) {
    checkpointed_scrub_bytes_ = scrubbed_bytes_;
    request_checkpoint();
  }
  return false;
}

bool StorePipeline::run_maintenance_step() {
  if (log_.get_failure()) return false;
  if (prefault_write_buffer()) return true;
  const bool is_urgent = archiver_.get_backlog_ratio() >= kMaxBacklogRatio ||
                         space_.get_spare_bytes() < kMinSpareBytesToPause;
  if (!is_urgent && pause_for_requests(maintenance_worker_)) {
    archive_versions();  // One step, which updates the backlog ratio.
    return true;
  }
  const TimePoint start_time = BootClock::now();
  bool has_worked = false;
  while ((!has_worked || BootClock::now() < start_time + kMaintenanceSlice) && reclaim_or_grow()) {
    has_worked = true;
  }
  const TimePoint archive_time = BootClock::now();
  const std::optional<Duration> archive_pause = run_archive_slice();
  if (has_worked || archive_pause) {
    space_.refresh_space();
    if (checkpointer_->handle_written_blocks()) checkpoint_worker_.wake();
    // The apply thread needs the state's mutex too.
    maintenance_worker_.sleep_for(has_worked ? archive_time - start_time : *archive_pause);
    return true;
  }
  const auto byte_count = migrator_.migrate_data(space_.get_spare_bytes());
  if (!byte_count) return false;
  if (*byte_count == 0) return true;
  applied_.disk.write_back_blocks([this](double) { return !checkpointer_->is_cancelled(); });
  if (const auto written = applied_.disk.check_write_back(); !written)
    log_.report_failure(written.error());
  space_.refresh_space();
  maintenance_worker_.sleep_for(
      start_time + get_paced_duration(*byte_count, options_.migration_bytes_per_second) -
      BootClock::now());
  return true;
}

bool StorePipeline::run_scrub_step() {
  if (pause_for_requests(scrub_worker_)) return true;
  const TimePoint start_time = BootClock::now();
  const auto byte_count = scrub_schedule_.run_step(start_time, hooks_.get_time_seconds());
  if (!byte_count) return false;
  scrubbed_bytes_ += *byte_count;
  // Known damage is verified again even if the scrub is off.
  const uint64_t bytes_per_second = options_.scrub_bytes_per_second > 0
                                        ? options_.scrub_bytes_per_second
                                        : StoreOptions{}.scrub_bytes_per_second;
  scrub_worker_.sleep_for(start_time + get_paced_duration(*byte_count, bytes_per_second) -
                          BootClock::now());
  return true;
}

IoResult<> StorePipeline::scrub_data(absl::FunctionRef<void(uint64_t byte_count)> on_progress) {
  RANGEFS_RETURN_IF_ERROR(wait_until_applied());
  scrub_all_files(applied_, repairer_, [&](uint64_t byte_count) {
    scrubbed_bytes_ += byte_count;
    on_progress(byte_count);
  });
  return {};
}

bool StorePipeline::run_task(StoreTask task) {
  RANGEFS_CHECK(!options_.has_threads);
  if (!log_.check_running()) return false;
  switch (task) {
    case StoreTask::kWriteLog:
      return log_.write_frame();
    case StoreTask::kSyncLog:
      return log_.sync_frame();
    case StoreTask::kCallbacks:
      return log_.run_callbacks() || wake_queued_writers();
    case StoreTask::kPrefetch:
      return read_prefetcher_.run_task();
    case StoreTask::kApply:
      write_log_mark();
      return apply_frames();
    case StoreTask::kCheckpoint:
      space_.refresh_space();
      return checkpointer_->run_checkpoint() || checkpointer_->run_compaction() ||
             reclaim_or_grow() || archive_versions() ||
             migrator_.migrate_data(space_.get_spare_bytes()) ||
             scrub_schedule_.check_suspected_damage();
  }
  return false;
}

IoResult<> StorePipeline::run_tasks_until(absl::FunctionRef<bool()> is_done) {
  while (!is_done()) {
    if (auto failure = log_.get_failure()) return tl::make_unexpected(std::move(*failure));
    if (!log_.sync_frame() && !log_.write_frame() && !apply_frames() &&
        !checkpointer_->run_checkpoint()) {
      return make_io_error(IoErrorKind::kNoSpace,
                           "cannot write to {}: no disk space or file descriptor is available",
                           applied_.disk.get_name());
    }
  }
  return {};
}

IoResult<> StorePipeline::wait_until(absl::FunctionRef<bool()> is_done) {
  if (!options_.has_threads) return run_tasks_until(is_done);
  checkpoint_worker_.wake();
  while (!is_done()) {
    RANGEFS_RETURN_IF_ERROR(log_.check_running());
    if (space_.is_stalled()) return make_system_error(ENOSPC, "write to", applied_.disk.get_name());
    std::this_thread::sleep_for(kPollInterval);
  }
  return {};
}

IoResult<> StorePipeline::write_checkpoint() {
  const Checkpointer::Request request = checkpointer_->force_checkpoint();
  return wait_until([&] { return checkpointer_->is_complete(request); });
}

IoResult<> StorePipeline::wait_until_applied() {
  const LogPosition position = log_.get_last_position();
  LogWriter::Lock{log_}.request_sync();
  return wait_until([&] { return log_.get_progress().applied_position >= position; });
}

StoreStatistics StorePipeline::get_statistics() {
  StoreStatistics statistics = log_.get_statistics();
  statistics.blocked_write_count += refused_write_count_;
  statistics.pool_used_bytes = applied_.counters.used_bytes;
  statistics.pool_free_bytes = applied_.counters.free_bytes;
  statistics.unmigrated_bytes = migrator_.get_remaining_bytes();
  statistics.scrubbed_bytes = scrubbed_bytes_;
  statistics.repaired_bytes = repairer_.get_repaired_bytes();
  statistics.failed_repair_count = repairer_.get_failed_repair_count();
  statistics.pending_read_nanoseconds = applied_.disk.get_pending_read_duration().count();
  statistics.damaged_file_count = applied_.damage.list_confirmed_entries().size();
  return statistics;
}

}  // namespace rangefs
