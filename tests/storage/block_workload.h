#pragma once

#include <gmock/gmock.h>

#include "storage/store_fixture.h"

namespace rangefs {

/// A sparse file, as a reference.
struct ModelFile {
  using Block = std::shared_ptr<const std::string>;

  /// Writes `data`, or zeros if that is empty.
  void put_bytes(uint64_t offset, uint64_t end_offset, std::string_view data = {}) {
    std::set<uint64_t> indexes;
    for (auto block = blocks.lower_bound(offset / kBlockSize);
         block != blocks.end() && block->first < count_blocks(end_offset); ++block) {
      indexes.insert(block->first);
    }
    for (uint64_t index = offset / kBlockSize; !data.empty() && index < count_blocks(end_offset);) {
      indexes.insert(index++);
    }
    for (const uint64_t index : indexes) {
      std::string block = get_block(index);
      const uint64_t start = std::max(offset, index * kBlockSize);
      const uint64_t length = std::min(end_offset, (index + 1) * kBlockSize) - start;
      block.replace(start % kBlockSize, length,
                    data.empty() ? std::string(length, '\0')
                                 : std::string{data.substr(start - offset, length)});
      blocks[index] = std::make_shared<std::string>(std::move(block));
      if (*blocks[index] == std::string(kBlockSize, '\0')) blocks.erase(index);
    }
  }

  [[nodiscard]] std::string get_block(uint64_t index) const {
    const auto block = blocks.find(index);
    return block != blocks.end() ? *block->second : std::string(kBlockSize, '\0');
  }

  uint64_t size = 0;
  uint64_t change = 0;
  std::map<uint64_t, Block> blocks;  ///< Those that are not all zeros.
};

using ModelFiles = std::map<FileId, ModelFile>;

/// Checks every byte of a file in a LogStore or a StoreView, holes included.
template <typename Reader>
void expect_file(Reader& reader, FileId file_id, const ModelFile& expected) {
  SCOPED_TRACE(fmt::format("file_id={}", file_id));
  ASSERT_EQ(reader.get_metadata(file_id).value().size, expected.size);
  std::set<uint64_t> indexes;
  for (DataExtent extent = unwrap(reader.find_data_extent(file_id, 0)); extent.length > 0;
       extent = unwrap(reader.find_data_extent(file_id, extent.offset + extent.length))) {
    std::string data(extent.length, '?');
    unwrap(reader.read_file_blocking(file_id, extent.offset, data));
    for (uint64_t offset = 0; offset < data.size(); offset += kBlockSize) {
      const uint64_t index = (extent.offset + offset) / kBlockSize;
      const std::string_view block = std::string_view{data}.substr(offset, kBlockSize);
      ASSERT_TRUE(expected.get_block(index).starts_with(block)) << "index=" << index;
      indexes.insert(index);
    }
  }
  for (const auto& [index, block] : expected.blocks) ASSERT_TRUE(indexes.contains(index)) << index;
}

/// Checks that `ranges` are well-formed, and cover each block that differs from `old_file`.
inline void expect_changed_ranges(const std::vector<DataExtent>& ranges, const ModelFile& old_file,
                                  const ModelFile& file) {
  uint64_t end_offset = 0;
  for (const DataExtent& range : ranges) {
    ASSERT_TRUE(range.offset >= end_offset && range.length > 0);
    end_offset = range.offset + range.length;
  }
  ASSERT_LE(end_offset, file.size);
  for (const ModelFile* version : {&old_file, &file}) {
    for (const auto& [index, block] : version->blocks) {
      const uint64_t offset = index * kBlockSize;
      if (offset >= file.size || old_file.get_block(index) == file.get_block(index)) continue;
      ASSERT_TRUE(std::ranges::any_of(ranges,
                                      [&](const DataExtent& range) {
                                        return range.offset <= offset &&
                                               offset < range.offset + range.length;
                                      }))
          << "index=" << index;
    }
  }
}

/// The files and snapshots that a store must have.
struct StoreModel {
  /// Also checks that no block is leaked or shared by mistake.
  void expect_store(LogStore& store) const {
    EXPECT_EQ(store.list_directory(kRootFileId, 0, SIZE_MAX)->size(), files.size());
    for (const auto& [file_id, file] : files) expect_file(store, file_id, file);
    EXPECT_EQ(store.list_named_snapshots().size(), snapshots.size());
    for (const auto& [name, snapshot_files] : snapshots) {
      SCOPED_TRACE("snapshot " + name);
      expect_view(*unwrap(store.open_view(name)), snapshot_files);
    }
    EXPECT_THAT(unwrap(store.check_allocation()), testing::IsEmpty());
  }

