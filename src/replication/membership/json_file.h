#pragma once

// Small versioned JSON files in a data directory.

#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>

#include "storage/io_error.h"

namespace rangefs {

/// Returns the default `Content` if the file does not exist. Fails unless the file has the
/// `format_version` of that default.
template <typename Content>
IoResult<Content> read_json_file(const std::filesystem::path& path) {
  std::ifstream file(path);
  if (!file && (errno == ENOENT || errno == ENOTDIR)) return Content{};
  if (!file) return make_system_error(errno, "open", path.string());
  try {
    auto content = nlohmann::json::parse(file).get<Content>();
    const auto expected_version = Content{}.format_version;
    if (content.format_version == expected_version) return content;
    return make_io_error(IoErrorKind::kInvalid, "{} has format_version {}; expected {}",
                         path.string(), content.format_version, expected_version);
  } catch (const nlohmann::json::exception& error) {
    return make_io_error(IoErrorKind::kCorrupt, "{} is damaged: {}", path.string(), error.what());
  }
}

/// Replaces the file atomically and durably. Its mode is 0600.
IoResult<> write_json_file(const std::filesystem::path& path, const nlohmann::json& content);

}  // namespace rangefs
