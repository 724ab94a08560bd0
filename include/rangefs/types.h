#pragma once

#include <chrono>
#include <cstdint>
#include <ctime>
#include <functional>
#include <limits>
#include <memory>
#include <optional>
#include <span>
#include <stop_token>
#include <string>
#include <vector>

namespace rangefs::client {

using Timeout = std::chrono::nanoseconds;
inline constexpr Timeout kNoWait = Timeout::zero();
inline constexpr Timeout kWaitForever = Timeout::max();

/// A range length that extends past any end of file.
inline constexpr uint64_t kToEndOfFile = std::numeric_limits<uint64_t>::max();

/// `length` must be positive, and `offset + length` must not overflow unless it is kToEndOfFile.
struct Range {
  uint64_t offset = 0;
  uint64_t length = kToEndOfFile;
  bool operator==(const Range&) const = default;
};

enum class LockType : uint8_t { kShared, kExclusive };

/// Locks of different owners conflict, also within one client. Locks of one owner replace each
/// other, as in POSIX.
struct LockOwner {
  /// 0 is the private owner of the File on which the call is made; closing that File releases its
  /// locks. Any other value names one owner across all Files of the client.
  uint64_t id = 0;
  /// Shown to administrators and in conflicts; not part of the identity. 0 means this process.
  uint32_t process_id = 0;
};

struct LockRequest {
  Range range;
  LockType type = LockType::kExclusive;
  LockOwner owner;
  /// kNoWait fails with kWouldBlock on conflict; it still waits for a delegation recall, so the
  /// answer is exact. A positive timeout bounds the whole call and fails with kTimedOut, except
  /// once the server has been asked to downgrade an exclusive lock, which cannot be undone.
  /// kWaitForever fails with kDeadlock in one process of a cycle in which every thread waits.
  Timeout timeout = kWaitForever;
  /// For a lock that is one step of a larger call: the time since that call began. It counts toward
  /// the lease period for which the lock may wait for recalls, and not toward `timeout`.
  Timeout prior_wait{};
};

/// Who arbitrated a granted lock.
enum class Grantor : uint8_t { kLocal, kServer };

/// The result of `File::lock_and_read`.
struct LockedRead {
  Grantor grantor = Grantor::kLocal;
  size_t byte_count = 0;  ///< Less than the buffer's size only at the end of the file.
};

/// A lock that conflicts with a tested one.
struct ConflictingLock {
  Range range;
  LockType type = LockType::kExclusive;
  bool is_same_client = false;
  uint32_t process_id = 0;  ///< On the holder's host; 0 if unknown.
  std::string owner;        ///< The holder's lock owner as the server knows it; any bytes.
};

/// Identifies an asynchronous lock or open for `Client::cancel`. 0 identifies nothing.
enum class RequestId : uint64_t {};

/// AUTH_SYS identity. The first 1,024 supplementary groups count, or 16 with other servers.
struct Credentials {
  uint32_t uid = 0;
  uint32_t gid = 0;
  std::vector<uint32_t> groups;
  /// The process or thread on whose behalf the call is made, for administrators; 0 means this one.
  uint32_t process_id = 0;
  bool operator==(const Credentials&) const = default;
};

/// The identity for one call; empty means `ClientOptions::credentials`.
using Caller = std::optional<Credentials>;

/// Identifies a file, across renames and server restarts, within the Client that returned it.
struct Handle {
  std::string bytes;         ///< The NFS filehandle.
  uint32_t group_index = 0;  ///< Which replica group serves it; 0 is the one first connected to.
  bool operator==(const Handle&) const = default;
};

enum class FileType : uint8_t {
  kRegular = 1,
  kDirectory,
  kBlockDevice,
  kCharacterDevice,
  kSymlink,
  kSocket,
  kFifo
};

struct Attributes {
  FileType type = FileType::kRegular;
  uint32_t mode = 0;  ///< Permission bits only (07777).
  uint32_t link_count = 0;
  uint32_t uid = 0;
  uint32_t gid = 0;
  uint32_t device_major = 0;
  uint32_t device_minor = 0;
  uint64_t size = 0;
  uint64_t space_used = 0;
  uint64_t volume_id = 0;  ///< Derived from the NFS fsid.
  uint64_t file_id = 0;    ///< Unique within the volume.
  uint64_t change = 0;     ///< Differs after every modification.
  timespec access_time{};
  timespec modify_time{};
  timespec change_time{};
  /// Such as "user::rw-,user:1017:r--,group::---,mask::r--,other::---". Empty if there is none.
  std::string access_acl;
  std::string default_acl;  ///< Of a directory: the ACL that its new entries inherit.
  bool lacks_extended_attributes = false;  ///< Only LeasedEntries report it.
};

/// Empty members stay unchanged. A time with `tv_nsec == UTIME_NOW` is the server's time.
struct AttributeChanges {
  std::optional<uint64_t> size;
  std::optional<uint32_t> mode;
  std::optional<uint32_t> uid;
  std::optional<uint32_t> gid;
  std::optional<timespec> access_time;
  std::optional<timespec> modify_time;
  /// As in Attributes; a missing mask is added. Empty text removes the ACL. Any other access ACL
  /// sets the permission bits of the mode. Malformed text gives EINVAL, and over 500 entries E2BIG.
  std::optional<std::string> access_acl;
  std::optional<std::string> default_acl;
  std::function<bool()> may_send;  ///< As in NameOptions.
};

struct ExtendedAttributeChange {
  std::string name;                  ///< It starts with "user.".
  std::optional<std::string> value;  ///< No value removes the attribute, or fails with ENODATA.
  /// If set, the call fails with ENODATA or EEXIST unless the attribute's existence agrees.
  std::optional<bool> must_exist;
  std::function<bool()> may_send;  ///< As in NameOptions.
};

struct Node {
  Handle handle;
  Attributes attributes;
};

/// A new directory, symbolic link, FIFO, socket or device. `open` creates regular files.
struct NodeSpecification {
  FileType type = FileType::kDirectory;
  /// Used as it is. Empty means 0777 for a directory, and otherwise 0666, without the umask's bits.
  std::optional<uint32_t> mode;
  std::string link_target;
  uint32_t device_major = 0;
  uint32_t device_minor = 0;
  std::function<bool()> may_send;  ///< As in NameOptions.
  uint32_t umask = 0;              ///< As in OpenOptions.
};

/// For a removal, a rename or a new link. The server checks each condition atomically with the
/// change. Other servers fail `no_replace` with EINVAL, complete a `dry_run` at once, and ignore
/// the rest.
struct NameOptions {
  bool no_replace = false;  ///< A rename fails with EEXIST if the target name exists.
  /// If set, a removal fails with ENOTDIR or EISDIR unless the entry's type agrees.
  std::optional<bool> is_directory;
  /// Fails with EAGAIN instead of waiting for a file's recall or grace period.
  bool no_wait = false;
  bool dry_run = false;                ///< Only waits for those, and changes nothing.
  std::stop_token dry_run_stop_token;  ///< A stop request ends that wait with kCancelled.
  /// Unless 0, a removal or a rename fails with NFS4ERR_NOT_SAME if the directory with this file ID
  /// has been moved away from the name to be removed or replaced.
  uint64_t expected_directory_id = 0;
  /// For a mount. Runs under the library's mutex before each attempt. If it returns false, the call
  /// ends with kCancelled.
  std::function<bool()> may_send;
  /// For a mount. After a success it can hold the attributes that the directory had just after the
  /// change: the new name's directory, if there is one.
  std::shared_ptr<std::optional<Attributes>> directory_attributes;
};

struct DirectoryEntry {
  std::string name;
  uint64_t cookie = 0;  ///< Resumes the listing after this entry; always above 2.
  /// For the root of a volume on another server, only `type` and `file_id` are set, and
  /// `handle.bytes` is empty: `Client::lookup` follows the referral.
  Node node;
};

struct DirectoryPage {
  std::vector<DirectoryEntry> entries;  ///< Without "." and "..".
  bool is_last = false;
  /// An entry with a larger cookie was added after this page was read. The maximum for a server
  /// other than rangefs.
  uint64_t max_cookie = UINT64_MAX;
};

/// One of the two things that a cache of names can hold about a directory.
struct DirectoryPart {
  uint32_t group_index = 0;
  uint64_t file_id = 0;
  /// True for its name in its parent, and its owner and group. False for its contents: its
  /// attributes, and the absence of names in it.
  bool is_location = false;
};

/// How far a cache of names has applied the recalls of one replica group.
struct RecallCursor {
  uint64_t epoch = 0;
  uint64_t serial = 0;
};

/// Until the CLOCK_BOOTTIME value `deadline`, no other client changes a part that the group has
/// granted in `epoch`, unless it is in `recalls` or `ClientOptions::on_directory_recall` gets it.
/// Either kind of recall can overtake the result that grants its part.
struct DirectoryLease {
  std::chrono::nanoseconds deadline{};
  uint64_t epoch = 0;
  std::vector<std::pair<uint64_t, DirectoryPart>> recalls;  ///< By ascending serial.
  bool has_contents = false;    ///< The contents of the directory that was found are granted.
  uint64_t parent_file_id = 0;  ///< Not 0 if its location, under the requested name, is granted.
};

struct LeasedNode {
  Node node;
  std::optional<DirectoryLease> lease;  ///< Only for a directory, from a rangefs server.
};

/// No client changes these files or their names for `duration` from the start of the call, unless
/// `ClientOptions::on_directory_recall` has got their directory. A recall can overtake this result.
struct LeasedEntries {
  std::chrono::nanoseconds duration{};
  std::vector<std::optional<Node>> nodes;  ///< For each requested name. Absent unless it is leased.
};

struct FileSystemUsage {
  uint64_t total_bytes = 0;
  uint64_t free_bytes = 0;
  uint64_t available_bytes = 0;
  uint64_t total_files = 0;
  uint64_t free_files = 0;
  uint64_t available_files = 0;
  uint32_t max_name_length = 0;
};

enum class Access : uint8_t { kRead = 1, kWrite = 2, kReadWrite = 3 };

enum class Creation : uint8_t {
  kOpenExisting,
  kCreateIfMissing,  ///< O_CREAT
  kCreateNew,        ///< O_CREAT | O_EXCL
};

/// Both outputs must stay valid until the open has completed.
struct FirstRead {
  std::span<std::byte> buffer;
  size_t* byte_count = nullptr;  ///< Less than the buffer's size only at the end of the file.
};

struct OpenOptions {
  Access access = Access::kReadWrite;
  Creation creation = Creation::kOpenExisting;
  bool truncate = false;  ///< After `first_lock` is granted.
  /// Of a created file, used as it is. Empty means 0666 without the bits of the umask.
  std::optional<uint32_t> mode;
  /// False does not ask for a delegation, for a file that is known to be shared.
  bool want_delegation = true;
  /// Usually taken in the same round trip as the open; docs/client-api.md has the exceptions. If it
  /// fails, the open fails with its error.
  std::optional<LockRequest> first_lock;
  /// A read at the start of `first_lock`, in that round trip too. If it fails, the open fails.
  std::optional<FirstRead> first_read;
  /// Bounds the wait for a recall, a grace period or an unreachable server. kNoWait waits for a
  /// recall, but fails with kRetryLater in a grace period, and with kTimedOut within 2 s while the
  /// client has no connection.
  Timeout timeout = kWaitForever;
  /// Used for the open and for every later call on the File.
  Caller caller;
  /// For an open that may not be needed: fails with EAGAIN instead of recalling or waiting for
  /// another client, and on a server that cannot promise that.
  bool is_speculative = false;
  /// With kOpenExisting: the file that the name probably leads to. If the client has it open, this
  /// saves a request.
  Handle expected_file;
  /// Cleared from `mode`, unless the file inherits a default ACL, which then limits `mode` instead.
  uint32_t umask = 0;
};

enum class Stability : uint8_t {
  kStable,  ///< On the server's stable storage when the call returns.
  /// Visible to all clients when the call returns. The library keeps a copy and sends it again
  /// after a server crash. Stable after `commit` or `close`, and before another client can take a
  /// lock that this one held, in any file.
  kUnstable,
};

/// RPC-with-TLS (RFC 9289). Files are PEM.
struct TlsOptions {
  std::string ca_file;           ///< Verifies the server.
  std::string certificate_file;  ///< With `key_file`, identifies this client.
  std::string key_file;
  std::string server_name;  ///< Expected in the server's certificate; default: the address's host.
};

enum class EventType : uint8_t {
  kDisconnected,   ///< Calls wait while the client reconnects. Locks stay valid.
  kRecovered,      ///< Connected again, with state reclaimed if the server restarted.
  kLeaseExpired,   ///< The lease deadline passed: held locks may have been revoked.
  kLeaseRestored,  ///< The lease is valid again. kLocksLost precedes it for each lost file.
  kLocksLost,      ///< The state of `Event::file` is gone; its Files now fail with kLockLost.
};

struct Event {
  EventType type = EventType::kDisconnected;
  Handle file;            ///< For kLocksLost; otherwise only `group_index` is set.
  size_t lock_count = 0;  ///< For kLocksLost: the number of locked ranges lost; may be 0.
  /// For kDisconnected, which then repeats: why a server that answers cannot be used, such as an
  /// expired certificate.
  std::string detail;
  std::vector<uint64_t> owner_ids;  ///< For kLocksLost: the owners of the lost locks, in order.
};

inline constexpr size_t kDefaultCacheSize = size_t{256} << 20;

/// The result of `Client::list_changed_files_async`.
struct ChangedFiles {
  struct Entry {
    Handle handle;
    uint64_t size = 0;
  };

