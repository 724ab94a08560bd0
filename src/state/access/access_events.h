#pragma once

// Tells the ServerObserver who was refused, and describes changes for the audit log.
// Any mutex but that of the compound's client may be held.

#include "state/model/compound.h"

namespace rangefs {

/// For a request that `authenticate_caller` refuses.
void record_refused_request(const Compound& compound);
/// Does nothing unless `status` denies access. `name` is the entry that the operation named.
void record_if_refused(Compound& compound, nfs::Op op, Status status, std::string_view name);

Requester describe_requester(const Compound& compound);
/// One path of the file, or of its entry `name`, shortened to a bounded size.
std::string format_audit_path(const Compound& compound, FileId file_id, std::string_view name = {});
/// Empty unless `update` shortens the file, or changes its mode, owner or group.
std::vector<FileChange> describe_update(const Compound& compound, const FileMetadata& previous,
                                        const MetadataUpdate& update);

}  // namespace rangefs
