#pragma once

#include "mount/handlers/lock_handler.h"
#include "mount/handlers/mapping_handler.h"
#include "mount/handlers/mount_services.h"
#include "mount/handlers/page_read_handler.h"
#include "mount/handlers/write_back_handler.h"

namespace rangefs::mount {

/// Answers direct reads, fsync, fallocate, copy_file_range, and lseek with SEEK_DATA or SEEK_HOLE.
class DataHandler {
 public:
  DataHandler(MountServices& services, PageReadHandler& page_read_handler,
              MappingHandler& mapping_handler, WriteBackHandler& write_back_handler,
              LockHandler& lock_handler)
      : services_(services),
        page_read_handler_(page_read_handler),
        mapping_handler_(mapping_handler),
        write_back_handler_(write_back_handler),
        lock_handler_(lock_handler) {}

  void read_file(fuse_req_t request, fuse_ino_t node_id, size_t size, off_t offset,
                 fuse_file_info* info);
  void sync_file(fuse_req_t request, fuse_ino_t node_id, int is_data_only, fuse_file_info* info);

  void allocate_range(fuse_req_t request, fuse_ino_t node_id, int mode, off_t offset, off_t length,
                      fuse_file_info* info);
  void copy_range(fuse_req_t request, fuse_ino_t source_node_id, off_t source_offset,
                  fuse_file_info* source_info, fuse_ino_t node_id, off_t offset,
                  fuse_file_info* info, size_t size, int flags);
  void seek_file(fuse_req_t request, fuse_ino_t node_id, off_t offset, int whence,
                 fuse_file_info* info);

 private:
  MountServices& services_;
  PageReadHandler& page_read_handler_;
  MappingHandler& mapping_handler_;
  WriteBackHandler& write_back_handler_;
  LockHandler& lock_handler_;
  InodeTable& inodes_ = services_.inodes;
  HandleTable<OpenHandle>& files_ = services_.files;
  CacheCoherence& coherence_ = services_.coherence;
  InterruptMonitor& interrupts_ = services_.interrupts;
};

}  // namespace rangefs::mount
