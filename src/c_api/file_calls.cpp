// The functions of the C API that open files, lock them and transfer data.

#include <absl/strings/escaping.h>

#include <future>

#include "c_api/call_support.h"
#include "client/driver/deadlock_detector.h"
#include "client/driver/driver.h"

using namespace rangefs::c_api;
using namespace rangefs::client;

struct rangefs_request : ProcessBound {
  std::shared_ptr<Client> client;
  RequestId id{};
  /// The File is meaningful only for an open.
  std::shared_future<Result<File>> result;
  rangefs_file** file_output = nullptr;
};

namespace {

OpenOptions convert_open_options(uint32_t flags, uint32_t mode, int64_t timeout_ns) {
  constexpr uint32_t kAccessFlags = RANGEFS_OPEN_READ | RANGEFS_OPEN_WRITE;
  require_argument(flags < 2 * RANGEFS_OPEN_CALLER_WAITS, "flags has an unknown bit");
  require_argument((flags & kAccessFlags) != 0,
                   "flags has neither RANGEFS_OPEN_READ nor RANGEFS_OPEN_WRITE");
  OpenOptions options{.access = static_cast<Access>(flags & kAccessFlags),
                      .truncate = (flags & RANGEFS_OPEN_TRUNCATE) != 0,
                      .mode = convert_mode(mode),
                      .want_delegation = (flags & RANGEFS_OPEN_NO_DELEGATION) == 0,
                      .timeout = convert_timeout(timeout_ns)};
  if ((flags & RANGEFS_OPEN_CREATE) != 0) options.creation = Creation::kCreateIfMissing;
  if ((flags & RANGEFS_OPEN_EXCLUSIVE) != 0) options.creation = Creation::kCreateNew;
  return options;
}

OpenOptions convert_open_options(uint32_t flags, uint32_t mode, const LockRequest& lock,
                                 const FirstRead& read) {
  OpenOptions options = convert_open_options(flags, mode, RANGEFS_WAIT_FOREVER);
  options.first_lock = lock;
  if (!read.buffer.empty()) options.first_read = read;
  return options;
}

LockRequest convert_lock_request(uint64_t owner, uint64_t offset, uint64_t length,
                                 rangefs_lock_type type, int64_t timeout_ns) {
  require_argument(type == RANGEFS_SHARED || type == RANGEFS_EXCLUSIVE,
                   "type is neither RANGEFS_SHARED nor RANGEFS_EXCLUSIVE");
  return {.range = {offset, length},
          .type = type == RANGEFS_SHARED ? LockType::kShared : LockType::kExclusive,
          .owner = {.id = owner},
          .timeout = convert_timeout(timeout_ns)};
}

std::span<std::byte> convert_buffer(void* buffer, size_t size, size_t* read_size) {
  require_argument((buffer != nullptr || size == 0) && read_size != nullptr,
                   "buffer or read_size is NULL");
  *read_size = 0;
  return {static_cast<std::byte*>(buffer), size};
}

std::span<const std::byte> convert_data(const void* data, size_t size) {
  require_argument(data != nullptr || size == 0, "data is NULL");
  return {static_cast<const std::byte*>(data), size};
}

Stability convert_write_flags(uint32_t flags) {
  require_argument(flags <= RANGEFS_WRITE_UNSTABLE, "flags has an unknown bit");
  return flags == 0 ? Stability::kStable : Stability::kUnstable;
}

/// Calls `start(callback)`, and returns its result at once if the callback has already run.
template <typename Start>
rangefs_status begin_request(const std::shared_ptr<Client>& client, rangefs_file** file_output,
                             rangefs_request** request_output, const Start& start) {
  require_argument(request_output != nullptr, "request is NULL");
  *request_output = nullptr;
  auto promise = std::make_shared<std::promise<Result<File>>>();
  std::unique_ptr<rangefs_request> request{
      new rangefs_request{{}, client, {}, promise->get_future(), file_output}};
  request->id = start([promise](Result<File> result) { promise->set_value(std::move(result)); });
  if (rangefs_wait_for_request(request.get(), RANGEFS_NO_WAIT) == RANGEFS_OK) {
    return rangefs_finish_request(request.release());
  }
  *request_output = request.release();
  return RANGEFS_PENDING;
}

rangefs_status find_offset(rangefs_file* file, Result<uint64_t> (File::*find)(uint64_t) const,
                           uint64_t offset, uint64_t* found_offset) {
  return run_call(file, [&] {
    require_argument(found_offset != nullptr, "found_offset is NULL");
    const Result<uint64_t> result = (file->file.*find)(offset);
    *found_offset = result.value_or(0);
    return report_result(result);
  });
}

void prepare_open(const char* path, rangefs_file** file) {
  require_argument(path != nullptr && file != nullptr, "path or file is NULL");
  *file = nullptr;
}

rangefs_status open_file(const rangefs_client& client, const char* path, const OpenOptions& options,
                         rangefs_file** file) {
  const auto opened = client.client->open(path, options);
  if (opened) *file = new rangefs_file{{}, client.client, *opened};
  return report_result(opened);
}

rangefs_status begin_open(const rangefs_client& client, const char* path,
                          const OpenOptions& options, rangefs_file** file,
                          rangefs_request** request) {
  return begin_request(client.client, file, request, [&](const auto& complete) {
    return client.client->open_async(path, options, complete);
  });
}

}  // namespace

