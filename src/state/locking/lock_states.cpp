#include "state/locking/lock_states.h"

#include "state/locking/lock_queue.h"

namespace rangefs {

LockState& update_lock_state(FileState& file, Holder& holder, OpenState& open,
                             std::string_view owner_name, OwnerId owner_id) {
  if (owner_id == kUnknownOwner) {
    owner_id = OwnerId{++file.last_owner_id};
    file.lock_owners[owner_id] = {.holder = &holder, .name = std::string{owner_name}};
    holder.lock_owner_ids.emplace(owner_name, owner_id);
  }
  if (const auto existing = open.lock_serials.find(owner_id); existing != open.lock_serials.end()) {
    LockState& state = holder.lock_states.at(existing->second);
    state.version.increment_seqid();
    return state;
  }
  const StateVersion version = allocate_stateid(*holder.client, owner_name);
  open.lock_serials[owner_id] = version.serial;
  LockOwner& owner = file.lock_owners.at(owner_id);
  ++owner.stateid_count;
  return holder.lock_states[version.serial] = {version, open.version.serial, owner_id, owner.name};
}

}  // namespace rangefs
