#pragma once

// Tells the ServerObserver who was refused, and who changed a file's name, size or permissions.
// Any mutex but that of the compound's client may be held.

#include "state/model/compound.h"

namespace rangefs {

/// For a request that `authenticate_caller` refuses.
void record_refused_request(const Compound& compound);
/// Does nothing unless `status` denies access. `name` is the entry that the operation named.
void record_if_refused(Compound& compound, nfs::Op op, Status status, std::string_view name);

void record_removal(const Compound& compound, FileId directory_id, std::string_view name);
/// From the saved to the current directory.
void record_rename(const Compound& compound, const nfs::RenameArgs& args, bool replaces_file);
/// Does nothing unless `update` shortens the file, or changes its mode, owner or group.
void record_update(const Compound& compound, const FileMetadata& previous,
                   const MetadataUpdate& update);

}  // namespace rangefs
