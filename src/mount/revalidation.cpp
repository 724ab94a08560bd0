// What FileSystem does between a lock's grant and its reply: earlier holders may have changed data
// and sizes of which the kernel has copies. See journal/mount-file-size.md.

#include "mount/file_system.h"
#include "mount/thread_status.h"

namespace rangefs::mount {

void FileSystem::revalidate_file(pid_t thread_id, Inode& inode, client::FileVersion version,
                                 const std::shared_ptr<CompletionGroup>& group) {
  const bool has_stale_size = !inode.kernel_size.is_exactly(version.size);
  const bool has_stale_pages = inode.is_mapped && inode.page_cache_change != version.change;
  if (!has_stale_size && !has_stale_pages) return;
  const auto update_kernel = [=, this, inode = inode.shared_from_this(), change = version.change] {
    // No notification sets a size: the kernel takes one only from the reply to its own request.
    if (has_stale_size) {
      inode->kernel_size.refresh_bounds(
          [&] { return refresh_file_size(thread_id, inode->inode_number); });
    }
    if (!has_stale_pages) return true;
    if (!invalidator_.invalidate_pages(inode->node_id, *inode->mapped_file)) return false;
    inode->page_cache_change = change;
    return true;
  };
  invalidator_.run_task(update_kernel,
                        [group](bool is_done) { group->record_error(is_done ? 0 : EIO); });
}

void FileSystem::revalidate_files(fuse_req_t request, Inode& inode, OpenHandle& handle,
                                  client::Range range, const client::VersionedGrant& grant) {
  const uint64_t serial = handle.file.get_delegation_serial();
  // Another client can extend the file without recalling a range.
  const bool may_have_new_end =
      !handle.file.is_delegated() &&
      (range.length == client::kToEndOfFile ||
       inode.kernel_size.may_be_within(range.offset, range.offset + range.length));
  const bool may_follow_other_holder =
      grant.grantor != client::Grantor::kLocal || serial != handle.validated_serial;
  if (!may_follow_other_holder && !may_have_new_end) return reply_status(request, {});
  const pid_t thread_id = fuse_req_ctx(request)->pid;
  // A lock in one file can guard the pages and the size of another.
  auto inodes = inodes_.list_mapped_inodes();
  const auto add_inode = [&inodes](const std::shared_ptr<Inode>& file) {
    if (std::ranges::find(inodes, file) == inodes.end()) inodes.push_back(file);
  };
  add_inode(inode.shared_from_this());
  if (may_follow_other_holder) {
    for (const auto& file : unlocked_files_.list_shared_inodes(handle.process_id)) {
      // Otherwise an outage of one replica group would stall the locks of the others.
      if (file->handle.group_index == inode.handle.group_index) add_inode(file);
    }
  }
  const auto ticket = interrupts_.watch_request(request, InterruptPolicy::kAbandonOnKill);
  const auto group = std::make_shared<CompletionGroup>(
      [this, ticket, serial, &handle, grantor = grant.grantor](int error_number) {
        if (!interrupts_.finish_request(ticket)) return;
        if (error_number == 0 && grantor == client::Grantor::kLocal)
          handle.validated_serial = serial;
        fuse_reply_err(ticket.request, error_number);
      });
  for (const std::shared_ptr<Inode>& file : inodes) {
    if (file.get() == &inode && grant.version) {
      revalidate_file(thread_id, *file, *grant.version, group);
      continue;
    }
    // A call fails only if the file or the mount is gone, which its next use reports.
    client_.get_attributes_async(
        file->handle, {}, [=, this](const client::Result<client::Attributes>& attributes) {
          if (attributes)
            revalidate_file(thread_id, *file, {attributes->size, attributes->change}, group);
        });
  }
}

}  // namespace rangefs::mount