rangefs_status rangefs_open(rangefs_client* client, const char* path, uint32_t flags, uint32_t mode,
                            int64_t timeout_ns, rangefs_file** file) {
  return run_call(client, [&] {
    prepare_open(path, file);
    return open_file(*client, path, convert_open_options(flags, mode, timeout_ns), file);
  });
}

rangefs_status rangefs_close(rangefs_file* file) {
  return run_call(file, [&] { return report_result(file->file.close()); });
}

void rangefs_free_file(rangefs_file* file) {
  if (is_usable(file)) delete file;
}

rangefs_status rangefs_read(rangefs_file* file, uint64_t offset, void* buffer, size_t size,
                            size_t* read_size) {
  return run_call(file, [&] {
    const auto result = file->file.read(offset, convert_buffer(buffer, size, read_size));
    *read_size = result.value_or(0);
    return report_result(result);
  });
}

rangefs_status rangefs_write(rangefs_file* file, uint64_t offset, const void* data, size_t size,
                             uint32_t flags) {
  return run_call(file, [&] {
    return report_result(
        file->file.write(offset, convert_data(data, size), convert_write_flags(flags)));
  });
}

rangefs_status rangefs_append(rangefs_file* file, const void* data, size_t size, uint32_t flags,
                              uint64_t* offset) {
  return run_call(file, [&] {
    const auto result = file->file.append(convert_data(data, size), convert_write_flags(flags));
    if (result && offset != nullptr) *offset = *result;
    return report_result(result);
  });
}

rangefs_status rangefs_commit(rangefs_file* file) {
  return run_call(file, [&] { return report_result(file->file.commit()); });
}

rangefs_status rangefs_get_size(rangefs_file* file, uint64_t* size) {
  return run_call(file, [&] {
    require_argument(size != nullptr, "size is NULL");
    const auto attributes = file->file.get_attributes();
    if (attributes) *size = attributes->size;
    return report_result(attributes);
  });
}

rangefs_status rangefs_set_size(rangefs_file* file, uint64_t size) {
  return run_call(file, [&] { return report_result(file->file.set_size(size)); });
}

rangefs_status rangefs_allocate(rangefs_file* file, uint64_t offset, uint64_t length) {
  return run_call(file, [&] { return report_result(file->file.allocate({offset, length})); });
}

rangefs_status rangefs_deallocate(rangefs_file* file, uint64_t offset, uint64_t length) {
  return run_call(file, [&] { return report_result(file->file.deallocate({offset, length})); });
}

