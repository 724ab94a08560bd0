#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "net/certificates.h"

struct bio_st;
struct ssl_ctx_st;
struct ssl_st;

namespace rangefs {

/// Paths of PEM files. All but the last are required.
struct TlsFiles {
  std::string certificate_file;  ///< This side's certificate, followed by any intermediates.
  std::string key_file;          ///< Its unencrypted private key.
  std::string ca_file;           ///< The authorities that may sign the peer's certificate.
  std::string crl_file;          ///< Their revocation lists.
};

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
  /// 2.2), so `TlsSession::get_peer_certificate` must not be called. `secret` must be unguessable.
  static TlsContext create_with_shared_secret(TlsRole role, std::string_view secret);

  // For a context made by `create`.

  /// A context from the files' current contents: this one if they are unchanged.
  [[nodiscard]] NetResult<TlsContext> reload_files() const;
  [[nodiscard]] const TrustStore& get_trust_store() const;
  /// The first expiry in this side's certificate chain.
  [[nodiscard]] const Expiry& get_own_expiry() const;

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

  /// Fills the start of its argument with ciphertext, and returns the size of that: 0 if there is
  /// none yet.
  using CiphertextSource = absl::FunctionRef<size_t(std::span<char>)>;

  /// Returns when the session is established or `source` has no ciphertext.
  NetResult<void> advance_handshake(CiphertextSource source, std::string& ciphertext_output);
  /// Advances the handshake, and reads from one record into `output`, which must not be empty.
  /// Returns the number of bytes: 0 once `source` has no ciphertext and no complete record is left.
  NetResult<size_t> read_plaintext(CiphertextSource source, std::span<char> output,
                                   std::string& ciphertext_output);
  /// If false, `read_plaintext` needs more ciphertext.
  [[nodiscard]] bool has_buffered_input() const;
  /// Consumes all of `ciphertext`, advances the handshake and appends the application data to
  /// `plaintext_output`.
  NetResult<void> decrypt(std::string_view ciphertext, std::string& plaintext_output,
                          std::string& ciphertext_output);
  /// Precondition: `is_established()`.
  NetResult<void> encrypt(std::string_view plaintext, std::string& ciphertext_output);

  [[nodiscard]] bool is_established() const;
  /// Precondition: `is_established()`.
  [[nodiscard]] Certificate get_peer_certificate() const;
  [[nodiscard]] const TlsContext& get_context() const { return context_; }

 private:
  struct SslDeleter {
    void operator()(ssl_st* ssl) const;
  };

  /// Returns the positive result of `call`, or 0 if it needs more ciphertext.
  NetResult<size_t> call_openssl(CiphertextSource source, std::string& ciphertext_output,
                                 absl::FunctionRef<int()> call);
  [[nodiscard]] tl::unexpected<NetError> make_session_error() const;

  TlsContext context_;
  std::unique_ptr<ssl_st, SslDeleter> ssl_;
  bio_st* bio_;  // Owned by `ssl_`.
};

}  // namespace rangefs
