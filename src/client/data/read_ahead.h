#pragma once

#include "client/model/file_state.h"

namespace rangefs::client {

/// Keeps the cache filled ahead of a scan, within the bytes that the client may cache. The scan's
/// current read ends at `end`, and needs the bytes from `missing_offset`, which may equal `end`.
void start_read_ahead(CoreState& core, const OpenReference& open, uint64_t missing_offset,
                      uint64_t end);

/// kScan, or kStream if the file was too large to keep when it was opened or the scan has become
/// so.
[[nodiscard]] AccessPattern get_scan_pattern(const CoreState& core, const OpenInstance& open);

/// The read-ahead in flight that covers `offset`, or null.
[[nodiscard]] ReadAhead::Fetch* find_fetch(FileState& file, uint64_t offset);

/// Stores the result of a READ at `offset`, as far as the client's authority permits.
void store_read_result(CoreState& core, FileState& file, PendingIo& io, uint64_t offset,
                       const nfs::ReadResult& result, AccessPattern pattern);

}  // namespace rangefs::client