rangefs_status rangefs_find_data(rangefs_file* file, uint64_t offset, uint64_t* found_offset) {
  return find_offset(file, &File::find_data, offset, found_offset);
}

rangefs_status rangefs_find_hole(rangefs_file* file, uint64_t offset, uint64_t* found_offset) {
  return find_offset(file, &File::find_hole, offset, found_offset);
}

int rangefs_is_delegated(const rangefs_file* file) {
  return is_usable(file) && file->file.is_delegated();
}

int rangefs_is_lost(const rangefs_file* file) { return !is_usable(file) || file->file.is_lost(); }

int64_t rangefs_get_lease_deadline(const rangefs_file* file) {
  return rangefs_is_lost(file) != 0 ? 0 : file->file.get_lease_deadline().count();
}

rangefs_status rangefs_lock(rangefs_file* file, uint64_t owner, uint64_t offset, uint64_t length,
                            rangefs_lock_type type, int64_t timeout_ns) {
  return run_call(file, [&] {
    return report_result(
        file->file.lock(convert_lock_request(owner, offset, length, type, timeout_ns)));
  });
}

rangefs_status rangefs_unlock(rangefs_file* file, uint64_t owner, uint64_t offset,
                              uint64_t length) {
  return run_call(file, [&] {
    return report_result(file->file.unlock({offset, length}, {.id = owner}));
  });
}

rangefs_status rangefs_unlock_all(rangefs_file* file, uint64_t owner) {
  return run_call(file, [&] { return report_result(file->file.unlock_all({.id = owner})); });
}

rangefs_status rangefs_lock_and_read(rangefs_file* file, uint64_t owner, uint64_t offset,
                                     uint64_t length, rangefs_lock_type type, int64_t timeout_ns,
                                     void* buffer, size_t size, size_t* read_size) {
  return run_call(file, [&] {
    const auto result =
        file->file.lock_and_read(convert_lock_request(owner, offset, length, type, timeout_ns),
                                 convert_buffer(buffer, size, read_size));
    if (result) *read_size = result->byte_count;
    return report_result(result);
  });
}

rangefs_status rangefs_write_and_unlock(rangefs_file* file, uint64_t owner, uint64_t offset,
                                        uint64_t length, const void* data, size_t size,
                                        uint32_t flags) {
  return run_call(file, [&] {
    return report_result(file->file.write_and_unlock({offset, length}, convert_data(data, size),
                                                     convert_write_flags(flags), {.id = owner}));
  });
}

rangefs_status rangefs_test_lock(rangefs_file* file, uint64_t owner, uint64_t offset,
                                 uint64_t length, rangefs_lock_type type,
                                 rangefs_conflict* conflict) {
  return run_call(file, [&] {
    const auto result =
        file->file.test_lock(convert_lock_request(owner, offset, length, type, RANGEFS_NO_WAIT));
    if (!result) return report_error(result.error());
    rangefs_conflict description{};
    if (const auto& lock = *result) {
      description.offset = lock->range.offset;
      description.length = lock->range.length;
      description.type = lock->type == LockType::kShared ? RANGEFS_SHARED : RANGEFS_EXCLUSIVE;
      description.process_id = lock->process_id;
      absl::CHexEscape(lock->owner).copy(description.owner, sizeof description.owner - 1);
    }
    return copy_to_caller(description, conflict);
  });
}

rangefs_status rangefs_begin_open(rangefs_client* client, const char* path, uint32_t flags,
                                  uint32_t mode, int64_t timeout_ns, rangefs_file** file,
                                  rangefs_request** request) {
  return run_call(client, [&] {
    prepare_open(path, file);
    const BlockedCallerScope scope{(flags & RANGEFS_OPEN_CALLER_WAITS) != 0};
    return begin_open(*client, path, convert_open_options(flags, mode, timeout_ns), file, request);
  });
}

