#include "storage/extension_row.h"

namespace rangefs {

void ExtensionRow::code_fields(XdrWriter& writer, const ExtensionRow& row) {
  for (const Acl* acl : {&row.acls.access_acl, &row.acls.default_acl}) {
    writer(std::vector<AclEntry>{acl->get_entries().begin(), acl->get_entries().end()});
  }
  writer(static_cast<uint32_t>(row.extended_attributes.size()));
  for (const auto& [name, value] : row.extended_attributes) writer(name, value);
}

void ExtensionRow::code_fields(XdrReader& reader, ExtensionRow& row) {
  for (Acl* acl : {&row.acls.access_acl, &row.acls.default_acl}) {
    const Acl::Result decoded = Acl::create(reader.read_value<std::vector<AclEntry>>());
    if (!decoded) return reader.fail();
    *acl = *decoded;
  }
  for (auto count = reader.read_value<uint32_t>(); count > 0 && reader.is_valid(); --count) {
    auto name = reader.read_value<std::string>();
    reader(row.extended_attributes[std::move(name)]);
  }
}

}  // namespace rangefs
