// COPY within this server (RFC 7862 section 15.2): a read, and then a stable write. Each operation
// copies at most kMaxIoSize bytes, so it occupies its thread no longer than a WRITE.

#include "state/arbitration/io_access.h"
#include "state/model/store_waits.h"
#include "state/mutation/data_mutations.h"
#include "state/operations/operations.h"
#include "state/recovery/restore_marks.h"

namespace rangefs {
namespace {

/// Reads from the current file.
NfsResult<std::string> read_source(Compound& compound, const nfs::CopyArgs& args) {
  StoreReader& store = compound.get_store();
  const LockedFile file = compound.get_server().files.lock_file(compound.current.file_id);
  RANGEFS_ASSIGN_OR_RETURN(metadata, store.get_metadata(file->id));
  const uint64_t offset = args.source_offset;
  const uint64_t remaining_size = metadata.size - std::min(offset, metadata.size);
  const uint64_t count = args.count != 0 ? args.count : remaining_size;
  const size_t size = std::min<uint64_t>(count, kMaxIoSize);
  RANGEFS_RETURN_IF_ERROR(
      admit_read(compound, *file, metadata, args.source_stateid, get_io_range(offset, size)));
  RANGEFS_RETURN_IF_ERROR(check_restore_mark_for_read(compound, *file));
  if (offset > metadata.size || count > remaining_size) {
    // Linux limits the range to its own size, which includes buffered writes beyond that range.
    // Only after NFS4ERR_XDEV does it copy the data itself and still use COPY for later calls.
    return Failure{compound.get_client().is_linux ? Status::kXDev : Status::kInval};
  }
  std::string data(size, '\0');
  const auto result = store.read_file(file->id, offset, data);
  if (!result && result.error() == StoreError::kWouldBlock) {
    return Failure{wait_for_data(compound, file->id, {offset, size})};
  }
  if (!result) return Failure{convert_error(result.error())};
  return data;
}

}  // namespace

// The write follows the source's changes in the log, so its durability implies theirs.
Status execute_operation(Compound& compound, const nfs::CopyArgs& args) {
  if (args.source_server_count != 0) return Status::kNotSupp;
  if (compound.saved.file_id == 0) return Status::kNoFileHandle;
  if (compound.saved.is_referral) return Status::kMoved;
  if (compound.saved.file_id == compound.current.file_id) return Status::kInval;
  if (compound.saved.type != FileType::kRegular || compound.current.type != FileType::kRegular) {
    return Status::kWrongType;
  }
  std::swap(compound.current, compound.saved);
  const NfsResult<std::string> data = read_source(compound, args);
  std::swap(compound.current, compound.saved);
  if (!data) return data.error();

  const LockedFile file = compound.get_server().files.lock_file(compound.current.file_id);
  RANGEFS_ASSIGN_OR_RETURN(metadata, compound.get_store().get_metadata(file->id));
  const nfs::WriteArgs write{args.stateid, args.offset, nfs::Stability::kFileSync, *data};
  WriteMutation mutation{compound, *file, metadata, write};
  RANGEFS_RETURN_IF_ERROR(apply_mutation(mutation));
  const auto [count, committed, verifier] = mutation.get_result();
  compound.reply(nfs::CopyResult{.count = count, .committed = committed, .verifier = verifier});
  compound.record_write(count);
  return Status::kOk;
}

}  // namespace rangefs
