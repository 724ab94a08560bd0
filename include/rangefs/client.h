#pragma once

#include <cstddef>
#include <memory>
#include <span>
#include <string_view>

#include "rangefs/error.h"
#include "rangefs/types.h"

namespace rangefs::client {

class Driver;
class OpenFile;

/// An open file. Copies share one open; destroying the last copy closes it in the background.
/// Thread-safe. It may outlive its Client, after which its calls fail with kShutDown.
///
/// Calls wait while the server is unreachable, unless they have a timeout. Once the file is
/// lost (see `is_lost`), every call fails with kLockLost: no lock is ever reacquired silently.
/// If it had a lock or an unstable write, so does every change by its Client, until it is closed.
class File {
 public:
  /// A closed file: every call fails with kBadFile.
  File() = default;
  explicit File(std::shared_ptr<OpenFile> open_file) : open_file_(std::move(open_file)) {}

  /// Acquires a byte-range lock. Under a delegation this makes no system call. Waiters are served
  /// in arrival order, but a request for free bytes can pass a blocked one. A failure changes no
  /// lock, unless it has `is_outcome_unknown`. An exclusive lock needs write access, and a shared
  /// lock read access.
  [[nodiscard]] Result<Grantor> lock(const LockRequest& request) const;
  /// Releases whatever `owner` holds in `range`.
  Result<void> unlock(Range range, LockOwner owner = {}) const;
  /// Releases all locks of `owner` on this file, and its state at the server. Sends nothing if the
  /// owner has none.
  Result<void> unlock_all(LockOwner owner = {}) const;
  /// Returns a lock that would make `request` wait, if there is one. Ignores `request.timeout`.
  [[nodiscard]] Result<std::optional<ConflictingLock>> test_lock(const LockRequest& request) const;

  /// Returns the number of bytes read, which is less than `buffer.size()` only at end of file.
  [[nodiscard]] Result<size_t> read(uint64_t offset, std::span<std::byte> buffer) const;
  /// Writes all of `data` through to the server. After a failure, any part may have been written.
  [[nodiscard]] Result<void> write(uint64_t offset, std::span<const std::byte> data,
                                   Stability stability = Stability::kStable) const;
  /// Writes `data` at the end of the file, atomically and exactly once, and returns its offset. It
  /// needs no lock. Fails with EMSGSIZE above 1 MiB, and with EOPNOTSUPP on other servers.
  [[nodiscard]] Result<uint64_t> append(std::span<const std::byte> data,
                                        Stability stability = Stability::kStable) const;

  /// `lock`, then `read` at `request.range.offset`, up to 30 KiB in one round trip. A timeout or a
  /// cancellation ends either step and changes no lock; it is ignored after a downgrade. If the
  /// read fails, the owner holds nothing in the range afterwards.
  [[nodiscard]] Result<LockedRead> lock_and_read(const LockRequest& request,
                                                 std::span<std::byte> buffer) const;
  /// `write` at `range.offset`, then `unlock`, in one round trip. If the write fails, the lock
  /// stays held.
  [[nodiscard]] Result<void> write_and_unlock(Range range, std::span<const std::byte> data,
                                              Stability stability = Stability::kStable,
                                              LockOwner owner = {}) const;

  /// Makes all completed writes of this client to the file stable.
  [[nodiscard]] Result<void> commit() const;
  [[nodiscard]] Result<Attributes> get_attributes() const;
  /// As ftruncate: relies on the open's write access, not on the file's mode.
  [[nodiscard]] Result<Attributes> set_size(uint64_t size) const;
  /// Extends the file to include `range`. Fails with ENOSPC if the holes in it do not fit the disk
  /// now. A rangefs server reserves no space, because it never overwrites data in place.
  [[nodiscard]] Result<void> allocate(Range range) const;
  /// Makes `range` a hole, which reads as zeros. The size does not change. Stable on return.
  [[nodiscard]] Result<void> deallocate(Range range) const;
  /// As lseek with SEEK_DATA and SEEK_HOLE: fail with ENXIO if there is none from `offset` on.
  /// These four calls fail with EOPNOTSUPP on a server without NFSv4.2.
  [[nodiscard]] Result<uint64_t> find_data(uint64_t offset) const;
  [[nodiscard]] Result<uint64_t> find_hole(uint64_t offset) const;
  /// Commits, releases the locks of the File's private owner and cancels its waits. Closing the
  /// client's last File on a file releases the locks of all owners. The File is closed even if
  /// this fails.
  Result<void> close() const;

