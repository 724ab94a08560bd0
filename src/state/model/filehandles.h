#pragma once

// Filehandles, names and the current filehandle.

#include "state/model/compound.h"

namespace rangefs {

inline constexpr size_t kMaxNameSize = 255;

/// The same on every replica and after every restart.
std::string encode_filehandle(const ServerState& server, FileId file_id, uint64_t generation);

std::string encode_filehandle(const ServerState& server, const SnapshotLocation& location);
/// Nothing unless `bytes` are such a filehandle of this store.
std::optional<SnapshotLocation> decode_snapshot_filehandle(const ServerState& server,
                                                           std::string_view bytes);

struct FileIdentity {
  FileId file_id = 0;
  uint64_t generation = 0;
};

/// Does not check that the file exists.
NfsResult<FileIdentity> decode_filehandle(const ServerState& server, std::string_view bytes);

/// Sets the current filehandle and clears the current stateid.
void set_current_file(Compound& compound, const FileMetadata& file);
void set_current_file(Compound& compound, const SnapshotLocation& location);

bool is_valid_utf8(std::string_view text);

/// Names are bytes, as in POSIX: they need not be UTF-8.
Status check_name(std::string_view name);

NfsResult<FileMetadata> get_searchable_directory(Compound& compound, const CurrentFile& directory);

/// Checks that `directory` is a directory that the caller may search and that `name` is valid.
NfsResult<FileMetadata> get_parent_directory(Compound& compound, const CurrentFile& directory,
                                             std::string_view name);

NfsResult<FileMetadata> lookup_child(Compound& compound, FileId directory_id,
                                     std::string_view name);

/// Fails with kDelay if clients may not yet learn the filehandle of `file`, an entry of
/// `directory`.
Status check_not_withheld(ServerState& server, const FileMetadata& directory,
                          const FileMetadata& file);

/// The error for opening, locking or doing I/O on a file of this type.
Status check_regular_file(FileType type);

}  // namespace rangefs
