#pragma once

#include "mount/handlers/lookup_handler.h"
#include "mount/handlers/mount_services.h"

namespace rangefs::mount {

/// Changes names, and reports free space. A fatal signal does not end a change that has been sent:
/// it must not take effect after the caller's locks are released.
class NameHandler {
 public:
  NameHandler(MountServices& services, LookupHandler& lookup_handler)
      : services_(services), lookup_handler_(lookup_handler) {}

  void get_usage(fuse_req_t request, fuse_ino_t node_id);
  void make_node(fuse_req_t request, fuse_ino_t parent, const char* name, mode_t mode,
                 dev_t device);
  void make_directory(fuse_req_t request, fuse_ino_t parent, const char* name, mode_t mode);
  void make_symlink(fuse_req_t request, const char* target, fuse_ino_t parent, const char* name);
  void make_link(fuse_req_t request, fuse_ino_t node_id, fuse_ino_t parent, const char* name);
  void remove_file(fuse_req_t request, fuse_ino_t parent, const char* name);
  void remove_directory(fuse_req_t request, fuse_ino_t parent, const char* name);
  void rename_entry(fuse_req_t request, fuse_ino_t source_parent, const char* source_name,
                    fuse_ino_t target_parent, const char* target_name, unsigned flags);

 private:
  /// Lets the reply to a change bring the new attributes of its directory.
  struct DirectoryUpdate {
    LeasedDirectories::Ticket ticket;
    std::shared_ptr<std::optional<client::Attributes>> attributes;
  };

  DirectoryUpdate begin_update(const Inode& directory);
  /// Call when the change has returned, whatever its result.
  void finish_update(Inode& directory, const DirectoryUpdate& update,
                     LeasedDirectories::EntryChange change);
  void create_node(fuse_req_t request, fuse_ino_t parent, const char* name,
                   const client::NodeSpecification& specification);
  /// Runs `start(options, callback)`, which changes an entry of `parent`. If that must wait for a
  /// file, restarts the system call instead. `existing_name` is as in RestartedCallTable::Call.
  /// `target` is the new name of a rename.
  template <typename Value>
  void change_name(fuse_req_t request, fuse_ino_t parent, const char* existing_name,
                   client::NameOptions options, auto start, client::Callback<Value> callback,
                   const RestartedCallTable::Call& target = {});
  /// The completion of a call that adds `name` to `parent`.
  client::Callback<client::Node> make_creation_callback(fuse_req_t request, fuse_ino_t parent,
                                                        const char* name,
                                                        const DirectoryUpdate& update = {});
  /// Call after an RMDIR of `directory`, or a RENAME over it, whatever its result.
  void record_directory_removal(Inode& directory, bool has_succeeded);

  MountServices& services_;
  LookupHandler& lookup_handler_;
  client::Client& client_ = services_.client;
  CredentialCache& credentials_ = services_.credentials;
  InodeTable& inodes_ = services_.inodes;
  DirectoryCache& directory_cache_ = services_.directory_cache;
  TemporaryFileTable& temporary_files_ = services_.temporary_files;
  RestartedCallTable& restarted_calls_ = services_.restarted_calls;
  InterruptMonitor& interrupts_ = services_.interrupts;
};

}  // namespace rangefs::mount
