#include "state/arbitration/durable_attributes.h"

#include <algorithm>
#include <boost/range/adaptor/reversed.hpp>

#include "state/arbitration/io_access.h"

namespace rangefs {
namespace {

using nfs::Attr;

const nfs::Bitmap kMutableAttributes{
    Attr::kSize,       Attr::kAcl,       Attr::kMode,       Attr::kNumLinks,     Attr::kOwner,
    Attr::kOwnerGroup, Attr::kSpaceUsed, Attr::kTimeAccess, Attr::kTimeMetadata, Attr::kTimeModify};

}  // namespace

void record_overwrite(const Compound& compound, FileState& file, const FileMetadata& previous,
                      LogPosition position) {
  std::vector<Overwrite>& overwrites = file.overwrites;
  overwrites.erase(overwrites.begin(),
                   std::ranges::upper_bound(overwrites, compound.get_store().get_durable_position(),
                                            {}, &Overwrite::position));
  overwrites.push_back({position,
                        previous.change,
                        {previous.modify_time, previous.change_time},
                        previous.space_used});
}

void select_durable_attributes(Compound& compound, const nfs::Bitmap& mask,
                               FileMetadata& metadata) {
  const StoreReader& store = compound.get_store();
  const LogPosition visible_position =
      std::max(store.get_durable_position(), compound.required_position);
  LogPosition position = metadata.change;
  if (position <= visible_position || !(mask & kMutableAttributes).has_any()) return;
  const LockedFile file = compound.get_server().files.lock_file(metadata.file_id);
  // The writer asks for the times of its unstable write, which a resend restores.
  if (compound.transfer.written_bytes > 0 &&
      file->unstable_client_serial == compound.get_client().serial) {
    return;
  }
  for (const Overwrite& overwrite : boost::adaptors::reverse(file->overwrites)) {
    if (overwrite.position != position || position <= visible_position) continue;
    position = overwrite.previous_change;
    metadata.modify_time = overwrite.previous_times.modify_time;
    metadata.change_time = overwrite.previous_times.change_time;
    metadata.space_used = overwrite.previous_space_used;
  }
  compound.require_durable(get_read_dependency(compound, *file, position));
}

}  // namespace rangefs
