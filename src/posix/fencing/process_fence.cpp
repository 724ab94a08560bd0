#include "posix/fencing/process_fence.h"

#include <spdlog/spdlog.h>

#include <csignal>

#include "posix/platform/read_only_call.h"

namespace rangefs::posix {
namespace {

/// A report can wait for an execve, whose FLUSH can need any other queue.
constexpr QueueId kReportQueueId = UINT64_MAX;

}  // namespace

void ProcessFence::check_predecessors() {
  const std::lock_guard lock{mutex_};
  update_predecessors();
}

bool ProcessFence::admit_request(FenceRequest request) {
  if (request.may_be_barrier && processes_.is_own_thread(request.thread_id)) return true;
  const std::lock_guard lock{mutex_};
  if (request.closing_owner_id) record_close(request, *request.closing_owner_id);
  if (request.ends_description) remove_description(request.file_handle);
  if (is_refused_by_fence(request.kind)) {
    if (take_stale_call(request.thread_id)) return false;
    update_predecessors();
  }
  finish_revocations();
  request.is_caller_revoked = is_revoked_thread(request.thread_id);
  request.may_use_lost_description =
      request.kind == RequestKind::kAttributeChange && has_lost_description(request.node_id);
  return fence_.admit_request(request);
}

int ProcessFence::finish_request(uint64_t request_id) {
  std::unique_lock lock{mutex_};
  // Its waiters run when it is destroyed.
  const auto pending = fence_.finish_request(request_id);
  lock.unlock();
  if (!pending || !pending->is_stale || pending->request.kind != RequestKind::kPathLookup) return 0;
  // The fence can end before the change that follows this lookup arrives.
  const FenceRequest& request = pending->request;
  if (processes_.is_own_thread(request.thread_id)) return 0;
  const SystemCall call = processes_.read_system_call(request.thread_id);
  if (is_read_only_call(call)) return 0;
  if (!request.is_name_lookup) return EIO;
  if (call.number != SystemCall::kUnknown) {
    const std::lock_guard call_lock{mutex_};
    absl::erase_if(stale_call_by_thread_id_,
                   [this](const auto& entry) { return processes_.has_thread_exited(entry.first); });
    stale_call_by_thread_id_[request.thread_id] = call;
    return 0;
  }
  return kStaleLookupError;
}

bool ProcessFence::take_stale_call(pid_t thread_id) {
  const auto entry = stale_call_by_thread_id_.extract(thread_id);
  if (!entry) return false;
  const SystemCall call = processes_.read_system_call(thread_id);
  return call == entry.mapped() || call.number == SystemCall::kUnknown;
}

bool ProcessFence::has_stale_request(pid_t thread_id) {
  const std::lock_guard lock{mutex_};
  return fence_.has_stale_request(thread_id);
}

bool ProcessFence::may_finish_open(pid_t thread_id, client::Access access) {
  if (access != client::Access::kRead) return !has_stale_request(thread_id);
  std::unique_lock lock{mutex_};
  const bool is_stale = fence_.has_stale_read_only_open(thread_id);
  lock.unlock();
  return !is_stale || is_read_only_call(processes_.read_system_call(thread_id));
}

bool ProcessFence::has_pending_change(NodeId node_id) {
  const std::lock_guard lock{mutex_};
  return fence_.has_pending_change(node_id);
}

void ProcessFence::call_after_changes(NodeId node_id, std::function<void()> next) {
  const auto waiter =
      std::make_shared<CompletionGroup>([next = std::move(next)](int /*error_number*/) { next(); });
  const std::lock_guard lock{mutex_};
  fence_.add_change_waiter(node_id, waiter);
}

void ProcessFence::add_description(uint64_t file_handle, std::shared_ptr<Inode> inode,
                                   client::File file) {
  const std::lock_guard lock{mutex_};
  file_handles_by_node_id_[inode->node_id].insert(file_handle);
  file_handles_by_file_[make_file_key(inode->handle)].insert(file_handle);
  descriptions_[file_handle] = {std::move(inode), std::move(file)};
}

void ProcessFence::cancel_description(uint64_t file_handle) {
  const std::lock_guard lock{mutex_};
  remove_description(file_handle);
}

void ProcessFence::record_close(const FenceRequest& request, uint64_t owner_id) {
  const auto description = descriptions_.find(request.file_handle);
  if (description == descriptions_.end()) return;
  if (fence_.record_close(request.file_handle, owner_id)) schedule_report();
  remove_lockers(description->second.lockers.erase(owner_id));
}

void ProcessFence::remove_description(uint64_t file_handle) {
  const auto description = descriptions_.extract(file_handle);
  if (!description) return;
  const bool was_revoked = fence_.get_revoked_descriptions().contains(file_handle);
  if (fence_.remove_description(file_handle) || was_revoked) schedule_report();
  remove_lockers(description.mapped().lockers.size());
  const auto remove_from = [&](auto& index, const auto& key) {
    const auto file_handles = index.find(key);
    file_handles->second.erase(file_handle);
    if (file_handles->second.empty()) index.erase(file_handles);
  };
  remove_from(file_handles_by_node_id_, description.mapped().inode->node_id);
  remove_from(file_handles_by_file_, make_file_key(description.mapped().inode->handle));
}

bool ProcessFence::has_lost_description(NodeId node_id) const {
  const auto file_handles = file_handles_by_node_id_.find(node_id);
  return file_handles != file_handles_by_node_id_.end() &&
         std::ranges::any_of(file_handles->second, [this](uint64_t file_handle) {
           return server_.is_lost(descriptions_.at(file_handle).file);
         });
}

void ProcessFence::update_predecessors() {
  if (fence_.set_has_predecessor(publisher_.has_predecessor_with_locker())) schedule_report();
}

void ProcessFence::remove_lockers(size_t removed_count) {
  locker_count_ -= removed_count;
  if (locker_count_ == 0 && std::exchange(has_published_locker_, false)) {
    publisher_.write_has_locker(false);
  }
}

bool ProcessFence::record_lock_request(uint64_t file_handle, const client::File& file,
                                       client::LockOwner owner) {
  const auto thread_id = static_cast<pid_t>(owner.process_id);
  const std::lock_guard lock{mutex_};
  const auto description = descriptions_.find(file_handle);
  if (description == descriptions_.end()) return true;
  const auto [entry, is_new] = description->second.lockers.try_emplace(owner.id, Locker{file});
  Locker& locker = entry->second;
  if (is_new) {
    ++locker_count_;
    has_published_locker_ = has_published_locker_ || publisher_.write_has_locker(true);
    // The next mount would not be fenced for this owner's locks, so it gets none.
    locker.is_revoked = !has_published_locker_;
    locker.process_id = processes_.get_process_id(thread_id, /*is_exact=*/false);
  }
  // The request may have been admitted just before its process was revoked.
  if (locker.request_times.insert_or_assign(thread_id, scheduler_.get_time()).second &&
      is_revoked_thread(thread_id)) {
    locker.is_revoked = true;
    fence_.revoke_description(file_handle);
  }
  return !locker.is_revoked;
}

void ProcessFence::handle_lost_file(const client::Event& event) {
  if (event.owner_ids.empty()) return;
  const std::lock_guard lock{mutex_};
  const auto file_handles = file_handles_by_file_.find(make_file_key(event.file));
  if (file_handles == file_handles_by_file_.end()) return;
  for (const uint64_t file_handle : file_handles->second) {
    const Description& description = descriptions_.at(file_handle);
    for (const auto& [owner_id, locker] : description.lockers) {
      if (!std::ranges::binary_search(event.owner_ids, owner_id) || !server_.is_lost(locker.file))
        continue;
      spdlog::error("process {} has lost a lock on inode {}", locker.process_id,
                    description.inode->inode_number);
      fence_.add_lost_lock(file_handle, owner_id);
      schedule_report();
    }
  }
}

std::vector<client::RequestId> ProcessFence::revoke_process(pid_t named_id) {
  // The lock owner of a flock names a thread if /proc hides its process.
  const pid_t process_id = processes_.get_process_id(named_id, /*is_exact=*/true);
  spdlog::error("the administrator has ended the locks of process {}; its calls fail with EIO",
                process_id);
  const auto owners = std::make_shared<std::vector<std::pair<client::File, uint64_t>>>();
  // Without the release, the server revokes the whole mount after one lease.
  const auto release = std::make_shared<CompletionGroup>([this, owners](int error_number) {
    if (error_number != 0) return;
    for (const auto& [file, owner_id] : *owners) {
      server_.unlock_all(file, {owner_id});
    }
  });
  std::unique_lock lock{mutex_};
  RevokedProcess& process = revoked_processes_.emplace_back(
      RevokedProcess{process_id, processes_.watch_process(process_id), release});
  if (is_reused_id(named_id, process)) process.watch.reset();
  for (auto& [file_handle, description] : descriptions_) {
    for (auto& [owner_id, locker] : description.lockers) {
      if (std::ranges::none_of(locker.request_times, [&](const auto& request) {
            return request.first == named_id || process.has_thread(request.first);
          })) {
        continue;
      }
      locker.is_revoked = true;
      locker.release = release;
      owners->emplace_back(locker.file, owner_id);
      fence_.revoke_description(file_handle);
      fence_.add_lost_lock(file_handle, owner_id);
      schedule_report();
    }
  }
  absl::flat_hash_set<uint64_t> owner_ids;
  for (const auto& [file, owner_id] : *owners) owner_ids.insert(owner_id);
  std::vector<client::RequestId> request_ids;
  for (const auto& [node_id, file_handles] : file_handles_by_node_id_) {
    const auto revoked_ids =
        descriptions_.at(*file_handles.begin())
            .inode->locks.revoke_requests([&](uint64_t owner_id, pid_t thread_id) {
              return owner_ids.contains(owner_id) || process.has_thread(thread_id);
            });
    request_ids.insert(request_ids.end(), revoked_ids.begin(), revoked_ids.end());
  }
  if (owners->empty()) return request_ids;
  fence_.add_change_waiter(std::nullopt, release);
  lock.unlock();
  store_fence_.raise_fence(release);
  return request_ids;
}

bool ProcessFence::is_reused_id(pid_t named_id, const RevokedProcess& process) const {
  // /proc gives the start time in clock ticks.
  constexpr Duration kStartTimeResolution = std::chrono::milliseconds{10};
  std::optional<TimePoint> latest_time;
  for (const auto& [file_handle, description] : descriptions_) {
    for (const auto& [owner_id, locker] : description.lockers) {
      for (const auto& [requester_id, time] : locker.request_times) {
        if (requester_id != named_id && !process.has_thread(requester_id)) continue;
        latest_time = std::max(latest_time.value_or(time), time);
      }
    }
  }
  const TimePoint start_time = processes_.read_start_time(named_id);
  return latest_time && start_time != TimePoint::max() &&
         *latest_time + kStartTimeResolution < start_time;
}

bool ProcessFence::release_if_revoked(uint64_t file_handle, client::LockOwner owner) {
  std::unique_lock lock{mutex_};
  const auto description = descriptions_.find(file_handle);
  if (description == descriptions_.end()) return false;
  const auto locker = description->second.lockers.find(owner.id);
  if (locker == description->second.lockers.end() || !locker->second.is_revoked) return false;
  // The owner's earlier locks must outlast the steps of its revocation.
  const auto release = locker->second.release.lock();
  const client::File file = locker->second.file;
  lock.unlock();
  if (!release) server_.unlock_all(file, owner);
  return true;
}

bool ProcessFence::is_revoked_thread(pid_t thread_id) const {
  return std::ranges::any_of(revoked_processes_, [&](const RevokedProcess& process) {
    return process.has_thread(thread_id);
  });
}

void ProcessFence::finish_revocations() {
  if (revoked_processes_.empty()) return;
  const bool is_finished =
      !fence_.has_revoked_description() &&
      std::ranges::all_of(revoked_processes_,
                          [](const RevokedProcess& process) { return process.release.expired(); });
  if (is_finished) store_fence_.lower_fence();
  std::erase_if(revoked_processes_, [&](RevokedProcess& process) {
    if (process.watch && process.watch->has_exited()) process.watch.reset();
    return !process.watch && is_finished;
  });
}

void ProcessFence::schedule_report() {
  if (std::exchange(is_report_scheduled_, true)) return;
  scheduler_.submit_task(
      kReportQueueId,
      [this] {
        report_causes();
        return true;
      },
      [](bool /*has_run*/) {});
}

void ProcessFence::report_causes() {
  std::unique_lock lock{mutex_};
  is_report_scheduled_ = false;
  std::set<ino_t> inode_numbers;
  for (const uint64_t file_handle : fence_.list_lost_descriptions()) {
    inode_numbers.insert(descriptions_.at(file_handle).inode->inode_number);
  }
  if (store_fence_.is_active()) {
    for (const uint64_t file_handle : fence_.get_revoked_descriptions()) {
      inode_numbers.insert(descriptions_.at(file_handle).inode->inode_number);
    }
  }
  const bool is_fenced = fence_.is_fenced();
  lock.unlock();
  publisher_.report_fence(is_fenced, inode_numbers);
}

}  // namespace rangefs::posix
