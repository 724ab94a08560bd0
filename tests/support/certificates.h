#pragma once

#include <chrono>
#include <string>
#include <vector>

#include "net/tls.h"
#include "support/files.h"

namespace rangefs {

struct CertificateOptions {
  std::chrono::seconds lifetime = std::chrono::days{365};
  std::string extended_key_usage;  ///< Empty omits the extension.
};

/// A certificate authority in a temporary directory. Runs the openssl program.
class TestCertificateAuthority {
 public:
  /// An intermediate if there is an `issuer`.
  explicit TestCertificateAuthority(TestCertificateAuthority* issuer = nullptr);

  /// A certificate with the subject CN=`common_name`, for clients and servers. Replaces the files
  /// of an earlier one with that name.
  TlsFiles issue_certificate(const std::string& common_name,
                             const std::string& alternative_names = kLoopbackNames,
                             const CertificateOptions& options = {});
  void revoke_certificate(const std::string& certificate_file);
  /// Returns the path of the list, which is the same each time.
  std::string write_revocation_list();
  [[nodiscard]] std::string get_certificate_file() const { return directory_.get_path("ca.pem"); }

  static constexpr const char* kLoopbackNames = "IP:127.0.0.1,DNS:localhost";

 private:
  void run_ca_command(std::vector<std::string> arguments);
  /// Writes `path_prefix`.key and `path_prefix`.pem.
  void sign_new_key(const std::string& path_prefix, const std::string& common_name,
                    const std::vector<std::string>& extensions, std::chrono::seconds lifetime,
                    bool is_self_signed = false);

  TemporaryDirectory directory_;
};

}  // namespace rangefs
