#include "state/authorization/credentials.h"

#include <algorithm>

namespace rangefs {

bool Credentials::is_in_group(uint32_t group) const {
  if (group == kNoGroup) return false;
  return group == gid || std::find(groups.begin(), groups.end(), group) != groups.end();
}

Credentials make_credentials(const AuthSys& credential) {
  Credentials caller{
      credential.uid, credential.gid, {credential.groups.begin(), credential.groups.end()}};
  if (caller.groups.size() == AuthSys::kMaxGroupCount)
    caller.last_listed_group = std::ranges::max(caller.groups);
  return caller;
}

void squash_root(Credentials& caller) {
  if (caller.uid == 0) caller.uid = Credentials::kNobody;
  if (caller.gid == 0) caller.gid = Credentials::kNobody;
  std::replace(caller.groups.begin(), caller.groups.end(), 0U, Credentials::kNobody);
}

}  // namespace rangefs
