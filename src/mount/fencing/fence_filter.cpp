#include "mount/fencing/fence_filter.h"

#include "mount/fencing/request_classifier.h"

namespace rangefs::mount {

bool FenceFilter::admit_request(const fuse_in_header& header) {
  return fence_.admit_request(classify_request(header));
}

int FenceFilter::finish_request(uint64_t unique_id, const void* result) {
  const int error_number = fence_.finish_request(unique_id);
  // The kernel does not get the reference of a LOOKUP reply that is replaced.
  if (error_number == ProcessFence::kStaleLookupError && result != nullptr) {
    const fuse_ino_t node_id = static_cast<const fuse_entry_out*>(result)->nodeid;
    if (node_id != 0) inodes_.remove_references(node_id, 1);
  }
  return error_number;
}

}  // namespace rangefs::mount
