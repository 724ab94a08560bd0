#pragma once

#include "mount/process/posix_names.h"
#include "posix/platform/process_inspector.h"

namespace rangefs::mount {

/// The ProcessInspector of Linux.
class ProcfsInspector final : public ProcessInspector {
 public:
  pid_t get_process_id(pid_t thread_id, bool is_exact) override;
  bool is_own_thread(pid_t thread_id) override;
  bool has_thread_exited(pid_t thread_id) override;
  std::unique_ptr<ProcessWatch> watch_process(pid_t process_id) override;
  TimePoint read_start_time(pid_t thread_id) override;
  SystemCall read_system_call(pid_t thread_id) override;
  bool is_requesting_posix_lock(pid_t thread_id) override;
  std::set<ino_t> find_used_files(pid_t thread_id, const std::set<ino_t>& inode_numbers) override;
};

}  // namespace rangefs::mount
