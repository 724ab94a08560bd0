#pragma once

#include <filesystem>

#include "admin/admin_request.h"
#include "backup/transfer_report.h"
#include "storage/store_view.h"

namespace rangefs {

struct LiveRestoreOptions {
  std::filesystem::path data_directory;
  std::string source_path;
  std::string target_path;  ///< Empty means `source_path`.
  /// If set, gives ranges that cover every difference between a file of the source and the server's
  /// file of the same ID, or nothing if that is unknown. Otherwise all data is compared.
  std::function<std::optional<std::vector<DataExtent>>(const FileMetadata& source)> list_changes;
  /// Runs kRestoreStepCommandName on the server. Both functions must be thread-safe.
  std::function<AdminResult(const AdminJson& arguments)> run_server_step;
  std::function<bool()> is_stop_requested = [] { return false; };
};

/// Makes a file or subtree of a running server equal to that of `source`, in place. Files that the
/// source lacks are kept, also if a restored name has become a link to one.
///
/// It acts as an NFS client, so the server recalls delegations and advances change attributes as
/// for any writer. It holds an exclusive lock on every file from before the first change until
/// after the last. If one is refused, or a name has a file of another type, nothing is changed.
/// A new file gets its name when it is complete. For one that exists, see
/// state/recovery/restore_marks.h.
IoResult<> restore_live_tree(const StoreView& source, const LiveRestoreOptions& options,
                             TransferReport& report);

}  // namespace rangefs
