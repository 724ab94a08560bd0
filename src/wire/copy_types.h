#pragma once

// COPY of NFSv4.2 (RFC 7862 section 15.2), from the saved file to the current one.

#include "wire/file_types.h"

namespace rangefs::nfs {

struct CopyArgs {
  static constexpr Op kOp = Op::kCopy;
  Stateid source_stateid;
  Stateid stateid;
  uint64_t source_offset = 0;
  uint64_t offset = 0;
  uint64_t count = 0;  ///< 0 means to the end of the source.
  bool is_consecutive = false;
  bool is_synchronous = true;
  /// The length of ca_source_server. Its elements are not decoded.
  uint32_t source_server_count = 0;
};

struct CopyResult {
  std::optional<Stateid> callback_id;  ///< Of an asynchronous copy.
  uint64_t count = 0;
  Stability committed = Stability::kFileSync;
  Verifier verifier{};
  bool is_consecutive = true;
  bool is_synchronous = true;
};

}  // namespace rangefs::nfs
