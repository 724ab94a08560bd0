#pragma once

#include "state/model/compound.h"

namespace rangefs {

/// Returns kOk if the caller may change these directories now; otherwise kSuspended or kDelay. The
/// namespace mutex must be held from this call to the change. An ID of 0 is ignored.
/// `relocated_ids` are directories whose own name, owner or group changes.
Status wait_for_directory_leases(Compound& compound, std::initializer_list<FileId> directory_ids,
                                 std::initializer_list<FileId> relocated_ids = {});

/// The ID of `file` if it is a directory, and otherwise 0.
inline FileId get_directory_id(const FileMetadata& file) {
  return file.type == FileType::kDirectory ? file.file_id : 0;
}

}  // namespace rangefs
