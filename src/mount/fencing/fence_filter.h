#pragma once

#include "mount/fuse/kernel_channel.h"
#include "mount/inodes/inode_table.h"
#include "posix/fencing/process_fence.h"

namespace rangefs::mount {

/// Passes each FUSE request and reply to the ProcessFence. Thread-safe.
class FenceFilter final : public RequestFilter {
 public:
  FenceFilter(ProcessFence& fence, InodeTable& inodes) : fence_(fence), inodes_(inodes) {}

  [[nodiscard]] bool admit_request(const fuse_in_header& header) override;
  [[nodiscard]] int finish_request(uint64_t unique_id, const void* result) override;

 private:
  ProcessFence& fence_;
  InodeTable& inodes_;
};

}  // namespace rangefs::mount
