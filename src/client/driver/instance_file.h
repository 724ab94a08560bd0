#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

namespace rangefs::client {

/// Lets a later process of the same user prove that this one has ended.
///
/// The file is in /dev/shm and holds a secret. It is locked with flock until this process, and
/// every child that it has forked without exec, has exited. Whoever can lock it then may use the
/// secret. The file records its own identity, so a copy in a cloned host or container proves
/// nothing. At an ordinary user's last logout, logind empties /dev/shm, so such a user has a second
/// file in /var/tmp. Either is a proof.
///
/// All clients of a process share one, because a lock of one may guard the writes of another.
/// Thread-safe.
class InstanceFile {
 public:
  struct Group {
    std::string server_scope;
    std::vector<std::string> addresses;
  };
  struct Contents {
    std::string token;
    std::vector<Group> groups;         ///< Those in which the process has opened or changed files.
    bool has_bounded_changes = false;  ///< See kChangeWindow.
  };

  /// Returns the file of this process's other clients, or else a new one. Null if the host has no
  /// usable directory. The client then keeps its locks for a lease.
  [[nodiscard]] static std::shared_ptr<InstanceFile> get_or_create();
  /// Unlocks the files, and removes them if every client has called `record_clean_exit`.
  ~InstanceFile();
  InstanceFile(const InstanceFile&) = delete;
  InstanceFile& operator=(const InstanceFile&) = delete;

  /// Returns the instance token of wire/process_types.h, with a suffix from the second client on.
  [[nodiscard]] std::string add_client();
  /// Invalidates the file if it cannot be extended, because its list would be incomplete.
  void add_group(const Group& group);
  void record_unbounded_changes() const;
  /// For a client that has left no state at any server.
  void record_clean_exit();

  /// Returns the file of the instance with the public `name`, if it ran here and has ended.
  /// `name` comes from the server, and may be any bytes.
  [[nodiscard]] static std::optional<Contents> verify_process_exit(std::string_view name);

 private:
  struct LockedFile {
    std::string directory_path;
    void* mapping = nullptr;
  };

  InstanceFile(std::string token, std::vector<LockedFile> files)
      : token_(std::move(token)), files_(std::move(files)) {}

  static std::unique_ptr<InstanceFile> create();

  std::string token_;
  std::vector<LockedFile> files_;
  std::mutex mutex_;  // Guards the rest.
  std::set<std::string> server_scopes_;
  uint64_t client_count_ = 0;
  uint64_t clean_exit_count_ = 0;
};

}  // namespace rangefs::client
