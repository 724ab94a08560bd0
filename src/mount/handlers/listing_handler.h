#pragma once

#include "mount/handlers/mount_services.h"

namespace rangefs::mount {

/// One open directory. The kernel serializes its requests.
struct DirectoryStream {
  client::Credentials opener;
  std::array<ino_t, 2> dot_inode_numbers{};  ///< Of "." and "..".
  client::DirectoryPage page;
  uint64_t max_cookie = UINT64_MAX;  ///< Of the entries that existed when the listing began.
  size_t next_index = 0;             ///< In `page.entries`.
  off_t next_offset = -1;            ///< The offset at which a request continues from `next_index`.
};

/// Lists directories.
class ListingHandler {
 public:
  explicit ListingHandler(MountServices& services) : services_(services) {}

  void open_directory(fuse_req_t request, fuse_ino_t node_id, fuse_file_info* info);
  void read_directory(fuse_req_t request, fuse_ino_t node_id, size_t size, off_t offset,
                      fuse_file_info* info);
  void release_directory(fuse_req_t request, fuse_ino_t node_id, fuse_file_info* info);

 private:
  void reply_directory(fuse_req_t request, DirectoryStream& stream, size_t size, off_t offset);

  MountServices& services_;
  client::Client& client_ = services_.client;
  CredentialCache& credentials_ = services_.credentials;
  InodeTable& inodes_ = services_.inodes;
  InterruptMonitor& interrupts_ = services_.interrupts;

  HandleTable<DirectoryStream> directories_;
};

}  // namespace rangefs::mount
