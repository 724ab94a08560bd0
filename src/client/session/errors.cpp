#include "client/session/errors.h"

#include <fmt/core.h>

#include <cerrno>
#include <system_error>

namespace rangefs::client {
namespace {

using nfs::Status;

constexpr std::pair<Status, int> kStatusErrnos[] = {
    {Status::kPerm, EPERM},
    {Status::kNoEnt, ENOENT},
    {Status::kNxIo, ENXIO},
    {Status::kAccess, EACCES},
    {Status::kExist, EEXIST},
    {Status::kXDev, EXDEV},
    {Status::kNotDir, ENOTDIR},
    {Status::kIsDir, EISDIR},
    {Status::kInval, EINVAL},
    {Status::kFBig, EFBIG},
    {Status::kNoSpc, ENOSPC},
    {Status::kRoFs, EROFS},
    {Status::kMLink, EMLINK},
    {Status::kNameTooLong, ENAMETOOLONG},
    {Status::kNotEmpty, ENOTEMPTY},
    {Status::kDQuot, EDQUOT},
    {Status::kStale, ESTALE},
    {Status::kBadHandle, ESTALE},
    {Status::kFhExpired, ESTALE},
    {Status::kBadCookie, EINVAL},
    {Status::kNotSupp, EOPNOTSUPP},
    {Status::kAttrNotSupp, EOPNOTSUPP},
    {Status::kBadType, EOPNOTSUPP},
    {Status::kTooSmall, EINVAL},
    {Status::kLocked, EACCES},
    {Status::kShareDenied, EACCES},
    {Status::kWrongSec, EACCES},
    {Status::kMoved, EREMOTE},
    {Status::kMinorVersMismatch, EPROTONOSUPPORT},
    {Status::kSymlink, ELOOP},
    {Status::kBadXdr, EPROTO},
    {Status::kOpenMode, EACCES},  // A reopen has lost the access since `check_open`.
    {Status::kBadOwner, EINVAL},
    {Status::kBadChar, EINVAL},
    {Status::kBadName, EINVAL},
    {Status::kBadRange, EINVAL},
    {Status::kWrongType, EINVAL},
    {Status::kLockRange, ENOLCK},
    {Status::kLockNotSupp, ENOLCK},
    {Status::kDeadlock, EDEADLK},
    {Status::kFileOpen, EBUSY},
    {Status::kNoXattr, ENODATA},
    {Status::kXattr2Big, E2BIG},
    {Status::kReqTooBig, ENAMETOOLONG},
    {Status::kTooManyOps, ENAMETOOLONG},
};

std::string describe_code(const Error& error) {
  switch (error.code) {
    case ErrorCode::kWouldBlock:
      return "another owner holds a conflicting lock";
    case ErrorCode::kRetryLater:
      return "the file is in its grace period after a server restart";
    case ErrorCode::kTimedOut:
      return "the timeout elapsed";
    case ErrorCode::kCancelled:
      return "the request was cancelled";
    case ErrorCode::kLockLost:
      return "the server revoked the file's locks; close the file and open it again";
    case ErrorCode::kShutDown:
      return "the client was shut down";
    case ErrorCode::kConnectionFailed:
      return "cannot connect to the server";
    case ErrorCode::kDeadlock:
      return "waiting for the lock would never end, because its holders wait for this process";
    case ErrorCode::kBadFile:
    case ErrorCode::kFileSystem:
      break;
  }
  const auto status = static_cast<Status>(error.nfs_status);
  if (status == Status::kWrongSec) return "the server requires TLS";
  std::string text = std::generic_category().message(get_errno(error));
  if (get_errno(error) != EIO || status == Status::kOk) return text;
  return fmt::format("{} (NFS status {})", text, nfs::format_status(status));
}

}  // namespace

Error make_errno_error(int system_errno, std::string detail) {
  return {.system_errno = system_errno, .detail = std::move(detail)};
}

bool is_state_lost(Status status) {
  return status == Status::kExpired || status == Status::kAdminRevoked ||
         status == Status::kDelegRevoked || status == Status::kBadStateid ||
         status == Status::kStaleStateid;
}

Error convert_status(Status status) {
  Error error{.system_errno = EIO, .nfs_status = static_cast<uint32_t>(status)};
  for (const auto& [known_status, system_errno] : kStatusErrnos) {
    if (known_status == status) error.system_errno = system_errno;
  }
  if (status == Status::kDenied) error.code = ErrorCode::kWouldBlock;
  if (status == Status::kGrace) error.code = ErrorCode::kRetryLater;
  if (is_state_lost(status)) error.code = ErrorCode::kLockLost;
  return error;
}

Error mark_outcome(Error error, bool may_have_effect) {
  error.is_outcome_unknown = may_have_effect && (error.code == ErrorCode::kTimedOut ||
                                                 error.code == ErrorCode::kCancelled);
  return error;
}

Error make_fence_error() {
  return {.code = ErrorCode::kLockLost,
          .detail = "the client makes no change until every file with a lost lock is closed"};
}

int get_errno(const Error& error) {
  switch (error.code) {
    case ErrorCode::kWouldBlock:
    case ErrorCode::kRetryLater:
      return EAGAIN;
    case ErrorCode::kTimedOut:
      return ETIMEDOUT;
    case ErrorCode::kCancelled:
      return EINTR;
    case ErrorCode::kLockLost:
      return EIO;
    case ErrorCode::kBadFile:
      return EBADF;
    case ErrorCode::kShutDown:
      return ESHUTDOWN;
    case ErrorCode::kConnectionFailed:
      return ECONNREFUSED;
    case ErrorCode::kDeadlock:
      return EDEADLK;
    case ErrorCode::kFileSystem:
      break;
  }
  return error.system_errno;
}

std::string format_error(const Error& error) {
  return fmt::format("{}{}{}{}", error.detail, error.detail.empty() ? "" : ": ",
                     describe_code(error),
                     error.is_outcome_unknown ? ", and the call may have taken effect" : "");
}

}  // namespace rangefs::client
