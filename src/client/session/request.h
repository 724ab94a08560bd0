#pragma once

#include <memory>
#include <string>

#include "base/time.h"
#include "client/session/call_builder.h"
#include "rangefs/error.h"
#include "wire/call_types.h"
#include "wire/process_types.h"

namespace rangefs::client {

/// The results of one COMPOUND, read in the order of its operations.
class Reply {
 public:
  explicit Reply(XdrReader reader) : reader_(reader) {}

  /// Reads the next operation's result. Returns false if it, or an earlier one, failed.
  template <typename... Results>
  bool take_result(Results&... results) {
    if (status_ != nfs::Status::kOk) return false;
    ++result_count_;
    status_ = reader_.read_value<nfs::ResultHeader>().status;
    if (status_ == nfs::Status::kOk && !reader_(results...)) status_ = nfs::Status::kBadXdr;
    return status_ == nfs::Status::kOk;
  }
  /// Removes the position that follows the results. See `kSequenceHasDurablePosition`.
  uint64_t take_durable_position() {
    const std::string_view bytes = reader_.get_remaining();
    const size_t results_size = bytes.size() - std::min(bytes.size(), sizeof(uint64_t));
    reader_ = XdrReader{bytes.substr(0, results_size)};
    return XdrReader{bytes.substr(results_size)}.read_value<uint64_t>();
  }
  /// Skips `count` results that have no body.
  bool skip_results(size_t count) {
    while (count > 0 && take_result()) --count;
    return status_ == nfs::Status::kOk;
  }
  /// The status of the first failed operation that was read.
  [[nodiscard]] nfs::Status get_status() const { return status_; }
  [[nodiscard]] XdrReader& get_reader() { return reader_; }
  /// How many results have been read.
  [[nodiscard]] uint32_t get_result_count() const { return result_count_; }

  /// True if this may be a cached reply that describes state as it was long ago.
  bool is_retransmitted = false;

 private:
  XdrReader reader_;
  nfs::Status status_ = nfs::Status::kOk;
  uint32_t result_count_ = 0;
};

struct CallCredentials {
  std::string body;                              ///< Of an AUTH_SYS credential.
  std::optional<nfs::SetGroupsArgs> all_groups;  ///< Set if `body` has no room for them.
};
using EncodedCredentials = std::shared_ptr<const CallCredentials>;

enum class Priority : uint8_t {
  kRecovery,  ///< Sent before the session is ready, and dropped with the session.
  kUrgent,    ///< Releases state, so another client may be waiting for it.
  /// WRITE and COMMIT. They get at most half the slots, so that a stalled disk cannot delay the
  /// rest, and precede kNormal, so that lock waiters cannot starve a holder's writes.
  kStorage,
  kNormal,
};

/// Shared by the requests of a call that can time out or be cancelled while it changes a file.
struct Cancellation {
  /// Once set, the session fails the requests with it instead of sending them.
  std::optional<Error> error;
  /// The mutation in flight cannot take effect from then on. The maximum if the server cannot
  /// enforce a deadline, and zero if every mutation has had its reply.
  TimePoint effect_deadline;
  /// From the transmission of a mutation to its `effect_deadline`. It grows on a slow connection.
  Duration effect_window = std::chrono::milliseconds{500};
};

/// Work for the server. It is encoded when a slot is free, and again if the session is lost before
/// the reply, so that it always carries current stateids.
class Request : public std::enable_shared_from_this<Request> {
 public:
  virtual ~Request() = default;

  /// Appends the operations that follow SEQUENCE. Returns false to send nothing.
  virtual bool encode(CallBuilder& builder) = 0;
  /// `reply` is positioned after the result of SEQUENCE.
  virtual void handle_reply(Reply& reply) = 0;
  /// Called instead of `handle_reply` if the server rejected the call or the client aborted.
  virtual void handle_failure(const Error& error) = 0;
  /// Called instead of `handle_reply` if the reply to a recorded call was lost with its session,
  /// and the call's mutation took effect. Precedes reclaim.
  virtual void handle_recorded_result(const nfs::FindCallResult& /*result*/) {}
  /// The same if the mutation took no effect. The request is then encoded again.
  virtual void handle_missing_record() {}
  /// For a request that `starts_at_root` and has been sent. If it changes nothing, its call fails
  /// with `error` at once. The session keeps the request.
  virtual void abandon_query(const Error& /*error*/) {}

  EncodedCredentials credentials;  ///< Null means the client's default.
  Priority priority = Priority::kNormal;
  bool is_idempotent = false;      ///< The server need not cache the reply.
  bool may_have_executed = false;  ///< An earlier attempt was in flight when its session was lost.
  bool starts_at_root = false;  ///< It has a path and no filehandle, so it can go to another group.
  bool requests_delegation = false;  ///< In its latest attempt.
  /// The compound has one mutation, which must not be repeated. A server with call records stores
  /// one with it, and `may_have_executed` then stays false.
  bool is_recorded = false;
  uint64_t fixed_call_serial = 0;  ///< Identifies all attempts. If 0, each gets its own serial.
  Cancellation* cancellation = nullptr;  ///< Must be valid while the session has the request.
  uint32_t minor_version = 1;
  uint32_t retry_count = 0;
  uint32_t late_count = 0;  ///< Consecutive attempts that the server executed after kChangeWindow.
  TimePoint send_time;      ///< Of the first transmission of the latest attempt.
  /// Since when the application's call has waited for nothing but recalls, its own or those of the
  /// calls before it. If absent, the next transmission sets it.
  std::optional<TimePoint> wait_start_time;

 protected:
  template <typename Derived>
  std::shared_ptr<Derived> share(Derived* self) {
    return {shared_from_this(), self};
  }
};

}  // namespace rangefs::client
