#pragma once

// Write access to a Delegation. Private to this directory, which owns every state transition.

#include "state/model/file_state.h"

namespace rangefs {

struct DelegationTable::EditKey {};
inline constexpr DelegationTable::EditKey kEditKey;

inline Delegation& edit_delegation(FileState& file, const Delegation& delegation) {
  return file.delegations.get_mutable(kEditKey, delegation);
}

}  // namespace rangefs
