#include "net/mount_key.h"

#include <absl/strings/escaping.h>
#include <gnutls/crypto.h>

#include "base/check.h"

namespace rangefs {
namespace {

std::string derive_key(std::string_view secret, std::string_view label) {
  std::string digest(32, '\0');
  RANGEFS_CHECK(gnutls_hmac_fast(GNUTLS_MAC_SHA256, secret.data(), secret.size(), label.data(),
                                 label.size(), digest.data()) == 0);
  return absl::BytesToHexString(digest);
}

}  // namespace

MountKey::MountKey(TlsRole role, std::string_view mount_secret)
    : id(derive_key(mount_secret, "rangefs mount key ID")),
      context(TlsContext::create_with_shared_secret(role, mount_secret)) {}

std::string derive_mount_secret(std::string_view group_secret) {
  return derive_key(group_secret, "rangefs mount key");
}

}  // namespace rangefs
