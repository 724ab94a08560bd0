#include "client/fencing/mutation.h"

#include "client/session/errors.h"

namespace rangefs::client {

Result<MutationToken> MutationToken::begin_mutation(CoreState& core, const Mutation& mutation) {
  if (mutation.open != nullptr) {
    const Result<void> usable = check_open(core, *mutation.open, nfs::kShareWrite);
    if (!usable) return tl::make_unexpected(usable.error());
  }
  WriteFence& fence = get_write_fence(core);
  const FenceStamp stamp = mutation.stamp.value_or(fence.get_stamp());
  if (!fence.permits_mutation(stamp)) return tl::make_unexpected(make_fence_error());
  return MutationToken{fence, stamp, fence.add_mutation(core, mutation)};
}

}  // namespace rangefs::client
