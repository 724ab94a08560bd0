#include "net/tls.h"

#include <openssl/err.h>
#include <openssl/sha.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <sstream>

#include "base/check.h"

#include "base/experiment.h"

namespace rangefs {

struct TlsContext::State {
  std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> context{nullptr, SSL_CTX_free};
  TlsRole role = TlsRole::kClient;
  std::basic_string<unsigned char> alpn_list;
  std::array<unsigned char, SHA256_DIGEST_LENGTH> shared_key{};
  TlsFiles files;  ///< Absolute paths, because the process may change its directory.
  std::string file_contents;
  TrustStore trust;
  Expiry own_expiry;
};

namespace {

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

PemObjects load_objects(std::string_view description, const std::string& path) {
  const auto text = read_file(path);
  if (!text) throw LoadError(description, path, std::generic_category().message(errno));
  auto objects = PemObjects::parse(*text);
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
Expiry load_own_certificate(SSL_CTX* context, const TlsFiles& files) {
  const auto chain = load_certificates("certificate", files.certificate_file).certificates;
  for (const Certificate& certificate : chain) {
    if ((&certificate == &chain.front()
             ? SSL_CTX_use_certificate(context, certificate.get())
             : SSL_CTX_add1_chain_cert(context, certificate.get())) != 1) {
      throw LoadError("certificate", files.certificate_file, take_openssl_error());
    }
  }
  if (SSL_CTX_use_PrivateKey_file(context, files.key_file.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(context) != 1) {
    throw LoadError("private key", files.key_file, take_openssl_error());
  }
  const Certificate& first = *std::ranges::min_element(chain, {}, &Certificate::get_expiry);
  return {Expiry::Kind::kOwnCertificate, first.get_identity(), first.get_expiry()};
}

int select_alpn_protocol(SSL*, const unsigned char** selected, unsigned char* selected_length,
                         const unsigned char* offered, unsigned offered_length, void* argument) {
  const auto& supported = *static_cast<const std::basic_string<unsigned char>*>(argument);
  return SSL_select_next_proto(const_cast<unsigned char**>(selected), selected_length,
                               supported.data(), supported.size(), offered,
                               offered_length) == OPENSSL_NPN_NEGOTIATED
             ? SSL_TLSEXT_ERR_OK
             : SSL_TLSEXT_ERR_ALERT_FATAL;
}

/// A BIO that reads from and appends to the caller's buffers, so that an idle session holds none.
template <typename Buffers>
const BIO_METHOD* get_buffer_method() {
  static const BIO_METHOD* const shared_method = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "buffers");
    BIO_meth_set_write(method, [](BIO* bio, const char* data, int size) {
      static_cast<Buffers*>(BIO_get_data(bio))->output->append(data, size);
      return size;
    });
    BIO_meth_set_read(method, [](BIO* bio, char* data, int size) {
      std::string_view& input = static_cast<Buffers*>(BIO_get_data(bio))->input;
      BIO_clear_retry_flags(bio);
      if (input.empty()) {
        BIO_set_retry_read(bio);
        return -1;
      }
      const size_t byte_count = input.copy(data, size);
      input.remove_prefix(byte_count);
      return static_cast<int>(byte_count);
    });
    BIO_meth_set_ctrl(
        method, [](BIO*, int command, long, void*) -> long { return command == BIO_CTRL_FLUSH; });
    return method;
  }();
  return shared_method;
}

}  // namespace

NetResult<TlsContext> TlsContext::create(TlsRole role, const TlsFiles& files,
                                         std::string_view alpn_protocol) {
  auto state = std::make_shared<State>();
  state->role = role;
  state->alpn_list.push_back(alpn_protocol.size());
  state->alpn_list.append(alpn_protocol.begin(), alpn_protocol.end());
  state->context.reset(SSL_CTX_new(TLS_method()));
  SSL_CTX* context = state->context.get();
  RANGEFS_CHECK(context != nullptr);

  SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION);
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  // Without resumption, every connection is checked against the current certificates.
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  // An encrypted key fails to load instead of prompting on the terminal.
  SSL_CTX_set_default_passwd_cb(context, [](char*, int, int, void*) { return -1; });
  state->files = files;
  for (auto* path : {&state->files.certificate_file, &state->files.key_file, &state->files.ca_file,
                     &state->files.crl_file}) {
    if (std::error_code error; !path->empty()) *path = std::filesystem::absolute(*path, error);
  }
  // Read first, so that `reload_files` notices a change during the loading.
  state->file_contents = concatenate_files(files);
  try {
    state->own_expiry = load_own_certificate(context, files);
    state->trust = load_trust_store(files);
  } catch (const LoadError& error) {
    return make_net_error(EINVAL, error.what());
  }
  SSL_CTX_set1_cert_store(context, state->trust.get());
  SSL_CTX_set_cert_verify_callback(
      context,
      [](X509_STORE_CTX* verification, void* argument) -> int {
        const auto& self = *static_cast<const State*>(argument);
        return self.trust.verify_peer(
            verification, self.role == TlsRole::kServer ? TlsRole::kClient : TlsRole::kServer);
      },
      state.get());
  if (role == TlsRole::kServer) {
    SSL_CTX_set_alpn_select_cb(context, select_alpn_protocol, &state->alpn_list);
  } else {
    SSL_CTX_set_alpn_protos(context, state->alpn_list.data(), state->alpn_list.size());
  }
  TlsContext result;
  result.state_ = std::move(state);
  return result;
}

