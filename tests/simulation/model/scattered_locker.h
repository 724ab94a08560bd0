#pragma once

#include "simulation/model/process_context.h"

namespace rangefs::simulation {

/// A thread that holds locks all over a file of its own, each for another owner. They need more
/// extents than reclaim bounds have, and several compounds for their reclaim.
class ScatteredLocker {
 public:
  explicit ScatteredLocker(ProcessContext& process) : process_(process) { open_new_file(); }
  ScatteredLocker(const ScatteredLocker&) = delete;
  ScatteredLocker& operator=(const ScatteredLocker&) = delete;

 private:
  void open_new_file();
  void lock_random_bytes(const client::OpenReference& file);
  /// Holds the locks until they are lost, and then starts again.
  void replace_file_if_lost(const client::OpenReference& file);

  ProcessContext& process_;
  Scheduler& scheduler_ = process_.world.scheduler;
};

}  // namespace rangefs::simulation
