// Renewal, expiry and revocation of certificates, on a server process.

#include "support/certificates.h"

#include "access/access_fixture.h"

namespace rangefs {
namespace {

using namespace std::chrono_literals;
using client::File;
using testing::HasSubstr;

constexpr const char* kNames = TestCertificateAuthority::kLoopbackNames;

/// A client that tells why it cannot reconnect.
struct ObservedClient {
  [[nodiscard]] bool wait_for_error(const std::string& text) {
    return wait_until([&] {
      const std::lock_guard lock{mutex};
      return errors.find(text) != std::string::npos;
    });
  }

  std::mutex mutex;
  std::string errors;
  std::unique_ptr<client::Client> client;
};

class CertificatesTest : public AccessFixture {
 protected:
  CertificatesTest() {
    write_text_file(authorities_path_, read_text_file(authority_.get_certificate_file()));
    apply_tls_settings();
  }

  void apply_tls_settings(const std::string& rule_keys = "certificate = '*'") {
    apply_settings(
        fmt::format("require_tls = true\ntls_certificate = '{}'\ntls_key = '{}'\ntls_ca = "
                    "'{}'\ntls_crl = '{}'\n"
                    "[[client]]\n{}",
                    server_files_.certificate_file, server_files_.key_file, authorities_path_,
                    authority_.write_revocation_list(), rule_keys));
  }
  client::ClientOptions make_options(const TlsFiles& files) {
    return {.tls = {{authority_.get_certificate_file(), files.certificate_file, files.key_file}}};
  }
  std::string get_connect_error(const TlsFiles& files) {
    const auto client = connect_client(make_options(files));
    return client ? "" : client::format_error(client.error());
  }
  std::unique_ptr<ObservedClient> connect_observed_client(const TlsFiles& files) {
    auto observed = std::make_unique<ObservedClient>();
    client::ClientOptions options = make_options(files);
    options.on_event = [self = observed.get()](const client::Event& event) {
      const std::lock_guard lock{self->mutex};
      self->errors += event.detail;
    };
    observed->client = connect_client(options).value();
    return observed;
  }
  void expect_lock_held(const File& file) {
    EXPECT_TRUE(write_byte(file));
    EXPECT_EQ(get_errno(root_->open("ledger").value().lock(kTryLock)), EAGAIN);
  }
  static File lock_ledger(client::Client& client) {
    File file = client.open("ledger", kCreate).value();
    EXPECT_TRUE(file.lock(kTryLock));
    return file;
  }

