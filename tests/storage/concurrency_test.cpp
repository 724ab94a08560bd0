#include <thread>

#include "storage/block_workload.h"

namespace rangefs {
namespace {

constexpr uint64_t kRecordCount = 400;

std::string make_record(uint64_t index, uint64_t version) {
  std::string record = fmt::format("{:010} {}", version, index);
  record.resize(kBlockSize, '.');
  return record;
}

/// Checks that `record` is a version of the record at `index`, and returns that version.
uint64_t parse_record(const std::string& record, uint64_t index) {
  const uint64_t version = std::strtoull(record.c_str(), nullptr, 10);
  EXPECT_TRUE(record == make_record(index, version)) << "index=" << index;
  return version;
}

// The log and the pool's slack are small, so blocks are reused while they are being read.
TEST(ConcurrencyTest, ReadsSnapshotsAndTheScrubSeeNoReusedBlock) {
  const auto store = unwrap(LogStore::open(std::make_shared<MemoryDisk>(),
                                           {.log_bytes = 1 << 20, .write_buffer_bytes = 32 << 10}));
  const FileId file_id = create_file(*store, "ledger");
  for (uint64_t index = 0; index < kRecordCount; ++index) {
    write_blocking(*store, file_id, index * kBlockSize, make_record(index, 0));
  }
  std::array<std::atomic<uint64_t>, kRecordCount> versions{};
  const auto read_records = [&](const std::stop_token& token) {
    for (uint64_t index = 0; !token.stop_requested(); index = (index + 7) % kRecordCount) {
      const uint64_t min_version = versions[index];
      ASSERT_GE(parse_record(read_range(*store, file_id, index * kBlockSize, kBlockSize), index),
                min_version);
      std::this_thread::yield();
    }
  };
  const auto read_snapshots = [&](const std::stop_token& token) {
    while (!token.stop_requested()) {
      store->create_named_snapshot("close").value();
      const auto view = unwrap(store->open_view("close"));
      std::string before(kRecordCount * kBlockSize, '?');
      std::string after = before;
      unwrap(view->read_file_blocking(file_id, 0, before));
      store->delete_named_snapshot("close").value();
      unwrap(store->write_checkpoint());
      unwrap(store->scrub_data([](uint64_t) {}));
      unwrap(view->read_file_blocking(file_id, 0, after));
      ASSERT_TRUE(before == after);
    }
  };
  {
    const std::array threads = {std::jthread{read_records}, std::jthread{read_snapshots}};
    std::mt19937_64 random{1};
    for (uint64_t version = 1; version <= get_seed_count(3000); ++version) {
      const uint64_t index = random() % kRecordCount;
      // Every other write is partial.
      write_blocking(*store, file_id, index * kBlockSize,
                     make_record(index, version).substr(0, version % 2 == 0 ? kBlockSize : 10));
      versions[index] = version;
    }
  }
  EXPECT_THAT(store->list_damage(), testing::IsEmpty());
  EXPECT_EQ(store->get_statistics().repaired_bytes, 0);
  EXPECT_THAT(unwrap(store->check_allocation()), testing::IsEmpty());
}

}  // namespace
}  // namespace rangefs
