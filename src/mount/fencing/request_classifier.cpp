#include "mount/fencing/request_classifier.h"

#include <fcntl.h>

namespace rangefs::mount {
namespace {

/// FUSE_STATX of Linux 6.6.
constexpr uint32_t kStatxOpcode = 52;

uint64_t get_file_handle(const fuse_in_header& header) {
  switch (header.opcode) {
    case FUSE_SETATTR: {
      const auto& arguments = get_arguments<fuse_setattr_in>(header);
      return (arguments.valid & FATTR_FH) != 0 ? arguments.fh : 0;
    }
    case FUSE_COPY_FILE_RANGE:
      return get_arguments<fuse_copy_file_range_in>(header).fh_out;
    case FUSE_READ:
    case FUSE_WRITE:
    case FUSE_FSYNC:
    case FUSE_FALLOCATE:
    case FUSE_SETLK:
    case FUSE_SETLKW:
    case FUSE_FLUSH:
    case FUSE_RELEASE:
      return get_arguments<uint64_t>(header);
    default:
      return 0;
  }
}

RequestKind get_open_kind(uint32_t flags) {
  if ((flags & O_TRUNC) != 0) return RequestKind::kChange;
  return (flags & O_ACCMODE) == O_RDONLY ? RequestKind::kReadOnlyOpen : RequestKind::kWritableOpen;
}

RequestKind get_kind(const fuse_in_header& header) {
  switch (header.opcode) {
    case FUSE_INIT:
    case FUSE_DESTROY:
    case FUSE_FLUSH:
    case FUSE_RELEASE:
    case FUSE_RELEASEDIR:
    case FUSE_FORGET:
    case FUSE_BATCH_FORGET:
    case FUSE_INTERRUPT:
    case FUSE_NOTIFY_REPLY:
      return RequestKind::kRelease;
    case FUSE_LOOKUP:
    case FUSE_GETATTR:
    case kStatxOpcode:
    case FUSE_READLINK:
      return RequestKind::kPathLookup;
    case FUSE_READ:
    case FUSE_LSEEK:
    case FUSE_POLL:
    case FUSE_GETLK:
    case FUSE_STATFS:
    case FUSE_ACCESS:
    case FUSE_GETXATTR:
    case FUSE_LISTXATTR:
    case FUSE_OPENDIR:
    case FUSE_READDIR:
    case FUSE_READDIRPLUS:
    case FUSE_FSYNC:
    case FUSE_FSYNCDIR:
    case FUSE_SYNCFS:
      return RequestKind::kRead;
    case FUSE_SETLK:
    case FUSE_SETLKW:
      return get_arguments<fuse_lk_in>(header).lk.type == F_UNLCK ? RequestKind::kRelease
                                                                  : RequestKind::kRead;
    case FUSE_OPEN:
      return get_open_kind(get_arguments<fuse_open_in>(header).flags);
    case FUSE_WRITE:
      return (get_arguments<fuse_write_in>(header).write_flags & FUSE_WRITE_CACHE) != 0
                 ? RequestKind::kRelease
                 : RequestKind::kChange;
    case FUSE_SETATTR:
      return (get_arguments<fuse_setattr_in>(header).valid & FATTR_SIZE) != 0
                 ? RequestKind::kChange
                 : RequestKind::kAttributeChange;
    case FUSE_SETXATTR:
    case FUSE_REMOVEXATTR:
      return RequestKind::kAttributeChange;
    default:
      return RequestKind::kChange;
  }
}

}  // namespace

FenceRequest classify_request(const fuse_in_header& header) {
  return {.kind = get_kind(header),
          .id = header.unique,
          .thread_id = static_cast<pid_t>(header.pid),
          .node_id = header.opcode == FUSE_COPY_FILE_RANGE
                         ? get_arguments<fuse_copy_file_range_in>(header).nodeid_out
                         : header.nodeid,
          .file_handle = get_file_handle(header),
          .is_name_lookup = header.opcode == FUSE_LOOKUP,
          .may_be_barrier = header.opcode == FUSE_REMOVEXATTR,
          .closing_owner_id = header.opcode == FUSE_FLUSH
                                  ? std::optional{get_arguments<fuse_flush_in>(header).lock_owner}
                                  : std::nullopt,
          .ends_description = header.opcode == FUSE_RELEASE};
}

}  // namespace rangefs::mount
