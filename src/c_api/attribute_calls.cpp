// The functions of the C API that act on ACLs and extended attributes.

#include <cerrno>

#include "c_api/call_support.h"

using namespace rangefs::c_api;
using namespace rangefs::client;

namespace {

bool is_default_acl(rangefs_acl_type type) {
  require_argument(type == RANGEFS_ACCESS_ACL || type == RANGEFS_DEFAULT_ACL,
                   "type is not a rangefs_acl_type");
  return type == RANGEFS_DEFAULT_ACL;
}

rangefs_status copy_value(std::string_view value, void* buffer, size_t size) {
  require_argument(buffer != nullptr || size == 0, "buffer is NULL");
  if (value.size() > size) {
    return report_error({.system_errno = ERANGE,
                         .detail = "size must be at least " + std::to_string(value.size())});
  }
  value.copy(static_cast<char*>(buffer), size);
  return RANGEFS_OK;
}

rangefs_status change_attribute(rangefs_client* client, const char* path, const char* name,
                                const auto& make_change) {
  return run_call(client, [&] {
    require_argument(name != nullptr, "name is NULL");
    return report_result(
        client->client->change_path_extended_attribute(convert_path(path), make_change()));
  });
}

}  // namespace

rangefs_status rangefs_get_acl(rangefs_client* client, const char* path, rangefs_acl_type type,
                               char* text, size_t size) {
  return run_call(client, [&] {
    const auto node = client->client->resolve_path(convert_path(path));
    if (!node) return report_error(node.error());
    const std::string& acl =
        is_default_acl(type) ? node->attributes.default_acl : node->attributes.access_acl;
    return copy_value({acl.c_str(), acl.size() + 1}, text, size);
  });
}

rangefs_status rangefs_set_acl(rangefs_client* client, const char* path, rangefs_acl_type type,
                               const char* text) {
  return run_call(client, [&] {
    require_argument(text != nullptr, "text is NULL");
    AttributeChanges changes;
    (is_default_acl(type) ? changes.default_acl : changes.access_acl) = text;
    return report_result(client->client->set_path_attributes(convert_path(path), changes));
  });
}

rangefs_status rangefs_get_extended_attribute(rangefs_client* client, const char* path,
                                              const char* name, void* buffer, size_t size,
                                              size_t* value_size) {
  return run_call(client, [&] {
    require_argument(name != nullptr && value_size != nullptr, "name or value_size is NULL");
    const auto value =
        call_on_path(*client->client, path, [&](Client& connection, const Handle& handle) {
          return connection.get_extended_attribute(handle, name);
        });
    if (!value) return report_error(value.error());
    *value_size = value->size();
    return copy_value(*value, buffer, size);
  });
}

rangefs_status rangefs_list_extended_attributes(rangefs_client* client, const char* path,
                                                char*** names) {
  if (names != nullptr) *names = nullptr;
  return run_call(client, [&] {
    require_argument(names != nullptr, "names is NULL");
    const auto list =
        call_on_path(*client->client, path, [](Client& connection, const Handle& handle) {
          return connection.list_extended_attributes(handle);
        });
    if (list) *names = pack_names(*list);
    return report_result(list);
  });
}

rangefs_status rangefs_set_extended_attribute(rangefs_client* client, const char* path,
                                              const char* name, const void* value, size_t size,
                                              uint32_t flags) {
  return change_attribute(client, path, name, [&] {
    require_argument(value != nullptr || size == 0, "value is NULL");
    require_argument(flags <= RANGEFS_ATTRIBUTE_REPLACE,
                     "flags must be 0 or one RANGEFS_ATTRIBUTE_ value");
    return ExtendedAttributeChange{
        name, std::string{std::string_view{static_cast<const char*>(value), size}},
        flags == 0 ? std::nullopt : std::optional{flags == RANGEFS_ATTRIBUTE_REPLACE}};
  });
}

rangefs_status rangefs_remove_extended_attribute(rangefs_client* client, const char* path,
                                                 const char* name) {
  return change_attribute(client, path, name, [&] { return ExtendedAttributeChange{name}; });
}
