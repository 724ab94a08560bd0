#pragma once

#include "mount/handlers/mapping_handler.h"
#include "mount/handlers/mount_services.h"
#include "mount/process/thread_status.h"

namespace rangefs::mount {

/// Answers direct writes.
class WriteHandler {
 public:
  WriteHandler(MountServices& services, MappingHandler& mapping_handler)
      : services_(services), mapping_handler_(mapping_handler) {}

  void write_file(fuse_req_t request, fuse_ino_t node_id, const char* data, size_t size,
                  off_t offset, fuse_file_info* info);

 private:
  struct Write;
  using WritePointer = std::shared_ptr<const Write>;
  void write_at_offset(const WritePointer& write, uint64_t offset, bool may_be_append);
  /// `call_size` is the size of all parts, or 0 if that is unknown.
  void append_part(const WritePointer& write, uint64_t call_size);
  void start_write(const WritePointer& write, const std::optional<WriteCall>& call,
                   bool is_append_mode);
  /// Ends the split append of `inode`, whose size is unknown, when its system call has returned.
  void await_append_end(Inode& inode);
  /// For a write at the kernel's size, which may or may not be an append.
  void write_with_unknown_flags(const WritePointer& write);
  /// `offset` is where the data was written. `may_be_append` is about the system call.
  void finish_write(const WritePointer& write, const client::Result<uint64_t>& offset,
                    bool may_be_append);

  MountServices& services_;
  MappingHandler& mapping_handler_;
  client::Client& client_ = services_.client;
  Scheduler& scheduler_ = services_.scheduler;
  CredentialCache& credentials_ = services_.credentials;
  InodeTable& inodes_ = services_.inodes;
  HandleTable<OpenHandle>& files_ = services_.files;
  FuseKernelCache& kernel_cache_ = services_.kernel_cache;
  CacheCoherence& coherence_ = services_.coherence;
  InterruptMonitor& interrupts_ = services_.interrupts;
};

}  // namespace rangefs::mount
