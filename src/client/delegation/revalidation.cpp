#include "client/delegation/revalidation.h"

#include "wire/range_types.h"

namespace rangefs::client {

void request_changes(const CoreState& core, const FileState& file, CallBuilder& builder) {
  if (!core.session.has_extensions()) return;
  builder.add_operations(nfs::ListChangesArgs{file.validated_change});
}

void skip_changes(const CoreState& core, Reply& reply) {
  nfs::ListChangesResult changes;
  if (core.session.has_extensions()) reply.take_result(changes);
}

void apply_changes(const CoreState& core, FileState& file, Reply& reply,
                   const DelegatedBytes& exact_bytes) {
  ++file.delegation_serial;
  nfs::ListChangesResult changes;
  if (!core.session.has_extensions() || !reply.take_result(changes)) {
    changes = {.ranges = {{0, LockRange::kLastOffset}}};
  }
  // An earlier result in the same compound may have covered these changes.
  if (std::exchange(file.validated_change, changes.change) == changes.change &&
      changes.change != 0) {
    return;
  }
  for (const auto [first, last] : changes.ranges) {
    for (const LockRange gap : exact_bytes.list_gaps({first, last})) {
      file.cache.invalidate_range(gap.first, std::min(gap.get_length(), UINT64_MAX - gap.first));
    }
  }
}

void discard_cache(FileState& file) {
  ++file.delegation_serial;
  file.validated_change = 0;
  file.cache.clear();
}

void discard_unconfirmed_effects(FileState& file) {
  if (file.locks.take_contents().has_read_during_change) return discard_cache(file);
  ++file.delegation_serial;
  file.cache.invalidate_attributes();
}

}  // namespace rangefs::client
