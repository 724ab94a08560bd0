// WINDOW_GET and LEASE_RECORD (docs/delegations.md).

#include "state/arbitration/io_access.h"
#include "state/arbitration/record_leases.h"
#include "state/delegation/lock_transfer.h"
#include "state/delegation/range_grants.h"
#include "state/delegation/scan_windows.h"
#include "state/operations/operations.h"

namespace rangefs {
namespace {

/// Returns no data rather than delay the lock.
std::string read_leased_record(Compound& compound, FileState& file, LockRange range) {
  StoreReader& store = compound.get_store();
  const auto state =
      find_state(compound, file, resolve_current_stateid(compound, nfs::kCurrentStateid));
  if (!state || state->lock == nullptr || (state->open->access & nfs::kShareRead) == 0 ||
      range.last >= Store::kMaxFileSize) {
    return {};
  }
  std::string data(range.get_length(), '\0');
  const auto outcome = store.read_file(file.id, range.first, data);
  if (!outcome && outcome.error() == StoreError::kWouldBlock) {
    store.prefetch_range(file.id, range.first, data.size(), /*callback=*/{});
  }
  if (!outcome || outcome->byte_count < data.size() ||
      get_read_dependency(compound, file, outcome->position) > store.get_durable_position() ||
      !try_lease_record(compound.get_server(), file, state->lock->owner_id, range)) {
    return {};
  }
  compound.record_read(data.size());
  return data;
}

}  // namespace

Status execute_operation(Compound& compound, const nfs::WindowGetArgs& args) {
  const Client& client = compound.get_client();
  if (!client.has_extensions()) return Status::kNotSupp;
  if (args.range.last - args.range.first >= nfs::kMaxWindowSize ||
      args.record_size - 1 > args.range.last - args.range.first) {
    return Status::kInval;
  }
  const LockedFile file = compound.get_server().files.lock_file(compound.current.file_id);
  RANGEFS_ASSIGN_OR_RETURN(state, find_open_state(client, *file, args.open_stateid));
  RANGEFS_RETURN_IF_ERROR(check_open_mode(*state.open, /*is_exclusive=*/false));
  if (!client.is_reclaim_complete) return Status::kGrace;
  RANGEFS_ASSIGN_OR_RETURN(result, grant_window(compound, *file, *state.holder, *state.open, args));
  compound.reply(result);
  return Status::kOk;
}

Status execute_operation(Compound& compound, const nfs::LeaseRecordArgs& args) {
  if (args.range.last - args.range.first >= nfs::kMaxLeasedRecordSize) return Status::kInval;
  const LockedFile file = compound.get_server().files.lock_file(compound.current.file_id);
  compound.reply(read_leased_record(compound, *file, {args.range.first, args.range.last}));
  return Status::kOk;
}

}  // namespace rangefs
