// CHECK_EPOCH (docs/protocol.md).

#include "state/operations/operations.h"

namespace rangefs {

Status execute_operation(Compound& compound, const nfs::CheckEpochArgs& args) {
  RecoveryStore& store = compound.get_server().store;
  const auto [id, position] = store.record_epoch_id();
  // Otherwise a crash that loses the ID would look like a rollback.
  compound.require_durable(position);
  compound.reply(nfs::CheckEpochResult{
      .is_rolled_back = args.previous &&
                        !store.has_epoch_id({args.previous->number, args.previous->random_value}),
      .current = {id.epoch, id.random_value}});
  return Status::kOk;
}

}  // namespace rangefs
