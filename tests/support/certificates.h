#pragma once

#include <string>

#include "net/tls.h"
#include "support/files.h"

namespace rangefs {

/// A certificate authority in a temporary directory. Runs the openssl program.
class TestCertificateAuthority {
 public:
  TestCertificateAuthority();

  /// A certificate with the subject CN=`common_name`, for clients and servers.
  TlsFiles issue_certificate(const std::string& common_name,
                             const std::string& alternative_names = "IP:127.0.0.1,DNS:localhost");

 private:
  TemporaryDirectory directory_;
};

}  // namespace rangefs