  /// Asynchronous forms. Buffers must stay valid until the callback runs. A lock or test never
  /// conflicts with a lock whose unlock was started earlier through the same Client.
  RequestId lock_async(const LockRequest& request, Callback<Grantor> callback) const;
  void unlock_async(Range range, LockOwner owner, Callback<void> callback) const;
  void unlock_all_async(LockOwner owner, Callback<void> callback) const;
  void test_lock_async(const LockRequest& request,
                       Callback<std::optional<ConflictingLock>> callback) const;
  void read_async(uint64_t offset, std::span<std::byte> buffer, Callback<size_t> callback) const;
  void write_async(uint64_t offset, std::span<const std::byte> data, Stability stability,
                   Callback<void> callback) const;
  void append_async(std::span<const std::byte> data, Stability stability,
                    Callback<uint64_t> callback) const;
  void append_async(std::span<const std::byte> data, Stability stability, AppendOptions options,
                    Callback<uint64_t> callback) const;
  /// For a mount. `may_send` runs under the library's mutex before each request of the call. If it
  /// returns false, the call fails with kCancelled.
  void write_async(uint64_t offset, std::span<const std::byte> data, Stability stability,
                   std::function<bool()> may_send, Callback<void> callback) const;
  void append_async(std::span<const std::byte> data, Stability stability, AppendOptions options,
                    std::function<bool()> may_send, Callback<uint64_t> callback) const;
  RequestId lock_and_read_async(const LockRequest& request, std::span<std::byte> buffer,
                                Callback<LockedRead> callback) const;
  void write_and_unlock_async(Range range, std::span<const std::byte> data, Stability stability,
                              LockOwner owner, Callback<void> callback) const;
  void commit_async(Callback<void> callback) const;
  void set_size_async(uint64_t size, Callback<Attributes> callback) const;
  /// As `set_size_async`, but fails with kCancelled unless the file already has `size`. It changes
  /// no times on a server of another kind, or of release 0.4.0.
  void confirm_size_async(uint64_t size, Callback<Attributes> callback) const;
  void allocate_async(Range range, Callback<void> callback) const;
  void deallocate_async(Range range, Callback<void> callback) const;
  /// For a mount. `may_send` is as in `write_async`.
  void set_size_async(uint64_t size, std::function<bool()> may_send,
                      Callback<Attributes> callback) const;
  void allocate_async(Range range, std::function<bool()> may_send, Callback<void> callback) const;
  void deallocate_async(Range range, std::function<bool()> may_send, Callback<void> callback) const;
  /// Copies the first bytes of `source_range` to `offset`, within the server, and passes their
  /// count, which is at most 8 MiB. They are stable then. Fails with EXDEV unless `source` is
  /// another file of this Client and replica group, with EINVAL if it ends within those bytes, and
  /// with EOPNOTSUPP on another server than rangefs 0.5.0 or later. After a failure, any of them
  /// may have been copied. `may_send` is as in NameOptions.
  void copy_async(const File& source, Range source_range, uint64_t offset,
                  std::function<bool()> may_send, Callback<uint64_t> callback) const;
  void find_data_async(uint64_t offset, Callback<uint64_t> callback) const;
  void find_hole_async(uint64_t offset, Callback<uint64_t> callback) const;
  void close_async(Callback<void> callback) const;
  /// For a caller that keeps copies of the data that it reads afterwards. Another client's next
  /// change calls `ClientOptions::on_files_changed`, and waits up to 1 s for its acknowledgement.
  void watch_data_async(Callback<void> callback) const;

