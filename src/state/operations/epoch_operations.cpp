// CHECK_EPOCH and REPORT_WITNESSED (docs/protocol.md).

#include "state/operations/operations.h"
#include "state/recovery/witness_recovery.h"

namespace rangefs {

Status execute_operation(Compound& compound, const nfs::CheckEpochArgs& args) {
  RecoveryStore& store = compound.get_server().store;
  const auto [id, position] = store.record_epoch_id();
  // Otherwise a crash that loses the ID would look like a rollback.
  compound.require_durable(position);
  nfs::CheckEpochResult result{.current = {id.epoch, id.random_value}};
  if (args.previous) {
    const EpochId previous_id{args.previous->number, args.previous->random_value};
    const Ancestry ancestry = store.find_ancestry({previous_id, args.durable_position});
    result.is_rolled_back = ancestry == Ancestry::kDiverged || ancestry == Ancestry::kEvicted;
    // A restore, or a group's new start from one copy, is the administrator's choice.
    if (ancestry == Ancestry::kDiverged && id.epoch < previous_id.epoch + kMinSkippedEpochCount) {
      store.count_rollback_report();
    }
  }
  compound.reply(result);
  compound.get_client().receives_durable_position = true;
  return Status::kOk;
}

Status execute_operation(Compound& compound, const nfs::ReportWitnessedArgs& args) {
  return restore_witnessed_entries(compound, args.entries);
}

}  // namespace rangefs
