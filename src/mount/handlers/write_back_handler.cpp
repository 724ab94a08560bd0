// Nothing shows which process has stored into a page, or under which lock. So stores that the
// server has refused are discarded when any exclusive lock ends without them, and all users are
// told.

#include "mount/handlers/write_back_handler.h"

#include <spdlog/spdlog.h>

#include "mount/process/process_tree.h"
#include "mount/process/thread_status.h"

namespace rangefs::mount {
namespace {

/// Whether `process_id` is `ancestor_id` or descends from it.
bool has_ancestor(pid_t process_id, pid_t ancestor_id) {
  if (process_id == ancestor_id) return true;
  const auto process = read_process_node(process_id);
  return process &&
         std::ranges::count(list_ancestry(*process), ancestor_id, &ProcessNode::process_id) > 0;
}

/// Returns true once for each loss of stores after `since_time`.
bool take_loss(Inode& inode, MappedFile::LossRecipient recipient, TimePoint since_time) {
  return inode.is_mapped && inode.mapped_file->get_loss_time() >= since_time &&
         inode.mapped_file->mark_loss_reported(recipient);
}

}  // namespace

WriteBackCall WriteBackHandler::make_write_back_call(fuse_req_t request, const Inode& inode,
                                                     const OpenHandle& handle, uint64_t owner_id) {
  return {.thread = credentials_.get_thread(request),
          .file_handle = reinterpret_cast<uint64_t>(&handle),
          .opener_id = handle.process_id,
          .mappable_time =
              handle.access == client::Access::kReadWrite ? handle.open_time : TimePoint::max(),
          .has_exclusive_lock = inode.locks.has_exclusive_lock(owner_id)};
}

void WriteBackHandler::resend_own_changes(const WriteBackCall& call, Inode& inode,
                                          StatusCallback callback) {
  const auto finish = [this, call, file = inode.shared_from_this(),
                       callback = std::move(callback)](int error_number) {
    if (!call.reports_failures) return callback(0);
    const bool has_loss =
        take_loss(*file, {call.thread.process_id, call.file_handle}, call.mappable_time);
    const bool has_notice = discard_notices_.take_notice(call.file_handle, call.thread.process_id);
    callback(has_loss || has_notice ? EIO : error_number);
  };
  mapping_handler_.resend_failed_changes(inode, std::make_shared<CompletionGroup>(finish));
}

void WriteBackHandler::write_back_pages(const WriteBackCall& call, Inode& inode,
                                        StatusCallback callback) {
  auto inodes = mapped_inodes_.list_inodes();
  std::erase_if(inodes, [](const auto& mapped) { return mapped->read_write_files.is_empty(); });
  const auto finish = [this, call, callback = std::move(callback)](int error_number) {
    if (!call.reports_failures) return callback(0);
    const bool has_notice = discard_notices_.take_notice(call.file_handle, call.thread.process_id);
    callback(has_notice ? EIO : error_number);
  };
  if (inodes.empty()) return finish(0);
  const auto group = std::make_shared<CompletionGroup>(finish);
  const auto record_result = [group](bool is_done) { group->record_error(is_done ? 0 : EIO); };
  const auto write_back_file = [=, this](const std::shared_ptr<Inode>& mapped,
                                         const WriteBackCall& user) {
    // The pages stay cached, because a direct read of another process can be filling one. They are
    // evicted here too, so that the caller's own next read does not cause that.
    const auto resend = [=, this](int error_number) {
      if (error_number != 0) return group->record_error(error_number);
      resend_own_changes(user, *mapped, [group](int result) { group->record_error(result); });
    };
    write_back_batcher_.write_back_file(
        mapped, /*may_time_out=*/false, [=, this](int error_number) {
          const auto eviction = std::make_shared<CompletionGroup>(resend);
          eviction->record_error(error_number);
          invalidator_.drop_oldest_pages(*mapped, eviction);
        });
  };
  if (std::erase(inodes, inode.shared_from_this()) > 0)
    write_back_file(inode.shared_from_this(), call);
  if (inodes.empty()) return;

  // A lock in one file can guard another, also for another process. munmap and exit write back by
  // themselves.
  const auto write_back_others = [=, this] {
    const auto numbers =
        call.has_mappings ? list_shared_mappings(call.thread.thread_id) : std::vector<ino_t>{};
    for (const std::shared_ptr<Inode>& mapped : inodes) {
      WriteBackCall user{.thread = call.thread,
                         .mappable_time = TimePoint::max(),
                         .reports_failures = call.reports_failures};
      TimePoint first_open_time = TimePoint::max();
      for (const auto& [process_id, open_time] : coherence_.list_read_write_openers(*mapped)) {
        first_open_time = std::min(first_open_time, open_time);
        if (open_time < user.mappable_time &&
            (process_id == call.thread.process_id ||
             (call.has_exclusive_lock && has_ancestor(process_id, call.opener_id)))) {
          user.mappable_time = open_time;
        }
      }
      const bool has_opened = user.mappable_time != TimePoint::max();
      const bool has_mapped = !numbers || std::ranges::count(*numbers, mapped->inode_number) > 0;
      if (has_mapped && !has_opened) user.mappable_time = first_open_time;
      if (has_mapped ||
          (call.has_exclusive_lock && (has_opened || mapped->mapped_file->has_failures()))) {
        write_back_file(mapped, user);
      } else if (call.has_exclusive_lock) {
        write_back_batcher_.write_back_file(mapped, call.may_time_out, [=, this](int error_number) {
          if (error_number != 0) return group->record_error(error_number);
          resend_own_changes(user, *mapped, [group](int result) { group->record_error(result); });
        });
      }
    }
    return true;
  };
  scheduler_.submit_task(get_process_queue_id(call.thread.process_id), write_back_others,
                         record_result);
}

void WriteBackHandler::discard_failed_changes(const WriteBackCall* reporter,
                                              const std::function<void()>& next) {
  const auto group = std::make_shared<CompletionGroup>([next](int /*error_number*/) { next(); });
  for (const std::shared_ptr<Inode>& inode : mapped_inodes_.list_inodes()) {
    if (!inode->mapped_file->discard_failures()) continue;
    spdlog::error("a lock ends: discarding the stores into inode {} that the server refused",
                  inode->inode_number);
    if (reporter != nullptr) {
      for (const uint64_t file_handle : {reporter->file_handle, uint64_t{0}}) {
        inode->mapped_file->mark_loss_reported({reporter->thread.process_id, file_handle});
      }
    }
    invalidator_.drop_pages(*inode, group);
  }
}

}  // namespace rangefs::mount
