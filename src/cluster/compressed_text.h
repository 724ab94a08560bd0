#pragma once

#include <string>
#include <tl/expected.hpp>

namespace rangefs {

/// One request to etcd, of at most 1.5 MiB, contains both the old and the new value.
inline constexpr size_t kMaxEtcdValueSize = 760 << 10;
inline constexpr size_t kMaxCompressedTextSize = 64 << 20;

/// A zlib stream in Base64.
[[nodiscard]] tl::expected<std::string, std::string> compress_text(const std::string& text);
/// Fails unless the text has `size` bytes, and at most `kMaxCompressedTextSize`.
[[nodiscard]] tl::expected<std::string, std::string> decompress_text(const std::string& encoded,
                                                                     size_t size);

}  // namespace rangefs
