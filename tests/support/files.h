#pragma once

// The functions of tests/support throw std::runtime_error on failure, which fails the test.

#include <filesystem>
#include <string>
#include <string_view>

namespace rangefs {

/// A new directory with mode 0755 under $TMPDIR, removed with its contents on destruction.
class TemporaryDirectory {
 public:
  TemporaryDirectory();
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory();

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  /// The path of the entry `name`.
  [[nodiscard]] std::string get_path(std::string_view name) const { return path_ / name; }

 private:
  std::filesystem::path path_;
};

std::string read_text_file(const std::filesystem::path& path);
void write_text_file(const std::filesystem::path& path, std::string_view content);

}  // namespace rangefs
