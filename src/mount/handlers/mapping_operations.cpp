// The FileSystem handlers that write back and drop the kernel's cached pages.
//
// Cached pages are written back before an unlock, and dropped when another client changes the file.

#include <spdlog/spdlog.h>

#include "mount/handlers/file_system.h"

namespace rangefs::mount {
namespace {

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

void FileSystem::write_pages(fuse_req_t request, fuse_ino_t node_id, std::string_view data,
                             off_t offset, fuse_file_info* info) {
  Inode& inode = inodes_.get_inode(node_id);
  const auto& mapped = inode.mapped_file;
  const bool includes_failures = !fence_.has_change_before(node_id, TimePoint::max());
  auto changes = mapped ? mapped->take_changes(offset, data, includes_failures) : std::nullopt;
  // The next unlock, fsync or close reports a failure. The kernel would report it to an unrelated
  // call, and would then skip the FLUSH that releases a close's locks.
  const auto reply = [request, size = data.size(),
                      write_back = revalidator_.begin_write_back(inode)](int /*error_number*/) {
    fuse_reply_write(request, size);
  };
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

void FileSystem::resend_failed_changes(Inode& inode,
                                       const std::shared_ptr<CompletionGroup>& group) {
  if (!inode.is_mapped || !inode.mapped_file->has_failures()) return;
  // On the request loop, so that no direct change begins between the check and the resend.
  client_.call_after({}, [=, this, file = inode.shared_from_this()] {
    // That change can replace the failed bytes, which must not be sent behind it.
    if (fence_.has_change_before(file->node_id, TimePoint::max())) {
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
void FileSystem::drop_changed_pages(Inode& inode, client::Range range, std::function<void()> next) {
  if (!inode.is_mapped) return next();
  inode.mapped_file->clear_failures(range.offset, range.offset + range.length);
  invalidator_.run_task(
      inode.node_id,
      [this, range, node_id = inode.node_id] {
        return invalidator_.invalidate_range(node_id, static_cast<off_t>(range.offset),
                                             static_cast<off_t>(range.length));
      },
      [next = std::move(next)](bool /*is_invalidated*/) { next(); });
}

}  // namespace rangefs::mount
