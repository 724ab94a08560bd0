#pragma once

#include <filesystem>
#include <string>

#include "storage/io_error.h"

namespace rangefs {

class LogStore;
class Store;

inline constexpr const char* kIdentityFileName = "replica.json";

/// What later processes of a data directory must know about its membership. It is not part of
/// replica.json, which an administrator deletes to serve the directory alone.
struct MemberRecord {
  uint32_t format_version = 1;
  std::string group_config_path;
  std::string store_id;  ///< Of the group. Empty until the directory holds a copy.
  /// The longest primary lease that a process of this directory may have outstanding.
  int64_t lease_milliseconds = 0;
  /// The GroupProgress of `store_id`.
  uint64_t state_epoch = 0;
  uint64_t state_version = 0;
  uint64_t committed_position = 0;
  bool operator==(const MemberRecord&) const = default;
};

/// The form of a store ID in records, heartbeats and member lists.
std::string format_store_id(const Store& store);

/// The default record if the directory has none.
IoResult<MemberRecord> read_member_record(const std::filesystem::path& data_directory);
IoResult<> write_member_record(const std::filesystem::path& data_directory,
                               const MemberRecord& record);

/// For a directory without a member's identity, before its store is opened. Returns the record,
/// whose `store_id` is empty unless the directory may have been a member's.
IoResult<MemberRecord> begin_membership_end(const std::filesystem::path& data_directory);
/// Calls `begin_membership_end`, and removes the record before a former member serves alone. Fails
/// unless etcd confirms that the other members cannot elect a primary for the same store.
IoResult<> end_membership(const std::filesystem::path& data_directory);
/// Call it with the opened store. Calls `invalidate_client_records` if `begin_membership_end` has
/// found a former member.
void complete_membership_end(const std::filesystem::path& data_directory, LogStore& store);

/// For a copy that may not have been in sync. It may lack clients that still hold locks, and list
/// clients that have been revoked. So it gets a grace period, in which nobody may reclaim.
void invalidate_client_records(LogStore& store);

}  // namespace rangefs
