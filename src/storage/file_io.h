#pragma once

// Positional I/O on descriptors. An error of type int is an errno value.

#include "base/unique_fd.h"
#include "storage/disk.h"

namespace rangefs {

/// Reads until `output` is full or the file ends, and returns the byte count. `flags` are those of
/// preadv2.
tl::expected<size_t, int> read_fully(int descriptor, uint64_t offset, std::span<char> output,
                                     int flags = 0);
/// Fills `output`, or fails: with kCorrupt if the file ends before. With kCachedOnly, never waits
/// for the device. `path` is for messages.
IoResult<> read_exactly(int descriptor, uint64_t offset, std::span<char> output, ReadMode mode,
                        const std::filesystem::path& path);
tl::expected<void, int> write_fully(int descriptor, uint64_t offset, std::string_view data);
/// Calls sync_file_range, where the file supports it. The kernel reports a writeback error only
/// once, so a later fsync succeeds although this call has failed.
[[nodiscard]] tl::expected<void, int> write_back_file(int descriptor, DataExtent range,
                                                      unsigned flags);
/// With O_CREAT, the mode is 0600, and the owner is that of `inherit_owner`.
IoResult<UniqueFd> open_path(const std::filesystem::path& path, int flags);
IoResult<> sync_path(const std::filesystem::path& path);
/// `size` uninitialized bytes, aligned for direct I/O.
std::shared_ptr<char> allocate_aligned_buffer(size_t size);
/// If this process is root, gives the entry `name` the owner of `directory`. A server that runs as
/// that owner can then use what an administrator's import or restore created.
void inherit_owner(int directory, const char* name);
/// The first range at or after `offset` that is not a hole. Its length is 0 if there is none.
tl::expected<DataExtent, int> seek_data_extent(int descriptor, uint64_t offset);

}  // namespace rangefs
