#pragma once

// X.509 certificates, and the authorities and revocation lists that they are checked against.

#include <chrono>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "net/error.h"

struct x509_st;
struct x509_store_st;
struct x509_store_ctx_st;
struct X509_crl_st;

namespace rangefs {

/// Wall-clock time. Seconds, because nanoseconds cannot represent the year 9999.
using CalendarTime = std::chrono::sys_seconds;

CalendarTime get_calendar_time();

enum class TlsRole { kClient, kServer };

/// Whether a subject can have `type`, in any letter case, before an equals sign.
[[nodiscard]] bool is_attribute_type(const std::string& type);

/// Thread-safe; copies share one OpenSSL object.
class Certificate {
 public:
  /// Adds a reference to `certificate`.
  explicit Certificate(x509_st* certificate);

  [[nodiscard]] x509_st* get() const { return certificate_.get(); }
  /// The RFC 2253 subject or, if that is empty, the alternative names.
  [[nodiscard]] std::string get_identity() const;
  [[nodiscard]] CalendarTime get_expiry() const;
  [[nodiscard]] std::string encode_pem() const;

 private:
  std::shared_ptr<x509_st> certificate_;
};

/// When a certificate or revocation list stops being valid.
struct Expiry {
  enum class Kind : uint8_t { kOwnCertificate, kAuthority, kRevocationList };

  Kind kind = Kind::kOwnCertificate;
  std::string name;  ///< The subject of a certificate, or the issuer of a list.
  CalendarTime time;
};

/// The certificates and revocation lists of PEM text.
struct PemObjects {
  std::vector<Certificate> certificates;
  std::vector<std::shared_ptr<X509_crl_st>> revocation_lists;

  /// Fails if any object is damaged, truncated or DER-encoded.
  static NetResult<PemObjects> parse(std::string_view text);
  /// Fails if one of the lists may revoke an absent certificate above one of the certificates. A
  /// list has only serial numbers, so that revocation would go unnoticed.
  [[nodiscard]] NetResult<void> check_chain_completeness() const;
};

/// Converts any unencrypted PEM key to PKCS #8. An EC key gets its uncompressed public point.
NetResult<std::string> normalize_private_key(std::string_view text);

struct CertificateRejection {
  enum class Cause : uint8_t { kRevoked, kExpired, kUnknownAuthority, kWrongUsage, kOther };

  Cause cause = Cause::kOther;
  std::string reason;
  std::string identity;  ///< Empty unless a trusted authority has signed the certificate.
};

/// Decides which peers' certificates are valid. Thread-safe.
///
/// Every authority is a trust anchor, an intermediate too. A revocation list applies even after its
/// next update is due, and an authority need not have one.
class TrustStore {
 public:
  /// Fails if a revocation list names one of the authorities but lacks its signature.
  /// `ancestors` are above the authorities. They are not trusted, but their revocation counts.
  static NetResult<TrustStore> create(PemObjects objects,
                                      const std::vector<Certificate>& ancestors = {});

  /// Verifies the DER certificates that a peer has sent, and returns the first, which must name
  /// `peer_name` unless that is empty. A client's issuer must be one of the authorities: otherwise
  /// the client could supply an intermediate that was removed.
  [[nodiscard]] tl::expected<Certificate, CertificateRejection> verify_handshake(
      std::span<const std::span<const unsigned char>> chain, TlsRole peer_role,
      const std::string& peer_name) const;
  /// Verifies a client's certificate again. Returns when it or its issuer expires.
  [[nodiscard]] NetResult<CalendarTime> verify_client(const Certificate& certificate) const;
  [[nodiscard]] std::vector<Expiry> list_expiries() const;

 private:
  [[nodiscard]] x509_store_st* get() const { return store_.get(); }
  /// On failure, sets the error of `context`.
  bool verify_peer(x509_store_ctx_st* context, TlsRole peer_role) const;
  [[nodiscard]] bool is_revoked(x509_st* certificate) const;
  void remove_revoked_authorities(std::vector<Certificate> ancestors);

  PemObjects objects_;
  std::shared_ptr<x509_store_st> store_;
};

/// Describes the oldest error of this thread's OpenSSL error queue, and empties the queue.
std::string take_openssl_error();

}  // namespace rangefs
