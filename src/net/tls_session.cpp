#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <gnutls/gnutls.h>

#include <array>
#include <utility>

#include "net/tls.h"

namespace rangefs {
namespace {

constexpr size_t kMaxPlaintextSize = 16384;

gnutls_alert_description_t select_alert(CertificateRejection::Cause cause) {
  using Cause = CertificateRejection::Cause;
  if (cause == Cause::kRevoked) return GNUTLS_A_CERTIFICATE_REVOKED;
  if (cause == Cause::kExpired) return GNUTLS_A_CERTIFICATE_EXPIRED;
  if (cause == Cause::kWrongUsage) return GNUTLS_A_UNSUPPORTED_CERTIFICATE;
  return cause == Cause::kUnknownAuthority ? GNUTLS_A_UNKNOWN_CA : GNUTLS_A_BAD_CERTIFICATE;
}

CertificateRefusal classify_alert(gnutls_alert_description_t alert) {
  if (alert == GNUTLS_A_CERTIFICATE_REVOKED) return CertificateRefusal::kRevoked;
  const bool is_invalid = alert == GNUTLS_A_CERTIFICATE_EXPIRED || alert == GNUTLS_A_UNKNOWN_CA ||
                          alert == GNUTLS_A_UNSUPPORTED_CERTIFICATE ||
                          alert == GNUTLS_A_BAD_CERTIFICATE;
  return is_invalid ? CertificateRefusal::kInvalid : CertificateRefusal::kNone;
}

/// The name in RFC 8446 section 6, with spaces.
std::string format_alert(gnutls_alert_description_t alert) {
  const char* name = gnutls_alert_get_strname(alert);
  if (name == nullptr) return std::to_string(alert);
  return absl::AsciiStrToLower(absl::StrReplaceAll(name, {{"GNUTLS_A_", ""}, {"_", " "}}));
}

}  // namespace

/// The transport pointer of a GnuTLS session, during one call of the library.
struct TlsSession::Call {
  Call(TlsSession& tls_session, std::string_view& ciphertext, std::string& ciphertext_output)
      : session(tls_session), input(ciphertext), output(ciphertext_output) {
    gnutls_transport_set_ptr(session.session_.get(), this);
  }

