#include "mount/handlers/open_handler.h"

#include <spdlog/spdlog.h>

#include "client/data/read_requests.h"
#include "mount/fuse/kernel_channel.h"

namespace rangefs::mount {
namespace {

/// The kernel's __FMODE_EXEC, which it passes among the flags of an open by execve.
constexpr int kExecutionFlag = 0x20;

/// The library fetches all of a small file at its first read. Starting that now overlaps the round
/// trip with the program's next calls. Under a delegation it delays no other client.
void prefetch_small_file(const client::File& file) {
  const uint64_t size = file.get_node().attributes.size;
  if (size == 0 || size > client::kMaxSmallFileSize || !file.is_delegated()) return;
  const auto buffer = std::make_shared<std::byte>();
  file.read_async(0, {buffer.get(), 1}, [buffer](const client::Result<size_t>& /*size*/) {});
}

/// A commit failure after the last close has no caller left to receive it.
void log_close_failure(const client::Result<void>& result) {
  if (result || result.error().code != client::ErrorCode::kFileSystem) return;
  spdlog::warn("closing a file failed: {}", client::format_error(result.error()));
}

}  // namespace

/// One OPEN or CREATE request.
struct OpenHandler::Open {
  fuse_req_t request;
  fuse_ino_t node_id = 0;  ///< For a CREATE, of the parent directory.
  std::string name;        ///< Empty for an OPEN.
  client::OpenOptions options;
  Thread thread;
  bool is_executable = false;
  bool is_append_mode = false;
  /// Even if it does not match, it keeps the file from being deleted before the real open.
  std::optional<OpenPredictor::PreparedOpen> prepared;
};

OpenHandler::Open OpenHandler::make_open(fuse_req_t request, fuse_ino_t node_id, int flags) {
  return {.request = request,
          .node_id = node_id,
          .options = {.access = get_access(flags), .caller = credentials_.get_credentials(request)},
          .thread = credentials_.get_thread(request),
          .is_executable = (flags & kExecutionFlag) != 0,
          .is_append_mode = (flags & O_APPEND) != 0};
}

void OpenHandler::open_file(fuse_req_t request, fuse_ino_t node_id, fuse_file_info* info) {
  Inode& inode = inodes_.get_inode(node_id);
  // A new connection would share its pages with the revoked ones.
  if (inode.wal_index_memory.is_active() && inode.writable_files.has_lost_file()) {
    return static_cast<void>(fuse_reply_err(request, EIO));
  }
  Open open = make_open(request, node_id, info->flags);
  open.prepared = open_predictor_.take_open(open.thread, open.options.access);
  if (auto& prepared = open.prepared;
      prepared && prepared->access == open.options.access &&
      prepared->caller == open.options.caller && !prepared->file.is_lost() &&
      prepared->file.get_node().handle == inodes_.get_handle(node_id)) {
    return finish_open(open, std::move(prepared->file), prepared->open_token);
  }
  const auto shared = std::make_shared<Open>(std::move(open));
  if (!inode.is_mapped || !inode.read_write_files.has_lost_file()) return send_open(shared);
  // A later write-back would report the loss of revoked stores to this open.
  invalidator_.drop_pages(inode, std::make_shared<CompletionGroup>([=, this](int /*error_number*/) {
                            client_.call_after({}, [=, this] { send_open(shared); });
                          }));
}

void OpenHandler::create_file(fuse_req_t request, fuse_ino_t parent, const char* name, mode_t mode,
                              fuse_file_info* info) {
  const auto open = std::make_shared<Open>(make_open(request, parent, info->flags));
  open->name = name;
  open->options.creation =
      info->flags & O_EXCL ? client::Creation::kCreateNew : client::Creation::kCreateIfMissing;
  open->options.mode = mode & ALLPERMS;
  open->options.umask = fuse_req_ctx(request)->umask;
  open->options.truncate = (info->flags & O_TRUNC) != 0;
  send_open(open);
}

void OpenHandler::send_open(const std::shared_ptr<Open>& open) {
  // The library would take a deferred or repeated open for one that began after a loss.
  if (!open->name.empty() && fence_.has_stale_request(open->thread.thread_id)) {
    return static_cast<void>(fuse_reply_err(open->request, EIO));
  }
  const client::Handle handle = inodes_.get_handle(open->node_id);
  const auto ticket = interrupts_.watch_request(open->request, InterruptPolicy::kCancelOnKill);
  const uint64_t open_token = coherence_.begin_open();
  const bool is_create = !open->name.empty();
  const auto directory_ticket = is_create
                                    ? directory_cache_.get_ticket(inodes_.get_inode(open->node_id))
                                    : LeasedDirectories::Ticket{};
  const auto callback = [=, this](client::Result<client::File> file) {
    interrupts_.finish_request(ticket);
    // Its mappings would bypass the fence, which admits every write-back. For an OPEN, see
    // `reply_open`.
    if (file && is_create && open->options.access == client::Access::kReadWrite &&
        fence_.has_stale_request(open->thread.thread_id)) {
      file->close_async([](const client::Result<void>& /*result*/) {});
      file = tl::make_unexpected(client::Error{.code = client::ErrorCode::kLockLost});
    }
    if (!file && credentials_.should_retry(file.error(), *open->options.caller)) {
      return send_open(open);
    }
    // The library fails the pending opens of all processes when any of them loses a lock. An
    // exclusive creation or a truncation may have taken effect.
    if (!file && file.error().code == client::ErrorCode::kLockLost &&
        open->options.creation != client::Creation::kCreateNew && !open->options.truncate &&
        !fence_.has_stale_request(open->thread.thread_id)) {
      return send_open(open);
    }
    if (!file && is_stale(file.error())) open_predictor_.expect_retry(open->thread);
    if (file && open->options.creation == client::Creation::kCreateNew) {
      services_.temporary_files.record_creation(inodes_.get_inode(open->node_id), open->name,
                                                file->get_node().handle, directory_ticket);
    }
    if (is_create)
      directory_cache_.record_entry_change(inodes_.get_inode(open->node_id),
                                           {.added_name = open->name});
    if (!file) return (is_create ? reply_entry_error : reply_error)(open->request, file.error());
    finish_open(*open, std::move(*file), open_token);
  };
  interrupts_.set_request_id(
      ticket, is_create ? client_.open_at_async(handle, open->name, open->options, callback)
                        : client_.open_handle_async(handle, open->options, callback));
}

void OpenHandler::detach_if_revoked(const client::Handle& file) {
  const std::shared_ptr<Inode> inode = inodes_.find_inode(file);
  if (!inode || !inode->read_write_files.has_lost_file() ||
      !coherence_.try_remove_lost_handles(*inode)) {
    return;
  }
  inodes_.detach_file(*inode);
  if (inode->is_mapped) invalidator_.drop_pages(*inode, nullptr);
  mapped_inodes_.set_mapped(*inode, false);
}

void OpenHandler::finish_open(const Open& open, client::File file, uint64_t open_token) {
  const bool is_create = !open.name.empty();
  if (allows_shared_mappings_) detach_if_revoked(file.get_node().handle);
  // After ESTALE the kernel repeats the LOOKUP, which gives it the new node ID. A bind mount or an
  // O_PATH descriptor has no name to look up.
  if (Inode& opened = inodes_.get_inode(open.node_id);
      !is_create && opened.is_detached && !inodes_.try_reattach_file(opened)) {
    return static_cast<void>(fuse_reply_err(open.request, ESTALE));
  }
  fuse_file_info info{};
  OpenHandle& handle = files_.create_handle(info);
  handle.file = std::move(file);
  handle.access = open.options.access;
  handle.process_id = open.thread.process_id;
  if (handle.access == client::Access::kRead) handle.reader = open.options.caller;
  handle.is_executable = open.is_executable;
  handle.is_append_mode = open.is_append_mode && handle.access != client::Access::kRead;
  const auto entry =
      is_create ? lookup_handler_.make_entry(open.node_id, open.name, handle.file.get_node())
                : fuse_entry_param{.ino = open.node_id};
  Inode& inode = inodes_.get_inode(entry.ino);
  fence_.add_description(info.fh, inode.shared_from_this(), handle.file);
  if (inode.open_count++ == 0) {
    inode.kernel_size.record_absence_of_writes();
    if (handle.access == client::Access::kReadWrite) prefetch_small_file(handle.file);
  }
  inodes_.revoke_attribute_timeout(inode);
  coherence_.add_handle(handle, inode, handle.file.get_node().attributes.size, open_token);
  if (handle.access != client::Access::kRead) inode.writable_files.add_file(handle.file);
  const bool is_read_write = handle.access == client::Access::kReadWrite;
  if (is_read_write && wal_indexes_.has_locked_database(inode))
    mapping_handler_.activate_wal_index(inode);
  const bool is_cached = inode.wal_index_memory.is_active();
  // A direct read into a shared mapping can be filling a locked page.
  const bool keeps_pages =
      !is_cached && !inode.read_write_files.is_empty() && !inode.read_write_files.has_lost_file() &&
      !inode.locks.list_exclusive_ranges().empty() && coherence_.are_pages_current(inode);
  if (is_read_write && allows_shared_mappings_ && !is_cached) {
    inode.read_write_files.add_file(handle.file);
  }
  // Another client can have changed the size between the kernel's lookup and `add_handle`.
  // An earlier size would make a positioned write with unknown flags ambiguous.
  const uint64_t size = handle.file.get_node().attributes.size;
  const bool writes_at_offsets = handle.access != client::Access::kRead && !open.is_append_mode;
  const bool may_be_discarded = services_.link_removals.must_hide_link_count(
      inode, handle.file.get_node().attributes, open.thread.thread_id);
  const bool has_missed_size =
      inode.kernel_size.get_latest() != size || open_token != coherence_.begin_open() ||
      ((writes_at_offsets || may_be_discarded) && !inode.kernel_size.is_exactly(size));
  // A CREATE keeps its directory locked, which the refresh can need.
  if (has_missed_size && !is_create) {
    const auto reply = std::make_shared<CompletionGroup>(
        [=, this, request = open.request, access = handle.access, &inode](int /*error_number*/) {
          reply_open(request, inode, info, access, is_cached, keeps_pages);
        });
    return scheduler_.submit_task(
        inode.node_id,
        [=, this, &inode] {
          return coherence_.refresh_file(inode, writes_at_offsets ? reply : nullptr, reply);
        },
        [](bool /*is_refreshed*/) {});
  }
  if (has_missed_size) coherence_.start_refresh(inode);
  if (is_create)
    return KernelChannel::reply_open(open.request, info.fh, &entry, is_cached, keeps_pages);
  reply_open(open.request, inode, info, handle.access, is_cached, keeps_pages);
}

void OpenHandler::reply_open(fuse_req_t request, Inode& inode, const fuse_file_info& info,
                             client::Access access, bool is_cached, bool keeps_pages) {
  if (fence_.may_finish_open(fuse_req_ctx(request)->pid, access)) {
    return KernelChannel::reply_open(request, info.fh, nullptr, is_cached, keeps_pages);
  }
  client_.call_after({}, [=, this, &inode] {
    fence_.cancel_description(info.fh);
    close_description(inode, &info);
    fuse_reply_err(request, EIO);
  });
}

void OpenHandler::release_file(fuse_req_t request, fuse_ino_t node_id, fuse_file_info* info) {
  Inode& inode = inodes_.get_inode(node_id);
  const OpenHandle& handle = files_.get_handle(info);
  if (!allows_shared_mappings_ || !inode.locks.has_exclusive_lock(handle) ||
      mapped_inodes_.list_inodes().empty()) {
    close_description(inode, info);
    return static_cast<void>(fuse_reply_err(request, 0));
  }
  // No FLUSH precedes this request if a mapping was the description's last use. After a failure,
  // `close_description` discards the stores, and their processes are told.
  inode.pending_releases.begin_release();
  const WriteBackCall call{.thread = {getpid(), getpid()},
                           .mappable_time = TimePoint::max(),
                           .has_exclusive_lock = true,
                           .has_mappings = false};
  write_back_handler_.write_back_pages(
      call, inode, [=, this, file = inode.shared_from_this(), info = *info](int /*error_number*/) {
        client_.call_after({}, [=, this] {
          close_description(*file, &info);
          fuse_reply_err(request, 0);
          file->pending_releases.end_release();
        });
      });
}

void OpenHandler::close_description(Inode& inode, const fuse_file_info* info) {
  const auto handle = files_.remove_handle(info);
  coherence_.remove_handle(*handle, inode);
  inode.writable_files.remove_file(handle->file);
  inode.read_write_files.remove_file(handle->file);
  end_split_append(inode.split_append.take_progress_of(info->fh), [] {});
  discard_notices_.remove_description(info->fh);
  if (inode.is_mapped && inode.read_write_files.is_empty() && inode.mapped_file->has_failures()) {
    for (const uint64_t file_handle : coherence_.list_exclusive_lock_handles())
      discard_notices_.add_description(file_handle);
    inode.mapped_file->discard_failures();
    spdlog::error("discarding the stores into inode {} that the server refused",
                  inode.inode_number);
    invalidator_.drop_pages(inode, nullptr);
  }
  if (--inode.open_count == 0) {
    wal_indexes_.remove_file(inode);
    ++inode.watch_generation;
    if (inode.mapped_file) {
      inode.mapped_file->reader.reset();
      inode.mapped_file->reopened_file.reset();
    }
    // A mapping keeps its file open, and the next open drops the cached pages.
    if (inode.is_mapped) {
      mapped_inodes_.set_mapped(inode, false);
      inode.mapped_file->finish_invalidation(inode.mapped_file->begin_invalidation());
    }
  }
  lock_handler_.release_description_locks(inode, *handle);
  descriptions_->remove_description(info->fh);
  if (handle->flock_file) handle->flock_file->close_async(log_close_failure);
  if (!services_.temporary_files.try_retain_file(handle->file))
    handle->file.close_async(log_close_failure);
}

}  // namespace rangefs::mount
