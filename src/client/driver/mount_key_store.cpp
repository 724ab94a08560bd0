#include "client/driver/mount_key_store.h"

#include <algorithm>
#include <fstream>
#include <iterator>

namespace rangefs::client {
namespace {

std::vector<std::string> read_words(const std::string& path) {
  std::ifstream file{path};
  return {std::istream_iterator<std::string>{file}, {}};
}

}  // namespace

bool MountKeys::trusts_server(std::string_view public_key) const {
  return public_key == own_key.get_public_key() || std::ranges::count(server_keys, public_key) > 0;
}

std::optional<MountKeys> MountKeyStore::load_keys() {
  const std::lock_guard lock{mutex_};
  if (const auto words = read_words(key_path_); !words.empty()) secret_ = words.front();
  if (auto words = read_words(get_server_keys_path(key_path_)); !words.empty()) {
    server_keys_ = std::move(words);
  }
  if (secret_.empty()) return std::nullopt;
  return MountKeys{MountKey{secret_}, server_keys_};
}

}  // namespace rangefs::client
