#include "support/certificates.h"

#include <stdexcept>

#include "support/child_process.h"

namespace rangefs {
namespace {

void create_certificate(const std::string& path_prefix, const std::string& common_name,
                        std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), {"openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt",
                                       "ec_paramgen_curve:P-256", "-noenc", "-days", "2", "-subj",
                                       common_name.empty() ? "/" : "/CN=" + common_name, "-keyout",
                                       path_prefix + ".key", "-out", path_prefix + ".pem"});
  const CommandResult result = run_command(arguments);
  if (result.exit_code != 0) throw std::runtime_error("openssl req failed: " + result.output);
}

}  // namespace

TestCertificateAuthority::TestCertificateAuthority() {
  create_certificate(directory_.get_path("ca"), directory_.get_path().filename(), {});
}

TlsFiles TestCertificateAuthority::issue_certificate(const std::string& common_name,
                                                     const std::string& alternative_names) {
  const std::string prefix = directory_.get_path("leaf-" + common_name);
  const std::string ca_file = directory_.get_path("ca.pem");
  create_certificate(
      prefix, common_name,
      {"-CA", ca_file, "-CAkey", directory_.get_path("ca.key"), "-addext",
       "basicConstraints=CA:FALSE", "-addext", "subjectAltName=" + alternative_names});
  return {.certificate_file = prefix + ".pem", .key_file = prefix + ".key", .ca_file = ca_file};
}

}  // namespace rangefs
