#include "storage/engine/log_store_impl.h"

namespace rangefs {

StoreResult<std::optional<std::string>> LogStoreImpl::plan_extension_row(
    const Lock& lock, const FileAcls& previous_acls, const FileMetadata& updated,
    const MetadataUpdate& update) const {
  if (updated.acls == previous_acls && !update.extended_attributes) return std::nullopt;
  const ExtensionRow previous{
      previous_acls, get_extended_attributes(updated.file_id).value_or(ExtendedAttributes{})};
  const ExtensionRow row{updated.acls,
                         update.extended_attributes.value_or(previous.extended_attributes)};
  if (row == previous) return std::nullopt;
  if (row == ExtensionRow{}) return std::string{};
  std::string encoded = encode_value(row);
  const size_t size = get_charged_size(row.extended_attributes);
  const size_t growth = size - std::min(size, get_charged_size(previous.extended_attributes));
  const bool exceeds_limit =
      size > kMaxExtendedAttributesSize ||
      state_.files.get_extended_attributes_size() + growth > kMaxTotalExtendedAttributesSize;
  if ((growth > 0 && exceeds_limit) || encoded.size() > log_->get_file().get_max_write_size()) {
    return tl::make_unexpected(StoreError::kNoSpace);
  }
  if (growth > 0) RANGEFS_RETURN_IF_ERROR(check_space_for_rows());
  // A full disk must not keep anyone from revoking access, so an ACL may grow for longer.
  if (encoded.size() > encode_value(previous).size()) {
    RANGEFS_RETURN_IF_ERROR(check_last_space(lock));
  }
  return encoded;
}

// Readers see the operations one by one, and an access ACL decides instead of the mode. So a new
// one precedes the mode and a removal follows it, and each reader has the old or the new
// permissions.
void LogStoreImpl::put_file(const FileMetadata& file,
                            const std::optional<std::string>& extension_row) {
  const bool has_access_acl{file.acls.access_acl};
  if (!has_access_acl) operations_.put_metadata(file);
  if (const MetadataKey key = make_file_key(file.file_id, kExtensionChildId); extension_row) {
    extension_row->empty() ? operations_.erase_row(key) : operations_.put_row(key, *extension_row);
  }
  if (has_access_acl) operations_.put_metadata(file);
}

}  // namespace rangefs
