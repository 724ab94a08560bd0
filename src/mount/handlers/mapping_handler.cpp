// Cached pages are written back before an unlock, and dropped when another client changes the file.

#include "mount/handlers/mapping_handler.h"

#include <spdlog/spdlog.h>

#include "mount/fuse/reply_writer.h"
#include "mount/process/thread_status.h"

namespace rangefs::mount {
namespace {

constexpr size_t kMaxReaderCount = 4096;

void write_changes(Inode& inode, const client::File& file, std::vector<MappedFile::Change> changes,
                   const std::shared_ptr<CompletionGroup>& group) {
  const auto buffer = std::make_shared<std::vector<MappedFile::Change>>(std::move(changes));
  for (const MappedFile::Change& change : *buffer) {
    file.write_async(change.offset, std::as_bytes(std::span{change.bytes}), kWriteStability,
                     [inode = inode.shared_from_this(), buffer, &change,
                      group](const client::Result<void>& result) {
                       // The stores of a revoked holder must never reach the server.
                       if (result || result.error().code == client::ErrorCode::kLockLost) {
                         inode->mapped_file->clear_failures(change.offset,
                                                            change.offset + change.bytes.size());
                       } else {
                         inode->mapped_file->record_failure(change);
                       }
                       if (result) return;
                       if (result.error().code == client::ErrorCode::kLockLost)
                         inode->mapped_file->record_loss();
                       group->record_error(client::get_errno(result.error()));
                     });
  }
}

}  // namespace

void MappingHandler::write_pages(fuse_req_t request, fuse_ino_t node_id, std::string_view data,
                                 off_t offset, fuse_file_info* info) {
  Inode& inode = inodes_.get_inode(node_id);
  const auto& mapped = inode.mapped_file;
  const bool includes_failures = !fence_.has_pending_change(node_id);
  auto changes = mapped ? mapped->take_changes(offset, data, includes_failures) : std::nullopt;
  // The next unlock, fsync or close reports a failure. The kernel would report it to an unrelated
  // call, and would then skip the FLUSH that releases a close's locks.
  const auto reply = [request, size = data.size(), write_back = coherence_.begin_write_back(inode)](
                         int /*error_number*/) { fuse_reply_write(request, size); };
  readers_since_write_back_.clear();
  if (!changes) {
    spdlog::error("refused to write back offset={} size={}: a page has no copy", offset,
                  data.size());
    if (mapped) mapped->record_loss();
    return reply(0);
  }
  // All mappings share the page, so it may have the stores of a process whose locks were revoked.
  const auto admission = store_fence_.try_begin_write_back();
  if (!admission || inode.read_write_files.has_lost_file()) {
    mapped->clear_failures();
    mapped->record_loss();
    invalidator_.drop_pages(inode, nullptr);
    return reply(0);
  }
  if (!changes->empty()) {
    inode.kernel_size.record_store(changes->back().offset + changes->back().bytes.size());
  }
  write_changes(inode, files_.get_handle(info).file, std::move(*changes),
                std::make_shared<CompletionGroup>(
                    [reply, admission](int error_number) { reply(error_number); }));
}

void MappingHandler::resend_failed_changes(Inode& inode,
                                           const std::shared_ptr<CompletionGroup>& group) {
  if (!inode.is_mapped || !inode.mapped_file->has_failures()) return;
  // On the request loop, so that no direct change begins between the check and the resend.
  client_.call_after({}, [=, this, file = inode.shared_from_this()] {
    // That change can replace the failed bytes, which must not be sent behind it.
    if (fence_.has_pending_change(file->node_id)) {
      return fence_.call_after_changes(file->node_id,
                                       [=, this] { resend_failed_changes(*file, group); });
    }
    const auto admission = store_fence_.try_begin_write_back();
    if (!admission || file->read_write_files.has_lost_file()) {
      file->mapped_file->discard_failures();
      return group->record_error(EIO);
    }
    write_changes(*file, file->read_write_files.get_any_file(),
                  file->mapped_file->list_failed_changes(),
                  std::make_shared<CompletionGroup>(
                      [group, admission](int error_number) { group->record_error(error_number); }));
  });
}

// The kernel drops the range's pages before a direct write, but a fault can read them again before
// the server has the data.
void MappingHandler::drop_changed_pages(Inode& inode, client::Range range,
                                        std::function<void()> next) {
  if (!inode.is_mapped) return next();
  inode.mapped_file->clear_failures(range.offset, range.offset + range.length);
  const auto invalidate = [this, range, node_id = inode.node_id] {
    return kernel_cache_.invalidate_range(node_id, static_cast<off_t>(range.offset),
                                          static_cast<off_t>(range.length));
  };
  const auto finish = [next = std::move(next)](bool /*is_invalidated*/) { next(); };
  kernel_cache_.submit_locked_task(
      scheduler_, inode.node_id, inode, invalidate, finish, [=, this, node_id = inode.node_id] {
        scheduler_.submit_task(get_bypass_queue_id(node_id, /*serial=*/0), invalidate, finish);
      });
}

// The kernel has pinned the buffer's pages and made them dirty. If they belong to a mapping and
// have been dropped since, which takes a write-back, the reply fills pages that no longer belong to
// it.
void MappingHandler::reply_read(fuse_req_t request, const Inode& inode, uint64_t offset,
                                const std::shared_ptr<char[]>& data, size_t size) {
  std::vector<ino_t> mapped_numbers;
  for (const auto& mapped : mapped_inodes_.list_inodes()) {
    if (!mapped->read_write_files.is_empty()) mapped_numbers.push_back(mapped->inode_number);
  }
  const auto reply = [&] { fuse_reply_buf(request, data.get(), size); };
  if (mapped_numbers.empty()) return reply();
  if (readers_since_write_back_.size() >= kMaxReaderCount) readers_since_write_back_.clear();
  const Thread thread = credentials_.get_thread(request);
  if (!readers_since_write_back_.insert(thread.thread_id).second) {
    return ReplyWriter::call_without_queue(reply);  // It must precede the next write-back.
  }
  scheduler_.submit_task(
      get_memory_queue_id(thread.process_id),
      [=, inode_number = inode.inode_number] {
        return fill_mapped_buffers(thread.thread_id, inode_number, offset, {data.get(), size},
                                   mapped_numbers);
      },
      [=](bool is_filled) {
        is_filled ? fuse_reply_buf(request, data.get(), size) : fuse_reply_err(request, EIO);
      });
}

void MappingHandler::activate_wal_index(Inode& inode) {
  inode.wal_index_memory.activate();
  if (inode.is_mapped) inode.mapped_file->clear_failures();
  mapped_inodes_.set_mapped(inode, false);
}

void MappingHandler::write_wal_index(fuse_req_t request, Inode& inode, std::string_view data,
                                     off_t offset, const fuse_file_info& info) {
  if (!inode.wal_index_memory.write_bytes(offset, data)) {
    return static_cast<void>(fuse_reply_err(request, EFBIG));
  }
  if (info.writepage) return static_cast<void>(fuse_reply_write(request, data.size()));
  // SQLite writes only to extend the file. The kernel keeps the page locked until the reply, which
  // therefore must not wait for an invalidation or a refresh of the size.
  const auto buffer = std::make_shared<std::string>(data);
  const auto reply = [=, &inode] {
    inode.kernel_size.record_write(offset + buffer->size());
    fuse_reply_write(request, buffer->size());
  };
  files_.get_handle(&info).file.write_async(
      offset, std::as_bytes(std::span{*buffer}), kWriteStability,
      [=](const client::Result<void>& result) { reply_result(request, result, reply); });
}

}  // namespace rangefs::mount
