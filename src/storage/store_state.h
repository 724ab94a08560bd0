#pragma once

#include "storage/file_index.h"

namespace rangefs {

/// Everything that the log determines, in memory. Only `apply_operation` changes it, whether the
/// operation comes from the metadata table, from replay, from a primary or from a caller.
///
/// `files` is thread-safe. The other members are guarded by the CommitPipeline's mutex.
struct StoreState {
  struct Client {
    std::string identity;
    absl::btree_set<FileId> file_ids;
  };

  /// Fails with kCorrupt if the operation contradicts the state.
  IoResult<> apply_operation(const Operation& operation, LogPosition position);

  FileIndex files;
  std::array<uint8_t, 16> store_id{};  ///< Constant once the store is open.
  FileId next_file_id = kRootFileId + 1;
  uint32_t lease_seconds = 0;
  absl::btree_map<uint64_t, Client> clients;
};

}  // namespace rangefs
