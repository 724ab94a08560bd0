// A WRITE request has the flags of the descriptor, but not those of the call. For an append, its
// offset is the last size that the kernel saw. A call with more than 256 pages or buffers arrives
// in parts, each after the reply to the previous one.

#include "mount/handlers/write_handler.h"

namespace rangefs::mount {
namespace {

/// A part that another follows has 256 pages, with at least one byte in each.
constexpr size_t kMinSplitPartSize = 256;

/// Tells a KernelFileSize of a WRITE request from its arrival to its reply.
class UnansweredWrite {
 public:
  explicit UnansweredWrite(Inode& inode) : inode_(inode.shared_from_this()) {
    inode.kernel_size.begin_write();
  }
  ~UnansweredWrite() {
    if (inode_) inode_->kernel_size.end_write(/*is_abandoned=*/true);
  }
  UnansweredWrite(const UnansweredWrite&) = delete;
  UnansweredWrite& operator=(const UnansweredWrite&) = delete;

  /// Call once, before the reply.
  void record_reply() {
    std::exchange(inode_, nullptr)->kernel_size.end_write(/*is_abandoned=*/false);
  }

 private:
  std::shared_ptr<Inode> inode_;
};

void fail_write(const auto& write, int error_number) {
  write->unanswered->record_reply();
  fuse_reply_err(write->request, error_number);
}

void send_append(InterruptMonitor& interrupts, const auto& write, client::AppendOptions options,
                 client::Callback<uint64_t> finish) {
  const auto start = [&](auto may_send, auto callback) {
    write->file.append_async(write->data, kWriteStability, options, may_send, std::move(callback));
  };
  interrupts.send_change<uint64_t>(write->request, write->inode.handle.group_index, start,
                                   std::move(finish));
}

}  // namespace

/// One WRITE request.
struct WriteHandler::Write {
  fuse_req_t request;
  Inode& inode;
  client::File file;
  uint64_t file_handle = 0;
  uint64_t offset = 0;  ///< As the kernel chose it.
  std::vector<std::byte> data;
  pid_t thread_id = fuse_req_ctx(request)->pid;
  uint64_t watch_generation = inode.watch_generation;
  std::unique_ptr<UnansweredWrite> unanswered = std::make_unique<UnansweredWrite>(inode);
};

void WriteHandler::finish_write(const WritePointer& write, const client::Result<uint64_t>& offset,
                                bool may_be_append) {
  if (!offset) return fail_write(write, client::get_errno(offset.error()));
  Inode& inode = write->inode;
  const size_t size = write->data.size();
  const bool is_moved = *offset != write->offset;
  const bool is_moved_for_reader = is_moved && coherence_.is_open_for_reading(inode);
  const auto reply = [=, this, &inode] {
    write->unanswered->record_reply();
    inode.kernel_size.record_write(write->offset + size,
                                   may_be_append && size >= kMinSplitPartSize);
    if (is_moved) coherence_.mark_size_stale(inode);
    if (is_moved_for_reader && *offset < write->offset) coherence_.start_refresh(inode);
    coherence_.check_write_end(inode, write->offset + size, write->watch_generation);
    fuse_reply_write(write->request, size);
  };
  const auto refresh = [this, file = inode.shared_from_this()] {
    return coherence_.refresh_file(*file);
  };
  // The kernel's size would end within the appended bytes, and no server reports an own change.
  const bool has_short_size = is_moved_for_reader && *offset > write->offset;
  if (has_short_size && !inode.is_mapped) {
    return kernel_cache_.submit_locked_task(
        scheduler_, inode.node_id, inode, refresh, [reply](bool /*is_done*/) { reply(); }, reply);
  }
  // The end of a write makes the kernel discard the size that it is requesting, so a stream of
  // writes would starve a refresh.
  if (!inode.is_mapped && inode.kernel_size.is_refreshing()) {
    return kernel_cache_.submit_locked_task(
        scheduler_, inode.node_id, inode, [] { return true; },
        [reply](bool /*is_done*/) { reply(); }, reply);
  }
  // Until the kernel has the new size, a write-back of the last page zeroes the new bytes in it.
  if (const uint64_t kernel_size = inode.kernel_size.get_latest();
      has_short_size || (inode.is_mapped && !inode.read_write_files.is_empty() &&
                         *offset + size > kernel_size && kernel_size % getpagesize() != 0)) {
    scheduler_.submit_task(inode.node_id, refresh, [](bool /*is_refreshed*/) {});
  }
  mapping_handler_.drop_changed_pages(inode, {*offset, size}, reply);
}

void WriteHandler::write_at_offset(const WritePointer& write, uint64_t offset, bool may_be_append) {
  const auto start = [&](auto may_send, auto callback) {
    write->file.write_async(offset, write->data, kWriteStability, may_send, std::move(callback));
  };
  interrupts_.send_change<void>(write->request, write->inode.handle.group_index, start,
                                [=, this](const client::Result<void>& result) {
                                  finish_write(write, result.map([&] { return offset; }),
                                               may_be_append);
                                });
}

// An append holds the inode's lock from its first part to its last.
void WriteHandler::await_append_end(Inode& inode) {
  if (!inode.split_append.try_begin_wait()) return;
  const auto file = inode.shared_from_this();
  scheduler_.submit_task(
      get_barrier_queue_id(inode.node_id),
      [=, this] { return kernel_cache_.wait_for_inode_lock(*file, nullptr); },
      [=](bool has_waited) {
        if (!has_waited) file->split_append.abandon_wait();
      });
}

void WriteHandler::append_part(const WritePointer& write, uint64_t call_size) {
  // The kernel serializes the appends of this mount.
  const auto previous = write->inode.split_append.take_progress();
  const bool is_continuation = previous && previous->thread_id == write->thread_id &&
                               previous->call_size == call_size &&
                               previous->kernel_end_offset == write->offset;
  const size_t size = write->data.size();
  const uint64_t written_size = (is_continuation ? previous->written_size : 0) + size;
  client::AppendOptions options{.has_next_part = call_size == 0 ? size >= kMinSplitPartSize
                                                                : written_size < call_size};
  if (is_continuation) options.expected_size = previous->end_offset;
  const auto write_at_end = [=, this](const client::Result<client::Attributes>& attributes) {
    if (!attributes) return fail_write(write, client::get_errno(attributes.error()));
    write_at_offset(write, attributes->size, /*may_be_append=*/true);
  };
  const auto finish = [=, this](const client::Result<uint64_t>& offset) {
    const int error_number = offset ? 0 : client::get_errno(offset.error());
    // Another client's append has followed the previous part. The caller gets a short count.
    if (error_number == ERANGE) return fail_write(write, EINTR);
    if (error_number == EOPNOTSUPP) {
      // An older server, or one of another kind.
      if (is_continuation) return append_part(write, 0);
      return client_.get_attributes_async(write->inode.handle, {}, write_at_end);
    }
    if (offset && options.has_next_part) {
      write->inode.split_append.store_progress({write->thread_id, call_size, written_size,
                                                write->offset + size, *offset + size,
                                                write->file_handle, write->file});
      if (call_size == 0) await_append_end(write->inode);
    }
    finish_write(write, offset, /*may_be_append=*/true);
  };
  send_append(interrupts_, write, options, finish);
}

void WriteHandler::write_with_unknown_flags(const WritePointer& write) {
  const auto finish = [=, this](const client::Result<uint64_t>& offset) {
    const int error_number = offset ? 0 : client::get_errno(offset.error());
    // With a server of another kind, such a write needs a lock.
    if (error_number == EOPNOTSUPP)
      return write_at_offset(write, write->offset, /*may_be_append=*/true);
    if (error_number != ERANGE) return finish_write(write, offset, /*may_be_append=*/true);
    // The repeated call has the new size as its offset if it is an append, and otherwise the same.
    kernel_cache_.submit_locked_task(
        scheduler_, write->inode.node_id, write->inode,
        [this, file = write->inode.shared_from_this()] { return coherence_.refresh_file(*file); },
        [=](bool is_refreshed) { fail_write(write, is_refreshed ? EINTR : EIO); },
        [=] { fail_write(write, EINTR); });
  };
  // While the offset is the file's size, an append and a positioned write are the same.
  send_append(interrupts_, write, {.expected_size = write->offset}, finish);
}

void WriteHandler::start_write(const WritePointer& write, const std::optional<WriteCall>& call,
                               bool is_append_mode) {
  const KernelFileSize& kernel_size = write->inode.kernel_size;
  const bool is_at_size = kernel_size.may_be_append_offset(write->offset);
  // The kernel would keep that offset as the file position. The repeated call has the real size.
  if (is_at_size && write->offset == CacheCoherence::kUnknownSize)
    return write_with_unknown_flags(write);
  // Only RWF_NOAPPEND gives an offset that is not a size of the kernel's.
  if (call ? call->is_append : is_append_mode && is_at_size) {
    return append_part(write, call ? call->size : 0);
  }
  if (!call && is_at_size) return write_with_unknown_flags(write);
  write_at_offset(write, write->offset, /*may_be_append=*/false);
}

void WriteHandler::write_file(fuse_req_t request, fuse_ino_t node_id, const char* data, size_t size,
                              off_t offset, fuse_file_info* info) {
  Inode& inode = inodes_.get_inode(node_id);
  if (inode.wal_index_memory.is_active())
    return mapping_handler_.write_wal_index(request, inode, {data, size}, offset, *info);
  if (info->writepage)
    return mapping_handler_.write_pages(request, node_id, {data, size}, offset, info);
  OpenHandle& handle = files_.get_handle(info);
  coherence_.record_locked_request(inode, handle.file, offset);
  // The next request overwrites `data`.
  const auto bytes = std::as_bytes(std::span{data, size});
  const auto write = std::make_shared<const Write>(Write{request,
                                                         inode,
                                                         handle.file,
                                                         info->fh,
                                                         static_cast<uint64_t>(offset),
                                                         {bytes.begin(), bytes.end()}});
  const bool is_append_mode = (info->flags & O_APPEND) != 0;
  if (is_append_mode) handle.is_append_mode = true;
  const bool may_be_append = is_append_mode || inode.kernel_size.may_be_append_offset(offset);
  if (!may_be_append) return write_at_offset(write, offset, may_be_append);
  const std::optional<WriteCall> call =
      read_write_call(write->thread_id, offset, is_append_mode, /*may_read_memory=*/false);
  if (!call || !call->needs_memory) return start_write(write, call, is_append_mode);
  scheduler_.submit_task(
      get_memory_queue_id(credentials_.get_thread(request).process_id),
      [=, this] {
        start_write(
            write,
            read_write_call(write->thread_id, offset, is_append_mode, /*may_read_memory=*/true),
            is_append_mode);
        return true;
      },
      [write](bool is_started) {
        if (!is_started) fail_write(write, EIO);
      });
}

}  // namespace rangefs::mount
