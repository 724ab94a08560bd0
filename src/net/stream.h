#pragma once

#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "base/time.h"
#include "base/unique_fd.h"
#include "net/tls.h"

namespace rangefs {

/// A connected non-blocking socket, with or without TLS. Never raises SIGPIPE. One thread may read
/// while another writes. The end of the stream is the error ECONNRESET. Any error but a timeout of
/// `read_some` is final.
class Stream {
 public:
  explicit Stream(UniqueFd socket);
  Stream(Stream&&) noexcept;
  Stream& operator=(Stream&&) noexcept;
  ~Stream();

  [[nodiscard]] int get_descriptor() const { return socket_.get(); }

  /// Performs the TLS handshake, blocking until `deadline` at most. See `TlsSession` for
  /// `server_name`. In TLS 1.3 a client learns that its certificate was rejected at its first read.
  NetResult<void> start_tls(const TlsContext& context, const std::string& server_name,
                            TimePoint deadline);
  /// For NFS clients: sends the AUTH_TLS probe of RFC 9289 section 4.1, then calls `start_tls`.
  /// Fails with EPROTO if the server does not offer TLS.
  NetResult<void> start_rpc_tls(const TlsContext& context, const std::string& server_name,
                                TimePoint deadline);
  /// The subject of the peer's certificate, or empty without TLS.
  [[nodiscard]] std::string get_peer_subject() const;

  /// Returns the number of bytes read, or 0 if none is available. After a result smaller than
  /// `output`, no data is buffered, so the caller may wait for POLLIN.
  NetResult<size_t> read_some(std::span<char> output);
  /// Returns the number of bytes accepted, possibly 0. With TLS, accepted bytes may remain
  /// buffered: while `has_buffered_output()`, wait for POLLOUT and call again (`data` may be
  /// empty).
  NetResult<size_t> write_some(std::string_view data);
  [[nodiscard]] bool has_buffered_output() const;

  /// Blocking forms. They fail with ETIMEDOUT at `deadline`.
  NetResult<size_t> read_some(std::span<char> output, TimePoint deadline);
  NetResult<void> read_exactly(std::span<char> output, TimePoint deadline);
  NetResult<void> write_all(std::string_view data, TimePoint deadline);

  /// Makes current and later calls fail. Any thread may call it.
  void shut_down();

 private:
  struct TlsState;

  NetResult<size_t> receive_ciphertext();
  NetResult<size_t> read_plaintext(std::span<char> output);
  /// Encrypts `plaintext`, and sends as much of all ciphertext as fits. Requires the send mutex.
  NetResult<void> send_ciphertext(std::string_view plaintext);

  UniqueFd socket_;
  std::unique_ptr<TlsState> tls_;
};

}  // namespace rangefs
