#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <tl/expected.hpp>

#include "history/history.h"
#include "load/workload.h"
#include "rangefs/types.h"

namespace rangefs::load {

struct Failure {
  enum class Kind : uint8_t { kDenied, kLockLost, kOther };
  Kind kind = Kind::kOther;
  std::string message;
};

template <typename T>
using Outcome = tl::expected<T, Failure>;

struct RecordLock {
  uint32_t record = 0;
  bool is_exclusive = true;
  /// False fails with kDenied on conflict.
  bool is_blocking = true;
};

using RecordBuffer = std::span<std::byte, kRecordSize>;

/// Calls that do the work of two, in one round trip.
class CombinedCalls {
 public:
  /// After a failure the record is not locked.
  virtual Outcome<history::Grantor> lock_and_read(const RecordLock& lock, RecordBuffer buffer) = 0;
  /// After a failure the record may still be locked.
  virtual Outcome<void> write_and_unlock(uint32_t record, std::span<const std::byte> data) = 0;

 protected:
  ~CombinedCalls() = default;
};

/// An open file of records, with one lock owner. For one thread at a time.
class LedgerFile {
 public:
  virtual ~LedgerFile() = default;
  virtual Outcome<history::Grantor> lock_record(const RecordLock& lock) = 0;
  virtual Outcome<void> unlock_record(uint32_t record) = 0;
  /// Leaves the bytes past the end of the file unchanged.
  virtual Outcome<void> read_record(uint32_t record, RecordBuffer buffer) = 0;
  /// `data` is on stable storage when this succeeds.
  virtual Outcome<void> write_records(uint32_t record, std::span<const std::byte> data) = 0;
  virtual Outcome<void> set_size(uint64_t size) = 0;
  virtual Outcome<void> close() = 0;
  /// Null if the interface has none.
  virtual CombinedCalls* get_combined_calls() { return nullptr; }
  [[nodiscard]] virtual bool is_delegated() const { return false; }
  /// The time until which the interface guarantees the file's locks, if it states one.
  [[nodiscard]] virtual std::optional<TimePoint> get_lease_deadline() const { return {}; }
};

struct OpenRequest {
  bool create = false;
  bool want_delegation = false;
  /// If set, the file is returned with this lock held.
  std::optional<RecordLock> first_lock;
  /// Receives the locked record, if the file has combined calls.
  std::span<std::byte> first_record;
};

struct OpenedFile {
  std::unique_ptr<LedgerFile> file;
  /// Of `first_lock`.
  history::Grantor grantor = history::Grantor::kServer;
};

/// One process's access to the files. Paths start with "/".
class Ledger {
 public:
  virtual ~Ledger() = default;
  virtual Outcome<OpenedFile> open_file(const std::string& path, const OpenRequest& request) = 0;
  /// Succeeds if the directory exists.
  virtual Outcome<void> create_directory(const std::string& path) = 0;
  /// Applies `files.owner_uid` and `files.has_acls`.
  virtual Outcome<void> set_permissions(const std::string& /*path*/,
                                        const Workload::Files& /*files*/) {
    return tl::make_unexpected(Failure{.message = "this interface cannot set permissions"});
  }
  [[nodiscard]] virtual client::Statistics get_statistics() const { return {}; }
  [[nodiscard]] virtual uint64_t get_message_count() const { return 0; }
};

/// For an interface that locks with a separate call.
inline Outcome<OpenedFile> take_first_lock(std::unique_ptr<LedgerFile> file,
                                           const OpenRequest& request) {
  if (!request.first_lock) return OpenedFile{std::move(file)};
  return file->lock_record(*request.first_lock).map([&](history::Grantor grantor) {
    return OpenedFile{std::move(file), grantor};
  });
}

/// Through a minimal NFSv4.1 client. Not thread-safe. For `polls`, see `receive_bytes`.
std::unique_ptr<Ledger> connect_wire_ledger(const std::string& address, bool polls);
/// Through the client library. Thread-safe.
std::unique_ptr<Ledger> connect_library_ledger(client::ClientOptions options);
/// Through open, fcntl, pread and pwrite under `root`. Thread-safe.
std::unique_ptr<Ledger> open_posix_ledger(std::string root);

}  // namespace rangefs::load
