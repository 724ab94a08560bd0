#pragma once

#include "rangefs/error.h"
#include "rangefs/types.h"
#include "wire/file_types.h"

namespace rangefs::client {

class Session;

/// The attributes that `convert_attributes` uses.
[[nodiscard]] const nfs::Bitmap& get_attribute_mask(const Session& session);

[[nodiscard]] Attributes convert_attributes(const nfs::Attributes& attributes);

/// Fails if an ACL in `changes` is malformed or too long.
[[nodiscard]] Result<void> check_acls(const AttributeChanges& changes);

/// An fattr4 that owns its encoded values.
struct AttributeValues {
  /// Precondition: `check_acls(changes)` succeeds.
  explicit AttributeValues(const AttributeChanges& changes);
  /// For a new file.
  AttributeValues(const Session& session, std::optional<uint32_t> mode, uint32_t umask);
  [[nodiscard]] nfs::EncodedAttributes get_view() const { return {mask, values}; }

  nfs::Bitmap mask;
  std::string values;
};

}  // namespace rangefs::client