NetResult<TlsContext> TlsContext::reload_files() const {
  if (concatenate_files(state_->files) == state_->file_contents) return *this;
  const std::string protocol{state_->alpn_list.begin() + 1, state_->alpn_list.end()};
  return create(state_->role, state_->files, protocol);
}

const TrustStore& TlsContext::get_trust_store() const { return state_->trust; }

const Expiry& TlsContext::get_own_expiry() const { return state_->own_expiry; }

TlsContext TlsContext::create_with_shared_secret(TlsRole role, std::string_view secret) {
  auto state = std::make_shared<State>();
  state->role = role;
  SHA256(reinterpret_cast<const unsigned char*>(secret.data()), secret.size(),
         state->shared_key.data());
  state->context.reset(SSL_CTX_new(TLS_method()));
  SSL_CTX* context = state->context.get();
  RANGEFS_CHECK(context != nullptr);
  SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION);
  SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256");
  SSL_CTX_set_num_tickets(context, 0);
  // A server has no certificate, and a client trusts no authority, so only the key can succeed.
  if (role == TlsRole::kClient) SSL_CTX_set_verify(context, SSL_VERIFY_PEER, nullptr);
  SSL_CTX_set_app_data(context, state.get());
  static constexpr auto copy_key = [](SSL* ssl, const char*, unsigned char* output, unsigned) {
    const auto& key = static_cast<State*>(SSL_CTX_get_app_data(SSL_get_SSL_CTX(ssl)))->shared_key;
    std::memcpy(output, key.data(), key.size());
    return static_cast<unsigned>(key.size());
  };
  SSL_CTX_set_psk_server_callback(context, copy_key);
  SSL_CTX_set_psk_client_callback(
      context, [](SSL* ssl, const char*, char* identity, unsigned max_identity_length,
                  unsigned char* output, unsigned max_key_length) {
        std::strncpy(identity, "rangefs", max_identity_length);
        return copy_key(ssl, identity, output, max_key_length);
      });
  TlsContext result;
  result.state_ = std::move(state);
  return result;
}

void TlsSession::SslDeleter::operator()(ssl_st* ssl) const { SSL_free(ssl); }

TlsSession::TlsSession(const TlsContext& context, const std::string& server_name)
    : context_(context),
      buffers_(std::make_unique<Buffers>()),
      ssl_(SSL_new(context.state_->context.get())) {
  BIO* bio = BIO_new(get_buffer_method<Buffers>());
  RANGEFS_CHECK(ssl_ != nullptr && bio != nullptr);
  BIO_set_data(bio, buffers_.get());
  BIO_set_init(bio, 1);
  if (is_switch_on(7)) SSL_clear_mode(ssl_.get(), SSL_MODE_RELEASE_BUFFERS);
  SSL_set_bio(ssl_.get(), bio, bio);
  if (context.state_->role == TlsRole::kServer) {
    SSL_set_accept_state(ssl_.get());
    return;
  }
  SSL_set_connect_state(ssl_.get());
  // RFC 9289 section 5.2.1 forbids wildcard names.
  SSL_set_hostflags(ssl_.get(), X509_CHECK_FLAG_NO_WILDCARDS);
  if (!server_name.empty()) RANGEFS_CHECK(SSL_set1_host(ssl_.get(), server_name.c_str()) == 1);
}

NetResult<void> TlsSession::decrypt(std::string_view ciphertext, std::string& plaintext_output,
                                    std::string& ciphertext_output) {
  *buffers_ = {ciphertext, &ciphertext_output};
  std::array<char, SSL3_RT_MAX_PLAIN_LENGTH> record;
  do {
    const int byte_count = SSL_read(ssl_.get(), record.data(), record.size());
    if (byte_count <= 0) {
      // SSL_get_error would require an empty error queue before every call.
      if (SSL_want_read(ssl_.get()) && BIO_should_retry(SSL_get_rbio(ssl_.get()))) return {};
      return make_session_error();
    }
    plaintext_output.append(record.data(), byte_count);
  } while (!buffers_->input.empty());
  return {};
}

NetResult<void> TlsSession::encrypt(std::string_view plaintext, std::string& ciphertext_output) {
  *buffers_ = {{}, &ciphertext_output};
  size_t byte_count = 0;
  if (plaintext.empty() ||
      SSL_write_ex(ssl_.get(), plaintext.data(), plaintext.size(), &byte_count) == 1) {
    return {};
  }
  return make_session_error();
}

bool TlsSession::is_established() const { return SSL_is_init_finished(ssl_.get()) == 1; }

Certificate TlsSession::get_peer_certificate() const {
  return Certificate{SSL_get0_peer_certificate(ssl_.get())};
}

tl::unexpected<NetError> TlsSession::make_session_error() const {
  if (ERR_peek_error() == 0) return make_net_error(ECONNRESET, "connection closed by the peer");
  std::string message = "TLS: " + take_openssl_error();
  if (const long result = SSL_get_verify_result(ssl_.get()); result != X509_V_OK) {
    message += fmt::format(" ({})", X509_verify_cert_error_string(result));
  }
  return make_net_error(EPROTO, std::move(message));
}

}  // namespace rangefs
