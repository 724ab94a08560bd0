#include "client/core/lock_waits.h"

#include "client/core/simple_request.h"

namespace rangefs::client {
namespace {

/// An unreachable server must not keep the detector from examining the other waits.
constexpr Timeout kDetectionTimeout = std::chrono::seconds{1};

/// Disables the file's fast path until the end of the call of the core.
uint32_t get_process_id(CoreState& core, FileState& file, OwnerId owner) {
  if (!core.options.serves_other_processes) return 0;
  core.schedule_advance(file);
  const auto& process_ids = file.locks.take_contents().process_ids;
  const auto entry = process_ids.find(owner);
  return entry == process_ids.end() ? core.options.process_id : entry->second;
}

std::shared_ptr<LockOperation> find_operation(const CoreState& core, const LockWait& wait) {
  const FileState* file = core.find_file(wait.file.bytes);
  if (file == nullptr) return nullptr;
  for (const auto& operation : list_operations(*file)) {
    if (operation->get_serial() == wait.serial && operation->is_pending()) return operation;
  }
  return nullptr;
}

/// The client's table has all its locks, also those that the server does not know.
std::vector<nfs::ProcessName> list_local_blockers(CoreState& core, FileState& file,
                                                  const HeldLock& request) {
  core.schedule_advance(file);
  std::vector<nfs::ProcessName> blockers;
  for (const HeldLock& lock : file.locks.take_contents().table.list_locks()) {
    if (lock.conflicts_with(request))
      blockers.push_back({0, get_process_id(core, file, lock.owner)});
  }
  return blockers;
}

template <typename T>
void submit_detection_request(CoreState& core, const EncodedCredentials& credentials,
                              typename SimpleRequest<T>::Encoder encoder,
                              typename SimpleRequest<T>::Decoder decoder, Callback<T> callback) {
  if (!core.session.has_extensions()) return callback(T{});
  submit_query<T>(core, credentials, std::move(encoder), std::move(decoder), std::move(callback))
      .set_interruption(RequestId{}, kDetectionTimeout);
}

}  // namespace

std::vector<LockWait> list_lock_waits(CoreState& core) {
  std::vector<LockWait> waits;
  for (const auto& [handle, file] : core.files) {
    for (const auto& operation : list_operations(*file)) {
      if (!operation->is_pending()) continue;
      waits.push_back({.file = {handle, core.options.group_index},
                       .serial = operation->get_serial(),
                       .process_id = get_process_id(core, *file, operation->get_lock().owner)});
      if (operation->is_unbounded())
        waits.back().unbounded_start_time = operation->get_start_time();
    }
  }
  return waits;
}

bool has_other_requests(const CoreState& core) {
  size_t lock_request_count = 0;
  for (const auto& [handle, file] : core.files) {
    lock_request_count += file->submitted_lock_operations.size();
  }
  return core.session.count_requests() > lock_request_count;
}

void list_blockers(CoreState& core, const LockWait& wait,
                   Callback<std::vector<nfs::ProcessName>> callback) {
  using Names = std::vector<nfs::ProcessName>;
  const std::shared_ptr<LockOperation> operation = find_operation(core, wait);
  if (!operation) return callback(Names{});
  const HeldLock& lock = operation->get_lock();
  const OpenInstance& open = *operation->get_open();
  const auto encoder = [handle = wait.file.bytes, lock](CallBuilder& builder) {
    builder.add_operations(nfs::PutFhArgs{handle},
                           nfs::ListBlockersArgs{lock.range.first, lock.range.get_length(),
                                                 lock.kind == LockKind::kExclusive});
  };
  const auto decoder = [local_names = list_local_blockers(core, *open.file, lock)](Reply& reply) {
    std::vector<nfs::Blocker> blockers;
    reply.skip_results(1);
    reply.take_result(blockers);
    Names names = local_names;
    for (const auto& [tag, owner] : blockers) names.push_back({tag, parse_process_id(owner)});
    std::ranges::sort(names);
    names.erase(std::unique(names.begin(), names.end()), names.end());
    return names;
  };
  submit_detection_request<Names>(core, open.credentials, encoder, decoder, std::move(callback));
}

void report_waits(CoreState& core, nfs::ReportWaitsArgs report,
                  Callback<std::optional<uint32_t>> callback) {
  const auto decoder = [](Reply& reply) {
    std::optional<uint32_t> index;
    reply.take_result(index);
    return index;
  };
  submit_detection_request<std::optional<uint32_t>>(
      core, nullptr,
      [report = std::move(report)](CallBuilder& builder) { builder.add_operations(report); },
      decoder, std::move(callback));
}

void fail_deadlocked_wait(CoreState& core, const LockWait& wait) {
  if (const auto operation = find_operation(core, wait)) {
    operation->interrupt({.code = ErrorCode::kDeadlock});
  }
}

}  // namespace rangefs::client
