#include "net/tls.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <gnutls/crypto.h>
#include <gnutls/gnutls.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <fstream>
#include <sstream>

#include "base/check.h"

namespace rangefs {

struct TlsContext::State {
  TlsRole role = TlsRole::kClient;
  std::shared_ptr<gnutls_priority_st> priorities;
  gnutls_credentials_type_t credentials_type = GNUTLS_CRD_CERTIFICATE;
  std::shared_ptr<void> credentials;
  std::string alpn_protocol;
  std::array<unsigned char, 32> shared_key{};
  TlsFiles files;  ///< Absolute paths, because the process may change its directory.
  std::string file_contents;
  TrustStore trust;
  Expiry own_expiry;
};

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

namespace {

constexpr const char* kCertificatePriorities =
    "NORMAL:-VERS-ALL:+VERS-TLS1.3:-GROUP-ALL:+GROUP-X25519:+GROUP-SECP256R1:+GROUP-SECP384R1:+"
    "GROUP-SECP521R1:+GROUP-X448";
constexpr const char* kSharedSecretPriorities =
    "NORMAL:-VERS-ALL:+VERS-TLS1.3:-GROUP-ALL:+GROUP-X25519:-CIPHER-ALL:+AES-128-GCM:-KX-ALL:+"
    "ECDHE-PSK";
constexpr size_t kMaxPlaintextSize = 16384;

std::shared_ptr<gnutls_priority_st> parse_priorities(const char* text) {
  gnutls_priority_t priorities = nullptr;
  RANGEFS_CHECK(gnutls_priority_init(&priorities, text, nullptr) == 0);
  return {priorities, gnutls_priority_deinit};
}

/// GnuTLS only reads the result.
gnutls_datum_t make_datum(std::string_view bytes) {
  return {reinterpret_cast<unsigned char*>(const_cast<char*>(bytes.data())),
          static_cast<unsigned>(bytes.size())};
}

/// Caught by `TlsContext::create`.
struct LoadError : std::runtime_error {
  LoadError(std::string_view description, const std::string& path, std::string_view reason)
      : runtime_error(fmt::format("cannot load TLS {} \"{}\": {}", description, path, reason)) {}
};

/// Empty, with errno set, if the file cannot be opened.
std::optional<std::string> read_file(const std::string& path) {
  const std::ifstream file{path, std::ios::binary};
  if (!file) return std::nullopt;
  std::ostringstream text;
  text << file.rdbuf();
  return std::move(text).str();
}

std::string concatenate_files(const TlsFiles& files) {
  std::string text;
  for (const auto* path :
       {&files.certificate_file, &files.key_file, &files.ca_file, &files.crl_file}) {
    text += read_file(*path).value_or("") + '\0';
  }
  return text;
}

std::string load_text(std::string_view description, const std::string& path) {
  auto text = read_file(path);
  if (!text) throw LoadError(description, path, std::generic_category().message(errno));
  return std::move(*text);
}

PemObjects load_objects(std::string_view description, const std::string& path) {
  auto objects = PemObjects::parse(load_text(description, path));
  if (!objects) throw LoadError(description, path, objects.error().message);
  return std::move(*objects);
}

PemObjects load_certificates(std::string_view description, const std::string& path) {
  PemObjects objects = load_objects(description, path);
  if (objects.certificates.empty()) throw LoadError(description, path, "it has no PEM certificate");
  return objects;
}

TrustStore load_trust_store(const TlsFiles& files) {
  PemObjects objects = load_certificates("certificate authority", files.ca_file);
  if (!files.crl_file.empty()) {
    const auto lists = load_objects("revocation list", files.crl_file).revocation_lists;
    if (lists.empty()) throw LoadError("revocation list", files.crl_file, "it has no PEM X509 CRL");
    objects.revocation_lists.insert(objects.revocation_lists.end(), lists.begin(), lists.end());
  }
  auto trust = TrustStore::create(std::move(objects));
  if (trust) return std::move(*trust);
  throw LoadError("revocation list", files.crl_file.empty() ? files.ca_file : files.crl_file,
                  trust.error().message);
}

/// Returns the first expiry in the chain.
Expiry load_own_certificate(gnutls_certificate_credentials_t credentials, const TlsFiles& files) {
  const auto chain = load_certificates("certificate", files.certificate_file).certificates;
  const std::string chain_text = load_text("certificate", files.certificate_file);
  const std::string key_text = load_text("private key", files.key_file);
  const gnutls_datum_t chain_datum = make_datum(chain_text);
  const gnutls_datum_t key_datum = make_datum(key_text);
  if (const int code = gnutls_certificate_set_x509_key_mem(credentials, &chain_datum, &key_datum,
                                                           GNUTLS_X509_FMT_PEM);
      code < 0) {
    throw LoadError("private key", files.key_file, gnutls_strerror(code));
  }
  const Certificate& first = *std::ranges::min_element(chain, {}, &Certificate::get_expiry);
  return {Expiry::Kind::kOwnCertificate, first.get_identity(), first.get_expiry()};
}

gnutls_alert_description_t select_alert(CertificateRejection::Cause cause) {
  using Cause = CertificateRejection::Cause;
  if (cause == Cause::kRevoked) return GNUTLS_A_CERTIFICATE_REVOKED;
  if (cause == Cause::kExpired) return GNUTLS_A_CERTIFICATE_EXPIRED;
  if (cause == Cause::kWrongUsage) return GNUTLS_A_UNSUPPORTED_CERTIFICATE;
  return cause == Cause::kUnknownAuthority ? GNUTLS_A_UNKNOWN_CA : GNUTLS_A_BAD_CERTIFICATE;
}

/// The name in RFC 8446 section 6, with spaces.
std::string format_alert(gnutls_alert_description_t alert) {
  const char* name = gnutls_alert_get_strname(alert);
  if (name == nullptr) return std::to_string(alert);
  return absl::AsciiStrToLower(absl::StrReplaceAll(name, {{"GNUTLS_A_", ""}, {"_", " "}}));
}

}  // namespace

NetResult<TlsContext> TlsContext::create(TlsRole role, const TlsFiles& files,
                                         std::string_view alpn_protocol) {
  auto state = std::make_shared<State>();
  state->role = role;
  state->alpn_protocol = alpn_protocol;
  state->priorities = parse_priorities(kCertificatePriorities);
  gnutls_certificate_credentials_t credentials = nullptr;
  RANGEFS_CHECK(gnutls_certificate_allocate_credentials(&credentials) == 0);
  state->credentials.reset(credentials, gnutls_certificate_free_credentials);
  state->files = files;
  for (auto* path : {&state->files.certificate_file, &state->files.key_file, &state->files.ca_file,
                     &state->files.crl_file}) {
    if (std::error_code error; !path->empty()) *path = std::filesystem::absolute(*path, error);
  }
  // Read first, so that `reload_files` notices a change during the loading.
  state->file_contents = concatenate_files(files);
  try {
    state->own_expiry = load_own_certificate(credentials, files);
    state->trust = load_trust_store(files);
  } catch (const LoadError& error) {
    return make_net_error(EINVAL, error.what());
  }
  TlsContext result;
  result.state_ = std::move(state);
  return result;
}

NetResult<TlsContext> TlsContext::reload_files() const {
  if (concatenate_files(state_->files) == state_->file_contents) return *this;
  return create(state_->role, state_->files, state_->alpn_protocol);
}

const TrustStore& TlsContext::get_trust_store() const { return state_->trust; }

const Expiry& TlsContext::get_own_expiry() const { return state_->own_expiry; }

TlsContext TlsContext::create_with_shared_secret(TlsRole role, std::string_view secret) {
  auto state = std::make_shared<State>();
  state->role = role;
  state->priorities = parse_priorities(kSharedSecretPriorities);
  // A session has no credentials for certificates, so only the key can succeed.
  state->credentials_type = GNUTLS_CRD_PSK;
  RANGEFS_CHECK(gnutls_hash_fast(GNUTLS_DIG_SHA256, secret.data(), secret.size(),
                                 state->shared_key.data()) == 0);
  if (role == TlsRole::kClient) {
    gnutls_psk_client_credentials_t credentials = nullptr;
    RANGEFS_CHECK(gnutls_psk_allocate_client_credentials(&credentials) == 0);
    state->credentials.reset(credentials, gnutls_psk_free_client_credentials);
    const gnutls_datum_t key{state->shared_key.data(), sizeof(State::shared_key)};
    RANGEFS_CHECK(
        gnutls_psk_set_client_credentials(credentials, "rangefs", &key, GNUTLS_PSK_KEY_RAW) == 0);
  } else {
    gnutls_psk_server_credentials_t credentials = nullptr;
    RANGEFS_CHECK(gnutls_psk_allocate_server_credentials(&credentials) == 0);
    state->credentials.reset(credentials, gnutls_psk_free_server_credentials);
    gnutls_psk_set_server_credentials_function(
        credentials, [](gnutls_session_t session, const char*, gnutls_datum_t* output) {
          const auto& key = static_cast<const State*>(gnutls_session_get_ptr(session))->shared_key;
          *output = {static_cast<unsigned char*>(gnutls_malloc(sizeof(key))), sizeof(key)};
          std::ranges::copy(key, output->data);
          return 0;
        });
  }
  TlsContext result;
  result.state_ = std::move(state);
  return result;
}

gnutls_session_t TlsContext::create_session() const {
  const bool is_server = state_->role == TlsRole::kServer;
  gnutls_session_t session = nullptr;
  // Without tickets, every connection is checked against the current certificates.
  RANGEFS_CHECK(gnutls_init(&session, GNUTLS_NONBLOCK | GNUTLS_NO_TICKETS |
                                          (is_server ? GNUTLS_SERVER
                                                     : GNUTLS_CLIENT | GNUTLS_FORCE_CLIENT_CERT |
                                                           GNUTLS_KEY_SHARE_TOP)) == 0);
  gnutls_session_set_ptr(session, const_cast<State*>(state_.get()));
  gnutls_handshake_set_timeout(session, 0);
  RANGEFS_CHECK(gnutls_priority_set(session, state_->priorities.get()) == 0);
  RANGEFS_CHECK(
      gnutls_credentials_set(session, state_->credentials_type, state_->credentials.get()) == 0);
  if (has_shared_secret()) return session;
  const gnutls_datum_t protocol = make_datum(state_->alpn_protocol);
  RANGEFS_CHECK(gnutls_alpn_set_protocols(session, &protocol, 1, GNUTLS_ALPN_MANDATORY) == 0);
  if (is_server) gnutls_certificate_server_set_request(session, GNUTLS_CERT_REQUIRE);
  return session;
}

TlsRole TlsContext::get_peer_role() const {
  return state_->role == TlsRole::kServer ? TlsRole::kClient : TlsRole::kServer;
}

bool TlsContext::has_shared_secret() const { return state_->credentials_type == GNUTLS_CRD_PSK; }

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
    return make_net_error(EPROTO, "TLS: alert " + format_alert(gnutls_alert_get(session_.get())));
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
