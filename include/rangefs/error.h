#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <tl/expected.hpp>

namespace rangefs::client {

/// One code per caller reaction. `get_errno` gives the POSIX equivalent.
enum class ErrorCode : uint8_t {
  kWouldBlock,        ///< EAGAIN: another owner holds a conflicting lock.
  kRetryLater,        ///< EAGAIN: the file is in its grace period after a server restart.
  kTimedOut,          ///< ETIMEDOUT: the timeout of the call elapsed.
  kCancelled,         ///< EINTR: the wait was cancelled.
  kLockLost,          ///< EIO: the server revoked the file's state. Close it and open it again.
  kBadFile,           ///< EBADF: the file is closed, or its open mode does not permit the call.
  kShutDown,          ///< ESHUTDOWN: the client was shut down.
  kConnectionFailed,  ///< ECONNREFUSED: `Client::connect` reached no server.
  kFileSystem,        ///< Any other failure; `Error::system_errno` identifies it (ENOENT, ...).
  kDeadlock,          ///< EDEADLK: the lock's holders wait for the caller. Release locks and retry.
};

struct Error {
  ErrorCode code = ErrorCode::kFileSystem;
  int system_errno = 0;     ///< Set for kFileSystem.
  uint32_t nfs_status = 0;  ///< The server's nfsstat4, or 0 if the library detected the error.
  std::string detail;       ///< The path, address or parameter concerned. May be empty.
  /// Only with kTimedOut and kCancelled: the call may have created or truncated its file, or its
  /// lock may stay at the server until the client reaches that again. If false, it had no effect.
  bool is_outcome_unknown = false;
};

/// Returns the positive errno value for `error`.
[[nodiscard]] int get_errno(const Error& error);

/// Returns a one-line description, such as "ledgers/a.dat: No such file or directory".
[[nodiscard]] std::string format_error(const Error& error);

template <typename T>
using Result = tl::expected<T, Error>;

/// Completion of an asynchronous call. It runs exactly once, with no library mutex held: inside
/// the initiating call, on the client's thread, or on a thread that is in a blocking call of the
/// same client. It may start asynchronous calls. It must not block, throw or make blocking calls.
template <typename T>
using Callback = std::function<void(Result<T>)>;

}  // namespace rangefs::client
