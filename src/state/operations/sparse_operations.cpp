// ALLOCATE, DEALLOCATE and SEEK (RFC 7862 sections 15.1, 15.4 and 15.11).

#include "state/arbitration/io_access.h"
#include "state/mutation/data_mutations.h"
#include "state/operations/operations.h"

namespace rangefs {
namespace {

/// `SpaceMutation` is AllocateMutation or DeallocateMutation.
template <typename SpaceMutation>
Status change_space(Compound& compound, const auto& args) {
  const LockedFile file = compound.get_server().files.lock_file(compound.current.file_id);
  RANGEFS_ASSIGN_OR_RETURN(metadata, compound.get_store().get_metadata(file->id));
  if (args.length == 0 || args.length > UINT64_MAX - args.offset) return Status::kInval;
  SpaceMutation mutation{
      compound, *file, metadata, args.stateid, {args.offset, args.offset + args.length}};
  return apply_mutation(mutation);
}

}  // namespace

Status execute_operation(Compound& compound, const nfs::AllocateArgs& args) {
  return change_space<AllocateMutation>(compound, args);
}

Status execute_operation(Compound& compound, const nfs::DeallocateArgs& args) {
  return change_space<DeallocateMutation>(compound, args);
}

Status execute_operation(Compound& compound, const nfs::SeekArgs& args) {
  if (args.content > nfs::DataContent::kHole) return Status::kInval;
  StoreReader& store = compound.get_store();
  const LockedFile file = compound.get_server().files.lock_file(compound.current.file_id);
  RANGEFS_ASSIGN_OR_RETURN(metadata, store.get_metadata(file->id));
  RANGEFS_RETURN_IF_ERROR(admit_read(compound, *file, metadata, args.stateid));
  compound.require_durable(get_read_dependency(compound, *file, metadata.change));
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
