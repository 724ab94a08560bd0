#pragma once

// The objects behind the C API's handles, and the conversions that all its functions share.

#include <algorithm>
#include <cstring>
#include <memory>
#include <stdexcept>

#include "client/path_retry.h"
#include "rangefs/client.h"
#include "rangefs/rangefs.h"

namespace rangefs::c_api {

/// Differs between a process and its children.
uint64_t get_fork_generation();

struct ProcessBound {
  uint64_t fork_generation = get_fork_generation();
};

}  // namespace rangefs::c_api

struct rangefs_client : rangefs::c_api::ProcessBound {
  std::shared_ptr<rangefs::client::Client> client;
};

struct rangefs_file : rangefs::c_api::ProcessBound {
  std::shared_ptr<rangefs::client::Client> client;
  rangefs::client::File file;
};

namespace rangefs::c_api {

/// False for NULL, and for an object inherited through fork: its delegations are the parent's, so
/// using it would let two processes grant the same lock.
inline bool is_usable(const ProcessBound* object) {
  return object != nullptr && object->fork_generation == get_fork_generation();
}

/// Stores `error` for rangefs_get_error_message and returns its status.
rangefs_status report_error(const client::Error& error) noexcept;
/// Call it in a catch block.
rangefs_status report_current_exception() noexcept;

template <typename T>
rangefs_status report_result(const client::Result<T>& result) {
  return result ? RANGEFS_OK : report_error(result.error());
}

/// Throws what `run_call` reports as EINVAL.
inline void require_argument(bool is_valid, const char* message) {
  if (!is_valid) throw std::invalid_argument{message};
}

/// Runs `function`, which returns a status, if `object` is usable. No exception escapes.
template <typename Function>
rangefs_status run_call(const ProcessBound* object, const Function& function) noexcept {
  try {
    require_argument(object != nullptr, "the handle is NULL");
    if (is_usable(object)) return function();
    return report_error({.code = client::ErrorCode::kShutDown,
                         .detail = "the handle was inherited through fork; connect again"});
  } catch (...) {
    return report_current_exception();
  }
}

inline std::string_view convert_path(const char* path) {
  require_argument(path != nullptr, "path is NULL");
  return path;
}

/// Returns the result of `call(client, handle)` for the file at `path`.
auto call_on_path(client::Client& client, const char* path, const auto& call) {
  return client::repeat_while_stale([&] {
    return client.resolve_path(convert_path(path)).and_then([&](const client::Node& node) {
      return call(client, node.handle);
    });
  });
}

/// One allocation: the NULL-terminated array, then the strings that it points to.
char** pack_names(const std::vector<std::string>& names);

inline client::Timeout convert_timeout(int64_t timeout_ns) {
  return timeout_ns < 0 ? client::kWaitForever : client::Timeout{timeout_ns};
}

inline std::optional<uint32_t> convert_mode(uint32_t mode) {
  return mode == RANGEFS_DEFAULT_MODE ? std::nullopt : std::optional{mode};
}

/// Fills the part of `*output` that both the caller's and the library's version define.
template <typename Structure>
rangefs_status copy_to_caller(Structure value, Structure* output) {
  require_argument(output != nullptr && output->struct_size > sizeof(size_t),
                   "struct_size of the output structure is not set");
  value.struct_size = output->struct_size;
  std::memcpy(output, &value, std::min(sizeof value, value.struct_size));
  return RANGEFS_OK;
}

}  // namespace rangefs::c_api
