#include "cluster/compressed_text.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <zlib.h>

namespace rangefs {

tl::expected<std::string, std::string> compress_text(const std::string& text) {
  uLongf size = compressBound(text.size());
  std::string compressed(size, '\0');
  const int status = compress(reinterpret_cast<Bytef*>(compressed.data()), &size,
                              reinterpret_cast<const Bytef*>(text.data()), text.size());
  if (status != Z_OK) return tl::make_unexpected(fmt::format("compress: {}", zError(status)));
  compressed.resize(size);
  return absl::Base64Escape(compressed);
}

tl::expected<std::string, std::string> decompress_text(const std::string& encoded, size_t size) {
  std::string compressed;
  if (size <= kMaxCompressedTextSize && absl::Base64Unescape(encoded, &compressed)) {
    std::string text(size, '\0');
    if (uncompress(reinterpret_cast<Bytef*>(text.data()), &size,
                   reinterpret_cast<const Bytef*>(compressed.data()), compressed.size()) == Z_OK &&
        size == text.size()) {
      return text;
    }
  }
  return tl::make_unexpected("a compressed value in etcd is invalid");
}

}  // namespace rangefs
