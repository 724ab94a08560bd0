// TlsSession against OpenSSL, which versions up to 0.2.0 use.

#include <gmock/gmock.h>
#include <openssl/ssl.h>

#include "net/tls.h"
#include "support/certificates.h"
#include "support/child_process.h"

namespace rangefs {
namespace {

using testing::HasSubstr;

/// Accepts any certificate.
class OpenSslPeer {
 public:
  explicit OpenSslPeer(TlsRole role) {
    SSL_set_bio(get_ssl(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    SSL_set_security_level(get_ssl(), 0);
    SSL_set_verify(get_ssl(), SSL_VERIFY_PEER, [](int, X509_STORE_CTX*) { return 1; });
    (role == TlsRole::kServer ? SSL_set_accept_state : SSL_set_connect_state)(get_ssl());
  }

  [[nodiscard]] SSL* get_ssl() const { return ssl_.get(); }
  void use_certificate(const TlsFiles& files) const {
    ASSERT_EQ(SSL_use_certificate_chain_file(get_ssl(), files.certificate_file.c_str()), 1);
    ASSERT_EQ(SSL_use_PrivateKey_file(get_ssl(), files.key_file.c_str(), SSL_FILETYPE_PEM), 1);
  }
  /// The secret is "secret".
  void use_shared_secret() const {
    static constexpr auto copy_key = [](SSL*, const char*, unsigned char* key, unsigned) {
      SHA256(reinterpret_cast<const unsigned char*>("secret"), 6, key);
      return unsigned{SHA256_DIGEST_LENGTH};
    };
    SSL_set_verify(get_ssl(), SSL_VERIFY_NONE, nullptr);
    SSL_set_ciphersuites(get_ssl(), "TLS_AES_128_GCM_SHA256");
    SSL_set_psk_server_callback(get_ssl(), copy_key);
    SSL_set_psk_client_callback(get_ssl(), [](SSL* ssl, const char*, char* identity, unsigned size,
                                              unsigned char* key, unsigned) {
      return copy_key(ssl, std::strncpy(identity, "rangefs", size), key, 0);
    });
  }

  /// Returns the plaintext.
  [[nodiscard]] std::string decrypt(std::string_view ciphertext) const {
    BIO_write(SSL_get_rbio(get_ssl()), ciphertext.data(), static_cast<int>(ciphertext.size()));
    return read_bytes(SSL_read, get_ssl());
  }
  void encrypt(std::string_view plaintext) const {
    ASSERT_GT(SSL_write(get_ssl(), plaintext.data(), static_cast<int>(plaintext.size())), 0);
  }
  [[nodiscard]] std::string take_ciphertext() const {
    return read_bytes(BIO_read, SSL_get_wbio(get_ssl()));
  }

 private:
  static std::string read_bytes(auto read, auto* source) {
    std::string bytes(16384, '\0');
    bytes.resize(std::max(read(source, bytes.data(), static_cast<int>(bytes.size())), 0));
    return bytes;
  }

  std::shared_ptr<SSL_CTX> context_{SSL_CTX_new(TLS_method()), SSL_CTX_free};
  std::shared_ptr<SSL> ssl_{SSL_new(context_.get()), SSL_free};
};

/// The parameter is the role of the session.
class TlsSessionTest : public testing::TestWithParam<TlsRole> {
 protected:
  /// Returns the session's error message, or "established".
  std::string run_handshake(const TlsContext& context,
                            const std::string& server_name = "localhost") {
    TlsSession& session =
        session_.emplace(context, GetParam() == TlsRole::kClient ? server_name : "");
    std::string output;
    std::string plaintext;
    for (int flight = 0; flight < 4; ++flight) {
      EXPECT_EQ(peer_.decrypt(std::exchange(output, {})), "");
      const auto result = session.decrypt(peer_.take_ciphertext(), plaintext, output);
      if (result) continue;
      EXPECT_FALSE(session.is_established());
      return result.error().message;
    }
    return session.is_established() ? "established" : "incomplete";
  }
  static TlsContext create_context(const TlsFiles& files) {
    return TlsContext::create(GetParam(), files).value();
  }
  [[nodiscard]] TlsFiles create_self_signed_certificate(const std::string& key_type) const {
    const std::string path = directory_.get_path("certificate.pem");
    const std::string key_path = directory_.get_path("key.pem");
    EXPECT_EQ(run_command({"openssl", "req", "-x509", "-noenc", "-subj", "/CN=localhost", "-newkey",
                           key_type, "-out", path, "-keyout", key_path})
                  .exit_code,
              0);
    return {path, key_path, path};
  }

  std::string decrypt(std::string_view ciphertext) {
    std::string plaintext;
    EXPECT_TRUE(session_.value().decrypt(ciphertext, plaintext, output_));
    return plaintext;
  }
  void expect_round_trip() {
    peer_.encrypt("request");
    EXPECT_EQ(decrypt(peer_.take_ciphertext()), "request");
    ASSERT_TRUE(session_.value().encrypt("reply", output_));
    EXPECT_EQ(peer_.decrypt(std::exchange(output_, {})), "reply");
  }

  TemporaryDirectory directory_;
  TestCertificateAuthority authority_;
  TlsContext context_ = create_context(authority_.issue_certificate("session"));
  OpenSslPeer peer_{GetParam() == TlsRole::kServer ? TlsRole::kClient : TlsRole::kServer};
  std::optional<TlsSession> session_;
  std::string output_;
};
INSTANTIATE_TEST_SUITE_P(Roles, TlsSessionTest, testing::Values(TlsRole::kClient, TlsRole::kServer),
                         [](const auto& test) { return test.index == 0 ? "Client" : "Server"; });

TEST_P(TlsSessionTest, DecryptsRecordsThatAreSplitAtAnyByte) {
  peer_.use_certificate(authority_.issue_certificate("peer"));
  ASSERT_EQ(run_handshake(context_), "established");
  EXPECT_EQ(session_.value().get_peer_certificate().get_identity(), "CN=peer");
  std::string ciphertext;
  for (size_t offset = 0; offset <= ciphertext.size(); ++offset) {
    peer_.encrypt("first");
    peer_.encrypt("second");
    ciphertext = peer_.take_ciphertext();
    const std::string prefix = decrypt(ciphertext.substr(0, offset));
    ASSERT_EQ(prefix + decrypt(ciphertext.substr(offset)), "firstsecond") << "offset=" << offset;
  }
}

TEST_P(TlsSessionTest, DeliversTheDataThatFollowsAKeyUpdate) {
  peer_.use_certificate(authority_.issue_certificate("peer"));
  ASSERT_EQ(run_handshake(context_), "established");
  ASSERT_EQ(SSL_key_update(peer_.get_ssl(), SSL_KEY_UPDATE_REQUESTED), 1);
  expect_round_trip();
  expect_round_trip();
}

TEST_P(TlsSessionTest, UsesRsaKeys) {
  const TlsFiles files = create_self_signed_certificate("rsa:2048");
  peer_.use_certificate(files);
  ASSERT_EQ(run_handshake(create_context(files)), "established");
  expect_round_trip();
}

TEST_P(TlsSessionTest, LoadsUncommonEncodingsOfItsKeyAndCertificate) {
  const TlsFiles files = authority_.issue_certificate("session");
  const auto convert_file = [&](const char* command, const std::string& path, const char* option) {
    std::string output_path = directory_.get_path(option);
    EXPECT_EQ(run_command({"openssl", command, "-in", path, option, "-out", output_path}).exit_code,
              0);
    return output_path;
  };
  for (const char* option : {"-no_public", "-conv_form=compressed"}) {
    const std::string key_file = convert_file("ec", files.key_file, option);
    EXPECT_TRUE(TlsContext::create(GetParam(), {files.certificate_file, key_file, files.ca_file}))
        << option;
  }
  const std::string trusted_file = convert_file("x509", files.certificate_file, "-trustout");
  EXPECT_TRUE(TlsContext::create(GetParam(), {trusted_file, files.key_file, files.ca_file}));
}

TEST_P(TlsSessionTest, RejectsAWeakKey) {
  const TlsFiles files = create_self_signed_certificate("rsa:1024");
  peer_.use_certificate(files);
  EXPECT_THAT(run_handshake(create_context(files)), HasSubstr("key too weak"));
}

TEST_P(TlsSessionTest, RejectsAPeerOfAnotherAuthority) {
  peer_.use_certificate(create_self_signed_certificate("ed25519"));
  EXPECT_THAT(run_handshake(context_), HasSubstr("certificate verify failed"));
}

TEST_P(TlsSessionTest, RejectsAPeerWithoutACertificate) {
  EXPECT_THAT(run_handshake(context_), HasSubstr("TLS: "));
}

TEST_P(TlsSessionTest, RejectsAnOlderProtocolVersion) {
  peer_.use_certificate(authority_.issue_certificate("peer"));
  SSL_set_max_proto_version(peer_.get_ssl(), TLS1_2_VERSION);
  EXPECT_THAT(run_handshake(context_), HasSubstr("TLS: "));
}

TEST_P(TlsSessionTest, OnlyAClientRejectsAWildcardName) {
  peer_.use_certificate(authority_.issue_certificate("peer", "DNS:*.ledger.example"));
  EXPECT_THAT(run_handshake(context_, "files.ledger.example"),
              HasSubstr(GetParam() == TlsRole::kClient ? "hostname mismatch" : "established"));
}

TEST_P(TlsSessionTest, AcceptsAPeerWithTheSharedSecret) {
  peer_.use_shared_secret();
  ASSERT_EQ(run_handshake(TlsContext::create_with_shared_secret(GetParam(), "secret")),
            "established");
  expect_round_trip();
}

TEST_P(TlsSessionTest, RejectsAPeerWithAnotherSecret) {
  peer_.use_shared_secret();
  EXPECT_THAT(run_handshake(TlsContext::create_with_shared_secret(GetParam(), "other")),
              HasSubstr("TLS: "));
}

TEST_P(TlsSessionTest, RejectsACertificateInsteadOfTheSharedSecret) {
  peer_.use_certificate(authority_.issue_certificate("peer"));
  EXPECT_THAT(run_handshake(TlsContext::create_with_shared_secret(GetParam(), "secret")),
              HasSubstr("TLS: "));
}

}  // namespace
}  // namespace rangefs
