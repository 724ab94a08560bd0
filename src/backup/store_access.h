#pragma once

// What the commands that open a data directory themselves have in common.

#include <sys/types.h>

#include "storage/log_store.h"

namespace rangefs {

inline constexpr size_t kCopyBufferSize = size_t{1} << 20;

/// A store that starts no epoch, and writes only if the caller runs its tasks.
struct OfflineStore {
  std::shared_ptr<Disk> disk;
  std::unique_ptr<LogStore> store;
  /// The file system is read-only, or a write would convert the directory from version 0.2.0.
  bool is_read_only = false;
};

/// Fails with kLocked while a server uses the directory.
IoResult<OfflineStore> open_offline_store(const std::filesystem::path& data_directory,
                                          bool ignores_log_corruption = false);

/// Why the store of a stopped server may lack acknowledged changes, if it may.
std::optional<std::string> describe_staleness(const std::filesystem::path& data_directory);

/// Creates `path` unless it exists. Fails if it has an entry other than lost+found.
IoResult<> create_empty_directory(const std::filesystem::path& path);

/// The names in a path within the store. Fails if it has the component "..".
IoResult<std::vector<std::string>> split_store_path(std::string_view path);

/// The entries from the root, whose name is empty, down to the file at `path`. Follows no symbolic
/// link. Fails with kInvalid if there is no such file.
IoResult<std::vector<StoredEntry>> resolve_view_path(const StoreView& view, std::string_view path);

/// Calls `visitor` with each part of the file that is not a hole, read into `buffer`.
IoResult<> visit_file_data(
    LogStore& store, FileId file_id, std::span<char> buffer,
    absl::FunctionRef<IoResult<>(uint64_t offset, std::string_view data)> visitor);

/// Reads a range of a file into `buffer`, and passes it to `visitor` in ascending parts that are
/// each wholly intact or wholly damaged. The `data` of a damaged part is empty.
/// `Source` is a const StoreView or a LogStore.
template <typename Source>
IoResult<> visit_readable_parts(
    Source& source, FileId file_id, DataExtent extent, std::string& buffer,
    absl::FunctionRef<IoResult<>(DataExtent part, std::string_view data)> visitor);

/// Whether `path`, which need not exist, is `directory` or below it.
[[nodiscard]] bool is_inside(const std::filesystem::path& path,
                             const std::filesystem::path& directory);

/// Fails if `path` is inside the data directory, all of whose names belong to the store.
IoResult<> check_outside_data_directory(const std::filesystem::path& path,
                                        const std::filesystem::path& data_directory);

/// Conversions of the S_IFMT bits of a mode.
FileType get_file_type(mode_t mode);
mode_t get_mode_type(FileType type);

}  // namespace rangefs
