#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "net/error.h"

struct ssl_ctx_st;
struct ssl_st;

namespace rangefs {

/// Paths of PEM files. All three are required.
struct TlsFiles {
  std::string certificate_file;  ///< This side's certificate, followed by any intermediates.
  std::string key_file;          ///< Its unencrypted private key.
  std::string ca_file;           ///< The authorities that may sign the peer's certificate.
};

enum class TlsRole { kClient, kServer };

/// RFC 9289 section 7.2.
inline constexpr std::string_view kRpcAlpnProtocol = "sunrpc";

/// Settings for TLS 1.3 in which both sides must present a certificate. Thread-safe; copies share
/// one OpenSSL context.
class TlsContext {
 public:
  /// A client offers `alpn_protocol`; a server rejects a client that offers only others.
  static NetResult<TlsContext> create(TlsRole role, const TlsFiles& files,
                                      std::string_view alpn_protocol = kRpcAlpnProtocol);
  /// Both sides prove knowledge of `secret` instead of presenting a certificate (RFC 8446 section
  /// 2.2), so `TlsSession::get_peer_subject` must not be called. `secret` must be unguessable.
  static TlsContext create_with_shared_secret(TlsRole role, std::string_view secret);

 private:
  friend class TlsSession;
  struct State;
  std::shared_ptr<const State> state_;
};

/// One side of a TLS connection. Performs no I/O. Not thread-safe. After each call, the bytes
/// appended to `ciphertext_output` must be sent, in order. Any error is final.
class TlsSession {
 public:
  /// A client requires the server's certificate to name `server_name`, a host name or IP address.
  /// If that is empty, and on a server, any certificate of the authorities is accepted.
  explicit TlsSession(const TlsContext& context, const std::string& server_name = {});

  /// Consumes all of `ciphertext`, advances the handshake and appends the application data to
  /// `plaintext_output`. A client starts the handshake with empty `ciphertext`.
  NetResult<void> decrypt(std::string_view ciphertext, std::string& plaintext_output,
                          std::string& ciphertext_output);
  /// Precondition: `is_established()`.
  NetResult<void> encrypt(std::string_view plaintext, std::string& ciphertext_output);

  [[nodiscard]] bool is_established() const;
  /// The RFC 2253 subject of the peer's verified certificate or, if that is empty, its alternative
  /// names. Precondition: `is_established()`.
  [[nodiscard]] std::string get_peer_subject() const;

 private:
  struct Buffers {
    std::string_view input;
    std::string* output = nullptr;
  };
  struct SslDeleter {
    void operator()(ssl_st* ssl) const;
  };

  [[nodiscard]] tl::unexpected<NetError> make_session_error() const;

  TlsContext context_;
  std::unique_ptr<Buffers> buffers_;
  std::unique_ptr<ssl_st, SslDeleter> ssl_;
};

}  // namespace rangefs