  TlsSession& session;
  std::string_view& input;
  std::string& output;
  bool needs_input = false;
  std::optional<CertificateRejection> rejection;
};

void TlsSession::SessionDeleter::operator()(gnutls_session_t session) const {
  gnutls_deinit(session);
}

TlsSession::TlsSession(const TlsContext& context, const std::string& server_name)
    : context_(context),
      session_(context.create_session()),
      server_name_(context.get_peer_role() == TlsRole::kServer ? server_name : "") {
  gnutls_transport_set_push_function(
      session_.get(), [](void* call, const void* data, size_t size) -> ssize_t {
        static_cast<Call*>(call)->output.append(static_cast<const char*>(data), size);
        return static_cast<ssize_t>(size);
      });
  gnutls_transport_set_pull_function(
      session_.get(), [](void* pointer, void* data, size_t size) -> ssize_t {
        Call& call = *static_cast<Call*>(pointer);
        if (call.input.empty()) {
          call.needs_input = true;
          errno = EAGAIN;
          return -1;
        }
        const size_t byte_count = call.input.copy(static_cast<char*>(data), size);
        call.input.remove_prefix(byte_count);
        return static_cast<ssize_t>(byte_count);
      });
  gnutls_session_set_verify_function(session_.get(), [](gnutls_session_t session) {
    Call& call = *static_cast<Call*>(gnutls_transport_get_ptr(session));
    call.session.verify_peer(call);
    return call.rejection ? GNUTLS_E_CERTIFICATE_ERROR : 0;
  });
}

void TlsSession::verify_peer(Call& call) {
  unsigned count = 0;
  const gnutls_datum_t* certificates = gnutls_certificate_get_peers(session_.get(), &count);
  std::vector<std::span<const unsigned char>> chain;
  for (const auto& [data, size] : std::span{certificates, count}) chain.emplace_back(data, size);
  auto result =
      context_.get_trust_store().verify_handshake(chain, context_.get_peer_role(), server_name_);
  if (result) {
    peer_certificate_ = std::move(*result);
  } else {
    rejected_identity_ = result.error().identity;
    call.rejection = std::move(result.error());
  }
}

NetResult<void> TlsSession::advance_handshake(std::string_view& ciphertext,
                                              std::string& ciphertext_output) {
  if (has_failed_) return make_net_error(ECONNRESET, "the TLS session has ended");
  while (!is_established_) {
    Call call{*this, ciphertext, ciphertext_output};
    const int code = gnutls_handshake(session_.get());
    if (code < 0 && code != GNUTLS_E_AGAIN) return fail_session(call, code);
    if (code == 0 && !context_.has_shared_secret() && !peer_certificate_) {
      return fail_session(call, GNUTLS_E_CERTIFICATE_REQUIRED);
    }
    is_established_ = code == 0;
    if (call.needs_input) break;
  }
  return {};
}

NetResult<size_t> TlsSession::read_plaintext(std::string_view& ciphertext, std::span<char> output,
                                             std::string& ciphertext_output) {
  if (auto result = advance_handshake(ciphertext, ciphertext_output); !result) {
    return tl::make_unexpected(std::move(result.error()));
  }
  // GNUTLS_E_AGAIN also follows a record without application data.
  while (std::exchange(may_have_plaintext_, false) || !ciphertext.empty()) {
    Call call{*this, ciphertext, ciphertext_output};
    const ssize_t result = gnutls_record_recv(session_.get(), output.data(), output.size());
    may_have_plaintext_ = result == std::ssize(output);
    if (result > 0) return result;
    if (result != GNUTLS_E_AGAIN) return fail_session(call, static_cast<int>(result));
  }
  return 0;
}

NetResult<void> TlsSession::decrypt(std::string_view ciphertext, std::string& plaintext_output,
                                    std::string& ciphertext_output) {
  std::array<char, kMaxPlaintextSize> record;
  while (true) {
    const NetResult<size_t> byte_count = read_plaintext(ciphertext, record, ciphertext_output);
    if (!byte_count) return tl::make_unexpected(byte_count.error());
    if (*byte_count == 0) return {};
    plaintext_output.append(record.data(), *byte_count);
  }
}

NetResult<void> TlsSession::encrypt(std::string_view plaintext, std::string& ciphertext_output) {
  if (has_failed_) return make_net_error(ECONNRESET, "the TLS session has ended");
  std::string_view no_input;
  Call call{*this, no_input, ciphertext_output};
  while (!plaintext.empty()) {
    const ssize_t result = gnutls_record_send(session_.get(), plaintext.data(), plaintext.size());
    if (result < 0) return fail_session(call, static_cast<int>(result));
    plaintext.remove_prefix(result);
  }
  return {};
}

tl::unexpected<NetError> TlsSession::fail_session(const Call& call, int code) {
  has_failed_ = true;
  if (code == 0) return make_net_error(ECONNRESET, "connection closed by the peer");
  if (code == GNUTLS_E_FATAL_ALERT_RECEIVED) {
    const gnutls_alert_description_t alert = gnutls_alert_get(session_.get());
    return tl::make_unexpected(
        NetError{EPROTO, "TLS: alert " + format_alert(alert), classify_alert(alert)});
  }
  if (call.rejection) {
    gnutls_alert_send(session_.get(), GNUTLS_AL_FATAL, select_alert(call.rejection->cause));
    return make_net_error(
        EPROTO, fmt::format("TLS: certificate verify failed ({})", call.rejection->reason));
  }
  gnutls_alert_send_appropriate(session_.get(), code);
  return make_net_error(EPROTO, fmt::format("TLS: {}", gnutls_strerror(code)));
}

}  // namespace rangefs
