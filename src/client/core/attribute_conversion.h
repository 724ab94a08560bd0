#pragma once

#include "rangefs/types.h"
#include "wire/file_types.h"

namespace rangefs::client {

/// The attributes that `convert_attributes` uses.
[[nodiscard]] const nfs::Bitmap& get_attribute_mask();

[[nodiscard]] Attributes convert_attributes(const nfs::Attributes& attributes);

/// An fattr4 that owns its encoded values.
struct AttributeValues {
  explicit AttributeValues(const AttributeChanges& changes);
  [[nodiscard]] nfs::EncodedAttributes get_view() const { return {mask, values}; }

  nfs::Bitmap mask;
  std::string values;
};

}  // namespace rangefs::client
