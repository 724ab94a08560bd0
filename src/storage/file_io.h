#pragma once

// Positional I/O on descriptors. Errors are errno values.

#include "storage/disk.h"

namespace rangefs {

/// Reads until `output` is full or the file ends, and returns the byte count. `flags` are those of
/// preadv2.
tl::expected<size_t, int> read_fully(int descriptor, uint64_t offset, std::span<char> output,
                                     int flags = 0);
tl::expected<void, int> write_fully(int descriptor, uint64_t offset, std::string_view data);
/// If this process is root, gives the entry `name` the owner of `directory`. A server that runs as
/// that owner can then use what an administrator's import or restore created.
void inherit_owner(int directory, const char* name);
/// The first range at or after `offset` that is not a hole. Its length is 0 if there is none.
tl::expected<DataExtent, int> seek_data_extent(int descriptor, uint64_t offset);

}  // namespace rangefs
