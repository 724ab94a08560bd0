#pragma once

#include "simulation/model/process_context.h"

namespace rangefs::simulation {

/// A thread of root that creates the files, and then changes their modes, owners and names while
/// they are in use. Only it changes names, so it knows the result that each call must have.
class Administrator {
 public:
  explicit Administrator(ProcessContext& process);
  Administrator(const Administrator&) = delete;
  Administrator& operator=(const Administrator&) = delete;

  /// Runs in each new process. The last call of a killed process may take effect at any time.
  void start_thread();
  [[nodiscard]] std::string describe_pending_work() const;

 private:
  struct File {
    std::optional<client::Handle> directory;
    std::optional<client::Handle> handle;
    bool is_renamed = false;
    bool is_linked = false;
    bool is_restricted = false;
  };

  void schedule_step();
  void run_step();
  template <typename T>
  client::Callback<T> begin_call(std::string description, std::function<void(const T*)> handler);

  void find_directory(size_t file_index);
  void find_or_create_file(size_t file_index);
  void change_permissions(size_t file_index);
  void rename_file(size_t file_index);
  void link_or_unlink_file(size_t file_index);

  ProcessContext& process_;
  Scheduler& scheduler_;
  /// Since a kill, the members of `File` may be wrong.
  bool has_predecessor_ = false;
  bool has_checked_names_ = false;
  std::vector<File> files_;
  std::string pending_call_;
  bool is_finished_ = false;
};

}  // namespace rangefs::simulation
