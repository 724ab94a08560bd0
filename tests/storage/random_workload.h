#pragma once

#include <fmt/ranges.h>

#include "storage/format.h"
#include "storage/schema/tables.h"
#include "storage/store_fixture.h"

namespace rangefs {

/// Describes everything that the store's interface shows, one line per file or record.
inline std::string describe_store(Store& store) {
  std::string text;
  std::vector<FileId> pending_ids = store.list_orphans();
  pending_ids.push_back(kRootFileId);
  while (!pending_ids.empty()) {
    const FileMetadata file = store.get_metadata(pending_ids.back()).value();
    pending_ids.pop_back();
    text += fmt::format("file {} size={} metadata={:x}", file.file_id, file.size,
                        compute_checksum(encode_value(file)));
    if (file.type == FileType::kRegular) {
      text += fmt::format(" data={:x}", compute_checksum(read_all(store, file.file_id)));
    } else if (file.type == FileType::kSymlink) {
      text += " target=" + store.read_symlink(file.file_id).value();
    } else if (const auto entries = store.list_directory(file.file_id, 0, SIZE_MAX)) {
      for (const StoredEntry& entry : *entries) {
        text += fmt::format(" {}:{}={}", entry.cookie, entry.name, entry.file_id);
        pending_ids.push_back(entry.file_id);
      }
    }
    text += '\n';
  }
  for (const auto& [key, client] : store.list_rows<ClientRow>()) {
    if (client.state == ClientRow::State::kUnknownClients) continue;
    text += fmt::format("client {} {}\n", key.id, client.owner);
  }
  for (const auto& [key, row] : store.list_rows<ClientFileRow>()) {
    text += fmt::format("client {} file {}\n", key.id, key.child_id);
  }
  return text + fmt::format("lease {}\n", store.get_lease_seconds());
}

/// Applies random calls of every kind to a few names, and checks file data against strings.
class RandomWorkload {
 public:
  explicit RandomWorkload(uint64_t seed) : random_(seed) {}

  uint64_t draw(uint64_t limit) { return random_() % limit; }

  /// Makes at most one mutation.
  void mutate(Store& store) {
    const auto [directory_id, name] = draw_path(store);
    const FileId file_id = store.lookup_name(directory_id, name).value_or(0);
    const uint64_t record_id = draw(4);
    switch (draw(20)) {
      case 0:
      case 1:
      case 2:
        std::ignore = store.create_file(directory_id, name, {});
        break;
      case 3:
        std::ignore = store.create_file(
            directory_id, name,
            draw(2) == 0 ? NewFile{FileType::kDirectory} : NewFile{FileType::kSymlink, {}, "link"});
        break;
      case 4:
        std::ignore = store.remove_entry(directory_id, name);
        break;
      case 5:
      case 6: {
        const auto [target_id, target_name] = draw_path(store);
        std::ignore = draw(2) == 0 ? store.link_file(file_id, target_id, target_name)
                                   : store.rename_entry(directory_id, name, target_id, target_name);
        break;
      }
      case 7:
        if (const auto orphans = store.list_orphans(); !orphans.empty()) {
          store.delete_orphan(orphans.front());
        }
        break;
      case 8:
        draw(3) == 0 ? store.erase_row<ClientRow>({record_id})
                     : store.put_row({record_id}, ClientRow{.owner = name});
        break;
      case 9:
        draw(3) == 0 ? store.erase_row<ClientFileRow>({record_id, file_id + 1})
                     : store.put_row({record_id, file_id + 1}, ClientFileRow{});
        break;
      case 10:
        store.put_lease_seconds(draw(100));
        break;
      case 11:
      case 12:
        resize_file(store, file_id);
        break;
      default:
        write_file(store, file_id);
    }
  }

  /// Runs a few random tasks of a store without threads.
  void run_random_tasks(LogStore& store) {
    for (uint64_t count = draw(5); count > 0; --count) {
      store.run_task(kStoreTasks[draw(kStoreTasks.size())]);
    }
  }

 private:
  static constexpr uint64_t kMaxOffset = 12'000;

  std::pair<FileId, std::string> draw_path(const Store& store) {
    FileId directory_id = kRootFileId;
    while (true) {
      std::string name(1, static_cast<char>('a' + draw(5)));
      const auto child_id = store.lookup_name(directory_id, name);
      if (!child_id || store.get_metadata(*child_id)->type != FileType::kDirectory ||
          draw(3) == 0) {
        return {directory_id, name};
      }
      directory_id = *child_id;
    }
  }

  static bool is_regular_file(const Store& store, FileId file_id) {
    const auto file = store.get_metadata(file_id);
    return file && file->type == FileType::kRegular;
  }

  void resize_file(Store& store, FileId file_id) {
    if (!is_regular_file(store, file_id)) return;
    std::string expected = read_all(store, file_id);
    expected.resize(draw(4) == 0 ? 0 : draw(kMaxOffset));
    if (!store.update_metadata(file_id, {.size = expected.size()})) return;
    EXPECT_TRUE(read_all(store, file_id) == expected) << "file_id=" << file_id;
  }

  void write_file(Store& store, FileId file_id) {
    if (!is_regular_file(store, file_id)) return;
    std::string expected = read_all(store, file_id);
    const uint64_t offset = draw(kMaxOffset);
    std::string data(1 + draw(draw(2) == 0 ? 100 : 4096), '\0');
    std::iota(data.begin(), data.end(), draw(256));
    if (!store.write_file(file_id, offset, data)) return;
    expected.resize(std::max(expected.size(), offset + data.size()));
    expected.replace(offset, data.size(), data);
    EXPECT_TRUE(read_all(store, file_id) == expected) << "file_id=" << file_id;
    const uint64_t read_offset = draw(expected.size());
    EXPECT_TRUE(read_range(store, file_id, read_offset, 700) == expected.substr(read_offset, 700));
  }

  std::mt19937_64 random_;
};

}  // namespace rangefs