  /// The handle, and the attributes at the time of the open. Precondition: not default-constructed.
  [[nodiscard]] const Node& get_node() const;
  /// True while locks on this file are granted locally.
  [[nodiscard]] bool is_delegated() const;
  /// Changes whenever the file or a range of it is delegated to this client. While it is the same,
  /// no other client has held a lock that conflicts with one that is granted locally.
  [[nodiscard]] uint64_t get_delegation_serial() const;
  /// Changes when `Client::list_changed_files_async` has new entries for this file's replica group,
  /// at the latest with the group's next grant of a lock or a delegation. No value if the server
  /// reports no changes.
  [[nodiscard]] std::optional<uint64_t> get_change_notice_count() const;
  /// If this is the same as before a `Client::list_changed_files_async` for this file's replica
  /// group, that list has every change from before the latest grant of any group. No value past the
  /// lease deadline, or if the group has no change leases.
  [[nodiscard]] std::optional<uint64_t> get_change_lease_serial() const;
  /// Whether any owner in this Client has a lock on the file. Not callable from a callback.
  [[nodiscard]] bool has_locks() const;
  /// True once a revocation has cost the client a lock, a write or its access to this file, or
  /// `Client::shut_down` has given up on the commit of this file's writes.
  [[nodiscard]] bool is_lost() const;
  /// The CLOCK_BOOTTIME value until which this file's locks are certain to be held, unless an
  /// administrator revokes them. It advances with each renewal and stops when the file is lost.
  /// With locks in several replica groups it is the earliest of their deadlines, because a loss in
  /// one group ends the locks in all.
  [[nodiscard]] std::chrono::nanoseconds get_lease_deadline() const;

 private:
  std::shared_ptr<OpenFile> open_file_;
};

/// One NFSv4.1 client, with one permanent thread that renews the lease, serves recalls and
/// reconnects. Thread-safe. In a forked child, calls fail with kShutDown and destruction does
/// nothing.
///
/// Paths are relative to the server's root, with or without a leading "/". They must not contain
/// "..", and symbolic links in them are not followed. Referrals to other servers are followed.
class Client {
 public:
  [[nodiscard]] static Result<std::unique_ptr<Client>> connect(ClientOptions options);
  /// Calls `shut_down`.
  ~Client();
  Client(const Client&) = delete;
  Client& operator=(const Client&) = delete;

  /// Fails pending calls with kShutDown, closes all files and ends the client's state at the
  /// server. Gives up after 2 s without progress. Not callable from a callback.
  void shut_down();

  /// Call it before the host suspends. Commits all writes, returns all delegations, and takes none
  /// until `resume`, even if it fails with kTimedOut. Others then need not wait for this client,
  /// and it keeps the locks that nobody else requests.
  [[nodiscard]] Result<void> prepare_for_suspend(Timeout timeout);
  void resume();

  [[nodiscard]] Result<File> open(std::string_view path, const OpenOptions& options = {});
  [[nodiscard]] Result<File> open_at(const Handle& directory, std::string_view name,
                                     const OpenOptions& options = {});
  /// `options.creation` must be kOpenExisting.
  [[nodiscard]] Result<File> open_handle(const Handle& file, const OpenOptions& options = {});

  RequestId open_async(std::string_view path, const OpenOptions& options, Callback<File> callback);
  RequestId open_at_async(const Handle& directory, std::string_view name,
                          const OpenOptions& options, Callback<File> callback);
  RequestId open_handle_async(const Handle& file, const OpenOptions& options,
                              Callback<File> callback);

  /// Completes a pending lock or open with kCancelled, once the server has undone it or has been
  /// silent for 0.5 s. A call that has completed, or cannot be undone, reports its real result.
  void cancel(RequestId request);

