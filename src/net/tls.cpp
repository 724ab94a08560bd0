#include "net/tls.h"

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
  std::string own_identity;
  Expiry own_expiry;
};

namespace {

/// TLS 1.3 with `restrictions`. Null if the system's GnuTLS configuration disables all of that.
std::shared_ptr<gnutls_priority_st> create_priorities(const std::string& restrictions = {}) {
  const std::string text =
      "NORMAL:-VERS-ALL:+VERS-TLS1.3:-GROUP-ALL:+GROUP-X25519:"
      "+GROUP-SECP256R1:+GROUP-SECP384R1:+GROUP-SECP521R1:+GROUP-X448" +
      restrictions;
  gnutls_priority_t priorities = nullptr;
  if (gnutls_priority_init(&priorities, text.c_str(), nullptr) != 0) return nullptr;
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
  PemObjects revocations;
  if (!files.crl_file.empty()) {
    revocations = load_objects("revocation list", files.crl_file);
    const auto& lists = revocations.revocation_lists;
    if (lists.empty()) throw LoadError("revocation list", files.crl_file, "it has no PEM X509 CRL");
    objects.revocation_lists.insert(objects.revocation_lists.end(), lists.begin(), lists.end());
    PemObjects all_objects = objects;
    std::ranges::copy(revocations.certificates, std::back_inserter(all_objects.certificates));
    if (const auto result = all_objects.check_chain_completeness(); !result) {
      throw LoadError("revocation list", files.crl_file, result.error().message);
    }
  }
  auto trust = TrustStore::create(std::move(objects), revocations.certificates);
  if (trust) return std::move(*trust);
  throw LoadError("revocation list", files.crl_file.empty() ? files.ca_file : files.crl_file,
                  trust.error().message);
}

/// Returns the chain.
std::vector<Certificate> load_own_certificate(gnutls_certificate_credentials_t credentials,
                                              const TlsFiles& files) {
  auto chain = load_certificates("certificate", files.certificate_file).certificates;
  // GnuTLS parses fewer encodings than OpenSSL.
  std::string chain_text;
  for (const Certificate& certificate : chain) chain_text += certificate.encode_pem();
  const auto key_text = normalize_private_key(load_text("private key", files.key_file));
  if (!key_text) throw LoadError("private key", files.key_file, key_text.error().message);
  const gnutls_datum_t chain_datum = make_datum(chain_text);
  const gnutls_datum_t key_datum = make_datum(*key_text);
  if (const int code = gnutls_certificate_set_x509_key_mem(credentials, &chain_datum, &key_datum,
                                                           GNUTLS_X509_FMT_PEM);
      code < 0) {
    throw LoadError("private key", files.key_file, gnutls_strerror(code));
  }
  return chain;
}

}  // namespace

NetResult<TlsContext> TlsContext::create(TlsRole role, const TlsFiles& files,
                                         std::string_view alpn_protocol) {
  auto state = std::make_shared<State>();
  state->role = role;
  state->alpn_protocol = alpn_protocol;
  state->priorities = create_priorities();
  if (!state->priorities)
    return make_net_error(EINVAL, "the GnuTLS configuration disables TLS 1.3");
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
    const std::vector<Certificate> chain = load_own_certificate(credentials, files);
    const Certificate& first = *std::ranges::min_element(chain, {}, &Certificate::get_expiry);
    state->own_expiry = {Expiry::Kind::kOwnCertificate, first.get_identity(), first.get_expiry()};
    state->own_identity = chain.front().get_identity();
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

bool TlsContext::has_same_files(const TlsContext& other) const {
  return state_->file_contents == other.state_->file_contents;
}

const std::string& TlsContext::get_own_identity() const { return state_->own_identity; }

const TrustStore& TlsContext::get_trust_store() const { return state_->trust; }

const Expiry& TlsContext::get_own_expiry() const { return state_->own_expiry; }

TlsContext TlsContext::create_with_shared_secret(TlsRole role, std::string_view secret) {
  auto state = std::make_shared<State>();
  state->role = role;
  state->priorities = create_priorities(":-CIPHER-ALL:+AES-128-GCM:-KX-ALL:+ECDHE-PSK");
  RANGEFS_CHECK(state->priorities && "the GnuTLS configuration must allow TLS 1.3 and AES-128-GCM");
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

}  // namespace rangefs
