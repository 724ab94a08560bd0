// ALLOCATE, DEALLOCATE and SEEK (RFC 7862 sections 15.1, 15.4 and 15.11).

#include "state/arbitration/io_access.h"
#include "state/linux_compat/stale_page_guard.h"
#include "state/operations/operations.h"

namespace rangefs {
namespace {

/// Bounds the work of one ALLOCATE. The rest of its range counts as a hole.
constexpr size_t kMaxExaminedExtentCount = 1024;

Status check_space_range(uint64_t offset, uint64_t length) {
  return length == 0 || length > UINT64_MAX - offset ? Status::kInval : Status::kOk;
}

/// The store is copy-on-write and so cannot reserve space. Fails if the holes would not fit now.
Status check_available_space(Store& store, FileId file_id, ByteSpan span) {
  const uint64_t available_size = store.get_space_usage().available_bytes;
  uint64_t hole_size = span.end - span.offset;
  for (size_t count = 0; hole_size > available_size; ++count) {
    RANGEFS_ASSIGN_OR_RETURN(data, store.find_data_range(file_id, span.offset));
    if (data.length == 0 || data.offset >= span.end || count == kMaxExaminedExtentCount) {
      return Status::kNoSpc;
    }
    span.offset = std::min(data.offset + data.length, span.end);
    hole_size -= span.offset - data.offset;
  }
  return Status::kOk;
}

}  // namespace

Status execute_operation(Compound& compound, const nfs::AllocateArgs& args) {
  Store& store = compound.get_store();
  const LockedFile file = compound.get_server().files.lock_file(compound.current.file_id);
  RANGEFS_ASSIGN_OR_RETURN(metadata, store.get_metadata(file->id));
  RANGEFS_RETURN_IF_ERROR(check_space_range(args.offset, args.length));
  const ByteSpan span{args.offset, args.offset + args.length};
  RANGEFS_RETURN_IF_ERROR(
      authorize_io(compound, *file, metadata, args.stateid, nfs::kShareWrite,
                   get_io_range(std::max(args.offset, metadata.size), args.length)));
  if (span.end > Store::kMaxFileSize) return Status::kFBig;
  RANGEFS_RETURN_IF_ERROR(check_available_space(store, file->id, span));
  if (span.end > metadata.size) {
    const MetadataUpdate update{.mode = get_mode_after_write(compound.caller, metadata),
                                .size = span.end};
    if (const auto result = store.update_metadata(file->id, update, compound.get_call_record());
        !result) {
      return convert_error(result.error());
    }
  }
  // The size may come from a write that is not yet stable.
  compound.require_durable(store.get_last_position());
  return Status::kOk;
}

Status execute_operation(Compound& compound, const nfs::DeallocateArgs& args) {
  Store& store = compound.get_store();
  const LockedFile file = compound.get_server().files.lock_file(compound.current.file_id);
  RANGEFS_ASSIGN_OR_RETURN(metadata, store.get_metadata(file->id));
  RANGEFS_RETURN_IF_ERROR(check_space_range(args.offset, args.length));
  RANGEFS_RETURN_IF_ERROR(authorize_io(compound, *file, metadata, args.stateid, nfs::kShareWrite,
                                       get_io_range(args.offset, args.length)));
  if (args.offset >= metadata.size) return Status::kOk;
  const ByteSpan span{args.offset, std::min(args.offset + args.length, metadata.size)};
  RANGEFS_RETURN_IF_ERROR(guard_deallocation(compound, *file, span));
  RANGEFS_RETURN_IF_ERROR(clear_set_id_bits(compound, metadata));
  RANGEFS_ASSIGN_OR_RETURN(position,
                           store.deallocate_range(file->id, {span.offset, span.end - span.offset},
                                                  compound.get_call_record()));
  compound.require_durable(position);
  return Status::kOk;
}

Status execute_operation(Compound& compound, const nfs::SeekArgs& args) {
  if (args.content > nfs::DataContent::kHole) return Status::kInval;
  Store& store = compound.get_store();
  const LockedFile file = compound.get_server().files.lock_file(compound.current.file_id);
  RANGEFS_ASSIGN_OR_RETURN(metadata, store.get_metadata(file->id));
  RANGEFS_RETURN_IF_ERROR(authorize_io(compound, *file, metadata, args.stateid, nfs::kShareRead));
  if (args.offset >= metadata.size) return Status::kNxIo;
  RANGEFS_ASSIGN_OR_RETURN(data, store.find_data_range(file->id, args.offset));
  uint64_t offset = data.length == 0 ? metadata.size : data.offset;
  if (args.content == nfs::DataContent::kHole) {
    offset = offset > args.offset ? args.offset : data.offset + data.length;
  }
  compound.reply(nfs::SeekResult{offset >= metadata.size, offset});
  return Status::kOk;
}

}  // namespace rangefs
