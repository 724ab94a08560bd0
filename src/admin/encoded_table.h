#pragma once

#include "admin/admin_request.h"
#include "admin/text_format.h"

namespace rangefs {

/// An array of objects that is encoded row by row, because a JSON tree needs about ten times the
/// memory of its text (journal/design/admin/administration.md).
class EncodedTable {
 public:
  void append_row(const AdminJson& row) {
    const std::string text = format_json(row);
    if (!is_empty()) text_.push_back(',');
    text_.insert(text_.end(), text.begin(), text.end());
  }

  [[nodiscard]] bool is_empty() const { return text_.size() == 1; }

  /// A binary value. As a direct member of a command's result, it reaches the caller as an array.
  AdminJson finish_table() && {
    text_.push_back(']');
    return AdminJson::binary(std::move(text_));
  }

 private:
  AdminJson::binary_t::container_type text_{'['};
};

}  // namespace rangefs
