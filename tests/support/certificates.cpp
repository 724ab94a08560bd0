#include "support/certificates.h"

#include <fmt/chrono.h>

#include <stdexcept>

#include "support/child_process.h"

namespace rangefs {
namespace {

void run_openssl(std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), "openssl");
  const CommandResult result = run_command(arguments);
  if (result.exit_code != 0) throw std::runtime_error("openssl failed: " + result.output);
}

std::string format_time(CalendarTime time) {
  return fmt::format("{:%Y%m%d%H%M%S}Z", fmt::gmtime(time.time_since_epoch().count()));
}

}  // namespace

TestCertificateAuthority::TestCertificateAuthority(TestCertificateAuthority* issuer) {
  write_text_file(directory_.get_path("index"), "");
  write_text_file(
      directory_.get_path("ca.conf"),
      fmt::format("[ca]\ndefault_ca=main\n[main]\ndatabase={0}/index\nnew_certs_dir={0}\n"
                  "certificate={0}/ca.pem\nprivate_key={0}/ca.key\nrand_serial=yes\n"
                  "default_md=sha256\ndefault_crl_days=30\nunique_subject=no\n"
                  "copy_extensions=copy\npolicy=names\n[names]\ncommonName=optional\n",
                  directory_.get_path().native()));
  (issuer != nullptr ? issuer : this)
      ->sign_new_key(directory_.get_path("ca"), directory_.get_path().filename(),
                     {"basicConstraints=critical,CA:TRUE"}, std::chrono::days{3650},
                     issuer == nullptr);
}

void TestCertificateAuthority::run_ca_command(std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), {"ca", "-batch", "-config", directory_.get_path("ca.conf")});
  run_openssl(std::move(arguments));
}

void TestCertificateAuthority::sign_new_key(const std::string& path_prefix,
                                            const std::string& common_name,
                                            const std::vector<std::string>& extensions,
                                            std::chrono::seconds lifetime, bool is_self_signed) {
  std::vector<std::string> arguments{"req",
                                     "-new",
                                     "-newkey",
                                     "ec",
                                     "-pkeyopt",
                                     "ec_paramgen_curve:P-256",
                                     "-noenc",
                                     "-subj",
                                     common_name.empty() ? "/" : "/CN=" + common_name,
                                     "-keyout",
                                     path_prefix + ".key",
                                     "-out",
                                     path_prefix + ".csr"};
  for (const std::string& extension : extensions)
    arguments.insert(arguments.end(), {"-addext", extension});
  run_openssl(arguments);
  const CalendarTime now = get_calendar_time();
  arguments = {"-notext",
               "-in",
               path_prefix + ".csr",
               "-out",
               path_prefix + ".pem",
               "-startdate",
               format_time(now - std::chrono::days{1}),
               "-enddate",
               format_time(now + lifetime)};
  if (is_self_signed) arguments.emplace_back("-selfsign");
  run_ca_command(arguments);
}

TlsFiles TestCertificateAuthority::issue_certificate(const std::string& common_name,
                                                     const std::string& alternative_names,
                                                     const CertificateOptions& options) {
  const std::string prefix = directory_.get_path("leaf-" + common_name);
  std::vector<std::string> extensions{"basicConstraints=CA:FALSE",
                                      "subjectAltName=" + alternative_names};
  if (!options.extended_key_usage.empty()) {
    extensions.push_back("extendedKeyUsage=" + options.extended_key_usage);
  }
  sign_new_key(prefix, common_name, extensions, options.lifetime);
  return {.certificate_file = prefix + ".pem",
          .key_file = prefix + ".key",
          .ca_file = get_certificate_file()};
}

void TestCertificateAuthority::revoke_certificate(const std::string& certificate_file) {
  run_ca_command({"-revoke", certificate_file});
}

std::string TestCertificateAuthority::write_revocation_list() {
  run_ca_command({"-gencrl", "-out", directory_.get_path("crl.pem")});
  return directory_.get_path("crl.pem");
}

}  // namespace rangefs
