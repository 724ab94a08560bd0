#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "net/socket.h"
#include "server/event_queue.h"
#include "server/transport_context.h"
#include "wire/rpc.h"

namespace rangefs {

struct ConnectionSlot;

/// The scratch memory of one event loop.
struct InputBuffers {
  std::vector<char> received = std::vector<char>(256 << 10);
  std::string plaintext;
};

enum class InputStatus : uint8_t {
  kDrained,  ///< The socket has no more input.
  kPending,  ///< The socket may have more input.
  kPaused,   ///< A kResumeInput job follows when the output has been written.
  kEnded,    ///< The peer has shut down its output.
  kFailed,
};

/// The buffers, record framing and TLS state of one client connection.
///
/// Input is handled by one thread at a time, the reader. Output is written by whichever event loop
/// holds the connection's write token. A record that finds the token free queues it in a job.
/// `take_output` releases it when nothing is left.
class SocketConnection final : public Connection,
                               public std::enable_shared_from_this<SocketConnection> {
 public:
  /// Input pauses while more than this is waiting to be sent.
  static constexpr size_t kPauseOutputSize = 256 << 10;
  /// Replies to earlier requests still arrive while input is paused. This holds a full session's.
  static constexpr size_t kMaxOutputSize = 80 << 20;
  /// Buffers up to this size do not count against `max_buffered_bytes`.
  static constexpr size_t kUnchargedSize = 16 << 10;

  /// Precondition: `context.admit_peer` accepted the peer.
  SocketConnection(AcceptedSocket accepted, TransportContext& context, EventQueue& queue,
                   ConnectionSlot& slot);

  void send_record(std::string_view record) override;
  void close_connection() override;

  [[nodiscard]] ConnectionSlot& get_slot() const { return slot_; }
  /// Valid for the reader until `disconnect`, and for the holder of the write token.
  [[nodiscard]] int get_descriptor() const { return socket_.get(); }

  /// Returns false if the token is held already.
  bool take_write_token();

  // For the holder of the write token.

  /// The bytes to write next. If there are none, the caller no longer holds the token.
  std::string_view take_output();
  void consume_output(size_t byte_count);

  // For the reader. After kFailed or a result of false, it must call `disconnect`.

  /// Reads once, and delivers the complete records. `handle` must point to this object.
  InputStatus read_input(const std::shared_ptr<Connection>& handle, InputBuffers& buffers);
  /// Delivers the records that were read before the input paused.
  InputStatus resume_input(const std::shared_ptr<Connection>& handle);
  /// Pauses the input until the write token is free. Returns false if it is free now.
  bool pause_input();
  /// Updates this connection's share of `max_buffered_bytes`.
  bool charge_buffers();
  bool check_timeouts(TimePoint now);
  /// Frees the buffers, and closes the socket as soon as no loop holds the write token.
  void disconnect();

 private:
  struct TlsState {
    TlsSession session;
    std::string plaintext_output;
  };

  bool deliver_records(const std::shared_ptr<Connection>& handle, std::string_view input,
                       TimePoint now);
  bool decrypt_input(std::string_view ciphertext, std::string& plaintext);
  bool answer_before_admission(std::string_view record);
  void send_reply(uint32_t xid, const ReplyHeader& header);
  void schedule_write(std::unique_lock<std::mutex>& lock);
  [[nodiscard]] size_t get_output_size_locked() const;
  bool report_drop(std::string_view reason);

  TransportContext& context_;
  EventQueue& queue_;
  ConnectionSlot& slot_;
  UniqueFd socket_;

  // Guarded by `mutex_`. Only the reader assigns `tls_`, so it may test the pointer without.
  std::mutex mutex_;
  bool is_write_token_held_ = false;
  std::atomic<bool> is_closing_ = false;  ///< May be read without the mutex.
  bool is_disconnected_ = false;
  bool needs_resume_ = false;
  std::string output_;
  std::unique_ptr<TlsState> tls_;
  std::atomic<size_t> output_size_ = 0;  ///< Includes `sending_`. May be read without the mutex.

  // Used by the holder of the write token, which resizes `sending_` only under `mutex_`.
  std::string sending_;
  size_t sent_size_ = 0;

  // Used by the reader.
  bool is_admitted_ = false;  ///< A record has reached the handler, so the identity is fixed.
  bool is_input_paused_ = false;
  bool has_large_input_ = false;
  RecordAssembler assembler_;
  std::string paused_input_;
  size_t charged_size_ = 0;
  TimePoint progress_time_;  ///< Of the accept, then of the latest record or resumption.
  SocketAddress peer_;
};

}  // namespace rangefs
