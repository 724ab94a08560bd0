#pragma once

#include <memory>
#include <optional>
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
/// A lock of one client may guard the writes of another client of the process. So their tokens have
/// the same secret, and the file of each lists the groups of all. Thread-safe.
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
    bool has_siblings = false;         ///< The process has ended, and had other clients too.
  };

  /// Returns null if the host has no usable directory. The client then keeps its locks for a lease.
  [[nodiscard]] static std::unique_ptr<InstanceFile> create();
  /// Unlocks the files, which then prove the end of only this client.
  ~InstanceFile();
  InstanceFile(const InstanceFile&) = delete;
  InstanceFile& operator=(const InstanceFile&) = delete;

  /// The instance token of wire/process_types.h.
  [[nodiscard]] const std::string& get_token() const { return token_; }
  /// Invalidates the file if it cannot be extended, because its list would be incomplete.
  void add_group(const Group& group);
  void record_unbounded_changes();
  /// For a client that has left no state at any server.
  void remove_file();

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

  /// These require the mutex of the process.
  void invalidate_files() const;
  void append_group(const Group& group) const;
  void store_format_version() const;

  std::string token_;
  std::vector<LockedFile> files_;
  bool has_bounded_changes_ = true;
  bool has_siblings_ = false;
  std::vector<std::string> server_scopes_;  // Of the groups that this client has used.
};

}  // namespace rangefs::client
