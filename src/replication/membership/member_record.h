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
  /// Differs in a copy of the directory. See `read_directory_fingerprint`.
  std::string fingerprint;
  bool operator==(const MemberRecord&) const = default;
};

/// The form of a store ID in records, heartbeats and member lists.
std::string format_store_id(const Store& store);

/// The inode timestamps of a member's directory that no copying tool can preserve. An image of the
/// whole file system does preserve them.
std::string read_directory_fingerprint(const std::filesystem::path& data_directory);

/// The default record if the directory has none.
IoResult<MemberRecord> read_member_record(const std::filesystem::path& data_directory);
IoResult<> write_member_record(const std::filesystem::path& data_directory,
                               const MemberRecord& record);

/// Removes the record before a former member serves alone. Fails unless etcd confirms that the
/// other members cannot elect a primary for the same store.
IoResult<> end_membership(const std::filesystem::path& data_directory);
/// Call it with the opened store after `end_membership`. For a former member, calls
/// `record_unknown_clients`.
void complete_membership_end(const std::filesystem::path& data_directory, LogStore& store);

}  // namespace rangefs
