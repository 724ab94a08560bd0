#pragma once

#include "mount/handlers/lock_handler.h"
#include "mount/handlers/lookup_handler.h"
#include "mount/handlers/mapping_handler.h"
#include "mount/handlers/mount_services.h"
#include "mount/handlers/write_back_handler.h"

namespace rangefs::mount {

/// Opens, creates and releases regular files.
class OpenHandler {
 public:
  OpenHandler(MountServices& services, LookupHandler& lookup_handler,
              MappingHandler& mapping_handler, WriteBackHandler& write_back_handler,
              LockHandler& lock_handler)
      : services_(services),
        lookup_handler_(lookup_handler),
        mapping_handler_(mapping_handler),
        write_back_handler_(write_back_handler),
        lock_handler_(lock_handler) {}

  void open_file(fuse_req_t request, fuse_ino_t node_id, fuse_file_info* info);
  void create_file(fuse_req_t request, fuse_ino_t parent, const char* name, mode_t mode,
                   fuse_file_info* info);
  void release_file(fuse_req_t request, fuse_ino_t node_id, fuse_file_info* info);

 private:
  struct Open;
  Open make_open(fuse_req_t request, fuse_ino_t node_id, int flags);
  void send_open(const std::shared_ptr<Open>& open);
  /// A lost description can still be mapped, so later ones must not share its pages.
  void detach_if_revoked(const client::Handle& file);
  /// `open_token` is from `CacheCoherence::begin_open`.
  void finish_open(const Open& open, client::File file, uint64_t open_token);
  /// Replies to the OPEN that has created the description `info`, or closes that and fails with EIO
  /// if the fence refuses the reply. For any thread.
  void reply_open(fuse_req_t request, Inode& inode, const fuse_file_info& info,
                  client::Access access, bool is_cached, bool keeps_pages);

  void close_description(Inode& inode, const fuse_file_info* info);

  MountServices& services_;
  LookupHandler& lookup_handler_;
  MappingHandler& mapping_handler_;
  WriteBackHandler& write_back_handler_;
  LockHandler& lock_handler_;
  client::Client& client_ = services_.client;
  Scheduler& scheduler_ = services_.scheduler;
  const bool allows_shared_mappings_ = services_.allows_shared_mappings;
  CredentialCache& credentials_ = services_.credentials;
  InodeTable& inodes_ = services_.inodes;
  MappedInodeList& mapped_inodes_ = services_.mapped_inodes;
  HandleTable<OpenHandle>& files_ = services_.files;
  const std::shared_ptr<OpenDescriptionTable>& descriptions_ = services_.descriptions;
  DirectoryCache& directory_cache_ = services_.directory_cache;
  OpenPredictor& open_predictor_ = services_.open_predictor;
  WalIndexRegistry& wal_indexes_ = services_.wal_indexes;
  PageInvalidator& invalidator_ = services_.invalidator;
  CacheCoherence& coherence_ = services_.coherence;
  DiscardNoticeTable& discard_notices_ = services_.discard_notices;
  ProcessFence& fence_ = services_.fence;
  InterruptMonitor& interrupts_ = services_.interrupts;
};

}  // namespace rangefs::mount
