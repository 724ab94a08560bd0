#pragma once

#include "storage/engine/block_accounting.h"
#include "storage/engine/data_reader.h"
#include "storage/worker.h"

namespace rangefs {

/// The background work of quotas, in steps that hold the log's lock briefly: it charges the
/// existing files to a new quota, and counts the blocks of the files in the UncountedFilesRow.
/// One thread runs the steps. `wake`, `request_stop` and `charge_all_files` are thread-safe.
class UsageScanner {
 public:
  /// The references must outlive the scanner.
  UsageScanner(LogWriter& log, StoreState& state, BlockAccounting& accounting,
               AppliedState& applied, DataReader& reader)
      : log_(log), state_(state), accounting_(accounting), applied_(applied), reader_(reader) {}

  /// Runs the steps on a thread of its own, which the destructor joins.
  void start_thread();
  void wake() { worker_.wake(); }
  void request_stop() { worker_.request_stop(); }

  /// Returns whether there was anything to do.
  bool run_step() { return charge_files() || count_blocks(); }
  /// Returns when the usage of every quota is exact.
  void charge_all_files();

 private:
  struct Search {
    FileId file_id = 0;
    uint64_t offset = 0;
    BlockSet blocks;
  };

  bool charge_files();
  bool count_blocks();
  /// Starts `search_` unless there is nothing to count yet.
  bool begin_search();

  LogWriter& log_;
  StoreState& state_;
  BlockAccounting& accounting_;
  AppliedState& applied_;
  DataReader& reader_;

  std::mutex charge_mutex_;        ///< For the next two members.
  uint64_t quota_generation_ = 0;  ///< For which `uncharged_ids_` were listed.
  std::vector<FileId> uncharged_ids_;
  std::vector<FileId> uncounted_ids_;  ///< Descending.
  std::optional<Search> search_;
  Worker worker_;
};

}  // namespace rangefs
