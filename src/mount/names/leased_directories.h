#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>

#include <deque>

#include "base/time.h"
#include "rangefs/types.h"

namespace rangefs::mount {

/// The parts of directories that one replica group has granted, its lease on all of them, and the
/// copies that the kernel may have. Directories are named by their file IDs.
///
/// The kernel counts a timeout from when its thread runs again, so each is half of the time for
/// which the copy counts as in use. See journal/design/state/directory-leases.md. Not thread-safe.
/// Performs no I/O.
class LeasedDirectories {
 public:
  [[nodiscard]] client::RecallCursor get_cursor() const { return cursor_; }
  [[nodiscard]] bool is_lease_valid(TimePoint now) const { return now < expiry_; }
  [[nodiscard]] bool is_renewal_due(TimePoint now) const {
    return now >= renewal_time_ && is_lease_valid(now);
  }

  /// Take it before a request, whose grants are void if their directory changes meanwhile.
  [[nodiscard]] uint64_t get_version() const { return version_; }
  /// Applies the lease, the recalls and the grants of a request for `name`. Returns the serial of
  /// the directory's location, or 0 if that is not cached. Precondition: `found` has a lease.
  uint64_t store_result(const client::LeasedNode& found, std::string_view name,
                        uint64_t start_version, TimePoint now);

  [[nodiscard]] bool has_contents(uint64_t directory_id) const;
  /// Null if they are unknown. Usable only while the lease is valid, as is `is_absent`.
  [[nodiscard]] const client::Attributes* find_attributes(uint64_t directory_id) const;

  /// From before a request whose result can be stored.
  struct Ticket {
    uint64_t version = 0;
    uint64_t contents_serial = 0;
  };
  [[nodiscard]] Ticket get_ticket(uint64_t directory_id) const;
  /// Whether this mount has changed the directory since `version`, or lost one of its parts.
  [[nodiscard]] bool has_changed_since(uint64_t directory_id, uint64_t version) const;
  /// Whether no other client has changed the directory since `ticket`, while the lease is valid.
  [[nodiscard]] bool has_kept_contents(uint64_t directory_id, Ticket ticket) const;
  void store_absence(uint64_t directory_id, std::string_view name, Ticket ticket);
  [[nodiscard]] bool is_absent(uint64_t directory_id, std::string_view name) const;
  /// For a request in which the server has allowed `caller` to search the directory.
  void store_searcher(uint64_t directory_id, const client::Credentials& caller, Ticket ticket);
  [[nodiscard]] bool is_searcher(uint64_t directory_id, const client::Credentials& caller) const;
  void drop_searchers();

  /// Current while its own group has the location with this serial.
  struct Subdirectory {
    client::Handle handle;
    uint64_t file_id = 0;
    uint64_t location_serial = 0;
  };
  void store_subdirectory(uint64_t parent_id, std::string_view name, Subdirectory child);
  [[nodiscard]] const Subdirectory* find_subdirectory(uint64_t parent_id,
                                                      std::string_view name) const;

  /// Returns a timeout for the kernel, and records its copy. Precondition: the part is known.
  [[nodiscard]] Duration grant_attribute_timeout(uint64_t directory_id, uint64_t node_id,
                                                 TimePoint now);
  /// `child` is a directory of this group.
  [[nodiscard]] bool is_current(const Subdirectory& child, TimePoint now) const;

  struct KernelCopies {
    uint64_t node_id = 0;  ///< If not 0, the caller must invalidate this inode's attributes.
    TimePoint expiry;      ///< Of the other copies, which cannot be invalidated without waiting.
  };
  KernelCopies drop_part(uint64_t directory_id, bool is_location);

  /// For this mount's own changes, which recall nothing. Call them when the change has returned.
  void record_empty_directory(const client::Attributes& attributes);
  /// A change of entries alone.
  struct EntryChange {
    std::string_view added_name;                   ///< It may exist now.
    std::string_view removed_name;                 ///< It was absent just after the change.
    std::optional<client::Attributes> attributes;  ///< From just after the change.
    Ticket ticket;                                 ///< Required for the previous two.
  };
  void record_entry_change(uint64_t directory_id, const EntryChange& change);
  void record_change(uint64_t directory_id);

 private:
  struct Contents {
    uint64_t serial = 0;
    std::optional<client::Attributes> attributes;  ///< Unknown after a change by this mount.
    absl::flat_hash_set<std::string> absent_names;
    /// For a directory that this mount has created: the hashes of all names that it can have.
    std::optional<absl::flat_hash_set<size_t>> possible_names;
    std::vector<client::Credentials> searchers;  ///< The latest first.
  };
  struct Location {
    uint64_t serial = 0;
    uint64_t parent_id = 0;
    std::string name;
  };
  struct Directory {
    std::optional<Contents> contents;
    std::optional<Location> location;
    absl::flat_hash_map<std::string, Subdirectory> subdirectories;
    uint64_t node_id = 0;
  };

  void renew_lease(const client::DirectoryLease& lease, TimePoint now);
  /// Null unless nobody has changed the directory since `ticket`.
  [[nodiscard]] Contents* find_unchanged_contents(uint64_t directory_id, Ticket ticket);
  void store_contents(const client::Attributes& attributes);
  [[nodiscard]] const Contents* find_contents(uint64_t directory_id) const;
  [[nodiscard]] Contents* find_contents(uint64_t directory_id);
  [[nodiscard]] Duration limit_timeout(Duration timeout, TimePoint now) const;
  void count_name();
  void count_change(uint64_t directory_id);

  client::RecallCursor cursor_;
  TimePoint expiry_;
  TimePoint renewal_time_;
  TimePoint previous_epoch_expiry_;  // The kernel's copies from earlier epochs are not tracked.
  absl::node_hash_map<uint64_t, Directory> directories_;
  uint64_t last_serial_ = 0;
  size_t added_name_count_ = 0;  // Since all names were last dropped.
  uint64_t version_ = 0;
  std::deque<uint64_t> changed_ids_;  // The directory of each of the latest versions.
  /// The file ID and change attribute of the latest directory that this mount has created.
  std::pair<uint64_t, uint64_t> empty_directory_;
};

}  // namespace rangefs::mount
