#pragma once

#include <map>
#include <span>

#include "mount/inodes/inode_table.h"
#include "mount/names/leased_directories.h"

namespace rangefs::mount {

/// Resolves names and reads directories' attributes, from its LeasedDirectories if it can. The
/// kernel needs both for each component of each path. A lease that is in use is renewed before any
/// caller has to wait for that. Thread-safe.
class DirectoryCache {
 public:
  explicit DirectoryCache(client::Client& client) : client_(client) {}

  /// The kernel may cache them for `timeout`.
  struct CachedAttributes {
    client::Attributes attributes;
    Duration timeout{};
  };
  struct Entry {
    client::Node node;  ///< Its handle is empty if the name does not exist.
  };

  void get_attributes(Inode& directory, const client::Caller& caller,
                      client::Callback<CachedAttributes> callback);
  /// The same without a request.
  [[nodiscard]] std::optional<CachedAttributes> find_leased_attributes(const Inode& directory);
  /// Sends no request. Finds only subdirectories and absent names: the kernel checks the owner of
  /// any other file with the attributes of its LOOKUP.
  [[nodiscard]] std::optional<Entry> find_entry(Inode& directory, std::string_view name);
  /// Always sends a request.
  void look_up_entry(Inode& directory, const std::string& name, const client::Caller& caller,
                     client::Callback<Entry> callback);

  /// For another request in which the server has allowed `caller` to search `directory`.
  void record_searcher(const Inode& directory, const client::Credentials& caller,
                       LeasedDirectories::Ticket ticket);
  /// Whether the server has answered a lookup of `caller` since the permissions last changed.
  [[nodiscard]] bool has_search_permission(const Inode& directory,
                                           const client::Credentials& caller);

  /// Whether the file's group has ever granted a lease, as only this project's server does.
  [[nodiscard]] bool has_leases(const Inode& file);
  /// To the file's group. 0 if it is unknown.
  [[nodiscard]] Duration get_min_round_trip(const Inode& file);
  /// Whether a round trip to the file's group costs far more than a query of /proc.
  [[nodiscard]] bool has_high_latency(const Inode& file);
  [[nodiscard]] bool may_have_subdirectories(const Inode& directory);
  /// Caches the directories on the path `names` below `directory` in one round trip, as far as they
  /// exist, and then calls `next`.
  void prefetch_path(const Inode& directory, const std::vector<std::string>& names,
                     const client::Caller& caller, std::function<void()> next);

  /// For `ClientOptions::on_event`.
  void handle_event(const client::Event& event);
  /// For `ClientOptions::on_directory_recall`.
  Duration recall_part(const client::DirectoryPart& part);

  /// Call when this mount has created `directory`.
  void record_creation(const Inode& directory, const client::Attributes& attributes);
  /// Call before the request whose result needs a ticket.
  [[nodiscard]] LeasedDirectories::Ticket get_ticket(const Inode& directory);
  /// Whether this mount has changed `directory` since `ticket`.
  [[nodiscard]] bool has_changed_since(const Inode& directory, LeasedDirectories::Ticket ticket);
  /// Whether the lease shows that no other client has.
  [[nodiscard]] bool has_kept_contents(const Inode& directory, LeasedDirectories::Ticket ticket);
  /// Call instead of `record_change` if only the entries have changed.
  void record_entry_change(Inode& directory, const LeasedDirectories::EntryChange& change);
  /// Call after this mount has changed the entries or attributes of `directory`, before the reply,
  /// whatever the result.
  void record_change(Inode& directory);
  /// The same after it has moved, replaced or removed `directory`.
  void record_relocation(const Inode& directory);

 private:
  struct Group {
    LeasedDirectories directories;
    Duration min_round_trip = Duration::max();
    bool is_renewing = false;
    std::vector<std::function<void()>> renewal_waiters;
  };

  /// These require `mutex_`.
  Group& get_group(const Inode& inode) { return groups_[inode.handle.group_index]; }
  std::optional<CachedAttributes> find_attributes(const Inode& directory);
  std::optional<Entry> find_cached_entry(const Inode& directory, std::string_view name);
  void store_result(const client::LeasedNode& found, std::span<const uint64_t> start_versions,
                    std::optional<client::DirectoryPart> parent = {}, std::string_view name = {});
  [[nodiscard]] std::vector<uint64_t> list_versions() const;

  /// Releases `lock`.
  void request_attributes(std::unique_lock<std::mutex>& lock, Inode& directory,
                          const client::Caller& caller,
                          client::Callback<CachedAttributes> callback);
  /// These may release `lock`.
  void refresh_changed_directory(std::unique_lock<std::mutex>& lock, Inode& directory);
  void renew_lease_if_due(std::unique_lock<std::mutex>& lock, Inode& directory);

  client::Client& client_;
  std::mutex mutex_;  // The library calls `recall_part` under its own, so this one comes last.
  std::map<uint32_t, Group> groups_;
};

}  // namespace rangefs::mount
