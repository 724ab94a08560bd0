#pragma once

#include "simulation/model/process_context.h"

namespace rangefs::simulation {

/// A thread that opens every file, and later closes one after another, as a clerk does when the
/// close ends. Its CLOSEs are batched, and so are the upgrades that they cause in other clients.
class MassCloser {
 public:
  explicit MassCloser(ProcessContext& process) : process_(process) { start_round(); }
  MassCloser(const MassCloser&) = delete;
  MassCloser& operator=(const MassCloser&) = delete;

  [[nodiscard]] bool is_finished() const { return is_finished_; }

 private:
  void start_round();
  void open_files(size_t first_file_index);
  void close_files();

  ProcessContext& process_;
  Scheduler& scheduler_ = process_.world.scheduler;
  std::vector<std::pair<size_t, client::OpenReference>> files_;  // With their file indexes.
  bool is_finished_ = false;
};

}  // namespace rangefs::simulation