  /// Lets the asynchronous calls of this thread share one socket write: they and their callbacks
  /// may be delayed until it calls `end_batch`. A later `begin_batch` of another thread takes over.
  void begin_batch();
  void end_batch();
  /// Handles the replies that have arrived, and runs their callbacks, without blocking. A thread
  /// that is polling anyway saves a thread wakeup this way. Returns false if no call was in flight.
  bool poll_replies();

  [[nodiscard]] Result<Node> resolve_path(std::string_view path, const Caller& caller = {});
  /// `name` may be "..", except in the root of a volume.
  [[nodiscard]] Result<Node> lookup(const Handle& directory, std::string_view name,
                                    const Caller& caller = {});
  [[nodiscard]] Result<Attributes> get_attributes(const Handle& handle, const Caller& caller = {});
  [[nodiscard]] Result<Attributes> set_attributes(const Handle& handle,
                                                  const AttributeChanges& changes,
                                                  const Caller& caller = {});
  /// Only the namespace "user." exists; another gives EOPNOTSUPP. A missing name gives ENODATA.
  [[nodiscard]] Result<std::string> get_extended_attribute(const Handle& handle,
                                                           std::string_view name,
                                                           const Caller& caller = {});
  [[nodiscard]] Result<std::vector<std::string>> list_extended_attributes(
      const Handle& handle, const Caller& caller = {});
  /// Fails with ENOSPC if the file's attributes would exceed 64 KiB.
  [[nodiscard]] Result<void> change_extended_attribute(const Handle& handle,
                                                       const ExtendedAttributeChange& change,
                                                       const Caller& caller = {});
  /// `mask` combines R_OK, W_OK and X_OK. Fails with EACCES unless all are permitted.
  [[nodiscard]] Result<void> check_access(const Handle& handle, int mask,
                                          const Caller& caller = {});
  /// Returns the entries after `cookie` (0: from the start) that fit a reply of `max_bytes`.
  [[nodiscard]] Result<DirectoryPage> read_directory(const Handle& directory, uint64_t cookie,
                                                     uint32_t max_bytes = 65536,
                                                     const Caller& caller = {});
  [[nodiscard]] Result<Node> create_node(const Handle& directory, std::string_view name,
                                         const NodeSpecification& specification,
                                         const Caller& caller = {});
  [[nodiscard]] Result<std::string> read_link(const Handle& link, const Caller& caller = {});
  /// Adds a hard link. Fails with EXDEV across volumes.
  [[nodiscard]] Result<Node> create_link(const Handle& file, const Handle& directory,
                                         std::string_view name, const Caller& caller = {});
  /// Removes a file or an empty directory.
  [[nodiscard]] Result<void> remove(const Handle& directory, std::string_view name,
                                    const Caller& caller = {});
  /// Fails with EXDEV across volumes.
  [[nodiscard]] Result<void> rename(const Handle& source_directory, std::string_view source_name,
                                    const Handle& target_directory, std::string_view target_name,
                                    const Caller& caller = {});
  [[nodiscard]] Result<FileSystemUsage> get_usage(const Handle& handle, const Caller& caller = {});

  /// Changes by path. Each is one call with its lookups: it fails with
  /// kLockLost if the client loses a lock during those, even if the lost File is closed meanwhile.
  [[nodiscard]] Result<Node> create_path(std::string_view path,
                                         const NodeSpecification& specification,
                                         const Caller& caller = {});
  [[nodiscard]] Result<void> remove_path(std::string_view path, const Caller& caller = {});
  [[nodiscard]] Result<void> rename_path(std::string_view source_path, std::string_view target_path,
                                         const Caller& caller = {});
  [[nodiscard]] Result<Attributes> set_path_attributes(std::string_view path,
                                                       const AttributeChanges& changes,
                                                       const Caller& caller = {});
  [[nodiscard]] Result<void> change_path_extended_attribute(std::string_view path,
                                                            const ExtendedAttributeChange& change,
                                                            const Caller& caller = {});

