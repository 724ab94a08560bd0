
#include "mount/handlers/listing_handler.h"

#include "base/snapshot_directory.h"

namespace rangefs::mount {
namespace {

constexpr uint32_t kDirectoryPageBytes = 256 * 1024;
/// The offset after "." and "..". The server's cookies are larger.
constexpr off_t kFirstEntryOffset = 2;

/// The reply to a READDIR request.
class DirectoryBuffer {
 public:
  DirectoryBuffer(fuse_req_t request, size_t capacity) : request_(request), bytes_(capacity) {}

  /// Returns false if the entry does not fit.
  bool add_entry(const char* name, ino_t inode_number, mode_t type_bits, off_t next_offset) {
    const struct stat status { .st_ino = inode_number, .st_mode = type_bits };
    const size_t free_size = bytes_.size() - size_;
    const size_t entry_size =
        fuse_add_direntry(request_, bytes_.data() + size_, free_size, name, &status, next_offset);
    if (entry_size > free_size) return false;
    size_ += entry_size;
    return true;
  }
  void send_reply() const { fuse_reply_buf(request_, bytes_.data(), size_); }

 private:
  fuse_req_t request_;
  std::vector<char> bytes_;
  size_t size_ = 0;
};

/// Omits the names that were added since the listing began. Otherwise it would never end for a
/// program that renames each entry.
void store_page(DirectoryStream& stream, client::DirectoryPage page, off_t offset) {
  if (offset <= kFirstEntryOffset) stream.max_cookie = page.max_cookie;
  const auto is_new = [&](const auto& entry) { return entry.cookie > stream.max_cookie; };
  if (page.max_cookie != stream.max_cookie && std::erase_if(page.entries, is_new) > 0)
    page.is_last = true;
  stream.page = std::move(page);
  stream.next_index = 0;
}

}  // namespace

void ListingHandler::open_directory(fuse_req_t request, fuse_ino_t node_id, fuse_file_info* info) {
  const Inode& inode = inodes_.get_inode(node_id);
  DirectoryStream& stream = directories_.create_handle(*info);
  stream.opener = credentials_.read_credentials(request);
  stream.dot_inode_numbers = {inode.inode_number, node_id == FUSE_ROOT_ID
                                                      ? inode.inode_number
                                                      : inode.parent_inode_number.load()};
  fuse_reply_open(request, info);
}

void ListingHandler::reply_directory(fuse_req_t request, DirectoryStream& stream, size_t size,
                                     off_t offset) {
  DirectoryBuffer buffer(request, size);
  if (offset < 1) buffer.add_entry(".", stream.dot_inode_numbers[0], S_IFDIR, 1);
  if (offset < 2) buffer.add_entry("..", stream.dot_inode_numbers[1], S_IFDIR, kFirstEntryOffset);
  stream.next_offset = std::max(offset, kFirstEntryOffset);
  for (; stream.next_index < stream.page.entries.size(); ++stream.next_index) {
    const auto& [name, cookie, node] = stream.page.entries[stream.next_index];
    if (!buffer.add_entry(name.c_str(), inodes_.get_inode_number(node.attributes),
                          get_type_bits(node.attributes.type), static_cast<off_t>(cookie))) {
      break;
    }
    stream.next_offset = static_cast<off_t>(cookie);
  }
  buffer.send_reply();
}

void ListingHandler::read_directory(fuse_req_t request, fuse_ino_t node_id, size_t size,
                                    off_t offset, fuse_file_info* info) {
  DirectoryStream& stream = directories_.get_handle(info);
  // The kernel discards the entries that do not fit the caller's buffer, and asks for them again.
  const auto& entries = stream.page.entries;
  while (offset > kFirstEntryOffset && offset != stream.next_offset && stream.next_index > 1) {
    stream.next_offset = static_cast<off_t>(entries[--stream.next_index - 1].cookie);
  }
  if (offset == stream.next_offset && (stream.next_index < entries.size() || stream.page.is_last)) {
    return reply_directory(request, stream, size, offset);
  }
  const client::Caller caller = stream.opener;
  const client::Handle handle = inodes_.get_handle(node_id);
  const ListedEntryCache::DirectoryKey key{handle.group_index,
                                           *inodes_.get_inode(node_id).directory_id};
  // readdir(3) takes ENOENT for the end. That is right for a removed directory, which was empty,
  // but not for one of a deleted snapshot.
  const bool is_in_snapshot = (*inodes_.get_inode(node_id).directory_id & kSnapshotFileIdFlag) != 0;
  const auto reply_failure = is_in_snapshot ? reply_error : reply_entry_error;
  const auto ticket = interrupts_.watch_request(request, InterruptPolicy::kAbandonOnKill);
  client_.read_directory_async(handle, offset > kFirstEntryOffset ? offset : 0, kDirectoryPageBytes,
                               caller,
                               [=, this, &stream](client::Result<client::DirectoryPage> page) {
                                 if (!interrupts_.finish_request(ticket)) return;
                                 if (!page) return reply_failure(request, page.error());
                                 services_.listed_entries.record_page(key, *page);
                                 store_page(stream, std::move(*page), offset);
                                 reply_directory(request, stream, size, offset);
                               });
}

void ListingHandler::release_directory(fuse_req_t request, fuse_ino_t /*node_id*/,
                                       fuse_file_info* info) {
  directories_.remove_handle(info);
  fuse_reply_err(request, 0);
}

}  // namespace rangefs::mount
