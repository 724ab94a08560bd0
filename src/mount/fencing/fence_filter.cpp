#include "mount/fencing/fence_filter.h"

#include <poll.h>
#include <sched.h>
#include <spdlog/spdlog.h>
#include <sys/syscall.h>

#include <csignal>

#include "base/process_status.h"
#include "mount/fencing/fence_report.h"
#include "mount/fencing/request_classifier.h"
#include "mount/process/read_only_call.h"

namespace rangefs::mount {
namespace {

/// A report can wait for an execve, whose FLUSH can need any other queue of the PageInvalidator.
constexpr uint64_t kReportQueueId = UINT64_MAX;

bool is_thread_of(pid_t process_id, pid_t thread_id) {
  return thread_id > 0 && (tgkill(process_id, thread_id, 0) == 0 || errno == EPERM);
}

bool has_exited(const UniqueFd& pidfd) {
  pollfd entry{pidfd.get(), POLLIN, 0};
  return !pidfd || poll(&entry, 1, 0) > 0;
}

}  // namespace

bool FenceFilter::RevokedProcess::has_thread(pid_t thread_id) const {
  return pidfd && is_thread_of(process_id, thread_id);
}

void FenceFilter::set_records(MountStateWriter state, std::vector<MountRecord> predecessors) {
  const std::lock_guard lock{mutex_};
  state_ = std::move(state);
  predecessors_ = std::move(predecessors);
  check_predecessors();
}

bool FenceFilter::admit_request(const fuse_in_header& header) {
  FenceRequest request = classify_request(header);
  // The mount's own REMOVEXATTR only waits for the inode's lock. See SizeRefresher.
  if (header.opcode == FUSE_REMOVEXATTR && is_thread_of(getpid(), request.thread_id)) return true;
  const std::lock_guard lock{mutex_};
  if (header.opcode == FUSE_FLUSH) {
    record_close(request, get_arguments<fuse_flush_in>(header).lock_owner);
  } else if (header.opcode == FUSE_RELEASE) {
    remove_description(request.file_handle);
  }
  if (is_refused_by_fence(request.kind)) {
    if (take_stale_call(request.thread_id)) return false;
    check_predecessors();
  }
  finish_revocations();
  request.is_caller_revoked = is_revoked_thread(request.thread_id);
  request.may_use_lost_description = request.kind == RequestKind::kAttributeChange &&
                                     has_lost_description(inodes_.get_inode(request.node_id));
  return fence_.admit_request(request, BootClock::now());
}

int FenceFilter::finish_request(uint64_t unique_id, const void* result) {
  std::unique_lock lock{mutex_};
  // Its waiters run when it is destroyed.
  const auto pending = fence_.finish_request(unique_id);
  lock.unlock();
  if (!pending || !pending->is_stale || pending->request.kind != RequestKind::kPathLookup) return 0;
  // The fence can end before the change that follows this lookup arrives.
  const FenceRequest& request = pending->request;
  if (is_thread_of(getpid(), request.thread_id)) return 0;
  const SystemCall call = read_system_call(request.thread_id);
  if (is_read_only_call(call)) return 0;
  if (!request.is_name_lookup) return EIO;
  if (call.number != SystemCall::kUnknown) {
    const std::lock_guard call_lock{mutex_};
    absl::erase_if(stale_call_by_thread_id_,
                   [](const auto& entry) { return sched_getscheduler(entry.first) < 0; });
    stale_call_by_thread_id_[request.thread_id] = call;
    return 0;
  }
  const fuse_ino_t node_id =
      result != nullptr ? static_cast<const fuse_entry_out*>(result)->nodeid : 0;
  if (node_id != 0) inodes_.remove_references(node_id, 1);
  // Of the errors of a revalidation, Linux 6.12 reports only this and EINTR, which programs retry.
  return ENOMEM;
}

bool FenceFilter::take_stale_call(pid_t thread_id) {
  const auto entry = stale_call_by_thread_id_.extract(thread_id);
  if (!entry) return false;
  const SystemCall call = read_system_call(thread_id);
  return call == entry.mapped() || call.number == SystemCall::kUnknown;
}

bool FenceFilter::has_stale_request(pid_t thread_id) {
  const std::lock_guard lock{mutex_};
  return fence_.has_stale_request(thread_id);
}

bool FenceFilter::may_finish_open(pid_t thread_id, client::Access access) {
  if (access != client::Access::kRead) return !has_stale_request(thread_id);
  std::unique_lock lock{mutex_};
  const bool is_stale = fence_.has_stale_read_only_open(thread_id);
  lock.unlock();
  return !is_stale || is_read_only_call(read_system_call(thread_id));
}

bool FenceFilter::has_change_before(fuse_ino_t node_id, TimePoint time) {
  const std::lock_guard lock{mutex_};
  return fence_.has_change_before(node_id, time);
}

void FenceFilter::call_after_changes(fuse_ino_t node_id, std::function<void()> next) {
  const auto waiter =
      std::make_shared<CompletionGroup>([next = std::move(next)](int /*error_number*/) { next(); });
  const std::lock_guard lock{mutex_};
  fence_.add_change_waiter(node_id, waiter);
}

void FenceFilter::add_description(uint64_t file_handle, std::shared_ptr<Inode> inode,
                                  client::File file) {
  const std::lock_guard lock{mutex_};
  file_handles_by_inode_[inode.get()].insert(file_handle);
  descriptions_[file_handle] = {std::move(inode), std::move(file)};
}

void FenceFilter::cancel_description(uint64_t file_handle) {
  const std::lock_guard lock{mutex_};
  remove_description(file_handle);
}

void FenceFilter::record_close(const FenceRequest& request, uint64_t owner_id) {
  const auto description = descriptions_.find(request.file_handle);
  if (description == descriptions_.end()) return;
  if (fence_.record_close(request.file_handle, owner_id)) schedule_report();
  remove_lockers(description->second.lockers.erase(owner_id));
}

void FenceFilter::remove_description(uint64_t file_handle) {
  const auto description = descriptions_.extract(file_handle);
  if (!description) return;
  if (fence_.remove_description(file_handle)) schedule_report();
  remove_lockers(description.mapped().lockers.size());
  const auto file_handles = file_handles_by_inode_.find(description.mapped().inode.get());
  file_handles->second.erase(file_handle);
  if (file_handles->second.empty()) file_handles_by_inode_.erase(file_handles);
}

bool FenceFilter::has_lost_description(const Inode& inode) const {
  const auto file_handles = file_handles_by_inode_.find(&inode);
  return file_handles != file_handles_by_inode_.end() &&
         std::ranges::any_of(file_handles->second, [this](uint64_t file_handle) {
           return descriptions_.at(file_handle).file.is_lost();
         });
}

void FenceFilter::check_predecessors() {
  std::erase_if(predecessors_, [](const MountRecord& record) {
    // In this order, because a running mount can get a locker at any time.
    return !record.is_active() || (!record.is_running() && !record.may_have_locker());
  });
  if (fence_.set_has_predecessor(
          std::ranges::any_of(predecessors_, &MountRecord::fences_successor))) {
    schedule_report();
  }
}

void FenceFilter::remove_lockers(size_t removed_count) {
  locker_count_ -= removed_count;
  if (locker_count_ == 0 && std::exchange(has_published_locker_, false)) {
    state_->write_has_locker(false);
  }
}

void FenceFilter::record_lock_request(uint64_t file_handle, const client::File& file,
                                      client::LockOwner owner) {
  const auto thread_id = static_cast<pid_t>(owner.process_id);
  const std::lock_guard lock{mutex_};
  const auto description = descriptions_.find(file_handle);
  if (description == descriptions_.end()) return;
  const auto [entry, is_new] = description->second.lockers.try_emplace(owner.id, Locker{file});
  Locker& locker = entry->second;
  if (is_new) {
    ++locker_count_;
    has_published_locker_ = has_published_locker_ || state_->write_has_locker(true);
    // The next mount would not be fenced for this owner's locks, so it gets none.
    locker.is_revoked = !has_published_locker_;
    const auto status = get_recent_process_status(thread_id);
    locker.process_id = status ? status->process_id : thread_id;
  }
  // The request may have been admitted just before its process was revoked.
  if (locker.requester_ids.insert(thread_id).second && is_revoked_thread(thread_id)) {
    locker.is_revoked = true;
    fence_.revoke_description(file_handle);
  }
}

void FenceFilter::handle_lost_file(const client::Event& event) {
  if (event.owner_ids.empty()) return;
  const std::lock_guard lock{mutex_};
  for (const auto& [file_handle, description] : descriptions_) {
    for (const auto& [owner_id, locker] : description.lockers) {
      if (!std::ranges::binary_search(event.owner_ids, owner_id) || !locker.file.is_lost() ||
          locker.file.get_node().handle != event.file) {
        continue;
      }
      spdlog::error("process {} has lost a lock on inode {}", locker.process_id,
                    description.inode->inode_number);
      fence_.add_lost_lock(file_handle, owner_id);
      schedule_report();
    }
  }
}

void FenceFilter::revoke_process(pid_t named_id) {
  // The lock owner of a flock names a thread if /proc hides its process.
  const auto status = read_process_status(named_id);
  const pid_t process_id = status ? status->process_id : named_id;
  spdlog::error("the administrator has ended the locks of process {}; its calls fail with EIO",
                process_id);
  const auto owners = std::make_shared<std::vector<std::pair<client::File, uint64_t>>>();
  // Without the release, the server revokes the whole mount after one lease.
  const auto release = std::make_shared<CompletionGroup>([owners](int error_number) {
    if (error_number != 0) return;
    for (const auto& [file, owner_id] : *owners) {
      file.unlock_all_async({owner_id}, [](const client::Result<void>& /*result*/) {});
    }
  });
  std::unique_lock lock{mutex_};
  const RevokedProcess& process = revoked_processes_.emplace_back(RevokedProcess{
      process_id, UniqueFd{static_cast<int>(syscall(SYS_pidfd_open, process_id, 0))}, release});
  for (auto& [file_handle, description] : descriptions_) {
    for (auto& [owner_id, locker] : description.lockers) {
      if (std::ranges::none_of(locker.requester_ids, [&](pid_t requester_id) {
            return requester_id == named_id || process.has_thread(requester_id);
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
  if (owners->empty()) return;
  fence_.add_change_waiter(std::nullopt, release);
  lock.unlock();
  store_fence_.raise_fence(release);
}

bool FenceFilter::release_if_revoked(uint64_t file_handle, client::LockOwner owner) {
  std::unique_lock lock{mutex_};
  const auto description = descriptions_.find(file_handle);
  if (description == descriptions_.end()) return false;
  const auto locker = description->second.lockers.find(owner.id);
  if (locker == description->second.lockers.end() || !locker->second.is_revoked) return false;
  // The owner's earlier locks must outlast the steps of its revocation.
  const auto release = locker->second.release.lock();
  const client::File file = locker->second.file;
  lock.unlock();
  if (!release) file.unlock_all_async(owner, [](const client::Result<void>& /*result*/) {});
  return true;
}

bool FenceFilter::is_revoked_thread(pid_t thread_id) const {
  return std::ranges::any_of(revoked_processes_, [&](const RevokedProcess& process) {
    return process.has_thread(thread_id);
  });
}

void FenceFilter::finish_revocations() {
  if (revoked_processes_.empty()) return;
  const bool is_finished =
      !fence_.has_revoked_description() &&
      std::ranges::all_of(revoked_processes_,
                          [](const RevokedProcess& process) { return process.release.expired(); });
  if (is_finished) store_fence_.lower_fence();
  std::erase_if(revoked_processes_, [&](RevokedProcess& process) {
    if (has_exited(process.pidfd)) process.pidfd.reset();
    return !process.pidfd && is_finished;
  });
}

void FenceFilter::schedule_report() {
  if (std::exchange(is_report_scheduled_, true)) return;
  invalidator_.run_task(
      kReportQueueId,
      [this] {
        report_causes();
        return true;
      },
      [](bool /*has_run*/) {});
}

void FenceFilter::report_causes() {
  std::unique_lock lock{mutex_};
  is_report_scheduled_ = false;
  std::set<ino_t> inode_numbers;
  for (const uint64_t file_handle : fence_.list_lost_descriptions()) {
    inode_numbers.insert(descriptions_.at(file_handle).inode->inode_number);
  }
  const std::vector<MountRecord> predecessors = predecessors_;
  const bool is_fenced = fence_.is_fenced();
  lock.unlock();
  state_->write_lost_files(inode_numbers);
  if (!is_fenced) return spdlog::info("the mount is no longer fenced");
  for (const std::string& cause : list_fence_causes(state_->get_record(), predecessors)) {
    spdlog::error("every change and open for writing fails with EIO, because {}", cause);
  }
}

}  // namespace rangefs::mount
