#pragma once

#include "mount/inode_table.h"

namespace rangefs::mount {

/// The directories' leases, and what they let the mount and the kernel cache: a directory's
/// attributes and entries. The kernel needs both for each component of each path. It is given half
/// of the remaining time, so that a lease in use is renewed before any caller has to wait for that.
/// See journal/directory-leases.md. Thread-safe.
class DirectoryCache {
 public:
  explicit DirectoryCache(client::Client& client) : client_(client) {}

  struct CachedAttributes {
    client::Attributes attributes;
    TimePoint expiry;  ///< Possibly in the past.
  };
  /// What an entry may be cached under, if it is read from the server after this was taken.
  struct Ticket {
    TimePoint expiry;
    uint64_t generation = 0;
  };

  /// Answers from the cache if it can.
  void get_attributes(Inode& directory, const client::Caller& caller,
                      client::Callback<CachedAttributes> callback);
  /// Each of these two renews a lease that is half over.
  [[nodiscard]] std::optional<CachedAttributes> find_attributes(Inode& directory);
  [[nodiscard]] Ticket get_ticket(Inode& directory);

  void add_subdirectory(Inode& directory, std::string_view name, Inode& child, Ticket ticket);
  /// Call after `record_change`. `ticket` is from before the removal.
  void record_removal(Inode& directory, std::string_view name, Ticket ticket);
  /// Returns a subdirectory, an empty handle if the name does not exist, or no value if it is
  /// unknown. Other files are not cached: the kernel checks their owners with the attributes of a
  /// LOOKUP.
  [[nodiscard]] std::optional<client::Node> find_entry(Inode& directory, std::string_view name);

  /// Call when this mount has created `directory`.
  void record_creation(Inode& directory, const client::Attributes& attributes);
  /// Call before this mount adds `name`.
  void record_new_name(Inode& directory, std::string_view name);
  /// Call after this mount has changed `directory`, before the reply.
  void record_change(Inode& directory);
  /// The same for a change that can also affect a subdirectory.
  void discard_all() { ++generation_; }

  /// The timeout, in seconds, for a reply that is valid until `expiry`.
  [[nodiscard]] static double get_kernel_timeout(TimePoint expiry);

 private:
  void request_lease(Inode& directory, const client::Caller& caller,
                     client::Callback<CachedAttributes> callback);
  /// Returns the expiry.
  TimePoint renew_lease_if_due(Inode& directory);

  client::Client& client_;
  std::atomic<uint64_t> generation_ = 0;
  std::mutex mutex_;  // Guards each Inode's `directory`.
};

}  // namespace rangefs::mount
