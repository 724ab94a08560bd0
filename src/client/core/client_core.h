#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "client/model/location.h"
#include "client/session/core_effects.h"
#include "wire/xdr.h"

namespace rangefs::client {

/// The client's whole protocol state for one replica group: session, lease, opens, locks,
/// delegations and recovery. It performs no I/O, reads no clock, starts no thread and is
/// deterministic. Not thread-safe.
///
/// The caller connects whenever there is no connection and `needs_connection()`, reports what
/// happens to it, and calls `handle_timer` at `get_next_deadline()`, which any call may change.
/// Each callback runs exactly once, inside some call of the core (possibly the initiating one), and
/// must not call the core. Destroying the core runs no callback. Operations may start at any time;
/// they wait for the session. Their semantics are those of rangefs/client.h.
class ClientCore {
 public:
  /// `effects` must outlive the core.
  ClientCore(CoreOptions options, CoreEffects& effects);
  ~ClientCore();

  void handle_connect(TimePoint now);
  void handle_disconnect(TimePoint now);
  /// `record` is one complete RPC message, without record marks.
  void handle_record(std::span<const std::byte> record, TimePoint now);
  void handle_timer(TimePoint now);
  /// TimePoint::max() if no timer is pending.
  [[nodiscard]] TimePoint get_next_deadline() const;

  /// `id` is for `cancel`: unique among pending requests, or 0.
  void open(RequestId id, Location location, const OpenOptions& options, TimePoint now,
            Callback<OpenReference> callback);
  void lock(RequestId id, const OpenReference& file, const LockRequest& request, TimePoint now,
            Callback<Grantor> callback);
  void cancel(RequestId id, TimePoint now);
  void unlock(const OpenReference& file, Range range, LockOwner owner, TimePoint now,
              Callback<void> callback);
  void unlock_all(const OpenReference& file, LockOwner owner, TimePoint now,
                  Callback<void> callback);
  void test_lock(const OpenReference& file, const LockRequest& request, TimePoint now,
                 Callback<std::optional<ConflictingLock>> callback);
  /// Buffers must stay valid until the callback runs.
  void read(const OpenReference& file, uint64_t offset, std::span<std::byte> buffer, TimePoint now,
            Callback<size_t> callback);
  void write(const OpenReference& file, uint64_t offset, std::span<const std::byte> data,
             Stability stability, TimePoint now, Callback<void> callback);
  void append(const OpenReference& file, std::span<const std::byte> data, Stability stability,
              TimePoint now, Callback<uint64_t> callback);
  void lock_and_read(RequestId id, const OpenReference& file, const LockRequest& request,
                     std::span<std::byte> buffer, TimePoint now, Callback<LockedRead> callback);
  void write_and_unlock(const OpenReference& file, Range range, std::span<const std::byte> data,
                        Stability stability, LockOwner owner, TimePoint now,
                        Callback<void> callback);
  void commit(const OpenReference& file, TimePoint now, Callback<void> callback);
  void close(const OpenReference& file, TimePoint now, Callback<void> callback);

  /// Closes all files, then destroys the session and the client ID.
  void shut_down(TimePoint now, Callback<void> callback);
  /// Fails every pending and later operation with `error`, and sends nothing more.
  void abort(const Error& error);
  /// After `SharedState::is_halted`: marks all files as lost, and reports that if memory allows.
  void report_halt(TimePoint now);
  /// `duration` has passed without being counted by the caller's clock.
  void record_pause(TimePoint now, Duration duration);

  /// From now on, after `timeout` with no open file and no request, the core destroys its client
  /// ID and drops the connection. Handles stay valid, and the next operation starts over.
  void set_idle_timeout(Duration timeout);
  /// False after an abort, and between such a drop and the next operation.
  [[nodiscard]] bool needs_connection() const;
  [[nodiscard]] bool has_open_files() const;

  [[nodiscard]] bool has_calls_in_flight() const;
  /// See Session.
  [[nodiscard]] bool awaits_shutdown_progress() const;
  /// True once a session exists and reclaim is complete.
  [[nodiscard]] bool is_ready() const;
  /// The result of every operation after `shut_down`, `abort` or a server that refuses a session.
  [[nodiscard]] std::optional<Error> get_final_error() const;
  [[nodiscard]] Statistics get_statistics() const;
  [[nodiscard]] uint64_t get_message_count() const;
  /// Runs `action`, which starts operations of client/namespace_requests.h.
  void execute(TimePoint now, absl::FunctionRef<void(CoreState&)> action);

  /// The functions below are thread-safe, also against calls of the core.
  ///
  /// These two succeed only if the call needs nothing but the file's delegation and lock table.
  /// Otherwise they change nothing, and the caller continues with `lock` or `unlock`, which try
  /// them first.
  [[nodiscard]] static bool try_local_lock(OpenInstance& file, const LockRequest& request,
                                           TimePoint now);
  [[nodiscard]] static bool try_local_unlock(OpenInstance& file, Range range, LockOwner owner,
                                             TimePoint now);
  /// Takes the lock only if the cache also has the data, and returns the size of that.
  [[nodiscard]] static std::optional<size_t> try_local_lock_and_read(OpenInstance& file,
                                                                     const LockRequest& request,
                                                                     std::span<std::byte> buffer,
                                                                     TimePoint now);
  [[nodiscard]] static const Node& get_node(const OpenInstance& file);
  [[nodiscard]] static bool is_delegated(const OpenInstance& file);
  /// False if `try_local_lock` would fail. Cheaper than reading the clock for it.
  [[nodiscard]] static bool may_lock_locally(const OpenInstance& file);
  [[nodiscard]] static bool is_lost(const OpenInstance& file);
  [[nodiscard]] static TimePoint get_lease_deadline(const OpenInstance& file);

 private:
  std::unique_ptr<CoreState> state_;
  XdrWriter callback_writer_;
};

}  // namespace rangefs::client