  TestCertificateAuthority authority_;
  const TlsFiles server_files_ = authority_.issue_certificate("server");
  const std::string authorities_path_ = directory_.get_path("authorities.pem");
};

TEST_F(CertificatesTest, RuleBindsACertificateToItsUser) {
  create_file("payroll", {.mode = 0600, .uid = 1001});
  apply_tls_settings(
      "certificate = 'CN=laptop'\nusers = 1000\ngroups = 500\n"
      "[[client]]\ncertificate = 'CN=accounts'\nmap_to_user = 1001");
  const auto laptop = connect_client(make_options(authority_.issue_certificate("laptop"))).value();
  EXPECT_EQ(get_errno(laptop->open("payroll", {.caller = {{1001}}})), EACCES);
  EXPECT_TRUE(wait_for_audit_event({{"certificate", "CN=laptop"}, {"path", "/payroll"}}));
  EXPECT_TRUE(connect_client(make_options(authority_.issue_certificate("accounts")))
                  .value()
                  ->open("payroll"));
  EXPECT_THAT(get_connect_error(authority_.issue_certificate("guest")), HasSubstr("denied"));
}

TEST_F(CertificatesTest, RevocationClosesOnlyThatConnectionAndRenewalKeepsTheLocks) {
  const TlsFiles files = authority_.issue_certificate("laptop");
  const auto laptop = connect_observed_client(files);
  const auto desktop = connect_observed_client(authority_.issue_certificate("desktop"));
  const File file = lock_ledger(*laptop->client);
  authority_.revoke_certificate(files.certificate_file);
  apply_tls_settings();
  EXPECT_TRUE(laptop->wait_for_error("certificate revoked"));
  EXPECT_EQ(get_errno(laptop->client->open("other", {.timeout = 100ms})), ETIMEDOUT);
  EXPECT_TRUE(
      wait_for_audit_event({{"certificate", "CN=laptop"}, {"reason", "TLS: certificate revoked"}}));
  EXPECT_TRUE(desktop->client->open("other", kCreate));
  EXPECT_EQ(desktop->client->get_statistics().reconnect_count, 0);

  authority_.issue_certificate("laptop");
  expect_lock_held(file);
}

TEST_F(CertificatesTest, DerListAfterAPemListFailsTheReload) {
  const std::string list_path = authority_.write_revocation_list();
  const std::string der_path = directory_.get_path("list.der");
  run_command({"openssl", "crl", "-in", list_path, "-outform", "DER", "-out", der_path});
  write_text_file(list_path, read_text_file(list_path) + read_text_file(der_path));
  const AdminResult result = call_command("reload");
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error(), HasSubstr("convert that to PEM"));
}

TEST_F(CertificatesTest, ExpiryClosesAnOpenConnectionAndRenewalKeepsTheLocks) {
  const auto laptop =
      connect_observed_client(authority_.issue_certificate("laptop", kNames, {.lifetime = 5s}));
  const File file = lock_ledger(*laptop->client);
  EXPECT_THAT(call_command("health").value()["warnings"].dump(), HasSubstr("CN=laptop"));
  EXPECT_TRUE(laptop->wait_for_error("certificate expired"));
  authority_.issue_certificate("laptop");
  expect_lock_held(file);
}

TEST_F(CertificatesTest, HealthFollowsTheServersCertificate) {
  const auto desktop = connect_observed_client(authority_.issue_certificate("desktop"));
  const File file = lock_ledger(*desktop->client);
  EXPECT_EQ(call_command("health").value()["warnings"], AdminJson::array());

  authority_.issue_certificate("server", kNames, {.lifetime = 240h});
  apply_tls_settings();
  AdminJson health = call_command("health").value();
  EXPECT_EQ(health["ok"], true);
  EXPECT_THAT(health["warnings"].dump(), HasSubstr("CN=server expires at"));
  EXPECT_THAT(call_command("metrics").value()["text"].get<std::string>(),
              testing::ContainsRegex(R"(remaining_seconds\{kind="server"\} 86[34][0-9]{3})"));

  authority_.issue_certificate("server", kNames, {.lifetime = -1h});
  apply_tls_settings();
  health = call_command("health").value();
  EXPECT_EQ(health["ok"], false);
  EXPECT_THAT(health["problems"].dump(), HasSubstr("CN=server expired at"));
  EXPECT_THAT(get_connect_error(authority_.issue_certificate("laptop")), HasSubstr("expired"));
  expect_lock_held(file);
}

TEST_F(CertificatesTest, DamagedFileChangesNothing) {
  const TlsFiles files = authority_.issue_certificate("desktop");
  for (const std::string& path : {server_files_.certificate_file, server_files_.key_file,
                                  authorities_path_, authority_.write_revocation_list()}) {
    const std::string content = read_text_file(path);
    for (const size_t size : {size_t{0}, content.size() / 2}) {
      write_text_file(path, content.substr(0, size));
      EXPECT_THAT(call_command("reload").error(), HasSubstr(path));
    }
    EXPECT_EQ(get_connect_error(files), "");
    write_text_file(path, content);
  }
}

TEST_F(CertificatesTest, RemovedOrRevokedIntermediateIsRefusedThoughTheClientSendsIt) {
  TestCertificateAuthority intermediate{&authority_};
  const TlsFiles files = intermediate.issue_certificate("laptop");
  const std::string intermediate_text = read_text_file(intermediate.get_certificate_file());
  const std::string root_text = read_text_file(authorities_path_);
  write_text_file(files.certificate_file,
                  read_text_file(files.certificate_file) + intermediate_text);
  for (const bool is_revoked : {false, true}) {
    write_text_file(authorities_path_, root_text + intermediate_text);
    apply_tls_settings();
    const auto laptop = connect_observed_client(files);
    if (is_revoked) {
      authority_.revoke_certificate(intermediate.get_certificate_file());
    } else {
      write_text_file(authorities_path_, root_text);
    }
    apply_tls_settings();
    EXPECT_TRUE(laptop->wait_for_error("unknown ca"));
  }
}

TEST_F(CertificatesTest, AcceptsTheKeyUsagesOfRfc9289ForTheirOwnSide) {
  const auto issue_with_usage = [&](const char* name, const char* usage) {
    return authority_.issue_certificate(name, kNames, {.extended_key_usage = usage});
  };
  issue_with_usage("server", "1.3.6.1.5.5.7.3.34");
  apply_tls_settings();
  for (const char* usage : {"1.3.6.1.5.5.7.3.33", "clientAuth"}) {
    EXPECT_EQ(get_connect_error(issue_with_usage("desktop", usage)), "");
  }
  for (const char* usage : {"1.3.6.1.5.5.7.3.34", "serverAuth", "emailProtection"}) {
    EXPECT_THAT(get_connect_error(issue_with_usage("desktop", usage)),
                HasSubstr("unsupported certificate"));
  }
  issue_with_usage("server", "1.3.6.1.5.5.7.3.33");
  apply_tls_settings();
  EXPECT_THAT(get_connect_error(authority_.issue_certificate("desktop")), HasSubstr("purpose"));
}

}  // namespace
}  // namespace rangefs
