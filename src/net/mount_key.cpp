#include "net/mount_key.h"

#include <absl/strings/escaping.h>
#include <gnutls/crypto.h>
#include <openssl/evp.h>

#include "base/check.h"

namespace rangefs {
namespace {

using UniqueKey = std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)>;

constexpr size_t kKeySize = 32;

std::string derive_key(std::string_view secret, std::string_view label) {
  std::string digest(kKeySize, '\0');
  RANGEFS_CHECK(gnutls_hmac_fast(GNUTLS_MAC_SHA256, secret.data(), secret.size(), label.data(),
                                 label.size(), digest.data()) == 0);
  return digest;
}

unsigned char* get_bytes(std::string& text) {
  return reinterpret_cast<unsigned char*>(text.data());
}

UniqueKey load_private_key(std::string bytes) {
  return {EVP_PKEY_new_raw_private_key(EVP_PKEY_X25519, nullptr, get_bytes(bytes), bytes.size()),
          EVP_PKEY_free};
}

}  // namespace

MountKey::MountKey(std::string_view mount_secret)
    : private_key_(derive_key(mount_secret, "rangefs mount private key")) {
  size_t size = kKeySize;
  std::string bytes(size, '\0');
  RANGEFS_CHECK(EVP_PKEY_get_raw_public_key(load_private_key(private_key_).get(), get_bytes(bytes),
                                            &size) == 1);
  public_key_ = absl::BytesToHexString(bytes);
}

NetResult<TlsContext> MountKey::create_context(TlsRole role,
                                               std::string_view peer_public_key) const {
  std::string peer_bytes = absl::HexStringToBytes(std::string{peer_public_key});
  const UniqueKey peer_key{EVP_PKEY_new_raw_public_key(EVP_PKEY_X25519, nullptr,
                                                       get_bytes(peer_bytes), peer_bytes.size()),
                           EVP_PKEY_free};
  const std::unique_ptr<EVP_PKEY_CTX, decltype(&EVP_PKEY_CTX_free)> context{
      EVP_PKEY_CTX_new(load_private_key(private_key_).get(), nullptr), EVP_PKEY_CTX_free};
  size_t size = kKeySize;
  std::string secret(size, '\0');
  if (!peer_key || EVP_PKEY_derive_init(context.get()) != 1 ||
      EVP_PKEY_derive_set_peer(context.get(), peer_key.get()) != 1 ||
      EVP_PKEY_derive(context.get(), get_bytes(secret), &size) != 1) {
    return make_net_error(EPROTO,
                          "the peer's public mount key is invalid: " + take_openssl_error());
  }
  return TlsContext::create_with_shared_secret(role, secret);
}

std::string derive_mount_secret(std::string_view group_secret) {
  return absl::BytesToHexString(derive_key(group_secret, "rangefs mount key"));
}

}  // namespace rangefs
