#include "client/core/client_core.h"

#include "client/core/callback_service.h"
#include "client/core/combined_calls.h"
#include "client/core/dead_client_release.h"
#include "client/core/file_lifecycle.h"
#include "client/core/open_request.h"
#include "client/core/recovery.h"
#include "client/data/read_requests.h"
#include "client/data/write_requests.h"
#include "client/fencing/write_fence.h"
#include "client/locking/lock_operation.h"
#include "client/locking/lock_requests.h"

namespace rangefs::client {
namespace {

/// Connects the state to the modules that act on it.
struct Core final : CoreState {
  using CoreState::CoreState;

  void advance_file(FileState& file) override { client::advance_file(*this, file); }
  void lose_file(FileState& file, nfs::Status status) override {
    client::lose_file(*this, file, status);
  }
  void erase_server_state() override { client::erase_server_state(*this); }
  void start_reclaim() override { client::start_reclaim(*this); }
  [[nodiscard]] bool may_release_state() const override {
    return !get_write_fence(*this).has_abandoned_mutation(*this, true);
  }
  void release_dead_client(ProcessExitProof proof) override {
    client::release_dead_client(*this, std::move(proof));
  }
  void handle_revocation() override {
    for (const FileReference& file : list_files()) lose_file(*file, nfs::Status::kExpired);
  }
  void handle_fatal_error(const Error& error) override {
    final_error = error;
    if (error.code != ErrorCode::kShutDown) handle_revocation();
    for (const FileReference& file : list_files()) retire_file(*this, *file, error);
    for (const auto& call : polled_calls) complete_once(*call, tl::make_unexpected(error));
    session.abort(error);
  }
};

/// Whether a lock on `range` may guard a pending change, so that the fast path must not end it.
bool may_guard_change(const FileState& file, const LocalLocks::Contents& contents,
                      LockRange range) {
  return file.indirectly_guarded_count.load(std::memory_order_relaxed) > 0 ||
         (contents.change_count > 0 && contents.changing_range.overlaps(range));
}

/// `try_fast_path` for a `change` of the lock table.
bool change_in_fast_path(FileState& file, const auto& change) {
  return file.locks.try_fast_path([&](LocalLocks::Contents& contents) {
    try {
      return !file.is_client_halted.load(std::memory_order_relaxed) && change(contents);
    } catch (const std::bad_alloc&) {
      file.is_client_halted = true;
      return false;
    }
  });
}

/// Grants `request` if that needs no mutex, and `is_permitted(contents)`.
bool grant_in_fast_path(OpenInstance& file, const LockRequest& request, TimePoint now,
                        const auto& is_permitted) {
  const auto range = LockRange::from_length(request.range.offset, request.range.length);
  if (!range || (file.share_access & get_required_access(request.type)) == 0) return false;
  FileState& state = *file.file;
  const HeldLock lock{file.resolve_owner(request.owner), *range,
                      request.type == LockType::kShared ? LockKind::kShared : LockKind::kExclusive};
  return change_in_fast_path(state, [&](LocalLocks::Contents& contents) {
    if (now >= std::min(state.lease.get_deadline(), state.foreign_deadline.load()) ||
        file.is_closed.load(std::memory_order_relaxed) ||
        !contents.delegated.may_grant(lock.range, lock.kind) ||
        (lock.kind == LockKind::kShared && may_guard_change(state, contents, lock.range)) ||
        contents.table.get_lock_count() >= contents.lock_quota || !is_permitted(contents) ||
        !contents.table.acquire_lock(lock)) {
      return false;
    }
    if (request.owner.process_id != 0) {
      contents.process_ids.try_emplace(lock.owner, request.owner.process_id);
    }
    state.locks.count_local_grant(lock.kind, now);
    return true;
  });
}

}  // namespace

ClientCore::ClientCore(CoreOptions options, CoreEffects& effects)
    : state_(std::make_unique<Core>(std::move(options), effects)) {}

ClientCore::~ClientCore() = default;

void ClientCore::execute(TimePoint now, absl::FunctionRef<void(CoreState&)> action) {
  state_->execute(now, action);
}

void ClientCore::handle_connect(TimePoint now) {
  execute(now, [](CoreState& core) { core.session.handle_connect(); });
}

void ClientCore::handle_disconnect(TimePoint now) {
  execute(now, [](CoreState& core) { core.session.handle_disconnect(); });
}

void ClientCore::handle_record(std::span<const std::byte> record, TimePoint now) {
  execute(now, [&](CoreState& core) {
    XdrReader reader{{reinterpret_cast<const char*>(record.data()), record.size()}};
    MessagePrefix prefix;
    if (!reader(prefix) || prefix.type > MessageType::kReply) return core.session.drop_connection();
    core.session.record_input();
    if (prefix.type == MessageType::kCall) {
      return handle_callback(core, prefix.xid, reader, callback_writer_);
    }
    core.session.handle_reply(prefix.xid, reader);
  });
}

void ClientCore::handle_timer(TimePoint now) {
  execute(now, [](CoreState& core) {
    core.timers.run_expired_timers(core.now);
    core.session.handle_timer();
  });
}

TimePoint ClientCore::get_next_deadline() const {
  return std::min(state_->timers.get_next_deadline(), state_->session.get_next_deadline());
}

void ClientCore::open(RequestId id, Location location, const OpenOptions& options, TimePoint now,
                      Callback<OpenReference> callback) {
  execute(now, [&](CoreState& core) {
    open_file(core, id, std::move(location), options, std::move(callback));
  });
}

bool ClientCore::try_local_lock(OpenInstance& file, const LockRequest& request, TimePoint now) {
  return grant_in_fast_path(file, request, now, [](const LocalLocks::Contents&) { return true; });
}

std::optional<size_t> ClientCore::try_local_lock_and_read(OpenInstance& file,
                                                          const LockRequest& request,
                                                          std::span<std::byte> buffer,
                                                          TimePoint now) {
  std::optional<size_t> size;
  const auto read_cache = [&](const LocalLocks::Contents& contents) {
    size = read_in_fast_path(file, contents, request.range.offset, buffer, now);
    return size.has_value();
  };
  return grant_in_fast_path(file, request, now, read_cache) ? size : std::nullopt;
}

bool ClientCore::try_local_unlock(OpenInstance& file, Range range, LockOwner owner, TimePoint now) {
  const auto lock_range = LockRange::from_length(range.offset, range.length);
  return lock_range && change_in_fast_path(*file.file, [&](LocalLocks::Contents& contents) {
           if (now >= file.file->lease.get_deadline() ||
               file.is_closed.load(std::memory_order_relaxed) ||
               contents.delegated.get_authority(*lock_range) == Authority::kNone ||
               may_guard_change(*file.file, contents, *lock_range) ||
               contents.table.get_lock_count() > contents.lock_quota) {
             return false;
           }
           contents.table.release_lock(file.resolve_owner(owner), *lock_range);
           return true;
         });
}

void ClientCore::lock(RequestId id, const OpenReference& file, const LockRequest& request,
                      TimePoint now, Callback<Grantor> callback) {
  if (try_local_lock(*file, request, now)) return callback(Grantor::kLocal);
  execute(now,
          [&](CoreState& core) { acquire_lock(core, id, file, request, std::move(callback)); });
}

void ClientCore::cancel(RequestId id, TimePoint now) {
  execute(now, [&](CoreState& core) {
    if (auto node = core.cancellable_requests.extract(id)) {
      node.mapped()({.code = ErrorCode::kCancelled});
    }
  });
}

void ClientCore::unlock(const OpenReference& file, Range range, LockOwner owner, TimePoint now,
                        Callback<void> callback) {
  if (try_local_unlock(*file, range, owner, now)) return callback({});
  execute(now, [&](CoreState& core) {
    const auto lock_range = check_open(core, *file).and_then([&] { return convert_range(range); });
    if (!lock_range) return callback(tl::make_unexpected(lock_range.error()));
    release_locks(core, file, file->resolve_owner(owner), *lock_range, std::move(callback));
  });
}

void ClientCore::unlock_all(const OpenReference& file, LockOwner owner, TimePoint now,
                            Callback<void> callback) {
  execute(now, [&](CoreState& core) {
    if (auto usable = check_open(core, *file); !usable) return callback(std::move(usable));
    release_locks(core, file, file->resolve_owner(owner), std::nullopt, std::move(callback));
  });
}

void ClientCore::test_lock(const OpenReference& file, const LockRequest& request, TimePoint now,
                           Callback<std::optional<ConflictingLock>> callback) {
  execute(now,
          [&](CoreState& core) { client::test_lock(core, file, request, std::move(callback)); });
}

void ClientCore::read(const OpenReference& file, uint64_t offset, std::span<std::byte> buffer,
                      TimePoint now, Callback<size_t> callback) {
  if (const auto size = try_cached_read(*file, offset, buffer, now)) return callback(*size);
  execute(now,
          [&](CoreState& core) { read_file(core, file, offset, buffer, std::move(callback)); });
}

void ClientCore::write(const OpenReference& file, uint64_t offset, std::span<const std::byte> data,
                       Stability stability, TimePoint now, Callback<void> callback) {
  execute(now, [&](CoreState& core) {
    write_file(core, file, offset, data, stability, std::move(callback));
  });
}

void ClientCore::append(const OpenReference& file, std::span<const std::byte> data,
                        Stability stability, TimePoint now, Callback<uint64_t> callback) {
  execute(now, [&](CoreState& core) {
    append_file(core, file, data, stability, {}, std::move(callback));
  });
}

void ClientCore::lock_and_read(RequestId id, const OpenReference& file, const LockRequest& request,
                               std::span<std::byte> buffer, TimePoint now,
                               Callback<LockedRead> callback) {
  execute(now, [&](CoreState& core) {
    client::lock_and_read(core, id, file, request, buffer, std::move(callback));
  });
}

void ClientCore::write_and_unlock(const OpenReference& file, Range range,
                                  std::span<const std::byte> data, Stability stability,
                                  LockOwner owner, TimePoint now, Callback<void> callback) {
  execute(now, [&](CoreState& core) {
    client::write_and_unlock(core, file, range, data, stability, owner, std::move(callback));
  });
}

void ClientCore::commit(const OpenReference& file, TimePoint now, Callback<void> callback) {
  execute(now, [&](CoreState& core) { commit_file(core, file, std::move(callback)); });
}

void ClientCore::close(const OpenReference& file, TimePoint now, Callback<void> callback) {
  execute(now, [&](CoreState& core) { close_open(core, file, std::move(callback)); });
}

void ClientCore::shut_down(TimePoint now, Callback<void> callback) {
  execute(now, [&](CoreState& core) {
    if (core.final_error) return callback({});
    core.final_error = Error{.code = ErrorCode::kShutDown};
    for (const FileReference& file : core.list_files()) {
      file->locks.disable_fast_path();
      file->open_count = 0;
      file->has_committed_for_close = false;
      cancel_lock_waits(core, *file, nullptr, *core.final_error);
    }
    core.session.destroy_when_idle([callback = std::move(callback)] { callback({}); });
  });
}

void ClientCore::abort(const Error& error) {
  execute(state_->now, [&](CoreState& core) { core.handle_fatal_error(error); });
}

void ClientCore::report_halt(TimePoint now) {
  for (const auto& [handle, file] : state_->files) {
    file->final_deadline = std::min(now, file->lease.get_deadline());
    file->is_delegated = false;
    file->is_lost = true;
  }
  try {
    for (const auto& [handle, file] : state_->files) {
      state_->effects.report_event(
          {.type = EventType::kLocksLost,
           .file = {handle, state_->options.group_index},
           .lock_count = file->locks.take_contents().table.get_lock_count()});
    }
  } catch (const std::bad_alloc&) {  // NOLINT(bugprone-empty-catch): every call reports it too.
  }
}

void ClientCore::record_pause(TimePoint now, Duration duration) {
  execute(now, [&](CoreState& core) { core.session.record_pause(now, duration); });
}

void ClientCore::set_idle_timeout(Duration timeout) { state_->session.set_idle_timeout(timeout); }

bool ClientCore::needs_connection() const { return state_->session.needs_connection(); }

bool ClientCore::has_open_files() const { return state_->has_open_files(); }

bool ClientCore::has_calls_in_flight() const { return state_->session.has_calls_in_flight(); }

bool ClientCore::awaits_shutdown_progress() const {
  return state_->session.awaits_shutdown_progress();
}

bool ClientCore::is_ready() const { return state_->session.is_ready(); }

std::optional<Error> ClientCore::get_final_error() const { return state_->final_error; }

Statistics ClientCore::get_statistics() const {
  Statistics statistics = state_->statistics;
  for (const auto& [handle, file] : state_->files) {
    statistics.local_lock_count += file->locks.get_local_grant_count();
    statistics.cached_read_count += file->locks.get_cached_read_count();
  }
  return statistics;
}

uint64_t ClientCore::get_message_count() const { return state_->statistics.message_count; }

const Node& ClientCore::get_node(const OpenInstance& file) { return file.node; }

bool ClientCore::is_delegated(const OpenInstance& file) { return file.file->is_delegated; }

bool ClientCore::may_lock_locally(const OpenInstance& file) {
  return file.file->locks.is_fast_path_enabled();
}

bool ClientCore::is_lost(const OpenInstance& file) { return file.file->is_lost; }

TimePoint ClientCore::get_lease_deadline(const OpenInstance& file) {
  // In this order: a file is retired before the lease that no longer covers it is renewed.
  const TimePoint deadline =
      std::min(file.file->lease.get_deadline(), file.file->foreign_deadline.load());
  return std::min(deadline, file.file->final_deadline.load());
}

}  // namespace rangefs::client
