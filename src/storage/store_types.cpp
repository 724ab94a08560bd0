#include "storage/store_types.h"

namespace rangefs {

size_t get_charged_size(const ExtendedAttributes& attributes) {
  constexpr size_t kEntryOverhead = 32;
  size_t size = 0;
  for (const auto& [name, value] : attributes) size += name.size() + value.size() + kEntryOverhead;
  return size;
}

void apply_security_update(const MetadataUpdate& update, FileMetadata& file) {
  file.mode = update.mode.value_or(file.mode);
  file.uid = update.uid.value_or(file.uid);
  file.gid = update.gid.value_or(file.gid);
  if (update.default_acl) file.acls.default_acl = *update.default_acl;
  Acl& acl = file.acls.access_acl;
  if (update.access_acl) {
    acl = *update.access_acl;
    if (acl) file.mode = (file.mode & ~ACCESSPERMS) | acl.get_mode();
  }
  if (acl) acl = acl.is_extended() ? acl.apply_mode(file.mode) : Acl{};
}

}  // namespace rangefs
