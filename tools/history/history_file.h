#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <tl/expected.hpp>

#include "history/history.h"

namespace rangefs::history {

inline constexpr const char* kFileExtension = ".history";

/// Writes a history file: magic, format version, header, delta-coded holds of about 12 bytes each,
/// and a trailer with the hold count. Buffers 1 MiB, and holds no descriptor between writes.
/// Not thread-safe.
class HistoryWriter {
 public:
  HistoryWriter(std::filesystem::path path, const Header& header);

  /// Holds may be appended in any order. A failure to write is reported by `finish`.
  void append_hold(const Hold& hold);

  /// Writes the trailer, without which readers reject the file.
  [[nodiscard]] tl::expected<void, std::string> finish();

 private:
  void flush_buffer();

  std::filesystem::path path_;
  std::string buffer_;
  Hold previous_;
  std::uint64_t hold_count_ = 0;
  bool is_created_ = false;
  bool has_failed_ = false;
};

/// Calls `visit` for each hold. Fails on an unknown format version or an incomplete file.
[[nodiscard]] tl::expected<Header, std::string> read_history(
    const std::filesystem::path& path,
    const std::function<void(const Header&, const Hold&)>& visit);

}  // namespace rangefs::history
