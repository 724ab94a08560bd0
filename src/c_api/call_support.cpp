#include "c_api/call_support.h"

#include <pthread.h>

#include <array>
#include <cerrno>
#include <climits>

namespace rangefs::c_api {
namespace {

using client::ErrorCode;

uint64_t fork_generation = 0;  // Written only in a new child, which has one thread.
[[maybe_unused]] const int kForkHandlerResult =
    pthread_atfork(nullptr, nullptr, [] { ++fork_generation; });

/// It has no destructor, because exit handlers run after those of thread-local objects.
thread_local std::array<char, PATH_MAX + 512> last_error_message;
thread_local int last_errno = 0;
thread_local bool is_last_outcome_unknown = false;

rangefs_status convert_error_code(ErrorCode code) {
  switch (code) {
    case ErrorCode::kWouldBlock:
      return RANGEFS_WOULD_BLOCK;
    case ErrorCode::kRetryLater:
      return RANGEFS_RETRY_LATER;
    case ErrorCode::kTimedOut:
      return RANGEFS_TIMED_OUT;
    case ErrorCode::kCancelled:
      return RANGEFS_CANCELLED;
    case ErrorCode::kLockLost:
      return RANGEFS_LOCK_LOST;
    case ErrorCode::kBadFile:
      return RANGEFS_BAD_FILE;
    case ErrorCode::kShutDown:
      return RANGEFS_SHUT_DOWN;
    case ErrorCode::kConnectionFailed:
      return RANGEFS_CONNECTION_FAILED;
    case ErrorCode::kDeadlock:
      return RANGEFS_DEADLOCK;
    case ErrorCode::kFileSystem:
      break;
  }
  return RANGEFS_SYSTEM_ERROR;
}

}  // namespace

uint64_t get_fork_generation() { return fork_generation; }

rangefs_status report_error(const client::Error& error) noexcept {
  last_errno = client::get_errno(error);
  is_last_outcome_unknown = error.is_outcome_unknown;
  try {
    // The cause is at the end.
    const std::string message = client::format_error(error);
    const size_t size = std::min(message.size(), last_error_message.size() - 1);
    last_error_message[message.copy(last_error_message.data(), size, message.size() - size)] = 0;
  } catch (const std::bad_alloc&) {
    last_error_message[0] = 0;
  }
  return convert_error_code(error.code);
}

rangefs_status report_current_exception() noexcept {
  try {
    throw;
  } catch (const std::bad_alloc&) {
    return report_error({.system_errno = ENOMEM});
  } catch (const std::invalid_argument& error) {
    return report_error({.system_errno = EINVAL, .detail = error.what()});
  } catch (const std::exception& error) {
    return report_error({.system_errno = EIO, .detail = error.what()});
  }
}

char** pack_names(const std::vector<std::string>& names) {
  size_t size = sizeof(char*);
  for (const auto& name : names) size += sizeof(char*) + name.size() + 1;
  auto* array = static_cast<char**>(operator new(size));
  char* text = reinterpret_cast<char*>(array + names.size() + 1);
  for (size_t index = 0; index < names.size(); ++index) {
    array[index] = text;
    text = std::copy_n(names[index].c_str(), names[index].size() + 1, text);
  }
  array[names.size()] = nullptr;
  return array;
}

}  // namespace rangefs::c_api

const char* rangefs_get_version() { return RANGEFS_VERSION; }

const char* rangefs_get_error_message() { return rangefs::c_api::last_error_message.data(); }

int rangefs_get_errno() { return rangefs::c_api::last_errno; }

int rangefs_is_outcome_unknown() { return rangefs::c_api::is_last_outcome_unknown ? 1 : 0; }
