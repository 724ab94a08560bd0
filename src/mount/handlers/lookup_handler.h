#pragma once

#include <deque>

#include "mount/handlers/mount_services.h"
#include "mount/names/last_lookup_table.h"
#include "mount/process/thread_status.h"

namespace rangefs::mount {

/// Answers the requests with which the kernel resolves a path.
class LookupHandler {
 public:
  explicit LookupHandler(MountServices& services) : services_(services) {}

  void look_up_name(fuse_req_t request, fuse_ino_t parent, const char* name);
  void forget_inode(fuse_req_t request, fuse_ino_t node_id, uint64_t reference_count);
  void read_link(fuse_req_t request, fuse_ino_t node_id);
  /// Adds a kernel reference to `node`.
  fuse_entry_param make_entry(fuse_ino_t parent, std::string_view name, const client::Node& node);

 private:
  /// After the kernel has evicted it. Waits until a file is open, because the lookup would make a
  /// concurrent `umount` fail with EBUSY.
  void restore_private_directory();

  /// Whether the server is known to allow `caller` the search. The kernel's check does not show
  /// that: it knows no client rule, and can use permissions from an overtaken reply.
  bool is_search_checked(const Inode& directory, const client::Credentials& caller);

  struct Lookup {
    InterruptMonitor::Ticket ticket;
    std::shared_ptr<Inode> directory;
    std::string name;
    client::Caller caller;
    Thread thread;
    TimePoint arrival_time = BootClock::get_recent_time();
  };
  /// Returns the directories on the path of `call` from the name of `lookup` on, as a hint.
  std::vector<std::string> inspect_call(const Lookup& lookup, const std::optional<OpenCall>& call);
  void start_lookup(const std::shared_ptr<Lookup>& lookup, const std::optional<OpenCall>& call);
  /// The kernel keeps a directory locked during the first LOOKUP of a name. If `lookup` waits for
  /// another replica group, this restarts its system call. See RestartedCallTable.
  void restart_volume_lookup(const std::shared_ptr<Lookup>& lookup);
  /// Calls that if `lookup` is still pending after a while. All lookups share one timer, whose
  /// expiry
  /// takes the client's mutex on another thread.
  void watch_lookup(const std::shared_ptr<Lookup>& lookup);
  void handle_slow_lookups();
  /// Falls back to `send_lookup`.
  void send_lookup_as_open(const std::shared_ptr<Lookup>& lookup, client::Access access,
                           size_t call_hash);
  void send_lookup(const std::shared_ptr<Lookup>& lookup);
  /// Whether the server allowed the search at some time during the system call of `lookup`.
  bool has_passed_search_check(const Lookup& lookup);
  /// For a LOOKUP that the server has denied after its search check passed. It succeeds if the name
  /// still leads to a file for which the kernel has used it.
  void confirm_known_entry(const std::shared_ptr<Lookup>& lookup, const client::Error& denial);
  void confirm_any_file(const std::shared_ptr<Lookup>& lookup, const client::Error& denial,
                        std::vector<client::Handle> files);
  /// `link_target` is empty unless `found` is a symbolic link whose target has just been read.
  void finish_lookup(const Lookup& lookup, const client::Result<DirectoryCache::Entry>& found,
                     std::string link_target = {});
  void reply_lookup(const Lookup& lookup, const client::Result<DirectoryCache::Entry>& found,
                    std::string link_target);
  /// Replies with `found`, unless it is the source of the caller's rename, which has just moved.
  void reply_found_entry(fuse_req_t request, Inode& directory, const std::string& name,
                         const DirectoryCache::Entry& found, TimePoint arrival_time,
                         std::string link_target = {});
  /// Calls `callback` with whether `file`, which a LOOKUP has found under another name, has left
  /// `source`.
  void check_source_moved(const LastLookupTable::Entry& source, const client::Node& file,
                          const client::Caller& caller, const std::function<void(bool)>& callback);
  /// Like `reply_rename_entry`, for a thread whose system call is unknown.
  void reply_possible_rename_entry(fuse_req_t request, Inode& directory, const std::string& name,
                                   const DirectoryCache::Entry& found,
                                   const LastLookupTable::Entry& source);
  /// For a LOOKUP by a renaming thread that has found the same file as the previous one, `source`.
  void reply_rename_entry(fuse_req_t request, Inode& directory, const std::string& name,
                          const DirectoryCache::Entry& found, const LastLookupTable::Entry& source);
  /// `may_restart` is false if ESTALE would reach the program.
  void reply_entry(fuse_req_t request, fuse_ino_t parent, std::string_view name,
                   const DirectoryCache::Entry& found, std::string link_target = {},
                   bool may_restart = true);
  /// Lets the kernel cache the attributes in `entry`, if they are leased and a recall can void
  /// them.
  void add_directory_timeout(Inode& directory, pid_t thread_id, fuse_entry_param& entry);
  /// Gives the directory a new node ID, unless the kernel cannot be repeating this LOOKUP.
  void reply_last_move_attempt(fuse_req_t request, const RestartedCallTable::Call& call,
                               const DirectoryCache::Entry& found);
  /// For a LOOKUP that has found `directory`. Returns whether it has replied.
  bool try_reply_disposable_target(fuse_req_t request, const RestartedCallTable::Call& call,
                                   const client::Node& directory);
  void reply_disposable_entry(fuse_req_t request, const RestartedCallTable::Call& call,
                              const client::Node& directory);
  /// See `InodeTable::add_substitute_reference`.
  void reply_substitute_entry(fuse_req_t request, const RestartedCallTable::Call& call,
                              const client::Node& file);
  /// For a directory whose entry the kernel is unlikely to be able to move. A call that changes
  /// this name would not be repeated after that, so it gets a disposable inode.
  void reply_blocked_move(fuse_req_t request, const RestartedCallTable::Call& call,
                          const DirectoryCache::Entry& found);
  /// For a LOOKUP that may have overtaken a FORGET. See `InodeTable::replace_directory`.
  void defer_entry(fuse_req_t request, fuse_ino_t parent, const std::string& name,
                   const DirectoryCache::Entry& found);
  /// For a LOOKUP that has found `node_id`. Whether the kernel may next lock that file behind a
  /// pending change, while it keeps a directory locked.
  bool needs_restart(const RestartedCallTable::Call& call, fuse_ino_t node_id);
  /// Fails that LOOKUP with ESTALE, unless it is of a link's new name.
  void restart_call(fuse_req_t request, const RestartedCallTable::Call& call, fuse_ino_t node_id,
                    const DirectoryCache::Entry& found);
  /// Replies to a LOOKUP once the kernel's link count of the file is right, if a link can need it.
  void reply_after_link_count_refresh(fuse_req_t request, const RestartedCallTable::Call& call,
                                      const fuse_entry_param& entry);

  MountServices& services_;
  client::Client& client_ = services_.client;
  Scheduler& scheduler_ = services_.scheduler;
  CredentialCache& credentials_ = services_.credentials;
  InodeTable& inodes_ = services_.inodes;
  HandleTable<OpenHandle>& files_ = services_.files;
  DirectoryCache& directory_cache_ = services_.directory_cache;
  RestartedCallTable& restarted_calls_ = services_.restarted_calls;
  OpenPredictor& open_predictor_ = services_.open_predictor;
  WalIndexRegistry& wal_indexes_ = services_.wal_indexes;
  FuseKernelCache& kernel_cache_ = services_.kernel_cache;
  CacheCoherence& coherence_ = services_.coherence;
  ProcessFence& fence_ = services_.fence;
  InterruptMonitor& interrupts_ = services_.interrupts;

  LastLookupTable last_lookups_{services_.processes};
  /// In the order of their deadlines.
  std::deque<std::pair<TimePoint, std::weak_ptr<Lookup>>> watched_lookups_;
  bool is_lookup_timer_set_ = false;
};

}  // namespace rangefs::mount
