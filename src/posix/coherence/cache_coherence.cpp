#include "posix/coherence/cache_coherence.h"

#include "posix/coherence/locked_page_check.h"

namespace rangefs::posix {
namespace {

/// A replica group that has not answered for this long delays only the locks of its files' readers.
constexpr client::Timeout kListTimeout = std::chrono::seconds{1};
/// The server's limit on a writer's wait for the acknowledgement of a round.
constexpr Duration kWriterTimeout = std::chrono::seconds{1};
constexpr Duration kHeartbeatInterval = std::chrono::milliseconds{250};
/// From the sending of the last answered heartbeat. The pages are gone before kWriterTimeout.
constexpr Duration kPageLeaseDuration = std::chrono::milliseconds{800};
/// A stream of truncations must not block the file's locks for ever.
constexpr int kMaxDeferralCount = 100;
/// After this many deferrals, an update is also applied under the inode's lock.
constexpr int kMinDeferralCountForLock = 2;
/// Or at this age: behind many other updates, each deferral takes longer than the one before.
constexpr Duration kMinUpdateAgeForLock = std::chrono::milliseconds{100};
constexpr Duration kInodeLockTimeout = std::chrono::seconds{1};
/// For each replica group. An update that has run for kListTimeout no longer counts.
constexpr size_t kMaxStartedUpdateCount = 32;
constexpr Duration kMinMonitorInterval = std::chrono::milliseconds{10};
constexpr Duration kMaxMonitorInterval = std::chrono::milliseconds{250};
/// A truncation that takes this much longer than a refresh can be waiting for another mount, whose
/// own truncation waits for this one.
constexpr Duration kResizeTimeout = std::chrono::milliseconds{50};

bool has_reader(const std::vector<const OpenHandle*>& handles) {
  return std::ranges::any_of(
      handles, [](const OpenHandle* handle) { return handle->access != client::Access::kWrite; });
}

/// If true, only the server can give the file a size that is safe both to read and to append at.
bool has_reader_and_appender(const std::vector<const OpenHandle*>& handles) {
  return has_reader(handles) && std::ranges::any_of(handles, [](const OpenHandle* handle) {
           return handle->is_append_mode.load();
         });
}

}  // namespace

bool CacheCoherence::is_shared(const OpenHandle& handle) const {
  return !server_.is_delegated(handle.file) ||
         server_.get_lease_deadline(handle.file) <= scheduler_.get_time();
}

void CacheCoherence::add_handle(OpenHandle& handle, Inode& inode, uint64_t size,
                                uint64_t open_token) {
  std::unique_lock lock(mutex_);
  Group& group = groups_[inode.handle.group_index];
  handle.open_time = scheduler_.get_time();
  handle.position = group.handles.insert(group.handles.end(), &handle);
  OpenFile& file = group.files[inode.handle.bytes];
  file.opener_id = handle.process_id;
  // The server may have revoked the earlier opens, and their watch with them.
  ++inode.watch_generation;
  file.handles.push_back(&handle);
  if (file.handles.size() > 1) return;
  file.inode = inode.shared_from_this();
  if (!inode.kernel_size.is_exactly(size) || open_token != unmatched_report_count_) {
    group.stale_filehandles[inode.handle.bytes] = inode.kernel_size.get_refresh_count();
  }
  if (group.handles.size() > 1) return;
  lock.unlock();
  renew_change_leases();
}

void CacheCoherence::remove_handle(OpenHandle& handle, Inode& inode) {
  if (inode.is_detached) return;
  const std::lock_guard lock(mutex_);
  Group& group = groups_[inode.handle.group_index];
  group.handles.erase(handle.position);
  const auto file = group.files.find(inode.handle.bytes);
  std::erase(file->second.handles, &handle);
  if (!file->second.handles.empty()) return;
  group.stale_filehandles.erase(inode.handle.bytes);
  group.files.erase(file);
}

bool CacheCoherence::try_remove_lost_handles(const Inode& inode) {
  const std::lock_guard lock(mutex_);
  Group& group = groups_[inode.handle.group_index];
  const auto& handles = group.files.at(inode.handle.bytes).handles;
  if (!std::ranges::all_of(handles, [this](auto* handle) { return server_.is_lost(handle->file); }))
    return false;
  for (const OpenHandle* handle : handles) group.handles.erase(handle->position);
  group.stale_filehandles.erase(inode.handle.bytes);
  group.files.erase(inode.handle.bytes);
  return true;
}

void CacheCoherence::mark_size_stale(Inode& inode) {
  const std::lock_guard lock(mutex_);
  Group& group = groups_[inode.handle.group_index];
  if (!group.files.contains(inode.handle.bytes)) return;
  group.stale_filehandles[inode.handle.bytes] = inode.kernel_size.get_refresh_count();
}

void CacheCoherence::start_refresh(Inode& inode) {
  mark_size_stale(inode);
  {
    const std::lock_guard lock(mutex_);
    groups_[inode.handle.group_index].needs_round = true;
  }
  start_round(inode.handle.group_index);
}

bool CacheCoherence::is_open_for_reading(const Inode& inode) {
  const std::lock_guard lock(mutex_);
  const auto& files = groups_[inode.handle.group_index].files;
  const auto file = files.find(inode.handle.bytes);
  return file != files.end() && has_reader(file->second.handles);
}

void CacheCoherence::check_write_end(Inode& inode, uint64_t end_offset, uint64_t generation) {
  if (inode.watch_generation == generation || inode.kernel_size.get_latest() != end_offset) return;
  is_open_for_reading(inode) ? start_refresh(inode) : mark_size_stale(inode);
}

void CacheCoherence::record_locked_request(Inode& inode, const client::File& file,
                                           uint64_t gap_end_offset) {
  // Zeros in the gap are wrong only if another client has written there.
  const bool may_zero_data = inode.is_mapped && !server_.is_delegated(file);
  inode.kernel_size.record_locked_request(may_zero_data ? gap_end_offset : 0);
  if (inode.kernel_size.has_unfinished_call()) start_refresh(inode);
}

std::vector<CacheCoherence::UpdatePointer> CacheCoherence::list_size_updates(const Inode& inode) {
  const auto is_listed = [&](const UpdatePointer& running) {
    return running->update.file.inode.get() == &inode && running->is_size_stale &&
           !running->is_finished;
  };
  std::vector<UpdatePointer> updates;
  std::ranges::copy_if(slow_updates_, std::back_inserter(updates), is_listed);
  if (const auto group = groups_.find(inode.handle.group_index); group != groups_.end()) {
    for (const UpdatePointer& running : group->second.awaited_updates) {
      if (is_listed(running) && !slow_updates_.contains(running)) updates.push_back(running);
    }
  }
  return updates;
}

void CacheCoherence::begin_attribute_change(const Inode& inode, bool is_truncation) {
  std::vector<UpdatePointer> superseded_updates;
  std::unique_lock lock(mutex_);
  for (const UpdatePointer& running : list_size_updates(inode)) {
    if (running->truncation_state == TruncationState::kAnswered) {
      superseded_updates.push_back(running);
    } else {
      running->truncation_state = is_truncation ? TruncationState::kSent : TruncationState::kNone;
    }
  }
  lock.unlock();
  for (const UpdatePointer& running : superseded_updates) {
    if (!inode.is_mapped) {
      finish_update(running, /*is_done=*/true);
      continue;
    }
    record_progress(running, [&] {
      if (std::exchange(running->is_size_stale, false)) running->are_pages_stale = true;
    });
  }
}

void CacheCoherence::record_truncation(const Inode& inode) {
  const std::lock_guard lock(mutex_);
  for (const UpdatePointer& running : list_size_updates(inode)) {
    if (running->truncation_state == TruncationState::kSent)
      running->truncation_state = TruncationState::kAnswered;
  }
}

bool CacheCoherence::refresh_file(Inode& inode, const Completion& barrier_waiter,
                                  const Completion& size_waiter) {
  std::unique_lock lock(mutex_);
  Group& group = groups_[inode.handle.group_index];
  const auto file = group.files.find(inode.handle.bytes);
  if (file == group.files.end() || inode.is_detached) return false;
  const pid_t opener_id = file->second.opener_id;
  lock.unlock();
  bool is_deferred = false;
  if (!kernel_cache_.refresh_size(inode, opener_id, size_waiter ? &is_deferred : nullptr)) {
    if (!is_deferred) return false;
    const UpdatePointer running =
        update_kernel({.file = {.inode = inode.shared_from_this(), .opener_id = opener_id},
                       .has_stale_size = true},
                      nullptr);
    // A slow update is not merged with another one.
    mark_update_slow(running);
    lock.lock();
    const Waiter waiter{size_waiter};
    if (!running->is_finished && is_stale_for(*running, waiter))
      running->stale_waiters.push_back(waiter);
    return true;
  }
  start_barrier(inode, barrier_waiter);
  if (inode.kernel_size.may_have_undone_refresh()) start_refresh(inode);
  if (inode.is_mapped && !invalidator_.invalidate_pages(inode.node_id, *inode.mapped_file))
    return false;
  lock.lock();
  const auto stale = group.stale_filehandles.find(inode.handle.bytes);
  if (stale != group.stale_filehandles.end() &&
      inode.kernel_size.has_refreshed_after(stale->second))
    group.stale_filehandles.erase(stale);
  return true;
}

bool CacheCoherence::has_pending_update() {
  if (store_fence_.is_active()) return true;
  const std::lock_guard lock(mutex_);
  return !slow_updates_.empty() || std::ranges::any_of(groups_, [](const auto& entry) {
    return !entry.second.stale_filehandles.empty() || entry.second.is_applying_stale_sizes ||
           entry.second.is_keeping_locked_pages;
  });
}

bool CacheCoherence::are_pages_current(const Inode& inode) {
  const std::lock_guard lock(mutex_);
  const Group& group = groups_[inode.handle.group_index];
  return slow_updates_.empty() && !group.is_round_running &&
         get_notice_count(group) == group.notice_count;
}

std::vector<CacheCoherence::Opener> CacheCoherence::list_read_write_openers(const Inode& inode) {
  const std::lock_guard lock(mutex_);
  const auto& files = groups_[inode.handle.group_index].files;
  const auto file = files.find(inode.handle.bytes);
  if (file == files.end()) return {};
  std::vector<Opener> openers;
  for (const OpenHandle* handle : file->second.handles) {
    if (handle->access != client::Access::kReadWrite) continue;
    openers.push_back({handle->process_id, handle->open_time});
  }
  return openers;
}

std::vector<uint64_t> CacheCoherence::list_exclusive_lock_handles() {
  const std::lock_guard lock(mutex_);
  std::vector<uint64_t> file_handles;
  for (const auto& [group_index, group] : groups_) {
    for (const OpenHandle* handle : group.handles) {
      const Inode& inode = *group.files.at(handle->file.get_node().handle.bytes).inode;
      if (inode.locks.has_exclusive_lock(*handle)) {
        file_handles.push_back(reinterpret_cast<uint64_t>(handle));
      }
    }
  }
  return file_handles;
}

void CacheCoherence::renew_change_leases() {
  std::vector<uint32_t> group_indexes;
  size_t used_group_count = 0;
  std::unique_lock lock(mutex_);
  for (const auto& [group_index, group] : groups_) {
    if (group.handles.empty()) continue;
    ++used_group_count;
    if (!group.is_round_running && !has_change_lease(group) &&
        server_.get_change_lease_serial(group.handles.back()->file)) {
      group_indexes.push_back(group_index);
    }
  }
  lock.unlock();
  if (used_group_count < 2) return;
  for (const uint32_t group_index : group_indexes) handle_notification(group_index);
}

void CacheCoherence::await_round(Group& group, bool needs_list, const auto& make_waiter) {
  if (needs_list || get_notice_count(group) != group.notice_count) {
    group.needs_list = true;
  } else if (group.stale_filehandles.empty()) {
    // The server has stopped flagging the changes that the running round applies.
    if (group.is_round_running) group.waiters.push_back(make_waiter());
    return;
  }
  group.needs_round = true;
  group.next_waiters.push_back(make_waiter());
}

void CacheCoherence::revalidate_files(const Grant& grant, StatusCallback callback) {
  const auto completion = std::make_shared<CompletionGroup>(
      [this, grant, callback = std::move(callback)](int error_number) mutable {
        await_slow_updates(grant, error_number, [this, callback = std::move(callback)](int result) {
          result == 0 ? store_fence_.call_when_lowered(callback) : callback(result);
        });
      });
  std::optional<TimePoint> start_time;
  const auto may_be_inherited = [&](const OpenHandle& other) {
    if (!start_time) start_time = processes_.read_start_time(grant.locker_id);
    return other.open_time <= *start_time;
  };
  std::vector<uint32_t> group_indexes;
  std::vector<uint32_t> unreachable_group_indexes;
  absl::flat_hash_map<const Inode*, OpenFile> compared_files;
  std::unique_lock lock(mutex_);
  for (auto& [group_index, group] : groups_) {
    if (group.handles.empty()) continue;
    const bool is_other_group = group_index != grant.inode->handle.group_index;
    if (!get_notice_count(group)) {
      for (const OpenHandle* other : group.handles) {
        const OpenFile& file = group.files.at(other->file.get_node().handle.bytes);
        if (file.inode->is_mapped || (!is_other_group && (other->process_id == grant.opener_id ||
                                                          other->process_id == grant.locker_id ||
                                                          may_be_inherited(*other)))) {
          compared_files.emplace(file.inode.get(), file);
        }
      }
      continue;
    }
    const bool is_leased = is_other_group && has_change_lease(group);
    if (is_leased && group.stale_filehandles.empty() && !group.is_applying_stale_sizes) continue;
    if (is_other_group && group.is_unreachable) {
      unreachable_group_indexes.push_back(group_index);
      continue;
    }
    // Without its lease, a grant says nothing about another group, so that is asked.
    const bool needs_list =
        is_other_group
            ? !is_leased && std::ranges::any_of(group.handles,
                                                [this](auto* handle) { return is_shared(*handle); })
            : grant.may_have_unreported_size;
    await_round(group, needs_list, [&] {
      return Waiter{completion, is_other_group, grant.locker_id,
                    is_other_group ? grant.on_outage : nullptr};
    });
    if (group.needs_round) group_indexes.push_back(group_index);
  }
  lock.unlock();
  for (const uint32_t group_index : group_indexes) start_round(group_index);
  for (const uint32_t group_index : unreachable_group_indexes) {
    await_unreachable_group(
        group_index, {completion, /*is_in_other_group=*/true, grant.locker_id, grant.on_outage});
  }
  for (const auto& [compared_inode, file] : compared_files) compare_attributes(file, completion);
}

void CacheCoherence::await_unreachable_group(uint32_t group_index, const Waiter& waiter) {
  const auto await_if_used = [=, this] {
    std::set<ino_t> inode_numbers;
    std::vector<std::shared_ptr<Inode>> inodes;
    bool has_appender = false;
    std::unique_lock lock(mutex_);
    Group& group = groups_[group_index];
    for (const auto& [filehandle, file] : group.files) {
      if (std::ranges::any_of(file.handles, [this](const OpenHandle* handle) {
            return is_shared(*handle) && handle->access != client::Access::kWrite;
          })) {
        inode_numbers.insert(file.inode->inode_number);
        inodes.push_back(file.inode);
        has_appender |= has_reader_and_appender(file.handles);
      }
    }
    lock.unlock();
    if (inode_numbers.empty() ||
        (!has_appender && processes_.find_used_files(waiter.locker_id, inode_numbers).empty()))
      return std::ranges::all_of(inodes,
                                 [this](const auto& inode) { return invalidate_size(*inode); });
    lock.lock();
    await_round(group, /*needs_list=*/true, [&] { return waiter; });
    lock.unlock();
    waiter.on_outage();
    start_round(group_index);
    return true;
  };
  scheduler_.submit_task(
      get_process_queue_id(waiter.locker_id), await_if_used,
      [waiter](bool is_done) { waiter.completion->record_error(is_done ? 0 : EIO); });
}

bool CacheCoherence::invalidate_size(Inode& inode) {
  std::unique_lock lock(mutex_);
  Group& group = groups_[inode.handle.group_index];
  const auto file = group.files.find(inode.handle.bytes);
  if (!group.is_unreachable || file == group.files.end() || !has_reader(file->second.handles))
    return true;
  if (group.unknown_size_filehandles.contains(inode.handle.bytes) &&
      inode.kernel_size.get_latest() == kUnknownSize) {
    return true;
  }
  lock.unlock();
  // The first report precedes any append at that offset. A refresh can replace it before the store.
  inode.kernel_size.record_report(kUnknownSize);
  if (!kernel_cache_.raise_size(inode.node_id, kUnknownSize, std::byte{})) {
    mark_size_stale(inode);
    return false;
  }
  inode.kernel_size.record_report(kUnknownSize);
  lock.lock();
  group.unknown_size_filehandles.insert(inode.handle.bytes);
  if (group.is_unreachable) return true;
  lock.unlock();
  start_refresh(inode);
  return true;
}

void CacheCoherence::drop_group_pages(uint32_t group_index, const Completion& completion) {
  std::vector<Update> updates;
  std::unique_lock lock(mutex_);
  for (const auto& [filehandle, file] : groups_[group_index].files) {
    if (file.inode->is_mapped) updates.push_back({.file = file, .has_stale_pages = true});
  }
  lock.unlock();
  for (const Update& update : updates) update_kernel(update, completion);
}

void CacheCoherence::start_heartbeats(uint32_t group_index) {
  {
    const std::lock_guard lock(mutex_);
    if (std::exchange(groups_[group_index].has_heartbeats, true)) return;
  }
  schedule_heartbeat(group_index, scheduler_.get_time());
}

void CacheCoherence::schedule_heartbeat(uint32_t group_index, TimePoint previous_send_time) {
  const Duration round_trip_time = scheduler_.get_time() - previous_send_time;
  // On a slower link, each page would be dropped as soon as it has arrived.
  std::optional<TimePoint> deadline;
  if (2 * round_trip_time < kPageLeaseDuration) deadline = previous_send_time + kPageLeaseDuration;
  scheduler_.call_after(std::max(kHeartbeatInterval - round_trip_time, Duration{}),
                        [=, this] { send_heartbeat(group_index, deadline); });
}

void CacheCoherence::send_heartbeat(uint32_t group_index, std::optional<TimePoint> deadline) {
  const TimePoint now = scheduler_.get_time();
  std::optional<client::File> shared_file;
  {
    const std::lock_guard lock(mutex_);
    Group& group = groups_[group_index];
    group.has_heartbeats = false;
    for (const auto& [filehandle, file] : group.files) {
      if (!file.inode->is_mapped) continue;
      group.has_heartbeats = true;
      const OpenHandle* handle = file.handles.back();
      if (is_shared(*handle) && !server_.is_lost(handle->file)) shared_file = handle->file;
    }
    if (!group.has_heartbeats) return;
  }
  // A write to a delegated file waits for the whole lease.
  if (!shared_file) return schedule_heartbeat(group_index, now);
  const auto is_answered = std::make_shared<std::atomic<bool>>();
  if (deadline) {
    scheduler_.call_after(std::max(*deadline - now, Duration{}), [=, this] {
      if (*is_answered) return;
      drop_group_pages(group_index, std::make_shared<CompletionGroup>([](int /*error_number*/) {}));
    });
  }
  server_.watch_data(*shared_file, [=, this](const client::Result<void>& /*result*/) {
    *is_answered = true;
    schedule_heartbeat(group_index, now);
  });
}

void CacheCoherence::handle_event(const client::Event& event) {
  const uint32_t group_index = event.file.group_index;
  if (event.type == client::EventType::kDisconnected ||
      event.type == client::EventType::kLeaseExpired) {
    drop_group_pages(group_index, std::make_shared<CompletionGroup>([](int /*error_number*/) {}));
  }
  if (event.type == client::EventType::kLeaseExpired) handle_lease_expiry(group_index);
  if (event.type != client::EventType::kRecovered) return;
  std::vector<client::File> files;
  std::unique_lock lock(mutex_);
  for (const auto& [filehandle, file] : groups_[group_index].files) {
    if (file.inode->is_mapped) files.push_back(file.handles.back()->file);
  }
  lock.unlock();
  for (const client::File& file : files) {
    server_.watch_data(file, [=, this](const client::Result<void>& result) {
      if (result) handle_notification(group_index);  // For the changes before the watch.
    });
  }
}

void CacheCoherence::handle_lease_expiry(uint32_t group_index) {
  {
    const std::lock_guard lock(mutex_);
    Group& group = groups_[group_index];
    if (group.handles.empty() || groups_.size() == 1) return;
    group.is_unreachable = true;
  }
  handle_notification(group_index);
}

void CacheCoherence::handle_notification(uint32_t group_index) {
  {
    const std::lock_guard lock(mutex_);
    Group& group = groups_[group_index];
    group.needs_round = group.needs_list = true;
  }
  start_round(group_index);
}

void CacheCoherence::start_round(uint32_t group_index) {
  std::unique_lock lock(mutex_);
  Group& group = groups_[group_index];
  if (group.is_round_running || !std::exchange(group.needs_round, false)) return;
  group.is_round_running = true;
  std::ranges::move(std::exchange(group.next_waiters, {}), std::back_inserter(group.waiters));
  const bool needs_list = std::exchange(group.needs_list, false);
  group.listed_lease_serial.reset();
  if (needs_list && !group.handles.empty()) {
    group.notice_count = get_notice_count(group).value_or(0);
    group.listed_lease_serial = server_.get_change_lease_serial(group.handles.back()->file);
  }
  const client::Timeout timeout = group.is_unreachable ? client::kWaitForever : kListTimeout;
  lock.unlock();
  if (!needs_list) return apply_list(group_index, client::ChangedFiles{});
  server_.list_changed_files(group_index, timeout,
                             [=, this](const client::Result<client::ChangedFiles>& changed) {
                               apply_list(group_index, changed);
                             });
}

void CacheCoherence::apply_list(uint32_t group_index,
                                const client::Result<client::ChangedFiles>& changed) {
  const bool is_timed_out = !changed && changed.error().code == client::ErrorCode::kTimedOut;
  const bool is_complete = changed ? !changed->has_more : !is_timed_out;
  const auto completion = std::make_shared<CompletionGroup>([=, this](int error_number) {
    finish_round(group_index, error_number, is_complete, is_timed_out);
  });
  std::vector<Update> updates;
  std::unique_lock lock(mutex_);
  Group& group = groups_[group_index];
  if (!changed) {
    group.notice_count = UINT64_MAX;  // The next grant asks again.
    lock.unlock();
    drop_group_pages(group_index, completion);
    return completion->record_error(is_timed_out ? 0 : client::get_errno(changed.error()));
  }
  group.is_unreachable = false;
  for (const std::string& filehandle : std::exchange(group.unknown_size_filehandles, {})) {
    if (const auto file = group.files.find(filehandle); file != group.files.end())
      group.stale_filehandles[filehandle] = file->second.inode->kernel_size.get_refresh_count();
  }
  group.is_applying_stale_sizes = !group.stale_filehandles.empty();
  for (const auto& [handle, size] : changed->files) {
    const auto file = group.files.find(handle.bytes);
    if (file == group.files.end()) {
      ++unmatched_report_count_;
      continue;
    }
    Inode& inode = *file->second.inode;
    ++inode.watch_generation;
    const bool was_stale = group.stale_filehandles.erase(handle.bytes) > 0;
    updates.push_back({file->second,
                       was_stale || !inode.kernel_size.is_exactly(size) ||
                           inode.kernel_size.may_have_undone_refresh(),
                       inode.is_mapped});
    Update& update = updates.back();
    update.listed_size = size;
    update.keeps_locked_pages =
        !update.has_stale_size && update.has_stale_pages && !inode.read_write_files.is_empty();
    group.is_keeping_locked_pages |= update.keeps_locked_pages;
  }
  for (const auto& [filehandle, refresh_count] : std::exchange(group.stale_filehandles, {})) {
    updates.push_back({.file = group.files.at(filehandle), .has_stale_size = true});
  }
  group.has_waiting_writer = changed->has_waiting_writer;
  group.listed_serial = changed->serial;
  lock.unlock();
  for (Update& update : updates) {
    update.has_waiting_writer = changed->has_waiting_writer;
    if (changed->has_waiting_writer) update.timeout = kWriterTimeout;
    const UpdatePointer running = update_kernel(update, completion);
    if (!running || !changed->has_waiting_writer) continue;
    const std::lock_guard update_lock(mutex_);
    group.awaited_updates.push_back(running);
  }
  release_writers_during_write_back(group_index);
}

void CacheCoherence::finish_round(uint32_t group_index, int error_number, bool is_complete,
                                  bool is_timed_out) {
  std::vector<Waiter> finished_waiters;
  bool has_waiting_writer = false;
  uint64_t serial = 0;
  {
    const std::lock_guard lock(mutex_);
    Group& group = groups_[group_index];
    group.is_round_running = group.is_applying_stale_sizes = group.is_keeping_locked_pages = false;
    group.is_unreachable = is_timed_out;
    has_waiting_writer = std::exchange(group.has_waiting_writer, false);
    serial = group.listed_serial;
    group.awaited_updates.clear();
    for (const Waiter& waiter : group.waiters) {
      if (!waiter.is_in_other_group) waiter.completion->record_error(error_number);
    }
    if (is_complete && error_number == 0 && group.listed_lease_serial) {
      group.applied_lease_serial = group.listed_lease_serial;
    }
    if (is_complete) {
      finished_waiters = std::exchange(group.waiters, {});
    } else {
      group.needs_round = group.needs_list = true;
    }
    if (group.is_unreachable) {
      for (std::vector<Waiter>* waiters : {&group.waiters, &group.next_waiters}) {
        std::ranges::copy_if(*waiters, std::back_inserter(finished_waiters),
                             &Waiter::is_in_other_group);
        std::erase_if(*waiters, std::mem_fn(&Waiter::is_in_other_group));
      }
    }
  }
  if (has_waiting_writer) server_.acknowledge_changes(group_index, serial);
  if (is_timed_out) {
    for (const Waiter& waiter : finished_waiters) await_unreachable_group(group_index, waiter);
  }
  finished_waiters.clear();
  start_round(group_index);
}

std::shared_ptr<CompletionGroup> CacheCoherence::begin_write_back(const Inode& inode) {
  {
    const std::lock_guard lock(mutex_);
    ++write_back_counts_[inode.node_id];
  }
  release_writers_during_write_back(inode.handle.group_index);
  return std::make_shared<CompletionGroup>([this, node_id = inode.node_id](int /*error_number*/) {
    const std::lock_guard lock(mutex_);
    if (--write_back_counts_[node_id] == 0) write_back_counts_.erase(node_id);
  });
}

void CacheCoherence::release_writers_during_write_back(uint32_t group_index) {
  std::vector<UpdatePointer> blocked_updates;
  {
    const std::lock_guard lock(mutex_);
    for (const UpdatePointer& running : groups_[group_index].awaited_updates) {
      if (write_back_counts_.contains(running->update.file.inode->node_id))
        blocked_updates.push_back(running);
    }
  }
  // The round must end too: the write-back can wait for a mount that waits for the next round.
  for (const UpdatePointer& running : blocked_updates) mark_update_slow(running);
}

bool CacheCoherence::apply_update(const UpdatePointer& running, bool* is_deferred,
                                  bool is_lasting) {
  const Update& update = running->update;
  Inode& inode = *update.file.inode;
  const bool has_size = !update.has_stale_size ||
                        kernel_cache_.refresh_size(inode, update.file.opener_id, is_deferred);
  if (!has_size) {
    mark_size_stale(inode);
  } else if (update.has_stale_size &&
             (is_lasting || !inode.kernel_size.may_have_undone_refresh())) {
    record_progress(running, [&] {
      if (std::exchange(running->is_size_stale, false)) running->are_pages_stale = inode.is_mapped;
    });
  }
  // Also after a change of the size alone: the kernel may have zeroed the end of the last page.
  // An invalidation serves all earlier updates, which can arrive faster than it runs.
  if (inode.is_mapped &&
      (update.has_stale_size || inode.mapped_file->last_update_time <= update.creation_time)) {
    const TimePoint start_time =
        running->kept_ranges.empty() ? scheduler_.get_time() : update.creation_time;
    if (!invalidator_.invalidate_pages(inode.node_id, *inode.mapped_file, running->kept_ranges))
      return false;
    inode.mapped_file->last_update_time = start_time;
  }
  record_progress(running, [&] { running->are_pages_stale = false; });
  return has_size || inode.open_count == 0 || (is_deferred != nullptr && *is_deferred);
}

void CacheCoherence::start_barrier(Inode& inode, const Completion& waiter) {
  if (inode.writable_files.is_empty()) return inode.kernel_size.record_absence_of_writes();
  if (!inode.kernel_size.needs_barrier()) return;
  const std::shared_ptr<Inode> file = inode.shared_from_this();
  const auto barrier = std::make_shared<RunningUpdate>(
      RunningUpdate{{.file = {file}, .creation_time = scheduler_.get_time()}});
  if (waiter) barrier->waiters.push_back(waiter);
  {
    const std::lock_guard lock(mutex_);
    slow_updates_.insert(barrier);
  }
  const auto finish = [=, this] { finish_update(barrier, /*is_done=*/true); };
  scheduler_.call_after(kInodeLockTimeout, finish);
  scheduler_.submit_task(
      get_barrier_queue_id(inode.node_id),
      [=, this] {
        return file->kernel_size.needs_barrier() &&
               kernel_cache_.wait_for_inode_lock(*file, nullptr);
      },
      [finish](bool /*has_waited*/) { finish(); });
}

void CacheCoherence::mark_update_slow(const UpdatePointer& running) {
  std::vector<Completion> released;  // Complete without the mutex.
  const std::lock_guard lock(mutex_);
  if (!running->is_finished && slow_updates_.insert(running).second)
    released.swap(running->waiters);
}

void CacheCoherence::finish_update(const UpdatePointer& running, bool is_done) {
  std::unique_lock lock(mutex_);
  running->is_finished = true;
  slow_updates_.erase(running);
  std::vector<Completion> released = std::exchange(running->waiters, {});
  for (Waiter& waiter : running->stale_waiters) released.push_back(std::move(waiter.completion));
  running->stale_waiters.clear();
  lock.unlock();
  for (const Completion& waiter : released) waiter->record_error(is_done ? 0 : EIO);
}

void CacheCoherence::finish_slow_updates(const Inode& inode, TimePoint start_time) {
  std::unique_lock lock(mutex_);
  const std::vector<UpdatePointer> updates(slow_updates_.begin(), slow_updates_.end());
  lock.unlock();
  for (const UpdatePointer& running : updates) {
    if (running->update.file.inode.get() == &inode && running->update.creation_time < start_time)
      finish_update(running, /*is_done=*/true);
  }
}

bool CacheCoherence::is_update_finished(const UpdatePointer& running) {
  const std::lock_guard lock(mutex_);
  return running->is_finished;
}

CacheCoherence::UpdatePointer CacheCoherence::update_kernel(Update update,
                                                            const Completion& completion) {
  if (!update.has_stale_size && !update.has_stale_pages) return nullptr;
  update.creation_time = scheduler_.get_time();
  const Inode& inode = *update.file.inode;
  auto running =
      std::make_shared<RunningUpdate>(RunningUpdate{.update = update,
                                                    .is_size_stale = update.has_stale_size,
                                                    .are_pages_stale = inode.is_mapped});
  if (completion) running->waiters.push_back(completion);
  scheduler_.call_after(inode.is_mapped ? update.timeout : kListTimeout,
                        [=, this] { mark_update_slow(running); });
  if (inode.is_mapped)
    scheduler_.call_after(kMinMonitorInterval, [=, this] { start_monitoring(running); });
  if (update.keeps_locked_pages) {
    find_current_locked_ranges(scheduler_, server_, update.file.inode,
                               [=, this](std::vector<client::Range> ranges) {
                                 running->kept_ranges = std::move(ranges);
                                 start_attempt(running, /*deferral_count=*/0, /*is_applied=*/false);
                               });
    return running;
  }
  if (inode.is_mapped || !completion) {
    start_attempt(running, /*deferral_count=*/0, /*is_applied=*/false);
    return running;
  }
  {
    const std::lock_guard lock(mutex_);
    groups_[inode.handle.group_index].queued_updates.push_back(running);
  }
  start_queued_updates(inode.handle.group_index);
  return running;
}

void CacheCoherence::start_queued_updates(uint32_t group_index) {
  std::unique_lock lock(mutex_);
  Group& group = groups_[group_index];
  if (group.queued_updates.empty() || group.started_update_count == kMaxStartedUpdateCount) return;
  const UpdatePointer running = std::move(group.queued_updates.front());
  group.queued_updates.pop_front();
  ++group.started_update_count;
  lock.unlock();
  const auto start_next = [=, this, &group, has_run = std::make_shared<std::atomic<bool>>()] {
    if (has_run->exchange(true)) return;
    std::unique_lock count_lock(mutex_);
    --group.started_update_count;
    if (group.queued_updates.empty()) return;
    count_lock.unlock();
    // A mount that is stopping calls back at once, which would recurse for each queued update.
    scheduler_.call_after({}, [=, this] { start_queued_updates(group_index); });
  };
  scheduler_.call_after(kListTimeout, start_next);
  start_attempt(running, /*deferral_count=*/0, /*is_applied=*/false, start_next);
}

void CacheCoherence::apply_under_inode_lock(const UpdatePointer& running,
                                            const std::function<void()>& unlock) {
  const Update& update = running->update;
  const auto is_unlocked = std::make_shared<std::atomic<bool>>();
  const auto unlock_once = [unlock, is_unlocked, inode = update.file.inode] {
    if (is_unlocked->exchange(true)) return;
    inode->kernel_size.record_absence_of_writes();
    unlock();
  };
  scheduler_.call_after(kInodeLockTimeout, unlock_once);
  // After a failure or the timeout, the next attempt applies the update again.
  scheduler_.submit_task(
      update.file.inode->node_id,
      [=, this] {
        bool is_deferred = false;
        const TimePoint start_time = scheduler_.get_time();
        if (!apply_update(running, &is_deferred, /*is_lasting=*/false) || is_deferred ||
            *is_unlocked)
          return false;
        finish_slow_updates(*update.file.inode, start_time);
        finish_update(running, /*is_done=*/true);
        return true;
      },
      [unlock_once](bool /*is_done*/) { unlock_once(); });
}

void CacheCoherence::start_attempt(const UpdatePointer& running, int deferral_count,
                                   bool is_applied, const std::function<void()>& on_first_result) {
  const std::shared_ptr<Inode> inode = running->update.file.inode;
  const auto apply = [=, this] {
    if (is_update_finished(running)) return false;  // No waiter is left to receive the failure.
    bool is_deferred = false;
    const bool is_done = apply_update(
        running, deferral_count < kMaxDeferralCount ? &is_deferred : nullptr, is_applied);
    if (running->update.has_stale_size) start_barrier(*inode);
    const std::lock_guard lock(mutex_);
    // A file needs only one deferred update, unless a writer or grants may wait for this one, or
    // a truncation that can be older than this one will supersede the other.
    running->is_deferred =
        is_deferred &&
        (slow_updates_.contains(running) || running->update.has_waiting_writer ||
         std::none_of(slow_updates_.begin(), slow_updates_.end(), [&](const UpdatePointer& other) {
           return other->is_deferred && other->is_size_stale && other->update.file.inode == inode &&
                  other->truncation_state == TruncationState::kNone;
         }));
    return is_done;
  };
  scheduler_.submit_task(inode->node_id, apply, [=, this](bool is_done) {
    if (on_first_result) on_first_result();
    const bool may_be_undone = !is_applied && running->update.has_stale_size &&
                               inode->kernel_size.may_have_undone_refresh();
    if (!is_done || !(running->is_deferred || may_be_undone))
      return finish_update(running, is_done);
    if (!running->update.has_waiting_writer) mark_update_slow(running);
    record_progress(running, [&] {
      running->is_awaiting_inode_lock = true;
      if (deferral_count == 0)
        running->first_attempt_duration = scheduler_.get_time() - running->update.creation_time;
    });
    start_monitoring(running);
    KernelCache::LockedAction locked_action;
    if (running->is_deferred &&
        (deferral_count >= kMinDeferralCountForLock ||
         scheduler_.get_time() - running->update.creation_time >= kMinUpdateAgeForLock)) {
      locked_action = [=, this](const std::function<void()>& unlock) {
        apply_under_inode_lock(running, unlock);
      };
    }
    scheduler_.submit_task(
        get_barrier_queue_id(inode->node_id),
        [=, this] {
          return is_update_finished(running) ||
                 kernel_cache_.wait_for_inode_lock(*inode, locked_action);
        },
        [=, this](bool has_waited) {
          record_progress(running, [&] { running->is_awaiting_inode_lock = false; });
          if (!has_waited) inode->kernel_size.record_locked_request();
          start_attempt(running, has_waited ? deferral_count + 1 : kMaxDeferralCount,
                        /*is_applied=*/!running->is_deferred);
        });
  });
}

bool CacheCoherence::is_stale_for(const RunningUpdate& running, const Waiter& waiter) {
  if (!running.is_size_stale) return running.are_pages_stale;
  const client::Handle& handle = running.update.file.inode->handle;
  const Group& group = groups_[handle.group_index];
  if (!waiter.is_in_other_group || !group.is_unreachable) return true;
  // No size can be had, and the pages have an update of their own. See `await_unreachable_group`.
  const auto file = group.files.find(handle.bytes);
  return file != group.files.end() && has_reader_and_appender(file->second.handles);
}

void CacheCoherence::record_progress(const UpdatePointer& running,
                                     const std::function<void()>& change) {
  std::vector<Waiter> released;  // Complete without the mutex.
  std::unique_lock lock(mutex_);
  if (change) change();
  for (Waiter& waiter : std::exchange(running->stale_waiters, {})) {
    (is_stale_for(*running, waiter) ? running->stale_waiters : released)
        .push_back(std::move(waiter));
  }
  const bool is_current = !running->is_size_stale && !running->are_pages_stale;
  if (!is_current || !running->is_awaiting_inode_lock) return;
  lock.unlock();
  mark_update_slow(running);  // The round need not wait for that lock.
}

void CacheCoherence::start_monitoring(const UpdatePointer& running) {
  {
    const std::lock_guard lock(mutex_);
    if (std::exchange(running->is_monitored, true)) return;
  }
  monitor_update(running);
}

void CacheCoherence::monitor_update(const UpdatePointer& running) {
  record_progress(running, nullptr);
  const std::shared_ptr<Inode> inode = running->update.file.inode;
  const KernelFileSize& size = inode->kernel_size;
  const Duration age = scheduler_.get_time() - running->update.creation_time;
  std::unique_lock lock(mutex_);
  if (running->is_finished || (!running->is_size_stale && !running->are_pages_stale)) return;
  // A later request shows the end of the calls that could undo a refresh. That request can keep
  // the inode locked while it waits for a stopped client.
  const bool needs_refresh = running->is_size_stale && running->is_awaiting_inode_lock &&
                             !size.is_resizing() &&
                             (!size.has_unfinished_call() || size.has_unanswered_write()) &&
                             !std::exchange(running->has_extra_refresh, true);
  const uint64_t last_read_id =
      inode->is_mapped ? inode->mapped_file->pending_reads.get_last_read_id() : 0;
  const bool needs_size = running->is_size_stale && !running->is_awaiting_inode_lock &&
                          last_read_id != 0 && !std::exchange(running->has_extra_refresh, true);
  std::optional<uint64_t> read_id;
  if (!running->is_size_stale && (last_read_id != 0 || !running->stale_waiters.empty()) &&
      running->bypassed_read_id < last_read_id) {
    running->bypassed_read_id = read_id = last_read_id;
  }
  const bool needs_probe = running->is_size_stale && age >= kListTimeout &&
                           std::ranges::any_of(running->stale_waiters, &Waiter::is_in_other_group);
  const bool may_be_deadlocked =
      running->is_awaiting_inode_lock && size.is_resizing() &&
      inode->resize_start_time.load() <=
          scheduler_.get_time() - kResizeTimeout - 2 * running->first_attempt_duration;
  lock.unlock();
  if (may_be_deadlocked) raise_size_beside_resize(running);
  if (needs_refresh) {
    scheduler_.submit_task(
        inode->node_id,
        [=, this] {
          bool is_deferred = false;
          return !is_update_finished(running) &&
                 apply_update(running, &is_deferred, /*is_lasting=*/true);
        },
        [=, this](bool /*is_done*/) {
          record_progress(running, [&] { running->has_extra_refresh = false; });
        });
  }
  if (needs_size) confirm_size_beside_reads(running);
  if (read_id) {
    scheduler_.submit_task(
        get_bypass_queue_id(inode->node_id, *read_id),
        [=, this] {
          return !is_update_finished(running) &&
                 invalidator_.invalidate_unlocked_pages(inode->node_id, *inode->mapped_file);
        },
        [=, this](bool is_dropped) {
          if (!is_dropped) return;
          record_progress(running, [&] { running->are_pages_stale = false; });
          mark_update_slow(running);
        });
  }
  // Only a list that times out shows that the group is unreachable.
  if (needs_probe) handle_notification(inode->handle.group_index);
  scheduler_.call_after(std::clamp(age / 2, kMinMonitorInterval, kMaxMonitorInterval),
                        [=, this] { monitor_update(running); });
}

void CacheCoherence::raise_size_beside_resize(const UpdatePointer& running) {
  const std::shared_ptr<Inode> inode = running->update.file.inode;
  const uint64_t size = running->update.listed_size;
  std::unique_lock lock(mutex_);
  if (slow_updates_.contains(running) || std::exchange(running->has_started_raise, true)) return;
  const auto& files = groups_[inode->handle.group_index].files;
  std::optional<client::File> reader;
  // A write-back would take the stored byte for a program's.
  if (const auto file = files.find(inode->handle.bytes);
      file != files.end() && size > 0 && inode->read_write_files.is_empty()) {
    for (const OpenHandle* handle : file->second.handles) {
      if (handle->access != client::Access::kWrite) reader = handle->file;
    }
  }
  lock.unlock();
  inode->has_raised_size = true;
  if (!reader) return mark_update_slow(running);
  const auto last_byte = std::make_shared<std::byte>();
  const auto raise = [=, this] {
    inode->kernel_size.record_report(size);
    if (!kernel_cache_.raise_size(inode->node_id, size, *last_byte)) return false;
    // The call can have ended, and a refresh can have given the kernel a lower size.
    if (!inode->kernel_size.is_resizing()) {
      inode->kernel_size.record_report(size);
      start_refresh(*inode);
    }
    return kernel_cache_.invalidate_range(inode->node_id, 0, /*size=*/0);
  };
  server_.read_data(
      *reader, size - 1, {last_byte.get(), 1}, [=, this](const client::Result<size_t>& read_size) {
        if (read_size.value_or(0) == 0) return mark_update_slow(running);
        scheduler_.submit_task(get_size_queue_id(inode->node_id, ++last_queue_serial_), raise,
                               [=, this](bool /*is_raised*/) { mark_update_slow(running); });
      });
}

void CacheCoherence::confirm_size_beside_reads(const UpdatePointer& running) {
  const std::shared_ptr<Inode> inode = running->update.file.inode;
  const auto finish = [=, this](bool is_current) {
    record_progress(running, [&] {
      running->has_extra_refresh = false;
      if (is_current && std::exchange(running->is_size_stale, false))
        running->are_pages_stale = true;
    });
  };
  server_.get_attributes(
      inode->handle, [=, this](const client::Result<client::Attributes>& attributes) {
        if (!attributes) return finish(false);
        const auto compare_size = [=, this, size = attributes->size] {
          if (is_update_finished(running)) return false;
          const std::optional<uint64_t> cached_size = kernel_cache_.read_cached_size(*inode);
          if (cached_size == size) return !inode->kernel_size.has_unfinished_call();
          // This task can wait for the read too, once the kernel has the size.
          scheduler_.submit_task(
              get_size_queue_id(inode->node_id, ++last_queue_serial_),
              [=, this] { return kernel_cache_.report_size(*inode); }, [](bool /*is_reported*/) {});
          return false;
        };
        scheduler_.submit_task(get_size_query_queue_id(inode->node_id, ++last_queue_serial_),
                               compare_size, finish);
      });
}

void CacheCoherence::await_slow_updates(const Grant& grant, int error_number,
                                        StatusCallback callback) {
  std::unique_lock lock(mutex_);
  const std::vector<UpdatePointer> updates(slow_updates_.begin(), slow_updates_.end());
  lock.unlock();
  if (updates.empty() || error_number != 0) return callback(error_number);
  const auto completion = std::make_shared<CompletionGroup>(
      [=, this, locker_id = grant.locker_id, callback = std::move(callback)](int result) {
        result == 0 ? await_used_files(locker_id, updates, callback) : callback(result);
      });
  for (const UpdatePointer& running : updates) {
    const Waiter waiter{completion, running->update.file.inode->handle.group_index !=
                                        grant.inode->handle.group_index};
    lock.lock();
    const bool is_stale = !running->is_finished && is_stale_for(*running, waiter);
    if (is_stale) running->stale_waiters.push_back(waiter);
    lock.unlock();
    if (is_stale) start_monitoring(running);
    if (is_stale && waiter.is_in_other_group) grant.on_outage();
  }
}

void CacheCoherence::await_used_files(pid_t locker_id, std::vector<UpdatePointer> updates,
                                      StatusCallback callback) {
  std::erase_if(updates,
                [this](const UpdatePointer& running) { return is_update_finished(running); });
  if (updates.empty()) return callback(0);
  const auto completion = std::make_shared<CompletionGroup>(std::move(callback));
  const auto add_waiters = [=, this] {
    std::set<ino_t> inode_numbers;
    for (const UpdatePointer& running : updates)
      inode_numbers.insert(running->update.file.inode->inode_number);
    const std::set<ino_t> used_numbers = processes_.find_used_files(locker_id, inode_numbers);
    for (const UpdatePointer& running : updates) {
      std::unique_lock update_lock(mutex_);
      const bool is_size_stale = running->is_size_stale && !running->is_finished;
      update_lock.unlock();
      if (is_size_stale && !invalidate_size(*running->update.file.inode)) return false;
    }
    const std::lock_guard lock(mutex_);
    for (const UpdatePointer& running : updates) {
      if (!running->is_finished && used_numbers.contains(running->update.file.inode->inode_number))
        running->waiters.push_back(completion);
    }
    return true;
  };
  scheduler_.submit_task(get_process_queue_id(locker_id), add_waiters,
                         [=](bool is_done) { completion->record_error(is_done ? 0 : EIO); });
}

void CacheCoherence::compare_attributes(const OpenFile& file, const Completion& completion) {
  server_.get_attributes(
      file.inode->handle, [=, this](const client::Result<client::Attributes>& attributes) {
        // The call fails only if the file or the mount is gone, which its next use reports.
        if (!attributes) return;
        const Inode& inode = *file.inode;
        const auto record_change = [=, change = attributes->change](int error_number) {
          if (error_number == 0) file.inode->page_cache_change = change;
          completion->record_error(error_number);
        };
        update_kernel({file, !inode.kernel_size.is_exactly(attributes->size),
                       inode.is_mapped && inode.page_cache_change != attributes->change},
                      std::make_shared<CompletionGroup>(record_change));
      });
}

}  // namespace rangefs::posix