  std::vector<Entry> files;
  bool has_more = false;
  bool has_waiting_writer = false;  ///< Another client's write waits for the acknowledgement.
  uint64_t serial = 0;
};

struct AppendOptions {
  /// If the file has another size, the append fails with ERANGE and writes nothing.
  std::optional<uint64_t> expected_size;
  /// Other clients' appends wait for this client's next one, for up to 5 s.
  bool has_next_part = false;
};

struct ClientOptions {
  /// The members of one replica group, tried in turn: "HOST:PORT", "HOST" (port 2049),
  /// "[IPV6]:PORT", or "unix:PATH".
  std::vector<std::string> addresses;
  /// False takes every lock at the server.
  bool use_delegations = true;
  std::optional<TlsOptions> tls;
  /// Empty means the effective identity of the process.
  Caller credentials;
  /// Shown to administrators beside the host name and process ID.
  std::string name;
  /// Bounds `Client::connect` only; afterwards the client reconnects indefinitely.
  Timeout connect_timeout = std::chrono::seconds{10};
  /// Called under the rules of Callback.
  std::function<void(const Event&)> on_event;
  /// For a client that serves other processes, such as a mount: an administrator ends the locks of
  /// this process. Stop serving it, then release them. Called under the rules of Callback.
  std::function<void(uint32_t process_id)> on_process_revoked;
  /// For a client whose caller keeps copies of sizes or data, such as a mount. Enables
  /// `Client::list_changed_files_async`, and asks for that call when copies of data from this
  /// replica group may be stale. Called under the rules of Callback.
  std::function<void(uint32_t group_index)> on_files_changed;
  /// For `Client::lookup_and_lease_async`: stop using `part`, and return the time until its last
  /// copy expires. Runs under the library's mutex, so it must not block or call the library.
  std::function<Timeout(const DirectoryPart& part)> on_directory_recall;
  /// For a client that holds locks on behalf of other processes, as the mount does. Its death then
  /// releases nothing before the lease ends, and deadlock detection examines the process that
  /// `LockOwner::process_id` names, one of whose threads each waiting lock call must block.
  bool serves_other_processes = false;
  /// The most file data to cache, in bytes. Memory is allocated only as the cache fills.
  size_t cache_size = kDefaultCacheSize;
  /// In a cluster, connects to all groups at once, which speeds up first opens but costs sockets.
  /// Set it for bursts over many volumes. See journal/design/cluster/first-use-of-a-volume.md.
  bool connects_to_all_groups = false;
  /// False is for a caller that checks permissions by the mode alone. It then gets no ACLs, and for
  /// a file with one, a mode that allows no more. The server enforces ACLs either way.
  bool reports_acls = true;
};

/// Counters since `Client::connect`, summed over replica groups.
struct Statistics {
  uint64_t local_lock_count = 0;      ///< Locks granted under a delegation.
  uint64_t server_lock_count = 0;     ///< Locks granted by the server.
  uint64_t message_count = 0;         ///< Compounds sent, without retransmissions.
  uint64_t lock_message_count = 0;    ///< Those of them with LOCK, LOCKU or LOCKT.
  uint64_t retransmission_count = 0;  ///< Compounds sent again after a disconnect.
  uint64_t delegation_count = 0;      ///< Delegations received, without reclaims.
  uint64_t recall_count = 0;          ///< Recalls that started a handoff.
  uint64_t recall_race_count = 0;     ///< Recalls that arrived before the reply with their grant.
  uint64_t handoff_count = 0;         ///< Recalled delegations returned.
  uint64_t transferred_lock_count = 0;
  uint64_t reconnect_count = 0;
  uint64_t recovery_count = 0;        ///< Completed reclaims after a restart or failover.
  uint64_t reclaimed_lock_count = 0;  ///< Including those under a reclaimed delegation.
  uint64_t lost_lock_count = 0;
  uint64_t cached_read_count = 0;  ///< Reads served from the cache under a delegation.
  uint64_t range_grant_count = 0;  ///< Requests for ranges of a shared file that were granted.
  uint64_t range_recall_count = 0;
  uint64_t range_race_count = 0;  ///< Range recalls that arrived during a request or a return.
};

}  // namespace rangefs::client