  /// Asynchronous forms.
  void lookup_async(const Handle& directory, std::string_view name, const Caller& caller,
                    Callback<Node> callback);
  void get_attributes_async(const Handle& handle, const Caller& caller,
                            Callback<Attributes> callback);
  void set_attributes_async(const Handle& handle, const AttributeChanges& changes,
                            const Caller& caller, Callback<Attributes> callback);
  void get_extended_attribute_async(const Handle& handle, std::string_view name,
                                    const Caller& caller, Callback<std::string> callback);
  void list_extended_attributes_async(const Handle& handle, const Caller& caller,
                                      Callback<std::vector<std::string>> callback);
  void change_extended_attribute_async(const Handle& handle, const ExtendedAttributeChange& change,
                                       const Caller& caller, Callback<void> callback);
  void check_access_async(const Handle& handle, int mask, const Caller& caller,
                          Callback<void> callback);
  void read_directory_async(const Handle& directory, uint64_t cookie, uint32_t max_bytes,
                            const Caller& caller, Callback<DirectoryPage> callback);
  void create_node_async(const Handle& directory, std::string_view name,
                         const NodeSpecification& specification, const Caller& caller,
                         Callback<Node> callback);
  void read_link_async(const Handle& link, const Caller& caller, Callback<std::string> callback);
  void create_link_async(const Handle& file, const Handle& directory, std::string_view name,
                         const Caller& caller, Callback<Node> callback, NameOptions options = {});
  void remove_async(const Handle& directory, std::string_view name, const Caller& caller,
                    Callback<void> callback, NameOptions options = {});
  void rename_async(const Handle& source_directory, std::string_view source_name,
                    const Handle& target_directory, std::string_view target_name,
                    const Caller& caller, Callback<void> callback, NameOptions options = {});
  void get_usage_async(const Handle& handle, const Caller& caller,
                       Callback<FileSystemUsage> callback);

  /// A lookup for a cache of names, which must itself track this client's changes. `path` is
  /// relative to `directory`.
  void lookup_and_lease_async(const Handle& directory, std::string_view path, RecallCursor cursor,
                              const Caller& caller, Callback<LeasedNode> callback);
  /// For a cache of names. Looks up 1 to 512 `names`, and leases those that are not directories and
  /// that no client has open for writing. Fails with EOPNOTSUPP if the server grants no such lease.
  void lease_entries_async(const Handle& directory, std::vector<std::string> names,
                           const Caller& caller, Callback<LeasedEntries> callback);
  /// Fails with EACCES unless `name` leads to `file`. Needs no permission to search `directory`.
  /// Always fails on a server of another kind, or of release 0.4.0.
  void confirm_entry_async(const Handle& directory, std::string_view name, const Handle& file,
                           const Caller& caller, Callback<Node> callback);
  /// Whether `name` leads to another replica group. Does not wait for that group.
  void test_referral_async(const Handle& directory, std::string_view name, const Caller& caller,
                           Callback<bool> callback);

  /// Lists the open files of a replica group that other clients may have resized, or changed after
  /// `File::watch_data_async`, and acknowledges the previous result. One call at a time.
  void list_changed_files_async(uint32_t group_index, Timeout timeout,
                                Callback<ChangedFiles> callback);
  /// Acknowledges the result with this `ChangedFiles::serial` now, in the background.
  void acknowledge_changes(uint32_t group_index, uint64_t serial);

  /// Runs `action` after `delay`, under the rules of Callback, unless the client shuts down first.
  void call_after(Timeout delay, std::function<void()> action);

  /// Takes the client's mutex and visits every open file.
  [[nodiscard]] Statistics get_statistics() const;
  /// `Statistics::message_count`, at the cost of one load.
  [[nodiscard]] uint64_t get_message_count() const;

 private:
  friend class EventLoop;

  explicit Client(std::shared_ptr<Driver> driver) : driver_(std::move(driver)) {}

  std::shared_ptr<Driver> driver_;
};

}  // namespace rangefs::client
