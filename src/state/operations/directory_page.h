#pragma once

// The reply to READDIR (RFC 8881 section 18.23).

#include "state/model/compound.h"

namespace rangefs {

/// What one reply may contain.
struct DirectoryPage {
  nfs::Bitmap mask;
  size_t max_size = 0;
  size_t max_count = 0;
  Status overflow_status = Status::kTooSmall;
};

struct ListedEntry {
  uint64_t cookie = 0;
  std::string_view name;
  nfs::Attributes attributes;
};

/// Checks the arguments, and reserves memory for the reply.
NfsResult<DirectoryPage> plan_directory_page(Compound& compound, const nfs::ReadDirArgs& args);

/// The attributes of `mask` that need no search permission. The others include filehandles.
nfs::Bitmap restrict_to_listing(const nfs::Bitmap& mask);

/// Appends as many of `entry_count` entries as fit. With `is_complete`, none follows them.
Status reply_directory_page(Compound& compound, const DirectoryPage& page, size_t entry_count,
                            bool is_complete, absl::FunctionRef<ListedEntry(size_t)> get_entry);

}  // namespace rangefs
