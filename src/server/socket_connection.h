#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "net/socket.h"
#include "server/transport_context.h"
#include "wire/rpc.h"

namespace rangefs {

class SocketConnection;

/// What a connection needs from the set that serves it. Thread-safe.
class ConnectionScheduler {
 public:
  /// Makes some event loop call `write_queued_output`.
  virtual void schedule_write(std::shared_ptr<SocketConnection> connection) = 0;
  /// Takes over the write token of a connection whose socket is full, unless it is disconnected.
  virtual bool wait_until_writable(const SocketConnection& connection) = 0;
  virtual void schedule_task(std::function<void()> task) = 0;
  virtual void schedule_resume(const SocketConnection& connection) = 0;

 protected:
  ~ConnectionScheduler() = default;
};

/// The scratch memory of one event loop.
struct InputBuffers {
  std::vector<char> received = std::vector<char>(256 << 10);
  std::string plaintext;
};

/// The buffers, record framing and TLS state of one client connection.
///
/// Input is handled by one event loop at a time, the reader. Output waits in the queue of any set,
/// and is written by whichever loop claims the connection's write token.
class SocketConnection : public Connection, public std::enable_shared_from_this<SocketConnection> {
 public:
  /// Input pauses while more than this is waiting to be sent.
  static constexpr size_t kPauseOutputSize = 256 << 10;
  /// Replies to earlier requests still arrive while input is paused. This holds a full session's.
  static constexpr size_t kMaxOutputSize = 80 << 20;
  /// Buffers up to this size do not count against `max_buffered_bytes`.
  static constexpr size_t kUnchargedSize = 16 << 10;

  /// Precondition: `context.admit_peer` accepted the peer.
  SocketConnection(AcceptedSocket accepted, TransportContext& context,
                   ConnectionScheduler& scheduler, uint64_t id);

  void send_record(std::string_view record) override;
  void prefetch_output() const override { prefetch_object(*this); }
  bool has_unread_input() override;
  [[nodiscard]] bool may_queue_large_reply() const override;
  bool admit_new_client(size_t absent_count) override;
  void close_connection() override;
  void hold_record(std::string_view record) override;
  void run_task(std::function<void()>&& task) override {
    scheduler_.schedule_task(std::move(task));
  }

  /// Unique within the set.
  [[nodiscard]] uint64_t get_id() const { return id_; }
  /// Valid for the reader until `disconnect`, and for the holder of the write token.
  [[nodiscard]] int get_descriptor() const { return socket_.get(); }

  /// Sends the held output, if the handler may reply.
  void release_output();
  /// Answers a pending kAwaitPrimaryProcedure with `list`, if its sender serves.
  void announce_primary(const MemberList& list);

  /// Takes the write token and calls `write_output`, if there is output and the token is free.
  void write_queued_output();
  [[nodiscard]] bool is_write_token_held();
  [[nodiscard]] bool has_large_output() const { return output_size_ > kUnchargedSize; }

  /// For the holder of the write token. Releases it, or passes it to the scheduler.
  void write_output();

  // For the reader. A result of false means that the caller must call `disconnect`.

  /// How many bytes to read now, at most `max_size`. With 0, the input has paused until buffer
  /// memory is available.
  size_t admit_input(size_t max_size);
  /// Whether the next input makes the server sign a TLS handshake.
  [[nodiscard]] bool awaits_client_hello() const { return tls_ && !tls_->has_answered_hello; }
  /// Delivers the complete records. If the input pauses, the
  /// rest is kept, and the reader is later told to call `resume_input`.
  bool handle_input(std::string_view input, std::string& plaintext, TimePoint now);
  bool resume_input(TimePoint now);
  [[nodiscard]] bool is_input_paused() const { return is_input_paused_; }
  /// Updates this connection's share of `max_buffered_bytes`.
  bool charge_buffers();
  bool check_timeouts(TimePoint now);
  /// Frees the buffers, and closes the socket as soon as no loop holds the write token.
  void disconnect();

 private:
  enum class WriteState : uint8_t { kIdle, kQueued, kWriting };
  struct TlsState {
    TlsSession session;
    std::string plaintext_output;
    bool has_answered_hello = false;
  };

  bool deliver_records(std::string_view input, TimePoint now);
  /// Keeps `record` and pauses the input while the admission waits for the user database.
  void deliver_record(std::string_view record, TimePoint now);
  bool decrypt_input(std::string_view ciphertext, std::string& plaintext);
  bool answer_before_admission(std::string_view record);
  bool pause_input();
  void release_input_ticket();
  /// Reports a request that has not arrived only because of the server or the network.
  void check_progress(TimePoint now);
  /// Whether the peer has acknowledged a part of a backlog of output since it last returned true.
  bool poll_output_progress();
  /// Updates `output_size_`, and its share of `max_buffered_bytes`.
  void update_output_size_locked();
  void schedule_write(std::unique_lock<std::mutex>& lock);
  void write_output(std::unique_lock<std::mutex>& lock);
  std::string_view take_output_locked();
  [[nodiscard]] size_t get_output_size_locked() const;
  bool report_drop(std::string_view reason);

  TransportContext& context_;
  ConnectionScheduler& scheduler_;
  const uint64_t id_;
  UniqueFd socket_;

  // Guarded by `mutex_`. Only the reader assigns `tls_`, so it may test the pointer without.
  std::mutex mutex_;
  WriteState write_state_ = WriteState::kIdle;
  bool is_closing_ = false;
  bool is_disconnected_ = false;
  bool needs_resume_ = false;
  std::optional<TimePoint> hold_start_time_;  ///< While the output is held.
  std::optional<uint32_t> awaiting_xid_;      ///< Of an unanswered kAwaitPrimaryProcedure.
  std::string output_;
  std::unique_ptr<TlsState> tls_;
  std::atomic<size_t> output_size_ = 0;  ///< Includes `sending_`. May be read without the mutex.
  std::atomic<size_t> sent_byte_count_ = 0;  ///< Only the holder of the write token changes it.

  // Used by the holder of the write token, which resizes `sending_` only under `mutex_`.
  std::string sending_;
  size_t sent_size_ = 0;

  // Used by the reader.
  bool is_admitted_ = false;  ///< A record has reached the handler, so the identity is fixed.
  /// What the peer's MountKey permits: kExchangeDrainsProcedure, or also the calls of a mount.
  enum class KeyUse : uint8_t { kNone, kGroup, kMount } key_use_ = KeyUse::kNone;
  bool is_input_paused_ = false;
  RecordAssembler assembler_;
  std::string paused_input_;
  std::unique_ptr<std::string> unadmitted_record_;  ///< Precedes `paused_input_`.
  size_t charged_input_size_ = 0;
  size_t charged_size_ = 0;  ///< With the output, at the latest `charge_buffers`.
  InputAdmission::Ticket input_ticket_;
  enum class TicketState : uint8_t { kUnused, kWaiting, kRequested } ticket_state_{};
  TimePoint accept_time_;
  /// Of the accept, then of the latest record, resumption or transfer.
  TimePoint progress_time_;
  size_t received_byte_count_ = 0;       ///< Since the latest transfer that counted as progress.
  size_t progress_sent_byte_count_ = 0;  ///< `sent_byte_count_` at that time.
  size_t acknowledged_byte_count_ = 0;   ///< For `poll_output_progress`.
  SocketAddress peer_;
};

}  // namespace rangefs
