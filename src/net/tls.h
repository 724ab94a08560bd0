#pragma once

// GnuTLS implements the protocol: with cold caches, its records cost a third less than OpenSSL's.
// OpenSSL verifies the certificates (net/certificates.h).

#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "net/certificates.h"

struct gnutls_session_int;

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
/// one state.
class TlsContext {
 public:
  /// A client offers `alpn_protocol`; a server rejects a client that offers only others.
  static NetResult<TlsContext> create(TlsRole role, const TlsFiles& files,
                                      std::string_view alpn_protocol = kRpcAlpnProtocol);
  /// Both sides prove knowledge of `secret` instead of presenting a certificate (RFC 8446 section
  /// 2.2), so `TlsSession::get_peer_certificate` must not be called. `secret` must be unguessable.
  static TlsContext create_with_shared_secret(TlsRole role, std::string_view secret);
  [[nodiscard]] bool has_shared_secret() const;

  // For a context made by `create`.

  /// A context from the files' current contents: this one if they are unchanged.
  [[nodiscard]] NetResult<TlsContext> reload_files() const;
  /// Whether both were created from the same contents.
  [[nodiscard]] bool has_same_files(const TlsContext& other) const;
  /// See `Certificate::get_identity`.
  [[nodiscard]] const std::string& get_own_identity() const;
  [[nodiscard]] const TrustStore& get_trust_store() const;
  /// The first expiry in this side's certificate chain.
  [[nodiscard]] const Expiry& get_own_expiry() const;

 private:
  friend class TlsSession;
  struct State;

  /// The caller owns the result, which must not outlive this context.
  [[nodiscard]] gnutls_session_int* create_session() const;
  [[nodiscard]] TlsRole get_peer_role() const;

  std::shared_ptr<const State> state_;
};

/// One side of a TLS connection. Performs no I/O. Not thread-safe. After each call, the bytes
/// appended to `ciphertext_output` must be sent, in order. Any error is final.
class TlsSession {
 public:
  /// A client requires the server's certificate to name `server_name`, a host name or IP address.
  /// If that is empty, and on a server, any certificate of the authorities is accepted.
  explicit TlsSession(const TlsContext& context, const std::string& server_name = {});

  /// Removes bytes from the start of `ciphertext` until the session is established. A client starts
  /// the handshake with empty `ciphertext`.
  NetResult<void> advance_handshake(std::string_view& ciphertext, std::string& ciphertext_output);
  /// Advances the handshake, and reads from one record into `output`, which must not be empty.
  /// Returns the number of bytes: 0 once `ciphertext` is empty and no plaintext is left.
  NetResult<size_t> read_plaintext(std::string_view& ciphertext, std::span<char> output,
                                   std::string& ciphertext_output);
  /// Consumes all of `ciphertext`, and appends the application data to `plaintext_output`.
  NetResult<void> decrypt(std::string_view ciphertext, std::string& plaintext_output,
                          std::string& ciphertext_output);
  /// Precondition: `is_established()`.
  NetResult<void> encrypt(std::string_view plaintext, std::string& ciphertext_output);

  [[nodiscard]] bool is_established() const { return is_established_; }
  /// Precondition: `is_established()`.
  [[nodiscard]] Certificate get_peer_certificate() const { return peer_certificate_.value(); }
  /// See `CertificateRejection::identity`.
  [[nodiscard]] const std::string& get_rejected_identity() const { return rejected_identity_; }
  [[nodiscard]] const TlsContext& get_context() const { return context_; }

 private:
  struct Call;
  struct SessionDeleter {
    void operator()(gnutls_session_int* session) const;
  };

  /// Sets either `peer_certificate_` or `call.rejection`.
  void verify_peer(Call& call);
  /// Appends the alert for the GnuTLS error `code`, and makes all later calls fail.
  tl::unexpected<NetError> fail_session(const Call& call, int code);

  TlsContext context_;
  std::unique_ptr<gnutls_session_int, SessionDeleter> session_;
  bool is_established_ = false;
  bool has_failed_ = false;
  bool may_have_plaintext_ = false;  // Left over from a record.
  std::string server_name_;
  std::string rejected_identity_;
  std::optional<Certificate> peer_certificate_;
};

}  // namespace rangefs
