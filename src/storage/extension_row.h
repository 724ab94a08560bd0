#pragma once

#include "storage/format.h"

namespace rangefs {

/// The row `kExtensionChildId` of a file, which only a file with an ACL or an extended attribute
/// has. A write logs the file's FileMetadata again, but not this row.
struct ExtensionRow {
  FileAcls acls;
  ExtendedAttributes extended_attributes;

  bool operator==(const ExtensionRow&) const = default;
  static void code_fields(XdrWriter& writer, const ExtensionRow& row);
  static void code_fields(XdrReader& reader, ExtensionRow& row);
};

}  // namespace rangefs