rangefs_status rangefs_begin_lock(rangefs_file* file, uint64_t owner, uint64_t offset,
                                  uint64_t length, rangefs_lock_type type, int64_t timeout_ns,
                                  rangefs_request** request) {
  return run_call(file, [&] {
    const LockRequest lock = convert_lock_request(owner, offset, length, type, timeout_ns);
    return begin_request(file->client, nullptr, request, [&](const auto& complete) {
      return file->file.lock_async(lock, [complete](Result<Grantor> result) {
        complete(result.map([](Grantor) { return File{}; }));
      });
    });
  });
}

rangefs_status rangefs_begin_lock_and_read(rangefs_file* file, uint64_t owner, uint64_t offset,
                                           uint64_t length, rangefs_lock_type type,
                                           int64_t timeout_ns, void* buffer, size_t size,
                                           size_t* read_size, rangefs_request** request) {
  return run_call(file, [&] {
    const LockRequest lock = convert_lock_request(owner, offset, length, type, timeout_ns);
    const std::span<std::byte> output = convert_buffer(buffer, size, read_size);
    return begin_request(file->client, nullptr, request, [&](const auto& complete) {
      return file->file.lock_and_read_async(
          lock, output, [complete, read_size](const Result<LockedRead>& result) {
            if (result) *read_size = result->byte_count;
            complete(result.map([](const LockedRead&) { return File{}; }));
          });
    });
  });
}

rangefs_status rangefs_begin_open_and_lock(rangefs_client* client, const char* path, uint32_t flags,
                                           uint32_t mode, uint64_t owner, uint64_t offset,
                                           uint64_t length, rangefs_lock_type type,
                                           int64_t timeout_ns, void* buffer, size_t size,
                                           size_t* read_size, rangefs_file** file,
                                           rangefs_request** request) {
  return run_call(client, [&] {
    prepare_open(path, file);
    const OpenOptions options = convert_open_options(
        flags, mode, convert_lock_request(owner, offset, length, type, timeout_ns),
        {convert_buffer(buffer, size, read_size), read_size});
    return begin_open(*client, path, options, file, request);
  });
}

rangefs_status rangefs_open_and_lock(rangefs_client* client, const char* path, uint32_t flags,
                                     uint32_t mode, uint64_t owner, uint64_t offset,
                                     uint64_t length, rangefs_lock_type type, int64_t timeout_ns,
                                     void* buffer, size_t size, size_t* read_size,
                                     rangefs_file** file) {
  return run_call(client, [&] {
    prepare_open(path, file);
    const OpenOptions options = convert_open_options(
        flags, mode, convert_lock_request(owner, offset, length, type, timeout_ns),
        {convert_buffer(buffer, size, read_size), read_size});
    return open_file(*client, path, options, file);
  });
}

rangefs_status rangefs_wait_for_request(rangefs_request* request, int64_t timeout_ns) {
  return run_call(request, [&] {
    // A longer timeout would overflow the deadline.
    if (timeout_ns < 0 || timeout_ns > INT64_MAX / 2) {
      request->result.wait();
      return RANGEFS_OK;
    }
    const auto status = request->result.wait_for(Timeout{timeout_ns});
    return status == std::future_status::ready ? RANGEFS_OK : RANGEFS_PENDING;
  });
}

rangefs_status rangefs_await_request(rangefs_request* request, int64_t interval_ns) {
  return run_call(request, [&] {
    const WaitingThreadScope scope;
    return rangefs_wait_for_request(request, interval_ns);
  });
}

void rangefs_cancel_request(rangefs_request* request) {
  if (is_usable(request)) request->client->cancel(request->id);
}

rangefs_status rangefs_finish_request(rangefs_request* request) {
  return run_call(request, [&] {
    const std::unique_ptr<rangefs_request> owned_request{request};
    const Result<File>& result = request->result.get();
    if (result && request->file_output != nullptr) {
      *request->file_output = new rangefs_file{{}, request->client, *result};
    }
    return report_result(result);
  });
}
