#pragma once

#include "mount/handlers/mount_services.h"

namespace rangefs::mount {

/// Reads and changes extended attributes, two of which are the kernel's form of the ACLs. Only a
/// list and a "user." attribute are read from the server. See journal/design/mount/acls.md.
class XattrHandler {
 public:
  explicit XattrHandler(MountServices& services) : services_(services) {}

  void get_attribute(fuse_req_t request, fuse_ino_t node_id, const char* name, size_t size);
  void list_attributes(fuse_req_t request, fuse_ino_t node_id, size_t size);
  void set_attribute(fuse_req_t request, fuse_ino_t node_id, const char* name, const char* value,
                     size_t size, int flags);
  void remove_attribute(fuse_req_t request, fuse_ino_t node_id, const char* name);

 private:
  /// Calls `next`, or fails `request`. No LOOKUP precedes a call on the root, so this brings its
  /// ACLs up to date, and later drops the kernel's copies, which have no timeout.
  void call_with_current_acls(fuse_req_t request, Inode& inode, std::function<void()> next);
  void reply_names(fuse_req_t request, fuse_ino_t node_id, size_t size);
  [[nodiscard]] bool is_acl_name(std::string_view name) const;
  void change_attribute(fuse_req_t request, Inode& inode, client::ExtendedAttributeChange change);
  void change_acl(fuse_req_t request, Inode& inode, std::string_view name, std::string_view value);

  MountServices& services_;
  client::Client& client_ = services_.client;
  CredentialCache& credentials_ = services_.credentials;
  InodeTable& inodes_ = services_.inodes;
  InterruptMonitor& interrupts_ = services_.interrupts;

  std::atomic<bool> is_root_invalidation_scheduled_ = false;
};

}  // namespace rangefs::mount
