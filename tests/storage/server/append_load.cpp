#include "storage/server/append_load.h"

#include <fmt/core.h>

#include <random>

#include "storage/io_error.h"

namespace rangefs {
namespace {

constexpr size_t kWritesPerFile = 24;
constexpr uint64_t kTrailingHoleSize = 10'000;

/// Never zero, and different for each file and each block.
std::vector<std::byte> make_contents(const std::string& path, uint64_t offset, size_t length) {
  const size_t seed = std::hash<std::string>{}(path);
  std::vector<std::byte> contents(length);
  for (std::byte& byte : contents) {
    byte = static_cast<std::byte>(1 + (seed + offset + offset / 4096) % 251);
    ++offset;
  }
  return contents;
}

}  // namespace

AppendLoad::AppendLoad(const std::string& address, const std::string& directory,
                       size_t writer_count)
    : options_{.addresses = {address}, .use_delegations = false}, writers_(writer_count) {
  for (size_t index = 0; index < writer_count; ++index) {
    writers_[index].client = client::Client::connect(options_).value();
    writers_[index].path_prefix = fmt::format("{}/{}-", directory, index);
  }
  client::Client& client = *writers_.front().client;
  client.create_node(client.resolve_path("/").value().handle, directory, {}).value();
  for (Writer& writer : writers_) {
    writer.thread = std::thread{[this, &writer] {
      while (!is_stopping_ && writer.problems.empty()) {
        const auto written = write_file(writer);
        if (!written) writer.problems.push_back(client::format_error(written.error()));
      }
    }};
  }
}

AppendLoad::~AppendLoad() {
  is_stopping_ = true;
  for (Writer& writer : writers_) {
    writer.client->shut_down();
    if (writer.thread.joinable()) writer.thread.join();
  }
}

client::Result<void> AppendLoad::write_file(Writer& writer) {
  const std::string path = writer.path_prefix + std::to_string(writer.written_sizes.size());
  std::minstd_rand random(std::hash<std::string>{}(path));
  const auto file = writer.client->open(path, {.creation = client::Creation::kCreateNew});
  RANGEFS_RETURN_IF_ERROR(file);
  ++acknowledged_count_;
  uint64_t& size = writer.written_sizes.emplace_back(0);
  for (size_t count = random() % kWritesPerFile; count > 0; --count) {
    const size_t length = 1 + random() % 12'000;
    RANGEFS_RETURN_IF_ERROR(file->write(size, make_contents(path, size, length)));
    size += length;
    ++acknowledged_count_;
  }
  RANGEFS_RETURN_IF_ERROR(file->set_size(size + kTrailingHoleSize));
  ++acknowledged_count_;
  return file->close();
}

void AppendLoad::verify_files(Writer& writer) const {
  const auto client = client::Client::connect(options_).value();
  for (size_t index = 0; index < writer.written_sizes.size(); ++index) {
    const std::string path = writer.path_prefix + std::to_string(index);
    std::vector<std::byte> expected = make_contents(path, 0, writer.written_sizes[index]);
    expected.resize(expected.size() + kTrailingHoleSize);
    std::vector<std::byte> contents(expected.size() + 1);
    const auto byte_count = client->open(path).and_then(
        [&](const client::File& file) { return file.read(0, contents); });
    contents.resize(byte_count.value_or(0));
    if (!byte_count) {
      writer.problems.push_back(fmt::format("{}: {}", path, format_error(byte_count.error())));
    } else if (contents != expected) {
      writer.problems.push_back(
          fmt::format("{}: size={} or the data differs from the {} bytes written", path,
                      contents.size(), expected.size()));
    }
  }
}

std::vector<std::string> AppendLoad::stop_and_verify() {
  is_stopping_ = true;
  for (Writer& writer : writers_) {
    writer.thread.join();
    writer.thread = std::thread{[this, &writer] { verify_files(writer); }};
  }
  std::vector<std::string> problems;
  for (Writer& writer : writers_) {
    writer.thread.join();
    problems.insert(problems.end(), writer.problems.begin(), writer.problems.end());
  }
  return problems;
}

}  // namespace rangefs