  static void expect_view(const StoreView& view, const ModelFiles& expected_files) {
    EXPECT_EQ(view.list_directory(kRootFileId, 0, SIZE_MAX)->size(), expected_files.size());
    for (const auto& [file_id, file] : expected_files) expect_file(view, file_id, file);
  }

  ModelFiles files;
  std::map<std::string, ModelFiles> snapshots;
};

/// Random writes, truncations, deallocations, deletions and snapshots on a few sparse files, whose
/// block indexes get up to five levels. For a store without threads.
class BlockWorkload {
 public:
  explicit BlockWorkload(uint64_t seed) : random_(seed) {}

  uint64_t draw(uint64_t limit) { return random_() % limit; }

  /// Makes one mutation, or two for a deletion.
  void mutate(LogStore& store, StoreModel& model) {
    const uint64_t kind = draw(100);
    if (model.files.empty() || (kind < 3 && model.files.size() < 4)) {
      const FileId file_id = create_file(store, std::to_string(store.get_last_position()));
      model.files[file_id].change = store.get_metadata(file_id)->change;
      return;
    }
    if (kind >= 95) return change_snapshots(store, model);
    const auto entry = std::next(model.files.begin(), draw(model.files.size()));
    const FileId file_id = entry->first;
    ModelFile& file = entry->second;
    const uint64_t offset = draw_offset(file_id);
    if (kind == 3) {
      store.remove_entry(kRootFileId, store.list_paths(file_id).at(0).substr(1)).value();
      store.delete_orphan(file_id);
      model.files.erase(entry);
      return;
    }
    if (kind < 8) {
      file.size = draw(8) == 0 ? 0 : offset;
      store.update_metadata(file_id, {.size = file.size}).value();
      file.put_bytes(file.size, Store::kMaxFileSize);
    } else if (kind < 14) {
      const uint64_t length = draw(draw(4) == 0 ? 400 * kBlockSize : 5 * kBlockSize);
      store.deallocate_range(file_id, {offset, length}).value();
      file.put_bytes(offset, offset + length);
    } else {
      std::string data(draw(3) == 0 ? 1 + draw(5000) : (1 + draw(12)) * kBlockSize, '\0');
      for (size_t index = 0; index < data.size(); index += 97) data[index] = 1 + draw(255);
      while (get_error(store.write_file(file_id, offset, data)) == StoreError::kWouldBlock) {
        store.run_pending_tasks();
      }
      file.put_bytes(offset, offset + data.size(), data);
      file.size = std::max(file.size, offset + data.size());
    }
    file.change = store.get_metadata(file_id)->change;
  }

  void run_random_tasks(LogStore& store) {
    for (uint64_t count = draw(6); count > 0; --count) {
      store.run_task(kStoreTasks[draw(kStoreTasks.size())]);
    }
  }

  void run_mutations(LogStore& store, StoreModel& model, uint64_t count) {
    for (; count > 0; --count) {
      mutate(store, model);
      run_random_tasks(store);
    }
  }

 private:
  uint64_t draw_offset(FileId file_id) {
    // Near the boundaries of the nodes of each level.
    constexpr std::array<uint64_t, 6> kBaseIndexes = {0, 0, 120, 28'850, 4'912'950, 835'209'950};
    const uint64_t index = kBaseIndexes[draw(2 + file_id % 5)] + draw(100);
    return index * kBlockSize + (draw(3) == 0 ? draw(kBlockSize) : 0);
  }

  void change_snapshots(LogStore& store, StoreModel& model) {
    const std::string name(1, static_cast<char>('a' + draw(4)));
    if (model.snapshots.erase(name) > 0) {
      store.delete_named_snapshot(name).value();
    } else {
      store.create_named_snapshot(name).value();
      model.snapshots[name] = model.files;
    }
  }

  std::mt19937_64 random_;
};

/// The number of seeds for a randomized test. RANGEFS_SEED_FACTOR multiplies it.
inline uint64_t get_seed_count(uint64_t default_count) {
  const char* factor = std::getenv("RANGEFS_SEED_FACTOR");
  return default_count * (factor != nullptr ? std::stoull(factor) : 1);
}

}  // namespace rangefs
